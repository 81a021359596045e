package gateway

import (
	"voltra.dev/voltra/internal/admission"
	"voltra.dev/voltra/internal/payerchain"
	"voltra.dev/voltra/payment"
)

// Overload tells whose queue delay has lowered the admission limit.
type Overload uint8

// The values of Overload. OverloadLanes stands for every queue outside this validator.
const (
	OverloadNone Overload = iota
	OverloadLanes
	OverloadProcessors
)

// admissionController divides the admission limit among the priorities.
type admissionController struct {
	admission.Controller
	// delays is the latest argument of SetQueueDelays.
	delays admission.Delays
	// queuedCounts is by priority. It includes blocked payments that have an entry.
	queuedCounts [payerchain.PriorityCount]int
	// reserveCount counts those of them that have trackedPayment.usesReserve.
	reserveCount int
	// voidReserveCount counts those that have trackedPayment.usesVoidReserve.
	voidReserveCount int
}

// SetQueueDelays passes on the result of an admission.Meter. The gateway measures the delay of the lanes itself.
func (g *Gateway) SetQueueDelays(delays admission.Delays) { g.controller.delays = delays }

// RecordRejection notes that the host has rejected a submission unread. That prolongs an overload, and starts none: one client can cause it.
func (g *Gateway) RecordRejection() {
	if g.controller.IsOverloaded {
		g.controller.RecordDecline()
	}
}

// GetAdmission returns the state of the admission as of the last tick.
func (g *Gateway) GetAdmission() admission.State { return g.controller.State }

// countQueued returns the queued payments of at least the given priority.
func (c *admissionController) countQueued(lowest payerchain.Priority) (count int) {
	for _, queuedCount := range c.queuedCounts[lowest:] {
		count += queuedCount
	}
	return count
}

// checkLimit returns OverloadNone if a payment is within share of the limit. Payments of a lower priority do not count against it.
func (c *admissionController) checkLimit(priority payerchain.Priority, share float64) Overload {
	if !c.IsSaturated && !c.IsNetworkCongested { // Blocked payments use the processors and the links, but no capacity of the lanes.
		priority = max(priority, payerchain.PriorityBlocked+1)
	}
	switch {
	case float64(c.countQueued(priority)) < share*c.Limit:
		return OverloadNone
	case c.IsSaturated:
		return OverloadProcessors
	}
	return OverloadLanes
}

// shedSubmission declines a submission that is not worth its work in an overload, and reports whether it did.
// That is one whose client has gone, and a hedge or a late retry near the limit.
func (g *Gateway) shedSubmission(submission *Submission) bool {
	candidate, share := *submission.Payment, admission.LowPriorityShare
	if g.controller.IsOverloaded && submission.IsCancelled != nil && submission.IsCancelled.Load() {
		share = 0
	} else if !submission.IsLowPriority {
		return false
	} else if g.congestion.wereLanesFull(g.tickedAt) { // Entries then come in bursts, and the backlog of the terminals would fill the limit between two.
		share /= 2
	}
	if g.controller.checkLimit(payerchain.PriorityBlocked, share) == OverloadNone || g.byID[candidate.ID] != nil || g.isInHistory(&candidate) ||
		len(g.payers[candidate.Payer].blocked) > 0 { // Those can be waiting for it.
		return false
	}
	overload := g.controller.checkLimit(g.chains.ChooseCoin(&candidate).GetPriority(&candidate), share)
	if overload != OverloadNone {
		g.onReply(Reply{RequestID: submission.RequestID, Outcome: payment.Outcome{ID: candidate.ID}, Decline: DeclineOverloaded, Overload: overload})
	}
	return overload != OverloadNone
}
