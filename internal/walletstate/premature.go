package walletstate

// Neither a ranged payment nor its void can apply earlier than payment.MaxLifetimeEpochs before its last epoch. Send and an offline Sign
// do not know the epoch, so a wallet can hold such a premature payment. That one reserves no coin, explains none, and delays no purchase.

import (
	"slices"

	"voltra.dev/voltra/payment"
)

// maxEpochLag covers the distance from a checkpoint with AccountProofEnded.IsCurrent to the open epoch, at two epochs a second.
const maxEpochLag = 32

// checkpointTimeout covers a slow account proof. With the account read before it, it is below the default timeout of a call.
const checkpointTimeout = 3 * QueryTimeout

func (r *Record) isPrematureAt(epoch uint64) bool {
	return r.State == StatePending && r.Signed.LastEpoch-min(epoch, r.Signed.LastEpoch) > payment.MaxLifetimeEpochs+maxEpochLag
}

// provePremature asks for a current checkpoint if that can explain why an earlier payment has no outcome.
func (p *purchase) provePremature(m *Machine) {
	epoch := m.counters.ProvenCheckpoint
	if m.exactCount == 0 { // No payment depends on the answer, so an estimate can save the proof.
		epoch = max(epoch, p.Request.LastEpoch)
	}
	for open := range m.unattended {
		if !open.IsPremature && open.isPrematureAt(epoch) {
			m.startAccountProof(0, QueryTimeout)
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

// needsCheckpoint reports whether a shop would get a payment that no certified checkpoint shows as cancellable.
// Elapsed time is no substitute, because epochs can stall, and HighestEpoch is none, because a gateway can overstate it.
func (p *purchase) needsCheckpoint(m *Machine) bool {
	isFirstHandOver := p.IsHandOver && (p.existing == nil || !p.existing.isHandedOver() && m.isUsableByShop(p.existing))
	return isFirstHandOver && p.getLastEpoch() > m.counters.ProvenCheckpoint+payment.MaxLifetimeEpochs
}

func (m *Machine) isUsableByShop(sale *entry) bool {
	return !sale.IsCancelledByPayer && !isExpired(m.now, sale.Signed.ExpiresAt)
}

// getLastEpoch prefers the existing payment, because a SaleKey with a reference omits the last epoch.
func (p *purchase) getLastEpoch() uint64 {
	if p.existing != nil {
		return p.existing.Signed.LastEpoch
	}
	return p.Request.LastEpoch
}

// lacksCheckpoint reports whether Sign must fail after proveCancellable. It signs without the evidence only if no gateway
// reports or proves the account, and no current header shows the payment as premature.
func (p *purchase) lacksCheckpoint(m *Machine) bool {
	isPremature := p.isOnline && m.account.headerNumber > 0 && p.getLastEpoch() > m.account.headerNumber+payment.MaxLifetimeEpochs+maxEpochLag
	return p.needsCheckpoint(m) && (p.hasCurrentProof(m) || p.hasAccountClaim(m) || isPremature)
}

func (p *purchase) hasAccountClaim(m *Machine) bool {
	return p.hasRead && m.account.latestRead.HasClaim
}

func (p *purchase) hasCurrentProof(m *Machine) bool {
	return m.account.currentProofCount > p.initialProofCount
}

func (p *purchase) proveCancellable(m *Machine) {
	timeout := QueryTimeout
	if p.hasAccountClaim(m) {
		timeout = checkpointTimeout
	}
	if p.needsCheckpoint(m) {
		m.startProofTask(Task{Timeout: timeout, MinCheckpoint: p.getLastEpoch() - payment.MaxLifetimeEpochs, NeedsHeader: !p.hasAccountClaim(m)})
	}
}

// wasIgnored reports whether the purchase has skipped a payment as premature, which a later checkpoint does not confirm.
func (m *Machine) wasIgnored(open *entry) bool { return open.IsPremature && !m.isStillPremature(open) }
