package gateway

import (
	"math/bits"
	"slices"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/payment"
)

// Priority orders payments under overload, highest first. It is the bit length of the payer's balance divided by the
// payer's payments since the applied checkpoint. A balance that is split over n wallets makes n times fewer payments
// in each, so the split gains nothing. See journal/admission.md.
type Priority uint8

// priorityBlocked belongs to a payment that lacks funds or an earlier sequence number, or is a rival.
const priorityBlocked Priority = 0

// priorityCount covers priorityBlocked and the bit lengths from 0 to 64.
const priorityCount = 66

// payerChain is a payer's account after its final payments and the unbroken run of funded live entries that follows them.
// An entry at nextSequence or before it can become final. An entry after it is behind a gap.
type payerChain struct {
	nextSequence, balance uint64
	// lastLane is the lane of the last entry of the run, or -1.
	lastLane int
	// epoch is the earliest epoch in which the payments after epochSequence can apply (R5).
	epoch, epochSequence uint64
	// The following fields cover only the final payments.
	finalSequence, finalBalance, recentSpendCount uint64
}

// canEnter reports whether the payments before spend all have entries, and leave the funds for it.
func (c *payerChain) canEnter(spend *lane.Payment) bool {
	return spend.Sequence < c.nextSequence || spend.Sequence == c.nextSequence && spend.Amount <= c.balance
}

// isInWindow reports whether spend may have an entry although a gap precedes it. A busy payer needs that when its payments
// reach different lanes. Each recent final payment permits one such entry, so a payer that never pays gets none.
func (c *payerChain) isInWindow(spend *lane.Payment) bool {
	return spend.Sequence <= c.finalSequence+c.recentSpendCount
}

// isNearRun reports whether spend is at most twice the run's length ahead of it. With stalled rounds,
// no payment is final before its checkpoint, so only the run shows that a payer is busy.
func (c *payerChain) isNearRun(spend *lane.Payment) bool {
	return spend.Sequence <= c.nextSequence+2*(c.nextSequence-c.finalSequence)
}

// isMisordered reports whether an earlier payment of the payer is in a later epoch than entry, so that the checkpoint leaves entry out.
func (c *payerChain) isMisordered(entry snow.Entry) bool {
	return entry.Epoch < c.epoch && entry.Payment.Sequence > c.epochSequence
}

// dropMisordered removes the misordered entries of a coin. It keeps all if the coin has rivals.
func (c *payerChain) dropMisordered(entries []snow.Entry) []snow.Entry {
	if slices.ContainsFunc(entries, func(entry snow.Entry) bool { return entry.Payment.ID != entries[0].Payment.ID }) {
		return entries
	}
	return slices.DeleteFunc(entries, c.isMisordered)
}

// addEntry extends the run if spend is its next payment.
func (c *payerChain) addEntry(spend *lane.Payment, laneIndex int, epoch uint64) (isExtended bool) {
	if spend.Sequence != c.nextSequence || spend.Amount > c.balance {
		return false
	}
	if epoch > c.epoch {
		c.epoch, c.epochSequence = epoch, spend.Sequence
	}
	c.nextSequence, c.balance, c.lastLane = c.nextSequence+1, c.balance-spend.Amount, laneIndex
	return true
}

// getPriority never rises with the sequence number, and never returns priorityBlocked.
func (c *payerChain) getPriority(spend *lane.Payment) Priority {
	earlierCount := c.recentSpendCount + min(max(spend.Sequence, c.finalSequence)-c.finalSequence, MaxSequenceGap)
	return c.computePriority(earlierCount)
}

func (c *payerChain) computePriority(earlierCount uint64) Priority {
	return Priority(1 + bits.Len64(c.finalBalance/(1+earlierCount)))
}

// chainCache computes each payer's chain once. Its owner resets it when the entries or accounts may have changed.
type chainCache struct {
	config  Config
	indexes map[payment.Address]int
	chains  []payerChain
	entries []snow.Entry // scratch space
}

func newChainCache(config Config) chainCache {
	return chainCache{config: config, indexes: map[payment.Address]int{}}
}

func (c *chainCache) resetChains() {
	clear(c.indexes)
	c.chains = c.chains[:0]
}

// getChain returns the chain of the payer of spend. The next call invalidates the pointer.
func (c *chainCache) getChain(spend *lane.Payment) *payerChain {
	index, isKnown := c.indexes[spend.Payer]
	if !isKnown {
		index = len(c.chains)
		c.indexes[spend.Payer], c.chains = index, append(c.chains, c.computeChain(spend))
	}
	return &c.chains[index]
}

func (c *chainCache) getClosingEpoch() uint64 { return c.config.Ledger.GetHeader().Number + 1 }

func (c *chainCache) computeChain(spend *lane.Payment) payerChain {
	payer := c.config.Tracker.GetPayer(spend)
	chain := payerChain{
		nextSequence: payer.NextSequence, balance: payer.Balance, lastLane: -1,
		finalSequence: payer.NextSequence, finalBalance: payer.Balance, recentSpendCount: c.config.Tracker.CountRecentSpends(spend),
	}
	if closingEpoch := c.getClosingEpoch(); c.config.Tracker.IsBehindEarlierSpend(spend, closingEpoch) {
		chain.epoch, chain.epochSequence = closingEpoch+1, payer.NextSequence-1
	}
	for coin := *spend; ; {
		coin.Sequence = chain.nextSequence
		c.entries = chain.dropMisordered(c.config.Voter.ListEntries(c.entries[:0], &coin))
		entry := findExpectedEntry(c.entries)
		if entry == nil || !c.config.Tracker.IsDepositAllowed(entry.Payment) || !chain.addEntry(entry.Payment, entry.Lane, entry.Epoch) {
			return chain
		}
	}
}

// findExpectedEntry returns the decided entry of a coin, else its newest one if it has no rivals, else nil.
func findExpectedEntry(entries []snow.Entry) (expected *snow.Entry) {
	hasRival := false
	for index := range entries {
		if expected = &entries[index]; expected.IsDecided {
			return expected
		}
		hasRival = hasRival || expected.Payment.ID != entries[0].Payment.ID
	}
	if hasRival {
		return nil
	}
	return expected
}
