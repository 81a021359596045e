package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"

	"voltra.dev/voltra/internal/api"
)

const (
	baseHeadroomBytes = 32 << 20
	maxGCPercent      = 800
	// A busy validator has more to scan, and gets extraHeadroomFactor times that as well, up to maxExtraHeadroomBytes.
	extraHeadroomFactor   = 3
	maxExtraHeadroomBytes = 192 << 20
)

var startGCTuning = sync.OnceFunc(tuneGC)

// runningServer is the API of this process, or nil.
var runningServer atomic.Pointer[api.Server]

// tuneCollector sets the garbage collector's target for the whole process, unless the environment variable GOGC does.
func tuneCollector() {
	if os.Getenv("GOGC") == "" {
		startGCTuning()
	}
}

// tuneGC sets the collector's target from the result of the last cycle, and runs again after the next.
func tuneGC() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	// An open request has about as much heap as stack. The server counts none if one client may have all its capacity.
	clientBytes := 2 * samples[3].Value.Uint64()
	if server := runningServer.Load(); server != nil {
		clientBytes = max(clientBytes, uint64(server.GetClientMemoryBytes()))
	}
	// The runtime applies the percentage to the stacks too.
	debug.SetGCPercent(computeGCPercent(samples[0].Value.Uint64()+samples[2].Value.Uint64(), samples[1].Value.Uint64(), clientBytes))
	// The sentinel holds a pointer, which keeps the runtime from allocating it together with live objects.
	// A cleanup would not do: it is queued on one processor, and stays there if threadPolicy then removes that processor.
	runtime.SetFinalizer(new(*byte), func(**byte) { tuneGC() })
}

// computeGCPercent returns the GOGC value at which the heap grows by baseHeadroomBytes, scannableBytes
// and the extra headroom between cycles. The cost of a cycle follows scannableBytes, so pointer-free
// arrays, such as the payment index, need no headroom however much of liveBytes they are.
// clientBytes reduces the extra headroom, which would otherwise multiply the memory that one client can hold.
func computeGCPercent(liveBytes, scannableBytes, clientBytes uint64) int {
	headroomBytes := baseHeadroomBytes + scannableBytes + min(extraHeadroomFactor*scannableBytes, maxExtraHeadroomBytes-min(clientBytes, maxExtraHeadroomBytes))
	return int(min(max(100*headroomBytes/max(liveBytes, 1), 1), maxGCPercent))
}
