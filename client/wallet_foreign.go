package client

// The ledger does not compare references. So a wallet whose coins another file has spent asks the
// gateways whether that file has paid a request, before it signs a payment of its own.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"voltra.dev/voltra/payment"
)

// foreignCheckPeriod is how long purchases make that query after the wallet has skipped a coin.
// It is twice the default lifetime of a request.
const foreignCheckPeriod = 10 * time.Minute

// adoptForeignPayment records a final payment of the purchase that another wallet file has made with
// the same key. It returns an error if two gateways report one and none proves it.
func (w *Wallet) adoptForeignPayment(ctx context.Context, current *purchase) error {
	w.mutex.Lock()
	isDue := time.Since(w.state.skipTime) < foreignCheckPeriod && current.request.Reference != payment.Reference{}
	w.mutex.Unlock()
	if !isDue {
		return nil
	}
	claimCount := w.countPaidClaims(ctx, current.request)
	if claimCount == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, accountTimeout)
	defer cancel()
	var found *ReceivedPayment
	_ = w.config.Client.WatchPayments(ctx, ExpectRequest(current.request), func(received ReceivedPayment) { // found tells the result.
		if received.Payment.Payer == w.config.Key.GetAddress() {
			found = &received
			cancel()
		}
	})
	if found == nil && claimCount > 1 {
		return fmt.Errorf("no payment was signed: %w: %d gateways report that this account has paid the request", ErrUnproven, claimCount)
	} else if found == nil {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if existing, err := w.findExisting(current); existing != nil || err != nil {
		return err
	}
	entry := &walletEntry{}
	entry.Signed, _ = w.config.Key.Sign(w.config.Client.config.Network.GetID(), found.Payment) // The same fields give the same payment.
	w.recordOutcome(entry, found.Result)
	return nil
}

// countPaidClaims returns how many of the first two answers list a payment of request by the wallet's account.
func (w *Wallet) countPaidClaims(ctx context.Context, request payment.Request) (claimCount int) {
	c := w.config.Client
	ctx, cancel := context.WithTimeout(ctx, maxAccountAge)
	defer cancel()
	answerCount := 0
	for answer := range queryGateways(ctx, c, func(gateway string) (payment.SaleResponse, error) {
		return fetchJSON[payment.SaleResponse](ctx, c, fmt.Sprintf("%s/v1/sales/%s/%s?amount=%d", gateway, request.Payee, request.Reference, request.Amount))
	}) {
		if answer.err != nil {
			continue
		}
		if slices.ContainsFunc(answer.value.Payments, func(claim payment.SalePayment) bool { return claim.Payer == w.config.Key.GetAddress() }) {
			claimCount++
		}
		if answerCount++; answerCount == 2 {
			break
		}
	}
	return claimCount
}
