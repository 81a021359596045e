package gateway

import (
	"slices"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/payerchain"
)

// rankedPayments holds payments by trackedPayment.rank.
type rankedPayments [payerchain.PriorityCount][]*trackedPayment

// setMember adds tracked, or removes it. A payment is in at most one rankedPayments.
func (r *rankedPayments) setMember(tracked *trackedPayment, isMember bool) {
	members := r[tracked.rank]
	if isMember {
		tracked.rankIndex, r[tracked.rank] = len(members), append(members, tracked)
		return
	}
	lastIndex := len(members) - 1
	members[lastIndex].rankIndex = tracked.rankIndex
	members[tracked.rankIndex] = members[lastIndex]
	members[lastIndex], r[tracked.rank] = nil, members[:lastIndex]
}

// findLowest returns a payment of the lowest rank, or nil if none is below limit.
func (r *rankedPayments) findLowest(limit payerchain.Priority) *trackedPayment {
	for _, members := range r[:limit] {
		if len(members) > 0 {
			return members[len(members)-1]
		}
	}
	return nil
}

func (g *Gateway) selectRanking(tracked *trackedPayment) *rankedPayments {
	switch {
	case tracked.priority != payerchain.PriorityBlocked:
		return &g.queuedByRank
	case tracked.exemptionKind != exemptionNone:
		return &g.exemptByRank
	}
	return &g.blockedByRank
}

// checkLimits returns OverloadNone if one more pending payment is within maxTrackedPayments and the admission limit.
// At maxTrackedPayments, it evicts a payment that ranks below candidate, which must be tracked.
func (g *Gateway) checkLimits(candidate *lane.Payment, priority payerchain.Priority) Overload {
	added, overload := g.byID[candidate.ID], g.controller.checkLimit(priority, 1)
	if overload != OverloadNone && g.acquireReserve(added, priority) {
		overload = OverloadNone
	}
	if overload == OverloadNone && g.pendingCount >= maxTrackedPayments && !g.evictBelow(added, priority) {
		return OverloadLanes
	}
	return overload
}

// evictBlocked declines the highest sequence number that the payer of tracked has in blockedByRank, which must hold tracked.
func (g *Gateway) evictBlocked(tracked *trackedPayment, overload Overload) {
	for _, blocked := range slices.Backward(g.payers[tracked.candidate.Payer].blocked) {
		if blocked.exemptionKind == exemptionNone {
			g.declinePayment(blocked, DeclineOverloaded, overload)
			return
		}
	}
}

// evictBelow declines one payment to free capacity for added, and reports whether there was one. Whatever the balances,
// a payment or void that can get an entry ranks above the blocked ones.
func (g *Gateway) evictBelow(added *trackedPayment, priority payerchain.Priority) bool {
	candidate, limit := added.candidate, payerchain.Priority(payerchain.PriorityCount)
	isBlocked := priority == payerchain.PriorityBlocked || g.isExpired(added.submittedAt, candidate) ||
		added.void != nil && (candidate.Sequence > g.getNextSequence(candidate) || g.findRival(candidate) != nil)
	if isBlocked {
		limit = g.computeBlockedRank(added)
	}
	if lowest := g.blockedByRank.findLowest(limit); lowest != nil {
		g.evictBlocked(lowest, OverloadLanes)
		return true
	}
	lowest := g.exemptByRank.findLowest(min(limit, priority))
	if lowest == nil && !isBlocked {
		lowest = g.queuedByRank.findLowest(priority)
	}
	if lowest != nil {
		g.declinePayment(lowest, DeclineOverloaded, OverloadLanes)
	}
	return lowest != nil
}

// limitBlocked evicts a blocked payment of the lowest rank if there are over maxBlockedPayments.
func (g *Gateway) limitBlocked() {
	if g.controller.queuedCounts[payerchain.PriorityBlocked] > maxBlockedPayments {
		g.evictBlocked(g.blockedByRank.findLowest(payerchain.PriorityCount), OverloadNone)
	}
}
