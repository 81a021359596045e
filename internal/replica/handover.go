package replica

import (
	"math"
	"slices"
	"time"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/reads"
)

// maxHoldDuration limits the time for which a submission waits for the next configuration. Its terminal then tries another gateway.
const maxHoldDuration = reads.ContactTimeout

// handover carries the terminals' requests across a boundary. The old Replica rejects them when it ends, and the new one until
// it is ready. The Supervisor withholds those rejections, and submits the requests again.
type handover struct {
	// submissions holds the open requests by ID, while a boundary is near.
	submissions map[uint64]gateway.Submission
	held        []heldSubmission
	// readyUntil is the end of the previous Replica's confirmations, until the present one is ready.
	readyUntil time.Time
}

type heldSubmission struct {
	gateway.Submission
	heldAt time.Time
}

// Submit implements Machine.
func (s *Supervisor) Submit(now time.Time, submission gateway.Submission) {
	s.now = now
	if s.member != nil && s.member.replica.drainNumber != 0 || now.Before(s.handover.readyUntil) || s.isDraining() {
		s.handover.submissions[submission.RequestID] = submission
	}
	needsBatch := !submission.IsObservation && !submission.IsFollowUp
	if s.member == nil || needsBatch && s.isDraining() {
		s.output.Replies = append(s.output.Replies, buildNotReadyReply(&submission))
		return
	}
	// The terminal's order can be that of a larger configuration.
	isUnknown := func(index protocol.ValidatorIndex) bool { return int(index) >= len(s.member.scope.members.Validators) }
	if slices.ContainsFunc(submission.Attestors, isUnknown) {
		submission.Attestors = slices.DeleteFunc(slices.Clone(submission.Attestors), isUnknown)
	}
	s.member.Submit(now, submission)
}

// isDraining reports whether the Replica's configuration seals no further batch, or its key is retiring.
func (s *Supervisor) isDraining() bool {
	return s.member != nil && (s.member.replica.ending != nil || s.member.replica.isRetiring() || s.member.replica.fastPath.IsDraining(s.now))
}

// expectsReadiness reports whether this validator is about to answer terminals in the next configuration.
func (s *Supervisor) expectsReadiness() bool {
	if !s.isDraining() {
		return s.member != nil && s.now.Before(s.handover.readyUntil)
	}
	ending := s.member.replica.ending
	isReady := s.isMemberReady() || ending != nil && s.now.Before(ending.readyUntil)
	return isReady && s.config.Ledger.GetGovernance().GetConfiguration(math.MaxUint64).FindIndex(s.config.Self) >= 0
}

func (s *Supervisor) holdRejections() {
	state := &s.handover
	if len(state.submissions) == 0 {
		return
	}
	s.output.Replies = slices.DeleteFunc(s.output.Replies, func(reply gateway.Reply) bool {
		submission, isRecorded := state.submissions[reply.RequestID]
		if !isRecorded || reply.IsInterim {
			return false
		}
		delete(state.submissions, reply.RequestID)
		isHeld := reply.Decline == gateway.DeclineNotReady && s.expectsReadiness()
		if isHeld {
			state.held = append(state.held, heldSubmission{submission, s.now})
		}
		return isHeld
	})
}

func (s *Supervisor) releaseSubmissions() {
	state := &s.handover
	if len(state.held) == 0 && state.readyUntil.IsZero() {
		return
	}
	isReady := s.isMemberReady() && !s.isDraining()
	if isReady {
		state.readyUntil = time.Time{}
	}
	state.held = slices.DeleteFunc(state.held, func(held heldSubmission) bool {
		switch {
		case isReady:
			s.Submit(s.now, held.Submission)
		case s.now.Sub(held.heldAt) >= maxHoldDuration || s.now.After(held.Deadline.Add(gateway.AdmissionTimeout)):
			s.output.Replies = append(s.output.Replies, buildNotReadyReply(&held.Submission))
		default:
			return false
		}
		return true
	})
}
