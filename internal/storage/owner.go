package storage

import (
	"errors"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"voltra.dev/voltra/internal/storage/disk"
)

// getDefaultFileSystem returns the operating system's file system. For root, a new file gets the owner
// of its directory, so that a command run with sudo leaves the data directory usable by the validator's user.
func getDefaultFileSystem() vfs.FS {
	if os.Geteuid() == 0 {
		return ownerInheritingFS{vfs.Default}
	}
	return vfs.Default
}

type ownerInheritingFS struct{ vfs.FS }

func (f ownerInheritingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	return inheritOwnerOrClose(path, file, err)
}

func (f ownerInheritingFS) Lock(path string) (io.Closer, error) {
	lock, err := f.FS.Lock(path)
	return inheritOwnerOrClose(path, lock, err)
}

// MkdirAll sets the owner of the last element only; disk.CreateDirectory creates one at a time.
func (f ownerInheritingFS) MkdirAll(path string, mode os.FileMode) error {
	if err := f.FS.MkdirAll(path, mode); err != nil {
		return err
	}
	return disk.InheritOwner(path)
}

func inheritOwnerOrClose[T io.Closer](path string, opened T, openError error) (result T, err error) {
	if openError != nil {
		return result, openError
	}
	if err := disk.InheritOwner(path); err != nil {
		return result, errors.Join(err, opened.Close())
	}
	return opened, nil
}
