package storage_test

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/storage/storagetest"
)

// crashedDisk is the disk after a crash, with the progress at that moment.
type crashedDisk struct {
	files    *vfs.MemFS
	progress progress
}

// recordCrashes returns a view of memory that adds to crashes the disk of a crash before each write.
func recordCrashes(memory *vfs.MemFS, unsyncedPercent int, getProgress func() progress, crashes *[]crashedDisk) vfs.FS {
	return storagetest.InterceptWrites(memory, func(errorfs.Op) error {
		*crashes = append(*crashes, crashedDisk{storagetest.CloneFiles(memory, unsyncedPercent, uint64(len(*crashes))), getProgress()})
		return nil
	})
}

func checkCrashedDisk(t *testing.T, chain *storagetest.Chain, crash crashedDisk) {
	options := getSmallOptions(chain, crash.files)
	store, recovery, err := storage.Open(options)
	require.NoError(t, err)
	requireNothingLost(t, chain, recovery, crash.progress)
	number := recovery.State.GetHeader().Number
	for _, applied := range chain.Checkpoints[number].Applied {
		if epoch, isKnown := store.FindPayment(applied.ID); !isKnown || epoch != number {
			t.Fatalf("FindPayment returned (%d, %v) for a payment of the recovered checkpoint %d", epoch, isKnown, number)
		}
	}
	requireUsable(t, chain, options, store, recovery)
}

func TestCrashAtEveryWriteLosesNothing(t *testing.T) {
	chain := newSmallChain(t)
	for name, unsyncedPercent := range map[string]int{"power loss": 0, "torn writes": 50, "killed process": 100} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				var crashes []crashedDisk
				running := &workload{chain: chain}
				options := getSmallOptions(chain, recordCrashes(storagetest.NewFormattedFiles(t), unsyncedPercent, running.getProgress, &crashes))
				options.DiskCapBytes = 160 << 10 // rotates, reuses and prunes within a few checkpoints
				store, recovery := storagetest.OpenStore(t, options)
				require.NoError(t, running.runThrough(t, store, recovery.State, 13))
				require.NoError(t, store.Close())
				t.Logf("%d write boundaries", len(crashes))
				for _, crash := range crashes {
					checkCrashedDisk(t, chain, crash)
				}
			})
		})
	}
}

// A killed process leaves unsynced writes that the next one reads and acts on. They must survive a later power loss.
func TestCrashDuringRecoveryLosesNothing(t *testing.T) {
	chain := newSmallChain(t)
	synctest.Test(t, func(t *testing.T) {
		memory, running := storagetest.NewFormattedFiles(t), &workload{chain: chain}
		isFailing := false
		store, recovery := storagetest.OpenStore(t, getSmallOptions(chain, storagetest.InterceptWrites(memory, func(operation errorfs.Op) error {
			if isFailing && operation.Kind == errorfs.OpFileSyncData {
				return syscall.EIO
			}
			return nil
		})))
		require.NoError(t, running.runThrough(t, store, recovery.State, 8))
		isFailing = true
		if running.runTick(store, 8) == nil {
			t.Fatal("SyncRecords succeeded although the fsync failed")
		}
		require.NoError(t, store.Close())

		var crashes []crashedDisk
		store, recovery = storagetest.OpenStore(t, getSmallOptions(chain, recordCrashes(memory, 50, running.getProgress, &crashes)))
		require.NoError(t, store.Close())
		actedOn := running.getProgress()
		actedOn.syncedCount = len(actedOn.records)
		requireNothingLost(t, chain, recovery, actedOn)
		for _, crash := range append(crashes, crashedDisk{storagetest.CloneFiles(memory, 0, 0), actedOn}) {
			checkCrashedDisk(t, chain, crash)
		}
	})
}

func TestFailedWriteIsFinalAndNextStartRecovers(t *testing.T) {
	chain := newSmallChain(t)
	synctest.Test(t, func(t *testing.T) {
		for failingIndex, hasFailed := 0, true; hasFailed; failingIndex++ {
			memory, running, writeCount := storagetest.NewFormattedFiles(t), &workload{chain: chain}, 0
			cause := []error{syscall.ENOSPC, syscall.EIO}[failingIndex%2]
			store, recovery, err := storage.Open(getSmallOptions(chain, storagetest.InterceptWrites(memory, func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpLock {
					return nil
				}
				if writeCount++; writeCount-1 == failingIndex {
					return cause
				}
				return nil
			})))
			if err == nil {
				if err = running.runThrough(t, store, recovery.State, 6); err != nil && !errors.Is(store.SyncRecords(), cause) {
					t.Fatalf("write %d: SyncRecords did not repeat the earlier failure %v", failingIndex, err)
				}
				hasFailed = writeCount > failingIndex
				require.NoError(t, store.Close())
			}
			if hasFailed && (!errors.Is(err, cause) || strings.Contains(err.Error(), "is full") != errors.Is(cause, syscall.ENOSPC)) {
				t.Fatalf("write %d failed with %v, and the store reported: %v", failingIndex, cause, err)
			}
			checkCrashedDisk(t, chain, crashedDisk{memory, running.getProgress()})
		}
	})
}
