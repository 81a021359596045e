package walletstate

// With Config.TrustsGateways, claims count as evidence. The file stores how far they have raised the counters, so that they bind no verifying wallet.

func (c *Counters) recordTrust(previous Counters) {
	c.TrustedSpendCount += c.SpentCount - previous.SpentCount
	c.TrustedCheckpointCount += c.ProvenCheckpoint - previous.ProvenCheckpoint
}

// withdrawTrust restores the verified counters, and keeps the claimed sequence number as an assumption.
func (c *Counters) withdrawTrust() {
	if c.TrustedSpendCount > 0 {
		c.AssumedCount = max(c.AssumedCount, c.SpentCount)
		c.SpentCount -= c.TrustedSpendCount
		c.BaseCount = c.SpentCount
	}
	c.ProvenCheckpoint -= c.TrustedCheckpointCount
	c.TrustedSpendCount, c.TrustedCheckpointCount = 0, 0
}

// proveAssumedCoins asks for a certified account if an unresolved payment follows a coin that is only assumed to be spent.
func (m *Machine) proveAssumedCoins() {
	if c := &m.counters; c.AssumedCount > c.SpentCount && m.countUnresolvedUpTo(c.SpentCount) < len(m.unresolved) {
		m.startAccountProof(c.AssumedCount, QueryTimeout)
	}
}
