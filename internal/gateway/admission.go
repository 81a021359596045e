package gateway

import (
	"time"

	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

const (
	// AdmissionTimeout is how long a payment waits for a credit that other validators have already reported final.
	AdmissionTimeout = time.Second
	// MaxSequenceGap is the most payments that one payer can have in flight.
	MaxSequenceGap = 1 << 14
)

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
	isLive := len(g.listEntries(spend)) > 0
	decline := checkPayable(g.config.Tracker, spend, g.reserved[spend.Payer])
	switch {
	case isLive:
		decline = "" // the coin is being voted on, so the answer is an outcome
	case spend.Amount > g.config.Ledger.GetHeader().TotalSupply:
		decline = DeclineAmountTooLarge
	case lane.IsExpired(spend.ExpiresAt, g.config.Ledger.GetHeader().TimeMillis) || lane.IsExpired(spend.ExpiresAt, uint64(now.UnixMilli())):
		decline = DeclineExpired
	case isFirstAttempt && g.congestion.declinesPayment(now, g.router.getTimeout()):
		decline = DeclineOverloaded
	case decline != "" && decline != DeclineSequenceTooFar && now.Before(tracked.admitBy):
		return
	}
	if decline != "" {
		for _, waiting := range tracked.requests {
			g.onReply(Reply{RequestID: waiting.id, Outcome: payment.Outcome{ID: spend.ID}, Decline: decline})
		}
		tracked.requests = nil
		g.dropPayment(tracked)
		return
	}
	tracked.admitBy = time.Time{}
	g.router.duplicateBudget.RecordPayment(now)
	if !isLive {
		tracked.isReserved, tracked.times.isMeasurable = true, true
		g.reserved[spend.Payer] += spend.Amount
		g.router.addRetryBudget(retriesPerPayment)
		g.congestion.queuedCount++
	}
	g.followEntries(now, tracked, false)
}

func (g *Gateway) releaseFunds(tracked *trackedPayment) {
	if !tracked.isReserved {
		return
	}
	tracked.isReserved = false
	spend := tracked.watch.Payment
	if g.reserved[spend.Payer] -= spend.Amount; g.reserved[spend.Payer] == 0 {
		delete(g.reserved, spend.Payer)
	}
}

// canApply reports whether an entry of the payment in the open epoch could become final.
func (g *Gateway) canApply(spend *lane.Payment) bool {
	if lane.IsExpired(spend.ExpiresAt, g.config.Ledger.GetHeader().TimeMillis) || checkPayable(g.config.Tracker, spend, 0) != "" {
		return false
	}
	if spend.Sequence <= g.config.Tracker.GetPayer(spend).NextSequence {
		return true
	}
	previous := *spend
	previous.Sequence--
	return len(g.listEntries(&previous)) > 0 || g.reserved[spend.Payer] > spend.Amount
}

// mustWaitForGap reports whether the lanes are full, and the next checkpoint would leave a new entry of the payment out.
func (g *Gateway) mustWaitForGap(now time.Time, spend *lane.Payment) bool {
	return g.congestion.isCausedByLoad(now) && g.isBehindGap(spend)
}

// isBehindGap reports whether the payer's next coin precedes that of the payment and has no live entry.
func (g *Gateway) isBehindGap(spend *lane.Payment) bool {
	next := *spend
	next.Sequence = g.config.Tracker.GetPayer(spend).NextSequence
	return next.Sequence < spend.Sequence && len(g.listEntries(&next)) == 0
}
