package client

import (
	"context"
	"time"

	"voltra.dev/voltra/internal/walletstate"
	"voltra.dev/voltra/payment"
)

// findPaidAmount returns the amount of a proven payment that the account has made for request, or 0.
// Like an account read, it ends after two gateways have listed none.
func (w *Wallet) findPaidAmount(ctx context.Context, request payment.Request) (amount uint64, isAnswered bool) {
	c, sale := w.config.Client, ExpectRequest(request)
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
			return answer.value.Payment.Amount, true
		} else if emptyCount++; emptyCount == c.countConfirmingGateways() {
			break
		}
		time.AfterFunc(maxAccountAge/2, cancel)
	}
	return 0, emptyCount > 0
}

// isPaidWithOtherAmount reports whether a gateway proves that the account has paid the request of signed with another amount.
func (w *Wallet) isPaidWithOtherAmount(ctx context.Context, signed *payment.Signed) bool {
	request := signed.GetRequest()
	request.MinAmount = 1
	paidAmount, _ := w.findPaidAmount(ctx, request)
	return paidAmount != 0 && paidAmount != signed.Amount
}
