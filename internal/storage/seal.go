package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/internal/storage/wal"
)

// R13: a copy of a data directory has the same bytes as the original, so a *seal* binds the directory to what the
// file system records about one file. A block device image or a file system snapshot keeps all of that.
//
// The *open* seal of a running validator changes only with the metadata (seal_renewal.go), so its change time shows any restore that includes it.
// For one that skips it, the modification time of the *position file* encodes the durable end of the write-ahead log.
// A restore of that log does one of three things to the position file, and each shows:
//
//   - It skips the file, whose position is then beyond the log.
//   - It writes the file, whose time is then the present, which is beyond every position.
//   - It sets the modification times back, which leaves later change times.
//
// Close replaces the seal by a *closed* one, which the next Open invalidates before any vote. No program can give
// a copy the original's birth time or change time. So the original closed seal shows that no later state was stored,
// and the metadata holds the end of the log. The times of the other files do not matter then.
const (
	sealSuffix     = ".seal"
	positionSuffix = ".position"
	openSeal       = metadataMagic
	closedSeal     = metadataMagic + "\x01"
	// maxWriteSkew is the most by which a write, or the rename that follows it, moves the change time past the modification time.
	maxWriteSkew = 100 * time.Millisecond
	// positionBaseSeconds is the Unix time that encodes the zero position. It is in 2001, which every file system can store.
	positionBaseSeconds = 1_000_000_000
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

func (i *fileIdentity) isOnDisk() bool { return i.inode != 0 }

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

// encodePosition preserves the order of one log's positions. A file system with coarse times rounds the result down.
func encodePosition(position wal.Position) time.Time {
	return time.Unix(positionBaseSeconds+int64(uint32(position.Sequence)), min(position.Offset, int64(time.Second)-1))
}

func getPositionPath(fileSystem vfs.FS, directory string, sealNumber uint64) string {
	return fileSystem.PathJoin(directory, disk.FormatNumberedName(sealNumber, positionSuffix))
}

// createSyncedFile sets modifyTime unless it is zero. It uses no rename, whose replay after a power loss moves the change time on Btrfs.
func createSyncedFile(fileSystem vfs.FS, path, content string, modifyTime time.Time) (identity fileIdentity, err error) {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return identity, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if _, err := file.WriteAt([]byte(content), 0); err != nil {
		return identity, err
	}
	if identity, err = readFileIdentity(fileSystem, path); err == nil && !modifyTime.IsZero() && identity.isOnDisk() {
		err = disk.SetModifyTime(fileSystem, path, modifyTime)
	}
	return identity, errors.Join(err, file.Sync())
}

// removeSeal first invalidates a seal that has another hard link, which keeps its inode and birth time.
func removeSeal(fileSystem vfs.FS, path string) error {
	info, err := fileSystem.Stat(path)
	if err != nil {
		return err
	}
	if status, isOnDisk := info.Sys().(*syscall.Stat_t); isOnDisk && status.Nlink > 1 {
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_TRUNC, 0)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return fileSystem.Remove(path)
}

// writeSealedMetadata creates the next seal, stores it in written, writes that, and removes all other seals.
// After a crash at any point, the metadata on disk matches a seal if it did before.
func writeSealedMetadata(fileSystem vfs.FS, directory string, written *metadata, content string) (err error) {
	written.sealNumber++
	path := getSealPath(fileSystem, directory, written.sealNumber)
	if written.seal, err = createSyncedFile(fileSystem, path, content, time.Time{}); err != nil {
		return err
	}
	if content == openSeal {
		position, err := createSyncedFile(fileSystem, getPositionPath(fileSystem, directory, written.sealNumber), metadataMagic, encodePosition(written.walEnd))
		if err != nil {
			return err
		}
		written.positionInode = position.inode
	}
	if err := disk.SyncDirectory(fileSystem, directory); err != nil {
		return err
	}
	if written.version = metadataVersion; written.seal.isOnDisk() {
		written.sealBirthNanos = readBirthNanos(path)
	}
	if err := writeMetadata(fileSystem, directory, *written); err != nil {
		return err
	}
	for _, suffix := range []string{sealSuffix, positionSuffix} {
		numbers, listError := disk.ListNumbers(fileSystem, directory, suffix)
		err = errors.Join(err, listError)
		for _, number := range numbers {
			if number != written.sealNumber {
				err = errors.Join(err, removeSeal(fileSystem, fileSystem.PathJoin(directory, disk.FormatNumberedName(number, suffix))))
			}
		}
	}
	return errors.Join(err, disk.SyncDirectory(fileSystem, directory))
}

// advanceSeal records that the whole write-ahead log is durable. It requires walMutex. A power loss can only lower the position.
func (s *Store) advanceSeal() error {
	if s.metadata.walEnd = s.wal.GetEnd(); !s.metadata.seal.isOnDisk() {
		return nil
	}
	return disk.SetModifyTime(s.options.FS, getPositionPath(s.options.FS, s.options.Directory, s.metadata.sealNumber), encodePosition(s.metadata.walEnd))
}

// checkSeal returns ErrCopied if the seal is not the original, or if a write-ahead log that ends at walEnd is not the newest.
func checkSeal(fileSystem vfs.FS, directory string, found metadata, walEnd wal.Position) error {
	path := getSealPath(fileSystem, directory, found.sealNumber)
	actual, statError := readFileIdentity(fileSystem, path)
	content, readError := disk.ReadFile(fileSystem, path, int64(len(closedSeal)))
	switch err := errors.Join(statError, readError); {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w: %s is missing", ErrCopied, path)
	case errors.Is(err, syscall.EIO):
		return fmt.Errorf("%w: %w", err, disk.ErrDamaged)
	case err != nil:
		return err
	case actual.inode != found.seal.inode:
		return fmt.Errorf("%w: %s has inode %d, expected %d", ErrCopied, path, actual.inode, found.seal.inode)
	case found.walEnd.Sequence != 0 && walEnd.GetLogID() != found.walEnd.GetLogID():
		return fmt.Errorf("%w, or damaged: the write-ahead log has ID %d, expected %d", ErrCopied, walEnd.GetLogID(), found.walEnd.GetLogID())
	case encodePosition(walEnd).Before(encodePosition(found.walEnd)):
		return fmt.Errorf("%w, or damaged: the write-ahead log ends at %+v, expected at least %+v", ErrCopied, walEnd, found.walEnd)
	case string(content) == openSeal && actual.changeNanos != found.seal.changeNanos:
		return fmt.Errorf("%w, or its attributes changed after a crash: %s has the change time %d ns, expected %d ns", ErrCopied, path, actual.changeNanos, found.seal.changeNanos)
	case string(content) == openSeal:
		return checkPositionFile(fileSystem, directory, found, walEnd)
	case string(content) != closedSeal:
		return fmt.Errorf("%w, or damaged: %s has the content %q", ErrCopied, path, content)
	case actual.changeNanos == found.seal.changeNanos:
		return nil
	case found.sealBirthNanos == 0:
		return fmt.Errorf("%w, or its attributes changed: %s has a new change time, and the file system reports no birth time", ErrCopied, path)
	case readBirthNanos(path) != found.sealBirthNanos:
		return fmt.Errorf("%w: %s has the birth time %d ns, expected %d ns", ErrCopied, path, readBirthNanos(path), found.sealBirthNanos)
	}
	return nil
}

func checkPositionFile(fileSystem vfs.FS, directory string, found metadata, walEnd wal.Position) error {
	path := getPositionPath(fileSystem, directory, found.sealNumber)
	position, err := readFileIdentity(fileSystem, path)
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case position.inode != found.positionInode:
		return fmt.Errorf("%w: %s is missing or was replaced", ErrCopied, path)
	case !position.isOnDisk():
		return nil
	case position.modifyNanos > uint64(encodePosition(walEnd).UnixNano()) || position.modifyNanos < positionBaseSeconds*uint64(time.Second):
		return fmt.Errorf("%w: the write-ahead log ends at %+v, which does not match the modification time %d ns of %s", ErrCopied, walEnd, position.modifyNanos, path)
	}
	walFiles, err := readWALIdentities(fileSystem, directory)
	// If no program can have set the position back, the other change times are irrelevant. A log replay of Btrfs can move them.
	if err != nil || position.changeNanos <= max(found.seal.changeNanos, findNewestWriteNanos(walFiles))+uint64(maxWriteSkew) {
		return err
	}
	return checkWriteTimes(walFiles, found.seal.changeNanos)
}

func findNewestWriteNanos(files map[string]fileIdentity) (newestNanos uint64) {
	for _, file := range files {
		newestNanos = max(newestNanos, file.modifyNanos)
	}
	return newestNanos
}

// readWALIdentities returns the files of the write-ahead log by their paths.
func readWALIdentities(fileSystem vfs.FS, directory string) (map[string]fileIdentity, error) {
	names, err := fileSystem.List(fileSystem.PathJoin(directory, walName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	identities := map[string]fileIdentity{}
	for _, name := range names {
		if filepath.Ext(name) != ".wal" {
			continue
		}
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
			return fmt.Errorf("%w, or its attributes changed after a crash: %s was changed %s after its last write", ErrCopied, path, time.Duration(actual.changeNanos-actual.modifyNanos))
		}
	}
	return nil
}

// recordCleanStop requires walMutex and metadataMutex. It stores the end of the log from memory, so the next Open
// also finds a restore under the running validator.
func (s *Store) recordCleanStop() error {
	// R13: a start that has saved no reservation has not passed the stale test, so the disk can be an image of a running validator.
	if s.hasSavedReservations {
		if err := s.writeReservations(true); err != nil {
			return err
		}
	}
	s.metadata.storedNumber = s.storedNumber.Load()
	return writeSealedMetadata(s.options.FS, s.options.Directory, &s.metadata, closedSeal)
}
