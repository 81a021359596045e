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

// KB2305
func TestPowerLossAfterAStartOnAnUnsyncedCopyLosesNothing(t *testing.T) {
	chain, original, copied := newSmallChain(t), storagetest.NewFormattedFiles(t), vfs.NewCrashableMem()
	running := &workload{chain: chain}
	store, recovery := storagetest.OpenStore(t, getSmallOptions(chain, original))
	require.NoError(t, running.runThrough(t, store, recovery.State, 8))
	require.NoError(t, store.Close())
	changePath := original.PathJoin(storagetest.Directory, changefile.DirectoryName, "1.change")
	require.NoError(t, errors.Join(disk.CreateDirectory(original, original.PathDir(changePath)), disk.WriteFile(original, changePath, []byte("change"))))
	storagetest.CopyWithoutSync(t, original, copied, storagetest.Directory)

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
