package recovery

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// R13. A disk with an open test can be an image. Where n+f is even, quorum-1 others share an honest member with every quorum.
// So its validator can still *cosign*: it signs a checkpoint vote that quorum-1 voting validators have signed since its start.
// It signs no report and sends no claim. That forms the three checkpoints of its normal path.
// A disk that has passed cosigns too, because liars that complete a quorum now and then postpone its stalled path.
// A validator that can be a recent image states no vote to it, so it completes no quorum of such images.
//
//	signed votes request: epoch, nonce
//	signed votes:         epoch, nonce, view, the hashes of the prepare vote and the commit vote, or zero
//	earlier reply record: the tested checkpoint, validator index, last reserved epoch, uncertain epoch
const signedVotesInterval = 100 * time.Millisecond

type cosigningState struct {
	isStarted bool
	// lastEpoch is the last that this disk can have cosigned. With an open test, that is the last that it has reserved.
	lastEpoch uint64
	// earlierReplies holds each validator's last reply before it was sent a reservation, which hides any lost one.
	earlierReplies map[protocol.ValidatorIndex]earlierReply
	signedVotes    map[protocol.ValidatorIndex]checkpoint.SignedVotes
	requestedAt    time.Time
}

type earlierReply struct{ reservedEpoch, uncertainEpoch, recordEpoch uint64 }

func newCosigningState() cosigningState {
	return cosigningState{earlierReplies: map[protocol.ValidatorIndex]earlierReply{}, signedVotes: map[protocol.ValidatorIndex]checkpoint.SignedVotes{}}
}

func (m *Machine) isCosigning() bool { return m.cosigning.isStarted && !m.isStale() && !m.isVoting() }

// canStartCosigning reports whether the network has stalled with enough voting validators. The open test, or its end, is durable by then.
func (m *Machine) canStartCosigning(now time.Time) bool {
	parameters := m.parameters
	if !checkpoint.PermitsCosigning(parameters) || m.reservations.long.isEnabled || m.isStale() ||
		m.getAppliedNumber() < m.getHighestNumber() || m.counts.votingCount < parameters.Quorum-1 {
		return false
	}
	if m.isTestOpen() {
		return m.reservations.saved.hasOpenTestOnDisk && m.isCertificateOverdue(now)
	}
	return !m.reservations.saved.canRestoreOpenTest() && !m.config.IsVouched && !m.hasLostVotes() && m.isCheckpointLate(now)
}

// isCheckpointLate reports whether the applied checkpoint is older than in a healthy network. Its time shows that right after a start.
func (m *Machine) isCheckpointLate(now time.Time) bool {
	return max(now.Sub(m.env.GetHighestCertificate().ReceivedAt), now.Sub(time.UnixMilli(int64(m.env.GetHeader().TimeMillis)))) >= m.env.GetEpochInterval()*3/2
}

func (m *Machine) tickCosigning(now time.Time) {
	state := &m.cosigning
	// With another follower, a quorum can be honest after the stalled path while the quorum-1 voters are not.
	// A faulty one could then pace the cosigned checkpoints, each of which postpones that path. Among a quorum of voters, it can do so anyway.
	if m.hasPassed() && m.counts.currentFollowerCount > 0 && m.counts.votingCount < m.parameters.Quorum {
		state.isStarted = false
		return
	}
	if !m.isCosigning() {
		if !m.canStartCosigning(now) {
			return
		}
		if state.isStarted = true; m.isTestOpen() {
			// A lost run can have sent a table for the checkpoint above the highest one of the replies.
			m.reservations.fenceNumber = m.getHighestNumber() + 1
		}
	}
	m.env.FollowSampleView(now)
	if now.Sub(state.requestedAt) < signedVotesInterval {
		return
	}
	var targets []protocol.ValidatorIndex
	for index, reply := range m.replies {
		if reply.hasReply {
			targets = append(targets, protocol.ValidatorIndex(index))
		}
	}
	state.requestedAt = now
	m.config.Actions.Send(wire.NewMessage(checkpoint.KindSignedVotesRequest, m.getClosingEpoch(), m.nonce), targets...)
}

// prepareReservationFor reports whether peer may get this validator's reservation. With an open test, it first logs the peer's earlier reply.
func (m *Machine) prepareReservationFor(peer protocol.ValidatorIndex) bool {
	if !m.isTestOpen() {
		return true
	}
	earlier, isKept := m.cosigning.earlierReplies[peer]
	if reply := m.replies[peer]; !isKept {
		if !reply.hasReply || reply.disk != DiskNotStale {
			return false
		}
		earlier = earlierReply{reservedEpoch: reply.reserved.LastEpoch, uncertainEpoch: reply.uncertainEpoch}
	}
	if recordEpoch := m.getOwnReservedEpoch() + 1; earlier.recordEpoch < recordEpoch {
		earlier.recordEpoch = recordEpoch
		payload := wire.AppendUvarint(wire.AppendUvarint(nil, m.getTestedNumber()), peer)
		m.config.Actions.AppendRecord(recordEpoch, wire.RecordEarlierReply, wire.AppendUvarint(wire.AppendUvarint(payload, earlier.reservedEpoch), earlier.uncertainEpoch))
	}
	m.cosigning.earlierReplies[peer] = earlier
	return true
}

// restoreEarlierReply ignores the record of a test that has ended.
func (m *Machine) restoreEarlierReply(record protocol.Record) error {
	reader := wire.NewReader(record.Payload)
	testedNumber, peer := reader.ReadUvarint(), protocol.ValidatorIndex(reader.ReadInt(m.validatorCount-1))
	earlier := earlierReply{reservedEpoch: reader.ReadUvarint(), uncertainEpoch: reader.ReadUvarint(), recordEpoch: record.Epoch}
	if test := m.reservations.saved.openTest; test != nil && test.number == testedNumber {
		m.cosigning.earlierReplies[peer] = earlier
	}
	return reader.Finish()
}

// applyEarlierReply replaces a reservation that this disk can have made as a cosigner by the one that it hides.
func (m *Machine) applyEarlierReply(from protocol.ValidatorIndex, reply *progressReply) {
	earlier, isKept := m.cosigning.earlierReplies[from]
	if isKept && earlier.reservedEpoch < reply.reserved.LastEpoch && reply.reserved.LastEpoch <= m.getOwnReservedEpoch() {
		reply.reserved, reply.uncertainEpoch = ReservationRank{LastEpoch: earlier.reservedEpoch}, max(earlier.uncertainEpoch, reply.uncertainEpoch)
	}
}

func (m *Machine) handleSignedVotesRequest(from protocol.ValidatorIndex, message []byte) {
	reader := wire.NewReader(message[1:])
	epoch, nonce := reader.ReadUvarint(), reader.ReadUvarint()
	if reader.Finish() != nil || epoch != m.getClosingEpoch() || !m.hasAllLiveVotes() {
		return
	}
	votes := m.env.DiscloseSignedVotes()
	if votes.PreparedHash != (protocol.Hash{}) || votes.CommittedHash != (protocol.Hash{}) {
		m.config.Actions.SendAfterSync(slices.Concat(wire.NewMessage(checkpoint.KindSignedVotes, epoch, nonce, uint64(votes.View)), votes.PreparedHash[:], votes.CommittedHash[:]), from) // R4
	}
}

// handleSignedVotes needs no epoch, because the hash of a proposal covers it.
func (m *Machine) handleSignedVotes(from protocol.ValidatorIndex, message []byte) {
	reader := wire.NewReader(message[1:])
	_, nonce, votes := reader.ReadUvarint(), reader.ReadUvarint(), checkpoint.SignedVotes{View: uint32(reader.ReadInt(agreement.MaxView))}
	reader.ReadInto(votes.PreparedHash[:])
	reader.ReadInto(votes.CommittedHash[:])
	if reader.Finish() != nil {
		return
	}
	m.env.RecordPrepareVote(from, votes.PreparedHash)
	if nonce == m.nonce && m.isCosigning() {
		m.cosigning.signedVotes[from] = votes
	}
}

// AuthorizeCosignature reports whether this validator may cosign a vote for proposalHash, and records it if so.
// needsFullQuorum reports whether R15 needs the checks of a whole quorum for that proposal.
func (m *Machine) AuthorizeCosignature(phase agreement.Phase, view uint32, proposalHash protocol.Hash, needsFullQuorum func() bool) bool {
	signerCount := 0
	for _, votes := range m.cosigning.signedVotes {
		hash := votes.PreparedHash
		if phase == agreement.PhaseCommit {
			hash = votes.CommittedHash
		}
		if votes.View == view && hash == proposalHash {
			signerCount++
		}
	}
	isPermitted := signerCount >= m.parameters.Quorum-1 && m.IsReserved(m.getAppliedNumber()) && !needsFullQuorum()
	if state := &m.cosigning; isPermitted && phase == agreement.PhaseCommit { // Only commit votes are in a certificate.
		state.lastEpoch = max(state.lastEpoch, m.getClosingEpoch())
	}
	return isPermitted
}
