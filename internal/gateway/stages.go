package gateway

import (
	"time"

	"voltra.dev/voltra/payment"
)

// Stages divides the time from a payment's submission to its reply. The gateway sees entries and
// outcomes in its ticks, so the two inner boundaries have the resolution of a tick.
type Stages struct {
	// Entry ends when this validator has the first entry of the payment.
	Entry time.Duration
	// Outcome ends when the payment is final at this validator.
	Outcome time.Duration
	// Attestations ends when the attestations or the batch certificate meet a threshold. It applies only to a reply that has either.
	Attestations time.Duration
}

// stageTimes holds the boundaries of Stages. A time is zero until its stage has ended.
type stageTimes struct {
	startedAt, seenAt time.Time
	// isMeasurable is false if another gateway's forward made the first entry, and after takeStages.
	isMeasurable bool
	// isLatenessOpen tells that a tick has seen the payment pending, and isLatenessDone that it is counted or exempt.
	isLatenessOpen, isLatenessDone bool
}

func (t *trackedPayment) recordOutcomeTime(now time.Time) {
	if t.hasOutcome() && t.outcome.ReachedAt.IsZero() {
		t.outcome.ReachedAt = now
	}
}

// takeStages returns the stages of a payment whose reply is complete at now, at most once.
func (t *trackedPayment) takeStages(now time.Time) *Stages {
	times := &t.times
	if !times.isMeasurable || t.isContested || t.outcome.Status != payment.StatusFinal {
		return nil
	}
	times.isMeasurable = false
	if times.seenAt.IsZero() { // The entry arrived and was decided within one tick.
		times.seenAt = t.outcome.ReachedAt
	}
	return &Stages{Entry: times.seenAt.Sub(times.startedAt), Outcome: t.outcome.ReachedAt.Sub(times.seenAt), Attestations: now.Sub(t.outcome.ReachedAt)}
}
