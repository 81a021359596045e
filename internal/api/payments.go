package api

import (
	"context"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

const paymentsPath = "/v1/payments"

type submitInput struct {
	WaitMillis int64  `query:"wait_ms" minimum:"0" doc:"Hold the request until the outcome is irrevocable or this time has passed"`
	Attestors  string `query:"attestors" doc:"Validators to attest the outcome, in the client's order: unpadded base64url of 2-byte big-endian indexes"`
	RawBody    []byte `contentType:"application/json"`
}

type lookupInput struct {
	PaymentID  string `path:"payment_id" doc:"64 hex digits"`
	WaitMillis int64  `query:"wait_ms" minimum:"0" doc:"Hold the request until the outcome is irrevocable or this time has passed"`
}

type paymentOutput struct {
	Status int
	Body   payment.Response
}

var (
	errInvalidSignature = newProblem(http.StatusBadRequest, "invalid_signature", "%v", payment.ErrInvalidSignature)
	errPaymentNotFound  = newProblem(http.StatusNotFound, "payment_not_found", "this validator has no record of the payment, which says nothing about its outcome")
)

func (s *Server) registerPaymentRoutes() {
	registerRoute(s, huma.Operation{
		OperationID: "submit-payment", Method: http.MethodPost, Path: paymentsPath,
		Summary:      "Submit a signed payment",
		Description:  "Idempotent on any validator. Status 422 is a declined admission, which is not irrevocable.",
		MaxBodyBytes: maxBodyBytes, BodyReadTimeout: readTimeout,
		SkipValidateBody: true, // payment.Signed validates itself, in one pass.
	}, s.submitPayment)
	registerRoute(s, huma.Operation{
		OperationID: "get-payment", Method: http.MethodGet, Path: "/v1/payments/{payment_id}",
		Summary:     "Look up the outcome of a payment",
		Description: "With wait_ms, it also waits for a payment that this validator does not know yet.",
	}, s.getPayment)
	s.describePaymentRoutes()
}

func (s *Server) submitPayment(ctx context.Context, input *submitInput) (*paymentOutput, *problem) {
	type answer struct {
		response payment.Response
		failure  *problem
	}
	answers := make(chan answer, 1)
	s.startSubmission(getClient(ctx), input, func(response payment.Response, failure *problem) { answers <- answer{response, failure} })
	select {
	case result := <-answers:
		return newPaymentOutput(result.response), result.failure
	case <-ctx.Done():
		return newPaymentOutput(payment.Response{}), nil // The client has gone.
	}
}

// responder gets the answer to a submission: a response, or a problem if that is not nil. It must not block.
type responder func(payment.Response, *problem)

// startSubmission calls respond once, before it returns or later. It does not block or retain input.
func (s *Server) startSubmission(client clientIndex, input *submitInput, respond responder) {
	submission, failure := s.admitSubmission(client, input)
	if failure != nil {
		respond(payment.Response{}, failure)
		return
	}
	wait := s.limitWait(input.WaitMillis)
	s.verifier.startVerification(submission.Payment.GetSignatureItem(), func(isValid bool) {
		if isValid {
			s.queueSubmission(client, submission, wait, respond)
		} else {
			s.paymentQuota.waiting.releaseSlot(client)
			respond(payment.Response{}, errInvalidSignature)
		}
	})
}

// admitSubmission parses a request, and acquires a slot of the waiting payments unless it returns a problem.
func (s *Server) admitSubmission(client clientIndex, input *submitInput) (submission gateway.Submission, _ *problem) {
	var signed payment.Signed
	err := signed.UnmarshalJSON(input.RawBody)
	if err != nil {
		return submission, newProblem(http.StatusBadRequest, "malformed_payment", "%v", err)
	}
	if submission.Attestors, err = payment.DecodeAttestors(input.Attestors, s.config.ValidatorCount); err != nil {
		return submission, newProblem(http.StatusBadRequest, codeMalformed, "%v", err)
	}
	if !s.config.Backend.IsReady() {
		return submission, errNotReady
	}
	if !s.paymentQuota.waiting.acquireSlot(client) {
		return submission, errTooManyWaiting
	}
	submission.Payment = new(lane.NewPayment(s.config.NetworkID, &signed))
	return submission, nil
}

// queueSubmission hands a verified payment to the event loop. completeSubmission releases its slot,
// also if the client disconnects or the reply times out first.
func (s *Server) queueSubmission(client clientIndex, submission gateway.Submission, wait time.Duration, respond responder) {
	now, id := time.Now(), submission.Payment.ID
	timeout := time.AfterFunc(wait+replyTimeout, func() { s.answerSubmission(id, &gateway.Reply{}, respond) }) // The zero Reply is pending.
	submission.Deadline = now.Add(wait)
	submission.RequestID = s.submissions.addRequest(now, submission.Payment, client, func(reply *gateway.Reply) {
		if timeout.Stop() {
			s.answerSubmission(id, reply, respond)
		}
	})
	if !s.config.Backend.Submit(submission) {
		s.completeSubmission(now, &gateway.Reply{RequestID: submission.RequestID, Decline: gateway.DeclineOverloaded}, false)
	}
}

func (s *Server) answerSubmission(id payment.ID, reply *gateway.Reply, respond responder) {
	if reply.Decline != "" {
		respond(payment.Response{}, newDeclineProblem(reply.Decline))
		return
	}
	response := newResponse(reply.Outcome)
	if response.PaymentID = id; response.Status == payment.StatusPending {
		response.IsContested, response.IsForgotten = reply.IsContested, reply.IsForgotten
	} else {
		response.Attestations = payment.EncodeAttestations(reply.Attestations)
	}
	s.metrics.countSubmission(response.Status)
	respond(response, nil)
}

func (s *Server) getPayment(ctx context.Context, input *lookupInput) (*paymentOutput, *problem) {
	id, err := payment.ParseID(input.PaymentID)
	if err != nil {
		return nil, newProblem(http.StatusBadRequest, codeMalformed, "%v", err)
	}
	if !s.config.Backend.IsReady() {
		return nil, errNotReady
	}
	wait := s.limitWait(input.WaitMillis)
	var waiters *outcomeWaiters
	if wait > 0 { // The subscription precedes the lookup, so that no outcome falls between them.
		waiters = s.outcomes.addWaiter(id)
		defer s.outcomes.removeWaiter(id, waiters)
	}
	response, isKnown := s.findPayment(id)
	if wait > 0 && response.Status == payment.StatusPending {
		client := getClient(ctx)
		if !s.queryQuota.waiting.acquireSlot(client) {
			return nil, errTooManyWaiting
		}
		defer s.queryQuota.waiting.releaseSlot(client)
		if _, isResolved := receiveValue(ctx, waiters.resolved, wait); isResolved {
			return newPaymentOutput(newResponse(waiters.outcome)), nil
		}
		response, isKnown = s.findPayment(id)
	}
	if !isKnown {
		return nil, errPaymentNotFound
	}
	return newPaymentOutput(response), nil
}

// findPayment reads the live batches only for a payment without any other record, because that indexes them.
func (s *Server) findPayment(id payment.ID) (response payment.Response, isKnown bool) {
	// A batch leaves the table only once the store holds its checkpoint, so one of the two has an applied payment.
	liveEpochs := s.batches.getEpochs()
	if response, isKnown = s.findRecord(id); isKnown {
		return response, true
	}
	if isLive, isContested := findLivePayment(liveEpochs, id); isLive {
		return payment.Response{PaymentID: id, IsContested: isContested}, true
	}
	return response, false
}

// findRecord reads the open submissions, the recent outcomes and the store in that order. A payment
// enters each of them before it leaves the previous one, so a known payment is never missed.
func (s *Server) findRecord(id payment.ID) (response payment.Response, isKnown bool) {
	isOpen, isContested := s.submissions.findPayment(id)
	outcome, isRecent := s.outcomes.findOutcome(id)
	if outcome.Status != payment.StatusPending {
		return newResponse(outcome), true
	}
	if epoch, isStored := s.config.Backend.FindPayment(id); isStored {
		return newResponse(newFinalOutcome(id, epoch)), true
	}
	return payment.Response{PaymentID: id, IsContested: isContested, IsForgotten: isRecent}, isOpen || isRecent
}

func (s *Server) limitWait(waitMillis int64) time.Duration {
	return time.Duration(min(waitMillis, int64(s.config.Limits.MaxWaitMillis))) * time.Millisecond
}

func newResponse(outcome payment.Outcome) payment.Response {
	return payment.Response{PaymentID: outcome.ID, Status: outcome.Status, Reason: outcome.Reason, Epoch: outcome.Epoch}
}

func newPaymentOutput(response payment.Response) *paymentOutput {
	return &paymentOutput{Status: getHTTPStatus(&response), Body: response}
}

func getHTTPStatus(response *payment.Response) int {
	if response.Status == payment.StatusPending {
		return http.StatusAccepted
	}
	return http.StatusOK
}

// receiveValue waits until channel delivers or is closed, ctx ends, or timeout has passed.
func receiveValue[T any](ctx context.Context, channel <-chan T, timeout time.Duration) (value T, isReceived bool) {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case value = <-channel:
		return value, true
	case <-ctx.Done():
	case <-timer.C:
	}
	return value, false
}
