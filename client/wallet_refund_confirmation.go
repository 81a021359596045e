package client

// The ledger does not know refunds. A file that has skipped a coin cannot tell how much of an earlier sale another file has refunded.

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"voltra.dev/voltra/internal/walletlog"
	"voltra.dev/voltra/payment"
)

// saleReceiptTimeout covers the checkpoints between the finality of a sale and its receipt.
const saleReceiptTimeout = 8 * time.Second

// sendRefund is Send with the confirmation of a refund, which it asks for at most once.
func (w *Wallet) sendRefund(ctx context.Context, refund *payment.Refund, entry *walletlog.RefundEntry) (payment.Signed, Result, error) {
	var decline error
	confirmOnce := sync.OnceValue(func() bool {
		decline = w.confirmRefund(refund, entry)
		return decline == nil
	})
	request := refund.GetRequest(w.config.Client.config.Network.GetID())
	isSigned, err := w.HasPayment(request) // A reservation precedes the confirmation, so only a payment shows that it was given.
	if err != nil {
		return payment.Signed{}, Result{}, err
	}
	if !isSigned && w.mayLackRefunds(ctx, refund) && !confirmOnce() {
		return payment.Signed{}, Result{}, decline
	}
	signed, result, err := w.sendRequest(ctx, request, func(payment.Request) bool { return confirmOnce() })
	return signed, result, cmp.Or(decline, err)
}

// mayLackRefunds reports whether a coin that this file has skipped can be a refund of the sale.
// Unlike a request, a sale stays refundable after the retention. Only its receipt then shows that it follows those coins.
func (w *Wallet) mayLackRefunds(ctx context.Context, refund *payment.Refund) bool {
	w.mutex.Lock()
	skippedAt := w.machine.GetSkippedTime()
	w.mutex.Unlock()
	if skippedAt.IsZero() || time.Since(skippedAt) < w.config.Retention {
		return !skippedAt.IsZero()
	}
	c, proof := w.config.Client, refund.Receipt
	if proof == nil {
		ctx, cancel := context.WithTimeout(ctx, saleReceiptTimeout)
		defer cancel()
		fetched, err := c.FetchReceipt(ctx, w.computeID(&refund.Sale))
		if err != nil {
			return true
		}
		proof = &fetched
	}
	checkpoint, err := c.config.Network.VerifyReceipt(&refund.Sale.Payment, proof, ExpectAnySale())
	return err != nil || checkpoint.Cutoff.Before(skippedAt.Add(maxRangedExpiryDistance)) // That constant covers a clock of another time zone.
}

// confirmRefund asks for the refunds of other files, and adds them to the sum of the sale, which includes the reserved entry.
func (w *Wallet) confirmRefund(refund *payment.Refund, entry *walletlog.RefundEntry) error {
	var otherAmount uint64
	isKnown := w.config.ConfirmRefunded != nil
	if isKnown {
		otherAmount, isKnown = w.config.ConfirmRefunded(*refund)
	}
	if !isKnown {
		return &DeclinedError{Code: CodeConfirmationRequired, Detail: fmt.Sprintf(
			"the account has payments that this wallet file lacks, as from an earlier key or after a restore, so it needs to know how much of this sale they have refunded to %s, and that none is this refund, which has the reference %s",
			refund.Sale.Payer, refund.GetRequest(w.config.Client.config.Network.GetID()).Reference)}
	}
	_, sums, err := w.refunds.FindRefund(entry)
	if err != nil {
		return err
	}
	unrefundedAmount := refund.Sale.Amount - (sums.Sale - entry.Amount)
	if unrefundedAmount -= min(otherAmount, unrefundedAmount); entry.Amount > unrefundedAmount {
		return newExceededSaleError(entry.Amount, unrefundedAmount, refund.Sale.Amount)
	}
	return nil
}
