package replica

import (
	"slices"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// A faulty leader can get a checkpoint lock on a batch that no honest chain holds, and withhold the certificate.
// Only the voids (R14) and the reads (R13) of the accounts that such a batch can change must wait for that checkpoint.

// lockedCreditState describes the eligible batches outside this validator's chains, of the locked proposal with proposalHash.
type lockedCreditState struct {
	proposalHash protocol.Hash
	// payments omits those of invalid batches, which no checkpoint applies.
	payments        []*lane.Payment
	payees          map[payment.Address]bool
	hasInvalidBatch bool
}

// decodeFetchedBatches returns nil unless every eligible batch of the checkpoint lock is here.
func (p *proposalReviewer) decodeFetchedBatches() *lockedCreditState {
	r, state := p.replica, &p.lockedCredits
	proposal, sealed := r.coordinator.GetLockedProposal()
	if proposal == nil {
		return nil
	}
	if state.proposalHash == proposal.Hash {
		return state
	}
	chained := r.getClosingEpoch().IndexBatches()
	fetched := slices.DeleteFunc(slices.Clone(sealed), func(batch *lane.Sealed) bool { return chained[batch.Hash] != nil })
	batches, err := checkpoint.DecodeBatches(r.members, r.config.Ledger, fetched, nil)
	*state = lockedCreditState{proposalHash: proposal.Hash, payees: map[payment.Address]bool{}, hasInvalidBatch: err != nil}
	for _, batch := range batches {
		for index := 0; batch != nil && index < len(batch.Payments); index++ {
			state.payments, state.payees[batch.Payments[index].Payee] = append(state.payments, &batch.Payments[index]), true
		}
	}
	return state
}

// canFetchedBatchesPay is false if every eligible batch of the checkpoint lock is here, and those outside the chains have no payment to account.
func (p *proposalReviewer) canFetchedBatchesPay(account payment.Address) bool {
	state := p.decodeFetchedBatches()
	return state == nil || state.hasInvalidBatch || state.payees[account]
}

// listFetchedPayments implements reads.Env.ListFetchedPayments.
func (r *Replica) listFetchedPayments() (payments []*lane.Payment, isHeld bool) {
	if r.coordinator.HoldsLockedBatches() {
		return nil, true
	}
	if state := r.reviewer.decodeFetchedBatches(); state != nil {
		return state.payments, true
	}
	return nil, false
}

// canWitness implements the two conditions of R14 under which the signers of a checkpoint suffice to oppose a void.
func (r *Replica) canWitness(account payment.Address) bool {
	parameters := &r.members.Parameters
	isSampleComplete := parameters.IsSampleComplete() && parameters.Alpha <= parameters.Quorum
	return isSampleComplete && (r.coordinator.GetLockRank() == 0 || r.coordinator.HoldsLockedBatches() || !r.reviewer.canFetchedBatchesPay(account))
}
