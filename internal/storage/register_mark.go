package storage

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"voltra.dev/voltra/internal/storage/disk"
)

const (
	// registerMarkName is the file that holds a RegisterMark as JSON.
	registerMarkName = "register.json"
	// newRegisterName is an empty file in a directory that has been stale or stopped since its register was created or reset.
	newRegisterName = "new-register"
)

// ErrBehindRegister reports a vouch for a directory that lacks votes which its fencing register has recorded.
var ErrBehindRegister = errors.New("it is behind its fencing register, which no vouch overrides; see \"Fencing register\" in docs/operations.md")

// RegisterMark shows that a directory is used with a fencing register (R19).
type RegisterMark struct {
	RegisterID string `json:"register_id"`
	// MissingVoteEpoch is the last epoch in which the directory lacked registered votes at the last start, or 0.
	MissingVoteEpoch uint64 `json:"missing_vote_epoch"`
}

// ReadRegisterMark returns the mark of directory. A damaged mark is found and is zero, because the next start derives it from the register again.
func ReadRegisterMark(directory string) (mark RegisterMark, isFound bool, err error) {
	fileSystem := getDefaultFileSystem()
	encoded, err := disk.ReadFile(fileSystem, fileSystem.PathJoin(directory, registerMarkName), maxMetadataBytes)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return RegisterMark{}, false, nil
	case err != nil:
		return RegisterMark{}, false, describeFailure(directory, err)
	case json.Unmarshal(encoded, &mark) != nil:
		return RegisterMark{}, true, nil
	}
	return mark, true, nil
}

func writeRegisterMark(fileSystem vfs.FS, directory string, mark RegisterMark) error {
	encoded, _ := json.Marshal(mark) // Strings and integers always have an encoding.
	return disk.WriteFile(fileSystem, fileSystem.PathJoin(directory, registerMarkName), encoded)
}

// SetRegisterMark durably stores mark. It first marks a directory with missing votes as stale.
func (s *Store) SetRegisterMark(mark RegisterMark) error {
	if mark.MissingVoteEpoch != 0 {
		if err := s.SetStale(true); err != nil {
			return err
		}
	}
	return s.runWrite(func() error { return writeRegisterMark(s.options.FS, s.options.Directory, mark) })
}

// ReplaceRegister calls writeRegister while it holds the lock of directory, which it creates if necessary.
// It then marks the directory with the returned ID, or removes the mark if that is empty.
func ReplaceRegister(directory string, writeRegister func() (registerID string, err error)) (err error) {
	fileSystem := getDefaultFileSystem()
	if err := disk.CreateDirectory(fileSystem, directory); err != nil {
		return describeFailure(directory, err)
	}
	lock, err := lockDirectory(fileSystem, directory)
	if err != nil {
		return fmt.Errorf("change the register of %s (stop the validator first): %w", directory, err)
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	registerID, err := writeRegister()
	if err != nil {
		return err
	}
	if registerID == "" {
		return removeMark(fileSystem, directory, registerMarkName)
	}
	if err := disk.WriteFile(fileSystem, fileSystem.PathJoin(directory, newRegisterName), nil); err != nil {
		return err
	}
	return writeRegisterMark(fileSystem, directory, RegisterMark{RegisterID: registerID})
}

// canRegisterVerify reports whether directory has a register that knows the votes which it can lack. A new one accepts it as it is.
func canRegisterVerify(fileSystem vfs.FS, directory string) (bool, error) {
	if isNew, err := hasMark(fileSystem, directory, newRegisterName); isNew || err != nil {
		return false, err
	}
	return hasMark(fileSystem, directory, registerMarkName)
}

// checkRegisterMark returns ErrBehindRegister if directory, at checkpoint storedNumber, is known to lack registered votes.
func checkRegisterMark(directory string, storedNumber uint64) error {
	mark, _, err := ReadRegisterMark(directory)
	if storedNumber < mark.MissingVoteEpoch {
		return fmt.Errorf("it has checkpoint %d and lacks votes up to epoch %d: %w", storedNumber, mark.MissingVoteEpoch, ErrBehindRegister)
	}
	return err
}
