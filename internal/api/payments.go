package api

import (
	"context"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"voltra.dev/voltra/internal/httplimit"
	"voltra.dev/voltra/payment"
)

type lookupInput struct {
	PaymentID  string `path:"payment_id" doc:"64 hex digits"`
	WaitMillis int64  `query:"wait_ms" minimum:"0" doc:"Hold the request until the outcome is irrevocable or this time has passed"`
}

type paymentOutput struct {
	Status int
	Body   payment.Response
}

var errPaymentNotFound = newProblem(http.StatusNotFound, "payment_not_found", "this validator has no record of the payment, which says nothing about its outcome")

func (s *Server) registerPaymentRoutes() {
	s.mux.HandleFunc(http.MethodPost+" "+submitPath, s.applyWindow(s.serveSubmission))
	s.mux.HandleFunc(http.MethodPost+" "+batchPath, s.applyWindow(s.serveBatch))
	s.mux.HandleFunc(http.MethodPost+" "+voidPath, s.applyWindow(s.serveSubmission))
	s.mux.HandleFunc(http.MethodPost+" "+outcomePath, s.serveOutcome)
	registerRoute(s, huma.Operation{
		OperationID: "get-payment", Method: http.MethodGet, Path: "/v1/payments/{payment_id}",
		Summary:     "Look up the outcome of a payment",
		Description: "With wait_ms, it also waits for a payment that this validator does not know yet.",
	}, s.getPayment)
	s.describePaymentRoutes()
	describeBatchRoute(s.routes.OpenAPI())
	describeOutcomeRoute(s.routes.OpenAPI())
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
		slot := httplimit.AcquireWaitingSlot(ctx, s.QueryQuota.Waiting)
		if slot == nil {
			return nil, errTooManyWaiting
		}
		defer httplimit.RetainSlot(ctx, slot)
		if _, isResolved := httplimit.ReceiveValue(ctx, waiters.resolved, wait); isResolved {
			return newPaymentOutput(s.addPaymentTime(waiters.outcome.buildResponse())), nil
		}
		if httplimit.IsWaitPreempted(ctx) {
			return nil, errTooManyWaiting
		}
		response, isKnown = s.findPayment(id)
	}
	if !isKnown {
		return nil, errPaymentNotFound
	}
	return newPaymentOutput(s.addPaymentTime(response)), nil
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
	response, isOpen := s.submissions.findPayment(id)
	outcome, isRecent := s.outcomes.findOutcome(id)
	if outcome.Status != payment.StatusPending {
		return outcome.buildResponse(), true
	}
	if epoch, isStored := s.config.Backend.FindPayment(id); isStored {
		return newResponse(newFinalOutcome(id, epoch)), true
	}
	response.IsForgotten = isRecent
	return response, isOpen || isRecent
}

func (s *Server) limitWait(waitMillis int64) time.Duration {
	return time.Duration(min(waitMillis, int64(s.config.Limits.MaxWaitMillis))) * time.Millisecond
}

// limitAttestedWait permits attestationTimeout at any limit if the request names attestors, because the gateway collects only during the wait.
func (s *Server) limitAttestedWait(waitMillis int64, attestorCount int) time.Duration {
	if attestorCount == 0 {
		return s.limitWait(waitMillis)
	}
	return max(s.limitWait(waitMillis), time.Duration(min(waitMillis, attestationTimeout.Milliseconds()))*time.Millisecond)
}
