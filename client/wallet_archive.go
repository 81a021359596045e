package client

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/payment"
)

// archiveRetryInterval separates the requests to a gateway that is no archive, or has not answered in time.
const archiveRetryInterval = time.Minute

// findArchivedPayment returns a verified payment of request by the wallet's account that is within
// WalletConfig.Retention, if gateway is an archive that has one.
func (w *Wallet) findArchivedPayment(ctx context.Context, gateway string, request payment.Request, coverageTimeout time.Duration) (found ReceivedPayment, isFound bool) {
	if failureTime, hasFailed := w.gatewaysWithoutArchive.Load(gateway); hasFailed && time.Since(failureTime.(time.Time)) < archiveRetryInterval {
		return found, false
	}
	c, payer := w.config.Client, w.config.Key.GetAddress()
	archive := statement.NewClient(gateway, statement.NewAccountCredential(c.config.Network.GetID(), w.config.Key.GetSeed()))
	archive.SetHTTPClient(&c.httpClient)
	coverageContext, cancel := context.WithTimeout(ctx, coverageTimeout)
	defer cancel()
	coverage, err := archive.GetCoverage(coverageContext)
	defer func() {
		response, hasStatus := errors.AsType[*statement.ResponseError](err)
		hasTimedOut := err != nil && coverageContext.Err() != nil && ctx.Err() == nil
		if hasStatus && response.Problem.Status == http.StatusNotFound || hasTimedOut || errors.Is(context.Cause(ctx), errNoAnswer) {
			w.gatewaysWithoutArchive.Store(gateway, time.Now())
		}
	}()
	if err != nil {
		return found, false
	}
	cutoff := uint64(max(time.Now().Add(-w.config.Retention).Unix(), 0))
	for _, period := range slices.Backward(coverage.Ranges) {
		page, err := archive.FindPayments(ctx, payer, period, request.Reference)
		if err != nil {
			break
		}
		for _, entry := range page.Payments {
			if entry.Payer != payer || entry.Payee != request.Payee || entry.Amount != request.Amount || entry.ExpiresAtSeconds < cutoff {
				continue
			}
			fields := payment.Payment{Payer: payer, Sequence: entry.Sequence, Payee: request.Payee, Amount: request.Amount, ExpiresAt: entry.ExpiresAtSeconds, Reference: request.Reference}
			id := fields.ComputeID(c.config.Network.GetID())
			proof, err := c.fetchReceipt(ctx, gateway, id)
			return ReceivedPayment{Result{PaymentID: id, Status: payment.StatusFinal, Epoch: proof.Epoch, Evidence: EvidenceReceipt, Gateway: gateway}, fields}, err == nil
		}
	}
	return found, false
}
