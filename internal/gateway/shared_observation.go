package gateway

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// sharedObservations serves the observations of a payment beyond maxObservationsPerPayment. Anyone who knows a sale
// can open them, so no limit on their number may keep a till out. They share one request to each attestor and its
// answer, and are evaluated once a tick. So the traffic is bounded by the validator count, and the work is linear.
type sharedObservations struct {
	requests  []*request
	attestors map[protocol.ValidatorIndex]*sharedAttestor
	// unanswered holds the attestors without an answer, in a deterministic order.
	unanswered []*sharedAttestor
	// outcomeAt is when the requests were first evaluated with an outcome.
	outcomeAt    time.Time
	hasNewAnswer bool
}

type sharedAttestor struct {
	answer     receivedOutcome
	askedAt    time.Time
	retryCount int
}

func (s *sharedObservations) addRequest(added *request) {
	attested := added.attested
	attested.startRetry(time.Time{}) // selects all of its order
	attested.retryCount, s.hasNewAnswer = 0, true
	s.requests = append(s.requests, added)
	for _, index := range attested.order {
		if s.attestors[index] == nil {
			s.attestors[index] = &sharedAttestor{answer: receivedOutcome{attestor: index}}
			s.unanswered = append(s.unanswered, s.attestors[index])
		}
	}
}

// findUnanswered returns the entry of an attestor whose answer a request needs, or nil. s can be nil.
func (s *sharedObservations) findUnanswered(attestor protocol.ValidatorIndex) *sharedAttestor {
	if s == nil || s.attestors[attestor] == nil || s.attestors[attestor].answer.source != nil {
		return nil
	}
	return s.attestors[attestor]
}

// askSharedAttestors asks each attestor once the payment has an entry, and the silent ones again with a backoff.
func (g *Gateway) askSharedAttestors(now time.Time, tracked *trackedPayment) {
	shared := tracked.shared
	if shared == nil || !tracked.hasOutcome && !tracked.route.hasSeenEntry() {
		return
	}
	if tracked.hasOutcome && shared.outcomeAt.IsZero() {
		shared.outcomeAt = now
	}
	var due []protocol.ValidatorIndex
	shared.unanswered = slices.DeleteFunc(shared.unanswered, func(attestor *sharedAttestor) bool {
		waitTime, isAnswered := now.Sub(attestor.askedAt), attestor.answer.source != nil
		isRetryDue := tracked.hasOutcome && min(waitTime, now.Sub(shared.outcomeAt)) >= missingRetryInterval<<min(attestor.retryCount, maxBackoffBits)
		if !isAnswered && (isRetryDue || waitTime >= watchLifetime/2) {
			if isRetryDue && !attestor.askedAt.IsZero() {
				attestor.retryCount++
			}
			attestor.askedAt, due = now, append(due, attestor.answer.attestor)
		}
		return isAnswered
	})
	g.sendFieldsRequest(tracked, due)
}

// answerShared replies to the shared observations that are complete or due.
func (g *Gateway) answerShared(now time.Time, tracked *trackedPayment) {
	shared := tracked.shared
	if shared == nil {
		return
	}
	isForgotten := tracked.hasOutcome && tracked.outcome.Status == payment.StatusPending
	isRetried := !shared.outcomeAt.IsZero() && now.Sub(shared.outcomeAt) >= missingRetryInterval
	shared.requests = slices.DeleteFunc(shared.requests, func(waiting *request) bool {
		reply, attested := Reply{RequestID: waiting.id, Outcome: payment.Outcome{ID: tracked.watch.Payment.ID}, IsForgotten: isForgotten}, waiting.attested
		if tracked.hasOutcome && !isForgotten {
			if isRetried && attested.retryCount == 0 { // See completeCollection.
				attested.retryCount, attested.hasNewAnswer = 1, true
			}
			if shared.hasNewAnswer {
				shared.copyAnswers(attested)
			}
			reply.Outcome = tracked.outcome
			reply.Attestations, reply.Outcome.Epoch = g.completeCollection(attested, tracked.outcome)
		}
		isEnded := isForgotten || reply.Attestations != nil || !now.Before(waiting.deadline)
		if isEnded {
			g.onReply(reply)
		}
		return isEnded
	})
	if shared.hasNewAnswer = shared.hasNewAnswer && !tracked.hasOutcome; len(shared.requests) == 0 {
		tracked.shared = nil
	}
}

// endShared replies to all shared observations without an outcome.
func (g *Gateway) endShared(tracked *trackedPayment) {
	if tracked.shared != nil {
		for _, waiting := range tracked.shared.requests {
			g.onReply(Reply{RequestID: waiting.id, Outcome: payment.Outcome{ID: tracked.watch.Payment.ID}})
		}
		tracked.shared = nil
	}
}

func (s *sharedObservations) copyAnswers(attested *collection) {
	for index := range attested.received {
		if received := &attested.received[index]; received.source == nil {
			if *received = s.attestors[received.attestor].answer; received.source != nil {
				attested.answerCount, attested.hasNewAnswer = attested.answerCount+1, true
			}
		}
	}
}
