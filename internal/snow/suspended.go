package snow

import "slices"

// R18 depends on the order in which batches and decisions arrive. So an entry that fails it is suspended: it has no claim and
// is no rival, but its answers are counted. To resume it has the same effect as a late arrival of the entry.

// maxSuspendedTicks covers the repair of a lost batch. It bounds the work that a faulty batcher can cause.
const maxSuspendedTicks = 2 * overtakenTicks

func (v *Voter) suspendEntry(batch *batchState, index int) {
	entry := v.separateEntry(batch, index)
	v.setConfidence(batch, entry, None)
	entry.isOpposed, batch.hasOpposed = true, true
	v.closeIfRival(batch, index) // R15
	suspended := coinEntry{batch: batch, index: index, state: entry}
	suspended.recordNumbering()
	v.suspended = append(v.suspended, suspended)
}

// resumeEntries reviews the suspended entries in their order of arrival.
func (v *Voter) resumeEntries() {
	v.suspended = slices.DeleteFunc(v.suspended, func(entry coinEntry) bool {
		switch batch := entry.batch; {
		case entry.state.isClosed || v.findEpoch(batch.Epoch) == nil:
		case v.canBeDecided(entry) && v.config.ResumeEntry(batch.Epoch, entry.getPayment(), v.isAcceptedBySample(&entry.state.tally)):
			entry.state.isOpposed = false
			v.indexEntry(batch, entry.index)
		case v.tick-batch.addedTick >= maxSuspendedTicks:
			batch.closeEntry(entry.state)
		default:
			return false
		}
		return true
	})
}

// canBeDecided is false in a frozen epoch until the entry can be adopted (R7). It would hold its coin, and let its successor hold the next one.
func (v *Voter) canBeDecided(entry coinEntry) bool {
	return !entry.batch.epoch.isFrozen || entry.state.tally.countAtLeast(v.beta) >= v.config.Parameters.AdoptThreshold
}

// isAcceptedBySample reports whether most members prefer an entry, or more have voted for it than can be faulty.
func (v *Voter) isAcceptedBySample(counted *tally) bool {
	parameters := v.config.Parameters
	return 2*counted.countAtLeast(Preferred) > parameters.SampleSize || counted.countAtLeast(Voted) >= parameters.AdoptThreshold
}
