package storage_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/storage/changefile"
	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/internal/storage/storagetest"
)

// copyWithoutSync copies the tree at path as cp does.
func copyWithoutSync(t *testing.T, source, target vfs.FS, path string) {
	info, err := source.Stat(path)
	require.NoError(t, err)
	if !info.IsDir() {
		content, err := disk.ReadFile(source, path, 1<<30)
		require.NoError(t, err)
		file, err := target.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(content)
		require.NoError(t, errors.Join(err, file.Close()))
		return
	}
	require.NoError(t, disk.CreateDirectory(target, path))
	for _, child := range storagetest.ListFiles(t, source, path) {
		copyWithoutSync(t, source, target, child)
	}
}

// KB2305
func TestPowerLossAfterAStartOnAnUnsyncedCopyLosesNothing(t *testing.T) {
	chain, original, copied := newSmallChain(t), storagetest.NewFormattedFiles(t), vfs.NewCrashableMem()
	running := &workload{chain: chain}
	store, recovery := storagetest.OpenStore(t, getSmallOptions(chain, original))
	require.NoError(t, running.runThrough(t, store, recovery.State, 8))
	require.NoError(t, store.Close())
	changePath := original.PathJoin(storagetest.Directory, changefile.DirectoryName, "1.change")
	require.NoError(t, errors.Join(disk.CreateDirectory(original, original.PathDir(changePath)), disk.WriteFile(original, changePath, []byte("change"))))
	copyWithoutSync(t, original, copied, storagetest.Directory)

	store, recovery, err := storage.Open(getSmallOptions(chain, copied))
	require.NoError(t, err)
	requireNothingLost(t, chain, recovery, running.getProgress())
	crash := crashedDisk{storagetest.CloneFiles(copied, 0, 1), running.getProgress()}
	require.NoError(t, store.Close())
	checkCrashedDisk(t, chain, crash)
	change, err := disk.ReadFile(crash.files, changePath, 100)
	require.NoError(t, err)
	require.Equal(t, "change", string(change))
}
