// Package runindex is a sorted multimap of 64-bit keys and values on disk, for data that is never deleted.
//
// Entries arrive in numbered batches. They stay in memory until there are enough for a run, which is an immutable file.
// 16 runs of one level are merged into one of the next, so an entry is written once for each level, and a search reads at most 15 runs of each.
// The index has no log and no manifest: file names give the batches of each run, and its owner supplies the missing ones again.
package runindex

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"voltra.dev/voltra/internal/storage/disk"
)

// maxPendingBatches bounds the batches that a search visits in memory, and that a restart reads again.
const maxPendingBatches = 256

// Entry is one value of a key.
type Entry struct{ Key, Value uint64 }

func (e Entry) isLess(other Entry) bool {
	return e.Key < other.Key || e.Key == other.Key && e.Value < other.Value
}

func compareEntries(left, right Entry) int {
	if left.Key != right.Key {
		return cmp.Compare(left.Key, right.Key)
	}
	return cmp.Compare(left.Value, right.Value)
}

// Options configures an Index.
type Options struct {
	FS vfs.FS
	// Directory can hold other files too.
	Directory  string
	IsReadOnly bool
	// FlushEntryCount is the number of entries in memory at which they become a run.
	FlushEntryCount int
	// HasSpace reports whether a merge may write byteCount more bytes.
	HasSpace     func(byteCount uint64) bool
	OnMergeError func(error)
}

// Index is safe for concurrent searches, beside one caller of AddBatch or AddMissingBatches.
type Index struct {
	options  Options
	merges   sync.WaitGroup
	isClosed atomic.Bool

	mutex     sync.RWMutex
	runs      []*run // by firstBatch
	isMerging map[int]bool
	// pending holds sorted batches, from number firstPending on.
	pending           [][]Entry
	firstPending      uint64
	pendingEntryCount int
}

// Open opens the runs of the first batchCount batches, and removes the files that are incomplete, damaged or replaced by a merge.
// Searches are complete after AddMissingBatches.
func Open(options Options, batchCount uint64) (*Index, error) {
	x := &Index{options: options, isMerging: map[int]bool{}}
	names, err := options.FS.List(options.Directory)
	var headers []runHeader
	for _, name := range names {
		if header, isRun := parseName(name); isRun && header.endBatch <= batchCount {
			headers = append(headers, header)
		}
	}
	slices.SortFunc(headers, func(left, right runHeader) int {
		return cmp.Or(cmp.Compare(left.firstBatch, right.firstBatch), cmp.Compare(right.endBatch, left.endBatch))
	})
	isOpen, nextBatch := map[string]bool{}, uint64(0)
	for _, header := range headers {
		if header.firstBatch < nextBatch {
			continue
		}
		if opened, openErr := x.openRun(header); openErr == nil {
			x.runs, isOpen[header.formatName()], nextBatch = append(x.runs, opened), true, header.endBatch
		} else if !errors.Is(openErr, disk.ErrDamaged) {
			err = openErr
		}
	}
	for _, name := range names {
		if err == nil && !options.IsReadOnly && !isOpen[name] && strings.HasSuffix(strings.TrimSuffix(name, temporarySuffix), FileSuffix) {
			err = options.FS.Remove(x.getPath(name))
		}
	}
	if err != nil {
		return nil, errors.Join(err, x.Close())
	}
	return x, nil
}

func (x *Index) getPath(name string) string { return x.options.FS.PathJoin(x.options.Directory, name) }

func (x *Index) openRun(header runHeader) (*run, error) {
	file, err := x.options.FS.Open(x.getPath(header.formatName()))
	if err != nil {
		return nil, err
	}
	opened := &run{runHeader: header, file: file}
	if err := opened.readRoot(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return opened, nil
}

// removeIfDamaged removes the file of the run that err reports as damaged, so that the next Open lacks its batches. The run stays open.
func (x *Index) removeIfDamaged(err error) error {
	if damage, isDamage := errors.AsType[*damageError](err); isDamage && !x.options.IsReadOnly {
		return errors.Join(err, x.options.FS.Remove(x.getPath(damage.name)))
	}
	return err
}

// AddMissingBatches adds each of the first batchCount batches that the index lacks.
func (x *Index) AddMissingBatches(batchCount uint64, readBatch func(number uint64) ([]Entry, error)) error {
	for number := x.findMissingBatch(0); number < batchCount; number = x.findMissingBatch(number) {
		entries, err := readBatch(number)
		if err == nil {
			err = x.AddBatch(number, entries)
		}
		if err != nil {
			return fmt.Errorf("index batch %d: %w", number, err)
		}
	}
	return nil
}

// findMissingBatch returns the first batch from number on that the index lacks.
func (x *Index) findMissingBatch(number uint64) uint64 {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	skipBatches := func(first, end uint64) {
		if first <= number && number < end {
			number = end
		}
	}
	skipBatches(x.firstPending, x.getPendingEnd())
	for _, stored := range x.runs {
		skipBatches(stored.firstBatch, stored.endBatch)
		skipBatches(x.firstPending, x.getPendingEnd())
	}
	return number
}

func (x *Index) getPendingEnd() uint64 { return x.firstPending + uint64(len(x.pending)) }

// AddBatch adds a batch that the index lacks, and takes ownership of entries. The batch must be durable elsewhere.
func (x *Index) AddBatch(number uint64, entries []Entry) error {
	limitFactor := 1
	if x.options.IsReadOnly { // A crash during a flush leaves more batches than one run has.
		limitFactor = 2
	}
	isFull := x.pendingEntryCount >= limitFactor*x.options.FlushEntryCount || len(x.pending) == limitFactor*maxPendingBatches
	if len(x.pending) > 0 && (isFull || number != x.getPendingEnd()) {
		if err := x.flushPending(); err != nil {
			return err
		}
	}
	slices.SortFunc(entries, compareEntries)
	entries = slices.Compact(entries)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.firstPending, x.pending = number-uint64(len(x.pending)), append(x.pending, entries)
	x.pendingEntryCount += len(entries)
	return nil
}

func (x *Index) flushPending() error {
	if x.options.IsReadOnly {
		return errors.New("a file of the index is missing, and cannot be rebuilt while the disk is full")
	}
	header := runHeader{firstBatch: x.firstPending, endBatch: x.getPendingEnd(), minValue: math.MaxUint64}
	var cursors []*cursor
	for _, batch := range x.pending {
		cursors = append(cursors, &cursor{entries: batch})
		for _, entry := range batch {
			header.minValue, header.maxValue = min(header.minValue, entry.Value), max(header.maxValue, entry.Value)
		}
	}
	flushed, err := x.writeRun(header, cursors, func() bool { return true })
	if err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.runs, x.pending, x.pendingEntryCount = append(x.runs, flushed), nil, 0
	slices.SortFunc(x.runs, func(left, right *run) int { return cmp.Compare(left.firstBatch, right.firstBatch) })
	x.startMerges()
	return nil
}

// Close aborts the merges. No other call may be in progress.
func (x *Index) Close() (err error) {
	x.isClosed.Store(true)
	x.merges.Wait()
	for _, stored := range x.runs {
		err = errors.Join(err, stored.file.Close())
	}
	return err
}
