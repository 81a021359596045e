package node

import (
	"runtime"
	"time"

	"voltra.dev/voltra/internal/admission"
)

// A probe can wake a thread, so it needs minProbedCount submissions since the previous tick.
const minProbedCount = 4

// schedulingMeter measures admission.Waits.Scheduling. Faults of the network, of other validators and of the disk do not raise it.
type schedulingMeter struct {
	tickDueAt time.Time
	// runQueue shows the wait of requests. A tick does not wait there, because an expired timer runs first.
	runQueue        runQueueProbe
	submissionCount int // since the previous tick
	// backloggedSince is zero if the latest iteration has taken all of its input, and otherwise the start of such iterations.
	backloggedSince time.Time
}

// recordIteration notes whether the iteration at now has left input in its queues.
func (m *schedulingMeter) recordIteration(now time.Time, hasBacklog bool) {
	if !hasBacklog {
		m.backloggedSince = time.Time{}
	} else if m.backloggedSince.IsZero() {
		m.backloggedSince = now
	}
}

// measureWait is called at a tick, after the messages of that iteration.
func (m *schedulingMeter) measureWait(now time.Time) time.Duration {
	wait := m.runQueue.takeDelay()
	for _, start := range [...]time.Time{m.tickDueAt, m.backloggedSince} {
		if !start.IsZero() {
			wait = max(wait, now.Sub(start))
		}
	}
	if m.submissionCount >= minProbedCount {
		m.runQueue.startProbe()
	}
	m.submissionCount = 0
	return wait
}

func (l *eventLoop) measureHostLoad(now time.Time) admission.HostLoad {
	load := l.host.takeRequestLoad()
	load.SchedulingWait = max(load.SchedulingWait, l.scheduling.measureWait(now))
	return load
}

// runQueueProbe measures how long a goroutine waits at the end of the scheduler's global queue.
// Its owner serializes the calls. The zero value is ready.
type runQueueProbe struct {
	startedAt time.Time
	// result is nil unless a measurement has started and its result was not taken.
	result chan time.Duration
}

// startProbe does nothing while the previous result is outstanding.
func (p *runQueueProbe) startProbe() {
	if p.result != nil {
		return
	}
	startedAt, result := time.Now(), make(chan time.Duration, 1)
	p.startedAt, p.result = startedAt, result
	go func() {
		runtime.Gosched() // A new goroutine would run next.
		result <- time.Since(startedAt)
	}()
}

// takeDelay returns the result of the last probe, its age if it still waits, or 0 without one.
func (p *runQueueProbe) takeDelay() time.Duration {
	if p.result == nil {
		return 0
	}
	select {
	case delay := <-p.result:
		p.result = nil
		return delay
	default:
		return time.Since(p.startedAt)
	}
}
