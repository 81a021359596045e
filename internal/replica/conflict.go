package replica

import (
	"encoding/hex"
	"fmt"
	"slices"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// Conflict is the evidence that a certified checkpoint contradicts this validator's snapshot or final payments (R16),
// or that others vote for a batch with a forged payment (R21).
// That takes more than a fifth of the validators to lie, lose votes or run twice. A replica with a Conflict
// applies no checkpoint, sends no message and is never ready, so its disk keeps what it has reported as final.
type Conflict struct {
	Checkpoint  uint64 `json:"checkpoint"`
	Certificate []byte `json:"certificate"`
	// OwnRoot and CertifiedRoot are those of the snapshot before Checkpoint, in hexadecimal. They differ if the chain has forked.
	OwnRoot       string            `json:"own_previous_root"`
	CertifiedRoot string            `json:"certified_previous_root"`
	Payments      []ReversedPayment `json:"reversed_payments"`
	// ForgedBatch is the encoding of such a batch, and Checkpoint then its epoch. The other fields are empty, except for any Certificate.
	ForgedBatch []byte `json:"forged_batch,omitempty"`
	// Configuration is the number of a change whose boundary, Checkpoint, this validator has passed without it. The roots and Payments are then empty.
	Configuration uint64 `json:"configuration,omitempty"`
}

// ReversedPayment is a final payment that the checkpoint of a Conflict lacks or contradicts.
type ReversedPayment struct {
	ID       payment.ID      `json:"id"`
	Epoch    uint64          `json:"epoch"`
	Payer    payment.Address `json:"payer"`
	Sequence uint64          `json:"sequence,string"`
	Payee    payment.Address `json:"payee"`
	Amount   uint64          `json:"amount,string"`
	// RivalID names the payment on which the checkpoint spends the coin, if it does.
	RivalID *payment.ID `json:"rival_id,omitempty"`
}

// Error implements error.
func (c *Conflict) Error() string {
	if c.ForgedBatch != nil {
		return fmt.Sprintf("other validators vote for a batch of epoch %d in which a payment has an invalid signature", c.Checkpoint)
	}
	if c.Configuration != 0 {
		return fmt.Sprintf("the chain has forked: certified checkpoint %d begins configuration %d, and this validator has passed it without that change; "+
			"any membership/%[2]d.change and later one is of the other history", c.Checkpoint, c.Configuration)
	}
	if len(c.Payments) == 0 {
		return fmt.Sprintf("the chain has forked: certified checkpoint %d follows root %s, and this validator has root %s", c.Checkpoint, c.CertifiedRoot, c.OwnRoot)
	}
	return fmt.Sprintf("certified checkpoint %d reverses %d payments that are final here, such as %s", c.Checkpoint, len(c.Payments), c.Payments[0].ID)
}

// detectConflict reports whether the next checkpoint has a Conflict, and then stops the replica.
func (r *Replica) detectConflict(bundle *checkpoint.Bundle) bool {
	if forged := r.findForgedBatch(bundle.Proposal, bundle.Batches); forged != nil {
		r.stopWithConflict(&Conflict{Checkpoint: forged.Epoch, Certificate: bundle.Certificate.Encode(), ForgedBatch: forged.Encoded})
		return true
	}
	var payments []ReversedPayment
	ownRoot, certifiedRoot := r.header.ComputeRoot(), bundle.Proposal.PreviousRoot
	if ownRoot == certifiedRoot {
		for _, reversal := range r.reviewer.listReversals(bundle.Proposal, bundle.Batches) {
			spend := reversal.Payment
			reversed := ReversedPayment{ID: spend.ID, Epoch: reversal.Epoch, Payer: spend.Payer, Sequence: spend.Sequence, Payee: spend.Payee, Amount: spend.Amount}
			if reversal.Rival != nil {
				reversed.RivalID = &reversal.Rival.ID
			}
			payments = append(payments, reversed)
		}
		if len(payments) == 0 {
			return false
		}
	}
	r.stopWithConflict(&Conflict{
		Checkpoint: bundle.Certificate.Epoch, Certificate: bundle.Certificate.Encode(), Payments: payments,
		OwnRoot: hex.EncodeToString(ownRoot[:]), CertifiedRoot: hex.EncodeToString(certifiedRoot[:]),
	})
	return true
}

func (r *Replica) stopWithConflict(conflict *Conflict) {
	r.conflict, r.output.Veto = conflict, conflict
	r.recovery.StopVoting()
	r.coordinator.Close()
}

// detectAdoptedForgery follows each completion of a job, and so precedes every output that a failed verification could prevent (R21).
func (r *Replica) detectAdoptedForgery() {
	if forged := r.fastPath.GetAdoptedForgery(); forged != nil && r.conflict == nil {
		r.stopWithConflict(&Conflict{Checkpoint: forged.Epoch, ForgedBatch: forged.Encoded})
	}
}

// findForgedBatch returns a batch whose verification has failed here, and which the reports alone make eligible, or nil.
// One faulty leader can make such a batch provisional, which R15 rejects. batches is by index in Proposal.Eligible, and can have nil elements.
func (r *Replica) findForgedBatch(proposal *checkpoint.Proposal, batches []*lane.Sealed) *lane.Sealed {
	for position, eligible := range proposal.Eligible {
		if batches[position] == nil || !r.fastPath.IsForged(eligible.Hash) && !r.coordinator.IsBatchInvalid(eligible.Hash) {
			continue
		}
		for index := range eligible.PaymentCount {
			if (eligible.IsEligible == nil || eligible.IsEligible[index]) && !slices.Contains(eligible.ProvisionalIndexes, index) {
				return batches[position]
			}
		}
	}
	return nil
}
