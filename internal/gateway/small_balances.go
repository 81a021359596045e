package gateway

import "voltra.dev/voltra/internal/payerchain"

// hasReserve reports whether the reserve has capacity for a payment that higher priorities keep from the limit.
func (c *admissionController) hasReserve(priority payerchain.Priority) bool {
	lowerCount := c.countQueued(payerchain.PriorityBlocked+1) - c.countQueued(priority+1)
	return float64(max(c.reserveCount, lowerCount)) < c.Limit/payerchain.ReserveDivisor
}

// acquireReserve reports whether a reserve admits tracked, which must not be counted yet.
// Voids have a reserve of their own, because each holds its share until its outcome, which can need a checkpoint.
func (g *Gateway) acquireReserve(tracked *trackedPayment, priority payerchain.Priority) bool {
	candidate := tracked.candidate
	if priority == payerchain.PriorityBlocked || !g.chains.GetChain(candidate).IsOccasional(candidate) {
		return false
	}
	if !g.isVoiding(tracked.submittedAt, tracked) {
		tracked.usesReserve = g.controller.hasReserve(priority)
		return tracked.usesReserve
	}
	_, hasAccount := g.config.Tracker.GetAccount(&candidate.Payer)
	tracked.usesVoidReserve = hasAccount && g.findRival(candidate) == nil && float64(g.controller.voidReserveCount) < g.controller.Limit/payerchain.ReserveDivisor
	return tracked.usesVoidReserve
}
