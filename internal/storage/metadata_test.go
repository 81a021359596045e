package storage

import (
	"encoding/binary"
	"errors"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/internal/storage/segment"
)

func TestLaterMetadataVersionIsNotTakenForDamage(t *testing.T) {
	encoded := metadata{self: 7}.encode()
	encoded = encoded[:len(encoded)-4]
	encoded[len(metadataMagic)]++
	_, err := decodeMetadata(binary.LittleEndian.AppendUint32(encoded, segment.ComputeChecksum(0, encoded)))
	if !errors.Is(err, disk.ErrVersion) || errors.Is(err, disk.ErrDamaged) {
		t.Fatalf("decodeMetadata returned %v, expected only ErrVersion", err)
	}
}

func TestMetadataOfVersions4And5KeepsEveryField(t *testing.T) {
	for _, version := range []uint8{4, 5} {
		expected := metadata{version: version, self: 7, isStale: true, sealNumber: 3, recoveredNumber: 5, storedNumber: 9}
		encoded := expected.encode()
		encoded = encoded[:len(encoded)-4]
		encoded[len(metadataMagic)] = version
		decoded, err := decodeMetadata(binary.LittleEndian.AppendUint32(encoded, segment.ComputeChecksum(0, encoded)))
		if err != nil || decoded != expected {
			t.Fatalf("decodeMetadata returned %+v and %v, expected %+v", decoded, err, expected)
		}
	}
}

func FuzzDecodeMetadata(f *testing.F) {
	f.Add(metadata{self: 1999, isStale: true}.encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := decodeMetadata(encoded); err == nil {
			decoded.version = metadataVersion
			if again, err := decodeMetadata(decoded.encode()); err != nil || again != decoded {
				t.Fatalf("the round trip of %+v gives %+v, %v", decoded, again, err)
			}
		}
	})
}

// A restore can reuse the inode number and set the modification time, but not the birth time.
func TestSealThatIsYoungerThanItsModificationTimeIsACopy(t *testing.T) {
	path := filepath.Join(t.TempDir(), "seal")
	require.NoError(t, disk.WriteFile(vfs.Default, path, []byte(closedSeal)))
	birthNanos := readBirthNanos(path)
	if birthNanos == 0 {
		t.Skip("the file system reports no birth times")
	}
	require.NoError(t, checkAccessChange(vfs.Default, path, metadata{seal: fileIdentity{modifyNanos: birthNanos}}))
	require.ErrorIs(t, checkAccessChange(vfs.Default, path, metadata{seal: fileIdentity{modifyNanos: birthNanos - 1}}), ErrCopied)
}

func TestClosedSealOnAReusedInodeIsACopy(t *testing.T) {
	directory, found := t.TempDir(), metadata{}
	require.NoError(t, writeSealedMetadata(vfs.Default, directory, &found, closedSeal))
	require.NoError(t, checkSeal(vfs.Default, directory, found, found.walEnd))
	found.seal.changeNanos--
	for _, found.sealBirthNanos = range []uint64{0, 1} {
		require.ErrorIs(t, checkSeal(vfs.Default, directory, found, found.walEnd), ErrCopied)
	}
}

func TestSealOnAnotherInodeIsACopy(t *testing.T) {
	directory, found := t.TempDir(), metadata{}
	require.NoError(t, writeSealedMetadata(vfs.Default, directory, &found, closedSeal))
	found.seal.inode++
	require.ErrorIs(t, checkSeal(vfs.Default, directory, found, found.walEnd), ErrCopied)
}
