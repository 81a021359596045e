package storage

import (
	"errors"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/internal/storage/wal"
)

const (
	// incompleteName is an empty file in a stale directory that is known to lack data. The repairs of Open erase the other evidence.
	incompleteName = "incomplete"
	// maxPositionSequence separates the modification times that encode a position from those that a copy has set to the present.
	maxPositionSequence = 1 << 29
)

// ErrIncomplete reports that Vouch was called for a directory that is not current.
var ErrIncomplete = errors.New("a start has found it empty, or without votes or checkpoints that the validator had stored; " +
	"copy the contents of the original again into an empty directory (rsync needs a slash after the source), or use --accept-lost-votes as \"Stale disks\" in docs/operations.md describes")

// readDurableEnd returns the highest end of the write-ahead log that found or its position file records, also in a copy.
func readDurableEnd(fileSystem vfs.FS, directory string, found metadata) wal.Position {
	file, err := readFileIdentity(fileSystem, getPositionPath(fileSystem, directory, found.sealNumber))
	encoded := time.Unix(0, int64(file.modifyNanos))
	sequence := encoded.Unix() - positionBaseSeconds
	if err != nil || !encoded.After(encodePosition(found.walEnd)) || sequence >= maxPositionSequence {
		return found.walEnd
	}
	return wal.Position{Sequence: uint64(found.walEnd.GetLogID())<<32 | uint64(sequence), Offset: int64(encoded.Nanosecond())}
}

// isIncomplete reports whether a stale directory lacks votes or checkpoints, whether or not it is a copy.
func (o *opener) isIncomplete() bool {
	number := o.recovery.State.GetHeader().Number
	if errors.Is(o.metadataError, errNotFormatted) || number == 0 && (o.isFormatted || errors.Is(o.metadataError, fs.ErrNotExist)) {
		return true // Only the original of a formatted directory shows that this key has never voted.
	}
	if o.walDamage != nil || number < o.metadata.storedNumber || o.log.GetNextNumber() > number+1 {
		return true
	}
	end, expected := o.wal.GetEnd(), readDurableEnd(o.options.FS, o.options.Directory, o.metadata)
	return expected.Sequence != 0 && (end.GetLogID() != expected.GetLogID() || encodePosition(end).Before(encodePosition(expected)))
}

// checkIncompleteMark returns ErrIncomplete if directory has the mark.
func checkIncompleteMark(fileSystem vfs.FS, directory string) error {
	_, err := fileSystem.Stat(fileSystem.PathJoin(directory, incompleteName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return ErrIncomplete
}

// removeMark durably removes the file name from the data directory, if it exists.
func removeMark(fileSystem vfs.FS, directory, name string) error {
	if err := fileSystem.Remove(fileSystem.PathJoin(directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return disk.SyncDirectory(fileSystem, directory)
}

// clearIncompleteMark has no effect while the directory is stale.
func (s *Store) clearIncompleteMark() error {
	if s.metadata.isStale || checkIncompleteMark(s.options.FS, s.options.Directory) == nil {
		return nil
	}
	return removeMark(s.options.FS, s.options.Directory, incompleteName)
}
