package replica

import (
	"fmt"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// Veto is the error of R16 for a valid proposal. Within the fault bound, such a proposal is never certified.
// "Vetoes" in docs/safety.md derives the two cases that occur there.
type Veto struct {
	Checkpoint uint64
	// PaymentCount final payments would be reversed, of which FirstPaymentID is one.
	PaymentCount   int
	FirstPaymentID payment.ID
	// ProvisionalRivalCount of them have a rival with a provisional entry.
	ProvisionalRivalCount int
	// OpenEpochCount of them are final in the open epoch.
	OpenEpochCount int
	// UnexplainedCounts of them, in the closing and in the open epoch, have no provisional rival and share no account with an earlier reversal.
	UnexplainedCounts [2]int
}

// newVeto requires at least one reversal. batches is by index in Proposal.Eligible, and can have nil elements.
func newVeto(proposal *checkpoint.Proposal, batches []*lane.Batch, reversals []finality.Reversal) *Veto {
	veto := &Veto{Checkpoint: proposal.Epoch, PaymentCount: len(reversals), FirstPaymentID: reversals[0].Payment.ID}
	isProvisional := map[payment.ID]bool{}
	for position, eligible := range proposal.Eligible {
		if batches[position] == nil {
			continue
		}
		for _, index := range eligible.ProvisionalIndexes {
			isProvisional[batches[position].Payments[index].ID] = true
		}
	}
	isAffected := map[payment.Address]bool{}
	for _, reversal := range reversals {
		reversed, rival, epochOffset := reversal.Payment, reversal.Rival, 0
		if reversal.Epoch > proposal.Epoch {
			veto.OpenEpochCount, epochOffset = veto.OpenEpochCount+1, 1
		}
		if rival != nil && isProvisional[rival.ID] {
			veto.ProvisionalRivalCount++
		} else if !isAffected[reversed.Payer] && !isAffected[reversed.Payee] {
			veto.UnexplainedCounts[epochOffset]++
		}
		if isAffected[reversed.Payer], isAffected[reversed.Payee] = true, true; rival != nil {
			isAffected[rival.Payee] = true
		}
	}
	return veto
}

// Error implements error.
func (v *Veto) Error() string {
	return fmt.Sprintf("the proposal for checkpoint %d would reverse %d payments that are final here (%d in the open epoch, %d with a provisional rival), such as %s",
		v.Checkpoint, v.PaymentCount, v.OpenEpochCount, v.ProvisionalRivalCount, v.FirstPaymentID)
}

// IsWithinFaultBound reports whether the veto can occur with at most f faulty validators.
// isCheckpointApplied tells whether another validator has already applied v.Checkpoint.
func (v *Veto) IsWithinFaultBound(isCheckpointApplied bool) bool {
	return v.UnexplainedCounts[0] == 0 && (v.UnexplainedCounts[1] == 0 || isCheckpointApplied)
}
