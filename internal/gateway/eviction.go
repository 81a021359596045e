package gateway

// rankedPayments holds payments by trackedPayment.rank.
type rankedPayments [priorityCount][]*trackedPayment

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
func (r *rankedPayments) findLowest(limit Priority) *trackedPayment {
	for _, members := range r[:limit] {
		if len(members) > 0 {
			return members[len(members)-1]
		}
	}
	return nil
}

// evictBlocked declines the highest blocked sequence number of the payer of tracked.
func (g *Gateway) evictBlocked(tracked *trackedPayment, overload Overload) {
	blocked := g.payers[tracked.watch.Payment.Payer].blocked
	g.declinePayment(blocked[len(blocked)-1], DeclineOverloaded, overload)
}

// evictBelow declines one blocked payment, or else a queued one, whose rank is below limit. It reports whether there was one.
func (g *Gateway) evictBelow(limit Priority) bool {
	if lowest := g.blockedByRank.findLowest(limit); lowest != nil {
		g.evictBlocked(lowest, OverloadLanes)
		return true
	}
	lowest := g.queuedByRank.findLowest(limit)
	if lowest != nil {
		g.declinePayment(lowest, DeclineOverloaded, OverloadLanes)
	}
	return lowest != nil
}

// limitBlocked evicts a blocked payment of the lowest rank if there are over maxBlockedPayments.
func (g *Gateway) limitBlocked() {
	if g.controller.queuedCounts[priorityBlocked] > maxBlockedPayments {
		g.evictBlocked(g.blockedByRank.findLowest(priorityCount), OverloadNone)
	}
}
