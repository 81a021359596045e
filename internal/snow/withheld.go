package snow

import "slices"

// withheldTicks is the age by which the broadcast and the repair have spread a batch of an honest batcher.
const withheldTicks = minorityWaitTicks + repairRetryTicks

// FindWithheldLanes returns the bit set of the lanes with an old batch that at most half of the sample holds. Unlike
// ListImpairedLanes, it works while the rounds stall. It returns none for over half of the lanes: that is a slow network.
func (v *Voter) FindWithheldLanes() (lanes uint64) {
	count := 0
	for index := range v.config.LaneCount {
		if v.IsLaneWithheld(index) {
			lanes, count = lanes|1<<index, count+1
		}
	}
	if 2*count > v.config.LaneCount {
		return 0
	}
	return lanes
}

// IsLaneWithheld reports whether a lane has an old batch that at most half of the sample holds.
func (v *Voter) IsLaneWithheld(index int) bool {
	return v.isChainWithheld(&v.epochs[0].lanes[index]) || v.isChainWithheld(&v.epochs[1].lanes[index])
}

// isChainWithheld counts the holders of one batch only, because they also hold every earlier one.
func (v *Voter) isChainWithheld(chain *laneState) bool {
	for _, batch := range slices.Backward(chain.batches[chain.firstOpen:]) {
		if batch.confidence < v.beta && v.tick-batch.addedTick >= withheldTicks {
			return 2*batch.countHolders() <= v.config.Parameters.SampleSize
		}
	}
	return false
}
