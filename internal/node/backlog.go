package node

import (
	"sync/atomic"
	"time"
)

// At 90% of one core, the median tick is 3 ms late and the median voting job takes under 2 ms. See journal/overload.md.
const (
	maxTickDelay      = 25 * time.Millisecond
	maxVotingJobDelay = 50 * time.Millisecond
)

// backlogDetector tells whether the processors keep up with the voting path. Faults of the network,
// of other validators and of the disk delay neither a tick nor a job.
type backlogDetector struct {
	tickDueAt time.Time
	// jobQueuedAt belongs to the running job of protocol.JobVoting, and is nil between jobs.
	jobQueuedAt atomic.Pointer[time.Time]
}

// trackJob returns the task of a voting job that is queued at now.
func (d *backlogDetector) trackJob(now time.Time, task func()) func() {
	return func() {
		d.jobQueuedAt.Store(&now)
		task()
		d.jobQueuedAt.Store(nil)
	}
}

// hasBacklog is called at a tick, after the messages of that iteration.
func (d *backlogDetector) hasBacklog(now time.Time, input *loopInput) bool {
	queuedAt := d.jobQueuedAt.Load()
	return !d.tickDueAt.IsZero() && now.Sub(d.tickDueAt) > maxTickDelay ||
		queuedAt != nil && now.Sub(*queuedAt) > maxVotingJobDelay ||
		len(input.received) >= maxIterationBatches || len(input.submissions) > maxIterationSubmissions
}
