package replica

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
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

func (s *restartState) isCosigning() bool { return s.cosigning.isStarted && !s.isStale && !s.isVoting }

// canStartCosigning reports whether the network has stalled with enough voting validators. The open test, or its end, is durable by then.
func (r *Replica) canStartCosigning(now time.Time) bool {
	state, parameters := &r.restart, &r.members.Parameters
	if !checkpoint.PermitsCosigning(parameters) || state.reservations.long.isEnabled || state.isStale ||
		r.header.Number < r.catchUp.highestNumber || state.counts.votingCount < parameters.Quorum-1 {
		return false
	}
	if state.isTestOpen() {
		return state.reservations.saved.hasOpenTestOnDisk && r.isCertificateOverdue(now)
	}
	return !state.reservations.saved.canRestoreOpenTest() && !r.config.IsVouched && !r.hasLostVotes() && r.isCheckpointLate(now)
}

// isCheckpointLate reports whether the applied checkpoint is older than in a healthy network. Its time shows that right after a start.
func (r *Replica) isCheckpointLate(now time.Time) bool {
	return max(now.Sub(r.catchUp.certifiedAt), now.Sub(time.UnixMilli(int64(r.header.TimeMillis)))) >= r.config.Timing.EpochInterval*3/2
}

func (r *Replica) tickCosigning(now time.Time) {
	state := &r.restart.cosigning
	// With another follower, a quorum can be honest after the stalled path while the quorum-1 voters are not.
	// A faulty one could then pace the cosigned checkpoints, each of which postpones that path.
	if r.restart.hasPassed && r.restart.counts.currentFollowerCount > 0 {
		state.isStarted = false
		return
	}
	if !r.restart.isCosigning() {
		if !r.canStartCosigning(now) {
			return
		}
		if state.isStarted = true; r.restart.isTestOpen() {
			// A lost run can have sent a table for the checkpoint above the highest one of the replies.
			r.restart.reservations.fenceNumber = r.catchUp.highestNumber + 1
		}
	}
	r.followSampleView(now)
	if now.Sub(state.requestedAt) < signedVotesInterval {
		return
	}
	var targets []protocol.ValidatorIndex
	for index, reply := range r.restart.replies {
		if reply.hasReply {
			targets = append(targets, protocol.ValidatorIndex(index))
		}
	}
	state.requestedAt = now
	r.output.Send(wire.NewMessage(checkpoint.KindSignedVotesRequest, r.epochs[0].number, r.restart.nonce), targets...)
}

// prepareReservationFor reports whether peer may get this validator's reservation. With an open test, it first logs the peer's earlier reply.
func (r *Replica) prepareReservationFor(peer protocol.ValidatorIndex) bool {
	state := &r.restart
	if !state.isTestOpen() {
		return true
	}
	earlier, isKept := state.cosigning.earlierReplies[peer]
	if reply := state.replies[peer]; !isKept {
		if !reply.hasReply || reply.disk != diskNotStale {
			return false
		}
		earlier = earlierReply{reservedEpoch: reply.reserved.lastEpoch, uncertainEpoch: reply.uncertainEpoch}
	}
	if recordEpoch := r.getOwnReservedEpoch() + 1; earlier.recordEpoch < recordEpoch {
		earlier.recordEpoch = recordEpoch
		payload := wire.AppendUvarint(wire.AppendUvarint(nil, state.getTestedNumber()), peer)
		r.output.AppendRecord(recordEpoch, wire.RecordEarlierReply, wire.AppendUvarint(wire.AppendUvarint(payload, earlier.reservedEpoch), earlier.uncertainEpoch))
	}
	state.cosigning.earlierReplies[peer] = earlier
	return true
}

// restoreEarlierReply ignores the record of a test that has ended.
func (r *Replica) restoreEarlierReply(record protocol.Record) error {
	reader := wire.NewReader(record.Payload)
	testedNumber, peer := reader.ReadUvarint(), protocol.ValidatorIndex(reader.ReadInt(len(r.peers)-1))
	earlier := earlierReply{reservedEpoch: reader.ReadUvarint(), uncertainEpoch: reader.ReadUvarint(), recordEpoch: record.Epoch}
	if test := r.restart.reservations.saved.openTest; test != nil && test.number == testedNumber {
		r.restart.cosigning.earlierReplies[peer] = earlier
	}
	return reader.Finish()
}

// applyEarlierReply replaces a reservation that this disk can have made as a cosigner by the one that it hides.
func (r *Replica) applyEarlierReply(from protocol.ValidatorIndex, reply *progressReply) {
	earlier, isKept := r.restart.cosigning.earlierReplies[from]
	if isKept && earlier.reservedEpoch < reply.reserved.lastEpoch && reply.reserved.lastEpoch <= r.getOwnReservedEpoch() {
		reply.reserved, reply.uncertainEpoch = reservationRank{lastEpoch: earlier.reservedEpoch}, max(earlier.uncertainEpoch, reply.uncertainEpoch)
	}
}

func (r *Replica) handleSignedVotesRequest(from protocol.ValidatorIndex, message []byte) {
	reader := wire.NewReader(message[1:])
	epoch, nonce := reader.ReadUvarint(), reader.ReadUvarint()
	if reader.Finish() != nil || epoch != r.epochs[0].number || !r.hasAllLiveVotes() {
		return
	}
	r.coordinator.RecordCosigner()
	votes := r.coordinator.GetSignedVotes()
	if votes.PreparedHash != (protocol.Hash{}) || votes.CommittedHash != (protocol.Hash{}) {
		r.output.SendAfterSync(slices.Concat(wire.NewMessage(checkpoint.KindSignedVotes, epoch, nonce, uint64(votes.View)), votes.PreparedHash[:], votes.CommittedHash[:]), from) // R4
	}
}

// handleSignedVotes needs no epoch, because the hash of a proposal covers it.
func (r *Replica) handleSignedVotes(from protocol.ValidatorIndex, message []byte) {
	reader := wire.NewReader(message[1:])
	_, nonce, votes := reader.ReadUvarint(), reader.ReadUvarint(), checkpoint.SignedVotes{View: uint32(reader.ReadInt(agreement.MaxView))}
	reader.ReadInto(votes.PreparedHash[:])
	reader.ReadInto(votes.CommittedHash[:])
	if reader.Finish() != nil {
		return
	}
	r.reviewer.recordPrepareVote(from, votes.PreparedHash)
	if nonce == r.restart.nonce && r.restart.isCosigning() {
		r.restart.cosigning.signedVotes[from] = votes
	}
}

func (p *proposalReviewer) IsCosigning() bool { return p.replica.restart.isCosigning() }

func (p *proposalReviewer) CanCosign(phase agreement.Phase, view uint32, proposal *checkpoint.Proposal, sealed []*lane.Sealed) bool {
	r, signerCount := p.replica, 0
	for _, votes := range r.restart.cosigning.signedVotes {
		hash := votes.PreparedHash
		if phase == agreement.PhaseCommit {
			hash = votes.CommittedHash
		}
		if votes.View == view && hash == proposal.Hash {
			signerCount++
		}
	}
	isPermitted := signerCount >= r.members.Parameters.Quorum-1 && r.isReserved(r.header.Number) && !p.hasProvisionalUnprovenVoid(proposal, sealed)
	if state := &r.restart.cosigning; isPermitted && phase == agreement.PhaseCommit { // Only commit votes are in a certificate.
		state.lastEpoch = max(state.lastEpoch, r.epochs[0].number)
	}
	return isPermitted
}

// hasProvisionalUnprovenVoid reports whether R15 needs the checks of a whole quorum, which a cosigner cannot make.
func (p *proposalReviewer) hasProvisionalUnprovenVoid(proposal *checkpoint.Proposal, sealed []*lane.Sealed) bool {
	p.getAudit(proposal, sealed)
	for position, eligible := range proposal.Eligible {
		batch := p.batches[position]
		if batch == nil || slices.ContainsFunc(batch.Voids, func(void lane.Void) bool {
			return void.Authority == payment.AuthorityUnpayable && slices.Contains(eligible.ProvisionalIndexes, void.Index)
		}) {
			return true
		}
	}
	return false
}
