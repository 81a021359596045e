package snow

import "slices"

// overtakenLead is the lead in confidence at which a batch has overtaken one that arrived earlier. Delays cause at most 2.
const overtakenLead = 3

// ListImpairedLanes returns, in ascending order, the lanes in which a new payment would be slow: those whose newest batches the last
// status omitted, and those with an overtaken batch. That batch is a fork, or too few validators have it.
func (v *Voter) ListImpairedLanes() []int {
	// newestTicks holds, by confidence, the latest addedTick of a batch with at least that confidence.
	var newestTicks [MaxConfidence + 1]int
	newestTicks[v.beta] = v.decidedAddedTick
	var rising []*batchState
	for _, epoch := range v.epochs {
		for index := range epoch.lanes {
			chain := &epoch.lanes[index]
			for _, batch := range chain.batches[chain.firstOpen:] {
				if !epoch.isFrozen && batch.confidence < v.beta {
					rising, newestTicks[batch.confidence] = append(rising, batch), max(newestTicks[batch.confidence], batch.addedTick)
				}
			}
		}
	}
	for confidence := v.beta - 1; confidence >= Preferred; confidence-- {
		newestTicks[confidence] = max(newestTicks[confidence], newestTicks[confidence+1])
	}
	lanes := slices.Clone(v.throttledLanes)
	for _, batch := range rising {
		if leading := batch.confidence + overtakenLead; leading <= v.beta && newestTicks[leading] > batch.addedTick {
			lanes = append(lanes, batch.Lane)
		}
	}
	slices.Sort(lanes)
	return slices.Compact(lanes)
}
