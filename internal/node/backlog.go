package node

import (
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/protocol"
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
	// jobQueuedAt belongs to the running job of each class on the voting path, and is nil between jobs.
	jobQueuedAt [protocol.JobVoting + 1]atomic.Pointer[time.Time]
}

// trackJob returns the task of a job that is queued at now.
func (d *backlogDetector) trackJob(now time.Time, class protocol.JobClass, task func()) func() {
	if class > protocol.JobVoting {
		return task
	}
	return func() {
		d.jobQueuedAt[class].Store(&now)
		task()
		d.jobQueuedAt[class].Store(nil)
	}
}

// hasBacklog is called at a tick, after the messages of that iteration.
func (d *backlogDetector) hasBacklog(now time.Time, input *loopInput) bool {
	for class := range d.jobQueuedAt {
		if queuedAt := d.jobQueuedAt[class].Load(); queuedAt != nil && now.Sub(*queuedAt) > maxVotingJobDelay {
			return true
		}
	}
	return !d.tickDueAt.IsZero() && now.Sub(d.tickDueAt) > maxTickDelay ||
		len(input.received) >= maxIterationBatches || len(input.submissions) > maxIterationSubmissions
}
