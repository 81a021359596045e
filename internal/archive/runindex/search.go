package runindex

import (
	"slices"
	"sync"
)

// pageBuffer is the scratch space of one page read.
type pageBuffer struct {
	encoded [pageSize]byte
	decoded page
}

var pageBufferPool = sync.Pool{New: func() any { return new(pageBuffer) }}

// search collects the maxCount lowest values of a key from firstValue to lastValue.
type search struct {
	key, firstValue, lastValue uint64
	maxCount                   int
	values                     []uint64
	// remainingCount is the number of values that the current run or batch can still add.
	remainingCount int
}

// ListValues returns the lowest distinct values of key from firstValue to lastValue, ascending. maxCount must be positive.
func (x *Index) ListValues(key, firstValue, lastValue uint64, maxCount int) ([]uint64, error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	s := search{key: key, firstValue: firstValue, lastValue: lastValue, maxCount: maxCount, remainingCount: maxCount}
	for _, stored := range x.runs {
		if stored.minValue <= s.lastValue && s.firstValue <= stored.maxValue {
			if err := s.visitPage(stored, &stored.root); err != nil {
				return nil, x.removeIfDamaged(err)
			}
			s.keepLowestValues()
		}
	}
	for _, batch := range x.pending {
		s.visitEntries(batch)
		s.keepLowestValues()
	}
	return s.values, nil
}

func (s *search) keepLowestValues() {
	if s.remainingCount == s.maxCount {
		return
	}
	slices.Sort(s.values)
	if s.values, s.remainingCount = slices.Compact(s.values), s.maxCount; len(s.values) >= s.maxCount {
		s.values, s.lastValue = s.values[:s.maxCount], s.values[s.maxCount-1]
	}
}

func (s *search) endsBefore(entry Entry) bool {
	return s.remainingCount == 0 || (Entry{s.key, s.lastValue}).isLess(entry)
}

func (s *search) visitEntries(entries []Entry) {
	index, _ := slices.BinarySearchFunc(entries, Entry{s.key, s.firstValue}, compareEntries)
	for ; index < len(entries) && !s.endsBefore(entries[index]); index++ {
		s.values = append(s.values, entries[index].Value)
		s.remainingCount--
	}
}

func (s *search) visitPage(stored *run, visited *page) error {
	if visited.isLeaf {
		s.visitEntries(visited.entries)
		return nil
	}
	buffer := pageBufferPool.Get().(*pageBuffer)
	defer pageBufferPool.Put(buffer)
	index, _ := slices.BinarySearchFunc(visited.entries, Entry{s.key, s.firstValue}, compareEntries)
	for index = max(index-1, 0); index < len(visited.entries) && !s.endsBefore(visited.entries[index]); index++ {
		if err := stored.readPage(buffer, visited.children[index]); err != nil {
			return err
		}
		if err := s.visitPage(stored, &buffer.decoded); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) readPage(buffer *pageBuffer, pageNumber uint64) error {
	if _, err := r.file.ReadAt(buffer.encoded[:], int64(pageNumber*pageSize)); err != nil {
		return err
	}
	return r.decodePage(&buffer.decoded, pageNumber, buffer.encoded[:])
}

func (r *run) readRoot() error {
	info, err := r.file.Stat()
	if err != nil {
		return err
	}
	var buffer pageBuffer
	if r.pageCount = uint64(info.Size() / pageSize); r.pageCount > 0 {
		err = r.readPage(&buffer, r.pageCount-1)
	}
	if r.root = buffer.decoded; err == nil && !r.root.isRoot {
		return &damageError{r.formatName(), r.pageCount}
	}
	return err
}
