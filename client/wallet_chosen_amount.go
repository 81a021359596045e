package client

import (
	"context"
	"errors"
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

// submitAfterSearch submits a chosen amount only after a search with an answer, and cancels it if another amount is proven.
// Between the searches it asks for the outcome, which discloses no signature.
func (w *Wallet) submitAfterSearch(ctx context.Context, task walletstate.Task) (Result, error) {
	request := task.Signed.GetRequest()
	request.MinAmount, task.ChecksAmount, task.GracePeriod = 1, false, 0
	for ; ; sleepFor(ctx, pollInterval) {
		if paidAmount, isAnswered := w.findPaidAmount(ctx, request); isAnswered {
			if paidAmount != 0 && paidAmount != task.Signed.Amount {
				task.Kind = walletstate.TaskCancel
			}
			return w.sendTask(ctx, &task)
		}
		queryContext, cancel := context.WithTimeout(ctx, walletstate.QueryTimeout)
		result, err := w.sendTask(queryContext, &walletstate.Task{Kind: walletstate.TaskObserve, Signed: task.Signed})
		if cancel(); result.Status != payment.StatusPending || errors.Is(err, errForgotten) || ctx.Err() != nil {
			return result, err
		}
	}
}
