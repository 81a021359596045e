package walletstate

// The lower bound. Every coin below BaseCount is spent, and SpentCount - BaseCount further coins are spent by distinct
// verified payments or voids of this file. A ranged payment does not show its coin, so it is counted only if its
// MinSequence excludes the coins below BaseCount.
//
// Skipped coins. Each unresolved payment can explain one spent coin. If those and ExplainedCount together are
// fewer than SpentCount, another wallet file has spent a coin, and can have paid any request.

import (
	"slices"
	"sort"

	"voltra.dev/voltra/payment"
)

const (
	// MaxPendingCount is the most payments of one payer that a gateway admits at once.
	MaxPendingCount = 1 << 14
	// maxFillerCount is the widest gap that the wallet fills at once. The payments behind a wider one expire,
	// unless it consists of lost spends.
	maxFillerCount = 1024
)

// raiseSpentCount requires evidence that every coin below count is spent.
func (c *Counters) raiseSpentCount(count uint64) {
	if count > c.SpentCount {
		c.SpentCount, c.BaseCount = count, count
	}
}

// countOwnSpend requires evidence that a payment or a void has spent a coin from minSequence on. By R5, all earlier coins are spent.
func (c *Counters) countOwnSpend(minSequence uint64) {
	if c.raiseSpentCount(minSequence); minSequence >= c.BaseCount {
		c.SpentCount++
	}
	c.ExplainedCount++
}

// hasSharedVoid reports whether an unresolved payment has the same void entry as a resolved one. The last of them counts its spend.
func (m *Machine) hasSharedVoid(resolved *entry) bool {
	return slices.ContainsFunc(m.unresolved, func(open *entry) bool {
		return open.getMinSequence() == resolved.getMinSequence() && open.Signed.GetVoidEntry() == resolved.Signed.GetVoidEntry()
	})
}

// mayBeTooLow reports whether this file can have spent coins that SpentCount lacks, beyond its unresolved payments.
func (c *Counters) mayBeTooLow() bool { return max(c.ExplainedCount, c.AssumedCount) > c.SpentCount }

func (m *Machine) countUnresolvedUpTo(sequence uint64) int {
	return sort.Search(len(m.unresolved), func(index int) bool { return m.unresolved[index].getMinSequence() > sequence })
}

func (m *Machine) recordSkippedCoins() {
	c := &m.counters
	if c.SpentCount <= c.ExplainedCount {
		return
	}
	openCount := uint64(m.countUnresolvedUpTo(c.SpentCount - 1))
	for open := range m.unattended {
		if m.isStillPremature(open) && open.getMinSequence() < c.SpentCount {
			openCount--
		}
	}
	if c.SpentCount > c.ExplainedCount+openCount {
		c.ExplainedCount, c.SkippedAtMillis = c.SpentCount-openCount, undatedMillis
	}
}

// isClosed reports whether evidence shows that neither the payment nor its void can spend a further coin.
func (m *Machine) isClosed(candidate *entry) bool {
	if candidate.Signed.IsRanged() {
		return candidate.Signed.LastEpoch <= m.counters.ProvenCheckpoint
	}
	return candidate.Signed.Sequence < m.counters.SpentCount
}

func (m *Machine) canSpendCoin(open *entry) bool { return !m.isClosed(open) && !open.IsPremature }

// findFreeSequence returns the first coin that stays unspent if each unresolved payment spends one, and the payments behind it.
func (m *Machine) findFreeSequence() (sequence uint64, behindGap []*entry) {
	sequence = max(m.counters.SpentCount, m.counters.AssumedCount)
	for index, open := range m.unresolved {
		isProbablyReplaced := open.IsVoidUnknown && open.Signed.IsRanged() // A replacement spends no coin of its own.
		if minSequence := open.getMinSequence(); minSequence > sequence {
			return sequence, m.unresolved[index:]
		} else if minSequence >= max(m.counters.BaseCount, m.counters.AssumedCount) && m.canSpendCoin(open) && !isProbablyReplaced {
			sequence++
		}
	}
	return sequence, nil
}

// fillGaps spends each free coin below an unexpired pending payment on a filler: a payment of one
// minor unit to the account itself. Without it, that payment could not become final (R5).
func (m *Machine) fillGaps() {
	for !m.hasWriteFailed {
		sequence, behindGap := m.findFreeSequence()
		var expiresAt uint64
		for _, waiting := range behindGap {
			isFillable := waiting.getMinSequence()-sequence <= maxFillerCount || waiting.getMinSequence() <= m.lostSpentCount
			if waiting.State == StatePending && !waiting.IsFiller && isFillable && !m.hasSupersededSubmission(waiting) {
				expiresAt = max(expiresAt, waiting.Signed.ExpiresAt)
			}
		}
		if sequence < m.lostSpentCount && sequence-m.counters.SpentCount >= maxFillerCount { // The outcome of a filler continues the loop.
			return
		} else if expiresAt <= m.refusedFillerExpiry || isExpired(m.now, expiresAt) {
			return
		}
		fields := payment.Payment{Sequence: sequence, Payee: m.config.Key.GetAddress(), Amount: 1, ExpiresAt: expiresAt}
		filler, err := m.signPayment(fields, Record{IsFiller: true})
		if err != nil { // The next purchase tries again.
			return
		}
		m.startBackgroundTask(filler, TaskSubmit)
		for _, open := range m.unresolved[m.countUnresolvedUpTo(sequence):] {
			if open.State == StatePending && open.isBeingCancelled() && !open.hasTask() { // Its void has waited for that coin.
				m.startBackgroundTask(open, TaskCancel)
			}
		}
	}
}

func (m *Machine) signPayment(fields payment.Payment, record Record) (signed *entry, err error) {
	record.State = StatePending
	if record.Signed, _, err = payment.SignPayment(m.config.Key, m.config.Network, fields); err != nil {
		return nil, err
	}
	signed = m.addEntry(&record)
	m.storeRecord(signed, record)
	return signed, nil
}

// discardEntry stops asking for the outcome of a payment or its void, and assumes that it has spent a coin unless it is premature.
func (m *Machine) discardEntry(closed *entry) {
	record := closed.Record
	if record.IsVoidUnknown = false; record.State == StatePending {
		record.State = StateDiscarded
	}
	if !m.isStillPremature(closed) {
		m.counters.ExplainedCount++
	}
	m.storeRecord(closed, record)
}

// discardForgotten keeps a payment from Send, because its caller was told that the outcome is unknown.
func (m *Machine) discardForgotten() {
	isDue := func(open *entry) bool {
		return open.isForgotten && open.taskCount == 0 && m.isClosed(open) && (open.isHandedOver() || open.IsFiller || open.IsVoidUnknown)
	}
	for index := slices.IndexFunc(m.unresolved, isDue); index >= 0; index = slices.IndexFunc(m.unresolved, isDue) {
		m.discardEntry(m.unresolved[index])
	}
}
