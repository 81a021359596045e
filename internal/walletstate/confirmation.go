package walletstate

// reliesOnFile reports whether only this file can show that the request is unpaid.
func (p *purchase) reliesOnFile() bool {
	return !p.isRanged() && !p.IsConfirmedUnpaid && GetSaleKey(p.Request).HasReference()
}

// needsConfirmation reports whether a payment that this file does not hold as final can have paid the request, and the ledger would not notice.
func (p *purchase) needsConfirmation(m *Machine) bool {
	refused := m.sales[GetSaleKey(p.Request)]
	isRefusalUnproven := refused != nil && (refused.MayBeOutdated || !m.acceptsOutcome(refused))
	return p.mayRepeatSkippedCoin(m) || p.reliesOnFile() && isRefusalUnproven
}

// mayRepeatSkippedCoin reports whether a coin that this file cannot explain can have paid the request, and the ledger would not notice.
func (p *purchase) mayRepeatSkippedCoin(m *Machine) bool {
	return p.reliesOnFile() && m.counters.SkippedAtMillis > 0
}

// isVerifyingSpends reports whether a running task can still show a spent coin as skipped.
func (m *Machine) isVerifyingSpends() bool {
	c := &m.counters
	return c.SpentCount > c.ExplainedCount && m.hasTaskUpTo(c.SpentCount-1)
}

// hasUncheckedSpend reports whether the file can attribute a spent coin to a selected payment whose outcome no task asks for.
func (m *Machine) hasUncheckedSpend(isSelected func(*entry) bool) bool {
	c := &m.counters
	for open := range m.unattended {
		if c.SpentCount > c.ExplainedCount && open.getMinSequence() < c.SpentCount && !open.hasTask() && isSelected(open) {
			return true
		}
	}
	return false
}

// isUnanswered reports whether a payment has an outcome that the gateways have neither proven nor claimed as forgotten.
// That claim does not count for a kept payment that is still payable.
func (m *Machine) isUnanswered(open *entry) bool {
	if m.isClosed(open) {
		return !open.isForgotten
	}
	return m.isKeptRanged(open)
}

// isKeptRanged reports whether a payment reserves a coin and stays pending if another file spends that coin, so it explains no spend.
func (m *Machine) isKeptRanged(open *entry) bool {
	return m.isKept(open) && open.Signed.IsRanged() && !open.IsPremature
}

// passesClaimedSpend reports whether a payment for a shop would follow a coin that only the account read shows as spent.
// Another file can have spent it on this request. Send passes such a coin only through the pipeline.
func (p *purchase) passesClaimedSpend(m *Machine) bool {
	if !p.IsHandOver || !p.reliesOnFile() || m.account.latestRead.NextSequence <= m.counters.SpentCount {
		return false
	}
	sequence, _ := m.findFreeSequence()
	return sequence > m.counters.SpentCount
}
