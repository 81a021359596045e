package load

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/workload"
	"voltra.dev/voltra/payment"
)

const resultsPerBlock = 1 << 16

// storedResult is invisible to the garbage collector, so its Replaced is nil.
type storedResult struct {
	record     history.Payment
	id         payment.ID
	lag        history.Millis
	isMeasured bool
}

// resultStore holds the results of a run outside the Go heap. Those of 30 minutes at peak load take 4 GB. In the heap,
// each collection would scan them, and each growth of a slice would stop the generator; see journal/soak.md.
type resultStore struct {
	blocks   [][]byte
	count    int
	replaced map[uint32]*workload.Item // by index
}

func (s *resultStore) getResult(index int) *storedResult {
	return &(*[resultsPerBlock]storedResult)(unsafe.Pointer(&s.blocks[index/resultsPerBlock][0]))[index%resultsPerBlock]
}

func (s *resultStore) addResult(completed *completion) {
	record := completed.record
	for s.count = max(s.count, int(record.Index)+1); len(s.blocks)*resultsPerBlock < s.count; {
		block, err := unix.Mmap(-1, 0, resultsPerBlock*int(unsafe.Sizeof(storedResult{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
		if err != nil {
			panic(fmt.Sprintf("allocate the result of payment %d: %v", record.Index, err)) // as the runtime does without memory
		}
		s.blocks = append(s.blocks, block)
	}
	if record.Replaced != nil {
		if s.replaced == nil {
			s.replaced = map[uint32]*workload.Item{}
		}
		s.replaced[record.Index], record.Replaced = record.Replaced, nil
	}
	*s.getResult(int(record.Index)) = storedResult{record, completed.id, history.ConvertToMillis(completed.lag), record.Offset >= 0}
}

// takeResults empties the store. lags are those of the measured period.
func (s *resultStore) takeResults() (records []history.Payment, ids []payment.ID, lags []history.Millis) {
	records, ids, lags = make([]history.Payment, s.count), make([]payment.ID, s.count), make([]history.Millis, 0, s.count)
	for index := range records {
		stored := s.getResult(index)
		records[index], ids[index] = stored.record, stored.id
		records[index].Replaced = s.replaced[uint32(index)]
		if stored.isMeasured {
			lags = append(lags, stored.lag)
		}
		if (index+1)%resultsPerBlock == 0 || index+1 == s.count {
			_ = unix.Munmap(s.blocks[index/resultsPerBlock]) // It fails only for invalid arguments.
		}
	}
	*s = resultStore{}
	return records, ids, lags
}
