package httplimit

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/admission"
	"voltra.dev/voltra/internal/httplimit/h2server"
	"voltra.dev/voltra/payment"
)

// saturation holds what the validator has published about its processors.
type saturation struct {
	// hasBacklog tells the result of admission.Meter.HasBacklog.
	hasBacklog atomic.Bool
	// isShedding tells that the gateway declines payments for the processors.
	isShedding atomic.Bool
	// hasRejected is set by each rejection of a submission, until TakeLoad.
	hasRejected atomic.Bool
}

// SetSaturation publishes the state of the processors at a tick.
func (l *Limiter) SetSaturation(hasBacklog, isShedding bool) {
	l.saturation.hasBacklog.Store(hasBacklog)
	l.saturation.isShedding.Store(isShedding)
}

// TakeLoad returns the load since the previous call. Its wait is that of the latest HTTP/2 input for its turn.
func (l *Limiter) TakeLoad() admission.HostLoad {
	return admission.HostLoad{SchedulingWait: time.Duration(l.turns.latestWait.Swap(0)), HasRejected: l.saturation.hasRejected.Swap(false)}
}

// IsLowPriority reports whether the query string of a submission marks it as a hedge or a late retry.
func IsLowPriority(query string) bool { return strings.Contains(query, payment.LowPriorityParameter) }

// wasOverrun reports whether isOverrun has recently been true.
func (c *bufferedConnection) wasOverrun(now time.Time) bool {
	overrunAt := c.overrunAt.Load()
	return overrunAt != nil && now.Sub(*overrunAt) < admission.MaxRetryAfter
}

// getMaxBacklogTime returns how long requests may wait in the socket. A burst gets more time than a standing queue.
func (c *bufferedConnection) getMaxBacklogTime(now time.Time) time.Duration {
	if c.wasOverrun(now) {
		return admission.MinRetryAfter
	}
	return admission.TargetDelay
}

// getInputDelay bounds how long the requests that are being decoded have waited, in the socket and for their turn.
func (c *bufferedConnection) getInputDelay() time.Duration {
	return max(c.input.getBacklogTime(), time.Duration(c.turnWait.Load()))
}

// isOverrun reports whether the input has a backlog that only rejections can drain, because one goroutine reads it in order.
func (c *bufferedConnection) isOverrun(now time.Time) bool {
	if !c.isHTTP2.Load() || c.getInputDelay() <= c.getMaxBacklogTime(now) {
		return false
	}
	c.overrunAt.Store(new(now))
	return true
}

// rejectSubmission reports whether a submission must be rejected unread.
func (c *bufferedConnection) rejectSubmission(observed *saturation, query string) (isRejected bool) {
	now, share, openCount := time.Now(), 1.0, c.submissionCount.Load()
	if IsLowPriority(query) {
		isBusy := openCount >= busySubmissionCount || observed.isShedding.Load()
		isRejected = isBusy && (observed.hasBacklog.Load() || c.getInputDelay() > maxLowPriorityBacklogTime || c.wasOverrun(now))
		share = admission.LowPriorityShare
	}
	if isRejected = isRejected || c.isOverrun(now) || float64(openCount+1) > share*c.window.getSize(now); isRejected {
		observed.hasRejected.Store(true)
	}
	return isRejected
}

// isShedding reports whether the connection's deferrable queries must be rejected.
func (c *bufferedConnection) isShedding(observed *saturation) bool {
	now := time.Now()
	return observed.isShedding.Load() || c.isOverrun(now) || c.wasOverrun(now)
}

// Submission is a submission that the window of its connection has passed.
type Submission struct {
	observed *saturation
	// connection can be nil.
	connection   *bufferedConnection
	paymentCount int64
}

// StartSubmission applies the window of the connection of request. If isPassed, the caller must call FinishResponse.
func (l *Limiter) StartSubmission(request *http.Request) (passed Submission, isPassed bool) {
	connection := getConnection(request)
	if connection != nil {
		_, isStream := getOpenRequest(request.Context()).ResponseWriter.(h2server.Stream)
		isIntercepted := isStream && slices.Contains(l.config.SubmissionPaths, request.URL.Path) && request.Header["Origin"] == nil
		if !isIntercepted && connection.rejectSubmission(&l.saturation, request.URL.RawQuery) {
			return Submission{}, false
		}
		connection.submissionCount.Add(1)
	}
	return Submission{observed: &l.saturation, connection: connection, paymentCount: 1}, true
}

// AddPayments counts further payments of the request in the window of its connection.
func (p *Submission) AddPayments(count int) {
	if p.paymentCount += int64(count); p.connection != nil {
		p.connection.submissionCount.Add(int64(count))
	}
}

// RecordFailure notes that the submission has failed. isSaturated tells that the processors were the cause.
func (p *Submission) RecordFailure(isSaturated bool) {
	if p.connection != nil && (isSaturated || p.observed.hasBacklog.Load()) {
		p.connection.window.recordDecline(time.Now(), p.connection.submissionCount.Load())
	}
}

// FinishResponse notes that the response is written.
func (p *Submission) FinishResponse() {
	if p.connection != nil {
		p.connection.submissionCount.Add(-p.paymentCount)
	}
}
