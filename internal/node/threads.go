package node

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"voltra.dev/voltra/internal/fastpath"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/replica"
)

const (
	// With maxDefaultProcs threads, a batch verification, a checkpoint job and the collector leave one to the voting path.
	minDefaultProcs, maxDefaultProcs = 2, 4
	// Beyond busyCores, the requests of a busy gateway get further threads, up to maxBusyProcs.
	busyCores, maxBusyProcs = 2, 8

	usageInterval = 250 * time.Millisecond
	// One thread serves up to oneThreadCores, where jobs are too short to delay a round.
	oneThreadCores = 0.25
	// The count falls again at returnShare of the usage at which it rose.
	returnShare = 0.8
)

// wakeUps trades processor time against the delay inside the process; see journal/process-delay.md and journal/processor-slack.md.
type wakeUps struct {
	readInterval time.Duration
	// twoThreadCores is the usage up to which minDefaultProcs threads serve.
	twoThreadCores float64
}

// chooseWakeUps uses fewer threads if the sample is the whole network, whose rounds fit a tick with spare time.
// In a larger network a datagram arrives in every millisecond, so readInterval alone determines the number of wake-ups.
func chooseWakeUps(parameters params.Parameters) wakeUps {
	if (fastpath.Timing{Tick: replica.GetDefaultTiming(parameters.SampleSize).Tick}).HasInterimSteps(parameters.SampleSize) { // No step waits for a tick.
		return wakeUps{readInterval: time.Millisecond, twoThreadCores: 1.1}
	}
	if parameters.IsSampleComplete() {
		return wakeUps{readInterval: 3 * time.Millisecond, twoThreadCores: 1.1}
	}
	return wakeUps{readInterval: 5 * time.Millisecond}
}

// threadPolicy runs Go code on as few threads as the usage permits, because with more each handoff between goroutines wakes one.
type threadPolicy struct {
	// maxCount is 0 if the operator has fixed the count.
	maxCount       int
	twoThreadCores float64
	setCount       func(int) int
	count          atomic.Int64

	// The event loop owns these two fields.
	sampleTime time.Time
	sampleCPU  time.Duration

	// applyMutex is held while the count changes, which waits for the garbage collector.
	applyMutex sync.Mutex
}

// newThreadPolicy sets the highest count. maxProcs and the environment variable GOMAXPROCS fix it.
func newThreadPolicy(maxProcs int, twoThreadCores float64) *threadPolicy {
	policy := &threadPolicy{setCount: runtime.GOMAXPROCS, twoThreadCores: twoThreadCores}
	if maxProcs == 0 && os.Getenv("GOMAXPROCS") == "" {
		maxProcs = min(max(runtime.GOMAXPROCS(0), minDefaultProcs), maxBusyProcs)
		policy.maxCount = maxProcs
		policy.count.Store(int64(maxProcs))
	}
	runtime.GOMAXPROCS(maxProcs)
	return policy
}

// sampleUsage is called in each tick. It does not block.
func (p *threadPolicy) sampleUsage(now time.Time) {
	elapsed := now.Sub(p.sampleTime)
	if elapsed < usageInterval {
		return
	}
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	cpu := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	if !p.sampleTime.IsZero() && p.recordUsage(float64(cpu-p.sampleCPU)/float64(elapsed)) {
		go p.applyCount()
	}
	p.sampleTime, p.sampleCPU = now, cpu
}

func (p *threadPolicy) recordUsage(cores float64) (needsApply bool) {
	count := min(max(int(p.count.Load()), p.chooseCount(cores)), p.chooseCount(cores/returnShare))
	return p.count.Swap(int64(count)) != int64(count)
}

func (p *threadPolicy) chooseCount(cores float64) int {
	switch {
	case cores <= oneThreadCores:
		return min(1, p.maxCount)
	case cores <= p.twoThreadCores:
		return min(minDefaultProcs, p.maxCount)
	case cores <= busyCores:
		return min(maxDefaultProcs, p.maxCount)
	default:
		return p.maxCount
	}
}

// restoreMaxCount is called when the event loop has ended.
func (p *threadPolicy) restoreMaxCount() {
	p.sampleTime = time.Time{}
	if p.count.Swap(int64(p.maxCount)) != int64(p.maxCount) {
		p.applyCount()
	}
}

func (p *threadPolicy) applyCount() {
	p.applyMutex.Lock()
	defer p.applyMutex.Unlock()
	p.setCount(int(p.count.Load()))
}
