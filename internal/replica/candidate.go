package replica

import (
	"fmt"
	"time"

	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/reads"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/wire"
)

// R13 and R20. A candidate declares itself ready only if it can vote from its boundary on. So it first needs progress replies
// from a quorum of the members. They show that it reaches them, and that its seat had not begun at this start.
// Its disk then lacks no vote that can bind it, so it clears a stale mark.

// candidateQueryInterval is the time between two requests to a member whose reply does not count yet.
const candidateQueryInterval = time.Second

// candidateCheck belongs to one observer, and so to one configuration.
type candidateCheck struct {
	// highestNumbers holds the highest certificate in the first reply of each member to the observer's nonce.
	highestNumbers map[protocol.ValidatorIndex]uint64
	queriedAt      time.Time
}

func (c *candidateCheck) recordReply(from protocol.ValidatorIndex, highestNumber uint64) {
	if _, hasReplied := c.highestNumbers[from]; !hasReplied {
		c.highestNumbers[from] = highestNumber
	}
}

// findCandidate returns the ledger's candidate with this peer ID, if the ledger has the observer's configuration.
func (s *Supervisor) findCandidate() *governance.Candidate {
	state := s.config.Ledger.GetGovernance()
	if state.Current.Number != s.observer.members.Number {
		return nil
	}
	return state.FindCandidate(s.config.Self)
}

// findUnconfirmedCandidate returns the result of findCandidate, unless that is ready and has no stale mark.
func (s *Supervisor) findUnconfirmedCandidate() *governance.Candidate {
	candidate := s.findCandidate()
	if candidate == nil || candidate.ReadySince != 0 && !s.config.IsStale {
		return nil
	}
	return candidate
}

// countCandidateReplies counts the members whose number the ledger has reached, and whose reply precedes any boundary as in the normal path.
func (s *Supervisor) countCandidateReplies() (count int) {
	header := s.config.Ledger.GetHeader()
	for _, number := range s.observer.check.highestNumbers {
		if number <= header.Number && (header.BoundaryNumber == 0 || number+recovery.BindingEpochCount <= header.BoundaryNumber) {
			count++
		}
	}
	return count
}

func (s *Supervisor) isCandidateConfirmed() bool {
	return s.countCandidateReplies() >= s.observer.members.Parameters.Quorum && s.config.Ledger.GetHeader().Number >= s.config.FirstStampNumber // R19
}

func (s *Supervisor) tickCandidate() {
	o := s.observer
	switch {
	case s.isApplying() || s.findCandidate() == nil:
	case !s.isCandidateConfirmed():
		s.queryMembers()
	case s.config.IsStale:
		o.isApplying = true // No Replica starts until the write has ended.
		store := s.config.Store
		o.actions.StartJob(protocol.JobCheckpoint, func() protocol.Completion {
			err := store.SetStale(false)
			return func(now time.Time) {
				if err != nil {
					s.output.Fatal = fmt.Errorf("clear the stale mark of a candidate: %w", err)
					return
				}
				config := &s.config
				config.IsStale, config.MissingVoteEpoch, config.FirstStampNumber, config.RecoveredNumber = false, 0, 0, config.Ledger.GetHeader().Number
				s.now, o.isApplying = now, false
			}
		})
	default:
		s.config.isConfirmedCandidate = true // That holds for a start after the declaration too.
	}
}

func (s *Supervisor) queryMembers() {
	o := s.observer
	if s.now.Sub(o.check.queriedAt) < candidateQueryInterval {
		return
	}
	o.check.queriedAt = s.now
	var targets []protocol.ValidatorIndex
	for index := range protocol.ValidatorIndex(len(o.members.Validators)) {
		if _, hasReplied := o.check.highestNumbers[index]; !hasReplied {
			targets = append(targets, index)
		}
	}
	if len(targets) > 0 {
		o.actions.Send(wire.NewMessage(wire.KindProgressRequest, o.nonce), targets...)
	}
}

// declareReady runs after each checkpoint of an observer.
func (s *Supervisor) declareReady() {
	candidate, number := s.findUnconfirmedCandidate(), s.config.Ledger.GetHeader().Number
	if candidate == nil || s.config.IsStale || !s.isCandidateConfirmed() || number+reads.MaxCertificateLag < s.observer.downloader.GetHighestNumber() {
		return
	}
	operation := governance.Operation{Kind: governance.KindReady, SeatID: candidate.SeatID, Counter: candidate.AdmittedAt, LastEpoch: number + pooledEpochCount}
	s.AddOperation(operation.SignAndEncode(s.config.Genesis.NetworkID, s.config.SignOperation))
}

// describeCandidateWait returns "" unless this validator is a candidate that could not vote at its boundary.
func (s *Supervisor) describeCandidateWait() string {
	switch quorum := s.observer.members.Parameters.Quorum; {
	case s.findUnconfirmedCandidate() == nil:
		return ""
	case s.countCandidateReplies() < quorum:
		return fmt.Sprintf("this validator is admitted, and has %d of the %d replies of members that it needs before it takes its seat", s.countCandidateReplies(), quorum)
	case s.config.IsStale:
		return fmt.Sprintf("this validator is admitted, and clears its stale mark after checkpoint %d", max(s.config.FirstStampNumber, s.config.Ledger.GetHeader().Number))
	default:
		return ""
	}
}
