package checkpoint

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/broadcast"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const (
	// lingerDuration is the wait for more reports and view-change votes after a quorum has arrived.
	lingerDuration = 30 * time.Millisecond
	// lockRequestPeerCount is the number of validators asked at once to prove a claimed lock.
	lockRequestPeerCount = 4
)

// leadership is the state of a view that this validator leads. The view passes through
// agreement.PhaseViewChange (which also collects reports), PhasePrepare and PhaseCommit.
type leadership struct {
	view       uint32
	phase      agreement.Phase
	collectors [agreement.PhaseCount]*agreement.Collector
	// nextRequestTime is when the validators that have not answered in phase are asked; zero until the view begins.
	nextRequestTime time.Time

	viewChange     *agreement.Certificate
	viewChangeTime time.Time
	lockClaims     []lockClaim // at most one per validator
	lockFetch      fetchState

	candidateState

	proposal    *Proposal
	envelope    []byte // in the write-ahead log once it is set
	isPublished bool
}

// lockClaim is a validator's unproven statement that it holds a lock.
type lockClaim struct {
	validator protocol.ValidatorIndex
	lockRank  uint32
}

// canLead reports whether this validator leads view, and view is the current view or close to the timer view.
// Votes are valid until a later view is entered, so no timeout of its own stops the leader of the current view.
func (c *Coordinator) canLead(view uint32) bool {
	currentView, timerView := c.voter.GetView(), c.voter.GetTimerView()
	isNearTimer := view > currentView && view+1 >= timerView && view <= timerView+1
	return c.certificate == nil && c.leaders.GetLeader(view) == c.config.Self && (view == currentView || isNearTimer)
}

func (c *Coordinator) findLeadership(view uint32) *leadership {
	for _, lead := range c.leaderships {
		if lead.view == view {
			return lead
		}
	}
	return nil
}

func (c *Coordinator) openLeadership(view uint32) *leadership {
	lead := c.findLeadership(view)
	if lead == nil {
		lead = &leadership{view: view}
		lead.collectors[agreement.PhaseViewChange] = c.newCollector(agreement.PhaseViewChange, view, protocol.Hash{})
		c.leaderships = append(c.leaderships, lead)
	}
	return lead
}

func (c *Coordinator) newCollector(phase agreement.Phase, view uint32, proposalHash protocol.Hash) *agreement.Collector {
	subject := agreement.Certificate{Epoch: c.epoch, View: view, PreviousRoot: c.root, ProposalHash: proposalHash}
	return agreement.NewCollector(c.config.Members.NetworkID, phase, subject, c.config.Members.Parameters.Quorum)
}

func (c *Coordinator) advanceLeaderships(now time.Time) {
	c.leaderships = slices.DeleteFunc(c.leaderships, func(lead *leadership) bool { return !c.canLead(lead.view) })
	if view := c.voter.GetTimerView(); c.report != nil && c.canLead(view) {
		c.openLeadership(view)
	}
	for _, lead := range c.leaderships {
		switch {
		case lead.envelope == nil && c.isEarlierViewProgressing(now, lead.view):
		case lead.envelope == nil:
			c.chooseProposal(now, lead)
		case !lead.isPublished:
			c.publishEnvelope(now, lead)
		}
		c.requestMissingVotes(now, lead)
	}
}

// requestMissingVotes asks the validators that have not answered in the current phase, once per retry interval.
func (c *Coordinator) requestMissingVotes(now time.Time, lead *leadership) {
	if (lead.phase == agreement.PhaseViewChange && (c.report == nil || lead.view > c.voter.GetTimerView())) || now.Before(lead.nextRequestTime) {
		return
	}
	isFirstCall := lead.nextRequestTime.IsZero()
	lead.nextRequestTime = now.Add(c.retryInterval)
	if isFirstCall {
		return
	}
	var missing []protocol.ValidatorIndex
	for index := range c.config.Members.Validators {
		validator := protocol.ValidatorIndex(index)
		hasAnswered := lead.collectors[lead.phase].HasVoted(validator)
		if lead.phase == agreement.PhaseViewChange {
			hasAnswered = (hasAnswered || lead.view == 0) && c.pool.hasReported[validator]
		}
		if !hasAnswered && !c.faultyPeers.HasPeer(validator) {
			missing = append(missing, validator)
		}
	}
	if len(missing) > 0 {
		c.config.Actions.Send(wire.NewMessage(KindVoteRequest, c.epoch, uint64(lead.view), uint64(lead.phase)), missing...)
	}
}

func (c *Coordinator) handleVote(now time.Time, from protocol.ValidatorIndex, reader *wire.Reader) {
	view, phase, lockRank := readView(reader), agreement.Phase(reader.ReadInt(int(agreement.PhaseCommit))), readView(reader)
	var signature payment.Signature
	reader.ReadInto(signature[:])
	if reader.Finish() != nil || !c.isVoting || !c.canLead(view) {
		return
	}
	lead := c.openLeadership(view)
	collector := lead.collectors[phase]
	if collector == nil || collector.HasVoted(from) {
		return
	}
	collector.AddVote(from, signature)
	if phase == agreement.PhaseViewChange && lockRank > 0 && lockRank <= view {
		lead.lockClaims = append(lead.lockClaims, lockClaim{from, lockRank})
	}
	c.verifyVotes(lead, phase)
	if phase == agreement.PhaseViewChange && collector.CountVotes() == len(c.config.Members.Validators) {
		c.advanceState(now)
	}
}

func (c *Coordinator) verifyVotes(lead *leadership, phase agreement.Phase) {
	collector := lead.collectors[phase]
	votes := collector.TakeUnverified()
	if votes == nil {
		return
	}
	c.startJob(func() protocol.Completion {
		valid, invalid := agreement.PartitionValid(c.config.Keyring, votes)
		return func(now time.Time) {
			c.markFaulty(invalid)
			if certificate := collector.AddVerified(valid); certificate == nil {
				c.verifyVotes(lead, phase)
			} else if c.certificate == nil {
				c.completePhase(now, lead, phase, certificate.Aggregate(c.config.Members.NetworkID, phase, c.config.Keyring))
			}
		}
	})
}

func (c *Coordinator) markFaulty(validators []protocol.ValidatorIndex) {
	for _, validator := range validators {
		c.faultyPeers.AddPeer(validator)
	}
}

func (c *Coordinator) completePhase(now time.Time, lead *leadership, phase agreement.Phase, certificate *agreement.Certificate) {
	switch phase {
	case agreement.PhaseViewChange:
		lead.viewChange, lead.viewChangeTime = certificate, now
	case agreement.PhasePrepare:
		lead.phase, lead.nextRequestTime = agreement.PhaseCommit, time.Time{}
		c.broadcastCertificate(TopicLock, certificate)
		c.acceptLock(now, certificate)
	case agreement.PhaseCommit:
		c.broadcastCertificate(TopicCertificate, certificate)
		c.HandleCertificate(now, c.config.Self, certificate)
	}
}

// broadcastCertificate needs no sync: every vote in a certificate was durable before it was sent.
func (c *Coordinator) broadcastCertificate(topicKind uint8, certificate *agreement.Certificate) {
	c.broadcastPayload(topicKind, certificate.View, certificate.Encode(), &c.config.Actions.Messages)
}

// broadcastPayload encodes payload in a job, and appends the messages to queue. Each view adds
// parity, because too little can be what failed the earlier ones.
func (c *Coordinator) broadcastPayload(topicKind uint8, view uint32, payload []byte, queue *[]protocol.Message) {
	const sharePerView = 0.05
	silentShare := c.config.Sample.GetSilentShare() + sharePerView*float64(view)
	if c.config.Sample.IsOutageStarting() {
		silentShare = 1
	}
	c.startJob(func() protocol.Completion {
		messages := c.config.EncodeBroadcast(broadcast.Topic{Kind: topicKind, Epoch: c.epoch, Index: view}, payload, silentShare)
		return func(time.Time) { *queue = append(*queue, messages...) }
	})
}

// chooseProposal proposes the proposal of the highest lock, or else builds a new one (R9).
func (c *Coordinator) chooseProposal(now time.Time, lead *leadership) {
	if lead.view > 0 && (lead.viewChange == nil || c.awaitHigherLock(now, lead)) {
		return
	}
	if lock := c.voter.GetLock(); lock == nil {
		c.buildProposal(now, lead)
	} else if held := c.fetchProposal(now, lock); held != nil && lock.View < lead.view {
		c.publishProposal(now, lead, held.Proposal, lock)
	}
}

// awaitHigherLock reports whether the leader still waits for late view-change votes or for proof of a claimed lock.
// Both waits are fractions of the view's timeout, so false claims delay a view but cannot fail it.
func (c *Coordinator) awaitHigherLock(now time.Time, lead *leadership) bool {
	if getLockRank(c.voter.GetLock()) == lead.view { // No earlier view has a higher lock.
		return false
	}
	var claimants []protocol.ValidatorIndex
	for _, claim := range lead.lockClaims {
		if claim.lockRank > getLockRank(c.voter.GetLock()) && !c.faultyPeers.HasPeer(claim.validator) {
			claimants = append(claimants, claim.validator)
		}
	}
	elapsed, timeout := now.Sub(lead.viewChangeTime), c.voter.GetTimeout(lead.view)
	if len(claimants) == 0 || elapsed >= timeout/3 {
		// A lock is unlikely without a known proposal. If a faulty leader has hidden one, it costs only the scheduled views.
		isLockUnlikely := c.proposedViewCount == 0 && lead.view < scheduledLeaderCount
		return !isLockUnlikely && elapsed < timeout/16 && lead.collectors[agreement.PhaseViewChange].CountVotes() < len(c.config.Members.Validators)
	}
	if len(c.isVerifying) == 0 && lead.lockFetch.beginAttempt(now, c.retryInterval/2) > 0 {
		if c.pool.isLockRequested == nil {
			c.pool.isLockRequested = map[protocol.ValidatorIndex]bool{}
		}
		peers := c.choosePeers(claimants, lockRequestPeerCount)
		for _, peer := range peers {
			c.pool.isLockRequested[peer] = true
		}
		c.config.Actions.Send(wire.NewMessage(KindLockRequest, c.epoch, uint64(getLockRank(c.voter.GetLock()))), peers...)
	}
	return true
}

// publishProposal logs and publishes the only envelope of the view.
func (c *Coordinator) publishProposal(now time.Time, lead *leadership, proposal *Proposal, lock *agreement.Certificate) {
	envelope := Envelope{View: lead.view, ViewChange: lead.viewChange, Lock: lock, Proposal: proposal.Encoded}
	record := append([]byte{envelopeRecordVersion}, envelope.Encode()...)
	c.config.Actions.AppendRecord(c.epoch, recordEnvelope, record)
	c.holdings.isLogged[proposal.Hash] = true
	lead.proposal, lead.envelope = proposal, record[1:]
	c.publishEnvelope(now, lead)
}

func (c *Coordinator) restoreEnvelope(encoded []byte) error {
	envelope, err := DecodeEnvelope(encoded)
	if err != nil {
		return err
	}
	held, err := c.restoreProposal(envelope.Proposal)
	if err != nil {
		return err
	}
	c.leaderships = nil
	lead := c.openLeadership(envelope.View)
	lead.proposal, lead.envelope = held.Proposal, encoded
	return nil
}

// publishEnvelope broadcasts the logged envelope, also again after a restart, and starts to collect votes.
func (c *Coordinator) publishEnvelope(now time.Time, lead *leadership) {
	c.acceptProposal(now, lead.view, lead.proposal)
	if !c.voter.BeginProposal(lead.view, lead.proposal.Hash) {
		return
	}
	lead.isPublished, lead.phase, lead.nextRequestTime = true, agreement.PhasePrepare, time.Time{}
	for _, phase := range [...]agreement.Phase{agreement.PhasePrepare, agreement.PhaseCommit} {
		lead.collectors[phase] = c.newCollector(phase, lead.view, lead.proposal.Hash)
	}
	// After a restart the lock can exist already, and its holders send only commit votes.
	if lock := c.voter.GetLock(); lock != nil && lock.View == lead.view {
		lead.phase = agreement.PhaseCommit
	}
	c.broadcastPayload(TopicEnvelope, lead.view, lead.envelope, &c.config.Actions.SyncedMessages) // R4
}
