package walletlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"

	"voltra.dev/voltra/internal/walletstate"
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
	_, isFound, err := log.FindSale(new(newSale(1)).GetSaleKey())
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
	require.NoError(t, log.Append(newWrite(records[0])))
	require.ErrorContains(t, log.Close(), "moved, deleted or replaced")

	require.NoError(t, os.Link(path+"2", path))
	requireOpenError(t, path, "hard links")
}

func TestLossOfSyncedRecordsIsNotATornTail(t *testing.T) {
	path := filepath.Join(t.TempDir(), "wallet")
	encoded := writeExample(t, path)
	for _, damaged := range [][]byte{encoded[:len(encoded)-writeSize], append(bytes.Clone(encoded[:len(encoded)-50]), make([]byte, 50)...)} {
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		requireOpenError(t, path, "record 1 is corrupt or missing")
	}
}

// A power loss can store a later sector of the unsynced records without an earlier one.
func TestOpenDropsUnsyncedRecordsAfterAHole(t *testing.T) {
	path := filepath.Join(t.TempDir(), "wallet")
	encoded := appendWrite(append(writeExample(t, path), make([]byte, writeSize)...), newWrite(records[0]))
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
	require.NoError(t, log.Append(newWrite(newSale(1))))
	addSales(t, log, 1, 1, 0)
	require.NoError(t, log.Close())
	require.NoError(t, os.WriteFile(path, older, 0o600))
	requireOpenError(t, path, "wallet file is missing or older")
	require.NoError(t, os.Remove(path))
	requireOpenError(t, path, "wallet file is missing or older")
}

// requireSalesOrError opens a log whose index is damaged at offset, and looks up the sales 1 to saleCount.
func requireSalesOrError(t *testing.T, encodedLog, index []byte, saleCount uint64, offset int) {
	path := filepath.Join(t.TempDir(), "wallet")
	require.NoError(t, os.WriteFile(path, encodedLog, 0o600))
	require.NoError(t, os.WriteFile(path+IndexSuffix, index, 0o600))
	log, _, err := Open(path, network, payer)
	if err != nil {
		require.ErrorContains(t, err, IndexSuffix)
		return
	}
	for number, expected := range listSales(1, saleCount) {
		record, isFound, err := log.FindSale(expected.GetSaleKey())
		require.True(t, isFound && record == expected || err != nil, "damage at offset %d hides sale %d", offset, 1+number)
	}
	require.NoError(t, log.Close())
}

func TestDamagedIndexNeverHidesASale(t *testing.T) {
	const saleCount, sectorSize, elementCountOffset = 40, 512, 10
	path := filepath.Join(t.TempDir(), "wallet")
	log := openLog(t, path)
	addSales(t, log, 1, saleCount, 0)
	require.NoError(t, log.Close())
	intactLog, intactIndex := readFile(t, path), readFile(t, path+IndexSuffix)
	checkDamage := func(offset int, damageSector func([]byte)) {
		damaged := bytes.Clone(intactIndex)
		if damageSector(damaged[offset : offset+sectorSize]); !bytes.Equal(damaged, intactIndex) {
			requireSalesOrError(t, intactLog, damaged, saleCount, offset)
		}
	}
	for offset := 0; offset < len(intactIndex); offset += sectorSize {
		checkDamage(offset, func(sector []byte) { clear(sector) })
		checkDamage(offset, func(sector []byte) { sector[elementCountOffset] /= 2 })
	}
}

// After a failed fsync, the page cache can hold records that no later fsync writes.
func TestOpenWritesUnsyncedRecordsAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "wallet")
	require.NoError(t, os.WriteFile(path, appendWrite(writeExample(t, path), newWrite(records[0])), 0o600))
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

// writeThreeGenerations returns the index after each of three updates. The second adds half of the sales, and the third makes sale 1 final.
func writeThreeGenerations(t *testing.T, path string, saleCount uint64) (indexes [][]byte) {
	log, refused := openLog(t, path), newSale(1)
	refused.State = walletstate.StateRefused
	require.NoError(t, log.Rewrite(walletstate.Content{}, append(listSales(2, saleCount/2-1), refused), 0))
	indexes = append(indexes, readFile(t, path+IndexSuffix))
	addSales(t, log, 1+saleCount/2, saleCount/2, 0)
	indexes = append(indexes, readFile(t, path+IndexSuffix))
	addSales(t, log, 1, 1, 0)
	require.NoError(t, log.Close())
	return append(indexes, readFile(t, path+IndexSuffix))
}

// A wrong page number, a lost write or an interrupted copy yields a page of an earlier generation, whose checksums and links are valid.
func TestStalePageOfTheIndexNeverHidesASale(t *testing.T) {
	const saleCount, pageNumberSize = 40, 8
	path, pageSize := filepath.Join(t.TempDir(), "wallet"), os.Getpagesize()
	indexes := writeThreeGenerations(t, path, saleCount)
	intactLog, stalePages := readFile(t, path), map[string]bool{}
	for page := range slices.Chunk(slices.Concat(indexes[:2]...), pageSize) {
		if isLeaf := page[pageNumberSize] == 2; isLeaf {
			stalePages[string(page[pageNumberSize:])] = true
		}
	}
	for offset := 2 * pageSize; offset < len(indexes[2]); offset += pageSize {
		if binary.NativeEndian.Uint64(indexes[2][offset:]) != uint64(offset/pageSize) {
			continue // The page is unused or continues the previous one.
		}
		for page := range stalePages {
			damaged := bytes.Clone(indexes[2])
			copy(damaged[offset+pageNumberSize:], page)
			requireSalesOrError(t, intactLog, damaged, saleCount, offset)
		}
	}
}

// updateIndex changes the index of a closed log as a writer of version 3 can.
func updateIndex(t *testing.T, path string, update func(*bbolt.Tx) error) {
	database, err := openDatabase(path + IndexSuffix)
	require.NoError(t, err)
	require.NoError(t, errors.Join(database.Update(update), database.Close()))
}

func TestIndexOfVersion3IsMigrated(t *testing.T) {
	const saleCount = 40
	removeDigests := func(transaction *bbolt.Tx) error {
		return errors.Join(transaction.DeleteBucket(digestsBucket), transaction.Bucket(metaBucket).Delete(digestKey))
	}
	outdateDigests := func(transaction *bbolt.Tx) error {
		return errors.Join(writeDigest(transaction, encodeSaleKey(new(newSale(1)).GetSaleKey()), nil), transaction.Bucket(digestsBucket).SetSequence(2))
	}
	for _, update := range []func(*bbolt.Tx) error{removeDigests, outdateDigests} {
		path := filepath.Join(t.TempDir(), "wallet")
		writeThreeGenerations(t, path, saleCount)
		updateIndex(t, path, update)
		log := openLog(t, path)
		for number, expected := range listSales(1, saleCount+1) {
			record, isFound, err := log.FindSale(expected.GetSaleKey())
			require.NoError(t, err)
			require.Equal(t, number < saleCount, isFound && record == expected)
		}
		require.NoError(t, log.Close())
		migrated := readFile(t, path+IndexSuffix)
		require.NoError(t, openLog(t, path).Close())
		require.Equal(t, migrated, readFile(t, path+IndexSuffix), "the second Open migrates again")

		// A stale page can lack one sale and hold a pruned one, so that the number of sales is right.
		updateIndex(t, path, func(transaction *bbolt.Tx) error {
			expiries := transaction.Bucket(expiriesBucket)
			return errors.Join(update(transaction), expiries.Delete(encodeExpiryKey(new(newSale(1)))), expiries.Put(encodeExpiryKey(new(newSale(99))), nil))
		})
		requireOpenError(t, path, "corrupt")
	}
}

// A leaf from before a split repeats keys of its neighbor, which make up for the missing ones in the count.
func TestMigrationFollowsTheLinksOfVersion3(t *testing.T) {
	const saleCount = 12
	for _, hidden := range listSales(1, saleCount) {
		path := filepath.Join(t.TempDir(), "wallet")
		writeThreeGenerations(t, path, saleCount)
		updateIndex(t, path, func(transaction *bbolt.Tx) error {
			return errors.Join(transaction.DeleteBucket(digestsBucket), transaction.Bucket(expiriesBucket).Delete(encodeExpiryKey(&hidden)),
				transaction.Bucket(salesBucket).Delete(encodeSaleKey(hidden.GetSaleKey())))
		})
		requireOpenError(t, path, "corrupt")
		require.NoFileExists(t, path+IndexSuffix+".tmp", "the failed copy keeps its disk space")
	}
}

func TestFailedOpenLeavesNoLock(t *testing.T) {
	const pageFlagsOffset, freeListPageFlag = 8, 0x10
	path := filepath.Join(t.TempDir(), "wallet")
	intact := writeThreeGenerations(t, path, 40)[2]
	damaged := bytes.Clone(intact)
	for page := range slices.Chunk(damaged, os.Getpagesize()) {
		if binary.NativeEndian.Uint16(page[pageFlagsOffset:]) == freeListPageFlag {
			clear(page)
		}
	}
	require.NoError(t, os.WriteFile(path+IndexSuffix, damaged, 0o600))
	requireOpenError(t, path, "corrupt")
	require.NoError(t, os.WriteFile(path+IndexSuffix, intact, 0o600))
	require.NoError(t, openLog(t, path).Close())
}
