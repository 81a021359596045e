package replica

import (
	"time"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// R15. With partial samples, liars can give honest locks to a provisional entry and to its rival. The prepare votes of
// Parameters.ExcludeReports validators already prove that no rival is ever decided. So the holder of a lock on one asks
// the others for their signed votes, as a cosigner does, and ignores that lock once it has so many.

// minRivalLockView is the first view with requests, so that faulty leaders seldom make all validators ask all others.
const minRivalLockView = 4

type rivalLockState struct {
	// proposalHash is that of the latest proposal with a provisional entry whose rival has a lock here, or zero.
	proposalHash protocol.Hash
	// signers have signed a prepare vote for that proposal.
	signers     map[protocol.ValidatorIndex]bool
	requestedAt time.Time
}

// recordRivalLock selects the proposal whose signed votes are requested.
func (p *proposalReviewer) recordRivalLock(proposalHash protocol.Hash) {
	if state := &p.rivalLocks; state.proposalHash != proposalHash && !p.replica.members.Parameters.IsSampleComplete() {
		state.proposalHash, state.signers = proposalHash, map[protocol.ValidatorIndex]bool{}
	}
}

// areRivalsExcluded refers to the proposal of the last recordRivalLock.
func (p *proposalReviewer) areRivalsExcluded() bool {
	return len(p.rivalLocks.signers) >= p.replica.members.Parameters.ExcludeReports
}

func (p *proposalReviewer) requestPrepareVotes(now time.Time) {
	r, state := p.replica, &p.rivalLocks
	if state.signers == nil || p.areRivalsExcluded() || r.coordinator.GetView() < minRivalLockView || r.coordinator.GetLockRank() > 0 ||
		now.Sub(state.requestedAt) < r.recovery.GetApprovalInterval() {
		return
	}
	var targets []protocol.ValidatorIndex
	for peer := range protocol.ValidatorIndex(len(r.peers)) {
		if peer != r.config.Self && !state.signers[peer] {
			targets = append(targets, peer)
		}
	}
	state.requestedAt = now
	r.output.Send(wire.NewMessage(checkpoint.KindSignedVotesRequest, r.getClosingEpoch().GetNumber(), r.recovery.GetNonce()), targets...)
}

func (p *proposalReviewer) recordPrepareVote(signer protocol.ValidatorIndex, proposalHash protocol.Hash) {
	state := &p.rivalLocks
	if state.signers == nil || proposalHash != state.proposalHash || p.areRivalsExcluded() {
		return
	}
	if state.signers[signer] = true; p.areRivalsExcluded() {
		p.replica.coordinator.ResetProvisionalCheck()
	}
}
