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
}

// newVeto requires at least one reversal. batches is by index in Proposal.Eligible, and can have nil elements.
func newVeto(proposal *checkpoint.Proposal, batches []*lane.Batch, reversals []finality.Reversal) *Veto {
	veto := &Veto{Checkpoint: proposal.Epoch, PaymentCount: len(reversals), FirstPaymentID: reversals[0].Payment.ID}
	reversedIDs := map[payment.Coin]payment.ID{}
	for _, reversal := range reversals {
		if reversedIDs[reversal.Payment.GetCoin()] = reversal.Payment.ID; reversal.Epoch > proposal.Epoch {
			veto.OpenEpochCount++
		}
	}
	for position, eligible := range proposal.Eligible {
		if batches[position] == nil {
			continue
		}
		for _, index := range eligible.ProvisionalIndexes {
			entry := &batches[position].Payments[index]
			if id, isReversed := reversedIDs[entry.GetCoin()]; isReversed && id != entry.ID {
				delete(reversedIDs, entry.GetCoin())
				veto.ProvisionalRivalCount++
			}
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
	return v.ProvisionalRivalCount > 0 || (v.OpenEpochCount == v.PaymentCount && isCheckpointApplied)
}
