// Package payerchain predicts a payer's account after its live entries, and derives the priority of its payments.
// Gateways admit by that prediction, and batchers pack by it. It does no I/O and reads no clock.
package payerchain

import (
	"math/bits"
	"slices"

	"voltra.dev/voltra/internal/accounting"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/payment"
)

const (
	// MaxSequenceGap is how far a sequence number can be ahead of the payer's next one.
	MaxSequenceGap = 1 << 14
	// ReserveDivisor sets the share of a gateway's admission limit, and of each full batch, that goes to occasional payers whatever
	// their balance. Strict priority would starve a small balance for as long as richer payers fill the lanes.
	ReserveDivisor = 16
)

// Priority orders payments under overload, highest first. It is the bit length of the payer's balance divided by the
// payer's payments since the applied checkpoint. A balance that is split over n wallets makes n times fewer payments
// in each, so the split gains nothing.
type Priority uint8

// PriorityBlocked belongs to a payment that lacks funds or an earlier sequence number, or is a rival.
const PriorityBlocked Priority = 0

// PriorityCount covers PriorityBlocked and the bit lengths from 0 to 64.
const PriorityCount = 66

// Chain is a payer's account after its final payments and the unbroken run of funded live entries that follows them.
// An entry at NextSequence or before it can become final. An entry after it is behind a gap.
type Chain struct {
	accounting.Account
	// IsNextCoinHeld tells that the coin of NextSequence has entries that do not extend the run, such as rivals.
	IsNextCoinHeld bool
	// QueuedCount is for the owner of the Cache, which counts in it the payments that it expects after the run.
	QueuedCount uint64
	// sequencer is the result of Cache.FindSequencer, if hasSequencer is set.
	sequencer    int
	hasSequencer bool
	// index is the position of the chain in its Cache.
	index int
	// LastLane is the lane of the last entry of the run, or -1.
	LastLane int
	// Epoch is the earliest epoch in which the payments after epochSequence can apply (R5).
	Epoch, epochSequence uint64
	// The following fields cover only the final payments.
	FinalSequence, finalBalance, recentSpendCount, recentLockCount uint64
}

// CanEnter reports whether the payments before candidate all have entries, and leave the funds for it.
func (c *Chain) CanEnter(candidate *lane.Payment) bool {
	violations := c.CheckDebit(candidate.Sequence, candidate.Amount)
	return violations == 0 || violations.HasAny(accounting.CoinSpent)
}

// IsInWindow reports whether candidate may have an entry although a gap precedes it. A busy payer needs that when its payments
// reach different lanes. Each recent final payment permits one such entry, so a payer that never pays gets none.
func (c *Chain) IsInWindow(candidate *lane.Payment) bool {
	return candidate.Sequence <= c.FinalSequence+c.recentSpendCount
}

// IsNearRun reports whether candidate is at most twice the run's length ahead of it. With stalled rounds,
// no payment is final before its checkpoint, so only the run shows that a payer is busy.
func (c *Chain) IsNearRun(candidate *lane.Payment) bool {
	return candidate.Sequence <= c.NextSequence+2*(c.NextSequence-c.FinalSequence)
}

// IsOccasional reports whether candidate is the payer's next payment, and at most its second since the applied checkpoint.
func (c *Chain) IsOccasional(candidate *lane.Payment) bool {
	return candidate.Sequence == c.FinalSequence && c.countRecentSpends(candidate) <= 1
}

// countRecentSpends omits the locks for a capture. Otherwise the owner of a reserve could starve its operator in an overload.
func (c *Chain) countRecentSpends(candidate *lane.Payment) uint64 {
	if candidate.Kind == payment.KindCapture {
		return c.recentSpendCount - min(c.recentSpendCount, c.recentLockCount)
	}
	return c.recentSpendCount
}

// IsMisordered reports whether an earlier payment of the payer is in a later epoch than entry, so that the checkpoint leaves entry out.
func (c *Chain) IsMisordered(entry snow.Entry) bool {
	return entry.Epoch < c.Epoch && entry.Payment.Sequence > c.epochSequence
}

// DropMisordered removes the misordered entries of a coin. It keeps all if the coin has rivals.
func (c *Chain) DropMisordered(entries []snow.Entry) []snow.Entry {
	if slices.ContainsFunc(entries, func(entry snow.Entry) bool { return entry.Payment.ID != entries[0].Payment.ID }) {
		return entries
	}
	return slices.DeleteFunc(entries, c.IsMisordered)
}

// extendRun extends the run if candidate is its next payment.
func (c *Chain) extendRun(candidate *lane.Payment, laneIndex int, epoch uint64) (isExtended bool) {
	if c.CheckDebit(candidate.Sequence, candidate.Amount) != 0 {
		return false
	}
	if epoch > c.Epoch {
		c.Epoch, c.epochSequence = epoch, candidate.Sequence
	}
	// A lock returns its amount to the reserve. Otherwise the owner's locks would keep the operator's captures out.
	if c.ApplyDebit(candidate.Amount); candidate.Kind == payment.KindLock {
		c.Balance += candidate.Amount
	}
	c.LastLane = laneIndex
	return true
}

// GetPriority returns the priority of candidate. That never rises with the sequence number, and is never PriorityBlocked.
func (c *Chain) GetPriority(candidate *lane.Payment) Priority {
	return c.GetPriorityAt(candidate, candidate.Sequence)
}

// GetPriorityAt is GetPriority for candidate with the given sequence number.
func (c *Chain) GetPriorityAt(candidate *lane.Payment, sequence uint64) Priority {
	earlierCount := c.countRecentSpends(candidate) + min(max(sequence, c.FinalSequence)-c.FinalSequence, MaxSequenceGap)
	return c.ComputePriority(earlierCount)
}

// ComputePriority returns the priority of a payment that follows earlierCount others since the applied checkpoint.
func (c *Chain) ComputePriority(earlierCount uint64) Priority {
	return Priority(1 + bits.Len64(c.finalBalance/(1+earlierCount)))
}
