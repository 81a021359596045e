package gateway

import "slices"

// maxSuccessorScan bounds the search of acquireSuccessor.
const maxSuccessorScan = 64

// acquireSuccessor reports whether a new payment may exceed the admission limit, because a blocked later payment of its payer
// waits for it. A decline would hold all of those until the terminal's next request. Each payment that was admitted within the
// limit permits one predecessor, so a payer at most doubles its share.
func (g *Gateway) acquireSuccessor(tracked *trackedPayment) bool {
	candidate := tracked.candidate
	payer := g.payers[candidate.Payer]
	later := payer.blocked[payer.findBlocked(tracked):]
	index := slices.IndexFunc(later[:min(len(later), maxSuccessorScan)], func(successor *trackedPayment) bool {
		return !successor.isPaired && successor.getSortKey() > tracked.getSortKey()
	})
	if index < 0 || g.pendingCount >= maxTrackedPayments {
		return false
	}
	later[index].isPaired, tracked.isPaired = true, true
	return true
}
