package gateway

import (
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/payerchain"
)

// When a lane of a large network pauses or is impaired, it holds the payments of about six rounds. Those get another lane
// at once, and their timeouts continue. A timeout of one gateway never causes this, so a slow network does not either.
// See journal/slow-batchers.md.

// earlyForwardCount forwards in consecutive rounds cover a loss, and a batcher that sees the impairment a round later.
const earlyForwardCount = 2

func (h *laneHealth) isMarkedSince(start time.Time) bool {
	return h.pausedAt.After(start) || h.impairedAt.After(start)
}

// retryEarly forwards a payment that waits in markedLane to one other lane, and reports whether it did.
func (g *Gateway) retryEarly(now time.Time, candidate *lane.Payment, current *route, markedLane int) (isSent bool) {
	if !g.router.hasLargeNetworkRounds() || current.startedAt.IsZero() || current.retryCount > 0 || current.earlyCount == earlyForwardCount ||
		current.sequencer != payerchain.NoLane || g.congestion.wereLanesFull(now) || !g.router.isAvoided(now, markedLane) {
		return false
	}
	if current.earlyCount == 0 {
		if !g.router.duplicateBudget.TakeRequests(1) {
			return false
		}
		current.earlyLane = g.router.chooseLane(now, candidate, current.triedLanes|1<<markedLane)
	}
	current.earlyCount++
	g.forwardPayment(candidate, current, current.earlyLane)
	return true
}
