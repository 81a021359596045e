package gateway

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/payerchain"
	"voltra.dev/voltra/payment"
)

const (
	// The capacity for payments of payerchain.PriorityBlocked is baseBlockedCapacity, and blockedCapacityPerPriority more for each level of the payer's
	// priority, which poorer payers cannot fill. One payer gets as many as remain free, and at most baseBlockedCapacity.
	baseBlockedCapacity        = 4096
	blockedCapacityPerPriority = 256
	// maxBlockedPayments also bounds the payments that become blocked after their admission, so that those cannot fill maxTrackedPayments.
	maxBlockedPayments = maxTrackedPayments / 2
)

// exemption admits one blocked payment beyond the capacity. A payer's first coin that is not final, and its first without
// an entry, have one of each kind, because the capacity can be full of payments that wait for that coin.
type exemption struct {
	coin payment.Coin
	kind exemptionKind
}

type exemptionKind uint8

const (
	exemptionNone exemptionKind = iota
	exemptionPayment
	exemptionUnpayableVoid
	exemptionCancellation
)

func (t *trackedPayment) getExemptionKind() exemptionKind {
	switch {
	case t.void == nil:
		return exemptionPayment
	case t.void.Authority == payment.AuthorityUnpayable:
		return exemptionUnpayableVoid
	}
	return exemptionCancellation
}

// computeBlockedRank is the priority that a payment would have without being blocked. Unless it has an exemption,
// its payer's other blocked payments count as earlier ones, because rivals would all have one rank.
func (g *Gateway) computeBlockedRank(tracked *trackedPayment) payerchain.Priority {
	candidate := tracked.candidate
	chain := g.chains.GetChain(candidate)
	if tracked.exemptionKind != exemptionNone {
		return chain.GetPriority(candidate)
	}
	return min(chain.GetPriority(candidate), chain.ComputePriority(uint64(len(g.payers[candidate.Payer].blocked))))
}

// acquireBlockedCapacity reports whether a new payment or void may count as blocked. If the capacity is full, it evicts a later payment
// of its payer, or else another payer's of a lower rank. So a gateway keeps the lowest sequence numbers, whatever their order of arrival.
func (g *Gateway) acquireBlockedCapacity(tracked *trackedPayment) bool {
	candidate := tracked.candidate
	_, exists := g.config.Tracker.GetAccount(&candidate.Payer)
	if exists && g.acquireExemption(tracked) {
		return true
	}
	rank, blocked := g.computeBlockedRank(tracked), g.payers[candidate.Payer].blocked
	if len(blocked) < min(baseBlockedCapacity, computeBlockedCapacity(rank)-g.countBlocked(rank)) {
		return true
	}
	if exists && len(blocked) > 0 && blocked[len(blocked)-1].getSortKey() > tracked.getSortKey() {
		g.declinePayment(blocked[len(blocked)-1], DeclineOverloaded, OverloadNone)
		return true
	}
	lowest := g.blockedByRank.findLowest(rank)
	if lowest == nil || lowest.candidate.Payer == candidate.Payer || len(blocked) >= baseBlockedCapacity {
		return false
	}
	g.evictBlocked(lowest, OverloadNone)
	return true
}

// acquireExemption reports whether tracked has got one. If their capacity is full, it evicts a holder of a lower priority.
func (g *Gateway) acquireExemption(tracked *trackedPayment) bool {
	candidate := tracked.candidate
	chain, key := g.chains.GetChain(candidate), exemption{coin: candidate.GetCoin(), kind: tracked.getExemptionKind()}
	if candidate.Sequence != chain.FinalSequence && candidate.Sequence != chain.NextSequence || g.exemptions[key] {
		return false
	}
	if priority := chain.GetPriority(candidate); len(g.exemptions) >= computeBlockedCapacity(priority) {
		lowest := g.exemptByRank.findLowest(priority)
		if lowest == nil {
			return false
		}
		g.declinePayment(lowest, DeclineOverloaded, OverloadNone)
	}
	g.exemptions[key], tracked.exemptionKind, tracked.exemptSequence = true, key.kind, candidate.Sequence
	return true
}

func computeBlockedCapacity(priority payerchain.Priority) int {
	return baseBlockedCapacity + blockedCapacityPerPriority*int(priority)
}

// countBlocked returns how much of the capacity of priority is taken. Payments that become blocked after their admission
// can exceed their own capacity, and then take no more of a higher one.
func (g *Gateway) countBlocked(priority payerchain.Priority) (count int) {
	for rank := range payerchain.Priority(payerchain.PriorityCount) {
		if count += len(g.blockedByRank[rank]); rank < priority {
			count = min(count, computeBlockedCapacity(rank))
		}
	}
	return count
}

// findRival returns a forwarded or blocked exact payment that has the coin of candidate and another ID, or nil.
func (g *Gateway) findRival(candidate *lane.Payment) *trackedPayment {
	if candidate.IsRanged() {
		return nil
	}
	payer := g.payers[candidate.Payer]
	if rival := payer.reserved.findRival(candidate); rival != nil {
		return g.byID[rival.ID]
	}
	index, _ := slices.BinarySearchFunc(payer.blocked, candidate.Sequence, func(blocked *trackedPayment, sequence uint64) int {
		return cmp.Compare(blocked.getSortKey(), sequence)
	})
	for _, blocked := range payer.blocked[index:min(index+2, len(payer.blocked))] {
		if blocked.getSortKey() == candidate.Sequence && blocked.candidate.ID != candidate.ID {
			return blocked
		}
	}
	return nil
}

// markBlockedRivals marks a new blocked payment and a rival as contested, which no entry may show. Any further rival is marked already.
func (g *Gateway) markBlockedRivals(tracked *trackedPayment) {
	if rival := g.findRival(tracked.candidate); rival != nil {
		rival.isContested, tracked.isContested = true, true
	}
}

// getSortKey orders pendingPayer.blocked. The coin of a ranged payment changes, so those come last.
func (t *trackedPayment) getSortKey() uint64 {
	if t.candidate.IsRanged() {
		return math.MaxUint64
	}
	return t.candidate.Sequence
}

func (p *pendingPayer) findBlocked(tracked *trackedPayment) (index int) {
	index, _ = slices.BinarySearchFunc(p.blocked, tracked, func(first, second *trackedPayment) int {
		return cmp.Or(cmp.Compare(first.getSortKey(), second.getSortKey()), bytes.Compare(first.candidate.ID[:], second.candidate.ID[:]))
	})
	return index
}

// setBlocked adds tracked to p.blocked, or removes it.
func (p *pendingPayer) setBlocked(tracked *trackedPayment, isBlocked bool) {
	if index := p.findBlocked(tracked); isBlocked {
		p.blocked = slices.Insert(p.blocked, index, tracked)
	} else {
		p.blocked = slices.Delete(p.blocked, index, index+1)
	}
}
