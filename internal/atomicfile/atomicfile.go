// Package atomicfile writes a file so that, even after a power loss, its path holds all of the content or none.
package atomicfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// Replace writes the concatenation of parts to path, replacing an existing file.
func Replace(path string, mode fs.FileMode, parts ...[]byte) error {
	return writeAndPublish(path, mode, func(string) ([][]byte, error) { return parts, nil }, os.Rename)
}

// ReplaceEncoded is Replace for content that depends on the new file, which has temporaryPath during encode.
func ReplaceEncoded(path string, mode fs.FileMode, encode func(temporaryPath string) ([]byte, error)) error {
	return writeAndPublish(path, mode, func(temporaryPath string) ([][]byte, error) {
		content, err := encode(temporaryPath)
		return [][]byte{content}, err
	}, os.Rename)
}

// Create writes the concatenation of parts to path. If path exists, the error matches fs.ErrExist.
func Create(path string, mode fs.FileMode, parts ...[]byte) error {
	return writeAndPublish(path, mode, func(string) ([][]byte, error) { return parts, nil }, os.Link)
}

// GetTemporaryPrefix returns the prefix of the temporary files that a crash during a write to path can leave.
func GetTemporaryPrefix(path string) string { return path + ".tmp" }

func writeAndPublish(path string, mode fs.FileMode, encodeParts func(temporaryPath string) ([][]byte, error), publish func(source, target string) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(GetTemporaryPrefix(path))+"*")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer func() { _ = os.Remove(file.Name()) }() // The name is already gone after a rename.
	parts, err := encodeParts(file.Name())
	err = errors.Join(err, file.Chmod(mode))
	for _, part := range parts {
		if err == nil {
			_, err = file.Write(part)
		}
	}
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = publish(file.Name(), path)
	}
	if err == nil {
		err = SyncDirectory(filepath.Dir(path))
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

// SyncDirectory makes the names in the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
