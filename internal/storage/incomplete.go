package storage

import (
	"cmp"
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
	// rollbackName replaces it after a proof of a rollback beside a fencing register.
	rollbackName = "rollback"
	// maxPositionSequence separates the modification times that encode a position from those that a copy has set to the present.
	maxPositionSequence = 1 << 29
)

// ErrIncomplete reports that Vouch was called for a directory that is not current.
var ErrIncomplete = errors.New("the validator has found it empty, or without votes or checkpoints that it had stored; " +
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

// checkIncompleteMark returns ErrIncomplete if directory has the mark, or that of a rollback which no register can refute.
func checkIncompleteMark(fileSystem vfs.FS, directory string) error {
	if isMarked, err := hasMark(fileSystem, directory, incompleteName); isMarked || err != nil {
		return cmp.Or(err, ErrIncomplete)
	}
	if isMarked, err := hasMark(fileSystem, directory, rollbackName); !isMarked {
		return err
	}
	if canVerify, err := canRegisterVerify(fileSystem, directory); canVerify || err != nil {
		return err
	}
	return ErrIncomplete
}

func hasMark(fileSystem vfs.FS, directory, name string) (bool, error) {
	_, err := fileSystem.Stat(fileSystem.PathJoin(directory, name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// removeMark durably removes the file name from the data directory, if it exists.
func removeMark(fileSystem vfs.FS, directory, name string) error {
	if err := fileSystem.Remove(fileSystem.PathJoin(directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return disk.SyncDirectory(fileSystem, directory)
}

// markRollback makes Vouch refuse the directory, unless it keeps its fencing register. That verifies a vouch itself, and a standby can have made the proof.
func (s *Store) markRollback() error {
	fileSystem, directory := s.options.FS, s.options.Directory
	hasRegister, err := hasMark(fileSystem, directory, registerMarkName)
	if err != nil {
		return err
	}
	name := incompleteName
	if hasRegister {
		name = rollbackName
	}
	return disk.WriteFile(fileSystem, fileSystem.PathJoin(directory, name), nil)
}

// clearStaleMarks removes what a vouch checks of a stale directory. It has no effect while the directory is stale.
func (s *Store) clearStaleMarks() error {
	for _, name := range []string{incompleteName, rollbackName, copyMarkName, newRegisterName} {
		isMarked, err := hasMark(s.options.FS, s.options.Directory, name)
		if isMarked && !s.metadata.isStale {
			err = removeMark(s.options.FS, s.options.Directory, name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
