package replica

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// This file connects the recovery.Machine, which decides what a restarted validator may do (R13).

func (r *Replica) newRecovery(now time.Time, hasRecords, hasPredecessor bool) (*recovery.Machine, error) {
	config := &r.config
	var handoverNumber uint64
	if hasPredecessor {
		handoverNumber = config.Membership.FindHandoverNumber(config.Membership.GetConfiguration(r.header.Number+1), config.Self)
	}
	return recovery.New(now, recovery.Config{
		Members: r.members, Self: config.Self, Keyring: config.Keyring, Store: config.Store, Actions: &r.output.Actions, Random: r.random,
		IsContinuing: config.IsContinuing, IsStale: config.IsStale, IsVouched: config.IsVouched, HasLostVotes: config.HasLostVotes, FollowsStateSync: config.FollowsStateSync,
		HasRegister:      config.HasRegister,
		IsKnownCurrent:   config.IsKnownCurrent,
		AwaitsOffline:    config.AwaitsOffline,
		MissingVoteEpoch: config.MissingVoteEpoch, FirstStampNumber: config.FirstStampNumber,
		RecoveredNumber: config.RecoveredNumber, Reservations: config.Reservations, HasStoppedCleanly: config.HasStoppedCleanly, HasRecords: hasRecords, HandoverNumber: handoverNumber,
		IsConfirmedCandidate: config.isConfirmedCandidate,
	}, recovery.Env{
		GetTime:               r.getTime,
		GetHeader:             r.getHeader,
		GetHighestCertificate: func() recovery.HighestCertificate { return r.downloader.GetHighestCertificate() },
		GetEpochInterval:      func() time.Duration { return config.Timing.EpochInterval },
		GetArchivedNumber:     r.getArchivedNumber,
		GetRetirementNumber:   func() uint64 { return r.retirementNumber },
		IsFaulty:              r.isFaulty,
		MarkFaulty:            r.markFaulty,
		ReportFatalError:      func(err error) { r.output.Fatal = err },
		ApplyNextBundle:       r.applyNextBundle,
		EnableVoting:          r.enableVoting,
		FollowSampleView:      r.followSampleView,
		GetLockRank:           func() uint32 { return r.coordinator.GetLockRank() },
		DiscloseSignedVotes:   r.discloseSignedVotes,
		RecordPrepareVote:     func(signer protocol.ValidatorIndex, hash protocol.Hash) { r.reviewer.recordPrepareVote(signer, hash) },
		ReviewProposal:        r.reviewForApproval,
	})
}

func (r *Replica) isVoting() bool { return r.recovery.GetPhase() == recovery.PhaseVoting }

func (r *Replica) enableVoting(now time.Time) {
	r.votingSince = now
	r.coordinator.EnableVoting(now)
}

func (r *Replica) getArchivedNumber() uint64 {
	if r.config.GetArchivedNumber == nil {
		return 0
	}
	return r.config.GetArchivedNumber()
}

// handleProgressRequest takes a new nonce for a restart of the sender.
func (r *Replica) handleProgressRequest(from protocol.ValidatorIndex, message []byte) {
	reader := wire.NewReader(message[1:])
	nonce := reader.ReadUvarint()
	if reader.Finish() != nil {
		return
	}
	if r.sendProgress(nonce, from); int(from) >= len(r.peers) {
		return
	}
	if peer := &r.peers[from]; peer.nonce != nonce {
		peer.nonce = nonce
		r.reads.RecordRestart(from)
		r.coordinator.HandleValidatorReturn(r.now)
		r.leases.Renew(r.now, from)
	}
}

// sendProgress gives an observer a reply that no stale test counts, because it can be an old key.
func (r *Replica) sendProgress(nonce uint64, requester protocol.ValidatorIndex) {
	if int(requester) < len(r.peers) {
		r.output.Send(r.limitRetiringProgress(r.recovery.BuildProgress(requester, nonce)).Encode(), requester)
	} else {
		r.output.Send(encodeUncountedProgress(nonce, r.downloader.GetHighestNumber(), r.header.Number), requester)
	}
}

func (r *Replica) handleProgress(now time.Time, from protocol.ValidatorIndex, message []byte) {
	if int(from) >= len(r.peers) { // R13: only members count.
		if progress, err := recovery.DecodeProgress(message); err == nil {
			r.downloader.RecordProgress(now, from, progress)
		}
		return
	}
	progress, isValid := r.recovery.HandleProgress(from, message)
	if !isValid {
		return
	}
	if progress.IsVoting {
		r.reads.RecordConfirmation(now, from, progress.AppliedNumber, false)
	}
	if from != r.config.Self {
		r.downloader.RecordProgress(now, from, progress)
	}
}

func (r *Replica) discloseSignedVotes() checkpoint.SignedVotes {
	r.coordinator.RecordCosigner()
	return r.coordinator.GetSignedVotes()
}

func (r *Replica) reviewForApproval(now time.Time) recovery.Review {
	isSurvivor := r.tracker.HasFinalPayments() || (!r.recovery.GetPhase().IsStale() && r.voter.HasLocks())
	review := recovery.Review{IsSurvivor: isSurvivor}
	if isSurvivor {
		review.ApprovedHash = r.findApprovedProposal(now)
	}
	review.HasVetoed = r.reviewer.vetoedViewCount > 0
	return review
}

// maxLockRetentionViews is the number of views with a proposal in which an approval also requires the locks that are not final here.
// Their entries can have been final on the lost disks, but R15 can forbid to keep them.
const maxLockRetentionViews = 12

// findApprovedProposal returns the hash of the latest proposal if this validator approves it, and otherwise zero. An approval is no vote, so a follower gives it too.
func (r *Replica) findApprovedProposal(now time.Time) protocol.Hash {
	r.followSampleView(now)
	proposal, batches := r.coordinator.FetchViewProposal(now)
	if proposal == nil || r.downloader.GetHighestNumber() >= proposal.Epoch || r.reviewer.CheckFinalPayments(proposal, batches) != nil {
		return protocol.Hash{}
	}
	if !r.recovery.GetPhase().IsStale() && r.coordinator.CountProposedViews() <= maxLockRetentionViews && !r.reviewer.keepsLocks(proposal, batches) {
		return protocol.Hash{}
	}
	return proposal.Hash
}

func (p *proposalReviewer) HasLostVotes() bool {
	return p.replica.recovery.GetPermissions().NeedsApprovals
}

func (p *proposalReviewer) IsCosigning() bool { return p.replica.recovery.GetPermissions().CanCosign }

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

func (p *proposalReviewer) CanCosign(phase agreement.Phase, view uint32, proposal *checkpoint.Proposal, sealed []*lane.Sealed) bool {
	return p.replica.recovery.AuthorizeCosignature(phase, view, proposal.Hash, func() bool { return p.hasProvisionalUnprovenVoid(proposal, sealed) })
}

func (p *proposalReviewer) CheckApprovals(proposal *checkpoint.Proposal) error {
	return p.replica.recovery.CheckApprovals(proposal)
}
