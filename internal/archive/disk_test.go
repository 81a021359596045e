package archive

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/internal/storage/storagetest"
)

func TestFailedWriteStopsOnlyTheArchive(t *testing.T) {
	chain := newSmallChain(t, 40)
	for successCount := int64(0); ; successCount += 3 {
		var writeCount atomic.Int64
		memory := vfs.NewCrashableMem()
		failing := New(Options{Directory: "/archive", Genesis: chain.Genesis, Accounts: chain.Accounts, FS: storagetest.InterceptWrites(memory, func(errorfs.Op) error {
			if writeCount.Add(1) > successCount {
				return syscall.EIO
			}
			return nil
		})})
		err := failing.Open()
		if err == nil {
			err = failing.CatchUp(t.Context(), &chainSource{chain: chain, storedNumber: 40})
		}
		if err == nil {
			require.Greater(t, successCount, int64(40))
			return
		}
		require.ErrorIs(t, failing.GetHealth().Failure, ErrFailed)
		_, err = failing.ListPayments(Query{})
		require.ErrorIs(t, err, ErrFailed)
		require.NoError(t, failing.Close())
		restarted := openArchive(t, chain, storagetest.CloneFiles(memory, 0, 0), "/archive")
		restarted.archiveThrough(t, 40)
		require.Len(t, restarted.GetCoverage().Ranges, 1)
		restarted.close()
	}
}

func TestHungOperationIsReportedAfterTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		delay, faults := diskTimeout-time.Second, make(chan error, 2)
		files := monitoredFS{onFault: func(err error) { faults <- err }, FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
			time.Sleep(delay)
			return nil
		}))}
		_, _ = files.GetDiskUsage("/slow")
		delay = 2 * diskTimeout
		_, _ = files.GetDiskUsage("/hung")
		require.Len(t, faults, 1)
		require.ErrorContains(t, <-faults, "statfs /hung has not returned")
	})
}

func TestHungDiskBlocksNoCaller(t *testing.T) {
	chain, memory := newSmallChain(t, 6), vfs.NewMem()
	first := openArchive(t, chain, memory, "/archive")
	first.archiveThrough(t, 5)
	first.close()
	var isHung atomic.Bool
	archive := openArchive(t, chain, errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
		if isHung.Load() {
			select {}
		}
		return nil
	})), "/archive")
	archive.archiveThrough(t, 5)
	isHung.Store(true)
	results := make(chan error)
	go func() { results <- archive.CatchUp(t.Context(), &chainSource{chain: chain, storedNumber: 6}) }()
	go func() {
		_, err := archive.Archive.ListPayments(Query{Address: chain.State.GetKey(5), HasProofs: true, Limit: 100})
		results <- err
	}()
	archive.FindPayment(chain.Checkpoints[3].Applied[0].ID)
	archive.files.onFault(os.ErrDeadlineExceeded)
	require.ErrorIs(t, <-results, ErrFailed)
	require.ErrorIs(t, <-results, ErrFailed)
	archive.close()
}

func TestEmptyDirectoryOnFullDiskOpensAndResumes(t *testing.T) {
	disk := &smallDisk{FS: vfs.NewMem()}
	require.NoError(t, disk.MkdirAll("/archive", directoryMode))
	archive := openArchive(t, newSmallChain(t, 3), disk, "/archive")
	require.True(t, archive.GetHealth().IsDiskFull)
	disk.freeBytes.Store(500)
	archive.archiveThrough(t, 3)
	archive.requireComplete(t, 2)
}

func TestOnlyTheOwnerCanReadTheFiles(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o022))
	chain, directory := newSmallChain(t, 6), filepath.Join(t.TempDir(), "archive")
	archiveWithRestarts(t, chain, directory, 2, 4)
	oldTable := findNewestFile(t, directory, "*.sst")
	require.NoError(t, os.Chmod(oldTable, 0o644))
	tokenPath := filepath.Join(directory, statement.TokenFileName) // KB223
	require.NoError(t, os.WriteFile(tokenPath, nil, 0o644))
	archiveWithRestarts(t, chain, directory, 6)
	for _, path := range []string{directory, oldTable, tokenPath, findNewestFile(t, directory, "*.sst"), findNewestFile(t, directory, "*.log")} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Zero(t, info.Mode()&0o077, path)
	}
}

func TestHungDiskDoesNotDelayLookupsByTheirTimeout(t *testing.T) {
	chain, memory := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 4, WalletCount: 100, PaymentCount: 500}, 6), vfs.NewMem()
	first := openArchive(t, chain, memory, "/archive")
	first.archiveThrough(t, 6)
	first.close()
	var diskMutex sync.RWMutex
	archive := openArchive(t, chain, errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
		diskMutex.RLock()
		defer diskMutex.RUnlock()
		return nil
	})), "/archive")
	archive.archiveThrough(t, 6)
	diskMutex.Lock()
	id, start := chain.Checkpoints[3].Applied[0].ID, time.Now()
	for range 5 {
		_, isKnown := archive.FindPayment(id)
		assert.False(t, isKnown, "the lookup has needed no disk")
	}
	assert.Less(t, time.Since(start), lookupTimeout)
	diskMutex.Unlock()
	require.Eventually(t, func() bool { _, isKnown := archive.FindPayment(id); return isKnown }, 10*time.Second, time.Millisecond)
}

// failingStatfs is a file system whose free space is unknown.
type failingStatfs struct{ vfs.FS }

func (failingStatfs) GetDiskUsage(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{}, syscall.EIO }

func TestFailedStatfsDoesNotStopTheArchive(t *testing.T) {
	archive := openArchive(t, newSmallChain(t, 5), failingStatfs{vfs.NewMem()}, "/archive")
	archive.archiveThrough(t, 5)
	archive.requireComplete(t, 4)
}

// KB2440
func TestPowerLossAfterAStartOnAnUnsyncedArchiveLosesNothing(t *testing.T) {
	chain, original, moved := newSmallChain(t, 8), vfs.NewMem(), vfs.NewCrashableMem()
	for _, last := range []uint64{3, 5} {
		first := openArchive(t, chain, original, "/archive")
		first.archiveThrough(t, last)
		first.close()
	}
	storagetest.CopyWithoutSync(t, original, moved, "/archive")
	running := openArchive(t, chain, moved, "/archive")
	running.archiveThrough(t, 7)
	restarted := openArchive(t, chain, storagetest.CloneFiles(moved, 0, 0), "/archive")
	restarted.archiveThrough(t, 8)
	restarted.requireComplete(t, 7)
}
