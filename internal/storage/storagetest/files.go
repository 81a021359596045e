package storagetest

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/storage/disk"
)

// ListFiles returns the sorted paths of the entries of directory.
func ListFiles(t testing.TB, fileSystem vfs.FS, directory string) []string {
	t.Helper()
	paths, err := fileSystem.List(directory)
	require.NoError(t, err)
	for index, name := range paths {
		paths[index] = fileSystem.PathJoin(directory, name)
	}
	slices.Sort(paths)
	return paths
}

// CopyWithoutSync copies the tree at path as cp does.
func CopyWithoutSync(t testing.TB, source, target vfs.FS, path string) {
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
	for _, child := range ListFiles(t, source, path) {
		CopyWithoutSync(t, source, target, child)
	}
}

// EditFile durably replaces the content of a file with the result of edit.
func EditFile(t testing.TB, fileSystem vfs.FS, path string, edit func(content []byte) []byte) {
	t.Helper()
	content, err := disk.ReadFile(fileSystem, path, 1<<30)
	require.NoError(t, err)
	require.NoError(t, disk.WriteFile(fileSystem, path, edit(content)))
}

// CloneFiles returns the disk after a power loss that keeps unsyncedPercent of the unsynced blocks and
// directory entries. With 100 it is the disk after a killed process.
func CloneFiles(memory *vfs.MemFS, unsyncedPercent int, seed uint64) *vfs.MemFS {
	return memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(seed, 0))})
}

// InterceptWrites returns a view of fileSystem that calls intercept, one call at a time, before each operation
// that changes or syncs a file. An error of intercept replaces that operation.
func InterceptWrites(fileSystem vfs.FS, intercept func(errorfs.Op) error) vfs.FS {
	var mutex sync.Mutex
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() != errorfs.OpIsWrite || operation.Kind == errorfs.OpFileClose {
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		return intercept(operation)
	}))
}
