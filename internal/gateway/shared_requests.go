package gateway

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/attestation"
)

// sharedRequests serves the requests of a payment beyond maxRequestsPerPayment. Anyone who knows the payment or its sale
// can open them, so no limit on their number may exclude a terminal. They share one request to each attestor and its
// answer, and are evaluated once a tick. So the traffic is bounded by the validator count, and the work is linear.
type sharedRequests struct {
	requests []*request
	answers  attestation.SharedAnswers
}

func (s *sharedRequests) iterateCollections(yield func(*attestation.Collection) bool) {
	for _, waiting := range s.requests {
		if waiting.attested != nil && !yield(waiting.attested) {
			return
		}
	}
}

// addSharedRequest answers at once if the stored answers suffice.
func (g *Gateway) addSharedRequest(now time.Time, tracked *trackedPayment, added *request) {
	shared := tracked.shared
	if shared == nil {
		shared = &sharedRequests{}
	}
	if added.attested != nil {
		shared.answers.AddCollection(added.attested)
	}
	if !tracked.hasOutcome() || !g.answerRequest(now, tracked, added) {
		tracked.shared, shared.requests = shared, append(shared.requests, added)
	}
}

// askSharedAttestors asks the attestors of the shared requests once the payment has an entry or an outcome.
func (g *Gateway) askSharedAttestors(now time.Time, tracked *trackedPayment) {
	if tracked.shared != nil && (tracked.hasOutcome() || tracked.route.hasSeenEntry()) {
		g.collector.RequestShared(now, &tracked.shared.answers, tracked.candidate, tracked.hasOutcome())
	}
}

// answerShared is answerRequests for the shared requests.
func (g *Gateway) answerShared(now time.Time, tracked *trackedPayment) {
	if tracked.shared == nil {
		return
	}
	if tracked.hasOutcome() {
		tracked.shared.answers.UpdateCollections(now, tracked.shared.iterateCollections)
	}
	tracked.removeSharedRequests(func(waiting *request) bool { return g.answerRequest(now, tracked, waiting) })
}

func (t *trackedPayment) removeSharedRequests(isEnded func(*request) bool) {
	if t.shared == nil {
		return
	}
	if t.shared.requests = slices.DeleteFunc(t.shared.requests, isEnded); len(t.shared.requests) == 0 {
		t.shared = nil
	}
}
