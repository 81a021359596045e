package gateway

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/protocol"
)

// sharedRequests serves the requests of a payment beyond maxRequestsPerPayment. Anyone who knows the payment or its sale
// can open them, so no limit on their number may keep a till out. They share one request to each attestor and its
// answer, and are evaluated once a tick. So the traffic is bounded by the validator count, and the work is linear.
type sharedRequests struct {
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

// addSharedRequest answers at once if the stored answers suffice.
func (g *Gateway) addSharedRequest(now time.Time, tracked *trackedPayment, added *request) {
	shared := tracked.shared
	if shared == nil {
		shared = &sharedRequests{attestors: map[protocol.ValidatorIndex]*sharedAttestor{}}
	}
	if attested := added.attested; attested != nil {
		attested.startRetry(time.Time{}) // selects all of its order
		attested.retryCount = 0
		for _, index := range attested.order {
			if shared.attestors[index] == nil {
				shared.attestors[index] = &sharedAttestor{answer: receivedOutcome{attestor: index}}
				shared.unanswered = append(shared.unanswered, shared.attestors[index])
			}
			shared.attestors[index].retryCount = 0 // The backoff of older requests must not delay this one.
		}
		shared.copyAnswers(attested)
	}
	if !tracked.hasOutcome || !g.answerRequest(now, tracked, added) {
		tracked.shared, shared.requests = shared, append(shared.requests, added)
	}
}

// findUnanswered returns the entry of an attestor whose answer a request needs, or nil. s can be nil.
func (s *sharedRequests) findUnanswered(attestor protocol.ValidatorIndex) *sharedAttestor {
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

// answerShared is answerRequests for the shared requests.
func (g *Gateway) answerShared(now time.Time, tracked *trackedPayment) {
	shared := tracked.shared
	if shared == nil {
		return
	}
	isRetried := !shared.outcomeAt.IsZero() && now.Sub(shared.outcomeAt) >= missingRetryInterval
	tracked.removeSharedRequests(func(waiting *request) bool {
		if attested := waiting.attested; attested != nil && tracked.hasOutcome {
			if isRetried && attested.retryCount == 0 { // See completeCollection.
				attested.retryCount, attested.hasNewAnswer = 1, true
			}
			if shared.hasNewAnswer {
				shared.copyAnswers(attested)
			}
		}
		return g.answerRequest(now, tracked, waiting)
	})
	shared.hasNewAnswer = shared.hasNewAnswer && !tracked.hasOutcome
}

func (t *trackedPayment) removeSharedRequests(isEnded func(*request) bool) {
	if t.shared == nil {
		return
	}
	if t.shared.requests = slices.DeleteFunc(t.shared.requests, isEnded); len(t.shared.requests) == 0 {
		t.shared = nil
	}
}

func (s *sharedRequests) copyAnswers(attested *collection) {
	for index := range attested.received {
		if received := &attested.received[index]; received.source == nil {
			if *received = s.attestors[received.attestor].answer; received.source != nil {
				attested.answerCount, attested.hasNewAnswer = attested.answerCount+1, true
			}
		}
	}
}
