package disk

import (
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WriteObserver is called before an operation that changes or syncs path, and its result after that operation.
type WriteObserver func(path string) (end func())

// ObserveWrites returns a view of fileSystem that reports the writes of the storage packages to observe.
func ObserveWrites(fileSystem vfs.FS, observe WriteObserver) vfs.FS {
	return observedFS{fileSystem, observe}
}

type observedFS struct {
	vfs.FS
	observe WriteObserver
}

type observedFile struct {
	vfs.File
	path    string
	observe WriteObserver
}

func (o observedFS) openFile(path string, open func() (vfs.File, error)) (vfs.File, error) {
	defer o.observe(path)()
	file, err := open()
	if err != nil {
		return nil, err
	}
	return observedFile{file, path, o.observe}, nil
}

func (o observedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return o.openFile(path, func() (vfs.File, error) { return o.FS.Create(path, category) })
}

func (o observedFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return o.openFile(path, func() (vfs.File, error) { return o.FS.OpenReadWrite(path, category, options...) })
}

func (o observedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return o.openFile(path, func() (vfs.File, error) { return o.FS.Open(path, options...) })
}

func (o observedFS) OpenDir(path string) (vfs.File, error) {
	return o.openFile(path, func() (vfs.File, error) { return o.FS.OpenDir(path) })
}

func (o observedFS) Lock(path string) (io.Closer, error) {
	defer o.observe(path)()
	return o.FS.Lock(path)
}

func (o observedFS) MkdirAll(path string, mode os.FileMode) error {
	defer o.observe(path)()
	return o.FS.MkdirAll(path, mode)
}

func (o observedFS) Rename(oldPath, newPath string) error {
	defer o.observe(newPath)()
	return o.FS.Rename(oldPath, newPath)
}

func (o observedFS) Remove(path string) error {
	defer o.observe(path)()
	return o.FS.Remove(path)
}

// ReadAt is observed too, because a write can wait for the mutex of a read.
func (f observedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.observe(f.path)()
	return f.File.ReadAt(buffer, offset)
}

func (f observedFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.observe(f.path)()
	return f.File.WriteAt(data, offset)
}

func (f observedFile) Close() error {
	defer f.observe(f.path)()
	return f.File.Close()
}

func (f observedFile) Sync() error {
	defer f.observe(f.path)()
	return f.File.Sync()
}

func (f observedFile) SyncData() error {
	defer f.observe(f.path)()
	return f.File.SyncData()
}
