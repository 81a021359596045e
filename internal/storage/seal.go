package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"voltra.dev/voltra/internal/storage/disk"
)

// R13: a copy of a data directory has the same bytes as the original, but no program can give a file the
// original's change time. So each Open creates a *seal*, a file that is never written again, and the
// metadata holds its inode number and change time. A block device image or a file system snapshot keeps both.
const (
	sealSuffix = ".seal"
	// maxWriteSkew is the most by which a write, or the rename that follows it, moves the change time past the modification time.
	maxWriteSkew = 100 * time.Millisecond
)

// ErrCopied reports a data directory whose files are not those that the validator last wrote.
var ErrCopied = errors.New("the data directory was copied or restored")

// fileIdentity is what the file system records about a file. It is zero on a file system in memory.
type fileIdentity struct {
	inode, changeNanos, modifyNanos uint64
	access                          fileAccess
}

type fileAccess struct{ userID, groupID, mode uint64 }

func (i *fileIdentity) listFields() []*uint64 {
	return []*uint64{&i.inode, &i.changeNanos, &i.modifyNanos, &i.access.userID, &i.access.groupID, &i.access.mode}
}

func readFileIdentity(fileSystem vfs.FS, path string) (fileIdentity, error) {
	info, err := fileSystem.Stat(path)
	if err != nil {
		return fileIdentity{}, err
	}
	if _, isOnDisk := info.Sys().(*syscall.Stat_t); !isOnDisk {
		return fileIdentity{}, nil
	}
	var status unix.Stat_t // Unlike those of syscall.Stat_t, its fields have the same names on all systems.
	if err := unix.Stat(path, &status); err != nil {
		return fileIdentity{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return fileIdentity{
		inode: status.Ino, changeNanos: uint64(status.Ctim.Nano()), modifyNanos: uint64(status.Mtim.Nano()),
		access: fileAccess{userID: uint64(status.Uid), groupID: uint64(status.Gid), mode: uint64(status.Mode)},
	}, nil
}

func getSealPath(fileSystem vfs.FS, directory string, number uint64) string {
	return fileSystem.PathJoin(directory, disk.FormatNumberedName(number, sealSuffix))
}

// writeSealedMetadata creates the next seal, stores it in written, writes that, and removes all other seals.
// After a crash at any point, the metadata on disk matches a seal if it did before.
func writeSealedMetadata(fileSystem vfs.FS, directory string, written *metadata) (err error) {
	written.sealNumber++
	path := getSealPath(fileSystem, directory, written.sealNumber)
	if err := disk.WriteFile(fileSystem, path, []byte(metadataMagic)); err != nil {
		return err
	}
	// The rename has moved the change time, and only an fsync of the file itself makes that durable everywhere.
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	if written.seal, err = readFileIdentity(fileSystem, path); err != nil {
		return err
	}
	if err := writeMetadata(fileSystem, directory, *written); err != nil {
		return err
	}
	numbers, err := disk.ListNumbers(fileSystem, directory, sealSuffix)
	for _, number := range numbers {
		if number != written.sealNumber {
			err = errors.Join(err, fileSystem.Remove(getSealPath(fileSystem, directory, number)))
		}
	}
	return err
}

// checkSeal returns ErrCopied if another program has replaced or overwritten the seal or the write-ahead log.
func checkSeal(fileSystem vfs.FS, directory string, found metadata) error {
	path, expected := getSealPath(fileSystem, directory, found.sealNumber), found.seal
	actual, err := readFileIdentity(fileSystem, path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w: %s is missing", ErrCopied, path)
	case err != nil:
		return err
	case actual.inode == expected.inode && actual.modifyNanos == expected.modifyNanos && actual.access != expected.access:
		return nil // chown or chmod has moved the change times
	case actual != expected:
		return fmt.Errorf("%w: %s has inode %d and change time %d ns, expected %d and %d ns",
			ErrCopied, path, actual.inode, actual.changeNanos, expected.inode, expected.changeNanos)
	}
	return checkWriteTimes(fileSystem, fileSystem.PathJoin(directory, walName), expected.changeNanos)
}

// checkWriteTimes detects a restore that skips unchanged files, such as that of rsync. It sets the
// modification time of the other files back, whereas a write sets it to the change time.
func checkWriteTimes(fileSystem vfs.FS, directory string, sealNanos uint64) error {
	names, err := fileSystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		path := fileSystem.PathJoin(directory, name)
		actual, err := readFileIdentity(fileSystem, path)
		if err != nil {
			return err
		}
		if actual.changeNanos > max(sealNanos, actual.modifyNanos+uint64(maxWriteSkew)) {
			return fmt.Errorf("%w: %s was changed %s after its last write", ErrCopied, path, time.Duration(actual.changeNanos-actual.modifyNanos))
		}
	}
	return err
}
