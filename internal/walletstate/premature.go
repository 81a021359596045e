package walletstate

// Neither a ranged payment nor its void can apply earlier than payment.MaxLifetimeEpochs before its last epoch. A wallet signs
// without knowing the epoch, so it can hold such a premature payment. That one reserves no coin, explains none, and delays no purchase.

import (
	"slices"

	"voltra.dev/voltra/payment"
)

// maxEpochLag covers the distance from a checkpoint with AccountProofEnded.IsCurrent to the open epoch, at two epochs a second.
const maxEpochLag = 32

func (r *Record) isPrematureAt(epoch uint64) bool {
	return r.State == StatePending && r.Signed.LastEpoch-min(epoch, r.Signed.LastEpoch) > payment.MaxLifetimeEpochs+maxEpochLag
}

// provePremature asks for a current checkpoint if that can explain why an earlier payment has no outcome.
func (p *purchase) provePremature(m *Machine) {
	for open := range m.unattended {
		if !open.IsPremature && open.isPrematureAt(max(m.counters.ProvenCheckpoint, p.Request.LastEpoch)) {
			m.startAccountProof(0, queryTimeout)
		}
	}
}

// markPremature requires a current certified checkpoint.
func (m *Machine) markPremature(checkpoint uint64) {
	for _, open := range slices.Clone(m.unresolved) {
		if !open.IsPremature && open.isPrematureAt(checkpoint) {
			m.storeFlag(open, &open.IsPremature, true)
			m.fillGaps()
		}
	}
}

// isStillPremature also takes the epochs of outcomes. One that a gateway overstates only causes further account proofs.
func (m *Machine) isStillPremature(open *entry) bool {
	return open.IsPremature && open.isPrematureAt(max(m.counters.ProvenCheckpoint, m.counters.HighestEpoch))
}
