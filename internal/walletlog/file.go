package walletlog

// The lock file and the index are found by the path of the log, and Rewrite replaces that path. So a log must have one name.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// resolvePath returns the absolute form of path without symbolic links. The file need not exist.
func resolvePath(path string) (string, error) {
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

// checkPath fails if the next Open would not read the open file.
func (l *Log) checkPath() error {
	opened, err := l.file.Stat()
	if err != nil {
		return err
	}
	named, err := os.Stat(l.path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(opened, named) {
		return errors.New("the file was moved, deleted or replaced while it was open")
	}
	return err
}
