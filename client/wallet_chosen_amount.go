package client

import (
	"context"
	"time"

	"voltra.dev/voltra/internal/walletstate"
	"voltra.dev/voltra/payment"
)

// adoptPaidAmount returns request with the amount of a proven payment that another device of the account has made for it.
// The ledger settles each amount separately, and so answers only that one with payment.StatusDuplicate.
// Like an account read, it ends after two gateways have listed none, and a purchase goes on without an answer.
func (w *Wallet) adoptPaidAmount(ctx context.Context, request payment.Request) payment.Request {
	c, sale := w.config.Client, ExpectRequest(request)
	if request.MinAmount == 0 || request.LastEpoch == 0 || request.IsReusable || !sale.isIndexed() || w.hasSale(request) {
		return request
	}
	ctx, cancel := context.WithTimeout(ctx, walletstate.QueryTimeout)
	defer cancel()
	reader, emptyCount := saleReader{client: c, sale: sale}, 0
	for answer := range queryGateways(ctx, c, func(gateway string) (*reportedPayment, error) {
		return reader.findProvenPayment(ctx, gateway, func(claim *reportedPayment) bool {
			paid := &claim.Payment
			return paid.Payer == w.GetAddress() && paid.ExpiresAt == request.ExpiresAt && paid.LastEpoch == request.LastEpoch && sale.acceptsAmount(paid.Amount)
		})
	}) {
		if answer.err != nil {
			continue
		} else if answer.value != nil {
			request.Amount = answer.value.Payment.Amount
			break
		} else if emptyCount++; emptyCount == c.countConfirmingGateways() {
			break
		}
		time.AfterFunc(maxAccountAge/2, cancel)
	}
	return request
}

// hasSale is true after an error too, which the purchase then reports.
func (w *Wallet) hasSale(request payment.Request) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.lifetime.Err() != nil {
		return true
	}
	_, isFound, err := w.findSale(request)
	return isFound || err != nil
}
