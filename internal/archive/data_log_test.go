package archive

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/internal/storage/storagetest"
)

// smallFileSizes gives a small chain a run and a replay file for each checkpoint, and a segment for every second one.
var smallFileSizes = fileSizes{segmentBytes: 1500, flushEntryCount: 1}

// collectCrashes returns what a crash before each write of operate leaves: alternately no unsynced data, and half of it.
func collectCrashes(t *testing.T, chain *storagetest.Chain, memory *vfs.MemFS, operate func(*testArchive)) (crashes []*vfs.MemFS) {
	var mutex sync.Mutex
	var keptPercent atomic.Int64 // It is 0 during Open, where Pebble relies on the order of its directory entries.
	archive := openArchiveWithSizes(t, chain, storagetest.InterceptWrites(memory, func(errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		crashes = append(crashes, storagetest.CloneFiles(memory, len(crashes)%2*int(keptPercent.Load()), uint64(len(crashes))))
		return nil
	}), "/archive", smallFileSizes)
	keptPercent.Store(50)
	operate(archive)
	archive.close()
	return crashes
}

// requirePayments checks the path of each payment up to checkpoint last, and the statement of the busiest account.
func (a *testArchive) requirePayments(t *testing.T, last uint64) {
	t.Helper()
	a.requireStatement(t, a.chain.State.GetKey(0), newRange(1, last))
	for _, checkpoint := range a.chain.Checkpoints[1 : last+1] {
		for _, applied := range checkpoint.Applied {
			_, index, path, _ := a.GetPaymentPath(applied.ID)
			root, _ := merkle.ComputeRoot(applied.HashLeaf(applied.ID), index, len(checkpoint.Applied), path)
			require.EqualValues(t, checkpoint.Header.PaymentsRoot, root)
		}
	}
}

func TestCrashAtEveryWriteOfSegmentsAndRunsResumes(t *testing.T) {
	chain := newSmallChain(t, 7)
	for _, files := range collectCrashes(t, chain, vfs.NewCrashableMem(), func(archive *testArchive) { archive.archiveThrough(t, 6) }) {
		resumed := openArchive(t, chain, files, "/archive")
		resumed.archiveThrough(t, 7)
		resumed.requirePayments(t, 6)
		resumed.close()
	}
}

func TestPathsAtTheEdgesOfGroupsAndBlocks(t *testing.T) {
	for _, paymentCount := range []int{1, 2, groupSize + 1, blockSize - 1, blockSize, blockSize + 1, 2*blockSize + groupSize, 4*blockSize + 7} {
		chain := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 1, WalletCount: 100, PaymentCount: paymentCount, FirstRangedEpoch: 3}, 4)
		archive := openArchive(t, chain, vfs.NewMem(), "/archive")
		archive.archiveThrough(t, 4)
		archive.requirePayments(t, 3)
	}
}

func TestGapIsFilledAcrossRuns(t *testing.T) {
	source := newPrunedSource(t)
	archive := openArchiveWithSizes(t, source.chain, vfs.NewMem(), "/archive", smallFileSizes)
	require.NoError(t, archive.CatchUp(t.Context(), source))
	require.NoError(t, archive.FillGaps(t.Context(), peerFunc((&chainSource{chain: source.chain, storedNumber: 9}).ReadCheckpoint)))
	archive.requireComplete(t, 11)
}

// writeSmallFiles archives 6 checkpoints, and returns the first file that matches pattern.
func writeSmallFiles(t *testing.T, pattern string) (chain *storagetest.Chain, directory, path string) {
	chain, directory = storagetest.NewChain(t, storagetest.Options{ValidatorCount: 1, WalletCount: 100, PaymentCount: 300}, 6), t.TempDir()
	archive := openArchiveWithSizes(t, chain, nil, directory, fileSizes{segmentBytes: 1 << 20, flushEntryCount: 1})
	archive.archiveThrough(t, 6)
	archive.close()
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(t, err)
	return chain, directory, paths[0]
}

// requireDamageIsDetected flips a bit of path, and looks up payments until the archive stops.
func requireDamageIsDetected(t *testing.T, chain *storagetest.Chain, directory, path string) {
	content := readFiles(t, directory)[path]
	content[3000] ^= 1
	require.NoError(t, os.WriteFile(path, content, fileMode))
	archive := openArchive(t, chain, nil, directory)
	archive.archiveThrough(t, 6)
	for leafIndex, applied := range chain.Checkpoints[1].Applied {
		_, index, _, isKnown := archive.GetPaymentPath(applied.ID)
		require.True(t, isKnown && index == leafIndex || !isKnown && archive.GetHealth().Failure != nil)
	}
	require.ErrorIs(t, archive.GetHealth().Failure, disk.ErrDamaged)
	require.ErrorContains(t, archive.GetHealth().Failure, filepath.Base(path))
	require.NoError(t, archive.operations.Acquire(t.Context(), maxOperationCount))
	require.NoError(t, archive.database.Close()) // A failed archive keeps its lock until the process ends.
}

func TestDamagedRunIsRebuilt(t *testing.T) {
	chain, directory, path := writeSmallFiles(t, "*.index")
	requireDamageIsDetected(t, chain, directory, path)
	archive := openArchive(t, chain, nil, directory)
	archive.archiveThrough(t, 6)
	archive.requirePayments(t, 5)
}

func TestDamagedSegmentStopsTheArchive(t *testing.T) {
	chain, directory, path := writeSmallFiles(t, "*.data")
	requireDamageIsDetected(t, chain, directory, path)
	require.NoError(t, os.Truncate(path, 5000))
	requireOpenFailsWithoutWrites(t, chain, directory, "has 5000 bytes")
	require.NoError(t, os.Remove(path))
	requireOpenFailsWithoutWrites(t, chain, directory, "is missing")
}

func TestReplayFilesRestoreADirectoryAfterTheLossOfTheNewestLog(t *testing.T) {
	chain, directory, files := newSmallChain(t, 11), t.TempDir(), vfs.NewMem()
	for _, number := range []uint64{3, 11} {
		archive := openArchiveWithSizes(t, chain, nil, directory, smallFileSizes)
		archive.archiveThrough(t, number)
		archive.close()
	}
	paths, err := filepath.Glob(filepath.Join(directory, "*"+replaySuffix))
	require.NoError(t, err)
	require.Len(t, paths, 4, "the extra chunks of snapshot 8, and three bundles")
	require.NoError(t, os.Truncate(findNewestFile(t, directory, "*.log"), 0))
	require.NoError(t, os.Remove(filepath.Join(directory, countFileName)))
	archive := openArchive(t, chain, nil, directory)
	require.NoError(t, archive.RestoreDirectory(t.Context(), chain.GetOptions(files)))
	chain.RequireRoot(t, recoverDirectory(t, chain, files).State, 9)
	archive.archiveThrough(t, 11)
	archive.requirePayments(t, 10)
}
