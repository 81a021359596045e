package replica

import (
	"encoding/hex"
	"fmt"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/payment"
)

// Conflict is the evidence that a certified checkpoint contradicts this validator's snapshot or final payments (R16).
// That takes more than a fifth of the validators to lie, lose votes or run twice. A replica with a Conflict
// applies no checkpoint, sends no message and is never ready, so its disk keeps what it has reported as final.
type Conflict struct {
	Checkpoint  uint64 `json:"checkpoint"`
	Certificate []byte `json:"certificate"`
	// OwnRoot and CertifiedRoot are those of the snapshot before Checkpoint, in hexadecimal. They differ if the chain has forked.
	OwnRoot       string            `json:"own_previous_root"`
	CertifiedRoot string            `json:"certified_previous_root"`
	Payments      []ReversedPayment `json:"reversed_payments"`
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
	if len(c.Payments) == 0 {
		return fmt.Sprintf("the chain has forked: certified checkpoint %d follows root %s, and this validator has root %s", c.Checkpoint, c.CertifiedRoot, c.OwnRoot)
	}
	return fmt.Sprintf("certified checkpoint %d reverses %d payments that are final here, such as %s", c.Checkpoint, len(c.Payments), c.Payments[0].ID)
}

// detectConflict reports whether the next checkpoint has a Conflict, and then stops the replica.
func (r *Replica) detectConflict(bundle *checkpoint.Bundle) bool {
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
	r.conflict = &Conflict{
		Checkpoint: bundle.Certificate.Epoch, Certificate: bundle.Certificate.Encode(), Payments: payments,
		OwnRoot: hex.EncodeToString(ownRoot[:]), CertifiedRoot: hex.EncodeToString(certifiedRoot[:]),
	}
	r.output.Veto = r.conflict
	r.recovery.StopVoting()
	r.coordinator.Close()
	return true
}
