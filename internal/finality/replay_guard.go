package finality

import (
	"runtime"
	"slices"

	"voltra.dev/voltra/internal/accounting"
	"voltra.dev/voltra/internal/hashindex"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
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
	// requests has the latest entry of each request and each voucher that the guard has accepted.
	requests requestIndex
	// earlierDebits has, for each accepted entry behind an unspent coin, the sum of the debits of the run that precedes it.
	earlierDebits map[*lane.Payment]uint64
}

// NewReplayGuard returns a ReplayGuard that must see every batch of the voter, in the same order.
func NewReplayGuard(tracker *Tracker) *ReplayGuard { return &ReplayGuard{tracker: tracker} }

// AddBatch returns opposed, the indexes of the entries that other rules oppose, with those that R18 opposes permanently.
// suspended has those that ResumeEntry can accept later. Both are in ascending order.
func (g *ReplayGuard) AddBatch(batch *lane.Batch, opposed []int) (allOpposed, suspended []int) {
	epoch := &g.epochs[batch.Epoch%2]
	if epoch.number != batch.Epoch {
		epoch.coins.index.Reset()
		epoch.earlierDebits = map[*lane.Payment]uint64{}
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
			g.addEntry(epoch, entry)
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
		g.addEntry(&g.epochs[epoch%2], entry)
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
	case violations&^accounting.SequenceGap != 0, violations != 0 && !g.hasFundedRun(epoch, entry), g.hasOtherOpenCoin(entry, entry.GetRequestKey()):
		return entrySuspended
	case entry.Kind == payment.KindCapture && g.hasOtherOpenCoin(entry, entry.ComputeVoucherKey()):
		return entrySuspended
	}
	return entryAccepted
}

func (g *ReplayGuard) addEntry(epoch *guardedEpoch, entry *lane.Payment) {
	if epoch.coins.addPayment(entry); entry.IsRanged() {
		epoch.setRecord(entry.GetRequestKey(), entry)
	}
	if entry.Kind == payment.KindCapture {
		epoch.setRecord(entry.ComputeVoucherKey(), entry)
	}
	if entry.Sequence > g.tracker.GetPayer(entry).NextSequence {
		if previous, earlierDebits := g.findEntry(epoch.number, entry, entry.Sequence-1); previous != nil {
			epoch.earlierDebits[entry] = addDebit(earlierDebits, previous)
		}
	}
}

func (e *guardedEpoch) setRecord(key payment.RequestKey, entry *lane.Payment) {
	if record := e.requests.findRecord(&entry.Payer, key); record != nil {
		record.entry = entry
	} else {
		e.requests.addRecord(key, entry)
	}
}

// addDebit returns sum with what entry takes from its payer's balance.
func addDebit(sum uint64, entry *lane.Payment) uint64 {
	if !isCredit(entry) {
		return sum
	}
	return addSaturated(sum, entry.Amount)
}

// hasOtherOpenCoin reports whether key, which is the request or the voucher of entry, has an accepted entry at another unspent coin.
func (g *ReplayGuard) hasOtherOpenCoin(entry *lane.Payment, key payment.RequestKey) bool {
	return slices.ContainsFunc(g.tracker.epochs[:], func(live *epochState) bool {
		epoch := &g.epochs[live.number%2]
		other := epoch.requests.findRecord(&entry.Payer, key)
		return epoch.number == live.number && other != nil && other.entry.Sequence != entry.Sequence &&
			other.entry.Sequence >= g.tracker.GetPayer(entry).NextSequence
	})
}

// hasFundedRun reports whether the previous coin has an accepted entry in an epoch up to entryEpoch,
// and the final payments fund entry after those of the unspent coins.
func (g *ReplayGuard) hasFundedRun(entryEpoch uint64, entry *lane.Payment) bool {
	previous, debits := g.findEntry(entryEpoch, entry, entry.Sequence-1)
	if previous == nil {
		return false
	}
	payer := g.tracker.GetPayer(entry)
	_, finalDebits := g.findEntry(entryEpoch, entry, payer.NextSequence)
	return addDebit(debits-min(debits, finalDebits), previous) <= payer.Balance-entry.Amount
}

// findEntry returns an accepted entry of the payer of spend at sequence, in an epoch up to entryEpoch, with its earlierDebits.
func (g *ReplayGuard) findEntry(entryEpoch uint64, spend *lane.Payment, sequence uint64) (found *lane.Payment, earlierDebits uint64) {
	coin := *spend
	coin.Sequence = sequence
	for _, live := range g.tracker.epochs {
		if epoch := &g.epochs[live.number%2]; epoch.number == live.number && epoch.number <= entryEpoch {
			if found = epoch.coins.findSpender(&coin); found != nil {
				return found, epoch.earlierDebits[found]
			}
		}
	}
	return nil, 0
}
