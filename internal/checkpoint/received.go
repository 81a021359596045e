package checkpoint

import (
	"slices"

	"voltra.dev/voltra/internal/lane"
)

// A batch that arrives around the freeze enters no chain, and a busy validator has many of those.
// They count as fetched, which saves a round trip in the leader's first step and in a follower's second.

// adoptReceivedBatch makes the checks of handleEligibleBatch, and returns nil if the batch is absent or fails them.
func (c *Coordinator) adoptReceivedBatch(eligible *EligibleBatch) *lane.Sealed {
	batch := c.config.Lanes.FindReceivedBatch(eligible.Lane, eligible.Height)
	if batch == nil || batch.Hash != eligible.Hash || c.holdings.isChecked[batch] {
		return nil
	}
	if c.holdings.isChecked[batch] = true; !c.isSignedByBatcher(batch) { // R15
		return nil
	}
	c.holdings.fetched[batch.Hash] = batch
	return batch
}

// addReceivedChains adds to chains each extension of ownChain by received batches.
func (c *Coordinator) addReceivedChains(chains map[chainKey][]ChainHeader, laneIndex int, ownChain []ChainHeader) {
	for headers := slices.Clip(ownChain); len(headers) < c.config.Members.MaxEpochBatches; {
		batch := c.config.Lanes.FindReceivedBatch(laneIndex, len(headers))
		if batch == nil {
			return
		}
		var parent ChainHeader
		if len(headers) > 0 {
			parent = headers[len(headers)-1]
		}
		if batch.PreviousHash != parent.Hash || batch.PaymentCount > c.config.Members.MaxBatchPayments {
			return
		}
		headers = append(headers, ChainHeader{Header: batch.Header, Hash: batch.Hash})
		chains[chainKey{lane: laneIndex, batchCount: len(headers), hash: batch.Hash}] = slices.Clip(headers)
	}
}
