package api

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/edverify"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/httplimit"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

// requestSubmission is one payment or void of a request. Each stage of submitAll skips it once it has a failure.
type requestSubmission struct {
	submitInput
	entry       *lane.Payment
	requestedAt time.Time
	// knownFinalTime is the result of findFinalTime at requestedAt.
	knownFinalTime time.Time
	// slot is released by completeSubmission once the submission is queued, also if the client disconnects first.
	slot   *httplimit.ClientReservation
	queued queuedSubmission
	batch  *batchWait
	// signatureEnd is the end of its signatures among those of the request.
	signatureEnd int

	failure *problem
	reply   gateway.Reply
	// isSaturated tells that the gateway is at a limit that its processors have caused.
	isSaturated bool
}

func (r *requestSubmission) rejectSubmission(failure *problem) {
	r.failure = failure
	r.slot.ReleaseAmount()
}

// submitAll returns once each of submissions has a failure or a reply. It queues them in their order.
func (s *Server) submitAll(ctx context.Context, submissions ...*requestSubmission) {
	items, now := make([]edverify.Item, 0, len(submissions)), time.Now()
	for index, submitted := range submissions {
		submitted.entry, submitted.requestedAt = new(lane.NewPayment(s.config.NetworkID, &submitted.signed)), now
		if !s.config.Backend.IsReady() {
			submitted.failure = errNotReady
		} else if index > 0 && !s.PaymentQuota.AdmitRequest(httplimit.GetClient(ctx)) { // The request has paid for the first one.
			submitted.failure = errRateLimited
		} else if submitted.slot = httplimit.AcquireWaitingSlot(ctx, s.PaymentQuota.Waiting); submitted.slot == nil {
			submitted.failure = errTooManyWaiting
		} else {
			items = s.appendSignatureItems(items, submitted)
		}
		submitted.signatureEnd = len(items)
	}
	isValid, signatureStart := s.verifier.verifySignatures(items), 0
	for _, submitted := range submissions {
		if submitted.failure == nil {
			s.queueVerified(submitted, !slices.Contains(isValid[signatureStart:submitted.signatureEnd], false))
		}
		if signatureStart = submitted.signatureEnd; submitted.failure != nil {
			submitted.batch.recordFailure()
		}
	}
	for _, submitted := range submissions {
		if submitted.failure != nil {
			continue
		}
		reply := &submitted.reply
		*reply = s.awaitReply(ctx, submitted.queued)
		if reply.Outcome.ID = submitted.entry.ID; reply.Decline != "" {
			submitted.failure, submitted.isSaturated = s.chooseDecline(reply), reply.IsAtLimit && reply.Overload == gateway.OverloadProcessors
		}
	}
}

// SetGenesisAccounts lets each request find the indexes of its accounts, which saves the event loop four cache misses.
// Those of the genesis are the same in every state that the event loop can have.
func (s *Server) SetGenesisAccounts(accounts *ledger.GenesisAccounts) {
	s.genesisAccounts.Store(accounts)
}

func (s *Server) queueVerified(submitted *requestSubmission, isSigned bool) {
	if failure := s.acceptSignatures(submitted, isSigned); failure != nil {
		submitted.rejectSubmission(failure)
		return
	}
	if accounts := s.genesisAccounts.Load(); accounts != nil {
		submitted.entry.ResolveIndexes(accounts, accounts.CountAccounts())
	}
	submitted.knownFinalTime = s.outcomes.findFinalTime(submitted.entry.ID)
	var isQueued bool
	submitted.queued, isQueued = s.queueSubmission(gateway.Submission{
		Payment: submitted.entry, Void: submitted.void, Attestors: submitted.attestors, CertificateClock: submitted.certificateClock, IsLowPriority: submitted.isLowPriority,
	}, submitted.slot, submitted.batch, s.limitAttestedWait(submitted.waitMillis, len(submitted.attestors)))
	if !isQueued {
		submitted.failure = errOverloaded
	}
}

// queuedSubmission is the argument of awaitReply.
type queuedSubmission struct {
	replies     <-chan gateway.Reply
	deadline    time.Time
	isCancelled *atomic.Bool
}

// queueSubmission passes submission to the event loop, if that has capacity. In both cases completeSubmission releases slot.
func (s *Server) queueSubmission(submission gateway.Submission, slot *httplimit.ClientReservation, batch *batchWait, wait time.Duration) (queued queuedSubmission, isQueued bool) {
	now := time.Now()
	open := openSubmission{reply: make(chan gateway.Reply, 1), slot: slot, isCancelled: new(atomic.Bool), batch: batch}
	submission.RequestID, submission.Deadline, submission.IsCancelled = s.submissions.addRequest(now, submission.Payment, open), now.Add(wait), open.isCancelled
	queued = queuedSubmission{replies: open.reply, deadline: submission.Deadline.Add(replyTimeout), isCancelled: open.isCancelled}
	if isQueued = s.config.Backend.Submit(submission); !isQueued {
		s.completeSubmission(now, &gateway.Reply{RequestID: submission.RequestID}, false)
	}
	return queued, isQueued
}

// awaitReply returns the zero Reply, which is pending, if none arrives.
func (s *Server) awaitReply(ctx context.Context, queued queuedSubmission) gateway.Reply {
	defer queued.isCancelled.Store(true)
	if len(queued.replies) > 0 {
		return <-queued.replies
	}
	reply, isReceived := httplimit.ReceiveValue(ctx, queued.replies, time.Until(queued.deadline))
	if !isReceived && httplimit.IsWaitPreempted(ctx) {
		s.metrics.recordRejection(errTooManyWaiting) // The answer is pending, because the payment is admitted.
	}
	return reply
}

// completeResponse returns the answer to a submission without a failure.
func (s *Server) completeResponse(submitted *requestSubmission) payment.Response {
	response := s.buildResponse(&submitted.reply, submitted.requestedAt, submitted.knownFinalTime)
	s.metrics.countSubmission(response.Status)
	return response
}
