package segment

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/storage/disk"
)

const testPath = "/segment"

var testOwner = [32]byte{1}

func appendFrames(t testing.TB, file *File, payloads ...[]byte) {
	for index, payload := range payloads {
		_, err := file.Append(uint64(index), payload[:1], payload[1:])
		require.NoError(t, err)
	}
	require.NoError(t, file.Flush())
}

// buildSegment returns the bytes of a file with synced frames, then unsynced ones, and the synced end.
func buildSegment(t testing.TB, synced, unsynced [][]byte) ([]byte, int) {
	files := vfs.NewMem()
	file, err := Create(files, testPath, testOwner, Labels{})
	require.NoError(t, err)
	appendFrames(t, file, synced...)
	require.NoError(t, file.Sync())
	syncedEnd := file.GetEnd()
	appendFrames(t, file, unsynced...)
	content, err := disk.ReadFile(files, testPath, 1<<30)
	require.NoError(t, err)
	return content, int(syncedEnd)
}

func readPayloads(files vfs.FS) (payloads [][]byte, err error) {
	file, err := Open(files, testPath, testOwner)
	if err != nil {
		return nil, err
	}
	frames, scanErr := file.Scan()
	for _, frame := range frames {
		payload, err := file.ReadPayload(frame)
		if err != nil {
			return payloads, err
		}
		payloads = append(payloads, payload)
	}
	return payloads, scanErr
}

func parseSegment(t testing.TB, content []byte) ([][]byte, error) {
	files := vfs.NewMem()
	require.NoError(t, disk.WriteFile(files, testPath, content))
	return readPayloads(files)
}

func TestEveryByteIsDamageOrTornTail(t *testing.T) {
	payloads := [][]byte{[]byte("first"), []byte("last synced"), []byte("unsynced"), []byte("last")}
	content, syncedEnd := buildSegment(t, payloads[:2], payloads[2:])
	for offset := range content {
		if offset >= headerSize && offset < firstFrameOffset {
			continue
		}
		flipped := slices.Clone(content)
		flipped[offset] ^= 0x10
		for _, edited := range [][]byte{flipped, content[:offset]} {
			found, err := parseSegment(t, edited)
			if errors.Is(err, disk.ErrDamaged) != (offset < syncedEnd) || len(found) == len(payloads) ||
				!slices.EqualFunc(found, payloads[:len(found)], bytes.Equal) {
				t.Fatalf("an edit at offset %d, with synced end %d, gives %q and %v", offset, syncedEnd, found, err)
			}
		}
	}
}

func TestDamageToTheLastSyncIsDetectedAfterAPowerLoss(t *testing.T) {
	files := vfs.NewCrashableMem()
	file, err := Create(files, testPath, testOwner, Labels{})
	require.NoError(t, err)
	appendFrames(t, file, []byte("lock"))
	require.NoError(t, file.Sync())
	content, err := disk.ReadFile(files.CrashClone(vfs.CrashCloneCfg{}), testPath, 1<<30)
	require.NoError(t, err)
	content[len(content)-1] ^= 1
	for _, damaged := range [][]byte{content, content[:firstFrameOffset]} {
		_, err = parseSegment(t, damaged)
		require.ErrorIs(t, err, disk.ErrDamaged)
	}
}

func TestPayloadsAroundBufferSizeRoundTrip(t *testing.T) {
	var payloads [][]byte
	for _, size := range []int{1, maxBufferedBytes - 50, maxBufferedBytes, maxBufferedBytes + 2, 7, 3 * maxBufferedBytes} {
		payloads = append(payloads, bytes.Repeat([]byte{byte(size)}, size))
	}
	content, _ := buildSegment(t, payloads, nil)
	if found, err := parseSegment(t, content); err != nil || !slices.EqualFunc(found, payloads, bytes.Equal) {
		t.Fatalf("read %d of %d payloads: %v", len(found), len(payloads), err)
	}
}

func TestResetHidesIdenticalFramesOfEarlierUse(t *testing.T) {
	files, payload := vfs.NewMem(), []byte("vote")
	file, err := Create(files, testPath, testOwner, Labels{})
	require.NoError(t, err)
	appendFrames(t, file, payload, payload, payload)
	require.NoError(t, file.Reset(Labels{}))
	appendFrames(t, file, payload)
	if found, err := readPayloads(files); err != nil || len(found) != 1 {
		t.Fatalf("read %d payloads and %v, expected 1 payload", len(found), err)
	}
}

func FuzzScan(f *testing.F) {
	content, _ := buildSegment(f, [][]byte{[]byte("synced")}, [][]byte{[]byte("unsynced")})
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		if _, err := parseSegment(t, content); err != nil && !errors.Is(err, disk.ErrDamaged) && !errors.Is(err, disk.ErrVersion) {
			t.Fatalf("the error is %v, expected ErrDamaged or ErrVersion", err)
		}
	})
}
