package snow

import (
	"math"
	"slices"
)

// A second entry helps a payment only if the other lanes are faster than that of its first. In a slow network it only adds work.
// So an entry's delay counts relative to the median lane, which a minority of the batchers cannot move.

// noBacklogTick is the backlog tick of a lane in which no batch waits. Every undecided entry lags behind it.
const noBacklogTick = math.MaxInt

// computeMedianBacklogTick returns the median of findBacklogTick over the lanes.
func (v *Voter) computeMedianBacklogTick() int {
	ticks := make([]int, v.config.LaneCount)
	for laneIndex := range ticks {
		ticks[laneIndex] = v.findBacklogTick(laneIndex)
	}
	slices.Sort(ticks)
	return ticks[len(ticks)/2]
}

// findBacklogTick returns the addedTick of the oldest batch that can still rise after the lane's newest decided one.
func (v *Voter) findBacklogTick(laneIndex int) int {
	tick := noBacklogTick
	for _, epoch := range slices.Backward(v.epochs[:]) {
		chain := &epoch.lanes[laneIndex]
		for _, batch := range slices.Backward(chain.batches[max(chain.firstOpen-1, 0):]) {
			switch {
			case len(batch.Payments) == 0:
			case epoch.isFrozen || batch.confidence == v.beta:
				return tick
			default:
				tick = batch.addedTick
			}
		}
	}
	return tick
}

// IsLagging reports whether the median lane has decided the batches that arrived up to overtakenLead rounds after entry.
// toleranceTicks lowers that lead, for a caller that checks the finding of another validator.
func (v *Voter) IsLagging(entry Entry, toleranceTicks int) bool {
	batch := v.findEpoch(entry.Epoch).lanes[entry.Lane].batches[entry.Height]
	return !entry.IsDecided && batch.addedTick+overtakenLead-toleranceTicks <= v.medianBacklogTick
}
