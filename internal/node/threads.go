package node

import (
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
)

const (
	// minDefaultProcs keeps a long job from delaying the event loop by a time slice of the Go
	// scheduler. With more than maxDefaultProcs threads, idle ones only spin.
	minDefaultProcs, maxDefaultProcs = 2, 4

	usageInterval = 250 * time.Millisecond
	// backlogHoldTime keeps the second thread on a machine whose stalls recur.
	backlogHoldTime = 5 * time.Second
	// The following are in cores. Below idleUsage no job is long.
	idleUsage = 0.05
	// From busyUsage on, messages queue for a single thread. The second one stays until lightUsage.
	lightUsage, busyUsage = 0.38, 0.45
	// highUsage and lowUsage are the same for the threads beyond the second.
	lowUsage, highUsage = 0.95, 1.1
)

// threadPolicy runs Go code on one thread while that suffices. With more, each handoff between
// goroutines wakes a thread, which then spins. See journal/wake-ups.md.
type threadPolicy struct {
	// maxCount is 0 if the operator has fixed the count.
	maxCount int
	setCount func(int) int

	// The event loop owns these two fields.
	sampleTime time.Time
	sampleCPU  time.Duration

	// applyMutex is held while the count changes, which waits for the garbage collector.
	applyMutex sync.Mutex

	mutex        sync.Mutex
	appliedCount int
	isIdle       bool
	isBusy       bool
	// backlogSamples is the number of samples for which the last backlog still selects the second thread.
	backlogSamples int
	needsMaxCount  bool
	hasLongJob     bool
}

// newThreadPolicy sets the highest count. maxProcs and the environment variable GOMAXPROCS fix it.
func newThreadPolicy(maxProcs int) *threadPolicy {
	policy := &threadPolicy{setCount: runtime.GOMAXPROCS, needsMaxCount: true}
	if maxProcs == 0 && os.Getenv("GOMAXPROCS") == "" {
		maxProcs = min(max(runtime.GOMAXPROCS(0), minDefaultProcs), maxDefaultProcs)
		policy.maxCount, policy.appliedCount = maxProcs, maxProcs
	}
	runtime.GOMAXPROCS(maxProcs)
	return policy
}

// sampleUsage is called in each tick. It does not block.
func (p *threadPolicy) sampleUsage(now time.Time) {
	elapsed := now.Sub(p.sampleTime)
	if p.maxCount == 0 || elapsed < usageInterval {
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
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isIdle, p.needsMaxCount = cores < idleUsage, cores > highUsage || p.needsMaxCount && cores > lowUsage
	p.isBusy = cores > busyUsage || p.isBusy && cores > lightUsage
	p.backlogSamples = max(p.backlogSamples-1, 0)
	return p.chooseCount() != p.appliedCount
}

// recordBacklog selects the second thread for backlogHoldTime. A thread that the machine starves is saturated at any usage.
func (p *threadPolicy) recordBacklog() (needsApply bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.backlogSamples = int(backlogHoldTime / usageInterval)
	return p.chooseCount() != p.appliedCount
}

// runLongJob runs a job that would delay the event loop on one thread. Calls must not overlap.
func (p *threadPolicy) runLongJob(run func()) {
	p.setFlag(&p.hasLongJob, true)
	defer p.setFlag(&p.hasLongJob, false)
	run()
}

// restoreMaxCount is called when the event loop has ended.
func (p *threadPolicy) restoreMaxCount() {
	p.sampleTime = time.Time{}
	p.setFlag(&p.needsMaxCount, true)
}

func (p *threadPolicy) setFlag(flag *bool, value bool) {
	p.mutex.Lock()
	*flag = value
	p.mutex.Unlock()
	p.applyCount()
}

// chooseCount requires the mutex.
func (p *threadPolicy) chooseCount() int {
	switch {
	case p.maxCount == 0 || p.needsMaxCount:
		return p.maxCount
	case p.isBusy || p.backlogSamples > 0 || p.hasLongJob && !p.isIdle:
		return minDefaultProcs
	default:
		return 1
	}
}

func (p *threadPolicy) applyCount() {
	p.applyMutex.Lock()
	defer p.applyMutex.Unlock()
	p.mutex.Lock()
	previous, count := p.appliedCount, p.chooseCount()
	p.appliedCount = count
	p.mutex.Unlock()
	if count != previous {
		p.setCount(count)
	}
}
