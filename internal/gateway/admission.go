package gateway

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/accounting"
	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/payerchain"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/payment"
)

const (
	// AdmissionTimeout is how long a payment waits for a credit that other validators have already reported final.
	AdmissionTimeout = time.Second
	// gapReportDelay is how long a payment waits for a predecessor that is on its way through another gateway, before its terminal is told.
	gapReportDelay = 500 * time.Millisecond
)

// pendingPayer sums up one payer's tracked payments without an outcome.
type pendingPayer struct {
	reserved reservations
	// nextSequence follows the payments that this gateway has admitted without a gap, or is 0.
	nextSequence uint64
	// blocked holds its payments of payerchain.PriorityBlocked, by sequence number and ID.
	blocked []*trackedPayment
	// voidLane and voidForwardedAt describe the latest forward of a void that is not behind a gap.
	voidLane        int
	voidForwardedAt time.Time
}

// editPayer keeps a payer only while it has a reserved amount or a blocked payment.
func (g *Gateway) editPayer(spend *lane.Payment, edit func(*pendingPayer)) {
	payer := g.payers[spend.Payer]
	if edit(&payer); len(payer.reserved.sorted) == 0 && len(payer.blocked) == 0 {
		delete(g.payers, spend.Payer)
	} else {
		g.payers[spend.Payer] = payer
	}
}

// sumEarlierAmounts returns what this gateway's pending payments of the payer take before spend.
func (g *Gateway) sumEarlierAmounts(spend *lane.Payment) (amount uint64) {
	if payer, isKnown := g.payers[spend.Payer]; isKnown {
		amount = payer.reserved.sumBefore(spend.Sequence)
		g.payers[spend.Payer] = payer
	}
	return amount
}

// checkPayable returns why the payer cannot make the payment, given the final payments and
// reservedAmount of earlier pending ones. A later final payment can change each answer.
func checkPayable(tracker *finality.Tracker, spend *lane.Payment, reservedAmount uint64) Decline {
	payer := tracker.GetPayer(spend)
	if spend.Sequence <= payer.NextSequence {
		reservedAmount = 0
	} else if spend.Sequence-payer.NextSequence > payerchain.MaxSequenceGap {
		return DeclineSequenceTooFar
	}
	payer.Balance -= min(reservedAmount, payer.Balance)
	if payer.CheckDebit(spend.Sequence, spend.Amount).HasAny(accounting.InsufficientFunds) {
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
	decline := checkPayable(g.config.Tracker, spend, g.sumEarlierAmounts(spend))
	priority, overload := payerchain.PriorityBlocked, OverloadNone
	if hasEntry || decline == "" && !isLive {
		priority = g.choosePriority(spend, hasEntry)
	}
	if isFirstAttempt {
		if overload = g.checkLimits(spend, priority); overload != OverloadNone && decline == "" && !isLive && g.acquireSuccessor(tracked) {
			overload = OverloadNone
		}
	}
	switch {
	case !isLive && spend.Amount > g.config.Ledger.GetHeader().TotalSupply:
		decline, overload = DeclineAmountTooLarge, OverloadNone
	case !isLive && g.isExpired(now, spend):
		decline, overload = DeclineExpired, OverloadNone
	case !isLive && decline == DeclineSequenceTooFar:
		overload = OverloadNone
	case overload != OverloadNone || isFirstAttempt && !hasEntry && priority == payerchain.PriorityBlocked && !g.acquireBlockedCapacity(tracked):
		decline = DeclineOverloaded // With a live coin this is mostly a hedge, whose attestations would cost as much as a new payment.
	case isLive:
		decline = "" // the coin is being voted on, so the answer is an outcome
	case decline != "" && now.Before(tracked.getAdmissionDeadline()):
		g.setPriority(now, tracked, payerchain.PriorityBlocked)
		if tracked.getAdmissionDeadline().Sub(now) <= maxConfirmationWait {
			g.awaitsConfirmation(now, tracked, decline) // The two waits end together.
		}
		return
	}
	if decline != "" {
		if !g.awaitsConfirmation(now, tracked, decline) {
			g.declinePayment(tracked, g.confirmDecline(tracked.submittedAt, spend, decline), overload)
		}
		return
	}
	tracked.becomeAdmitted()
	g.router.duplicateBudget.RecordPayment(now)
	g.setPriority(now, tracked, priority)
	if !isLive {
		tracked.isReserved, tracked.times.isMeasurable = true, true
		nextSequence := g.getNextSequence(spend)
		if spend.Sequence == nextSequence {
			nextSequence++
		}
		g.editPayer(spend, func(payer *pendingPayer) {
			payer.reserved.addPayment(spend)
			payer.nextSequence = nextSequence
		})
		g.router.addRetryBudget(retriesPerPayment)
	}
	if priority == payerchain.PriorityBlocked {
		g.markBlockedRivals(tracked)
	}
	g.followEntries(now, tracked, 0)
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
	return max(g.chains.GetChain(spend).NextSequence, g.payers[spend.Payer].nextSequence)
}

// choosePriority returns payerchain.PriorityBlocked for a new payment behind a gap, although another gateway may have its predecessor.
// It does the same for a rival of a payment that this gateway has forwarded, because rivals would all have one priority.
func (g *Gateway) choosePriority(spend *lane.Payment, hasEntry bool) payerchain.Priority {
	nextSequence := g.getNextSequence(spend)
	if spend.Sequence < nextSequence && !hasEntry {
		return payerchain.PriorityBlocked
	}
	if chain := g.chains.GetChain(spend); spend.Sequence <= nextSequence || chain.IsInWindow(spend) && (hasEntry || g.findRival(spend) == nil) {
		return chain.GetPriority(spend)
	}
	return payerchain.PriorityBlocked
}

// isBehindGap reports whether a payment has waited gapReportDelay, and an earlier coin of its payer still has no usable entry.
// Payments that are not blocked, and that this gateway has admitted without a gap, only wait for a lane.
func (g *Gateway) isBehindGap(now time.Time, tracked *trackedPayment) bool {
	spend := tracked.watch.Payment
	if !tracked.isCounted || now.Sub(tracked.times.startedAt) < gapReportDelay {
		return false
	}
	if tracked.priority == payerchain.PriorityBlocked {
		return spend.Sequence > g.chains.GetChain(spend).NextSequence
	}
	return spend.Sequence > g.config.Tracker.GetPayer(spend).NextSequence && spend.Sequence > g.getNextSequence(spend) // The first test is cheaper.
}

// setPriority counts the payment as pending with priority.
func (g *Gateway) setPriority(now time.Time, tracked *trackedPayment, priority payerchain.Priority) {
	if tracked.isCounted && tracked.priority == priority {
		return
	}
	g.changeCounts(tracked, -1)
	tracked.isCounted, tracked.priority, tracked.prioritizedAt = true, priority, now
	if tracked.rank = priority; priority == payerchain.PriorityBlocked {
		tracked.rank = g.computeBlockedRank(tracked)
	}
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
	if !tracked.isCounted {
		return
	}
	if g.pendingCount += change; tracked.hasEntry && tracked.priority != payerchain.PriorityBlocked {
		return
	}
	g.controller.queuedCounts[tracked.priority] += change
	if tracked.priority == payerchain.PriorityBlocked {
		g.editPayer(tracked.watch.Payment, func(payer *pendingPayer) { payer.setBlocked(tracked, change > 0) })
	} else if tracked.usesReserve {
		g.controller.reserveCount += change
	}
	if tracked.usesVoidReserve {
		g.controller.voidReserveCount += change
	}
	g.selectRanking(tracked).setMember(tracked, change > 0)
}

// releasePayment ends what a pending payment holds of the admission limit and of its payer's funds.
func (g *Gateway) releasePayment(tracked *trackedPayment) {
	g.changeCounts(tracked, -1)
	spend := tracked.watch.Payment
	if tracked.isReserved {
		g.editPayer(spend, func(payer *pendingPayer) {
			payer.reserved.removePayment(spend)
			if !tracked.hasOutcome() || tracked.outcome.Reason == payment.ReasonExpired { // Its coin is a gap again.
				payer.nextSequence = min(payer.nextSequence, spend.Sequence)
			}
		})
	}
	if tracked.exemptionKind != exemptionNone {
		delete(g.exemptions, exemption{coin: spend.GetCoin(), kind: tracked.exemptionKind})
	}
	tracked.isCounted, tracked.isReserved, tracked.exemptionKind = false, false, exemptionNone
}

// canApply reports whether an entry of the payment in the open epoch could become final.
func (g *Gateway) canApply(spend *lane.Payment) bool {
	return g.chains.GetChain(spend).CanEnter(spend) && g.config.Tracker.IsDepositAllowed(spend) &&
		!lane.IsExpired(spend.ExpiresAt, g.config.Ledger.GetHeader().TimeMillis)
}
