package statefile

// A log has one JSON object on each line. Each line is synced before the next one is written, so a crash can tear only the last:
// it is cut, or some of its bytes are zero because the file has grown without its data. A tail that exceeds the longest line is damage.

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/gofrs/flock"

	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/internal/inputfile"
)

const (
	// MaxLogBytes holds about two million lines of a kilobyte.
	MaxLogBytes = 2 << 30
	// maxReportedLineCount limits the error about a file of another kind.
	maxReportedLineCount = 10
)

// Log is an open, locked log. It is safe for concurrent use.
type Log[T any] struct {
	path string
	lock *flock.Flock

	mutex   sync.Mutex // guards the following fields
	file    *os.File
	failure error // the first; no line may follow a torn one
}

// isTornLine reports whether a crash can have left line as the last one. A binary file is no log, and must not be truncated.
func isTornLine(line []byte) bool {
	isBinary := bytes.ContainsFunc(line, func(value rune) bool {
		return value == utf8.RuneError || value < ' ' && value != 0 && !unicode.IsSpace(value)
	})
	if isBinary || line[0] != '{' && line[0] != 0 {
		return false
	}
	return bytes.IndexByte(line, 0) >= 0 || !bytes.HasSuffix(line, []byte("\n")) && json.NewDecoder(bytes.NewReader(line)).Decode(new(json.RawMessage)) != nil
}

// decodeLines returns the intact values, and the size of content without a torn tail. The error names the other lines.
func decodeLines[T any](path string, content []byte, maxLineBytes int, checkValue func(*T) error) (values []T, size int, err error) {
	minTornOffset := len(content) - maxLineBytes
	if trimmed := bytes.TrimRight(content, "\x00"); bytes.LastIndexByte(trimmed, '\n')+1 >= minTornOffset {
		content = trimmed
	}
	lineNumber, invalidCount := 0, 0
	for line := range bytes.Lines(content) {
		if size >= minTornOffset && size+len(line) == len(content) && isTornLine(line) {
			break
		}
		if lineNumber, size = lineNumber+1, size+len(line); len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		var value T
		_, lineError := DecodeObject(line, &value)
		if lineError = cmp.Or(lineError, checkValue(&value)); lineError == nil {
			values = append(values, value)
		} else if invalidCount++; invalidCount <= maxReportedLineCount {
			err = errors.Join(err, fmt.Errorf("%s, line %d: %w", path, lineNumber, lineError))
		}
	}
	if invalidCount > maxReportedLineCount {
		err = errors.Join(err, fmt.Errorf("%s has %d further invalid lines", path, invalidCount-maxReportedLineCount))
	}
	return values, size, err
}

// ReadLog returns the values of a log without its lock. With an error about invalid lines, it still returns the values of all others.
// checkValue must fail for a line of another kind of file, which is valid JSON too.
// maxLineBytes must be at least the size of the longest line of a T, and less than twice that of the shortest.
func ReadLog[T any](path string, maxLineBytes int, checkValue func(*T) error) ([]T, error) {
	content, err := inputfile.ReadText(path, MaxLogBytes)
	if err != nil {
		return nil, err
	}
	values, _, err := decodeLines(path, content, maxLineBytes, checkValue)
	return values, err
}

// OpenLog locks the log at path, which it creates if necessary, removes a torn tail, and returns the values.
// It fails, and changes nothing, if another line is invalid. The error can match ErrLocked.
func OpenLog[T any](path string, maxLineBytes int, checkValue func(*T) error) (*Log[T], []T, error) {
	resolvedPath, err := ResolvePath(path)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	l := &Log[T]{path: resolvedPath, lock: flock.New(resolvedPath + LockSuffix)}
	if isLocked, err := l.lock.TryLock(); err != nil {
		return nil, nil, err
	} else if !isLocked {
		return nil, nil, fmt.Errorf("%s: %w", path, ErrLocked)
	}
	if l.file, err = os.OpenFile(resolvedPath, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600); err != nil {
		return nil, nil, errors.Join(err, l.lock.Unlock())
	}
	values, err := l.loadValues(maxLineBytes, checkValue)
	if err != nil {
		return nil, nil, errors.Join(err, l.Close())
	}
	return l, values, nil
}

func (l *Log[T]) loadValues(maxLineBytes int, checkValue func(*T) error) ([]T, error) {
	if err := LockFile(l.file); err != nil {
		return nil, fmt.Errorf("%s: %w", l.path, err)
	}
	content, err := inputfile.ReadFile(l.path, MaxLogBytes)
	if err != nil {
		return nil, err
	}
	values, size, err := decodeLines(l.path, content, maxLineBytes, checkValue)
	if err == nil && size < len(content) {
		err = os.Truncate(l.path, int64(size))
	}
	if err == nil && size > 0 && content[size-1] != '\n' {
		_, err = l.file.WriteString("\n")
	}
	if err == nil && size == 0 {
		err = atomicfile.SyncDirectory(filepath.Dir(l.path))
	}
	if err != nil {
		return nil, err
	}
	return values, l.file.Sync() // The writer of the last line can have crashed before its fsync.
}

// Append returns once value is durable under the path of the log. After an error, every call fails.
func (l *Log[T]) Append(value *T) error {
	line, err := EncodeObject(value)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure == nil {
		if err := l.writeLine(line); err != nil {
			l.failure = fmt.Errorf("%s: %w; open it again", l.path, err)
		}
	}
	return l.failure
}

func (l *Log[T]) writeLine(line []byte) error {
	if err := CheckPath(l.file, l.path); err != nil {
		return err
	}
	if _, err := l.file.Write(append(line, '\n')); err != nil {
		return err
	}
	return l.file.Sync()
}

// Close unlocks the log.
func (l *Log[T]) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return errors.Join(CloseFile(l.file), l.lock.Unlock())
}
