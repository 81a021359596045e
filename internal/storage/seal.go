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
//
// chown and chmod move the change times as a restore does. So Close replaces the seal by a *closed* one, which the next
// Open removes before it writes. A closed seal that has existed since its creation shows that no later state was stored.
const (
	sealSuffix = ".seal"
	openSeal   = metadataMagic
	closedSeal = metadataMagic + "\x01"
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
func writeSealedMetadata(fileSystem vfs.FS, directory string, written *metadata, content string) (err error) {
	written.sealNumber++
	path := getSealPath(fileSystem, directory, written.sealNumber)
	if err := disk.WriteFile(fileSystem, path, []byte(content)); err != nil {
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
		return checkAccessChange(fileSystem, path, found)
	case actual != expected:
		return fmt.Errorf("%w: %s has inode %d and change time %d ns, expected %d and %d ns",
			ErrCopied, path, actual.inode, actual.changeNanos, expected.inode, expected.changeNanos)
	}
	walFiles, err := readWALIdentities(fileSystem, directory)
	return errors.Join(err, checkWriteTimes(walFiles, expected.changeNanos))
}

// checkAccessChange returns ErrCopied unless the new owner or mode of the seal at path cannot hide a restore.
func checkAccessChange(fileSystem vfs.FS, path string, found metadata) error {
	content, err := disk.ReadFile(fileSystem, path, int64(len(closedSeal)))
	birthNanos := readBirthNanos(path)
	switch {
	case err != nil:
		return err
	case birthNanos > found.seal.modifyNanos:
		return fmt.Errorf("%w: %s was created %s after its modification time", ErrCopied, path, time.Duration(birthNanos-found.seal.modifyNanos))
	case found.isFormatted():
		return nil
	case string(content) != closedSeal:
		return fmt.Errorf("%w, or its owner or mode changed without a clean stop before: %s is not closed", ErrCopied, path)
	case birthNanos == 0:
		return fmt.Errorf("%w, or its owner or mode changed: the file system reports no birth time of %s", ErrCopied, path)
	}
	return nil
}

// readWALIdentities returns the files of the write-ahead log by their paths.
func readWALIdentities(fileSystem vfs.FS, directory string) (map[string]fileIdentity, error) {
	names, err := fileSystem.List(fileSystem.PathJoin(directory, walName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	identities := map[string]fileIdentity{}
	for _, name := range names {
		path := fileSystem.PathJoin(directory, walName, name)
		if identities[path], err = readFileIdentity(fileSystem, path); err != nil {
			return nil, err
		}
	}
	return identities, err
}

// checkWriteTimes detects a restore after sinceNanos that keeps modification times, even if it skips unchanged
// files as rsync does. It sets the modification time of a file back, whereas a write sets it to the change time.
func checkWriteTimes(files map[string]fileIdentity, sinceNanos uint64) error {
	for path, actual := range files {
		if actual.changeNanos > max(sinceNanos, actual.modifyNanos+uint64(maxWriteSkew)) {
			return fmt.Errorf("%w: %s was changed %s after its last write", ErrCopied, path, time.Duration(actual.changeNanos-actual.modifyNanos))
		}
	}
	return nil
}

// checkUnsealed is checkSeal for version 1. A copy with new modification times shows only in oldestWriteNanos,
// which is then later than the newest checkpoint. The original has unused log slots or metadata from before it.
func checkUnsealed(fileSystem vfs.FS, directory string) (oldestWriteNanos uint64, _ error) {
	metadataFile, err := readFileIdentity(fileSystem, fileSystem.PathJoin(directory, metadataName))
	if err != nil {
		return 0, err
	}
	walFiles, err := readWALIdentities(fileSystem, directory)
	oldestWriteNanos, newestWriteNanos := metadataFile.modifyNanos, uint64(0)
	for _, actual := range walFiles {
		oldestWriteNanos, newestWriteNanos = min(oldestWriteNanos, actual.modifyNanos), max(newestWriteNanos, actual.modifyNanos)
	}
	return oldestWriteNanos, errors.Join(err, checkWriteTimes(walFiles, newestWriteNanos))
}

// recordCleanStop requires metadataMutex. It keeps a seal that does not match, so that the next Open finds the restore.
func (s *Store) recordCleanStop() error {
	if err := checkSeal(s.options.FS, s.options.Directory, s.metadata); errors.Is(err, ErrCopied) {
		return nil
	} else if err != nil {
		return err
	}
	// R13: a start that has saved no reservation has not passed the stale test, so the disk can be an image of a running validator.
	if s.hasSavedReservations {
		if err := s.writeReservations(true); err != nil {
			return err
		}
	}
	return writeSealedMetadata(s.options.FS, s.options.Directory, &s.metadata, closedSeal)
}
