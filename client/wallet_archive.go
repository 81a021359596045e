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

// findArchivedPayment returns a verified payment of request by the wallet's account that is within
// WalletConfig.Retention, if gateway is an archive that has one.
func (w *Wallet) findArchivedPayment(ctx context.Context, gateway string, request payment.Request) (found ReceivedPayment, isFound bool) {
	if _, isExcluded := w.gatewaysWithoutArchive.Load(gateway); isExcluded {
		return found, false
	}
	c, payer := w.config.Client, w.config.Key.GetAddress()
	archive := statement.NewClient(gateway, statement.NewAccountCredential(c.config.Network.GetID(), w.config.Key.GetSeed()))
	archive.SetHTTPClient(&c.httpClient)
	coverage, err := archive.GetCoverage(ctx)
	if failure, hasStatus := errors.AsType[*statement.ResponseError](err); hasStatus && failure.Problem.Status == http.StatusNotFound {
		w.gatewaysWithoutArchive.Store(gateway, true)
	}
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
