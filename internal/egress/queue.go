package egress

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/protocol"
)

// SharedQuota bounds what faulty peers can draw without end, also from a link with unused capacity.
type SharedQuota struct {
	BytesPerSecond, BurstBytes int
}

// DivideNetworkQuota returns one validator's part of a quota for the whole network, in bytes per second.
func DivideNetworkQuota(networkBytesPerSecond, validatorCount int) int {
	return min(MaxBytesPerSecond, networkBytesPerSecond/validatorCount)
}

// QueueLimits configures a Queue.
type QueueLimits struct {
	Class Class
	// SharedQuota is for a Queue whose requests no quota of a single peer covers. The zero value sets no limit.
	SharedQuota SharedQuota
	// RequestBytes is the charge for one request, and the least charge for one answer. The Scheduler counts only the bytes that are sent.
	RequestBytes int
	// MaxPeerRequests is the number of queued requests of one peer. Further ones are dropped.
	MaxPeerRequests int
	// Lifetime is how long the requests of a peer stay queued after its last one.
	Lifetime time.Duration
}

// Queue orders the answers of one Flow. Requests and answers are both charged, and the peer whose charge will be
// lowest after its next answer goes first, so a flood of requests delays only its senders. It is not safe for concurrent use.
type Queue[Request comparable] struct {
	limits     QueueLimits
	flow       *Flow
	requesters map[protocol.ValidatorIndex]*requester[Request]
	waiting    []*requester[Request] // in order of arrival
	// paidAt is when the SharedQuota has regained the bytes served so far.
	paidAt time.Time
	// takenAt is the time of the last TakeRequest, which shows a clock that has stepped back.
	takenAt         time.Time
	ignoredAt       time.Time
	lastAnswerBytes int
	// answering is set from TakeRequest to ChargeAnswer.
	answering *requester[Request]
}

type requester[Request comparable] struct {
	peer         protocol.ValidatorIndex
	requests     []queuedRequest[Request]
	requestedAt  time.Time
	chargedBytes int
}

type queuedRequest[Request comparable] struct {
	request     Request
	answerBytes int
}

// NewQueue returns an empty Queue.
func NewQueue[Request comparable](scheduler *Scheduler, limits QueueLimits) *Queue[Request] {
	return &Queue[Request]{limits: limits, flow: scheduler.NewFlow(limits.Class), requesters: map[protocol.ValidatorIndex]*requester[Request]{}}
}

// CountWaiting returns the number of peers with a queued request.
func (q *Queue[Request]) CountWaiting() int { return len(q.waiting) }

// chargeRequest ends all charges first if the upload is idle and no request has been ignored lately.
func (q *Queue[Request]) chargeRequest(now time.Time, from protocol.ValidatorIndex) *requester[Request] {
	if len(q.waiting) == 0 && q.answering == nil && q.paidAt.Before(now) && now.Sub(q.ignoredAt) > q.limits.Lifetime && q.flow.GetDelay(now) == 0 {
		clear(q.requesters)
	}
	sender := q.requesters[from]
	if sender == nil {
		sender = &requester[Request]{peer: from}
		q.requesters[from] = sender
	}
	sender.chargedBytes += q.limits.RequestBytes
	return sender
}

// IgnoreRequest only charges the sender, so that its later requests do not count as a first one.
func (q *Queue[Request]) IgnoreRequest(now time.Time, from protocol.ValidatorIndex) {
	q.chargeRequest(now, from)
	q.ignoredAt = now
}

// AddRequest queues a request unless it is queued already. answerBytes is the size of its answer, or 0 if that is unknown.
func (q *Queue[Request]) AddRequest(now time.Time, from protocol.ValidatorIndex, request Request, answerBytes int) {
	sender, queued := q.chargeRequest(now, from), queuedRequest[Request]{request, answerBytes}
	if len(sender.requests) == 0 {
		q.waiting = append(q.waiting, sender)
	}
	if len(sender.requests) < q.limits.MaxPeerRequests && !slices.Contains(sender.requests, queued) {
		sender.requests = append(sender.requests, queued)
	}
	sender.requestedAt = now
}

// TakeRequest removes the next request, if one waits and the Scheduler and the SharedQuota allow an answer.
// The caller then calls ChargeAnswer, and no further request is returned until it has.
func (q *Queue[Request]) TakeRequest(now time.Time) (peer protocol.ValidatorIndex, request Request, isFound bool) {
	if now.Before(q.takenAt) {
		q.paidAt = q.paidAt.Add(now.Sub(q.takenAt))
	}
	q.takenAt = now
	next := q.findNextRequester(now)
	if next == nil || q.answering != nil {
		return peer, request, false
	}
	// A first request does not wait until the SharedQuota has regained the last answer, which can take longer than Lifetime.
	toleratedBytes := 0
	if next.chargedBytes == q.limits.RequestBytes {
		toleratedBytes = q.lastAnswerBytes
	}
	if q.paidAt.Sub(now) > q.getRefillDuration(q.limits.SharedQuota.BurstBytes+toleratedBytes) || q.flow.GetDelay(now) > 0 {
		return peer, request, false
	}
	if request, next.requests = next.requests[0].request, next.requests[1:]; len(next.requests) == 0 {
		q.waiting = slices.DeleteFunc(q.waiting, func(candidate *requester[Request]) bool { return candidate == next })
	}
	q.answering = next
	return next.peer, request, true
}

// findNextRequester drops the expired requests. It returns nil if no other one waits.
func (q *Queue[Request]) findNextRequester(now time.Time) (next *requester[Request]) {
	q.waiting = slices.DeleteFunc(q.waiting, func(candidate *requester[Request]) bool {
		if now.Sub(candidate.requestedAt) > q.limits.Lifetime {
			candidate.requests = nil
		}
		return len(candidate.requests) == 0
	})
	// A tie goes to the newest request, whose sender is the most likely to need the answer still.
	for _, candidate := range q.waiting {
		if next == nil || candidate.chargedBytes+candidate.requests[0].answerBytes <= next.chargedBytes+next.requests[0].answerBytes {
			next = candidate
		}
	}
	return next
}

// ChargeAnswer ends the request that TakeRequest returned, and returns the charge for an answer of answerBytes.
func (q *Queue[Request]) ChargeAnswer(now time.Time, answerBytes int) int {
	q.lastAnswerBytes = max(answerBytes, q.limits.RequestBytes)
	q.answering.chargedBytes += q.lastAnswerBytes
	q.answering = nil
	q.flow.ChargeBytes(now, answerBytes)
	if q.paidAt.Before(now) {
		q.paidAt = now
	}
	q.paidAt = q.paidAt.Add(q.getRefillDuration(q.lastAnswerBytes))
	return q.lastAnswerBytes
}

func (q *Queue[Request]) getRefillDuration(byteCount int) time.Duration {
	if q.limits.SharedQuota.BytesPerSecond == 0 {
		return 0
	}
	return time.Duration(byteCount) * time.Second / time.Duration(q.limits.SharedQuota.BytesPerSecond)
}
