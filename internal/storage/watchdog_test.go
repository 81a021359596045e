package storage_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/storage/storagetest"
)

func TestFsyncThatDoesNotReturnIsReported(t *testing.T) {
	chain := newSmallChain(t)
	for syncDuration, expectedCount := range map[time.Duration]int32{59 * time.Second: 0, time.Hour: 1} {
		synctest.Test(t, func(t *testing.T) {
			var timeoutCount atomic.Int32
			isSlow := false
			options := getSmallOptions(chain, storagetest.InterceptWrites(storagetest.NewFormattedFiles(t), func(operation errorfs.Op) error {
				if isSlow && operation.Kind == errorfs.OpFileSyncData {
					time.Sleep(syncDuration)
				}
				return nil
			}))
			options.OnWriteTimeout = func(err error) {
				require.ErrorIs(t, err, storage.ErrWriteTimeout)
				timeoutCount.Add(1)
			}
			store, _ := storagetest.OpenStore(t, options)
			require.NoError(t, store.AppendRecords([]protocol.Record{{Epoch: 1, Kind: 1}}))
			isSlow = true
			require.NoError(t, store.SyncRecords())
			time.Sleep(time.Hour)
			require.Equal(t, expectedCount, timeoutCount.Load())
		})
	}
}

// The read holds a mutex that the next checkpoint needs.
func TestReadThatDoesNotReturnIsReported(t *testing.T) {
	chain := newSmallChain(t)
	synctest.Test(t, func(t *testing.T) {
		var isSlow, isReported atomic.Bool
		files, _ := buildDisk(t, chain, 6)
		options := getSmallOptions(chain, errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && isSlow.Swap(false) {
				time.Sleep(time.Hour)
			}
			return nil
		})))
		options.OnWriteTimeout = func(error) { isReported.Store(true) }
		store, _ := storagetest.OpenStore(t, options)
		isSlow.Store(true)
		_, isStored := store.ReadCheckpoint(6)
		require.True(t, isStored && isReported.Load())
	})
}

// slowFS delays Close, which errorfs does not intercept.
type slowFS struct {
	vfs.FS
	delayClose func()
}

type slowFile struct {
	vfs.File
	delayClose func()
}

func (s slowFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.OpenReadWrite(path, category, options...)
	return slowFile{file, s.delayClose}, err
}

func (s slowFile) Close() error {
	s.delayClose()
	return s.File.Close()
}

// A network file system contacts its server to close a file.
func TestCloseThatDoesNotReturnIsReported(t *testing.T) {
	chain := newSmallChain(t)
	synctest.Test(t, func(t *testing.T) {
		var isSlow, isReported atomic.Bool
		files, _ := buildDisk(t, chain, 6)
		options := getSmallOptions(chain, slowFS{files, func() {
			if isSlow.Swap(false) {
				time.Sleep(time.Hour)
			}
		}})
		options.OnWriteTimeout = func(error) { isReported.Store(true) }
		store, _ := storagetest.OpenStore(t, options)
		isSlow.Store(true)
		require.NoError(t, store.Close())
		require.True(t, isReported.Load())
	})
}

// A stopping validator waits for the reads of its peers before it closes the store.
func TestImageReadThatDoesNotReturnIsReported(t *testing.T) {
	chain := newSmallChain(t)
	synctest.Test(t, func(t *testing.T) {
		var isSlow, isReported atomic.Bool
		files, _ := buildDisk(t, chain, 11)
		options := getSmallOptions(chain, errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && isSlow.Swap(false) {
				time.Sleep(time.Hour)
			}
			return nil
		})))
		options.OnWriteTimeout = func(error) { isReported.Store(true) }
		store, _ := storagetest.OpenStore(t, options)
		isSlow.Store(true)
		_, isStored := store.ReadImageChunk(store.ListImages()[0], 0)
		require.True(t, isStored)
		require.True(t, isReported.Load())
	})
}
