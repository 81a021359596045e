package walletstate

import "voltra.dev/voltra/payment"

// reliesOnFile reports whether only this file can show that the request is unpaid.
func (p *purchase) reliesOnFile() bool {
	return !p.isRanged() && !p.IsConfirmedUnpaid && GetSaleKey(p.Request).HasReference()
}

// needsConfirmation reports whether a payment that this file does not hold as final can have paid the request, and the ledger would not notice.
func (p *purchase) needsConfirmation(m *Machine) bool {
	refused := m.sales[GetSaleKey(p.Request)]
	isRefusalUnproven := refused != nil && (refused.MayBeOutdated || !m.acceptsOutcome(refused))
	return p.reliesOnFile() && (m.isRetained(m.counters.SkippedAtMillis) || isRefusalUnproven || !p.isShortSale(m) && m.hasUnverifiedSpend())
}

// isShortSale is true for a sale at a till. A wallet that signs those learns most outcomes only after the validators have forgotten them.
func (p *purchase) isShortSale(m *Machine) bool {
	return p.IsHandOver && isExpired(m.now.Add(payment.MaxRangedLifetime), p.getExpiry(m))
}

// hasUnverifiedSpend reports whether the file attributes a spent coin to an own payment whose outcome it has failed to learn.
func (m *Machine) hasUnverifiedSpend() bool {
	c := &m.counters
	for open := range m.unattended {
		if c.SpentCount > c.ExplainedCount && open.getMinSequence() < c.SpentCount && !m.isStillPremature(open) && !open.hasTask() {
			return true
		}
	}
	return m.isRetained(c.DiscardedAtMillis)
}

// isVerifyingSpends reports whether a running task can still show a spent coin as skipped.
func (m *Machine) isVerifyingSpends() bool {
	c := &m.counters
	return c.SpentCount > c.ExplainedCount && m.hasTaskUpTo(c.SpentCount-1)
}

func (m *Machine) isRetained(timeMillis int64) bool {
	return timeMillis != 0 && m.now.UnixMilli() < timeMillis+m.config.Retention.Milliseconds()
}
