package gateway

import (
	"errors"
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
	// reserved holds its exact payments with isReserved, and rangedCount counts the ranged ones.
	// Those reserve no funds, because their order is not known.
	reserved    reservations
	rangedCount int
	// nextSequence follows the payments that this gateway has admitted without a gap, or is 0.
	nextSequence uint64
	// blocked holds its payments of payerchain.PriorityBlocked, by sequence number and ID.
	blocked []*trackedPayment
	// voidLane and voidForwardedAt describe the latest forward of a void that is not behind a gap.
	voidLane        int
	voidForwardedAt time.Time
}

// editPayer keeps a payer only while it has a reserved or blocked payment.
func (g *Gateway) editPayer(candidate *lane.Payment, edit func(*pendingPayer)) {
	payer := g.payers[candidate.Payer]
	if edit(&payer); len(payer.reserved.sorted)+payer.rangedCount+len(payer.blocked) == 0 {
		delete(g.payers, candidate.Payer)
	} else {
		g.payers[candidate.Payer] = payer
	}
}

// sumEarlierAmounts returns what this gateway's pending payments of the payer take before candidate.
func (g *Gateway) sumEarlierAmounts(candidate *lane.Payment) (amount uint64) {
	if payer, isKnown := g.payers[candidate.Payer]; isKnown {
		amount = payer.reserved.sumBefore(candidate.Sequence)
		g.payers[candidate.Payer] = payer
	}
	return amount
}

// checkPayable returns why the payer cannot make the payment, given the final payments and
// reservedAmount of earlier pending ones. A later final payment can change each answer.
func checkPayable(tracker *finality.Tracker, candidate *lane.Payment, reservedAmount uint64) Decline {
	payer := tracker.GetPayer(candidate)
	if candidate.Sequence <= payer.NextSequence {
		reservedAmount = 0
	} else if candidate.Sequence-payer.NextSequence > payerchain.MaxSequenceGap {
		return DeclineSequenceTooFar
	}
	payer.Balance -= min(reservedAmount, payer.Balance)
	if payer.CheckDebit(candidate.Sequence, candidate.Amount).HasAny(accounting.InsufficientFunds) {
		return DeclineInsufficientFunds
	}
	if !tracker.IsDepositAllowed(candidate) {
		return DeclineDepositTooSmall
	}
	return ""
}

// admitPayment forwards a new payment, declines it, or leaves it for the next tick.
// Only the first attempt can decline it for overload, because that answer must be quick.
func (g *Gateway) admitPayment(now time.Time, tracked *trackedPayment, isFirstAttempt bool) {
	candidate := tracked.candidate
	if g.isInHistory(candidate) {
		return
	}
	entries := g.findEntries(tracked)
	isLive, hasEntry := len(entries) > 0, slices.ContainsFunc(entries, func(entry snow.Entry) bool { return entry.Payment.ID == candidate.ID })
	decline := checkPayable(g.config.Tracker, candidate, g.sumEarlierAmounts(candidate))
	priority, overload := payerchain.PriorityBlocked, OverloadNone
	if hasEntry || decline == "" && !isLive {
		priority = g.choosePriority(tracked, hasEntry)
	}
	if isFirstAttempt {
		if overload = g.checkLimits(candidate, priority); overload != OverloadNone && decline == "" && !isLive && g.acquireSuccessor(tracked) {
			overload = OverloadNone
		}
	}
	switch denial := g.checkAuthority(candidate); {
	case !isLive && candidate.Amount > g.config.Ledger.GetHeader().TotalSupply:
		decline, overload = DeclineAmountTooLarge, OverloadNone
	case !isLive && g.isExpired(now, candidate):
		decline, overload = DeclineExpired, OverloadNone
	case !isLive && errors.Is(g.checkEntry(candidate), lane.ErrLastEpochTooFar):
		decline, overload = DeclineLastEpochTooFar, OverloadNone
	case !hasEntry && denial != "":
		decline, overload = denial, OverloadNone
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
			g.declinePayment(tracked, g.confirmDecline(tracked.submittedAt, candidate, decline), overload)
		}
		return
	}
	tracked.becomeAdmitted()
	g.router.duplicateBudget.RecordPayment(now)
	g.setPriority(now, tracked, priority)
	if !isLive {
		tracked.isReserved, tracked.times.isMeasurable = true, true
		g.reservePayment(candidate)
		g.router.addRetryBudget(retriesPerPayment)
	}
	if priority == payerchain.PriorityBlocked {
		g.markBlockedRivals(tracked)
	}
	g.followEntries(now, tracked, 0)
}

// reservePayment counts a newly admitted payment in its pendingPayer.
func (g *Gateway) reservePayment(candidate *lane.Payment) {
	if candidate.IsRanged() {
		g.editPayer(candidate, func(payer *pendingPayer) { payer.rangedCount++ })
		return
	}
	nextSequence := g.getNextSequence(candidate)
	if candidate.Sequence == nextSequence {
		nextSequence++
	}
	g.editPayer(candidate, func(payer *pendingPayer) {
		payer.reserved.addPayment(candidate)
		payer.nextSequence = nextSequence
	})
}

// confirmDecline returns DeclineNotReady instead of a decline that can rest on an outdated account (R13).
func (g *Gateway) confirmDecline(requestedAt time.Time, candidate *lane.Payment, decline Decline) Decline {
	isCurrent := g.config.IsAccountCurrent
	if decline == DeclineOverloaded || isCurrent(requestedAt, candidate.Payer) && (decline != DeclineDepositTooSmall || isCurrent(requestedAt, candidate.Payee)) {
		return decline
	}
	return DeclineNotReady
}

// getNextSequence returns the payer's first coin that has no entry and that this gateway has not forwarded.
func (g *Gateway) getNextSequence(candidate *lane.Payment) uint64 {
	return max(g.chains.GetChain(candidate).NextSequence, g.payers[candidate.Payer].nextSequence)
}

// choosePriority returns payerchain.PriorityBlocked for a new payment behind a gap, although another gateway may have its predecessor.
// It does the same for a rival of a payment that this gateway has forwarded, because rivals would all have one priority.
func (g *Gateway) choosePriority(tracked *trackedPayment, hasEntry bool) payerchain.Priority {
	candidate := tracked.candidate
	nextSequence := g.getNextSequence(candidate)
	if candidate.IsRanged() {
		payer := g.payers[candidate.Payer]
		if tracked.earlierCount = uint64(len(payer.reserved.sorted) + payer.rangedCount); candidate.MinSequence > nextSequence {
			return payerchain.PriorityBlocked
		}
		return g.computePriority(tracked)
	}
	if candidate.Sequence < nextSequence && !hasEntry {
		return payerchain.PriorityBlocked
	}
	if chain := g.chains.GetChain(candidate); candidate.Sequence <= nextSequence || chain.IsInWindow(candidate) && (hasEntry || g.findRival(candidate) == nil) {
		return chain.GetPriority(candidate)
	}
	return payerchain.PriorityBlocked
}

// computePriority returns the priority of a payment that is not blocked. The ranged payments of a payer
// all wait for its next coin, so each ranks after those that were pending at its admission.
func (g *Gateway) computePriority(tracked *trackedPayment) payerchain.Priority {
	chain := g.chains.GetChain(tracked.candidate)
	return chain.GetPriorityAt(tracked.candidate, max(tracked.candidate.Sequence, chain.FinalSequence+tracked.earlierCount))
}

// isBehindGap reports whether a payment has waited gapReportDelay, and an earlier coin of its payer still has no usable entry.
// Payments that are not blocked, and that this gateway has admitted without a gap, only wait for a lane.
func (g *Gateway) isBehindGap(now time.Time, tracked *trackedPayment) bool {
	candidate := tracked.candidate
	if !tracked.isCounted || now.Sub(tracked.times.startedAt) < gapReportDelay {
		return false
	}
	if candidate.IsRanged() {
		return candidate.MinSequence > g.chains.GetChain(candidate).NextSequence
	}
	if tracked.priority == payerchain.PriorityBlocked {
		return candidate.Sequence > g.chains.GetChain(candidate).NextSequence
	}
	return candidate.Sequence > g.config.Tracker.GetPayer(candidate).NextSequence && candidate.Sequence > g.getNextSequence(candidate) // The first test is cheaper.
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
		g.editPayer(tracked.candidate, func(payer *pendingPayer) { payer.setBlocked(tracked, change > 0) })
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
	candidate := tracked.candidate
	if tracked.isReserved {
		g.editPayer(candidate, func(payer *pendingPayer) {
			if candidate.IsRanged() {
				payer.rangedCount--
				return
			}
			payer.reserved.removePayment(candidate)
			if !tracked.hasOutcome() || tracked.outcome.Reason == payment.ReasonExpired { // Its coin is a gap again.
				payer.nextSequence = min(payer.nextSequence, candidate.Sequence)
			}
		})
	}
	if tracked.exemptionKind != exemptionNone {
		delete(g.exemptions, exemption{coin: payment.Coin{Payer: candidate.Payer, Sequence: tracked.exemptSequence}, kind: tracked.exemptionKind})
	}
	tracked.isCounted, tracked.isReserved, tracked.exemptionKind = false, false, exemptionNone
}
