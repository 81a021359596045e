// Package checkpointlog stores one entry per checkpoint number in a sequence of segment files.
// The numbers in a segment are consecutive; state sync leaves a gap between two segments.
package checkpointlog

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/internal/storage/segment"
)

const (
	fileSuffix = ".log"
	// maxSegmentEntries lets a log with small entries be pruned by entry count.
	maxSegmentEntries = 4096
)

// ErrNotStored reports a number for which the log has no entry.
var ErrNotStored = errors.New("checkpoint is not stored")

// Options locates a log.
type Options struct {
	FS        vfs.FS
	Directory string
	Owner     [32]byte
	// SegmentBytes is the size from which a new segment starts, and so the unit of pruning.
	SegmentBytes int64
}

type logSegment struct {
	firstNumber uint64
	file        *segment.File // nil between Open and Resume if the header is damaged
	frames      []segment.Frame
	sizeBytes   int64
	isDamaged   bool
}

func (s *logSegment) getNextNumber() uint64 { return s.firstNumber + uint64(len(s.frames)) }

// Log is safe for concurrent use, except that the caller serializes Append, Resume and RemoveOldestSegment.
type Log struct {
	options Options

	// mutex is held for reading during file reads, and for writing without any I/O.
	mutex    sync.RWMutex
	segments []*logSegment // ascending
}

// Range describes the entries from First up to, but excluding, Next.
type Range struct{ First, Next uint64 }

func (l *Log) getPath(firstNumber uint64) string {
	return l.options.FS.PathJoin(l.options.Directory, disk.FormatNumberedName(firstNumber, fileSuffix))
}

// Append durably stores the concatenation of parts as the entry of number, which exceeds all stored numbers.
func (l *Log) Append(number uint64, parts ...[]byte) error {
	active, err := l.prepareSegment(number)
	if err != nil {
		return err
	}
	frame, err := active.file.Append(number, parts...)
	if err != nil {
		return err
	}
	if err := active.file.Sync(); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	active.frames, active.sizeBytes = append(active.frames, frame), active.file.GetSize()
	return nil
}

func (l *Log) prepareSegment(number uint64) (*logSegment, error) {
	if len(l.segments) > 0 {
		last := l.segments[len(l.segments)-1]
		if number < last.getNextNumber() {
			return nil, fmt.Errorf("append checkpoint %d to %s: expected at least %d", number, l.options.Directory, last.getNextNumber())
		}
		if number == last.getNextNumber() && last.sizeBytes < l.options.SegmentBytes && len(last.frames) < maxSegmentEntries {
			return last, nil
		}
		last.file.ReleaseCaches()
	}
	file, err := segment.Create(l.options.FS, l.getPath(number), l.options.Owner, segment.Labels{})
	if err != nil {
		return nil, err
	}
	created := &logSegment{firstNumber: number, file: file}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.segments = append(l.segments, created)
	return created, nil
}

// findSegment returns the segment that holds number, or nil. The caller holds the mutex.
func (l *Log) findSegment(number uint64) *logSegment {
	index := sort.Search(len(l.segments), func(index int) bool { return l.segments[index].firstNumber > number }) - 1
	if index < 0 || number >= l.segments[index].getNextNumber() {
		return nil
	}
	return l.segments[index]
}

// HasEntry reports whether number is stored.
func (l *Log) HasEntry(number uint64) bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.findSegment(number) != nil
}

// Read returns the verified entry of number.
func (l *Log) Read(number uint64) ([]byte, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	found := l.findSegment(number)
	if found == nil {
		return nil, ErrNotStored
	}
	if number+1 == found.getNextNumber() && found != l.segments[len(l.segments)-1] {
		defer found.file.EvictPageCache() // sequential readers are done with this segment
	}
	frame := found.frames[number-found.firstNumber]
	if frame.IsLost() {
		return nil, fmt.Errorf("%s has no valid frame for checkpoint %d: %w", l.getPath(found.firstNumber), number, disk.ErrDamaged)
	}
	return found.file.ReadPayload(frame)
}

// ReadPart returns size bytes at offset in the entry of number. It verifies no checksum.
func (l *Log) ReadPart(number uint64, offset, size int) ([]byte, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	found := l.findSegment(number)
	if found == nil {
		return nil, ErrNotStored
	}
	return found.file.ReadPart(found.frames[number-found.firstNumber], offset, size)
}

// ListRanges returns the numbers in each segment, in ascending order.
func (l *Log) ListRanges() []Range {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	ranges := make([]Range, len(l.segments))
	for index, listed := range l.segments {
		ranges[index] = Range{First: listed.firstNumber, Next: listed.getNextNumber()}
	}
	return ranges
}

// GetFirstNumber returns the first number of the oldest segment, or 0 if the log is empty.
func (l *Log) GetFirstNumber() uint64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if len(l.segments) == 0 {
		return 0
	}
	return l.segments[0].firstNumber
}

// GetNextNumber returns one more than the highest stored number, or 0 if the log is empty.
func (l *Log) GetNextNumber() uint64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for _, candidate := range slices.Backward(l.segments) {
		if len(candidate.frames) > 0 {
			return candidate.getNextNumber()
		}
	}
	return 0
}

// GetSize returns the total size of the files in bytes.
func (l *Log) GetSize() (sizeBytes int64) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for _, counted := range l.segments {
		sizeBytes += counted.sizeBytes
	}
	return sizeBytes
}

// RemoveOldestSegment removes the oldest segment if all its numbers are below limit and it is not the only one.
func (l *Log) RemoveOldestSegment(limit uint64) (isRemoved bool, err error) {
	if len(l.segments) < 2 || l.segments[0].getNextNumber() > limit {
		return false, nil
	}
	return true, l.removeSegment(0)
}

func (l *Log) removeSegment(index int) (err error) {
	removed := l.segments[index]
	l.mutex.Lock()
	l.segments = slices.Delete(l.segments, index, index+1)
	l.mutex.Unlock()
	if removed.file != nil {
		err = removed.file.Close()
	}
	return errors.Join(err, l.options.FS.Remove(l.getPath(removed.firstNumber)))
}

// Close closes the files. Later reads return ErrNotStored.
func (l *Log) Close() (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, closed := range l.segments {
		if closed.file != nil {
			err = errors.Join(err, closed.file.Close())
		}
	}
	l.segments = nil
	return err
}
