package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/hugeheap"
)

const (
	baseHeadroomBytes = 32 << 20
	maxGCPercent      = 800
	// A busy validator has more to scan, and gets extraHeadroomFactor times that as well, up to maxExtraHeadroomBytes.
	extraHeadroomFactor   = 3
	maxExtraHeadroomBytes = 128 << 20

	// A resident heap of residentHeapBytes saves a tenth of the processor time at 15,000 payments/s, and the page faults of a surge.
	// It is off by default up to maxSharedHostValidators, because such a network can share one machine. Its operators
	// should set runtime.resident_heap_mib from about 5,000 payments/s on. See journal/event-loop-costs.md.
	maxSharedHostValidators = 256
	residentHeapBytes       = 512 << 20
	// runtimeMinHeapBytes is the least live size to which the runtime applies GOGC.
	runtimeMinHeapBytes = 4 << 20
)

var startGCTuning sync.Once

// runningServer is the API of this process, or nil.
var runningServer atomic.Pointer[api.Server]

// tuneCollector sets the garbage collector's target for the whole process, unless the environment variable GOGC does.
func tuneCollector(minHeapBytes int) {
	if os.Getenv("GOGC") == "" {
		startGCTuning.Do(func() {
			hugeheap.CommitPages(minHeapBytes)
			tuneGC(uint64(minHeapBytes))
		})
	}
}

// chooseResidentHeapBytes applies the default of runtime.resident_heap_mib.
func chooseResidentHeapBytes(configuredMiB, validatorCount int) int {
	if configuredMiB == 0 && validatorCount > maxSharedHostValidators {
		return residentHeapBytes
	}
	return configuredMiB << 20
}

// tuneGC sets the collector's target from the result of the last cycle, and runs again after the next.
func tuneGC(minHeapBytes uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	// An open request has about as much heap as stack. The server counts none if one client may have all its capacity.
	clientBytes := 2 * samples[3].Value.Uint64()
	if server := runningServer.Load(); server != nil {
		clientBytes = max(clientBytes, uint64(server.GetClientMemoryBytes()))
	}
	// The runtime applies the percentage to the stacks too.
	liveBytes := samples[0].Value.Uint64() + samples[2].Value.Uint64()
	debug.SetGCPercent(max(computeGCPercent(liveBytes, samples[1].Value.Uint64(), clientBytes), computeFillPercent(liveBytes, minHeapBytes)))
	// The sentinel holds a pointer, which keeps the runtime from allocating it together with live objects.
	// A cleanup would not do: it is queued on one processor, and stays there if threadPolicy then removes that processor.
	runtime.SetFinalizer(new(*byte), func(**byte) { tuneGC(minHeapBytes) })
}

// computeGCPercent returns the GOGC value at which the heap grows by baseHeadroomBytes, scannableBytes
// and the extra headroom between cycles. The cost of a cycle follows scannableBytes, so pointer-free
// arrays, such as the payment index, need no headroom however much of liveBytes they are.
// clientBytes reduces the extra headroom, which would otherwise multiply the memory that one client can hold.
func computeGCPercent(liveBytes, scannableBytes, clientBytes uint64) int {
	headroomBytes := baseHeadroomBytes + scannableBytes + min(extraHeadroomFactor*scannableBytes, maxExtraHeadroomBytes-min(clientBytes, maxExtraHeadroomBytes))
	return int(min(max(100*headroomBytes/max(liveBytes, 1), 1), maxGCPercent))
}

// computeFillPercent returns the GOGC value at which the heap grows to heapBytes between cycles. The runtime keeps that much resident.
func computeFillPercent(liveBytes, heapBytes uint64) int {
	return int(100 * (heapBytes - min(liveBytes, heapBytes)) / max(liveBytes, runtimeMinHeapBytes))
}
