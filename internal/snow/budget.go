package snow

import "slices"

// A report must list every lock (R7), and all reports must fit one proposal. Liars can make the locks
// of a lane differ at every validator, so each lane has a budget for the bytes that its locks take in
// a report. A rise to the lock confidence that could exceed it waits, which is always safe.
// journal/proposal-size.md has the argument.

// uniformShareDivisor sets the share of the budget that batches with exceptions cannot use.
const uniformShareDivisor = 8

// getExceptionBytes bounds the size in a report of exceptionCount entries whose lock differs from that
// of their batch: a tag, and the shorter of a list and a bitmap.
func getExceptionBytes(exceptionCount, paymentCount int) int {
	if exceptionCount == 0 {
		return 0
	}
	return 2 + min(exceptionCount+paymentCount/64, (paymentCount+7)/8)
}

// limitRise returns next, or current if next would be a new lock for which the lane has no budget.
func (v *Voter) limitRise(batch *batchState, current, next Confidence) Confidence {
	if next == v.beta && v.isDecisionHeld(batch) {
		return current
	}
	lock, budget := Confidence(v.config.Parameters.LockConfidence), v.config.LockBudgetBytes
	if budget == 0 || current >= lock || next < lock {
		return next
	}
	chain := &batch.epoch.lanes[batch.Lane]
	addedBytes := getExceptionBytes(len(batch.entries), len(batch.Payments)) - batch.lockBytes
	if addedBytes > 0 {
		budget -= budget / uniformShareDivisor
	}
	// Each batch up to the last locked one takes one byte.
	lockedLength := max(chain.lockedLength, batch.Height+1)
	if lockedLength+chain.lockBytes+addedBytes > budget {
		return current
	}
	chain.lockedLength, chain.lockBytes = lockedLength, chain.lockBytes+addedBytes
	batch.lockBytes, batch.hasNewLock = batch.lockBytes+addedBytes, true
	return next
}

// measureLocks replaces the upper bound that limitRise has charged for batch with the actual size.
func (v *Voter) measureLocks(batch *batchState) {
	chain, isLocked, exceptionCount := &batch.epoch.lanes[batch.Lane], v.isLock(batch.confidence), batch.lockedEntryCount
	if isLocked {
		exceptionCount = len(batch.entries) - batch.lockedEntryCount
	}
	if len(batch.Payments) > 0 && (isLocked || exceptionCount > 0) {
		chain.lockedLength = max(chain.lockedLength, batch.Height+1)
	}
	size := getExceptionBytes(exceptionCount, len(batch.Payments))
	chain.lockBytes += size - batch.lockBytes
	batch.lockBytes, batch.hasNewLock = size, false
}

// GetSharedLength returns the length of the longest prefix of a chain that more sample members hold
// than liars can fill.
func (v *Voter) GetSharedLength(epoch uint64, laneIndex int) int {
	v.countInbox()
	members := v.findEpoch(epoch).lanes[laneIndex].members
	lengths := make([]uint16, len(members))
	for position := range members {
		lengths[position] = members[position].boundLength
	}
	slices.Sort(lengths)
	return int(lengths[len(lengths)-v.config.Parameters.AdoptThreshold])
}
