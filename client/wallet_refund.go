package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"voltra.dev/voltra/internal/walletlog"
	"voltra.dev/voltra/payment"
)

// These are the codes of a DeclinedError of a refund.
const (
	CodeSaleUnverified     = "sale_unverified"      // No evidence shows that the sale has paid this account.
	CodeRefundExceedsSale  = "refund_exceeds_sale"  // The refunds of the sale would exceed its amount.
	CodeRefundIDConflict   = "refund_id_conflict"   // The refund ID is in use with another amount or payment.
	CodeDailyLimitExceeded = "daily_limit_exceeded" // The refunds of the till would exceed Till.DailyLimit.
)

// Till names the origin of a refund.
type Till struct {
	Name string
	// DailyLimit caps the sum of its refunds of each UTC day, in minor units. 0 sets no limit, unless HasZeroLimit is set.
	DailyLimit uint64
	// HasZeroLimit makes a DailyLimit of 0 decline each new refund. The repeat of an earlier one still gets its outcome.
	HasZeroLimit bool
}

// Refund pays refund.Amount to the payer of a verified sale, and returns like Send. A repeated call pays nothing, and has Result.IsRepeat.
// The refunds of one sale never exceed its amount. One with an unknown outcome counts until a repeated call verifies its refusal.
// Both hold for this wallet file, which keeps its refunds in Path + ".refunds". Those of other files need WalletConfig.ConfirmRefunded.
func (w *Wallet) Refund(ctx context.Context, refund payment.Refund) (payment.Signed, Result, error) {
	return w.RefundAtTill(ctx, refund, Till{})
}

// RefundAtTill is Refund within the limit of till.
func (w *Wallet) RefundAtTill(ctx context.Context, refund payment.Refund, till Till) (payment.Signed, Result, error) {
	if err := refund.Validate(); err != nil {
		return payment.Signed{}, Result{}, err
	}
	ctx, cancel := w.config.Client.limitContext(ctx)
	defer cancel()
	defer context.AfterFunc(w.lifetime, cancel)()
	network := w.config.Client.config.Network.GetID()
	entry := &walletlog.RefundEntry{
		SaleReference: refund.Sale.Reference, SaleID: refund.ComputeSaleID(network), ID: refund.ID, Amount: refund.Amount, Till: till.Name, ReservedAt: time.Now().UTC(),
	}
	unlock, err := w.lockRefund(ctx, refundKey{refund.Sale.Reference, refund.ID})
	if err != nil {
		return payment.Signed{}, Result{}, err
	}
	defer unlock()
	stored, sums, err := w.refunds.FindRefund(entry)
	isRepeat := stored != nil && stored.SaleID == entry.SaleID && stored.Amount == entry.Amount
	if err == nil && isRepeat {
		err = w.compareRefund(ctx, refund, stored)
	}
	switch {
	case err != nil:
	case stored == nil && sums.Sale > 0 && entry.Amount > refund.Sale.Amount-sums.Sale: // This decline needs no connection.
		err = newExceededSaleError(entry.Amount, refund.Sale.Amount-sums.Sale, refund.Sale.Amount)
	case stored == nil:
		if err = w.verifySale(ctx, &refund, sums.Sale > 0); err == nil {
			err = w.reserveRefund(entry, refund.Sale.Amount, till)
		}
	case !isRepeat:
		err = &DeclinedError{Code: CodeRefundIDConflict, Detail: fmt.Sprintf("refund %q of this reference exists with %s, or for another payment; a further refund needs its own ID", refund.ID, payment.FormatAmount(stored.Amount))}
	case stored.Paid != nil:
		paid := stored.Paid
		return paid.Payment, Result{
			PaymentID: w.computeID(&paid.Payment), Status: payment.StatusFinal, Epoch: paid.Epoch, Evidence: EvidenceWallet, IsRepeat: true, IsRepeatVerified: true, PaidAt: paid.PaidAt,
		}, nil
	case time.Since(stored.ReservedAt) > w.config.Retention && !w.hasRecord(refund.GetRequest(network)): // Send would sign it again.
		err = &OutcomeUnknownError{Cause: fmt.Errorf("the refund began at %s, before the wallet's retention; check a statement", stored.ReservedAt.Format(time.RFC3339))}
	default:
		if cause := w.verifySale(ctx, &refund, true); cause != nil { // It is no decline, because an earlier call can have sent the refund.
			err = &OutcomeUnknownError{Cause: errors.New("this call has sent nothing: " + cause.Error())}
		}
	}
	if err != nil {
		return payment.Signed{}, Result{}, err
	}
	return w.payRefund(ctx, &refund, cmp.Or(stored, entry), stored == nil)
}

// compareRefund clears stored.Paid if a restore has lost the refund, which stays reserved. It then fails unless the restored ledger has the sale.
func (w *Wallet) compareRefund(ctx context.Context, refund payment.Refund, stored *walletlog.RefundEntry) error {
	record, err := w.compareSale(ctx, refund.GetRequest(w.config.Client.config.Network.GetID()))
	if err != nil || !record.IsLost() {
		return err
	}
	stored.Paid, refund.Receipt = nil, nil // A receipt of the lost chain still verifies.
	if err := w.refunds.RecordPayment(stored); err != nil {
		return err
	}
	if w.verifySale(ctx, &refund, false) != nil { // It is no decline, because the lost payment can apply again until it expires.
		return &OutcomeUnknownError{Cause: fmt.Errorf("a restore of the network has lost the refund, and no gateway proves its sale %s, so nothing was sent; "+
			"list an archive as a gateway, and repeat the refund if a statement has the sale", w.computeID(&refund.Sale))}
	}
	return nil
}

// hasRecord is true after an error too, which Send then reports.
func (w *Wallet) hasRecord(request payment.Request) bool {
	_, isFound, err := w.lockAndFindSale(request)
	return isFound || err != nil
}

// refundKey identifies a refund within a wallet.
type refundKey struct {
	saleReference payment.Reference
	id            string
}

// lockRefund excludes Close and other calls for the same refund, one of which could release what another pays. It opens the file of refunds.
func (w *Wallet) lockRefund(ctx context.Context, key refundKey) (unlock func(), err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.refundLocks[key] != nil && ctx.Err() == nil {
		unlocked := w.refundLocks[key]
		w.mutex.Unlock()
		select {
		case <-unlocked:
		case <-ctx.Done():
		}
		w.mutex.Lock()
	}
	if w.lifetime.Err() != nil {
		return nil, ErrWalletClosed
	} else if ctx.Err() != nil {
		return nil, &OutcomeUnknownError{Cause: ctx.Err()}
	}
	if w.refunds == nil {
		if w.refunds, err = w.log.OpenRefunds(); err != nil {
			return nil, err
		}
	}
	w.running.Add(1)
	w.refundLocks[key] = make(chan struct{})
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		close(w.refundLocks[key])
		delete(w.refundLocks, key)
		w.running.Done()
	}, nil
}

func (w *Wallet) reserveRefund(entry *walletlog.RefundEntry, saleAmount uint64, till Till) error {
	var decline error
	err := w.refunds.ReserveRefund(entry, func(sums walletlog.RefundSums) bool {
		if rest := saleAmount - sums.Sale; entry.Amount > rest {
			decline = newExceededSaleError(entry.Amount, rest, saleAmount)
		} else if rest := till.DailyLimit - min(sums.Till, till.DailyLimit); (till.DailyLimit != 0 || till.HasZeroLimit) && entry.Amount > rest {
			decline = &DeclinedError{Code: CodeDailyLimitExceeded, Detail: fmt.Sprintf("the refund is %s, and till %s has %s left until midnight UTC",
				payment.FormatAmount(entry.Amount), till.Name, payment.FormatAmount(rest))}
		}
		return decline == nil
	})
	return cmp.Or(err, decline)
}

func newExceededSaleError(amount, unrefundedAmount, saleAmount uint64) error {
	return &DeclinedError{Code: CodeRefundExceedsSale, Detail: fmt.Sprintf("the refund is %s, and %s of the sale's %s is left",
		payment.FormatAmount(amount), payment.FormatAmount(unrefundedAmount), payment.FormatAmount(saleAmount))}
}

// payRefund ignores a failure to update the entry, which then stays reserved, so that the next call repeats the update.
func (w *Wallet) payRefund(ctx context.Context, refund *payment.Refund, entry *walletlog.RefundEntry, isNew bool) (payment.Signed, Result, error) {
	signed, result, err := w.sendRefund(ctx, refund, entry)
	declined, isDeclined := errors.AsType[*DeclinedError](err)
	isConfirmedUnpaid := isDeclined && declined.Code == CodeRefundExceedsSale // Otherwise a newer copy of the wallet file can have paid an earlier reservation.
	_, isRefused := errors.AsType[*RefusedError](err)
	switch isVerified := result.Evidence != EvidenceTrust; {
	case err == nil && isVerified:
		entry.Paid = &walletlog.PaidRefund{Payment: signed, Epoch: result.Epoch, PaidAt: cmp.Or(result.PaidAt, time.Now().UTC())}
		_ = w.refunds.RecordPayment(entry)
	case isRefused && isVerified, signed.Amount == 0 && (isNew || isConfirmedUnpaid):
		_ = w.refunds.ReleaseRefund(entry)
	}
	return signed, result, err
}
