package gateway

import (
	"slices"
	"time"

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
	if g.confirmDecline(tracked.submittedAt, tracked.watch.Payment, decline) != DeclineNotReady {
		return false
	}
	if !tracked.confirmBy.After(tracked.times.startedAt) {
		tracked.confirmBy = now.Add(maxConfirmationWait)
	}
	return now.Before(tracked.confirmBy)
}

// submitVoid declines or tracks a void, and returns false if it must wait for the next tick.
func (g *Gateway) submitVoid(now time.Time, void unconfirmedVoid) (isHandled bool) {
	spend := void.submission.Payment
	decline := g.checkVoid(now, spend)
	if decline == "" {
		g.trackSubmission(now, void.submission)
		return true
	}
	if decline = g.confirmDecline(void.submittedAt, spend, decline); decline == DeclineNotReady && now.Sub(void.submittedAt) < maxConfirmationWait {
		return false
	}
	g.onReply(Reply{RequestID: void.submission.RequestID, Outcome: payment.Outcome{ID: spend.ID}, Decline: decline})
	return true
}

// retryUnconfirmedVoids keeps no void beyond maxConfirmationWait, so the limit of the API on waiting requests bounds them.
func (g *Gateway) retryUnconfirmedVoids(now time.Time) {
	g.unconfirmedVoids = slices.DeleteFunc(g.unconfirmedVoids, func(void unconfirmedVoid) bool { return g.submitVoid(now, void) })
}
