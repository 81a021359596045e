package walletstate

// With Config.TrustsGateways, claims count as evidence. The file stores how far they have raised the counters, so that they bind no verifying wallet.

func (c *Counters) recordTrust(previous Counters) {
	c.TrustedSpendCount += c.SpentCount - previous.SpentCount
	c.TrustedCheckpointCount += c.ProvenCheckpoint - previous.ProvenCheckpoint
	if c.SkippedAtMillis != previous.SkippedAtMillis && c.ProvenCheckpoint > 0 { // A claimed time needs no new checkpoint.
		c.TrustedCheckpointCount = max(c.TrustedCheckpointCount, 1)
	}
}

// withdrawTrust restores the verified counters, and keeps the claimed sequence number as an assumption.
func (c *Counters) withdrawTrust() {
	if c.TrustedSpendCount > 0 {
		c.AssumedCount = max(c.AssumedCount, c.SpentCount)
		c.SpentCount -= c.TrustedSpendCount
		c.BaseCount = c.SpentCount
	}
	if c.TrustedCheckpointCount > 0 && c.SkippedAtMillis != 0 { // A claimed time can have dated it, or ended its retention.
		c.SkippedAtMillis = undatedMillis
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
