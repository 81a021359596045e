package ledger

import (
	"runtime"
	"unsafe"
)

// minRegionBytes is the size from which an array lives outside the Go heap. The garbage collector
// lets the heap grow in proportion to its live size, so 700 MB of accounts in it would cost 1.4 GB.
const minRegionBytes = 24 << 20

// region owns anonymous memory, which is unmapped once the region is unreachable.
type region struct{ memory []byte }

// allocateArray returns count zeroed elements. If the region is not nil, the elements are valid
// only while it is reachable.
func allocateArray[T page | uint64](count int) ([]T, *region) {
	return allocateArrayWithThreshold[T](count, minRegionBytes)
}

// allocateArrayWithThreshold is allocateArray for arrays that live outside the Go heap from minBytes on.
func allocateArrayWithThreshold[T page | uint64 | uint32 | settledRecord](count, minBytes int) ([]T, *region) {
	var element T
	if size := count * int(unsafe.Sizeof(element)); size >= minBytes {
		if memory := mapMemory(size); memory != nil {
			owner := &region{memory: memory}
			// A cleanup can stay queued on a processor that a lower GOMAXPROCS has removed.
			runtime.SetFinalizer(owner, func(owner *region) { unmapMemory(owner.memory) })
			return castSlice[T](owner.memory), owner
		}
	}
	return make([]T, count), nil
}

// castSlice reinterprets the memory of source. Both types must be pointer-free, and source must be aligned for To.
func castSlice[To, From any](source []From) []To {
	var (
		to   To
		from From
	)
	if len(source) == 0 {
		return nil
	}
	return unsafe.Slice((*To)(unsafe.Pointer(&source[0])), uintptr(len(source))*unsafe.Sizeof(from)/unsafe.Sizeof(to))
}
