package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// proposalReviewer implements checkpoint.Reviewer for the closing epoch. It keeps the audit of the latest
// proposal, because the prepare vote, the commit vote and the application each need it.
type proposalReviewer struct {
	replica *Replica
	hash    protocol.Hash // zero if the audit lacks a batch
	batches []*lane.Batch // by index in Proposal.Eligible
	audit   *finality.Audit
	// indexed is the last result of PrepareAudit, until an audit adopts it.
	indexed *indexedProposal
	// isLockKept is the result of keepsLocks for the proposal with lockCheckHash.
	lockCheckHash protocol.Hash
	isLockKept    bool
	// vetoedViewCount and replacedViewCount are Coordinator.CountProposedViews at the last veto and at the last replaceReportAfterVeto.
	vetoedViewCount, replacedViewCount int
	rivalLocks                         rivalLockState
	lockedCredits                      lockedCreditState
}

func (p *proposalReviewer) getAudit(proposal *checkpoint.Proposal, sealed []*lane.Sealed) *finality.Audit {
	if r := p.replica; p.audit == nil || p.hash != proposal.Hash {
		// R15 rejects an invalid batch with a provisional entry, and checkpoint.Execute any other.
		p.batches, _ = checkpoint.DecodeBatches(r.members, r.config.Ledger, sealed, r.getClosingEpoch().IndexBatches())
		p.hash, p.audit = proposal.Hash, r.tracker.NewAudit(proposal.ListPayments(p.batches))
		p.adoptIndex(proposal)
		if slices.Contains(sealed, nil) {
			p.hash = protocol.Hash{}
		}
	}
	return p.audit
}

// listReversals decodes no batch for a validator without final payments, such as one that catches up.
func (p *proposalReviewer) listReversals(proposal *checkpoint.Proposal, sealed []*lane.Sealed) []finality.Reversal {
	if !p.replica.tracker.HasFinalPayments() {
		return nil
	}
	return p.getAudit(proposal, sealed).ListReversals()
}

func (p *proposalReviewer) CheckFinalPayments(proposal *checkpoint.Proposal, sealed []*lane.Sealed) error {
	if forged := p.replica.findForgedBatch(proposal, sealed); forged != nil {
		return fmt.Errorf("the reports make the batch of lane %d, height %d eligible, in which a payment has an invalid signature", forged.Lane, forged.Height)
	}
	reversals := p.listReversals(proposal, sealed)
	if len(reversals) == 0 {
		return nil
	}
	p.vetoedViewCount = p.replica.coordinator.CountProposedViews()
	p.replica.output.Veto = newVeto(proposal, p.batches, reversals)
	return p.replica.output.Veto
}

// replaceReportAfterVeto shows the next leaders the entries that this validator has adopted since its report.
func (p *proposalReviewer) replaceReportAfterVeto(now time.Time) {
	if r := p.replica; p.replacedViewCount < p.vetoedViewCount && r.isVoting() && r.coordinator.HasReport() {
		p.replacedViewCount = p.vetoedViewCount
		r.fastPath.LogVotes()
		r.coordinator.ReplaceReport(r.buildTimedReport(now))
	}
}

// keepsLocks reports whether R10 keeps each payment that this validator has locked in the closing epoch, and applies no rival of one in the open epoch.
func (p *proposalReviewer) keepsLocks(proposal *checkpoint.Proposal, sealed []*lane.Sealed) bool {
	if p.lockCheckHash == proposal.Hash {
		return p.isLockKept
	}
	p.lockCheckHash, p.isLockKept = proposal.Hash, false
	audit := p.getAudit(proposal, sealed)
	for batch, index := range p.replica.voter.IterateLocked() {
		if !audit.KeepsEntry(batch.Epoch, &batch.Payments[index]) {
			return false
		}
	}
	p.isLockKept = true
	return true
}

func (p *proposalReviewer) CheckProvisional(proposal *checkpoint.Proposal, sealed []*lane.Sealed) (rejected []checkpoint.EntryKey, err error) {
	r, locks := p.replica, p.replica.voter.NewLockIndex()
	voids := r.voidGuard.NewVoidCheck(&r.members.Parameters, p.getAudit(proposal, sealed), locks.IsLocked)
	for position, eligible := range proposal.Eligible {
		for _, index := range eligible.ProvisionalIndexes {
			_, isUnconfirmed := slices.BinarySearch(p.listUnconfirmed(&eligible), index)
			if cause := p.findObjection(proposal.Hash, p.batches[position], index, isUnconfirmed, locks, voids); cause != "" {
				rejected = append(rejected, checkpoint.EntryKey{BatchHash: eligible.Hash, Index: index})
				err = cmp.Or(err, fmt.Errorf("payment %s (lane %d, height %d, index %d) has too few locks to be eligible, and %s; the checkpoint needs the reports of more validators",
					p.batches[position].Payments[index].ID, eligible.Lane, eligible.Height, index, cause))
			}
		}
	}
	return rejected, err
}

// listUnconfirmed returns the provisional entries of eligible that can lack every honest vote.
// Without a register, one reported lock can be all that shows a final payment after undetected rollbacks.
// Reports tell from wire.Version10 on whether those are possible.
func (p *proposalReviewer) listUnconfirmed(eligible *checkpoint.EligibleBatch) []int {
	switch r := p.replica; {
	case r.config.HasRegister:
		return eligible.UnconfirmedIndexes
	case r.members.ProtocolVersion >= wire.Version10:
		return eligible.UnconfirmedWithImagesIndexes
	default:
		return nil
	}
}

// findObjection returns why R15 forbids a prepare vote for a provisional entry, or "".
func (p *proposalReviewer) findObjection(proposalHash protocol.Hash, batch *lane.Batch, index int, isUnconfirmed bool, locks snow.LockIndex, voids *finality.VoidCheck) string {
	r, spend := p.replica, &batch.Payments[index]
	if r.tracker.IsSpent(spend) {
		return ""
	}
	if isUnconfirmed && !locks.IsLocked(spend) && r.hasExpired(spend, r.networkClock.ReadLatestMillis(r.now)) {
		return "it has expired without the votes of over a fifth of the validators"
	}
	// R8 shows that a rival which the proposal excludes is never decided.
	if locks.IsRivalLocked(spend, p.audit.IsEligible) {
		if p.recordRivalLock(proposalHash); !p.areRivalsExcluded() {
			return "this validator has locked a rival"
		}
	}
	position, isVoid := slices.BinarySearchFunc(batch.Voids, index, func(void lane.Void, index int) int { return cmp.Compare(void.Index, index) })
	if !isVoid || batch.Voids[position].Authority != payment.AuthorityUnpayable || locks.IsLocked(spend) || !p.audit.IsApplied(spend) {
		return ""
	}
	if !voids.PermitsVoid(&batch.Voids[position], spend) {
		return "it is a void without a proof whose target can be funded"
	}
	return ""
}

func (p *proposalReviewer) CloseRivals(proposal *checkpoint.Proposal, sealed []*lane.Sealed) {
	audit := p.getAudit(proposal, sealed)
	var applied []*lane.Payment
	for position, eligible := range proposal.Eligible {
		for _, index := range eligible.ProvisionalIndexes {
			if spend := &p.batches[position].Payments[index]; audit.IsApplied(spend) {
				applied = append(applied, spend)
			}
		}
	}
	p.replica.voter.CloseRivals(&p.replica.output.Actions, applied)
}

func (p *proposalReviewer) GetDecidedEntries() map[checkpoint.EntryKey]bool {
	decided := map[checkpoint.EntryKey]bool{}
	for batch, index := range p.replica.voter.IterateDecided() {
		decided[checkpoint.EntryKey{BatchHash: batch.Hash, Index: index}] = true
	}
	return decided
}

// IsRecovering is false at the genesis, before which nothing is final.
func (p *proposalReviewer) IsRecovering() bool {
	r := p.replica
	isNormalPathDone := r.recovery.IsNormalPathDone()
	return r.getClosingEpoch().GetNumber() > protocol.FirstBatchEpoch && !isNormalPathDone && !r.getClosingEpoch().GetOpeningTime().After(r.votingSince)
}

// omitsClaims stops the rounds of a quorum that needs a vouched validator, until the two checkpoints of its recovery are applied.
// A new lock on a credit would make its holder reject a void that a survivor holds as final (R15), and R16 would then block the checkpoint.
// Validators with lost votes could also decide a rival of a survivor's final payment.
func (r *Replica) omitsClaims() bool {
	return r.canLackVotes() || r.hasFundableOutageVoid()
}

// canLackVotes reports whether this validator votes in the live epochs only because its operator has vouched for it.
func (r *Replica) canLackVotes() bool {
	return r.recovery.GetPermissions().NeedsApprovals || (r.config.IsVouched && r.reviewer.IsRecovering())
}
