// Package hugeheap grows the Go heap in huge pages before a run. Otherwise page faults and address translation cost
// the simulator much of its time (journal/simulator.md), and stall the load generator (journal/load-generator.md)
// and the validators (journal/event-loop-costs.md).
package hugeheap

import (
	"os"
	"runtime"
	"sync"
)

const chunkBytes = 256 << 20

// ReservePages grows the heap by sizeBytes of untouched memory, rounded down to chunkBytes, and frees it for
// the allocations that follow. A kernel that ignores the advice to use huge pages only makes the run slower.
func ReservePages(sizeBytes int) { growHeap(sizeBytes, func([]byte) {}) }

// CommitPages is ReservePages that also takes the page faults.
func CommitPages(sizeBytes int) {
	growHeap(sizeBytes, func(chunk []byte) {
		for offset := 0; offset < len(chunk); offset += os.Getpagesize() {
			chunk[offset] = 1
		}
	})
}

func growHeap(sizeBytes int, prepareChunk func([]byte)) {
	chunks := make([][]byte, sizeBytes/chunkBytes)
	if len(chunks) == 0 {
		return
	}
	var preparations sync.WaitGroup
	for index := range chunks {
		chunks[index] = make([]byte, chunkBytes)
		adviseHugePages(chunks[index])
		preparations.Go(func() { prepareChunk(chunks[index]) })
	}
	preparations.Wait()
	clear(chunks)
	runtime.GC()
}
