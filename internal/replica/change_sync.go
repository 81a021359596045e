package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"voltra.dev/voltra/internal/egress"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/internal/wire"
)

// A scoped message of an earlier configuration is answered by a notice with the sender's latest number.
// The receiver then requests one membership.Change after another, and verifies each against the previous one (R20).
const (
	// changePullDelay lets a Replica get its boundary from the leader first.
	changePullDelay    = 300 * time.Millisecond
	changePullInterval = 500 * time.Millisecond
	// networkChangeBytesPerSecond is what all validators together serve.
	networkChangeBytesPerSecond = 128 << 20
	// maxEarlyMessages is the number of scoped messages of the next configuration that are kept for each peer.
	maxEarlyMessages, maxEarlyMessageBytes = 8, 256
)

type changeSync struct {
	// claimants have named a later configuration since claimedAt. isClaimant marks them, and isAwaited those that were asked.
	claimants             []membership.PeerID
	isClaimant, isAwaited map[membership.PeerID]bool
	claimedAt, pulledAt   time.Time
	earlyMessages         map[membership.PeerID][][]byte
	// requests is nil before the first one.
	requests *egress.Queue[uint64]
	// contradictingPeers have sent a successor of configuration comparedNumber that the ledger contradicts.
	contradictingPeers map[membership.PeerID]bool
	comparedNumber     uint64
}

// handleOtherScope reports whether message is of this series, and is to be processed.
func (s *Supervisor) handleOtherScope(from membership.PeerID, number uint64, message []byte) (isAccepted bool) {
	ownNumber := s.scope.members.Number
	if s.hasConflict() {
		return false
	}
	if number < ownNumber {
		s.output.Send(wire.NewMessage(wire.KindChangeNotice, ownNumber), from)
		return number >= s.scope.series.Number && (GetMessageKind(message) != wire.KindCertificateRequest || s.canVerifyHighest(number))
	}
	if s.recordClaimant(from); number == ownNumber+1 && s.isHandoverPending() {
		return true
	}
	if number == ownNumber+1 && len(message) <= maxEarlyMessageBytes {
		early := append(s.changes.earlyMessages[from], message)
		s.changes.earlyMessages[from] = early[max(0, len(early)-maxEarlyMessages):]
	}
	return false
}

// canVerifyHighest reports whether the keys of the earlier configuration number have signed this validator's highest certificate.
func (s *Supervisor) canVerifyHighest(number uint64) bool {
	return s.observer == nil && number+1 == s.scope.members.Number && s.member.replica.downloader.GetHighestNumber() < s.scope.members.FirstEpoch
}

func (c *changeSync) clearClaims() {
	c.claimants = nil
	clear(c.isClaimant)
}

// replayEarlyMessages gives a new Replica the leases and reservations of the peers that have passed the boundary first.
func (s *Supervisor) replayEarlyMessages() {
	early := s.changes.earlyMessages
	s.changes.earlyMessages = map[membership.PeerID][][]byte{}
	for _, from := range slices.Sorted(maps.Keys(early)) {
		for _, message := range early[from] {
			s.HandleMessage(s.now, from, message)
		}
	}
	s.changes.clearClaims()
}

func (s *Supervisor) recordClaimant(peerID membership.PeerID) {
	state := &s.changes
	if len(state.claimants) == 0 {
		state.claimedAt = s.now
	}
	if !state.isClaimant[peerID] && !state.contradictingPeers[peerID] {
		state.claimants, state.isClaimant[peerID] = append(state.claimants, peerID), true
	}
}

func (s *Supervisor) handleChangeMessage(from membership.PeerID, message []byte) {
	kind, reader, state := wire.Kind(message[0]), wire.NewReader(message[1:]), &s.changes
	switch number, ownNumber := reader.ReadUvarint(), s.scope.members.Number; {
	case s.hasConflict(): // Its changes can be of another history.
	case kind == wire.KindChangeNotice && number > ownNumber:
		s.recordClaimant(from)
	case kind == wire.KindChange && number == ownNumber+1 && state.isAwaited[from]:
		delete(state.isAwaited, from)
		s.verifyChange(from, reader.ReadRemaining())
	case kind == wire.KindChangeRequest && number > 0 && number <= ownNumber:
		if state.requests == nil {
			quota := egress.SharedQuota{BytesPerSecond: egress.DivideNetworkQuota(networkChangeBytesPerSecond, len(s.scope.members.Validators)), BurstBytes: egress.MaxBurstBytes}
			state.requests = egress.NewQueue[uint64](s.config.Egress, egress.QueueLimits{
				Class: egress.ClassCatchUp, SharedQuota: quota, RequestBytes: 32 << 10, MaxPeerRequests: 1, Lifetime: 2 * changePullInterval,
			})
		}
		state.requests.AddRequest(s.now, from, number, 0)
		s.serveChange()
	}
}

func (s *Supervisor) serveChange() {
	requests := s.changes.requests
	peerID, number, isFound := requests.TakeRequest(s.now)
	if !isFound {
		return
	}
	change := s.config.Membership.GetChange(number)
	s.output.StartJob(protocol.JobService, func() protocol.Completion {
		message := append(wire.NewMessage(wire.KindChange, number), change.Encode()...)
		return func(now time.Time) {
			requests.ChargeAnswer(now, len(message))
			s.output.Send(message, peerID)
		}
	})
}

// holdsHandoverCertificate reports whether the Replica will store the next change with its checkpoint, after the usual delay.
func (s *Supervisor) holdsHandoverCertificate() bool {
	running := s.member.replica
	return s.isHandoverPending() && running.header.Number+1 == running.header.BoundaryNumber && running.downloader.GetNextBundle() != nil
}

func (s *Supervisor) tickChanges() {
	state := &s.changes
	if s.compareStoredChange(); s.hasConflict() {
		return
	}
	if state.requests != nil {
		s.serveChange()
	}
	isDelayed := s.observer == nil && (s.isApplying() || s.now.Sub(state.claimedAt) < changePullDelay || s.holdsHandoverCertificate())
	if len(state.claimants) == 0 || isDelayed || s.now.Sub(state.pulledAt) < changePullInterval {
		return
	}
	position := s.random.IntN(len(state.claimants))
	s.requestChange(state.claimants[position])
	delete(state.isClaimant, state.claimants[position])
	state.claimants = slices.Delete(state.claimants, position, position+1)
}

func (s *Supervisor) requestChange(peerID membership.PeerID) {
	s.changes.isAwaited[peerID], s.changes.pulledAt = true, s.now
	s.output.Send(wire.NewMessage(wire.KindChangeRequest, s.config.Membership.GetLatest().Number+1), peerID)
}

// verifyChange appends a valid change to the history unless the ledger contradicts it, and asks its sender for the next one.
func (s *Supervisor) verifyChange(from membership.PeerID, encoded []byte) {
	config, previous := s.config, s.scope.members
	appliedNumber, isLedgerInPrevious := config.Ledger.GetHeader().Number, config.Ledger.GetGovernance().Current.Number == previous.Number
	s.output.StartJob(protocol.JobCheckpoint, func() protocol.Completion {
		change, err := membership.DecodeChange(previous.NetworkID, encoded)
		if err != nil || receipt.VerifyChange(previous, config.GetKeyring(previous), change) != nil {
			return nil
		}
		if isLedgerInPrevious && isBoundaryPassed(appliedNumber, change) {
			return func(time.Time) { s.recordContradiction(from, change) }
		}
		err = config.Membership.AppendChange(change, config.SaveChange)
		return func(now time.Time) {
			s.now, s.output.Fatal = now, cmp.Or(s.output.Fatal, err)
			s.requestChange(from)
		}
	})
}
