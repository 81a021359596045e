package finality

import (
	"runtime"
	"slices"

	"voltra.dev/voltra/internal/accounting"
	"voltra.dev/voltra/internal/lane"
)

// ReplayGuard enforces R18: it selects the ranged entries that get no vote of this validator. A faulty batcher can pack
// a ranged payment at any coin of its payer, and a vote for an entry that cannot apply would hold that coin for two epochs.
type ReplayGuard struct {
	tracker *Tracker
	epochs  [2]guardedEpoch // by the parity of the epoch
}

type guardedEpoch struct {
	number uint64
	// coins has an entry of each coin that a ranged entry can follow.
	coins coinIndex
	// requests has the latest entry of each request that the guard has accepted.
	requests requestIndex
}

// NewReplayGuard returns a ReplayGuard that must see every batch of the voter, in the same order.
func NewReplayGuard(tracker *Tracker) *ReplayGuard { return &ReplayGuard{tracker: tracker} }

// AddBatch returns opposed, the indexes of the entries that other rules oppose, with those that R18 opposes, in ascending order.
func (g *ReplayGuard) AddBatch(batch *lane.Batch, opposed []int) []int {
	epoch := &g.epochs[batch.Epoch%2]
	if epoch.number != batch.Epoch {
		epoch.coins.index.Reset()
		epoch.number, epoch.coins.payments, epoch.requests = batch.Epoch, reuseSlice(epoch.coins.payments), epoch.requests.reuseIndex()
	}
	g.prefetchEntries(epoch, batch.Payments)
	slices.Sort(opposed)
	otherCount := len(opposed)
	for index := range batch.Payments {
		if _, isOpposed := slices.BinarySearch(opposed[:otherCount], index); !isOpposed && !g.acceptEntry(epoch, &batch.Payments[index]) {
			opposed = append(opposed, index)
		}
	}
	slices.Sort(opposed)
	return opposed
}

// prefetchEntries loads into the cache what acceptEntry reads first, so that the misses overlap. The voter has loaded the payers.
func (g *ReplayGuard) prefetchEntries(epoch *guardedEpoch, entries []lane.Payment) {
	g.tracker.prefetchRequests(entries)
	var loaded uint32
	for index := range entries {
		entry := &entries[index]
		if epoch.coins.index.Prefetch(entry.HashCoin()); entry.IsRanged() {
			epoch.requests.index.Prefetch(lane.HashRequest(&entry.RequestID))
			loaded |= g.tracker.epochs[0].deltas.prefetchDelta(entry.PayerIndex) | g.tracker.epochs[1].deltas.prefetchDelta(entry.PayerIndex)
		}
	}
	runtime.KeepAlive(loaded)
}

func (g *ReplayGuard) acceptEntry(epoch *guardedEpoch, entry *lane.Payment) (isAccepted bool) {
	if !entry.IsRanged() {
		epoch.coins.addPayment(entry)
		return true
	}
	violations := g.tracker.CheckPayment(entry)
	if violations.HasAny(accounting.CoinSpent) {
		spender, isFinal := g.tracker.FindSpender(entry)
		return isFinal && spender.Payment.ID == entry.ID
	}
	if violations&^accounting.SequenceGap != 0 || g.tracker.IsBehindEarlierSpend(entry, epoch.number) { // R5
		return false
	}
	// An entry that has overtaken its predecessor must not cost the payer's later entries their votes too.
	epoch.coins.addPayment(entry)
	if violations != 0 && !g.canFollowLiveEntries(entry, epoch.number) {
		return false
	}
	if record := epoch.requests.findRecord(&entry.Payer, entry.GetRequestKey()); record != nil {
		record.entry = entry
	} else {
		epoch.requests.addRecord(entry.GetRequestKey(), entry)
	}
	return true
}

// canFollowLiveEntries reports whether an entry beyond the payer's next coin has a predecessor, and its request no other open coin.
func (g *ReplayGuard) canFollowLiveEntries(entry *lane.Payment, entryEpoch uint64) bool {
	nextSequence, previous := g.tracker.GetPayer(entry).NextSequence, *entry
	previous.Sequence--
	hasPredecessor := entry.Sequence-nextSequence <= g.countOvertakenCoins(entry, entryEpoch)
	for _, live := range g.tracker.epochs {
		epoch := &g.epochs[live.number%2]
		if epoch.number != live.number {
			continue
		}
		other := epoch.requests.findRecord(&entry.Payer, entry.GetRequestKey())
		if other != nil && other.entry.Sequence != entry.Sequence && other.entry.Sequence >= nextSequence {
			return false
		}
		if predecessor := epoch.coins.findSpender(&previous); predecessor != nil && epoch.number <= entryEpoch && !predecessor.HasSameRequest(entry) {
			hasPredecessor = true
		}
	}
	return hasPredecessor
}

// countOvertakenCoins returns the tolerated gap before entry. A lane's first batch of the open epoch can overtake its last of the
// closing one, so each final payment of the payer in the closing epoch permits one missing entry, until it has one in the open epoch.
func (g *ReplayGuard) countOvertakenCoins(entry *lane.Payment, entryEpoch uint64) uint64 {
	if closingEpoch := g.tracker.epochs[0].number; entryEpoch == closingEpoch || g.tracker.IsBehindEarlierSpend(entry, closingEpoch) {
		return 0
	}
	return g.tracker.CountRecentSpends(entry)
}
