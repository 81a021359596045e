package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"voltra.dev/voltra/internal/failover"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/payment"
)

// reportedPayment is an unverified claim of a gateway. Its ID is computed from the sale, so a proof of it covers all fields.
type reportedPayment struct {
	ReceivedPayment
	attestations []byte
	order        *failover.Order
}

// pollGateways keeps one request open until ctx ends. It changes the gateway after a failure and, unless rank is 0, after each slice.
func (w *saleWait) pollGateways(ctx context.Context, gateway, rank int, hasCollector bool) {
	delay := time.Duration(rank) * failover.ProofDelay
	if w.client.config.TrustGateways {
		delay = 0
	} else if !hasCollector {
		delay = min(delay, time.Millisecond)
	}
	// The first failure costs no time. Later, gateways that answer at once and uselessly cause no busy loop.
	for minInterval := time.Duration(0); ctx.Err() == nil; {
		startTime := time.Now()
		hasProgress, err := w.askGateway(ctx, gateway, delay)
		if hasProgress || ctx.Err() != nil {
			continue
		}
		w.dropUnprovenReport(gateway)
		if previous := gateway; err != nil || rank > 0 {
			gateway = w.replaceGateway(gateway, err)
			if failure, hasStatus := errors.AsType[*statusError](err); hasStatus && gateway == previous {
				minInterval = max(minInterval, min(failure.retryAfter, failover.WaitSlice))
			}
		}
		sleepFor(ctx, minInterval-time.Since(startTime))
		minInterval = pollInterval
	}
}

func sleepFor(ctx context.Context, duration time.Duration) {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
}

// replaceGateway returns the gateway that has been idle for longest, and records a failure of the previous one.
func (w *saleWait) replaceGateway(previous int, err error) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err != nil && (w.cause == nil || rankCause(err) >= rankCause(w.cause)) {
		w.cause = fmt.Errorf("gateway %s: %w", w.client.config.Gateways[previous], err)
	}
	w.idleGateways = append(w.idleGateways, previous)
	next := w.idleGateways[0]
	w.idleGateways = w.idleGateways[1:]
	return next
}

// askGateway reports whether the gateway has named payments that were not known before, and all of them are verified now.
// It asks for attestations at once if delay is 0, and otherwise that long after a report.
func (w *saleWait) askGateway(ctx context.Context, gateway int, delay time.Duration) (hasProgress bool, err error) {
	requestContext, cancel := context.WithTimeout(ctx, failover.WaitSliceTimeout)
	defer cancel()
	if delay == 0 && !w.client.config.TrustGateways {
		go w.fetchMissingReport(requestContext, gateway)
	}
	reported, err := w.fetchPayments(requestContext, w.client.config.Gateways[gateway], delay == 0)
	if len(reported) == 0 {
		return false, err
	}
	if delay > 0 {
		w.recordAnswer(gateway, reported, nil)
		if sleepFor(ctx, delay); len(w.listUnverified(reported)) == 0 {
			return true, nil
		}
		return w.askGateway(ctx, gateway, 0)
	}
	var verified []reportedPayment
	for _, claim := range w.listUnverified(reported) {
		if err = w.verifyPacedClaim(requestContext, gateway, &claim); err != nil {
			break
		}
		verified = append(verified, claim)
	}
	w.recordAnswer(gateway, reported, verified)
	return err == nil, err
}

// fetchMissingReport asks a gateway that still collects attestations for further payments, because the collection can outlast confirmationTimeout.
func (w *saleWait) fetchMissingReport(ctx context.Context, gateway int) {
	select {
	case <-w.confirming:
	case <-ctx.Done():
		return
	}
	reported, _ := w.fetchPayments(ctx, w.client.config.Gateways[gateway], false) // The request for attestations reports a failure.
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(reported) > 0 && ctx.Err() == nil {
		w.mergeReport(gateway, reported)
		w.signalChange()
	}
}

// verifyPacedClaim is verifyClaim. Once a gateway has sent invalid attestations, all waits check its claims one at a time, and pause after a failure.
func (w *saleWait) verifyPacedClaim(ctx context.Context, gateway int, claim *reportedPayment) error {
	stored, hasForged := w.client.proofLocks.Load(gateway)
	if !hasForged {
		err := w.verifyClaim(ctx, claim)
		if err != nil && len(claim.attestations) > 0 {
			w.client.proofLocks.LoadOrStore(gateway, make(chan struct{}, 1))
		}
		return err
	}
	lock := stored.(chan struct{})
	select {
	case lock <- struct{}{}:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	err := w.verifyClaim(ctx, claim)
	if err != nil {
		time.AfterFunc(forgedProofDelay, func() { <-lock })
	} else {
		<-lock
	}
	return err
}

// verifyClaim sets the evidence of claim. The receipt is the fallback when too few attestors answer.
func (w *saleWait) verifyClaim(ctx context.Context, claim *reportedPayment) error {
	c := w.client
	if c.config.TrustGateways {
		claim.Evidence = EvidenceTrust
		return nil
	}
	attestations, err := payment.DecodeAttestations(claim.attestations)
	if err == nil {
		outcome := payment.Outcome{ID: claim.PaymentID, Status: payment.StatusFinal, Epoch: claim.Epoch}
		err = failover.VerifyAttestations(&c.config.Network.verifier, claim.order, outcome, attestations)
	}
	if claim.Evidence = EvidenceAttestations; err == nil {
		return nil
	}
	if proof, receiptError := c.fetchReceipt(ctx, claim.Gateway, claim.PaymentID); receiptError == nil {
		claim.Evidence, claim.Epoch = EvidenceReceipt, proof.Epoch
		return nil
	}
	return fmt.Errorf("%w: %w", ErrUnproven, err)
}

func (w *saleWait) fetchPayments(ctx context.Context, baseURL string, asksForProof bool) (reported []reportedPayment, err error) {
	c := w.client
	c.mutex.Lock()
	order := c.terminal.GetOrder(time.Now())
	c.mutex.Unlock()
	target := fmt.Sprintf("%s/v1/sales/%s/%s?amount=%d&wait_ms=%d", baseURL, w.sale.payee, w.sale.reference, w.sale.amount, failover.WaitSlice.Milliseconds())
	if asksForProof && !c.config.TrustGateways {
		_, attestorCount := params.ChooseAttestorCount(c.config.Network.validatorCount)
		target += "&attestors=" + payment.EncodeAttestors(order.GetPrefix(attestorCount))
	}
	known := w.listReceivedIDs()
	if len(known) > 0 {
		target += "&known=" + strings.Join(known, ",")
	}
	// A gateway of another network would hold the request for the whole slice, which can outlast the caller's timeout.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	networkError := make(chan error, 1)
	go func() {
		err := c.checkNetwork(ctx, baseURL)
		if networkError <- err; errors.Is(err, ErrWrongNetwork) {
			cancel(err)
		}
	}()
	response, err := fetchJSON[payment.SaleResponse](ctx, c, target)
	if cause := context.Cause(ctx); errors.Is(cause, ErrWrongNetwork) {
		return nil, cause
	}
	if err != nil {
		return nil, err
	}
	if len(response.Payments) == 0 { // The answer can precede that check.
		return nil, <-networkError
	}
	for _, claim := range response.Payments[:min(len(response.Payments), payment.MaxSalePayments)] {
		fields := payment.Payment{Payer: claim.Payer, Sequence: claim.Sequence, Payee: w.sale.payee, Amount: w.sale.amount, Reference: w.sale.reference}
		if fields.ExpiresAt, err = payment.ParseTime(claim.ExpiresAt); err != nil {
			return nil, fmt.Errorf("expires_at: %w", err)
		}
		result := Result{PaymentID: fields.ComputeID(c.config.Network.GetID()), Status: payment.StatusFinal, Epoch: claim.Epoch, Gateway: baseURL}
		if c.config.TrustGateways && claim.PaymentID != result.PaymentID { // No proof follows that would cover the network.
			return nil, cmp.Or(<-networkError, fmt.Errorf("response has the payment_id %s, expected %s", claim.PaymentID, result.PaymentID))
		}
		if slices.Contains(known, result.PaymentID.String()) {
			return nil, fmt.Errorf("response repeats the known payment %s", result.PaymentID)
		}
		reported = append(reported, reportedPayment{ReceivedPayment{result, fields}, claim.Attestations, order})
	}
	return reported, nil
}

func (w *saleWait) listReceivedIDs() (ids []string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, received := range w.received {
		ids = append(ids, received.PaymentID.String())
	}
	return ids
}
