package client

import (
	"context"
	"errors"
	"time"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/walletstate"
	"voltra.dev/voltra/payment"
)

// searchRequest looks for a proven payment that the account has made with the reference of request.
// With isStrict, only the lists of so many gateways that one is honest are an answer. Another search ends like an account read.
func (w *Wallet) searchRequest(ctx context.Context, request payment.Request, isStrict bool) walletstate.AmountSearchEnded {
	c, sale := w.config.Client, ExpectRequest(request)
	ctx, cancel := context.WithTimeout(ctx, walletstate.QueryTimeout)
	defer cancel()
	query, requiredCount := saleQuery{asksForProof: true, hasOtherAmounts: true, limit: payment.MaxSalePayments}, c.countConfirmingGateways()
	_, isKeyCommand := w.keyTransfers.Load(walletstate.GetSaleKey(request)) // No outage of gateways may delay the replacement of a key.
	isStrict = isStrict && !isKeyCommand && !c.config.TrustGateways
	hasSameExpiry := func(paid *payment.Payment) bool {
		return paid.ExpiresAt == request.ExpiresAt && paid.LastEpoch == request.LastEpoch
	}
	if isStrict {
		query.requiredEpochs = payment.EpochRange{First: ledger.GetFirstPayableEpoch(payment.RequestKey{LastEpoch: request.LastEpoch}), Last: 1}
		requiredCount = c.countAbsenceReports()
	}
	reader, emptyCount, unprovenCount := saleReader{client: c, sale: sale}, 0, 0
	w.searchFailure.clearError()
	for answer := range queryWithFanout(ctx, c, max(queryFanout, requiredCount), func(gateway string) (*reportedPayment, error) {
		return reader.fetchProvenPayment(ctx, gateway, query, func(claim *reportedPayment) bool {
			return claim.Payment.Payer == w.GetAddress() && sale.acceptsAmount(claim.Payment.Amount) && (!isKeyCommand || hasSameExpiry(&claim.Payment))
		})
	}) {
		w.searchFailure.recordError(answer.err)
		switch found := answer.value; {
		case answer.err != nil && (found == nil || ctx.Err() != nil):
			continue
		case answer.err != nil: // The gateway counts as a faulty one.
			unprovenCount++
		case found == nil:
			emptyCount++
		case hasSameExpiry(&found.Payment):
			return walletstate.AmountSearchEnded{PaidAmount: found.Payment.Amount, IsAnswered: true}
		default:
			return walletstate.AmountSearchEnded{HasOtherExpiry: true, IsAnswered: true}
		}
		if emptyCount > 0 && emptyCount+unprovenCount >= requiredCount {
			return walletstate.AmountSearchEnded{IsAnswered: true}
		} else if !isStrict && emptyCount > 0 {
			time.AfterFunc(maxAccountAge/2, cancel)
		}
	}
	return walletstate.AmountSearchEnded{IsAnswered: !isStrict && emptyCount > 0}
}

// submitAfterSearch submits a chosen amount only after a search with an answer, and cancels it if another amount or expiry is proven.
// Between the searches it asks for the outcome, which discloses no signature.
func (w *Wallet) submitAfterSearch(ctx context.Context, task walletstate.Task) (Result, error) {
	request := task.Signed.GetRequest()
	request.MinAmount, task.ChecksAmount, task.GracePeriod = 1, false, 0
	for ; ; sleepFor(ctx, pollInterval) {
		if search := w.searchRequest(ctx, request, false); search.IsAnswered {
			if search.HasOtherExpiry || search.PaidAmount != 0 && search.PaidAmount != task.Signed.Amount {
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
