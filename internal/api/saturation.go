package api

import (
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/gateway"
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
	// hasRejected tells that a submission has got errSaturated since the last tick.
	hasRejected atomic.Bool
	// hasBacklog is the result of the last tick, and recentCount the number of submissions since then.
	hasBacklog  atomic.Bool
	recentCount atomic.Int64
	unreadyAt   atomic.Pointer[time.Time] // when a submission last found the validator not ready

	// admittedRate is admittedCount per second of the last period if that had a decline for the processors, and otherwise 0.
	admittedRate, admittedCount atomic.Int64
	hasDeclined                 atomic.Bool
	periodStartedAt             time.Time
}

// RecordTick tells the server whether the voting path had a backlog at a tick. Calls must not overlap.
func (s *Server) RecordTick(now time.Time, hasBacklog bool) {
	observed := &s.saturation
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

// recordSubmission is called for each submission, before the throttle.
func (s *Server) recordSubmission() {
	s.saturation.recentCount.Add(1)
	if !s.config.Backend.IsReady() {
		s.saturation.unreadyAt.Store(new(time.Now()))
	}
}

// queueSubmission is Backend.Submit with the backlog of the last tick.
func (s *Server) queueSubmission(submission gateway.Submission) bool {
	submission.HasBacklog = s.saturation.hasBacklog.Load()
	return s.config.Backend.Submit(submission)
}

// recordResult takes the failure, or nil, of a submission that the throttle of connection has passed. connection can be nil.
func (s *Server) recordResult(connection *bufferedConnection, failure *problem) {
	switch {
	case failure == nil:
		s.saturation.admittedCount.Add(1)
	case failure == errSaturated || s.saturation.hasBacklog.Load():
		if failure == errSaturated {
			s.saturation.hasDeclined.Store(true)
		}
		if connection != nil {
			connection.throttle.recordDecline()
		}
	}
}

// chooseDecline returns the answer to a reply with a decline.
func (s *Server) chooseDecline(reply *gateway.Reply) *problem {
	if reply.Overload == gateway.OverloadProcessors {
		return s.chooseRejection()
	}
	return newDeclineProblem(reply.Decline)
}

// chooseRejection returns the answer to a submission for which the processors have no time.
func (s *Server) chooseRejection() *problem {
	// Requests that queued during an outage say nothing about the load, and errSaturated makes SDKs avoid all gateways.
	if unreadyAt := s.saturation.unreadyAt.Load(); unreadyAt != nil && time.Since(*unreadyAt) < outageBacklogTime {
		return errNotReady
	}
	s.saturation.hasRejected.Store(true)
	return errSaturated
}
