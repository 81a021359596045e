package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"voltra.dev/voltra/payment"
)

// reportedPayment is an unverified claim of a gateway. Its ID is computed from the sale, so a proof of it covers all fields.
type reportedPayment struct {
	ReceivedPayment
	attestations []byte
	attestors    attestorOrder
}

func sleepFor(ctx context.Context, duration time.Duration) {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
}

// saleReader requests and verifies the payments of one sale.
type saleReader struct {
	client    *Client
	sale      Sale
	startTime time.Time
}

// saleQuery holds the parameters of one request.
type saleQuery struct {
	asksForProof, hasOtherAmounts bool
	wait                          time.Duration
	knownIDs                      []string
	minEpoch, minAmount           uint64
	limit                         int
	// requiredEpochs, unless it is zero, makes an empty list an error if the gateway has not searched those checkpoints.
	requiredEpochs payment.EpochRange
	// soughtID, unless it is nil, asks for that payment instead of the newest ones.
	soughtID *payment.ID
}

// selectAmounts restricts the query to the amounts that pay sale.
func (q *saleQuery) selectAmounts(sale Sale) {
	q.hasOtherAmounts, q.minAmount = sale.minAmount != 0, sale.minAmount
}

// verifyPacedClaim is verifyClaim. Once a gateway has sent an invalid proof, all waits check its claims one at a time, and pause after a failure.
func (r *saleReader) verifyPacedClaim(ctx context.Context, claim *reportedPayment) error {
	stored, hasForged := r.client.proofLocks.Load(claim.Gateway)
	if !hasForged {
		isForged, err := r.verifyClaim(ctx, claim)
		if isForged {
			r.client.proofLocks.LoadOrStore(claim.Gateway, make(chan struct{}, 1))
		}
		return err
	}
	lock := stored.(chan struct{})
	select {
	case lock <- struct{}{}:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	_, err := r.verifyClaim(ctx, claim)
	if err != nil {
		time.AfterFunc(forgedProofDelay, func() { <-lock })
	} else {
		<-lock
	}
	return err
}

// verifyClaim sets the evidence of claim. The receipt is the fallback when too few attestors answer.
func (r *saleReader) verifyClaim(ctx context.Context, claim *reportedPayment) (isForged bool, err error) {
	c := r.client
	if c.config.TrustGateways {
		claim.Evidence = EvidenceTrust
		return false, nil
	}
	outcome := payment.Outcome{ID: claim.PaymentID, Status: claim.Status, Epoch: claim.Epoch}
	err = c.verifyAttestations(ctx, claim.attestors, r.sale, outcome, claim.attestations)
	if claim.Evidence = EvidenceAttestations; err == nil {
		return false, nil
	}
	proof, receiptError := c.fetchReceipt(ctx, claim.Gateway, claim.PaymentID, r.sale)
	if receiptError == nil {
		claim.Evidence, claim.Epoch = EvidenceReceipt, proof.Epoch
		return false, nil
	}
	return len(claim.attestations) > 0 || errors.Is(receiptError, ErrUnproven), fmt.Errorf("%w: %w", ErrUnproven, err)
}

func (r *saleReader) fetchPayments(ctx context.Context, baseURL string, query saleQuery) (reported []reportedPayment, err error) {
	c := r.client
	target := fmt.Sprintf("%s/v1/sales/%s/%s?amount=%d&wait_ms=%d&other_amounts=%t&min_epoch=%d&limit=%d",
		baseURL, r.sale.payee, r.sale.reference, r.sale.amount, query.wait.Milliseconds(), query.hasOtherAmounts, query.minEpoch, query.limit)
	if query.minAmount != 0 {
		target += fmt.Sprintf("&min_amount=%d", query.minAmount)
	}
	if query.soughtID != nil {
		target += "&payment_id=" + query.soughtID.String()
	}
	if len(query.knownIDs) > 0 {
		target += "&known=" + strings.Join(query.knownIDs, ",")
	}
	getNetworkError := func() error { return nil }
	if !c.checks.isNetworkChecked(baseURL) {
		// A gateway of another network would hold the request for the whole slice, which can outlast the caller's timeout.
		checkContext, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		networkError := make(chan error, 1)
		go func() {
			err := c.checkNetwork(checkContext, baseURL)
			if networkError <- err; errors.Is(err, ErrWrongNetwork) {
				cancel(err)
			}
		}()
		ctx, getNetworkError = checkContext, func() error { return <-networkError }
	}
	var response payment.SaleResponse
	content, attestors, err := c.requestOutcomes(ctx, target, nil, query.asksForProof)
	if err == nil {
		response, err = decodeUsualForm(content, payment.ParseSaleResponse)
	}
	if cause := context.Cause(ctx); errors.Is(cause, ErrWrongNetwork) {
		return nil, cause
	}
	if err != nil {
		return nil, err
	}
	if indexed, required := response.IndexedEpochs, query.requiredEpochs; len(response.Payments) == 0 && required.Last > 0 && (indexed.First > required.First || indexed.Last < required.Last) {
		return nil, fmt.Errorf("it has searched the checkpoints %d to %d, expected %d to %d", indexed.First, indexed.Last, required.First, required.Last)
	}
	if len(response.Payments) == 0 { // The answer can precede that check.
		return nil, getNetworkError()
	}
	for _, claim := range response.Payments[:min(len(response.Payments), query.limit)] {
		fields, err := r.decodeFields(&claim, &query)
		if err != nil {
			return nil, err
		}
		result := Result{PaymentID: fields.ComputeID(c.config.Network.GetID()), Status: payment.StatusFinal, Epoch: claim.Epoch, Gateway: baseURL}
		if c.config.TrustGateways && claim.PaymentID != result.PaymentID { // No proof follows that would cover the network.
			return nil, cmp.Or(getNetworkError(), fmt.Errorf("response has the payment_id %s, expected %s", claim.PaymentID, result.PaymentID))
		}
		if slices.Contains(query.knownIDs, result.PaymentID.String()) {
			return nil, fmt.Errorf("response repeats the known payment %s", result.PaymentID)
		}
		result.setRepeat(&payment.Response{AgeMillis: claim.AgeMillis, IsRepeat: claim.IsRepeat}, r.startTime, time.Now())
		reported = append(reported, reportedPayment{ReceivedPayment{Result: result, Payment: fields}, claim.Attestations, attestors})
	}
	return reported, nil
}

// findProvenPayment returns the first payment of any amount that gateway lists for the sale and that isSought accepts, or nil.
func (r *saleReader) findProvenPayment(ctx context.Context, gateway string, isSought func(*reportedPayment) bool) (*reportedPayment, error) {
	return r.fetchProvenPayment(ctx, gateway, saleQuery{asksForProof: true, hasOtherAmounts: true, limit: payment.MaxSalePayments}, isSought)
}

func (r *saleReader) fetchProvenPayment(ctx context.Context, gateway string, query saleQuery, isSought func(*reportedPayment) bool) (*reportedPayment, error) {
	reported, err := r.fetchPayments(ctx, gateway, query)
	index := slices.IndexFunc(reported, func(claim reportedPayment) bool { return isSought(&claim) })
	if index < 0 {
		return nil, err
	}
	return &reported[index], r.verifyPacedClaim(ctx, &reported[index])
}

func (r *saleReader) decodeFields(claim *payment.SalePayment, query *saleQuery) (fields payment.Payment, err error) {
	if claim.Epoch < query.minEpoch {
		return fields, fmt.Errorf("response has a payment of epoch %d, expected at least %d", claim.Epoch, query.minEpoch)
	}
	fields = payment.Payment{Payer: claim.Payer, Sequence: claim.Sequence, Payee: r.sale.payee, Amount: r.sale.amount, Reference: r.sale.reference}
	if query.hasOtherAmounts {
		fields.Amount = cmp.Or(claim.Amount, fields.Amount)
	}
	if fields.ExpiresAt, err = payment.ParseTime(claim.ExpiresAt); err != nil {
		return fields, fmt.Errorf("expires_at: %w", err)
	}
	if err = fields.SetRangedFields(claim.RangedFields); fields.IsRanged() {
		fields.Sequence = fields.MinSequence
	}
	return fields, err
}
