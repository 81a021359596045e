package gateway

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/payerchain"
	"voltra.dev/voltra/payment"
)

// maxConfirmationWait is how long a decline waits for its accounts to be current.
const maxConfirmationWait = 600 * time.Millisecond

// unconfirmedVoid is a submission whose decline waits for its account.
type unconfirmedVoid struct {
	submission  Submission
	submittedAt time.Time
}

// awaitsConfirmation reports whether a decline of tracked must wait for the next tick.
func (g *Gateway) awaitsConfirmation(now time.Time, tracked *trackedPayment, decline Decline) bool {
	if g.confirmDecline(tracked.submittedAt, tracked.candidate, decline) != DeclineNotReady {
		return false
	}
	if !tracked.confirmBy.After(tracked.times.startedAt) {
		tracked.confirmBy = now.Add(maxConfirmationWait)
	}
	return now.Before(tracked.confirmBy)
}

// submitVoid declines or tracks a void, and returns false if it must wait for the next tick.
func (g *Gateway) submitVoid(now time.Time, void unconfirmedVoid) (isHandled bool) {
	candidate := void.submission.Payment
	decline := g.checkVoid(now, candidate)
	if !g.hasVoidAuthority(void.submission.Void) {
		if g.watchPayment(now, candidate).hasOutcome() || g.isInHistory(candidate) { // Its outcome needs no void.
			void.submission.IsFollowUp = true
			g.observePayment(now, &void.submission)
			return true
		}
		decline = DeclineWrongSigner
	}
	if decline == "" {
		g.trackSubmission(now, void.submission)
		return true
	}
	if decline = g.confirmDecline(void.submittedAt, candidate, decline); decline == DeclineNotReady && now.Sub(void.submittedAt) < maxConfirmationWait {
		return false
	}
	g.onReply(Reply{RequestID: void.submission.RequestID, Outcome: payment.Outcome{ID: candidate.ID}, Decline: decline})
	return true
}

// retryUnconfirmedVoids keeps no void beyond maxConfirmationWait, so the limit of the API on waiting requests bounds them.
func (g *Gateway) retryUnconfirmedVoids(now time.Time) {
	g.unconfirmedVoids = slices.DeleteFunc(g.unconfirmedVoids, func(void unconfirmedVoid) bool { return g.submitVoid(now, void) })
}

// needsDecline reports whether a request waits for an admitted payment that has no entry and cannot get one: earlier
// payments have taken its funds, its key is replaced, or it has expired and its refusal is not near. That of a ranged payment waits for its
// last epoch. That of an exact one takes a few checkpoints, unless the time floor lags.
func (g *Gateway) needsDecline(now time.Time, tracked *trackedPayment) bool {
	candidate := tracked.candidate
	if tracked.priority != payerchain.PriorityBlocked || !tracked.hasRequests() || len(g.findEntries(tracked)) > 0 {
		return false
	}
	if !candidate.IsRanged() {
		now = now.Add(-maxBlockedTime)
	}
	return g.config.Tracker.IsUnpayable(candidate) || g.checkAuthority(candidate) == DeclineWrongSigner ||
		lane.IsExpired(candidate.ExpiresAt, g.config.ReadClockMillis(now)) && g.isExpired(now, candidate)
}
