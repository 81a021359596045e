package replica

import (
	"slices"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// R14. A faulty leader can get a checkpoint lock on a batch that no honest chain holds, and withhold the certificate.
// Only the voids of the accounts that such a batch pays must wait for that checkpoint.

// lockedCreditState describes the eligible batches outside this validator's chains, of the locked proposal with proposalHash.
type lockedCreditState struct {
	proposalHash    protocol.Hash
	payees          map[payment.Address]bool
	hasInvalidBatch bool
}

// canFetchedBatchesPay is false if every eligible batch of the checkpoint lock is here, and those outside the chains have no payment to account.
func (p *proposalReviewer) canFetchedBatchesPay(account payment.Address) bool {
	r, state := p.replica, &p.lockedCredits
	proposal, sealed := r.coordinator.GetLockedProposal()
	if proposal == nil {
		return true
	}
	if state.proposalHash != proposal.Hash {
		chained := r.getClosingEpoch().IndexBatches()
		fetched := slices.DeleteFunc(slices.Clone(sealed), func(batch *lane.Sealed) bool { return chained[batch.Hash] != nil })
		batches, err := checkpoint.DecodeBatches(r.members, r.config.Ledger, fetched, nil)
		*state = lockedCreditState{proposalHash: proposal.Hash, payees: map[payment.Address]bool{}, hasInvalidBatch: err != nil}
		if err != nil {
			return true
		}
		for _, batch := range batches {
			for index := range batch.Payments {
				state.payees[batch.Payments[index].Payee] = true
			}
		}
	}
	return state.hasInvalidBatch || state.payees[account]
}

// canWitness implements the two conditions of R14 under which the signers of a checkpoint suffice to oppose a void.
func (r *Replica) canWitness(account payment.Address) bool {
	parameters := &r.members.Parameters
	isSampleComplete := parameters.IsSampleComplete() && parameters.Alpha <= parameters.Quorum
	return isSampleComplete && (r.coordinator.GetLockRank() == 0 || r.coordinator.HoldsLockedBatches() || !r.reviewer.canFetchedBatchesPay(account))
}
