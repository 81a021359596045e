package checkpoint

import (
	"fmt"
	"slices"
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
)

// Reviewer compares a valid proposal with this validator's locks and final payments. It is called on the event
// loop only, and batches holds the batch of each element of Proposal.Eligible.
type Reviewer interface {
	// CheckFinalPayments returns an error if the proposal's snapshot would lack or contradict a final payment (R16).
	// It treats the entries of a nil batch as excluded.
	CheckFinalPayments(proposal *Proposal, batches []*lane.Sealed) error
	// PrepareAudit returns a function for the job that builds or verifies a proposal. It does the costly part of CheckFinalPayments ahead.
	PrepareAudit() func(proposal *Proposal) protocol.Completion
	// CheckApprovals returns an error while this validator has lost votes and a survivor has not approved the proposal (R16).
	CheckApprovals(proposal *Proposal) error
	// CheckProvisional returns the provisional entries for which R15 forbids a prepare vote, and an error that describes the first.
	CheckProvisional(proposal *Proposal, batches []*lane.Sealed) ([]EntryKey, error)
	// CloseRivals logs and ensures that this validator never locks a rival of a provisional entry that the snapshot applies (R15).
	CloseRivals(proposal *Proposal, batches []*lane.Sealed)
	// GetDecidedEntries returns a new set of the epoch's entries that this validator has decided.
	GetDecidedEntries() map[EntryKey]bool
	// IsRecovering reports whether this validator resumed voting in this epoch without the normal path of R13.
	// The other validators can then have done the same, with lost votes.
	IsRecovering() bool
	// HasLostVotes reports whether CheckApprovals applies to this validator.
	HasLostVotes() bool
	// IsCosigning reports whether this validator, which is not voting, answers vote requests. CanCosign permits one such vote (R13).
	IsCosigning() bool
	CanCosign(phase agreement.Phase, view uint32, proposal *Proposal, batches []*lane.Sealed) bool
}

// reviewState holds the results of the checks that precede a vote.
type reviewState struct {
	// isBatchValid has the verdicts on the fetched batches with a provisional entry.
	isBatchValid map[protocol.Hash]bool
	isVerifying  bool
	// provisionalErr is the result of R15 for the proposal with checkedHash.
	checkedHash    protocol.Hash
	provisionalErr error
	blockReason    string
}

// GetBlockReason returns the latest reason for which this validator could not propose or vote in this epoch, or "".
func (c *Coordinator) GetBlockReason() string {
	switch {
	case c.certificate != nil:
		return ""
	case c.review.blockReason == "" && c.proposedViewCount >= failedViewThreshold:
		return fmt.Sprintf("the valid proposals of %d views got no quorum of votes; a validator that withholds its vote has the cause in its own diagnosis", c.proposedViewCount)
	}
	return c.review.blockReason
}

func (c *Coordinator) recordBlockReason(format string, arguments ...any) {
	c.review.blockReason = fmt.Sprintf(format, arguments...)
}

// CountProposedViews returns the number of views whose valid proposal has arrived since the start.
func (c *Coordinator) CountProposedViews() int { return c.proposedViewCount }

// GetProposal returns the latest view's valid proposal, or nil.
func (c *Coordinator) GetProposal() *Proposal {
	if c.viewProposal == nil {
		return nil
	}
	return c.viewProposal.Proposal
}

// FetchViewProposal returns the latest view's valid proposal with its eligible batches, or requests the missing ones and returns nil.
func (c *Coordinator) FetchViewProposal(now time.Time) (*Proposal, []*lane.Sealed) {
	if held := c.viewProposal; held != nil && c.certificate == nil && c.permitsFetch(held, c.viewProposalView) && c.fetchBatches(now, held, held.Reporters) {
		return held.Proposal, held.batches
	}
	return nil, nil
}

// permitsFetch limits the provisional batches outside this validator's chains, which no lane's budget has paced. Every validator must fetch those of a lock.
// Only an outage makes many of them necessary, and that leads to late views or to the stalled path of R13.
func (c *Coordinator) permitsFetch(held *heldProposal, view uint32) bool {
	const baseBatchCount, doublingsPerView = 4, 2
	// One attempt of a fetch covers this many small batches.
	const baseSmallBatchCount = maxBatchRequests * maxRequestBatches / 2
	if view >= fullEpochView || c.config.Reviewer.IsRecovering() || (c.voter.GetLock() != nil && c.voter.GetLock().ProposalHash == held.Hash) {
		return true
	}
	doublingCount := doublingsPerView * max(int(view)+1-scheduledLeaderCount, 0)
	paymentCount, maxCount := 0, baseBatchCount*c.config.Members.MaxBatchPayments<<doublingCount
	batchCount, maxBatchCount := 0, baseSmallBatchCount<<doublingCount
	for index := range held.Eligible {
		eligible := &held.Eligible[index]
		isInOwnChain := c.findBatch(eligible.Lane, eligible.Height, eligible.Hash) != c.holdings.fetched[eligible.Hash]
		if len(eligible.ProvisionalIndexes) > 0 && !isInOwnChain {
			paymentCount, batchCount = paymentCount+eligible.PaymentCount, batchCount+1
		}
	}
	return (paymentCount <= maxCount && batchCount <= maxBatchCount) || c.permitsVote(view,
		fmt.Errorf("the %d provisional batches that it lacks have %d payments, and this view permits %d payments in %d batches", batchCount, paymentCount, maxCount, maxBatchCount))
}

// IsBatchInvalid reports whether the batch with hash has failed its verification as a provisional one.
func (c *Coordinator) IsBatchInvalid(hash protocol.Hash) bool {
	isValid, isKnown := c.review.isBatchValid[hash]
	return isKnown && !isValid
}

// keepsFinalPayments is R16 for a proposal whose batches are all here.
func (c *Coordinator) keepsFinalPayments(held *heldProposal, view uint32) bool {
	return c.permitsVote(view, c.config.Reviewer.CheckFinalPayments(held.Proposal, held.batches))
}

// hasApprovals is true for a locked proposal, because R9 then permits no other.
func (c *Coordinator) hasApprovals(held *heldProposal, view uint32) bool {
	return c.voter.GetLock() != nil || c.permitsVote(view, c.config.Reviewer.CheckApprovals(held.Proposal))
}

// permitsVote reports whether the result of a check is nil, and otherwise records it.
func (c *Coordinator) permitsVote(view uint32, err error) bool {
	if err != nil {
		c.recordBlockReason("this validator withholds its vote in view %d: %v", view, err)
	}
	return err == nil
}

// acceptProvisional is R15 for a proposal whose batches are all here. If it returns true, this validator may sign a prepare vote.
func (c *Coordinator) acceptProvisional(held *heldProposal, view uint32) bool {
	// The signers of a lock have made the statement of R15, and one quorum suffices. A cosigner makes none.
	if lock := c.voter.GetLock(); !c.isVoting || !held.HasProvisionalEntries() || (lock != nil && lock.ProposalHash == held.Hash) {
		return true
	}
	if c.report == nil { // Before the freeze, a round could still lock a rival in this epoch.
		return false
	}
	review := &c.review
	if review.checkedHash != held.Hash {
		if !c.verifyProvisionalBatches(held) {
			return false
		}
		review.checkedHash = held.Hash
		if _, review.provisionalErr = c.checkProvisional(held); review.provisionalErr == nil {
			c.config.Reviewer.CloseRivals(held.Proposal, held.batches)
		}
	}
	return c.permitsVote(view, review.provisionalErr)
}

// ResetProvisionalCheck discards the stored result of Reviewer.CheckProvisional, so that the next tick repeats it.
func (c *Coordinator) ResetProvisionalCheck() { c.review.checkedHash = protocol.Hash{} }

// checkProvisional is Reviewer.CheckProvisional, and also rejects the entries of invalid batches. It follows verifyProvisionalBatches.
func (c *Coordinator) checkProvisional(held *heldProposal) (rejected []EntryKey, err error) {
	for _, batch := range held.Eligible {
		if c.IsBatchInvalid(batch.Hash) {
			for _, index := range batch.ProvisionalIndexes {
				rejected = append(rejected, EntryKey{batch.Hash, index})
			}
			err = fmt.Errorf("the batch of %s has a provisional entry and is invalid", batch.formatPosition())
		}
	}
	if err != nil {
		return rejected, err
	}
	return c.config.Reviewer.CheckProvisional(held.Proposal, held.batches)
}

// verifyProvisionalBatches reports whether every fetched batch with a provisional entry has a verdict, and starts a job
// for the others. Faulty validators alone can have reported such a batch. handleEligibleBatch has verified its batcher's signature.
func (c *Coordinator) verifyProvisionalBatches(held *heldProposal) bool {
	var unverified []*lane.Sealed
	for index, batch := range held.batches {
		if _, isKnown := c.review.isBatchValid[batch.Hash]; !isKnown && len(held.Eligible[index].ProvisionalIndexes) > 0 && c.holdings.fetched[batch.Hash] != nil {
			unverified = append(unverified, batch)
		}
	}
	if len(unverified) == 0 || c.review.isVerifying {
		return len(unverified) == 0
	}
	// The jobs of a checkpoint run in order, so a short one does not delay the next view.
	const maxJobBatches = 16
	unverified = slices.Clip(unverified[:min(len(unverified), maxJobBatches)])
	c.review.isVerifying = true
	c.startJob(func() protocol.Completion {
		rules, verdicts := GetLaneRules(c.config.Members, c.config.Previous, c.config.CaptureGrace, 0), make([]bool, len(unverified))
		for index, sealed := range unverified {
			batch, err := rules.DecodeBatch(sealed, c.config.Keys)
			verdicts[index] = err == nil && batch.VerifySignatures()
		}
		return func(time.Time) {
			c.review.isVerifying = false
			for index, sealed := range unverified {
				c.review.isBatchValid[sealed.Hash] = verdicts[index]
			}
		}
	})
	return false
}

// isSignedByBatcher verifies one signature on the event loop. A batch's hash does not cover that signature,
// so a copy with an invalid one must not take the place of the genuine batch.
func (c *Coordinator) isSignedByBatcher(batch *lane.Sealed) bool {
	batcher, isKnown := findBatcher(c.config.Previous, &batch.Header)
	return isKnown && c.config.Keyring.Verify(protocol.SignedDigest{Signer: batcher, Digest: batch.Hash, Signature: batch.Signature})
}
