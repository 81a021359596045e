package walletstate

// A wallet cannot tell an abandoned sale from a paid one without a connection. So a shop gets a new payment only if each
// abandoned one has an outcome or gets one by that payment, or if the caller confirms that its shop has submitted it.

import (
	"slices"

	"voltra.dev/voltra/payment"
)

// listUncancelled returns the abandoned payments that a new payment would wait for, or would leave chargeable once it is final.
func (p *purchase) listUncancelled(m *Machine) (uncancelled []*entry) {
	if !p.IsHandOver || len(m.unattended) == 0 {
		return nil
	}
	replaced, minSequence := p.listReplaceable(m), p.chooseMinSequence(m)
	for _, open := range m.unresolved {
		isEnded := isExpired(m.now, open.Signed.ExpiresAt) || slices.Contains(replaced, open) || !open.Signed.IsRanged() && open.Signed.Sequence <= minSequence
		if m.isAbandoned(open) && m.canSpendCoin(open) && open.callTaskCount == 0 && (!p.isRanged() || !isEnded) && !slices.Contains(p.ConfirmedSubmitted, open.Signed) {
			uncancelled = append(uncancelled, open)
		}
	}
	return uncancelled
}

// awaitCancellations waits for the running cancellations of the payments, and otherwise asks for the caller's confirmation.
func (m *Machine) awaitCancellations(uncancelled []*entry) Reply {
	if end, isWaiting := m.findWaitEnd(func(open *entry) bool { return slices.Contains(uncancelled, open) }); isWaiting {
		return Reply{WaitUntil: end}
	}
	payments := make([]payment.Signed, len(uncancelled))
	for index, open := range uncancelled {
		payments[index] = open.Signed
	}
	return Reply{IsDone: true, Failure: FailureSubmissionUnconfirmed, Uncancelled: payments}
}
