package runindex

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/storage/storagetest"
)

const testKeyCount = 20

// drawBatches returns entries with uneven keys, repeats, and values that are only roughly ascending.
func drawBatches(batchCount, maxEntryCount int) (batches [][]Entry) {
	random := rand.New(rand.NewPCG(1, 2))
	for number := range uint64(batchCount) {
		batch := make([]Entry, random.IntN(maxEntryCount))
		for index := range batch {
			batch[index] = Entry{Key: random.Uint64N(1+random.Uint64N(testKeyCount)) << 59, Value: (number*1000 + random.Uint64N(20_000)) << 44}
		}
		batches = append(batches, batch)
	}
	return batches
}

// openIndex also returns the number of batches that the index has lacked.
func openIndex(t *testing.T, files vfs.FS, batches [][]Entry, hasSpace bool) (index *Index, missingCount int) {
	index, err := Open(Options{
		FS: files, Directory: "/", FlushEntryCount: 1, HasSpace: func(uint64) bool { return hasSpace }, OnMergeError: func(err error) { t.Error(err) },
	}, uint64(len(batches)))
	require.NoError(t, err)
	require.NoError(t, index.AddMissingBatches(uint64(len(batches)), func(number uint64) ([]Entry, error) {
		missingCount++
		return slices.Clone(batches[number]), nil
	}))
	return index, missingCount
}

// requireEntries pages through each key during the merges, and then closes the index.
func requireEntries(t *testing.T, index *Index, batches [][]Entry) {
	expected := map[uint64][]uint64{1: nil}
	for _, entry := range slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(batches...)), compareEntries)) {
		expected[entry.Key] = append(expected[entry.Key], entry.Value)
	}
	for key, values := range expected {
		first := uint64(0)
		for page := range slices.Chunk(values, 3000) {
			listed, err := index.ListValues(key, first, math.MaxUint64, len(page))
			bounded, boundedErr := index.ListValues(key, page[0], page[len(page)-1], math.MaxInt)
			require.NoError(t, errors.Join(err, boundedErr))
			require.True(t, slices.Equal(page, listed) && slices.Equal(page, bounded), "key %x from value %x", key, first)
			first = page[len(page)-1] + 1
		}
		listed, err := index.ListValues(key, first, math.MaxUint64, 1)
		require.NoError(t, err)
		require.Empty(t, listed)
	}
	index.merges.Wait()
	require.NoError(t, index.Close())
}

func TestMergesKeepEveryEntryInFewFiles(t *testing.T) {
	files, batches := vfs.NewMem(), drawBatches(mergeWidth*mergeWidth+mergeWidth+3, 2000)
	index, _ := openIndex(t, files, batches, true)
	requireEntries(t, index, batches)
	names, err := files.List("/")
	require.NoError(t, err)
	require.Len(t, names, 4)
	index, missingCount := openIndex(t, files, batches, true)
	require.Equal(t, 1, missingCount)
	require.Less(t, len(index.runs[0].root.children), int(index.runs[0].pageCount)/10, "the tree has fewer than three heights")
	requireEntries(t, index, batches)
}

func TestMergeWaitsForSpace(t *testing.T) {
	files, batches := vfs.NewMem(), drawBatches(2*mergeWidth+3, 1000)
	index, _ := openIndex(t, files, batches[:2*mergeWidth+1], false)
	requireEntries(t, index, batches[:2*mergeWidth+1])
	require.Len(t, index.runs, 2*mergeWidth)
	index, _ = openIndex(t, files, batches, true)
	requireEntries(t, index, batches)
	require.Len(t, index.runs, 4)
}

func TestOnlyMissingAndTruncatedRunsAreRebuilt(t *testing.T) {
	files, batches := vfs.NewMem(), drawBatches(9, 5000)
	index, _ := openIndex(t, files, batches, true)
	firstPage := make([]byte, pageSize)
	_, readErr := index.runs[5].file.ReadAt(firstPage, 0)
	require.NoError(t, errors.Join(readErr, index.Close(), files.Remove("/"+index.runs[2].formatName())))
	truncated, err := files.Create("/"+index.runs[5].formatName(), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = truncated.Write(firstPage)
	require.NoError(t, errors.Join(err, truncated.Close()))
	index, missingCount := openIndex(t, files, batches[:7], true) // The owner has also lost its last batches.
	require.Equal(t, 2, missingCount)
	requireEntries(t, index, batches[:7])
}

func TestCrashAtEveryWriteKeepsEveryEntry(t *testing.T) {
	memory, batches := vfs.NewCrashableMem(), drawBatches(mergeWidth+3, 50)
	var mutex sync.Mutex
	var crashes []*vfs.MemFS
	index, _ := openIndex(t, storagetest.InterceptWrites(memory, func(errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		crashes = append(crashes, storagetest.CloneFiles(memory, 0, 0), storagetest.CloneFiles(memory, 50, uint64(len(crashes))))
		return nil
	}), batches, true)
	requireEntries(t, index, batches)
	require.Equal(t, 1, index.runs[0].level)
	for _, files := range crashes {
		index, _ = openIndex(t, files, batches, true)
		requireEntries(t, index, batches)
	}
}
