// Package wal implements the write-ahead log of R4.
//
// The log is a fixed set of segment files, the slots. A slot whose records are all dropped is
// overwritten in place, so in the steady state a sync is two fdatasyncs that change no file system
// metadata, and a missing file is always damage. Each header describes the previous segment, which
// lets recovery prove that it has every record above the recovered checkpoint.
package wal

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/storage/segment"
)

const (
	slotCount = 6
	// oversizeFactor times Options.SegmentBytes is the file size above which a slot is recreated instead of reused.
	oversizeFactor = 16
)

// Indexes of the header labels.
const (
	labelSequence               = iota // the log's ID in the high half, and 1 in the low half of the first segment; 0 in an unused slot
	labelPreviousMaxEpoch              // the highest epoch of any record in an earlier segment
	labelPreviousEnd                   // the end offset of the previous segment
	labelStoredCheckpoint              // a checkpoint that was durable when the header was written
	labelReservationsGeneration        // the same for the generation of the reservations file
)

// Options locates a log.
type Options struct {
	FS        vfs.FS
	Directory string
	Owner     [32]byte
	// SegmentBytes is the size from which the log continues in a free slot.
	SegmentBytes int64
}

type slot struct {
	file     *segment.File
	maxEpoch uint64 // no record of this or an earlier segment has a higher epoch
}

// Log is a write-ahead log. Only GetSize is safe for concurrent use.
type Log struct {
	options        Options
	slots          [slotCount]slot
	current        *slot
	droppedThrough uint64
	sizeBytes      atomic.Int64
}

func (l *Log) getSlotPath(index int) string {
	return l.options.FS.PathJoin(l.options.Directory, fmt.Sprintf("slot-%d.wal", index))
}

// Append adds records, which are durable after Sync.
func (l *Log) Append(records []protocol.Record) error {
	if err := l.rotateIfDue(); err != nil {
		return err
	}
	for _, record := range records {
		if _, err := l.current.file.Append(record.Epoch, []byte{byte(record.Kind)}, record.Payload); err != nil {
			return err
		}
		l.current.maxEpoch = max(l.current.maxEpoch, record.Epoch)
	}
	err := l.current.file.Flush()
	l.updateSize()
	return err
}

// Sync makes all records durable. storedCheckpoint is the newest durable checkpoint;
// a recovery that ends before it reports damage.
func (l *Log) Sync(storedCheckpoint uint64) error {
	file := l.current.file
	labels := file.GetLabels()
	labels[labelStoredCheckpoint] = storedCheckpoint
	file.SetLabels(labels)
	return file.Sync()
}

// GetReservationsGeneration returns the highest argument of SetReservationsGeneration that a segment holds.
func (l *Log) GetReservationsGeneration() (generation uint64) {
	for _, slot := range l.slots {
		if slot.file != nil {
			generation = max(generation, slot.file.GetLabels()[labelReservationsGeneration])
		}
	}
	return generation
}

// SetReservationsGeneration records that the reservations file of that generation is durable.
func (l *Log) SetReservationsGeneration(generation uint64) error {
	return l.writeLabel(labelReservationsGeneration, generation)
}

// SetStoredCheckpoint records the newest durable checkpoint as Sync does, but without an fsync.
func (l *Log) SetStoredCheckpoint(number uint64) error {
	return l.writeLabel(labelStoredCheckpoint, number)
}

func (l *Log) writeLabel(index int, value uint64) error {
	labels := l.current.file.GetLabels()
	labels[index] = value
	return l.current.file.WriteLabels(labels)
}

// Position is an offset in the segment with a sequence number. The end of a log with one ID never moves back.
type Position struct {
	Sequence uint64
	Offset   int64
}

// GetLogID returns the random ID that Rebuild has given the log, or 0 for a log of an earlier version.
func (p Position) GetLogID() uint32 { return uint32(p.Sequence >> 32) }

// GetEnd returns the position after the last record, or the zero value if Open has found no live segment.
func (l *Log) GetEnd() Position {
	if l.current == nil {
		return Position{}
	}
	return Position{Sequence: l.current.file.GetLabels()[labelSequence], Offset: l.current.file.GetEnd()}
}

// DropThrough permits the reuse of the space of the records up to epoch, whose checkpoint is durable.
func (l *Log) DropThrough(epoch uint64) { l.droppedThrough = max(l.droppedThrough, epoch) }

// rotateIfDue continues in a free slot once the current segment is full. It waits for an Append
// that follows a Sync, when rotation costs no fsync, unless the segment has twice its nominal size.
func (l *Log) rotateIfDue() error {
	previous := l.current.file
	isSynced := previous.CountUnsyncedBytes() == 0
	if end := previous.GetEnd(); end < l.options.SegmentBytes || !isSynced && end < 2*l.options.SegmentBytes {
		return nil
	}
	index, isFound := l.findFreeSlot()
	if !isFound {
		return nil
	}
	if !isSynced {
		if err := previous.Sync(); err != nil {
			return err
		}
	}
	labels := previous.GetLabels()
	labels[labelSequence]++
	labels[labelPreviousMaxEpoch], labels[labelPreviousEnd] = l.current.maxEpoch, uint64(previous.GetEnd())
	next := &l.slots[index]
	next.maxEpoch, l.current = l.current.maxEpoch, next
	if next.file.GetSize() > oversizeFactor*l.options.SegmentBytes {
		return l.recreateSlot(index, labels)
	}
	return next.file.Reset(labels)
}

// findFreeSlot returns the largest slot without a live record, whose blocks are already allocated.
func (l *Log) findFreeSlot() (freeIndex int, isFound bool) {
	for index := range l.slots {
		candidate := &l.slots[index]
		if candidate != l.current && candidate.maxEpoch <= l.droppedThrough &&
			(!isFound || candidate.file.GetSize() > l.slots[freeIndex].file.GetSize()) {
			freeIndex, isFound = index, true
		}
	}
	return freeIndex, isFound
}

func (l *Log) recreateSlot(index int, labels segment.Labels) error {
	file, err := segment.Create(l.options.FS, l.getSlotPath(index), l.options.Owner, labels)
	if err != nil {
		return err
	}
	replaced := l.slots[index].file
	l.slots[index].file = file
	if replaced == nil {
		return nil
	}
	return replaced.Close()
}

func (l *Log) updateSize() {
	var total int64
	for _, slot := range l.slots {
		total += slot.file.GetSize()
	}
	l.sizeBytes.Store(total)
}

// GetSize returns the total size of the files in bytes.
func (l *Log) GetSize() int64 { return l.sizeBytes.Load() }

// Close closes the files without syncing them.
func (l *Log) Close() (err error) {
	for _, slot := range l.slots {
		if slot.file != nil {
			err = errors.Join(err, slot.file.Close())
		}
	}
	return err
}
