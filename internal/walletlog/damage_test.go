package walletlog

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func openLog(t *testing.T, path string) *Log {
	t.Helper()
	log, _, err := Open(path, network, payer)
	require.NoError(t, err)
	return log
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func requireOpenError(t *testing.T, path, expected string) {
	t.Helper()
	_, _, err := Open(path, network, payer)
	require.ErrorContains(t, err, expected)
}

func TestSymbolicLinkSharesTheLockAndTheIndex(t *testing.T) {
	path, linkPath := filepath.Join(t.TempDir(), "wallet"), filepath.Join(t.TempDir(), "link")
	writeExample(t, path)
	require.NoError(t, os.Symlink(path, linkPath))
	log := openLog(t, linkPath)
	requireOpenError(t, path, ErrLocked.Error())
	addSales(t, log, 1, 1, 0)
	require.NoError(t, log.Close())
	log = openLog(t, path)
	_, isFound, err := log.FindSale(GetSaleKey(new(newSale(1).Signed.Payment)))
	require.True(t, isFound, err)
	require.NoError(t, log.Close())

	require.NoError(t, os.RemoveAll(filepath.Dir(path)))
	requireOpenError(t, linkPath, "symbolic link")
}

func TestSecondNameOfTheFileIsRejected(t *testing.T) {
	path := filepath.Join(t.TempDir(), "wallet")
	log := openLog(t, path)
	require.NoError(t, os.Rename(path, path+"2"))
	requireOpenError(t, path+"2", ErrLocked.Error())
	require.NoError(t, log.Append(&records[0]))
	require.ErrorContains(t, log.Close(), "moved, deleted or replaced")

	require.NoError(t, os.Link(path+"2", path))
	requireOpenError(t, path, "hard links")
}

func TestLossOfSyncedRecordsIsNotATornTail(t *testing.T) {
	path := filepath.Join(t.TempDir(), "wallet")
	encoded := writeExample(t, path)
	for _, damaged := range [][]byte{encoded[:len(encoded)-recordSize], append(bytes.Clone(encoded[:len(encoded)-50]), make([]byte, 50)...)} {
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		requireOpenError(t, path, "record 1 is corrupt or missing")
	}
}

// A power loss can store a later sector of the unsynced records without an earlier one.
func TestOpenDropsUnsyncedRecordsAfterAHole(t *testing.T) {
	path := filepath.Join(t.TempDir(), "wallet")
	encoded := appendRecord(append(writeExample(t, path), make([]byte, recordSize)...), &records[0])
	require.NoError(t, os.WriteFile(path, encoded, 0o600))
	log, content, err := Open(path, network, payer)
	require.NoError(t, err)
	require.Equal(t, records, content.Records)
	require.NoError(t, log.Close())
}

func TestOpenRejectsAMissingOrOlderLog(t *testing.T) {
	path := filepath.Join(t.TempDir(), "wallet")
	older := writeExample(t, path)
	log := openLog(t, path)
	require.NoError(t, log.Append(new(newSale(1))))
	addSales(t, log, 1, 1, 0)
	require.NoError(t, log.Close())
	require.NoError(t, os.WriteFile(path, older, 0o600))
	requireOpenError(t, path, "wallet file is missing or older")
	require.NoError(t, os.Remove(path))
	requireOpenError(t, path, "wallet file is missing or older")
}

func TestDamagedIndexNeverHidesASale(t *testing.T) {
	const saleCount, sectorSize, elementCountOffset = 40, 512, 10
	path := filepath.Join(t.TempDir(), "wallet")
	log := openLog(t, path)
	addSales(t, log, 1, saleCount, 0)
	require.NoError(t, log.Close())
	intactLog, intactIndex := readFile(t, path), readFile(t, path+IndexSuffix)
	checkDamage := func(offset int, damageSector func([]byte)) {
		damaged, path := bytes.Clone(intactIndex), filepath.Join(t.TempDir(), "wallet")
		if damageSector(damaged[offset : offset+sectorSize]); bytes.Equal(damaged, intactIndex) {
			return
		}
		require.NoError(t, os.WriteFile(path, intactLog, 0o600))
		require.NoError(t, os.WriteFile(path+IndexSuffix, damaged, 0o600))
		log, _, err := Open(path, network, payer)
		if err != nil {
			require.ErrorContains(t, err, IndexSuffix)
			return
		}
		for number := range uint64(saleCount) {
			_, isFound, err := log.FindSale(GetSaleKey(new(newSale(1 + number).Signed.Payment)))
			require.True(t, isFound || err != nil, "damage at offset %d hides sale %d", offset, 1+number)
		}
		require.NoError(t, log.Close())
	}
	for offset := 0; offset < len(intactIndex); offset += sectorSize {
		checkDamage(offset, func(sector []byte) { clear(sector) })
		checkDamage(offset, func(sector []byte) { sector[elementCountOffset] /= 2 })
	}
}

// After a failed fsync, the page cache can hold records that no later fsync writes.
func TestOpenWritesUnsyncedRecordsAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "wallet")
	require.NoError(t, os.WriteFile(path, appendRecord(writeExample(t, path), &records[0]), 0o600))
	previous, err := os.Stat(path)
	require.NoError(t, err)
	log, content, err := Open(path, network, payer)
	require.NoError(t, err)
	require.Len(t, content.Records, 3)
	current, err := log.file.Stat()
	require.NoError(t, err)
	require.False(t, os.SameFile(previous, current))
	require.NoError(t, log.Close())
}
