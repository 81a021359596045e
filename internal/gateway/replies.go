package gateway

import (
	"slices"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/attestation"
	"voltra.dev/voltra/internal/certifier"
	"voltra.dev/voltra/internal/payerchain"
	"voltra.dev/voltra/payment"
)

type request struct {
	id                  uint64
	startedAt, deadline time.Time
	attested            *attestation.Collection // nil if the terminal requests no attestations, else &storage
	// terminal is zero unless it accepts a batch certificate. It accepts the seed of seedEpoch, unless that is 0.
	terminal  certifier.Terminal
	seedEpoch uint64
	// knowsRival and knowsGap mean that it has had that interim reply.
	knowsRival, knowsGap      bool
	isObservation, isFollowUp bool
	// isOutcomeNew is Reply.IsNewOutcome.
	isOutcomeNew bool
	storage      attestation.Collection
	isCancelled  *atomic.Bool
}

func (r *request) isDue(now time.Time) bool {
	return !now.Before(r.deadline) || r.isCancelled != nil && r.isCancelled.Load()
}

// addRequest adds the request of submission to those of tracked, or beyond their limit to its sharedRequests.
func (g *Gateway) addRequest(now time.Time, tracked *trackedPayment, submission *Submission) {
	waiting := &tracked.firstRequest
	if tracked.requests == nil {
		tracked.requests = tracked.requestStorage[:0]
	} else {
		waiting = new(request)
	}
	waiting.id, waiting.deadline, waiting.isFollowUp = submission.RequestID, submission.Deadline, submission.IsFollowUp
	waiting.startedAt, waiting.isCancelled = now, submission.IsCancelled
	if len(submission.Attestors) > 0 {
		waiting.storage, waiting.attested = attestation.NewCollection(submission.Attestors), &waiting.storage
		waiting.terminal = certifier.Terminal{Attestors: submission.Attestors, Clock: submission.CertificateClock}
	}
	limit := maxRequestsPerPayment
	if submission.IsObservation {
		limit, waiting.isObservation, waiting.knowsRival, waiting.knowsGap = maxObservationsPerPayment, true, true, true
	}
	if len(tracked.requests) < limit {
		tracked.requests = append(tracked.requests, waiting)
	} else {
		g.addSharedRequest(now, tracked, waiting)
	}
}

func (t *trackedPayment) hasRequests() bool { return len(t.requests) > 0 || t.shared != nil }

// removeRequests removes the requests for which isEnded returns true, the shared ones included.
func (t *trackedPayment) removeRequests(isEnded func(*request) bool) {
	t.requests = slices.DeleteFunc(t.requests, isEnded)
	t.removeSharedRequests(isEnded)
}

// answerRequests replies to the requests that are complete or due, and tells the others of a rival or a gap.
func (g *Gateway) answerRequests(now time.Time, tracked *trackedPayment) {
	tracked.recordOutcomeTime(now)
	tracked.requests = slices.DeleteFunc(tracked.requests, func(waiting *request) bool { return g.answerRequest(now, tracked, waiting) })
}

func (g *Gateway) answerRequest(now time.Time, tracked *trackedPayment, waiting *request) (isEnded bool) {
	if tracked.state == stateUnadmitted {
		return false
	}
	reply := Reply{RequestID: waiting.id, Outcome: payment.Outcome{ID: tracked.candidate.ID}}
	reply.IsContested = tracked.isContested && !tracked.candidate.IsRanged() // No rival refuses a ranged payment.
	isComplete := tracked.hasOutcome()
	reply.IsBehindGap = waiting.knowsGap && !isComplete && !waiting.isDue(now) || g.isBehindGap(now, tracked)
	if tracked.hasOutcome() {
		reply.Outcome, reply.Settlement, reply.IsContested = tracked.outcome.Outcome, tracked.watch.Settlement, false
		reply.IsForgotten, reply.IsNewOutcome = tracked.outcome.Status == payment.StatusPending, waiting.isOutcomeNew
		if reply.BatchCertificate = tracked.buildCertificate(waiting); reply.BatchCertificate == nil && waiting.attested != nil && !reply.IsForgotten {
			var isDisputed bool
			reply.AttestedAge, isDisputed = g.collector.MeasureFinalAge(now, waiting.attested, now.Sub(waiting.startedAt))
			if !isDisputed || waiting.isObservation || waiting.isDue(now) {
				reply.Attestations, reply.Outcome.Epoch = g.collector.CompleteCollection(waiting.attested, reply.Outcome)
			}
			isComplete = reply.Attestations != nil
		}
	} else if waiting.isFollowUp {
		reply.IsAbandoned = g.isAbandoned(now, tracked) && !g.isInHistory(tracked.candidate)
	}
	if isComplete {
		if reply.Attestations != nil {
			g.collector.RecordCompletion(waiting.attested)
		}
		tracked.recordOutcomeTime(now)
		reply.Stages = tracked.takeStages(now)
	} else if !waiting.isDue(now) && !reply.IsAbandoned {
		if reply.IsContested && !waiting.knowsRival || reply.IsBehindGap && !waiting.knowsGap {
			waiting.knowsRival, waiting.knowsGap, reply.IsInterim = waiting.knowsRival || reply.IsContested, waiting.knowsGap || reply.IsBehindGap, true
			g.onReply(reply)
		}
		return false
	}
	g.onReply(reply)
	return true
}

// declinePayment ends the submissions of a payment. Its observations go on, because another gateway can have admitted it.
func (g *Gateway) declinePayment(tracked *trackedPayment, decline Decline, overload Overload) {
	isAtLimit := overload != OverloadNone && g.controller.checkLimit(payerchain.PriorityBlocked+1, 1) != OverloadNone
	if isAtLimit {
		g.controller.RecordDecline()
	}
	tracked.removeRequests(func(waiting *request) bool {
		if !waiting.isObservation {
			g.onReply(Reply{RequestID: waiting.id, Outcome: payment.Outcome{ID: tracked.candidate.ID}, Decline: decline, Overload: overload, IsAtLimit: isAtLimit})
		}
		return !waiting.isObservation
	})
	if tracked.becomeObserved(); !tracked.hasRequests() {
		tracked.becomeDropped()
	}
}
