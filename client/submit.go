package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"voltra.dev/voltra/internal/failover"
	"voltra.dev/voltra/payment"
)

// Evidence names the proof behind an outcome.
type Evidence string

// Kinds of evidence.
const (
	EvidenceAttestations Evidence = "attestations"
	EvidenceReceipt      Evidence = "receipt"
	EvidenceTrust        Evidence = "trusted_gateway" // Config.TrustGateways
	EvidenceWallet       Evidence = "wallet"          // a Wallet has verified the outcome earlier
)

// Result is what a client knows about a payment. Status is payment.StatusPending unless Evidence is set.
type Result struct {
	PaymentID payment.ID     `json:"payment_id"`
	Status    payment.Status `json:"status"`
	Reason    payment.Reason `json:"reason,omitempty"`
	Epoch     uint64         `json:"epoch,omitempty"`
	Evidence  Evidence       `json:"evidence,omitempty"`
	Gateway   string         `json:"gateway,omitempty"` // the one that delivered the evidence
	// ContestedAt is when a gateway first claimed to know a rival, or zero.
	ContestedAt time.Time `json:"contested_at,omitzero"`
}

var (
	errPending   = errors.New("the payment is pending")
	errContested = errors.New("the payment is pending and has a rival")
	errForgotten = errors.New("the coin is spent, and the gateway no longer knows by which payment")
	errNoAnswer  = errors.New("no gateway answered in time")
	errClosed    = errors.New("the client is closed")
)

// submission is one call of Submit. Its requests can outlive the call.
type submission struct {
	client  *Client
	signed  payment.Signed
	body    []byte
	attempt *failover.Attempt
	wake    chan struct{}

	// client.mutex guards the following fields.
	result  Result
	decline *statusError
	cause   error
}

// Submit sends a signed payment to the gateways, hedging and failing over with identical bytes, until
// it has a verified outcome or ctx ends. Submitting one payment any number of times debits it once.
//
// The error is nil only if the payment matches expected and is verified as final. Otherwise it is a
// *RefusedError, a *DeclinedError or an *OutcomeUnknownError, or it means that this payment is
// invalid: ErrSaleMismatch, payment.ErrInvalidSignature or a *payment.FieldError.
func (c *Client) Submit(ctx context.Context, signed *payment.Signed, expected Sale) (Result, error) {
	return c.submitPayment(ctx, signed, expected, false)
}

// Resubmit is Submit for a payment whose earlier submission ended with an unknown outcome. It never
// returns a *DeclinedError, because the gateway of that submission can still hold the payment.
func (c *Client) Resubmit(ctx context.Context, signed *payment.Signed, expected Sale) (Result, error) {
	return c.submitPayment(ctx, signed, expected, true)
}

func (c *Client) submitPayment(ctx context.Context, signed *payment.Signed, expected Sale, wasSent bool) (Result, error) {
	result := Result{PaymentID: signed.ComputeID(c.config.Network.GetID())}
	if err := expected.checkPayment(&signed.Payment); err != nil {
		return result, err
	}
	if err := ctx.Err(); err != nil {
		return result, &OutcomeUnknownError{PaymentID: result.PaymentID, Cause: err}
	}
	s := &submission{client: c, signed: *signed, body: signed.AppendJSON(nil), wake: make(chan struct{}, 1), result: result, cause: errNoAnswer}
	now := time.Now()
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		deadline = now.Add(c.config.Timeout)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.attempt = c.terminal.Begin(now, deadline); wasSent {
		s.attempt.MarkSentBefore()
	}
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for {
		requests, next := s.attempt.Poll(now)
		if s.attempt.GetVerdict() != failover.VerdictOpen || errors.Is(s.cause, payment.ErrInvalidSignature) {
			return s.result, s.getError()
		}
		c.mutex.Unlock()
		for _, request := range requests {
			go s.runRequest(result.PaymentID, request)
		}
		timer.Reset(time.Until(next))
		var interruption error
		select {
		case <-s.wake:
		case <-timer.C:
		case <-ctx.Done():
			interruption = ctx.Err()
		case <-c.lifetime.Done():
			interruption = errClosed
		}
		c.mutex.Lock()
		if now = time.Now(); interruption != nil && now.Before(deadline) && s.attempt.GetVerdict() == failover.VerdictOpen {
			return s.result, &OutcomeUnknownError{PaymentID: result.PaymentID, Cause: interruption}
		}
	}
}

func (s *submission) getError() error {
	switch verdict := s.attempt.GetVerdict(); {
	case verdict == failover.VerdictVerified:
		return s.result.getError()
	case errors.Is(s.cause, payment.ErrInvalidSignature):
		return s.cause
	case verdict == failover.VerdictDeclined:
		return &DeclinedError{PaymentID: s.result.PaymentID, Code: s.decline.Code, Detail: s.decline.Detail}
	default:
		return &OutcomeUnknownError{PaymentID: s.result.PaymentID, Cause: s.cause}
	}
}

// getError converts a verified refusal to an error.
func (r *Result) getError() error {
	if r.Status == payment.StatusRefused {
		return &RefusedError{PaymentID: r.PaymentID, Reason: r.Reason}
	}
	return nil
}

// reply is one classified response.
type reply struct {
	answer   failover.Answer
	response payment.Response
	evidence Evidence
	err      error // set unless the answer is verified
}

func (s *submission) runRequest(id payment.ID, request failover.Request) {
	c := s.client
	ctx, cancel := context.WithDeadline(c.lifetime, request.Timeout)
	defer cancel()
	gateway := c.config.Gateways[request.Gateway]
	target := gateway + "/v1/payments?wait_ms=" + strconv.FormatInt(request.Wait.Milliseconds(), 10)
	if !c.config.TrustGateways {
		target += "&attestors=" + payment.EncodeAttestors(request.Attestors)
	}
	var result reply
	if content, err := c.sendRequest(ctx, target, s.body); err != nil {
		result = s.classifyFailure(err)
	} else {
		result = s.classifyResponse(id, content)
	}
	isOpen := s.recordReply(request, &result)

	// The receipt is the fallback when too few attestors answer.
	if isOpen && result.answer.Kind == failover.AnswerUnproven && result.response.Status == payment.StatusFinal {
		if proof, err := c.fetchReceipt(ctx, gateway, id); err == nil {
			s.recordReply(request, &reply{
				answer: failover.Answer{Kind: failover.AnswerVerified}, evidence: EvidenceReceipt,
				response: payment.Response{Status: payment.StatusFinal, Epoch: proof.Epoch},
			})
		}
	}
}

func (s *submission) classifyFailure(err error) reply {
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
		result.answer.Kind = failover.AnswerUnavailable
	case failure.Status == http.StatusBadRequest:
		// Validators attest only validly signed payments, so the signature needs no check until now.
		if _, err := s.signed.Verify(s.client.config.Network.GetID()); err != nil {
			result.err = err
		}
	}
	return result
}

func (s *submission) classifyResponse(id payment.ID, content []byte) reply {
	response, err := decodeResponse(content)
	if err == nil && response.PaymentID != id {
		err = fmt.Errorf("response is about payment %s", response.PaymentID)
	}
	if err != nil {
		return reply{answer: failover.Answer{Kind: failover.AnswerFailed}, err: err}
	}
	result := reply{answer: failover.Answer{Kind: failover.AnswerVerified}, response: response}
	switch {
	case response.Status == payment.StatusPending:
		result.answer.Kind, result.err = failover.AnswerPending, describePending(&response)
	case s.client.config.TrustGateways:
		result.evidence = EvidenceTrust
	default:
		attestations, err := payment.DecodeAttestations(response.Attestations)
		if err == nil {
			outcome := payment.Outcome{ID: id, Status: response.Status, Epoch: response.Epoch}
			err = failover.VerifyAttestations(&s.client.config.Network.verifier, s.attempt.GetOrder(), outcome, attestations)
		}
		if result.evidence = EvidenceAttestations; err != nil {
			result.answer.Kind, result.err = failover.AnswerUnproven, fmt.Errorf("%w: %w", ErrUnproven, err)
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
	default:
		return errPending
	}
}

// recordReply passes a reply to the attempt, and reports whether the verdict is still open.
func (s *submission) recordReply(request failover.Request, result *reply) bool {
	c := s.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, gateway := time.Now(), c.config.Gateways[request.Gateway]
	if s.attempt.GetVerdict() == failover.VerdictOpen {
		if result.response.IsContested && s.result.ContestedAt.IsZero() {
			s.result.ContestedAt = now
		}
		switch {
		case result.answer.Kind == failover.AnswerVerified:
			s.result.setOutcome(&result.response, result.evidence, gateway)
		case errors.Is(result.err, payment.ErrInvalidSignature):
			s.cause = result.err
		case rankCause(result.err) >= rankCause(s.cause):
			s.cause = fmt.Errorf("gateway %s: %w", gateway, result.err)
		}
		if result.answer.Kind == failover.AnswerDeclined {
			s.decline, _ = errors.AsType[*statusError](result.err)
		}
	}
	s.attempt.HandleAnswer(now, request, result.answer)
	select {
	case s.wake <- struct{}{}:
	default:
	}
	return s.attempt.GetVerdict() == failover.VerdictOpen
}

func (r *Result) setOutcome(response *payment.Response, evidence Evidence, gateway string) {
	r.Status, r.Epoch, r.Evidence, r.Gateway = response.Status, response.Epoch, evidence, gateway
	if response.Status == payment.StatusRefused {
		r.Reason = response.Reason
	}
}

// rankCause orders failures by how much they say about the payment.
func rankCause(err error) int {
	_, hasStatus := errors.AsType[*statusError](err)
	switch {
	case errors.Is(err, payment.ErrInvalidSignature):
		return 4
	case errors.Is(err, ErrUnproven):
		return 3
	case errors.Is(err, errPending), errors.Is(err, errContested), errors.Is(err, errForgotten), errors.Is(err, errUnverifiableRefusal):
		return 2
	case hasStatus:
		return 1
	default:
		return 0
	}
}
