package load

import (
	"math"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"voltra.dev/voltra/internal/hugeheap"
	"voltra.dev/voltra/internal/lab/workload"
)

const (
	// heapBytesPerRate holds the payments of a usual timeout and as much garbage, for each payment/s.
	heapBytesPerRate = 64 << 10
	// A payment with a till has the goroutines of the SDK, and takes about tillHeapFactor times as much.
	tillHeapFactor             = 20
	minHeapBytes, maxHeapBytes = 128 << 20, min(8<<30, math.MaxInt)
	liveHeapInterval           = 100 * time.Millisecond
)

// heapLimit is the memory limit of the process, which only rises.
var heapLimit struct {
	sync.Mutex
	sizeBytes int64
}

// PrepareHeap readies a process for a load of rate payments/s. A generator whose heap grows under load stalls on page faults.
// That puts more payments in flight, which grow the heap further. So the heap has a fixed size while at most half of it is live.
func PrepareHeap(rate float64, tills workload.Tills) {
	heapLimit.Lock()
	defer heapLimit.Unlock()
	if heapLimit.sizeBytes == 0 {
		debug.SetGCPercent(-1)
		go followLiveHeap()
	}
	sizeBytes := min(max(rate*heapBytesPerRate*(1+(tillHeapFactor-1)*tills.GetPercent()/100), minHeapBytes), maxHeapBytes)
	if raiseHeapLimit(int64(sizeBytes)) {
		hugeheap.CommitPages(int(sizeBytes))
	}
}

// raiseHeapLimit requires the mutex of heapLimit.
func raiseHeapLimit(sizeBytes int64) (isRaised bool) {
	if isRaised = sizeBytes > heapLimit.sizeBytes; isRaised {
		heapLimit.sizeBytes = sizeBytes
		debug.SetMemoryLimit(sizeBytes)
	}
	return isRaised
}

func followLiveHeap() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	for range time.Tick(liveHeapInterval) {
		heapLimit.Lock()
		metrics.Read(samples)
		raiseHeapLimit(2 * int64(samples[0].Value.Uint64()+samples[1].Value.Uint64()))
		heapLimit.Unlock()
	}
}
