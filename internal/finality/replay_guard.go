package finality

import (
	"runtime"
	"slices"

	"voltra.dev/voltra/internal/accounting"
	"voltra.dev/voltra/internal/hashindex"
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
	// coins has an accepted entry of each coin that a ranged entry can follow.
	coins coinIndex
	// requests has the latest entry of each request that the guard has accepted.
	requests requestIndex
}

// NewReplayGuard returns a ReplayGuard that must see every batch of the voter, in the same order.
func NewReplayGuard(tracker *Tracker) *ReplayGuard { return &ReplayGuard{tracker: tracker} }

// AddBatch returns opposed, the indexes of the entries that other rules oppose, with those that R18 opposes permanently.
// suspended has those that ResumeEntry can accept later. Both are in ascending order.
func (g *ReplayGuard) AddBatch(batch *lane.Batch, opposed []int) (allOpposed, suspended []int) {
	epoch := &g.epochs[batch.Epoch%2]
	if epoch.number != batch.Epoch {
		epoch.coins.index.Reset()
		epoch.number, epoch.coins.payments, epoch.requests = batch.Epoch, hashindex.ResetValues(epoch.coins.payments), epoch.requests.reuseIndex()
	}
	g.prefetchEntries(epoch, batch.Payments)
	slices.Sort(opposed)
	otherCount := len(opposed)
	for index := range batch.Payments {
		if _, isOpposed := slices.BinarySearch(opposed[:otherCount], index); isOpposed {
			continue
		}
		switch entry := &batch.Payments[index]; g.checkEntry(batch.Epoch, entry) {
		case entryAccepted:
			epoch.addEntry(entry)
		case entrySuspended:
			suspended = append(suspended, index)
		case entryOpposed:
			opposed = append(opposed, index)
		}
	}
	slices.Sort(opposed)
	return opposed, suspended
}

// prefetchEntries loads into the cache what checkEntry reads first, so that the misses overlap. The voter has loaded the payers.
func (g *ReplayGuard) prefetchEntries(epoch *guardedEpoch, entries []lane.Payment) {
	g.tracker.prefetchRequests(entries)
	var loaded uint32
	for index := range entries {
		entry := &entries[index]
		if epoch.coins.index.PrefetchSlots(entry.HashCoin()); entry.IsRanged() {
			requestHash := lane.HashRequest(&entry.RequestID)
			epoch.requests.index.PrefetchSlots(requestHash)
			g.epochs[(epoch.number+1)%2].requests.index.Prefetch(requestHash)
			loaded |= g.tracker.epochs[0].deltas.prefetchDelta(entry.PayerIndex) | g.tracker.epochs[1].deltas.prefetchDelta(entry.PayerIndex)
		}
	}
	runtime.KeepAlive(loaded)
}

// ResumeEntry reports whether a suspended entry of a live epoch is accepted now. The sample can know more than this validator.
func (g *ReplayGuard) ResumeEntry(epoch uint64, entry *lane.Payment, isAcceptedBySample bool) bool {
	verdict := g.checkEntry(epoch, entry)
	isAccepted := verdict == entryAccepted || verdict == entrySuspended && isAcceptedBySample
	if isAccepted {
		g.epochs[epoch%2].addEntry(entry)
	}
	return isAccepted
}

type entryVerdict uint8

const (
	entryAccepted entryVerdict = iota
	entrySuspended
	entryOpposed
)

func (g *ReplayGuard) checkEntry(epoch uint64, entry *lane.Payment) entryVerdict {
	if !entry.IsRanged() {
		return entryAccepted
	}
	switch violations := g.tracker.CheckPayment(entry); {
	case violations.HasAny(accounting.CoinSpent):
		if spender, isFinal := g.tracker.FindSpender(entry); !isFinal || spender.Payment.ID != entry.ID {
			return entryOpposed
		}
	case violations.HasAny(accounting.RequestSettled) || g.tracker.IsBehindEarlierSpend(entry, epoch): // R5
		return entryOpposed
	case violations.HasAny(accounting.RegisterForbids): // R25
		return entryOpposed
	case violations&^accounting.SequenceGap != 0, violations != 0 && !g.hasPredecessor(epoch, entry), g.hasOtherOpenCoin(entry):
		return entrySuspended
	}
	return entryAccepted
}

func (e *guardedEpoch) addEntry(entry *lane.Payment) {
	if e.coins.addPayment(entry); !entry.IsRanged() {
		return
	}
	if record := e.requests.findRecord(&entry.Payer, entry.GetRequestKey()); record != nil {
		record.entry = entry
	} else {
		e.requests.addRecord(entry.GetRequestKey(), entry)
	}
}

// hasOtherOpenCoin reports whether the request of entry has an accepted entry at another unspent coin.
func (g *ReplayGuard) hasOtherOpenCoin(entry *lane.Payment) bool {
	return slices.ContainsFunc(g.tracker.epochs[:], func(live *epochState) bool {
		epoch := &g.epochs[live.number%2]
		other := epoch.requests.findRecord(&entry.Payer, entry.GetRequestKey())
		return epoch.number == live.number && other != nil && other.entry.Sequence != entry.Sequence &&
			other.entry.Sequence >= g.tracker.GetPayer(entry).NextSequence
	})
}

// hasPredecessor reports whether the previous coin has an accepted entry in an epoch up to entryEpoch.
func (g *ReplayGuard) hasPredecessor(entryEpoch uint64, entry *lane.Payment) bool {
	previous := *entry
	previous.Sequence--
	return slices.ContainsFunc(g.tracker.epochs[:], func(live *epochState) bool {
		epoch := &g.epochs[live.number%2]
		return epoch.number == live.number && epoch.number <= entryEpoch && epoch.coins.findSpender(&previous) != nil
	})
}
