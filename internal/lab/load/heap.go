package load

import (
	"math"
	"runtime/debug"

	"voltra.dev/voltra/internal/lab/hugeheap"
	"voltra.dev/voltra/internal/lab/workload"
)

const (
	// gcPercent is the garbage collector's target. It trades memory for CPU.
	gcPercent = 300
	// heapBytesPerRate holds the payments in flight and the garbage of several seconds, for each payment/s.
	heapBytesPerRate = 32 << 10
	// A payment with a till has the goroutines of the SDK, and takes about tillHeapFactor times as much.
	tillHeapFactor = 10
	maxHeapBytes   = min(8<<30, math.MaxInt)
)

// ballast is never accessed, so it takes no physical memory. It keeps the heap goal above the committed pages.
var ballast []byte

// PrepareHeap readies a process for a load of rate payments/s. It must not run concurrently with itself.
// A generator whose heap grows under load stalls on page faults. That puts more payments in flight, which grow the heap further.
func PrepareHeap(rate float64, tills workload.Tills) {
	debug.SetGCPercent(gcPercent)
	heapBytes := int(min(rate*heapBytesPerRate*(1+(tillHeapFactor-1)*tills.GetPercent()/100), maxHeapBytes))
	if ballastBytes := heapBytes / (1 + gcPercent/100); ballastBytes > len(ballast) {
		ballast = make([]byte, ballastBytes)
		hugeheap.CommitPages(heapBytes)
	}
}
