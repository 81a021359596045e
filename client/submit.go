package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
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
	EvidenceTrust        Evidence = "trusted_gateway" // no proof: Config.TrustGateways, or a record that a Wallet has not verified
	EvidenceWallet       Evidence = "wallet"          // a Wallet has verified the outcome earlier
)

// Result is what a client knows about a payment. Status is payment.StatusPending unless Evidence is set.
// The evidence covers Status, and that checkpoint Epoch reflects it. Reason is the gateway's claim.
type Result struct {
	PaymentID payment.ID     `json:"payment_id"`
	Status    payment.Status `json:"status"`
	Reason    payment.Reason `json:"reason,omitempty"`
	Epoch     uint64         `json:"epoch,omitempty"`
	Evidence  Evidence       `json:"evidence,omitempty"`
	Gateway   string         `json:"gateway,omitempty"` // the one that delivered the evidence
	// ContestedAt is when a gateway first claimed to know a rival, or zero.
	ContestedAt time.Time `json:"contested_at,omitzero"`
	// IsRepeat means that the request was paid before this call, or before the SaleStart if there is one.
	// It is the gateway's claim unless IsRepeatVerified, which takes a SaleStart, payment.StatusDuplicate or the wallet file.
	// With a SaleStart, no claim sets it.
	IsRepeat         bool `json:"repeat,omitempty"`
	IsRepeatVerified bool `json:"repeat_verified,omitempty"`
	// PaidAt is the time of the first payment of a repeat, or zero. Only a SaleStart verifies it, to a few seconds.
	PaidAt time.Time `json:"paid_at,omitzero"`
	// FirstPaymentID is the gateway's claim of the payment that has the receipt, if Status is payment.StatusDuplicate.
	FirstPaymentID payment.ID `json:"first_payment_id,omitzero"`

	// voidStatus is the outcome of the payment's void entry, if the receipt of a rival shows it.
	voidStatus payment.Status
	// isForgotten means that a gateway claims to have forgotten the outcome, and none reports the payment as pending.
	isForgotten bool
	isDeclined  bool // by any gateway
}

var (
	errPending   = errors.New("the payment is pending")
	errContested = errors.New("the payment is pending and has a rival")
	errBehindGap = errors.New("the payment waits for an earlier payment of the payer, which its shop can submit and the payer can cancel")
	errForgotten = errors.New("the coin is spent, and the gateway no longer knows by which payment")
	errNoAnswer  = errors.New("no gateway answered in time")
	errClosed    = errors.New("the client is closed")
	// errForgottenRival is no errForgotten, because a longer wait can still get the attestations.
	errForgottenRival = errors.New("the gateway reports the payment as refused, but only an archive can still prove which one has spent its coin")
)

// submission is one call of Submit or of a cancellation. Its requests can outlive the call.
type submission struct {
	// omitsVoid keeps a declined payment open. It is set before the first request.
	omitsVoid bool
	// skipsStoppedGateways adds claimStopped to endsAt once the outcome is confirmed as forgotten.
	skipsStoppedGateways bool

	client         *Client
	signed         payment.Signed
	id             payment.ID
	void           *payment.Void // replaces the payment in every request, unless it is nil
	expiryVoid     *payment.Void // follows the decline "expired", unless it is nil
	subject        string        // empty unless the submission is an observation
	group          *paymentGroup // nil unless the submission stands for that group, and has no result of its own
	endsAt         claimSet
	onGap          func() // unless it is nil, gets the first claim of a sequence gap
	onDecline      func() // unless it is nil, gets the first decline
	startTime      time.Time
	sale           Sale
	attempt        *failover.Attempt
	proofs         proofLease
	wake, returned chan struct{}

	// client.mutex guards the following fields.
	result                                   Result
	cause                                    error
	claims                                   map[int]claimSet // the latest of each gateway, if endsAt is set
	endTime                                  time.Time        // precedes the deadline, or is zero
	latestGateway                            int
	decline                                  *Decline // the first
	decliningGateways                        []int
	voidAllowed                              chan struct{} // set with decline, and closed after its delivery
	isDeclineDelivered, isContestedDelivered bool
	isBehindGap, isDeclineReported           bool
}

// Submit sends a signed payment to the gateways, hedging and failing over with identical bytes, until
// it has a verified outcome or ctx ends. Submitting one payment any number of times debits it once.
// If a gateway declines the payment, Submit asks the network to refuse it, which happens only if it is unfunded.
//
// The error is nil only if the payment matches expected and is verified as paid: it is final, or it is the duplicate
// of a final payment of the same payer and request. Check Result.IsRepeat before handing over goods. Otherwise the error is a
// *RefusedError, an *OutcomeUnknownError or ErrRepeat, or it means that this payment is invalid:
// ErrSaleMismatch, payment.ErrInvalidSignature or a *payment.FieldError.
func (c *Client) Submit(ctx context.Context, signed *payment.Signed, expected Sale) (Result, error) {
	return c.newSubmission(signed).runUntilOutcome(ctx, expected)
}

// Resubmit is the same as Submit.
func (c *Client) Resubmit(ctx context.Context, signed *payment.Signed, expected Sale) (Result, error) {
	return c.Submit(ctx, signed, expected)
}

func (c *Client) newSubmission(signed *payment.Signed) *submission {
	id := signed.ComputeID(c.config.Network.GetID())
	return &submission{
		client: c, signed: *signed, id: id, wake: make(chan struct{}, 1), returned: make(chan struct{}),
		result: Result{PaymentID: id}, cause: errNoAnswer,
	}
}

func (s *submission) runUntilOutcome(ctx context.Context, expected Sale) (Result, error) {
	s.sale = expected
	result, err := s.awaitOutcome(ctx)
	if err == nil {
		err = s.client.checkPaidWithTime(ctx, expected, &s.signed.Payment, &result)
	}
	return result, err
}

func (s *submission) checkSale() error {
	err := s.sale.checkPayment(&s.signed.Payment)
	if err == nil && s.sale.needsStart && s.void == nil {
		return ErrSaleNotBegun
	}
	return err
}

func (s *submission) awaitOutcome(ctx context.Context) (Result, error) {
	c := s.client
	defer close(s.returned)
	if err := s.checkSale(); err != nil {
		return s.result, err
	}
	if ctx.Err() != nil {
		return s.result, s.newUnknownError(context.Cause(ctx))
	}
	now := time.Now()
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		deadline = now.Add(c.config.Timeout)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s.startTime, s.attempt = cmp.Or(s.startTime, now), c.terminal.Begin(now, deadline)
	s.attempt.SetPayer(s.signed.Payer)
	s.attempt.SetPaymentID(s.id)
	if (c.config.OnContested != nil || c.config.OnDeclined != nil) && s.void == nil && s.subject == "" && s.group == nil {
		pollContext, cancel := context.WithCancel(ctx)
		defer cancel()
		go s.pollNotices(pollContext)
	}
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for {
		if s.attempt.GetVerdict() == failover.VerdictOpen && s.hasExhaustedGateways(now) {
			return s.result, s.getError()
		}
		requests, next := s.attempt.Poll(now)
		if s.attempt.GetVerdict() != failover.VerdictOpen || errors.Is(s.cause, payment.ErrInvalidSignature) {
			return s.result, s.getError()
		}
		for _, request := range requests {
			s.latestGateway = request.Gateway
			go s.runRequest(request, s.isDeclineDelivered && slices.Contains(s.decliningGateways, request.Gateway))
		}
		c.mutex.Unlock()
		timer.Reset(time.Until(next))
		select {
		case <-s.wake:
		case <-timer.C:
		case <-ctx.Done():
		case <-c.lifetime.Done():
		}
		c.mutex.Lock()
		if s.attempt.GetVerdict() == failover.VerdictOpen {
			s.deliverNotices(ctx)
		}
		interruption := context.Cause(ctx)
		if c.lifetime.Err() != nil {
			interruption = errClosed
		}
		if now = time.Now(); interruption != nil && now.Before(deadline) && s.attempt.GetVerdict() == failover.VerdictOpen {
			if errors.Is(s.cause, errForgotten) { // A wallet that is closed can still discard the payment.
				interruption = fmt.Errorf("%w; %w", interruption, s.cause)
			}
			return s.result, s.newUnknownError(interruption)
		}
	}
}

func (s *submission) wakeCaller() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *submission) getError() error {
	switch isVerified := s.result.Evidence != ""; {
	case isVerified && s.result.Status == payment.StatusDuplicate && s.signed.Kind == payment.KindCapture: // The paid one can be of another voucher.
		return &RefusedError{PaymentID: s.id, Code: payment.CodeCaptureCollision}
	case isVerified && s.result.Status.IsPaid():
		return nil
	case isVerified:
		refusal := &RefusedError{PaymentID: s.id, Reason: s.result.Reason}
		if s.result.Reason == payment.ReasonExpired && (s.decline == nil || !s.signed.IsOfReserve()) {
			refusal.clockSuffix = s.client.checks.describeClock()
		} else if s.decline != nil {
			refusal.Code = s.decline.Code
		}
		return refusal
	case errors.Is(s.cause, payment.ErrInvalidSignature):
		return s.cause
	default:
		return s.newUnknownError(s.cause)
	}
}

func (s *submission) newUnknownError(cause error) error {
	if s.isBehindGap && !errors.Is(cause, errBehindGap) {
		cause = fmt.Errorf("%w; a gateway claims that %w", cause, errBehindGap)
	}
	if s.decline != nil {
		cause = fmt.Errorf("a gateway claims %s, and the refusal is not verified: %w", s.decline.Code, cause)
	}
	if suffix := s.client.checks.describeClock(); suffix != "" {
		cause = fmt.Errorf("%w%s", cause, suffix)
	}
	return &OutcomeUnknownError{PaymentID: s.id, Cause: cause}
}
