package client

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/gofrs/flock"

	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/internal/inputfile"
)

// maxLineFileBytes holds about two million fares or captures.
const maxLineFileBytes = 2 << 30

// lineFile is an append-only file with one JSON value on each line. It is safe for concurrent use.
type lineFile struct {
	file *os.File
	lock *flock.Flock
}

// lineValue is one line of a lineFile.
type lineValue interface {
	// checkFields fails for a line of another kind of file, which is valid JSON too.
	checkFields() error
}

// isCutLine reports whether a crash can have left line: it starts an object, and has neither its end nor a line feed.
func isCutLine(line []byte) bool {
	return line[0] == '{' && !bytes.HasSuffix(line, []byte("\n")) && json.NewDecoder(bytes.NewReader(line)).Decode(new(json.RawMessage)) != nil
}

// decodeLines returns the values of a lineFile and the length of their lines. A crash can cut the last line, which it then omits.
func decodeLines[T lineValue](path string, content []byte) (values []T, length int, err error) {
	lineNumber := 0
	for line := range bytes.Lines(content) {
		var value T
		if lineNumber++; len(bytes.TrimSpace(line)) > 0 {
			if err := json.Unmarshal(line, &value); err != nil && isCutLine(line) {
				break
			} else if err = cmp.Or(err, value.checkFields()); err != nil {
				return nil, 0, fmt.Errorf("%s, line %d: %w", path, lineNumber, err)
			}
			values = append(values, value)
		}
		length += len(line)
	}
	return values, length, nil
}

// openLineFile locks the file at path, which it creates if necessary, and returns its values.
func openLineFile[T lineValue](path string) (opened *lineFile, values []T, err error) {
	lock := flock.New(path + ".lock")
	if isLocked, err := lock.TryLock(); err != nil {
		return nil, nil, err
	} else if !isLocked {
		return nil, nil, fmt.Errorf("another process has %s open", path)
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, lock.Unlock())
		}
	}()
	content, err := inputfile.ReadFile(path, maxLineFileBytes)
	if errors.Is(err, fs.ErrNotExist) {
		err = atomicfile.Create(path, 0o600)
	}
	if err != nil {
		return nil, nil, err
	}
	values, length, err := decodeLines[T](path, content)
	if err == nil && len(content) > 0 && content[len(content)-1] != '\n' {
		err = atomicfile.Replace(path, 0o600, content[:length], []byte("\n"))
	}
	if err != nil {
		return nil, nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	return &lineFile{file: file, lock: lock}, values, err
}

// appendValue returns once value is on disk. After an error it closes the file, because a further line would follow a cut one.
func (f *lineFile) appendValue(value any) error {
	line, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if _, err = f.file.Write(append(line, '\n')); err == nil {
		err = f.file.Sync()
	}
	if err != nil {
		_ = f.file.Close() // err is the cause.
	}
	return err
}

func (f *lineFile) closeFile() error { return errors.Join(f.file.Close(), f.lock.Unlock()) }
