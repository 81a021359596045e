package gateway

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/payment"
)

const (
	// AdmissionTimeout is how long a payment waits for a credit that other validators have already reported final.
	AdmissionTimeout = time.Second
	// gapReportDelay is how long a payment waits for a predecessor that is on its way through another gateway, before its terminal is told.
	gapReportDelay = 500 * time.Millisecond
	// MaxSequenceGap is the most payments that one payer can have in flight.
	MaxSequenceGap = 1 << 14
	// The room for payments of priorityBlocked is baseBlockedRoom, and blockedRoomPerPriority more for each level
	// of the payer's priority, which poorer payers cannot fill. One payer gets as many as remain free.
	baseBlockedRoom        = 4096
	blockedRoomPerPriority = 256
)

// pendingPayer sums up one payer's tracked payments without an outcome.
type pendingPayer struct {
	reservedAmount uint64
	// nextSequence follows the payments that this gateway has admitted without a gap, or is 0.
	nextSequence uint64
	blockedCount int
}

// editPayer keeps a payer only while it has a reserved amount or a blocked payment.
func (g *Gateway) editPayer(spend *lane.Payment, edit func(*pendingPayer)) {
	payer := g.payers[spend.Payer]
	if edit(&payer); payer.reservedAmount == 0 && payer.blockedCount == 0 {
		delete(g.payers, spend.Payer)
	} else {
		g.payers[spend.Payer] = payer
	}
}

// checkPayable returns why the payer cannot make the payment, given the final payments and
// reservedAmount of earlier pending ones. A later final payment can change each answer.
func checkPayable(tracker *finality.Tracker, spend *lane.Payment, reservedAmount uint64) Decline {
	payer := tracker.GetPayer(spend)
	if spend.Sequence <= payer.NextSequence {
		reservedAmount = 0
	} else if spend.Sequence-payer.NextSequence > MaxSequenceGap {
		return DeclineSequenceTooFar
	}
	if reservedAmount > payer.Balance || spend.Amount > payer.Balance-reservedAmount {
		return DeclineInsufficientFunds
	}
	if !tracker.IsDepositAllowed(spend) {
		return DeclineDepositTooSmall
	}
	return ""
}

// admitPayment forwards a new payment, declines it, or leaves it for the next tick.
// Only the first attempt can decline it for overload, because that answer must be quick.
func (g *Gateway) admitPayment(now time.Time, tracked *trackedPayment, isFirstAttempt bool) {
	spend := tracked.watch.Payment
	if g.config.Tracker.IsSpent(spend) {
		return // the history has the outcome, and such a payment is never declined (R6)
	}
	entries := g.listEntries(spend)
	isLive, hasEntry := len(entries) > 0, slices.ContainsFunc(entries, func(entry snow.Entry) bool { return entry.Payment.ID == spend.ID })
	decline := checkPayable(g.config.Tracker, spend, g.payers[spend.Payer].reservedAmount)
	priority, overload := priorityBlocked, OverloadNone
	if hasEntry || decline == "" && !isLive {
		priority = g.choosePriority(spend, hasEntry)
	}
	if isFirstAttempt {
		overload = g.controller.checkLimit(priority)
	}
	lacksRoom := isFirstAttempt && !hasEntry && priority == priorityBlocked && !g.hasRoomForBlocked(spend)
	switch {
	case isLive && !lacksRoom && overload == OverloadNone:
		decline = "" // the coin is being voted on, so the answer is an outcome
	case isLive: // Under overload this is mostly a hedge, whose attestations would cost as much as a new payment.
		decline = DeclineOverloaded
	case spend.Amount > g.config.Ledger.GetHeader().TotalSupply:
		decline, overload = DeclineAmountTooLarge, OverloadNone
	case g.isExpired(now, spend):
		decline, overload = DeclineExpired, OverloadNone
	case overload != OverloadNone || lacksRoom:
		decline = DeclineOverloaded
	case decline != "" && decline != DeclineSequenceTooFar && now.Before(tracked.admitBy):
		g.setPriority(now, tracked, priorityBlocked)
		return
	}
	if decline != "" {
		decline = g.confirmDecline(tracked.submittedAt, spend, decline)
		for _, waiting := range tracked.requests {
			g.onReply(Reply{RequestID: waiting.id, Outcome: payment.Outcome{ID: spend.ID}, Decline: decline, Overload: overload})
		}
		tracked.requests = nil
		g.dropPayment(tracked)
		return
	}
	tracked.admitBy = time.Time{}
	g.router.duplicateBudget.RecordPayment(now)
	g.setPriority(now, tracked, priority)
	if !isLive {
		tracked.isReserved, tracked.times.isMeasurable = true, true
		nextSequence := g.getNextSequence(spend)
		if spend.Sequence == nextSequence {
			nextSequence++
		}
		g.editPayer(spend, func(payer *pendingPayer) {
			payer.reservedAmount, payer.nextSequence = payer.reservedAmount+spend.Amount, nextSequence
		})
		g.router.addRetryBudget(retriesPerPayment)
	}
	g.followEntries(now, tracked, false)
}

// confirmDecline returns DeclineNotReady instead of a decline that can rest on an outdated account (R13).
func (g *Gateway) confirmDecline(requestedAt time.Time, spend *lane.Payment, decline Decline) Decline {
	isCurrent := g.config.IsAccountCurrent
	if decline == DeclineOverloaded || isCurrent(requestedAt, spend.Payer) && (decline != DeclineDepositTooSmall || isCurrent(requestedAt, spend.Payee)) {
		return decline
	}
	return DeclineNotReady
}

// getNextSequence returns the payer's first coin that has no entry and that this gateway has not forwarded.
func (g *Gateway) getNextSequence(spend *lane.Payment) uint64 {
	return max(g.chains.getChain(spend).nextSequence, g.payers[spend.Payer].nextSequence)
}

// choosePriority returns priorityBlocked for a new payment behind a gap, although another gateway may have its predecessor.
// It does the same for a rival of a payment that this gateway has forwarded, because rivals would all have one priority.
func (g *Gateway) choosePriority(spend *lane.Payment, hasEntry bool) Priority {
	nextSequence := g.getNextSequence(spend)
	if spend.Sequence < nextSequence && !hasEntry {
		return priorityBlocked
	}
	if chain := g.chains.getChain(spend); spend.Sequence <= nextSequence || chain.isInWindow(spend) {
		return chain.getPriority(spend)
	}
	return priorityBlocked
}

// isBehindGap reports whether a payment has waited gapReportDelay, and an earlier coin of its payer still has no usable entry.
func (g *Gateway) isBehindGap(now time.Time, tracked *trackedPayment) bool {
	spend := tracked.watch.Payment
	return tracked.isCounted && tracked.priority == priorityBlocked && now.Sub(tracked.times.startedAt) >= gapReportDelay &&
		spend.Sequence > g.chains.getChain(spend).nextSequence
}

func (g *Gateway) hasRoomForBlocked(spend *lane.Payment) bool {
	room := baseBlockedRoom + blockedRoomPerPriority*int(g.chains.getChain(spend).getPriority(spend))
	return g.payers[spend.Payer].blockedCount < room-g.controller.queuedCounts[priorityBlocked]
}

// setPriority counts the payment as pending with priority.
func (g *Gateway) setPriority(now time.Time, tracked *trackedPayment, priority Priority) {
	if tracked.isCounted && tracked.priority == priority {
		return
	}
	g.changeCounts(tracked, -1)
	tracked.isCounted, tracked.priority, tracked.prioritizedAt = true, priority, now
	g.changeCounts(tracked, 1)
}

// recordEntry notes whether the payment's coin has a live entry.
func (g *Gateway) recordEntry(tracked *trackedPayment, hasEntry bool) {
	if tracked.hasEntry != hasEntry {
		g.changeCounts(tracked, -1)
		tracked.hasEntry = hasEntry
		g.changeCounts(tracked, 1)
	}
}

func (g *Gateway) changeCounts(tracked *trackedPayment, change int) {
	if !tracked.isCounted || tracked.hasEntry && tracked.priority != priorityBlocked {
		return
	}
	g.controller.queuedCounts[tracked.priority] += change
	if tracked.priority == priorityBlocked {
		g.editPayer(tracked.watch.Payment, func(payer *pendingPayer) { payer.blockedCount += change })
	}
}

// releasePayment ends what a pending payment holds of the admission limit and of its payer's funds.
func (g *Gateway) releasePayment(tracked *trackedPayment) {
	g.changeCounts(tracked, -1)
	if spend := tracked.watch.Payment; tracked.isReserved {
		g.editPayer(spend, func(payer *pendingPayer) { payer.reservedAmount -= spend.Amount })
	}
	tracked.isCounted, tracked.isReserved = false, false
}

// canApply reports whether an entry of the payment in the open epoch could become final.
func (g *Gateway) canApply(spend *lane.Payment) bool {
	return g.chains.getChain(spend).canEnter(spend) && g.config.Tracker.IsDepositAllowed(spend) &&
		!lane.IsExpired(spend.ExpiresAt, g.config.Ledger.GetHeader().TimeMillis)
}
