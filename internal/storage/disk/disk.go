// Package disk holds the durable file operations that the storage packages share.
package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const temporarySuffix = ".tmp"

// ChangeDirectoryName is the directory that package changefile writes, and that a store syncs.
const ChangeDirectoryName = "membership"

// ErrDamaged reports that data which was durable is missing, truncated or corrupted.
var ErrDamaged = errors.New("durable data is damaged")

// ErrVersion reports an intact file in a format version that this program does not implement.
var ErrVersion = errors.New("unsupported format version")

// SyncDirectory makes the entries of directory durable.
func SyncDirectory(fileSystem vfs.FS, directory string) error {
	handle, err := fileSystem.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}

// CreateDirectory durably creates directory and its missing parents.
func CreateDirectory(fileSystem vfs.FS, directory string) error {
	parent := fileSystem.PathDir(directory)
	if _, err := fileSystem.Stat(directory); !errors.Is(err, fs.ErrNotExist) || parent == directory {
		return err
	}
	if err := CreateDirectory(fileSystem, parent); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, parent)
}

// PrepareDirectory creates directory if necessary, removes the temporary files of interrupted
// WriteFile calls, and makes durable what an earlier process, or a copy of the directory, has left unsynced.
func PrepareDirectory(fileSystem vfs.FS, directory string) error {
	if err := CreateDirectory(fileSystem, directory); err != nil {
		return err
	}
	names, err := fileSystem.List(directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasSuffix(name, temporarySuffix) {
			if err := fileSystem.Remove(fileSystem.PathJoin(directory, name)); err != nil {
				return err
			}
		}
	}
	return SyncFiles(fileSystem, directory)
}

// SyncFiles makes directory and the content of its files durable. It leaves a file that cannot be opened to the file's reader.
func SyncFiles(fileSystem vfs.FS, directory string) error {
	names, err := fileSystem.List(directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		path := fileSystem.PathJoin(directory, name)
		// The lock file is empty. Closing any handle of it would release the lock.
		if info, err := fileSystem.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
			continue
		}
		if file, err := fileSystem.Open(path); err == nil {
			if err := errors.Join(file.Sync(), file.Close()); err != nil {
				return fmt.Errorf("sync %s: %w", path, err)
			}
		}
	}
	return SyncDirectory(fileSystem, directory)
}

// Rename durably renames a file within one directory.
func Rename(fileSystem vfs.FS, oldPath, newPath string) error {
	if err := fileSystem.Rename(oldPath, newPath); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, fileSystem.PathDir(newPath))
}

// WriteFile atomically and durably replaces the file at path.
func WriteFile(fileSystem vfs.FS, path string, content []byte) error {
	file, err := fileSystem.Create(path+temporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(content, 0); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return Rename(fileSystem, path+temporarySuffix, path)
}

// ReadFile returns the first maxBytes bytes of the file at path.
func ReadFile(fileSystem vfs.FS, path string, maxBytes int64) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.LimitReader(file, maxBytes))
	return content, errors.Join(err, file.Close())
}

// FormatNumberedName returns a file name that sorts by number.
func FormatNumberedName(number uint64, suffix string) string {
	return fmt.Sprintf("%020d%s", number, suffix)
}

// ListNumbers returns, in ascending order, the numbers of the files that FormatNumberedName named with suffix.
func ListNumbers(fileSystem vfs.FS, directory, suffix string) ([]uint64, error) {
	names, err := fileSystem.List(directory)
	var numbers []uint64
	for _, name := range names {
		number, parseErr := strconv.ParseUint(strings.TrimSuffix(name, suffix), 10, 64)
		if parseErr == nil && name == FormatNumberedName(number, suffix) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}
