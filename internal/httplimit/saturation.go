package httplimit

import (
	"net/http"
	"sync/atomic"
	"time"
)

const (
	// A tick also has a backlog if the result of runQueueProbe is over maxRunQueueDelay.
	maxRunQueueDelay = 10 * time.Millisecond
	// A probe can wake a thread, so it needs minProbedCount submissions since the previous tick.
	minProbedCount = 4
	// For outageBacklogTime after a submission has found the validator not ready, rejections have status 503.
	outageBacklogTime = 3 * time.Second
)

// saturation holds what the API observes of the processors.
type saturation struct {
	runQueue runQueueProbe
	pauses   pauseDetector
	// hasRejected tells that a submission has been rejected for the processors since the last tick.
	hasRejected atomic.Bool
	// hasBacklog is the result of the last tick, and recentCount the number of submissions since then.
	hasBacklog  atomic.Bool
	recentCount atomic.Int64
	// unreadyAt is when a submission last found the validator not ready.
	unreadyAt atomic.Pointer[time.Time]

	// admittedRate is admittedCount per second of the last period if that had a decline for the processors, and otherwise 0.
	admittedRate, admittedCount atomic.Int64
	hasDeclined                 atomic.Bool
	periodStartedAt             time.Time
}

// RecordTick tells the server whether the voting path had a backlog at a tick. Calls must not overlap.
func (l *Limiter) RecordTick(now time.Time, hasBacklog bool) {
	observed := &l.saturation
	hasBacklog = observed.runQueue.takeDelay() > maxRunQueueDelay || hasBacklog
	submissionCount := observed.recentCount.Swap(0)
	observed.pauses.recordTick(now, hasBacklog, submissionCount > 0, observed.hasRejected.Swap(false))
	observed.hasBacklog.Store(hasBacklog && !observed.pauses.isDraining(now))
	if submissionCount >= minProbedCount {
		observed.runQueue.startProbe()
	}
	if elapsed := now.Sub(observed.periodStartedAt); elapsed >= time.Second {
		admittedCount := observed.admittedCount.Swap(0)
		if observed.periodStartedAt = now; !observed.hasDeclined.Swap(false) {
			admittedCount = 0
		}
		observed.admittedRate.Store(int64(float64(admittedCount) / elapsed.Seconds()))
	}
}

// HasBacklog reports whether work waited too long for the processors at the last tick.
func (l *Limiter) HasBacklog() bool { return l.saturation.hasBacklog.Load() }

// GetAdmittedRate returns the admitted submissions per second while the processors are saturated, and otherwise 0.
func (l *Limiter) GetAdmittedRate() int64 { return l.saturation.admittedRate.Load() }

// RecordSubmission is called for each submission, before the throttle. isReady tells whether the validator may answer it.
func (l *Limiter) RecordSubmission(isReady bool) {
	l.saturation.recentCount.Add(1)
	if !isReady {
		l.saturation.unreadyAt.Store(new(time.Now()))
	}
}

// RecordRejection counts a submission for which the processors have no time. It returns false if the backlog
// comes from an outage of the validator, because requests that queued during one say nothing about the load.
func (l *Limiter) RecordRejection() (isSaturated bool) {
	if unreadyAt := l.saturation.unreadyAt.Load(); unreadyAt != nil && time.Since(*unreadyAt) < outageBacklogTime {
		return false
	}
	l.saturation.hasRejected.Store(true)
	return true
}

// Submission is a submission that the throttle of its connection has passed.
type Submission struct {
	observed *saturation
	// connection can be nil.
	connection *bufferedConnection
}

// StartSubmission applies the throttle of the connection of request. If isPassed, the caller must call FinishResponse.
func (l *Limiter) StartSubmission(request *http.Request) (passed Submission, isPassed bool) {
	connection := getConnection(request)
	if connection != nil {
		if !connection.isFiltered.Load() && connection.rejectSubmission(&l.saturation) {
			return Submission{}, false
		}
		connection.submissionCount.Add(1)
	}
	return Submission{observed: &l.saturation, connection: connection}, true
}

// RecordAdmission notes that the submission has succeeded.
func (p Submission) RecordAdmission() { p.observed.admittedCount.Add(1) }

// RecordFailure notes that the submission has failed. isSaturated tells that the processors were the cause.
func (p Submission) RecordFailure(isSaturated bool) {
	if isSaturated {
		p.observed.hasDeclined.Store(true)
	}
	if p.connection != nil && (isSaturated || p.observed.hasBacklog.Load()) {
		p.connection.throttle.recordDecline()
	}
}

// FinishResponse notes that the response is written.
func (p Submission) FinishResponse() {
	if p.connection != nil {
		p.connection.submissionCount.Add(-1)
	}
}
