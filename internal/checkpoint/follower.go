package checkpoint

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// voteCostBytes is the charge for signing a vote again.
const voteCostBytes = 2 << 10

// repeatedLimits has no shared part, so the requests of other peers cannot delay a vote. Only leaders draw on it.
var repeatedLimits = peerbudget.Limits{Reserved: 256 << 10, Period: time.Second}

// verification identifies a running verification of a peer's quorum certificate.
type verification struct {
	peer  protocol.ValidatorIndex
	phase agreement.Phase
}

// announceView starts the view timer, and sends the report to the leader of each new timer view.
func (c *Coordinator) announceView(now time.Time) {
	if view := c.voter.GetTimerView(); c.report != nil && c.announcedRank <= view {
		c.voter.StartTimer(now)
		c.announcedRank = view + 1
		// In a view that a quorum certificate backs, the leader has proposed already.
		if view == 0 || view > c.voter.GetView() {
			c.sendReport(view)
		}
	}
}

// sendReport sends the report and the view-change vote to the leader of view. It returns the bytes sent.
func (c *Coordinator) sendReport(view uint32) (size int) {
	if view > 0 {
		if vote, isSigned := c.voter.SignViewChange(view); isSigned {
			c.sendVote(vote)
		}
	}
	if c.report == nil || !c.isVoting { // R13: a cosigner can have a report in its log.
		return 0
	}
	message := ReportMessage{Epoch: c.epoch, View: view, Report: c.report}
	if proofs := c.config.Lanes.GetForkProofs(); len(proofs) > 0 {
		message.ForkProofs = proofs[c.random.IntN(len(proofs)):][:1]
	}
	encoded := message.Encode()
	c.config.Actions.SendAfterSync(encoded, c.leaders.GetLeader(view)) // R4
	return len(encoded)
}

func (c *Coordinator) sendVote(vote agreement.Vote) {
	c.config.Actions.SendAfterSync(EncodeVoteMessage(c.epoch, vote, getLockRank(c.voter.GetLock())), c.leaders.GetLeader(vote.View)) // R4
}

// castVotes sends each vote of the current view once, after logging its proposal and eligible batches (R4).
func (c *Coordinator) castVotes(now time.Time) {
	view := c.voter.GetView()
	if lock := c.voter.GetLock(); lock != nil && lock.View == view {
		if c.commitRank > view {
			return
		}
		if held := c.fetchCertified(now, lock); held != nil && c.keepsFinalPayments(held, view) && c.canSignVote(agreement.PhaseCommit, view, held) {
			c.commitRank = view + 1
			c.logProposal(held)
			if vote, isSigned := c.voter.SignCommit(); isSigned {
				c.sendVote(vote)
			}
		}
		return
	}
	if held := c.viewProposal; held != nil && c.viewProposalView == view && c.prepareRank <= view && c.permitsFetch(held, view) && c.fetchBatches(now, held, held.Reporters) {
		if !c.canSignVote(agreement.PhasePrepare, view, held) || !c.acceptProvisional(held, view) || !c.keepsFinalPayments(held, view) || !c.hasApprovals(held, view) {
			return
		}
		c.prepareRank = view + 1
		c.logProposal(held)
		if vote, isSigned := c.voter.SignPrepare(view, held.Hash); isSigned {
			c.sendVote(vote)
		}
	}
}

// handleVoteRequest repeats a report or vote that a leader lacks, or asks the leader for its precondition.
func (c *Coordinator) handleVoteRequest(now time.Time, from protocol.ValidatorIndex, reader *wire.Reader) {
	view, phase := readView(reader), agreement.Phase(reader.ReadInt(int(agreement.PhaseCommit)))
	c.repeatedBytes.Renew(now)
	if reader.Finish() != nil || (!c.isVoting && !c.config.Reviewer.IsCosigning()) || c.certificate != nil || from != c.leaders.GetLeader(view) ||
		view < c.voter.GetView() || !c.isInWindow(view) || c.repeatedBytes.GetAvailable(from) == 0 {
		return
	}
	size := 0
	switch {
	case phase == agreement.PhaseViewChange:
		size = c.sendReport(view)
	case phase == agreement.PhasePrepare && !c.isEnvelopeSeen[view]:
		c.config.Actions.Send(wire.NewMessage(KindEnvelopeRequest, c.epoch, uint64(view)), from)
	case phase == agreement.PhaseCommit && getLockRank(c.voter.GetLock()) <= view:
		c.config.Actions.Send(wire.NewMessage(KindLockRequest, c.epoch, uint64(view)), from)
	default:
		c.prepareRank, c.commitRank = 0, 0
		c.castVotes(now)
	}
	c.repeatedBytes.Charge(from, size+voteCostBytes)
}

// handleEnvelope verifies the first envelope of a view from its leader.
func (c *Coordinator) handleEnvelope(from protocol.ValidatorIndex, encoded []byte) {
	reader := wire.NewReader(encoded)
	view := readView(&reader)
	if reader.HasFailed() || c.certificate != nil || from != c.leaders.GetLeader(view) ||
		view < c.voter.GetView() || !c.isInWindow(view) || c.isEnvelopeSeen[view] {
		return
	}
	c.isEnvelopeSeen[view], c.firstEnvelopeAt = true, cmp.Or(c.firstEnvelopeAt, c.tickedAt)
	indexProposal := c.config.Reviewer.PrepareAudit()
	c.startJob(func() protocol.Completion {
		envelope, proposal := c.verifyEnvelope(encoded)
		if proposal == nil {
			return func(time.Time) { c.faultyPeers.AddPeer(from) }
		}
		storeIndex := indexProposal(proposal)
		return func(now time.Time) {
			storeIndex(now)
			if envelope.Lock != nil {
				c.voter.ObserveLock(now, envelope.Lock)
			}
			c.acceptProposal(now, view, proposal)
		}
	})
}

// verifyEnvelope runs in a job. It returns a nil proposal if the envelope is invalid.
func (c *Coordinator) verifyEnvelope(encoded []byte) (*Envelope, *Proposal) {
	envelope, err := DecodeEnvelope(encoded)
	if err != nil {
		return nil, nil
	}
	// R9: a view is entered only if the timers of a quorum have reached it.
	if change := envelope.ViewChange; envelope.View > 0 &&
		(change == nil || change.View != envelope.View || !c.verifyQuorum(agreement.PhaseViewChange, change)) {
		return nil, nil
	}
	if lock := envelope.Lock; lock != nil && (lock.View >= envelope.View || !c.verifyQuorum(agreement.PhasePrepare, lock)) {
		return nil, nil
	}
	proposal, err := c.verifyEnvelopeProposal(envelope)
	if err != nil || proposal.countProvisionalPayments() > getMaxProvisionalPayments(c.config.Members, envelope.View) {
		return nil, nil
	}
	return envelope, proposal
}

// verifyEnvelopeProposal requires that any lock of envelope is verified. A lock on the proposal shows that honest validators
// have verified it. They can have had the batch rules of an earlier release, and R9 then permits no other proposal.
func (c *Coordinator) verifyEnvelopeProposal(envelope *Envelope) (*Proposal, error) {
	config := &c.config
	if envelope.Lock != nil && envelope.Lock.ProposalHash == ComputeProposalHash(config.Members.NetworkID, envelope.Proposal) {
		return DecodeProposal(config.Members, config.Cache, envelope.Proposal)
	}
	return VerifyProposal(config.Members, config.Keyring, config.Cache, config.Previous, config.CaptureGrace, config.Keys, envelope.Proposal)
}

// verifyQuorum runs in a job. It reports whether certificate is a quorum of votes of phase for this checkpoint.
func (c *Coordinator) verifyQuorum(phase agreement.Phase, certificate *agreement.Certificate) bool {
	members := c.config.Members
	return certificate.Epoch == c.epoch && certificate.PreviousRoot == c.root && protocol.Memoize(c.config.Cache, "checkpoint/quorum",
		func() protocol.Hash { return sha256.Sum256(append(certificate.Encode(), byte(phase))) },
		func() bool {
			return certificate.VerifyPhase(members.NetworkID, phase, members.Parameters.Quorum, c.config.Keyring) == nil
		})
}

// acceptProposal enters view, whose valid proposal is given, unless a later view has begun.
func (c *Coordinator) acceptProposal(now time.Time, view uint32, proposal *Proposal) {
	held := c.holdings.addProposal(proposal, view)
	if view >= c.voter.GetView() {
		if c.viewProposal == nil || view > c.viewProposalView {
			c.proposedViewCount++
			c.proposedAt = now
		}
		c.voter.EnterView(now, view)
		c.voter.RecordProposal(view)
		c.viewProposal, c.viewProposalView, c.isEnvelopeSeen[view] = held, view, true
		c.holdings.suggestPeer(c.leaders.GetLeader(view))
		maps.DeleteFunc(c.isEnvelopeSeen, func(seenView uint32, _ bool) bool { return seenView < view })
	}
}

// handleLockReply accepts a lock from its leader, or from a validator that this leader asked for it.
func (c *Coordinator) handleLockReply(from protocol.ValidatorIndex, payload []byte) {
	reader := wire.NewReader(payload)
	view := readView(&reader)
	if (from == c.leaders.GetLeader(view) && c.isInWindow(view)) || c.pool.isLockRequested[from] {
		delete(c.pool.isLockRequested, from)
		c.handleQuorumCertificate(from, agreement.PhasePrepare, view, reader.ReadRemaining())
	}
}

// handleQuorumCertificate verifies a lock or a certificate of view, one per peer and phase at a time.
func (c *Coordinator) handleQuorumCertificate(from protocol.ValidatorIndex, phase agreement.Phase, view uint32, encoded []byte) {
	key, isObsolete := verification{from, phase}, phase == agreement.PhasePrepare && view < getLockRank(c.voter.GetLock())
	if c.certificate != nil || isObsolete || c.isVerifying[key] || len(encoded) > agreement.GetMaxCertificateSize(len(c.config.Members.Validators)) {
		return
	}
	c.isVerifying[key] = true
	c.startJob(func() protocol.Completion {
		certificate := protocol.Memoize(c.config.Cache, "checkpoint/certificate", func() protocol.Hash { return sha256.Sum256(encoded) },
			func() *agreement.Certificate {
				certificate, _ := agreement.DecodeCertificate(encoded) // nil on error
				return certificate
			})
		isValid := certificate != nil && certificate.View == view && c.verifyQuorum(phase, certificate)
		return func(now time.Time) {
			delete(c.isVerifying, key)
			switch {
			case !isValid:
				c.faultyPeers.AddPeer(from)
			case phase == agreement.PhaseCommit:
				c.HandleCertificate(now, from, certificate)
			default:
				c.holdings.suggestPeer(from)
				c.acceptLock(now, certificate)
			}
		}
	})
}

// GetLockTime returns the arrival time of the lock of the timer view, or zero without one.
func (c *Coordinator) GetLockTime() time.Time {
	if getLockRank(c.voter.GetLock()) <= c.voter.GetTimerView() {
		return time.Time{}
	}
	return c.lockedAt
}

// acceptLock adopts a verified prepare certificate.
func (c *Coordinator) acceptLock(now time.Time, lock *agreement.Certificate) {
	if lock.View >= getLockRank(c.voter.GetLock()) {
		c.lockedAt = now
	}
	c.voter.ObserveLock(now, lock)
	c.holdings.dropSuperseded(c.voter.GetLock())
}
