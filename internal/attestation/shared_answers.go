package attestation

import (
	"iter"
	"slices"
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
)

// SharedAnswers serves any number of collections of one payment with one request to each attestor, so its traffic is
// bounded by the validator count. The zero value is ready for use.
type SharedAnswers struct {
	attestors map[protocol.ValidatorIndex]*sharedAttestor
	// unanswered holds the attestors without an answer, in a deterministic order.
	unanswered []*sharedAttestor
	// outcomeAt is the time of the first RequestShared with an outcome.
	outcomeAt    time.Time
	hasNewAnswer bool
}

type sharedAttestor struct {
	answer     receivedOutcome
	askedAt    time.Time
	retryCount int
}

func (s *SharedAnswers) copyAnswers(attested *Collection) {
	for index := range attested.received {
		if received := &attested.received[index]; received.source == nil {
			if *received = s.attestors[received.attestor].answer; received.source != nil {
				attested.answerCount, attested.hasNewAnswer = attested.answerCount+1, true
			}
		}
	}
}

// AddCollection adds all attestors of a new collection, and gives it the stored answers.
func (s *SharedAnswers) AddCollection(attested *Collection) {
	if s.attestors == nil {
		s.attestors = map[protocol.ValidatorIndex]*sharedAttestor{}
	}
	attested.startRetry(time.Time{}) // This selects all of its order.
	attested.retryCount = 0
	for _, index := range attested.order {
		if s.attestors[index] == nil {
			s.attestors[index] = &sharedAttestor{answer: receivedOutcome{attestor: index}}
			s.unanswered = append(s.unanswered, s.attestors[index])
		}
		s.attestors[index].retryCount = 0 // The backoff of older requests must not delay this one.
	}
	s.copyAnswers(attested)
}

// AddAnswer stores answers.Outcomes[index], if a collection needs its attestor and that has not answered before.
func (s *SharedAnswers) AddAnswer(answers *Answers, index int) {
	if attestor := s.attestors[answers.attestor]; attestor != nil && attestor.answer.source == nil {
		attestor.answer, s.hasNewAnswer = answers.retainOutcome(index), true
	}
}

// UpdateCollections is called in each tick once the outcome is known. It gives the new answers to all added collections.
func (s *SharedAnswers) UpdateCollections(now time.Time, collections iter.Seq[*Collection]) {
	isRetried := !s.outcomeAt.IsZero() && now.Sub(s.outcomeAt) >= MissingRetryInterval
	for attested := range collections {
		if isRetried && attested.retryCount == 0 { // CompleteCollection accepts later epochs after a retry.
			attested.retryCount, attested.hasNewAnswer = 1, true
		}
		if s.hasNewAnswer {
			s.copyAnswers(attested)
		}
	}
	s.hasNewAnswer = false
}

// RequestShared asks each attestor of shared for the outcome of candidate, and the unresponsive ones again with a backoff.
func (c *Collector) RequestShared(now time.Time, shared *SharedAnswers, candidate *lane.Payment, hasOutcome bool) {
	if hasOutcome && shared.outcomeAt.IsZero() {
		shared.outcomeAt = now
	}
	var due []protocol.ValidatorIndex
	shared.unanswered = slices.DeleteFunc(shared.unanswered, func(attestor *sharedAttestor) bool {
		waitTime, isAnswered := now.Sub(attestor.askedAt), attestor.answer.source != nil
		isRetryDue := hasOutcome && min(waitTime, now.Sub(shared.outcomeAt)) >= MissingRetryInterval<<min(attestor.retryCount, maxBackoffBits)
		if !isAnswered && (isRetryDue || waitTime >= watchLifetime/2) {
			if isRetryDue && !attestor.askedAt.IsZero() {
				attestor.retryCount++
			}
			attestor.askedAt, due = now, append(due, attestor.answer.attestor)
		}
		return isAnswered
	})
	c.sendFieldsRequest(candidate, due)
}
