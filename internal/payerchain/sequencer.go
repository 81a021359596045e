package payerchain

import (
	"math/bits"

	"voltra.dev/voltra/internal/lane"
)

// Two batchers that number a busy payer's ranged payments at once make rivals of them all, and the retries of the delayed
// payments then add further batchers. So a payer with live ranged entries has one sequencer: the lane that gateways forward to.
// A retry goes to the lanes that supersede it, and the first entry there moves the role. Every validator derives the
// sequencer from the entries that it holds, so the role needs no message, and ends with the checkpoint of those entries.
// After a gap or a conflict it lasts one checkpoint longer, or all lanes that hold the payer's payments would number them at once.

// NoLane is the sequencer of a payer without live ranged entries.
const NoLane = -1

// MaxScannedCoins is how far before and after the end of the run entries count. It exceeds the coins that a
// superseded batcher numbers before it learns of its successor, at about 1,000 payments a second of one payer.
const MaxScannedCoins = 256

// FindSequencer returns the lane that numbers a ranged payment, or NoLane if any lane can. An exact payment has none.
func (c *Cache) FindSequencer(candidate *lane.Payment) int {
	if !candidate.IsRanged() {
		return NoLane
	}
	chain := c.GetChain(candidate)
	if !chain.hasSequencer {
		chain.sequencer, chain.hasSequencer = c.computeSequencer(chain, candidate), true
	}
	return chain.sequencer
}

func (c *Cache) computeSequencer(chain *Chain, candidate *lane.Payment) int {
	sequencer := NoLane
	earlierCount := min(chain.NextSequence-chain.FinalSequence+chain.recentSpendCount, MaxScannedCoins)
	c.coin = *candidate
	for c.coin.Sequence = chain.NextSequence - earlierCount; c.coin.Sequence < chain.NextSequence+MaxScannedCoins; c.coin.Sequence++ {
		if c.entries = c.entryIndex.ListEntries(c.entries[:0], &c.coin); len(c.entries) == 0 && c.coin.Sequence >= chain.NextSequence {
			break
		}
		for _, entry := range c.entries {
			if entry.Payment.IsRanged() && !c.IsWithheld(entry) {
				sequencer = c.chooseSequencer(sequencer, entry.Lane)
			}
		}
	}
	if sequencer != NoLane {
		return sequencer
	}
	for lanes := c.entryIndex.FindNumberingLanes(&candidate.Payer); lanes != 0; lanes &= lanes - 1 {
		sequencer = c.chooseSequencer(sequencer, bits.TrailingZeros64(lanes))
	}
	return sequencer
}

func (c *Cache) chooseSequencer(sequencer, laneIndex int) int {
	if sequencer == NoLane || c.SupersedesLane(laneIndex, sequencer) {
		return laneIndex
	}
	return sequencer
}

// SupersedesLane reports whether laneIndex takes the role of sequencer from other. The order is cyclic, like that of serial
// numbers, so every lane can be superseded. Of only two lanes, neither supersedes the other.
func (c *Cache) SupersedesLane(laneIndex, other int) bool {
	distance := (laneIndex - other + c.laneCount) % c.laneCount
	return distance > 0 && c.laneCount > 2 && (2*distance < c.laneCount || 2*distance == c.laneCount && laneIndex > other)
}
