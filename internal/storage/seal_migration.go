package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"voltra.dev/voltra/internal/storage/disk"
)

// checkVersion2Seal is checkSeal for versions 2 and 3, whose seal has no position and a constant change time.
func checkVersion2Seal(fileSystem vfs.FS, directory string, found metadata) error {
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
	content, readError := disk.ReadFile(fileSystem, path, int64(len(closedSeal)))
	if string(content) == closedSeal && findNewestWriteNanos(walFiles) > expected.changeNanos {
		return fmt.Errorf("%w: the write-ahead log was written after the clean stop that created %s", ErrCopied, path)
	}
	return errors.Join(err, readError, checkWriteTimes(walFiles, expected.changeNanos))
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

// checkUnsealed is checkSeal for version 1. A copy with new modification times shows only in oldestWriteNanos,
// which is then later than the newest checkpoint. The original has unused log slots or metadata from before it.
func checkUnsealed(fileSystem vfs.FS, directory string) (oldestWriteNanos uint64, _ error) {
	metadataFile, err := readFileIdentity(fileSystem, fileSystem.PathJoin(directory, metadataName))
	if err != nil {
		return 0, err
	}
	walFiles, err := readWALIdentities(fileSystem, directory)
	oldestWriteNanos = metadataFile.modifyNanos
	for _, actual := range walFiles {
		oldestWriteNanos = min(oldestWriteNanos, actual.modifyNanos)
	}
	return oldestWriteNanos, errors.Join(err, checkWriteTimes(walFiles, findNewestWriteNanos(walFiles)))
}

// migrateClosedSeal precedes the first write to the write-ahead log, which checkVersion2Seal would take for a restore
// if this Open were interrupted. A clean stop has synced that log.
func (o *opener) migrateClosedSeal() error {
	if o.metadata.isStale || o.metadata.version != 2 && o.metadata.version != 3 {
		return nil
	}
	content, err := disk.ReadFile(o.options.FS, getSealPath(o.options.FS, o.options.Directory, o.metadata.sealNumber), int64(len(closedSeal)))
	if err != nil || string(content) != closedSeal {
		return err
	}
	o.metadata.walEnd = o.wal.GetEnd()
	return writeSealedMetadata(o.options.FS, o.options.Directory, &o.metadata, closedSeal)
}
