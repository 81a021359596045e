package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"voltra.dev/voltra/internal/failover"
	"voltra.dev/voltra/payment"
)

// reply is one classified response.
type reply struct {
	answer     failover.Answer
	response   payment.Response
	receivedAt time.Time // of response
	evidence   Evidence
	voidStatus payment.Status // as in Result
	err        error          // set unless the answer is verified
}

// gatewayError defers its formatting, because an overload causes many errors and a call returns one.
type gatewayError struct {
	gateway string
	cause   error
}

func (e gatewayError) Error() string { return fmt.Sprintf("gateway %s: %v", e.gateway, e.cause) }
func (e gatewayError) Unwrap() error { return e.cause }

// runRequest sends the payment to one gateway, or its void if the caller cancels or the gateway has declined it.
//
// The void that follows a decline has payment.AuthorityUnpayable even if the caller has a key. A gateway
// that forges a decline therefore gets nothing with which it could cancel a funded payment.
func (s *submission) runRequest(request failover.Request, hasDeclined bool) {
	c := s.client
	ctx, cancel := c.link.limitRequest(c.lifetime, time.Until(request.Timeout))
	defer cancel()
	gateway, waitEnd := c.config.Gateways[request.Gateway], time.Now().Add(request.Wait)
	var result reply
	void := s.void
	if s.group != nil {
		s.group.runRequest(ctx, s, request)
		return
	} else if s.subject != "" {
		result = s.observeOutcome(ctx, request)
	} else if s.signed.IsOfReserve() && void == nil {
		result, hasDeclined = s.postReservePayment(ctx, request), false
	} else if void == nil && !hasDeclined {
		result = s.postBody(ctx, request, "/v1/payments?", s.signed.AppendJSON(nil))
		hasDeclined = !s.omitsVoid && s.recordDecline(ctx, request.Gateway, result.err)
		request.Wait = max(time.Until(waitEnd), 0)
		if failure, hasStatus := errors.AsType[*statusError](result.err); hasStatus && failure.Code == "expired" {
			void = s.expiryVoid
		}
	}
	if void != nil || hasDeclined {
		if void == nil {
			void = new(payment.NewUnpayableVoid(&s.signed))
		}
		body, _ := json.Marshal(void) // No field of a void can fail to encode.
		result = s.postBody(ctx, request, "/v1/voids?", body)
	}
	isOpen := s.recordReply(request, &result)

	if isOpen && result.answer.Kind == failover.AnswerUnproven {
		if proven, isProven := s.proveByReceipt(ctx, gateway, &result.response); isProven {
			proven.receivedAt = result.receivedAt
			s.recordReply(request, &proven)
		}
	}
}

// proveByReceipt is the fallback when too few attestors answer. A refusal needs the receipt of a rival.
func (s *submission) proveByReceipt(ctx context.Context, gateway string, claim *payment.Response) (proven reply, isProven bool) {
	proven = reply{answer: failover.Answer{Kind: failover.AnswerVerified}, evidence: EvidenceReceipt, response: *claim}
	id, network := s.id, s.client.config.Network.GetID()
	if claim.Status != payment.StatusFinal {
		if claim.Status != payment.StatusRefused || claim.Rival == nil || s.subject == subjectVoid {
			return proven, false
		}
		var err error
		if id, err = claim.Rival.ComputeID(network, &s.signed.Payment); err != nil {
			return proven, false
		}
		proven.response.Reason, proven.voidStatus = payment.ReasonConflict, payment.StatusRefused
		if id == new(s.signed.GetVoidEntry()).ComputeID(network) {
			proven.voidStatus = payment.StatusFinal
		}
	}
	proof, err := s.client.fetchReceipt(ctx, gateway, id, s.sale)
	if proven.response.Epoch = proof.Epoch; err == nil && id != s.id {
		err = claim.Rival.CheckReceipt(&s.signed.Payment, &proof)
	}
	return proven, err == nil
}

// postBody delivers body at once. If the link can be slow, a hedge first omits the wait and the attestors, which measures the round
// trip. If the link is slow, it then waits for the outcome, and asks for attestations only if no other request delivers them.
func (s *submission) postBody(ctx context.Context, request failover.Request, targetPrefix string, body []byte) reply {
	c := s.client
	for _, wait := range []time.Duration{0, request.Wait} {
		if request.Number == 0 || c.allowsConcurrentProofs() {
			break
		}
		report := s.postOnce(ctx, failover.Request{Gateway: request.Gateway, Wait: wait}, targetPrefix, body)
		if report.answer.Kind == failover.AnswerUnproven {
			break
		} else if report.answer.Kind != failover.AnswerPending || wait == request.Wait || s.hasEnded() {
			return report
		}
	}
	ctx, releaseLease := s.proofs.acquireLease(ctx, c)
	if !c.allowsConcurrentProofs() && s.hasEnded() {
		return reply{err: errNoAnswer}
	}
	result := s.postOnce(ctx, request, targetPrefix, body)
	if result.answer.Kind != failover.AnswerVerified { // A verified answer keeps the lease until it is recorded.
		releaseLease()
	}
	return result
}

func (s *submission) hasEnded() bool {
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	select {
	case <-s.returned:
		return true
	default:
		return s.attempt.GetVerdict() != failover.VerdictOpen
	}
}

func (s *submission) postOnce(ctx context.Context, request failover.Request, targetPrefix string, body []byte) reply {
	c := s.client
	gateway := c.config.Gateways[request.Gateway]
	target := gateway + targetPrefix + request.FormatQuery()
	content, attestors, err := c.requestOutcomes(ctx, target, body, len(request.Attestors) > 0)
	if err != nil {
		return s.classifyFailure(ctx, gateway, err)
	}
	return s.classifyResponse(ctx, attestors, s.id, content)
}

// recordDecline reports whether err is a decline that a void is to follow. It first waits for Config.OnDeclined.
func (s *submission) recordDecline(ctx context.Context, gateway int, err error) bool {
	failure, hasStatus := errors.AsType[*statusError](err)
	if !hasStatus || failure.Status != http.StatusUnprocessableEntity || !isVoidable(failure.Code) && !s.signed.IsOfReserve() {
		return false
	}
	s.client.mutex.Lock()
	if s.decline == nil {
		s.decline, s.voidAllowed = &Decline{PaymentID: s.id, Code: failure.Code, Detail: failure.Detail}, make(chan struct{})
	}
	if !slices.Contains(s.decliningGateways, gateway) {
		s.decliningGateways = append(s.decliningGateways, gateway)
	}
	s.wakeCaller()
	s.client.mutex.Unlock()
	select {
	case <-s.voidAllowed:
		return true
	case <-s.returned:
	case <-ctx.Done():
	}
	return false
}

// classifyRequestError sends no request.
func classifyRequestError(err error) reply {
	result := reply{answer: failover.Answer{Kind: failover.AnswerFailed}, err: err}
	failure, hasStatus := errors.AsType[*statusError](err)
	if hasStatus {
		result.answer.RetryAfter = failure.retryAfter
	}
	switch {
	case isDialError(err):
		result.answer.Kind = failover.AnswerUnavailable
	case !hasStatus || failure.Code == "": // A proxy can fail after it has forwarded the payment.
	case failure.Status == http.StatusUnprocessableEntity:
		result.answer.Kind = failover.AnswerDeclined
	case failure.Status == http.StatusTooManyRequests, failure.Status == http.StatusServiceUnavailable:
		result.answer.Kind, result.answer.IsOverloaded = failover.AnswerUnavailable, failure.Status == http.StatusTooManyRequests
	}
	return result
}

// classifyFailure is classifyRequestError, and finds the cause of HTTP 400.
func (s *submission) classifyFailure(ctx context.Context, gateway string, err error) reply {
	result := classifyRequestError(err)
	if failure, hasStatus := errors.AsType[*statusError](err); hasStatus && failure.Code != "" && failure.Status == http.StatusBadRequest {
		// Only a validly signed payment becomes final, so the signature needs no check until now.
		if _, err := s.signed.Verify(s.client.config.Network.GetID()); err != nil && s.subject == "" {
			result.err = err
		} else if err := s.client.checkNetwork(ctx, gateway); errors.Is(err, ErrWrongNetwork) {
			result.err = err
		}
	}
	return result
}

func (s *submission) classifyResponse(ctx context.Context, attestors attestorOrder, id payment.ID, content []byte) reply {
	response, err := decodeResponse(content)
	if err == nil && response.PaymentID != id {
		err = fmt.Errorf("response is about payment %s", response.PaymentID)
	}
	if err != nil {
		return reply{answer: failover.Answer{Kind: failover.AnswerFailed}, err: err}
	}
	result := reply{answer: failover.Answer{Kind: failover.AnswerVerified}, response: response, receivedAt: time.Now()}
	switch {
	case response.Status == payment.StatusPending:
		result.answer.Kind, result.answer.IsForgotten, result.err = failover.AnswerPending, response.IsForgotten, describePending(&response)
		result.answer.IsBehindGap = response.IsBehindGap
	case s.client.config.TrustGateways:
		result.evidence = EvidenceTrust
	default:
		outcome := payment.Outcome{ID: id, Status: response.Status, Epoch: response.Epoch}
		err := s.client.verifyAttestations(ctx, attestors, s.sale, outcome, response.Attestations)
		if result.evidence = EvidenceAttestations; err != nil {
			result.answer.Kind, result.err = failover.AnswerUnproven, fmt.Errorf("%w: %w", ErrUnproven, err)
			if response.Status == payment.StatusRefused && response.IsForgotten && len(response.Attestations) == 0 {
				result.err = errForgottenRival
			}
		}
	}
	return result
}

func describePending(response *payment.Response) error {
	switch {
	case response.IsForgotten:
		return errForgotten
	case response.IsContested:
		return errContested
	case response.IsBehindGap:
		return errBehindGap
	default:
		return errPending
	}
}

// recordReply passes a reply to the attempt, and reports whether the verdict is still open.
func (s *submission) recordReply(request failover.Request, result *reply) bool {
	c := s.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if s.attempt.GetVerdict() == failover.VerdictOpen {
		s.applyReply(now, request, result)
	}
	s.attempt.HandleAnswer(now, request, result.answer)
	s.wakeCaller()
	return s.attempt.GetVerdict() == failover.VerdictOpen
}

// applyReply requires the mutex, and that the submission has no outcome yet.
func (s *submission) applyReply(now time.Time, request failover.Request, result *reply) {
	gateway := s.client.config.Gateways[request.Gateway]
	s.recordNotices(&result.response)
	s.recordClaim(now, request.Gateway, result)
	switch {
	case result.answer.Kind == failover.AnswerVerified:
		s.result.setOutcome(&result.response, result.evidence, gateway)
		s.result.voidStatus = result.voidStatus
		s.result.setRepeat(&result.response, s.startTime, result.receivedAt)
	case errors.Is(result.err, payment.ErrInvalidSignature):
		s.cause = result.err
	case rankCause(result.err) >= rankCause(s.cause):
		s.cause = gatewayError{gateway, result.err}
	}
}

func (r *Result) setOutcome(response *payment.Response, evidence Evidence, gateway string) {
	r.Status, r.Epoch, r.Evidence, r.Gateway = response.Status, response.Epoch, evidence, gateway
	if response.Status == payment.StatusRefused {
		r.Reason = response.Reason
	}
}

// setRepeat marks a duplicate, and a payment that the gateway dates before startTime. The age needs no agreement of the clocks.
// Sale.checkPaid overrides the mark in a begun sale.
func (r *Result) setRepeat(response *payment.Response, startTime, receivedAt time.Time) {
	isCertain := r.Status == payment.StatusDuplicate
	paidAt, tolerance := response.FinalAt, maxClockOffset
	if response.AgeMillis > 0 {
		paidAt, tolerance = time.UnixMilli(receivedAt.UnixMilli()-int64(min(response.AgeMillis, uint64(receivedAt.UnixMilli())))), time.Millisecond
	}
	if isCertain || r.Status.IsPaid() && (response.IsRepeat || !paidAt.IsZero() && startTime.Sub(paidAt) > tolerance) {
		r.IsRepeat, r.IsRepeatVerified, r.PaidAt = true, isCertain && r.Evidence != EvidenceTrust, paidAt.UTC()
	}
	if r.Status == payment.StatusDuplicate && response.FirstPaymentID != nil {
		r.FirstPaymentID = *response.FirstPaymentID
	}
}

// connectedRank is the lowest result of rankCause for an answer of a validator.
const connectedRank = 2

// rankCause orders failures by how much they say about the payment.
func rankCause(err error) int {
	failure, hasStatus := errors.AsType[*statusError](err)
	switch {
	case errors.Is(err, payment.ErrInvalidSignature):
		return 5
	case errors.Is(err, ErrUnproven):
		return 4
	case errors.Is(err, errPending), errors.Is(err, errContested), errors.Is(err, errBehindGap),
		errors.Is(err, errForgotten), errors.Is(err, errForgottenRival), errors.Is(err, errUnverifiableRefusal), errors.Is(err, errUnverifiableDuplicate):
		return 3
	case hasStatus && failure.Code == "archive_disabled": // Any failure of an archive is the likelier cause.
		return -1
	case hasStatus && failure.showsConnection(), errors.Is(err, ErrWrongNetwork):
		return connectedRank
	case hasStatus: // from a proxy
		return 1
	default:
		return 0
	}
}
