package storage

import (
	"errors"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"voltra.dev/voltra/internal/storage/disk"
)

// R13: a new owner, mode, time or hard link moves the change time of a file, as a restore does. A running validator
// can accept that, because it has the end of the write-ahead log in memory. It stores that end with the seal's new
// change time, as a clean stop does, so the next Open still finds a restore under the running validator.

// sealCheckInterval is the least time between two comparisons of the change times with the metadata.
const sealCheckInterval = 100 * time.Millisecond

// idleSealCheckInterval is the time between two comparisons without a sync, which is rare in a network without a quorum.
const idleSealCheckInterval = time.Second

// scheduleSealCheck syncs the log after any change of the attributes, until the first failure or Close.
func (s *Store) scheduleSealCheck() {
	time.AfterFunc(idleSealCheckInterval, func() {
		s.walMutex.Lock()
		if s.failure.Load() != nil {
			s.walMutex.Unlock()
			return
		}
		isChanged, err := s.hasChangedAttributes()
		s.walMutex.Unlock()
		if isChanged || err != nil {
			_ = s.SyncRecords() // The next write returns its error.
		}
		s.scheduleSealCheck()
	})
}

// hasChangedAttributes requires walMutex. It is false for a seal that is missing or was replaced.
func (s *Store) hasChangedAttributes() (bool, error) {
	fileSystem, directory := s.options.FS, s.options.Directory
	actual, statError := readFileIdentity(fileSystem, getSealPath(fileSystem, directory, s.metadata.sealNumber))
	walFiles, listError := readWALIdentities(fileSystem, directory)
	if err := errors.Join(statError, listError); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil || actual.inode != s.metadata.seal.inode {
		return false, err
	}
	return actual.changeNanos != s.metadata.seal.changeNanos || checkWriteTimes(walFiles, actual.changeNanos) != nil, nil
}

// renewSeal requires walMutex, and that advanceSeal has just run.
func (s *Store) renewSeal() error {
	if !s.metadata.seal.isOnDisk() || time.Since(s.sealCheckedAt) < sealCheckInterval {
		return nil
	}
	s.sealCheckedAt = time.Now()
	if isChanged, err := s.hasChangedAttributes(); !isChanged {
		return err
	}
	fileSystem, directory := s.options.FS, s.options.Directory
	path := getSealPath(fileSystem, directory, s.metadata.sealNumber)
	s.metadataMutex.Lock()
	defer s.metadataMutex.Unlock()
	renewed, err := advanceChangeTime(fileSystem, path)
	if err != nil {
		return err
	}
	s.metadata.seal.changeNanos, s.metadata.storedNumber = renewed.changeNanos, s.storedNumber.Load()
	return writeMetadata(fileSystem, directory, s.metadata)
}

// advanceChangeTime durably sets the change time of the file at path to the present, so that it follows those of all other files.
func advanceChangeTime(fileSystem vfs.FS, path string) (identity fileIdentity, err error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return identity, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if err := disk.SetModifyTime(fileSystem, path, time.Now()); err != nil {
		return identity, err
	}
	identity, err = readFileIdentity(fileSystem, path)
	return identity, errors.Join(err, file.Sync())
}
