// Package inputfile reads the files that a user names, up to a size limit. docs/reference/limits.md lists the limits.
package inputfile

import (
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ErrTooLarge is matched by the error about an input that exceeds its limit.
var ErrTooLarge = errors.New("exceeds its size limit")

func newSizeError(name string, maxBytes int64) error {
	return fmt.Errorf("%s %w of %d bytes", name, ErrTooLarge, maxBytes)
}

// Open refuses a regular file of over maxBytes without reading it. It does not limit a pipe or a device.
func Open(path string, maxBytes int64) (*os.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil && info.Mode().IsRegular() && info.Size() > maxBytes {
		err = newSizeError(path, maxBytes)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// ReadFile returns the content of a file, a pipe or a device.
func ReadFile(path string, maxBytes int64) ([]byte, error) {
	file, err := Open(path, maxBytes)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // The file is read-only.
	return ReadStream(file, path, maxBytes)
}

// ReadText is ReadFile followed by DecodeText.
func ReadText(path string, maxBytes int64) ([]byte, error) {
	content, err := ReadFile(path, maxBytes)
	if err != nil {
		return nil, err
	}
	return DecodeText(content)
}

// DecodeText converts content that starts with a byte order mark to UTF-8 without one.
func DecodeText(content []byte) ([]byte, error) {
	decoded, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	return decoded, err
}

// ReadFileOrStdin is ReadText, except that the path "-" selects stdin.
func ReadFileOrStdin(stdin io.Reader, path string, maxBytes int64) ([]byte, error) {
	if path != "-" {
		return ReadText(path, maxBytes)
	}
	content, err := ReadStream(stdin, "stdin", maxBytes)
	if err != nil {
		return nil, err
	}
	return DecodeText(content)
}

// ReadStream reads at most one byte more than maxBytes. An error about the size starts with name.
func ReadStream(input io.Reader, name string, maxBytes int64) ([]byte, error) {
	content, err := io.ReadAll(io.LimitReader(input, maxBytes+1))
	if err == nil && int64(len(content)) > maxBytes {
		return nil, newSizeError(name, maxBytes)
	}
	return content, err
}
