package walletstate

// A device's clock can be wrong by years, so only certified checkpoints date a skipped coin and end its retention.
// They also show that a network which was restored from an archive has lost coins that this file has verified as spent.

import "time"

// undatedMillis is Counters.SkippedAtMillis until a checkpoint holds the skipped coin. JavaScript represents it exactly.
const undatedMillis = 1<<53 - 1

// GetSkippedTime returns a time before which every coin that this file has skipped was spent, or the zero time if there is none.
func (m *Machine) GetSkippedTime() time.Time {
	if millis := m.counters.SkippedAtMillis; millis != 0 {
		return time.UnixMilli(max(millis, -millis))
	}
	return time.Time{}
}

func (m *Machine) hasRetentionEnded(nowMillis int64) bool {
	return m.counters.SkippedAtMillis > 0 && nowMillis >= m.counters.SkippedAtMillis+m.config.Retention.Milliseconds()
}

// proveSkippedTime asks for a checkpoint that can date the skipped coin or end its retention.
func (m *Machine) proveSkippedTime() {
	if m.counters.SkippedAtMillis == undatedMillis {
		m.startAccountProof(m.counters.SpentCount, QueryTimeout)
	} else if m.hasRetentionEnded(m.now.UnixMilli()) {
		m.startAccountProof(0, QueryTimeout)
	}
}

func (m *Machine) dateSkippedCoins(proof *AccountProofEnded) {
	c := &m.counters
	if c.SkippedAtMillis == undatedMillis && proof.TimeMillis > 0 && proof.NextSequence >= c.SpentCount {
		c.SkippedAtMillis = proof.TimeMillis
	} else if m.hasRetentionEnded(proof.TimeMillis) {
		c.SkippedAtMillis = -c.SkippedAtMillis
	}
}

func (e GapClaimed) applyTo(m *Machine) {
	if task, isRunning := m.tasks[e.Task]; isRunning && task.entry.getMinSequence() <= m.counters.SpentCount { // The file shows no gap.
		m.startAccountProof(0, QueryTimeout)
	}
}

// dropLostSpends requires an account that reflects every resolved payment.
// The file cannot tell where its own spends end, and another file can have spent coins since the restore, so it explains none.
func (m *Machine) dropLostSpends(proof *AccountProofEnded) {
	if c := &m.counters; m.lacksSpends(proof) {
		m.markLostSales(proof.NextSequence) // First, because only the higher SpentCount makes a file look for them after a crash.
		m.lostSpentCount, c.ExplainedCount = max(m.lostSpentCount, c.SpentCount), 0
		c.SpentCount, c.BaseCount, m.pipeline.state = proof.NextSequence, proof.NextSequence, pipelineClosed
		for _, open := range m.unresolved {
			if c.SpentCount > 0 && open.State == StatePending && !open.Signed.IsRanged() && !open.IsFiller && open.GetSaleKey().HasReference() && !m.isClosed(open) {
				m.storeFlag(open, &open.IsSuperseded, true) // One of the unexplained coins can have paid its request.
			}
		}
		m.fillGaps()
	}
}

func (m *Machine) lacksSpends(proof *AccountProofEnded) bool {
	return proof.NextSequence < m.counters.SpentCount && !proof.HasLaterPayments && !m.config.TrustsGateways
}

// hasSupersededSubmission reports whether a payment that dropLostSpends has superseded is still being submitted, so that fillers would make it final.
func (m *Machine) hasSupersededSubmission(open *entry) bool {
	if open.IsSuperseded && open.getMinSequence() <= m.lostSpentCount {
		for _, task := range m.tasks {
			if task.entry == open && task.kind == TaskSubmit {
				return true
			}
		}
	}
	return false
}

// dropLostEpochs acts on a current checkpoint, because no epoch of its chain exceeds it by over maxEpochLag.
// To a slow clock, a replayed one is current too. Only that of a restored chain has a lower number and a later time than a verified one.
func (c *Counters) dropLostEpochs(proof *AccountProofEnded) {
	checkpoint := proof.Checkpoint
	if !proof.IsCurrent || checkpoint < c.ProvenCheckpoint && proof.TimeMillis <= c.ProvenAtMillis {
		return
	}
	if c.ProvenCheckpoint > checkpoint+maxEpochLag { // A restore has lost that checkpoint.
		c.ProvenCheckpoint, c.HighestEpoch = checkpoint, checkpoint
	}
	c.HighestEpoch = min(c.HighestEpoch, checkpoint+maxEpochLag) // A gateway can also have overstated it.
}
