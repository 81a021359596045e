// Package statefile stores the small files in which a client records what it must never forget or do twice.
// All names of a file lead to one lock and one content, and a write is durable when it returns.
// Update replaces a whole file, and Log appends lines with checksums.
package statefile

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/internal/inputfile"
)

// LockSuffix follows the resolved path of a file in the path of its lock. The lock has its own file, because a replacement changes the inode.
const LockSuffix = ".lock"

// ErrLocked means that another process, or another caller in this one, has the file open.
var ErrLocked = errors.New("the file is in use by another process")

// ResolvePath returns the absolute form of path without symbolic links. The file need not exist.
func ResolvePath(path string) (string, error) {
	if !filepath.IsAbs(path) {
		workingDirectory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		path = workingDirectory + string(filepath.Separator) + path // filepath.Abs would remove ".." before a link is resolved.
	}
	resolved, err := filepath.EvalSymlinks(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return resolved, err
	}
	if target, err := os.Readlink(path); err == nil {
		return "", fmt.Errorf("it is a symbolic link to %s, which does not exist", target)
	}
	directory, name := filepath.Split(path)
	directory, err = filepath.EvalSymlinks(directory)
	return filepath.Join(directory, name), err
}

// CheckPath fails unless path still names the open file.
func CheckPath(file *os.File, path string) error {
	opened, err := file.Stat()
	if err != nil {
		return err
	}
	named, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(opened, named) {
		return errors.New("the file was moved, deleted or replaced while it was open")
	}
	return err
}

// CheckSingleName fails if a replacement of the file would leave its other hard links with the earlier content.
func CheckSingleName(info fs.FileInfo) error {
	if linkCount := countLinks(info); linkCount > 1 {
		return fmt.Errorf("the file has %d hard links, which would become separate files; remove the others, or replace it with a copy", linkCount)
	}
	return nil
}

// Update replaces the content of the file at path by the result of edit, unless that fails or changes nothing. It waits for
// the lock, so concurrent updates see each other. The content is nil if there is no file, which is then created with mode.
func Update(path string, mode fs.FileMode, maxBytes int64, edit func(content []byte) ([]byte, error)) error {
	return UpdateSealed(path, mode, maxBytes, func(content []byte, _ Seal) (Encoder, error) {
		edited, err := edit(content)
		return func(Seal) ([]byte, error) { return edited, nil }, err
	})
}

// Seal identifies the file of one write. It outlasts a rename, but no copy has it, except in a disk image or a snapshot of the file system.
type Seal string

// Encoder returns the content for the file that has seal.
type Encoder func(seal Seal) ([]byte, error)

// UpdateSealed is Update for content that holds the Seal of its own file. edit gets that of the present file.
func UpdateSealed(path string, mode fs.FileMode, maxBytes int64, edit func(content []byte, seal Seal) (Encoder, error)) (err error) {
	resolvedPath, err := ResolvePath(path)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	lock := flock.New(resolvedPath + LockSuffix)
	if err := lock.Lock(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Unlock()) }()
	var content []byte
	var seal Seal
	info, err := os.Stat(resolvedPath)
	if err == nil {
		if err := CheckSingleName(info); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		mode = info.Mode().Perm()
		if seal, err = ReadSeal(resolvedPath); err == nil {
			content, err = inputfile.ReadFile(resolvedPath, maxBytes)
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	encode, err := edit(content, seal)
	if err != nil {
		return err
	}
	if edited, err := encode(seal); err != nil {
		return err
	} else if content != nil && bytes.Equal(edited, content) {
		// The process that has written this content can have crashed before the rename was durable.
		return atomicfile.SyncDirectory(filepath.Dir(resolvedPath))
	}
	return atomicfile.ReplaceEncoded(resolvedPath, mode, func(temporaryPath string) ([]byte, error) {
		seal, err := ReadSeal(temporaryPath)
		if err != nil {
			return nil, err
		}
		return encode(seal)
	})
}
