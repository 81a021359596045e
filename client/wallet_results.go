package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/walletstate"
	"voltra.dev/voltra/payment"
)

// queryFailure holds the first error of a gateway in one query.
type queryFailure struct{ first atomic.Pointer[error] }

func (q *queryFailure) clearError() { q.first.Store(nil) }

func (q *queryFailure) recordError(err error) {
	if err != nil && !errors.Is(err, context.Canceled) {
		q.first.CompareAndSwap(nil, &err)
	}
}

// formatSuffix returns a suffix for an error message, which is empty if no gateway has failed.
func (q *queryFailure) formatSuffix() string {
	if err := q.first.Load(); err != nil {
		return "; " + (*err).Error()
	}
	return ""
}

func (w *Wallet) acceptsRecord(record *walletstate.Record) bool {
	return record.IsVerified || w.config.Client.config.TrustGateways
}

// describeRecord returns the result of the call's task for the payment of record, unless the record knows more.
func (w *Wallet) describeRecord(record *walletstate.Record, settlements []Settlement) Settlement {
	result := Result{PaymentID: w.computeID(&record.Signed), Status: record.GetStatus()}
	answer := Settlement{record.Signed, Result{PaymentID: result.PaymentID}, &OutcomeUnknownError{PaymentID: result.PaymentID, Cause: errNoAnswer}}
	if len(settlements) > 0 && settlements[0].Payment == record.Signed {
		answer = settlements[0]
	}
	// Without an archive, nothing could ever verify an old outcome in a file of version 1.
	isAccepted := w.acceptsRecord(record) || record.IsFromVersion1() && answer.Result.isForgotten
	if !isAccepted || result.Status == payment.StatusPending || answer.Result.Status == result.Status {
		return answer
	}
	if result.Epoch, result.Reason, result.Evidence = record.Epoch, record.Reason, EvidenceWallet; !record.IsVerified {
		result.Evidence = EvidenceTrust
	}
	if result.Status == payment.StatusRefused {
		return Settlement{record.Signed, result, &RefusedError{PaymentID: result.PaymentID, Reason: record.Reason}}
	}
	return Settlement{Payment: record.Signed, Result: result}
}

// getPaidTime returns the zero time for a record of a file of version 1 to 3.
func getPaidTime(record *walletstate.Record) time.Time {
	if record.PaidAtMillis == 0 {
		return time.Time{}
	}
	return time.UnixMilli(record.PaidAtMillis).UTC()
}

func (w *Wallet) describeFailure(ctx context.Context, reply *walletstate.Reply) error {
	checks, signed := &w.config.Client.checks, &reply.Record.Signed
	newBlockedError := func(cause string) error {
		return &DeclinedError{Code: codeEarlierPending, Detail: fmt.Sprintf("payment %s with sequence number %d %s%s", w.computeID(signed), signed.Sequence, cause, checks.describeClock())}
	}
	switch reply.Failure {
	case walletstate.FailureNone:
	case walletstate.FailureInterrupted:
		if w.lifetime.Err() != nil {
			return ErrWalletClosed
		}
		return fmt.Errorf("no payment was signed: %w", ctx.Err())
	case walletstate.FailureWrite:
		return w.log.Sync()
	case walletstate.FailureSigner:
		return fmt.Errorf("no payment was signed: %w", reply.SignerError)
	case walletstate.FailureRequestExpired:
		return fmt.Errorf("the request expired at %s, and the clock of this device shows %s%s",
			payment.FormatTime(reply.ExpiresAt), payment.FormatTime(uint64(time.Now().Unix())), checks.describeClock())
	case walletstate.FailureUnfunded:
		return &DeclinedError{Code: "insufficient_funds", Detail: fmt.Sprintf("account %s has no balance", w.config.Key.GetAddress())}
	case walletstate.FailureSequenceUnknown:
		return errors.New("no payment was signed, because the sequence number is unavailable: the wallet file is new, the request has no last_epoch, and no gateway has reported the account" + w.readFailure.formatSuffix())
	case walletstate.FailureWrongNetwork:
		return fmt.Errorf("no payment was signed: %w", ErrWrongNetwork)
	case walletstate.FailureEarlierKept:
		if reply.Record.IsSuspended {
			return newBlockedError("was declined and has no verified outcome; resume or cancel it")
		}
		return newBlockedError("is signed for a shop that has not submitted it")
	case walletstate.FailureEarlierUncancelled:
		return newBlockedError("is not cancelled yet")
	case walletstate.FailureEarlierUnknown:
		return &DeclinedError{Code: codeEarlierPending, Detail: "an earlier payment has no verified outcome yet, and the request has no last_epoch" + w.readFailure.formatSuffix() + checks.describeClock()}
	case walletstate.FailureUnconfirmed:
		return &DeclinedError{Code: CodeConfirmationRequired, Detail: "the account can have payments that this wallet file lacks, and the request has no last_epoch, so the ledger would not detect a second payment of it"}
	case walletstate.FailureRenewalUnconfirmed:
		return &DeclinedError{Code: CodeConfirmationRequired, Detail: "the account has a final payment with the payee and the reference of this request and another expiry, so the ledger would not detect a second payment"}
	case walletstate.FailureAmountUnconfirmed:
		detail := "too few gateways have told whether another device of the account has paid this request, and the ledger would not detect a second payment with another amount" + w.searchFailure.formatSuffix()
		if reply.Record.State == walletstate.StatePending {
			return &OutcomeUnknownError{PaymentID: w.computeID(signed), Cause: errors.New(detail + "; the payment is pending, and needs a confirmation to be returned again")}
		}
		return &DeclinedError{Code: CodeConfirmationRequired, Detail: detail}
	case walletstate.FailureSubmissionUnconfirmed:
		newest := &reply.Uncancelled[len(reply.Uncancelled)-1]
		return &DeclinedError{Code: CodeSubmissionUnconfirmed, Detail: fmt.Sprintf("earlier payments for shops have no verified outcome, and a new payment would not cancel them: %d in all, the last one of %s to %s",
			len(reply.Uncancelled), payment.FormatAmount(newest.Amount), newest.Payee)}
	case walletstate.FailureOutcomeUnknown:
		return &OutcomeUnknownError{PaymentID: w.computeID(signed), Cause: errors.New("it has expired or is being cancelled, and its refusal is not verified yet")}
	case walletstate.FailureContradicted:
		return &OutcomeUnknownError{PaymentID: w.computeID(signed), Cause: errors.New("it was final, but the certified account lacks it, as after a restore of the network; repeat the call in a minute")}
	case walletstate.FailureDistantLastEpoch:
		cause := fmt.Errorf("last_epoch of the request is over %d epochs after the newest checkpoint that a gateway has proven before the timeout, so the payment might not be cancellable%s", payment.MaxLifetimeEpochs, w.readFailure.formatSuffix())
		if reply.Record.State == walletstate.StatePending {
			return &OutcomeUnknownError{PaymentID: w.computeID(signed), Cause: cause}
		}
		return fmt.Errorf("no payment was signed: %w", cause)
	case walletstate.FailureFull:
		return fmt.Errorf("%w: %d payments are pending", ErrWalletFull, walletstate.MaxPendingCount)
	case walletstate.FailureNotPending:
		return fmt.Errorf("payment %s is not pending in this wallet", reply.PaymentID)
	case walletstate.FailureStillPayable:
		return fmt.Errorf("payment %s can still become final, because no certified account shows its coin as spent or its last epoch as past", w.computeID(signed))
	}
	return nil
}
