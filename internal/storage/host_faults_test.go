package storage_test

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/storage/storagetest"
)

const blockSize = 4096

// badBlockFS returns EIO for each access to one block of a file, until a write replaces the whole block.
type badBlockFS struct {
	vfs.FS
	path       string
	offset     int64
	isReplaced atomic.Bool
}

type badBlockFile struct {
	vfs.File
	files *badBlockFS
}

func (b *badBlockFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := b.FS.OpenReadWrite(path, category, options...)
	if err != nil || path != b.path {
		return file, err
	}
	return badBlockFile{file, b}, nil
}

func (b *badBlockFS) Remove(path string) error {
	b.isReplaced.CompareAndSwap(false, path == b.path)
	return b.FS.Remove(path)
}

func (b *badBlockFS) Rename(oldPath, newPath string) error {
	b.isReplaced.CompareAndSwap(false, newPath == b.path)
	return b.FS.Rename(oldPath, newPath)
}

func (b *badBlockFS) isUnreadable(offset int64, size int) bool {
	return !b.isReplaced.Load() && offset < b.offset+blockSize && b.offset < offset+int64(size)
}

func (f badBlockFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.files.isUnreadable(offset, len(buffer)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func (f badBlockFile) WriteAt(data []byte, offset int64) (int, error) {
	f.files.isReplaced.CompareAndSwap(false, offset <= f.files.offset && f.files.offset+blockSize <= offset+int64(len(data)))
	if f.files.isUnreadable(offset, len(data)) {
		return 0, syscall.EIO
	}
	return f.File.WriteAt(data, offset)
}

func TestStoreRecoversFromEachUnreadableBlock(t *testing.T) {
	chain := newSmallChain(t)
	for _, name := range []string{"history", "log", "wal"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				original, progress := buildDisk(t, chain, 11)
				for _, path := range storagetest.ListFiles(t, original, storagetest.Directory+"/"+name) {
					information, err := original.Stat(path)
					require.NoError(t, err)
					for offset := int64(0); offset < information.Size(); offset += blockSize {
						files := &badBlockFS{FS: storagetest.CloneFiles(original, 100, 0), path: path, offset: offset}
						store, recovery := storagetest.OpenStore(t, getSmallOptions(chain, files))
						if !recovery.IsStale {
							requireNothingLost(t, chain, recovery, progress)
						}
						require.NoError(t, (&workload{chain: chain}).runThrough(t, store, recovery.State, 14), "offset %d of %s", offset, path)
						require.NoError(t, store.Close())
					}
				}
			})
		})
	}
}

// On a copy-on-write file system, an overwrite needs space too.
func TestLoweredCapIsAppliedBeforeTheFirstWrite(t *testing.T) {
	checkLoweredCap(t, func(*testing.T, vfs.FS, *storagetest.Chain) {})
}

func checkLoweredCap(t *testing.T, editDisk func(*testing.T, vfs.FS, *storagetest.Chain)) {
	chain := newSmallChain(t)
	synctest.Test(t, func(t *testing.T) {
		memory, progress := buildDisk(t, chain, chainLength-1)
		editDisk(t, memory, chain)
		diskBytes := measureFiles(t, memory)
		options := getSmallOptions(chain, storagetest.InterceptWrites(memory, func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt && measureFiles(t, memory) >= diskBytes {
				return syscall.ENOSPC
			}
			return nil
		}))
		options.DiskCapBytes = diskBytes / 2
		_, recovery := storagetest.OpenStore(t, options)
		requireNothingLost(t, chain, recovery, progress)
	})
}

func TestEachWriteOfOpenThatDoesNotReturnIsReported(t *testing.T) {
	chain := newSmallChain(t)
	synctest.Test(t, func(t *testing.T) {
		original, _ := buildDisk(t, chain, 6)
		for blockedIndex, writeCount := 0, 1; blockedIndex < writeCount; blockedIndex++ {
			var isReported atomic.Bool
			var blocked errorfs.Op
			writeCount = 0
			options := getSmallOptions(chain, storagetest.InterceptWrites(storagetest.CloneFiles(original, 100, 0), func(operation errorfs.Op) error {
				if writeCount++; writeCount == blockedIndex+1 {
					blocked = operation
					time.Sleep(time.Hour)
				}
				return nil
			}))
			options.OnWriteTimeout = func(error) { isReported.Store(true) }
			storagetest.OpenStore(t, options)
			require.True(t, isReported.Load(), "operation %+v", blocked)
		}
	})
}

func TestLoweredCapIsAppliedDespiteOldDamageToTheLog(t *testing.T) {
	checkLoweredCap(t, func(t *testing.T, files vfs.FS, chain *storagetest.Chain) {
		storagetest.EditFile(t, files, storagetest.ListFiles(t, files, storagetest.Directory+"/log")[0], func(content []byte) []byte {
			content[blockSize] ^= 1 // the header of the first frame
			return content
		})
		for range 2 {
			var output strings.Builder
			options := getSmallOptions(chain, files)
			options.Logger = slog.New(slog.NewTextHandler(&output, nil))
			store, _ := storagetest.OpenStore(t, options)
			require.NoError(t, store.Close())
			require.Contains(t, output.String(), "recovery did not need")
		}
	})
}
