package snow

import (
	"math"
	"slices"
	"time"

	"voltra.dev/voltra/internal/lane"
)

// A validator that has heard nothing for some time learns of the decisions of that time only afterwards. To date them, it marks
// each batch that the others can have decided meanwhile, until they are seen to vote on it.
//
// A batcher that has shared the silence can give such a payment a second entry, for which the others do vote. So its batch is
// decided only after the first entries have arrived. That is a delay like a late status, and no rule depends on it.
// If the delay ends first, that batch counts as one of the silence.
//
// Heavy loss lets some statuses through, and so is no silence. Each batch therefore also has a bound: the time of the latest status that has shown
// progress of the others' votes on it. Until there is one, the bound follows the covered time at its arrival, before which nobody had decided it.
// If this validator seals a batch while it lacks one that others have locked, the votes can be for second entries, so that bound does not rise.
// The same holds after a lag behind the checkpoints, until the statuses have shown the locks of the epochs that it has just opened.

const (
	// maxCoverageLag is how far the covered time is behind in an idle network without faults.
	maxCoverageLag = 600 * time.Millisecond
	// missedBatchLag replaces maxCoverageLag while a missing batch stops the covered time.
	missedBatchLag = 450 * time.Millisecond
)

// Silence is a period in which too few statuses have arrived to decide an entry, on the clock of the covered time.
// Start is negative for the time before this validator's start.
type Silence struct{ Start, End time.Duration }

// RecordSilence marks the open batches, and those that arrive until the covered time reaches the end of silence.
func (v *Voter) RecordSilence(silence Silence) {
	if v.silence, v.lacksDecisions = silence, true; silence.Start >= 0 {
		v.heldUntilTick = math.MaxInt
	}
	for _, epoch := range v.epochs {
		for index := range epoch.lanes {
			chain := &epoch.lanes[index]
			for _, batch := range chain.batches[chain.firstOpen:] {
				batch.spansSilence, batch.canRepeatEntries = true, true
			}
		}
	}
}

// RecordLag takes the latest time at which the others had left both live epochs of this validator, or it was still fetching their checkpoints.
func (v *Voter) RecordLag(end time.Duration) { v.lagEnd = end }

// RecordStatusTime takes a time by which the latest status of another member was sent.
func (v *Voter) RecordStatusTime(sentBy time.Duration) { v.statusTime = sentBy }

// UpdateCatchUp reports whether this validator holds every batch that others can have decided during the latest silence, and has closed
// those of the epochs that are not frozen. One of a frozen epoch can stay open until its checkpoint, so it only affects DescribeDecision.
func (v *Voter) UpdateCatchUp() (hasCaughtUp bool) {
	if !v.lacksDecisions || v.coveredTime < v.silence.End {
		return !v.lacksDecisions
	}
	v.lacksDecisions, hasCaughtUp = false, true
	for _, epoch := range v.epochs {
		if slices.ContainsFunc(epoch.batches, func(batch *batchState) bool { return batch.spansSilence && !v.isClosed(batch) }) {
			v.lacksDecisions, hasCaughtUp = true, hasCaughtUp && epoch.isFrozen
		}
	}
	return hasCaughtUp
}

// ReleaseDecisions ends the wait for the batches of the silence after the next Step, which decides those.
func (v *Voter) ReleaseDecisions() { v.heldUntilTick = min(v.heldUntilTick, v.tick+2) }

// RecordOwnBatch tells that this validator has sealed batch, which it has just added.
func (v *Voter) RecordOwnBatch(batch *lane.Batch) {
	state := v.findEpoch(batch.Epoch).lanes[batch.Lane].batches[batch.Height]
	state.canRepeatEntries = state.spansSilence
	if state.followsMissedBatch = v.coveredTime < v.lagEnd || v.lacksLockedBatch(); state.followsMissedBatch {
		state.decisionBound = v.coveredTime + missedBatchLag
	}
}

// lacksLockedBatch reports whether more members than alpha leaves out have locked a batch that this validator does not hold.
func (v *Voter) lacksLockedBatch() bool {
	for _, epoch := range v.epochs {
		for index := range epoch.lanes {
			chain, lockCount := &epoch.lanes[index], 0
			for position := range chain.members {
				if int(chain.members[position].lockedLength) > len(chain.batches) {
					lockCount++
				}
			}
			if lockCount > v.config.Parameters.SampleSize-v.config.Parameters.Alpha {
				return true
			}
		}
	}
	return false
}

func (v *Voter) isDecisionHeld(batch *batchState) bool {
	return batch.canRepeatEntries && !batch.spansSilence && v.tick < v.heldUntilTick
}

// isSeenInVoting reports whether so many members have an undecided vote for batch that they are not only this validator and those that were cut off with it.
func (v *Voter) isSeenInVoting(batch *batchState) bool {
	parameters := v.config.Parameters
	return batch.tally.countAtLeast(Voted)-batch.tally.countAtLeast(v.beta) >= min(parameters.SampleSize-parameters.Alpha+2, parameters.Alpha)
}

// reportDecided calls Config.OnDecided.
func (v *Voter) reportDecided(batch *batchState, index int) {
	v.decidingBatch = batch
	v.config.OnDecided(batch.Epoch, &batch.Payments[index])
	v.decidingBatch = nil
}

// DescribeDecision reports whether a call of Config.OnDecided runs, and whether others can have decided its entry during the latest silence.
// Otherwise they have not decided it long before bound.
func (v *Voter) DescribeDecision() (isDeciding, spansSilence bool, bound time.Duration) {
	batch := v.decidingBatch
	if batch == nil {
		return false, false, 0
	}
	return true, batch.spansSilence || batch.canRepeatEntries && v.lacksDecisions, batch.decisionBound
}
