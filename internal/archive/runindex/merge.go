package runindex

import (
	"bufio"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"voltra.dev/voltra/internal/storage/disk"
)

const (
	// mergeWidth is the number of runs of one level that give a run of the next level.
	mergeWidth = 16
	// syncEntryCount is the number of entries, about 30 MB, after which a merge syncs and checks whether it may continue.
	syncEntryCount = 1 << 22
)

var errMergeAborted = errors.New("the merge was aborted")

// cursor reads a batch, or the leaves of a run, in order.
type cursor struct {
	entries []Entry
	// source is nil for a batch. unread is the part of buffer that starts at page nextPage.
	source         *run
	nextPage       uint64
	buffer, unread []byte
	decoded        page
}

// loadEntries leaves entries empty only at the end.
func (c *cursor) loadEntries() error {
	for ; len(c.entries) == 0 && c.source != nil && c.nextPage < c.source.pageCount; c.nextPage++ {
		if len(c.unread) == 0 {
			c.unread = c.buffer[:min(ioBufferSize, (c.source.pageCount-c.nextPage)*pageSize)]
			if _, err := c.source.file.ReadAt(c.unread, int64(c.nextPage*pageSize)); err != nil {
				return err
			}
		}
		if err := c.source.decodePage(&c.decoded, c.nextPage, c.unread[:pageSize]); err != nil {
			return err
		}
		if c.unread = c.unread[pageSize:]; c.decoded.isLeaf {
			c.entries = c.decoded.entries
		}
	}
	return nil
}

// heapNode is a cursor with its next entry.
type heapNode struct {
	entry  Entry
	cursor *cursor
}

// siftDown restores the order of a min-heap whose first node has changed.
func siftDown(heap []heapNode) {
	for parent, child := 0, 1; child < len(heap); parent, child = child, 2*child+1 {
		if child+1 < len(heap) && heap[child+1].entry.isLess(heap[child].entry) {
			child++
		}
		if !heap[child].entry.isLess(heap[parent].entry) {
			return
		}
		heap[parent], heap[child] = heap[child], heap[parent]
	}
}

// mergeEntries passes the entries of all cursors to writer in order, and calls onProgress after each syncEntryCount of them.
func mergeEntries(writer *runWriter, cursors []*cursor, onProgress func() error) error {
	var heap []heapNode
	for _, source := range cursors {
		if err := source.loadEntries(); err != nil {
			return err
		} else if len(source.entries) > 0 {
			heap = append(heap, heapNode{source.entries[0], source})
		}
	}
	slices.SortFunc(heap, func(left, right heapNode) int { return compareEntries(left.entry, right.entry) })
	for entryCount := 1; len(heap) > 0; entryCount++ {
		writer.addEntry(0, heap[0].entry, 0)
		source := heap[0].cursor
		source.entries = source.entries[1:]
		err := source.loadEntries()
		if err == nil && entryCount%syncEntryCount == 0 {
			err = onProgress()
		}
		if err != nil {
			return err
		}
		if len(source.entries) > 0 {
			heap[0].entry = source.entries[0]
		} else {
			heap[0], heap = heap[len(heap)-1], heap[:len(heap)-1]
		}
		siftDown(heap)
	}
	return writer.writeRemainingPages()
}

// writeRun durably stores the entries of cursors. The file has its final name only once it is complete.
func (x *Index) writeRun(header runHeader, cursors []*cursor, canContinue func() bool) (*run, error) {
	files, path := x.options.FS, x.getPath(header.formatName())
	file, err := files.Create(path+temporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	err = mergeEntries(&runWriter{runHeader: header, output: bufio.NewWriterSize(file, ioBufferSize)}, cursors, func() error {
		if !canContinue() {
			return errMergeAborted
		}
		return file.SyncData()
	})
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return nil, errors.Join(err, files.Remove(path+temporarySuffix))
	}
	if err := disk.Rename(files, path+temporarySuffix, path); err != nil {
		return nil, err
	}
	return x.openRun(header)
}

// startMerges starts at most one merge for each level, so a long merge delays none of a lower level. The caller holds the mutex.
func (x *Index) startMerges() {
	first := 0
	for index, stored := range x.runs {
		if index > 0 && (stored.level != x.runs[first].level || stored.firstBatch != x.runs[index-1].endBatch) {
			first = index
		}
		if index+1-first == mergeWidth && !x.isMerging[stored.level] && !x.isClosed.Load() {
			x.isMerging[stored.level] = true
			inputs := slices.Clone(x.runs[first : index+1])
			x.merges.Go(func() {
				if err := x.mergeRuns(inputs); err != nil && !errors.Is(err, errMergeAborted) {
					x.options.OnMergeError(x.removeIfDamaged(err))
				}
			})
		}
	}
}

func (x *Index) writeMergedRun(inputs []*run) (*run, error) {
	header, byteCount := inputs[0].runHeader, uint64(0)
	header.level++
	var cursors []*cursor
	for _, input := range inputs {
		header.endBatch, header.minValue, header.maxValue = input.endBatch, min(header.minValue, input.minValue), max(header.maxValue, input.maxValue)
		byteCount += input.pageCount * pageSize
		cursors = append(cursors, &cursor{source: input, buffer: make([]byte, ioBufferSize)})
	}
	if !x.options.HasSpace(byteCount) {
		return nil, errMergeAborted
	}
	return x.writeRun(header, cursors, func() bool { return !x.isClosed.Load() && x.options.HasSpace(0) })
}

// mergeRuns replaces adjacent runs with one. After an abort, the next flush starts it again.
func (x *Index) mergeRuns(inputs []*run) error {
	merged, err := x.writeMergedRun(inputs)
	x.mutex.Lock()
	if delete(x.isMerging, inputs[0].level); err == nil {
		first := slices.Index(x.runs, inputs[0])
		x.runs = slices.Replace(x.runs, first, first+len(inputs), merged)
		x.startMerges()
	}
	x.mutex.Unlock()
	if err != nil {
		return err
	}
	for _, input := range inputs {
		err = errors.Join(err, input.file.Close(), x.options.FS.Remove(x.getPath(input.formatName())))
	}
	return err
}
