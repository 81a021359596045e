package node

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// With maxDefaultProcs threads, a batch verification, a checkpoint job and the collector leave one to the voting path.
	minDefaultProcs, maxDefaultProcs = 2, 4

	usageInterval = 250 * time.Millisecond
	// A validator is idle from when its usage falls below idleCores until it exceeds activeCores. Its jobs are then too short to delay a round.
	idleCores, activeCores = 0.2, 0.25
)

// threadPolicy runs Go code on one thread while the validator is idle, because with more each handoff between
// goroutines wakes a thread. Under load one thread would delay the rounds; see journal/process-delay.md.
type threadPolicy struct {
	// maxCount is 0 if the operator has fixed the count.
	maxCount int
	setCount func(int) int
	isIdle   atomic.Bool

	// The event loop owns these two fields.
	sampleTime time.Time
	sampleCPU  time.Duration

	// applyMutex is held while the count changes, which waits for the garbage collector.
	applyMutex sync.Mutex
}

// newThreadPolicy sets the highest count. maxProcs and the environment variable GOMAXPROCS fix it.
func newThreadPolicy(maxProcs int) *threadPolicy {
	policy := &threadPolicy{setCount: runtime.GOMAXPROCS}
	if maxProcs == 0 && os.Getenv("GOMAXPROCS") == "" {
		maxProcs = min(max(runtime.GOMAXPROCS(0), minDefaultProcs), maxDefaultProcs)
		policy.maxCount = maxProcs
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
	isIdle := p.maxCount > 0 && (cores < idleCores || p.isIdle.Load() && cores <= activeCores)
	return p.isIdle.Swap(isIdle) != isIdle
}

// restoreMaxCount is called when the event loop has ended.
func (p *threadPolicy) restoreMaxCount() {
	p.sampleTime = time.Time{}
	if p.isIdle.Swap(false) {
		p.applyCount()
	}
}

func (p *threadPolicy) applyCount() {
	p.applyMutex.Lock()
	defer p.applyMutex.Unlock()
	if p.isIdle.Load() {
		p.setCount(1)
	} else {
		p.setCount(p.maxCount)
	}
}
