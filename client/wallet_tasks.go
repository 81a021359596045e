package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"voltra.dev/voltra/internal/walletstate"
	"voltra.dev/voltra/payment"
)

func (w *Wallet) runBackgroundTask(task *walletstate.Task) {
	c := w.config.Client
	ctx, cancel := context.WithTimeout(w.lifetime, task.GracePeriod+cmp.Or(task.Timeout, c.config.Timeout))
	defer cancel()
	switch task.Kind {
	case walletstate.TaskReadAccount:
		refutations := make(chan []walletstate.Event)
		go func() { refutations <- w.refuteSale(ctx, w.findNewestSale()) }()
		read := w.readAccount(ctx)
		w.endTask(append([]walletstate.Event{read}, <-refutations...)...)
	case walletstate.TaskProveAccount:
		w.endTask(w.proveAccount(ctx, task))
	case walletstate.TaskSearchAmount:
		search := w.searchRequest(ctx, task.Request, task.IsStrict)
		search.Task = task.ID
		w.endTask(search)
	default:
		if settlement := w.runPaymentTask(ctx, task); task.IsReported && w.config.OnSettle != nil && settlement.Result.Status != payment.StatusPending {
			w.config.OnSettle(settlement)
		}
	}
}

func (w *Wallet) runPaymentTask(ctx context.Context, task *walletstate.Task) Settlement {
	settlement := Settlement{Payment: task.Signed}
	result := &settlement.Result
	if err := w.log.Sync(); err != nil { // The payment is durable before it leaves the process.
		// The record can still have reached the disk, and the next process would then submit it.
		result.PaymentID = w.computeID(&task.Signed)
		settlement.Err = &OutcomeUnknownError{PaymentID: result.PaymentID, Cause: err}
		w.endTask(walletstate.WriteFailed{})
	} else {
		*result, settlement.Err = w.sendTask(ctx, task)
	}
	ended := walletstate.PaymentTaskEnded{
		Task: task.ID, Status: result.Status, IsVerified: result.Evidence != EvidenceTrust, Epoch: result.Epoch,
		VoidStatus: result.voidStatus, Reason: result.Reason, IsForgotten: errors.Is(settlement.Err, errForgotten), IsDeclined: result.isDeclined,
	}
	if refused, isRefused := errors.AsType[*RefusedError](settlement.Err); isRefused {
		ended.IsUnfunded = refused.Code == "insufficient_funds"
	}
	if result.Status.IsPaid() {
		ended.PaidAtMillis = cmp.Or(result.PaidAt, time.Now()).UnixMilli()
	}
	w.endTask(ended)
	return settlement
}

func (w *Wallet) sendTask(ctx context.Context, task *walletstate.Task) (Result, error) {
	c := w.config.Client
	if task.GracePeriod > 0 {
		graceContext, cancel := context.WithTimeout(ctx, task.GracePeriod)
		defer cancel()
		observation := c.newObservation(&task.Signed.Payment, subjectPayment)
		observation.endsAt = claimUnreachable | claimForgotten
		if result, err := observation.runUntilOutcome(graceContext, ExpectAnySale()); result.Evidence != "" || task.Kind == walletstate.TaskObserve || observation.isExhausted() {
			return result, err
		}
	}
	if task.ChecksAmount {
		return w.submitAfterSearch(ctx, *task)
	}
	var s *submission
	var signerError error
	switch task.Kind {
	case walletstate.TaskObserve:
		s = c.newObservation(&task.Signed.Payment, subjectPayment)
		s.endsAt = claimPending
	case walletstate.TaskObserveVoid:
		s = c.newObservation(&task.Signed.Payment, subjectVoid)
	case walletstate.TaskCancel:
		s = c.newSubmission(&task.Signed)
		s.void, signerError = w.signVoid(&task.Signed)
	default:
		if s = c.newSubmission(&task.Signed); task.IsExpired {
			s.expiryVoid, signerError = w.signVoid(&task.Signed)
		}
	}
	if signerError != nil {
		return s.result, &OutcomeUnknownError{PaymentID: s.id, Cause: fmt.Errorf("its void is not signed: %w", signerError)}
	}
	if s.endsAt |= claimForgotten; task.Call == 0 && task.Kind != walletstate.TaskSubmit {
		s.endsAt |= claimUnreachable
	}
	s.onGap = func() { w.endTask(walletstate.GapClaimed{Task: task.ID}) }
	if recordType, _ := task.Signed.Payee.ParseKeyRecord(); recordType != 0 && task.Kind == walletstate.TaskSubmit {
		s.endsAt |= claimDenied
	}
	result, err := s.runUntilOutcome(ctx, ExpectAnySale())
	if result.Status == payment.StatusPending && s.isDenied() {
		return w.cancelKeyRecord(ctx, *task)
	} else if result.Status == payment.StatusPending {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		result.isForgotten, result.isDeclined = errors.Is(err, errForgotten) && s.countClaims(claimPending) == 0, s.decline != nil
	}
	return result, err
}

// cancelKeyRecord ends a denied payment, which no void without a proof can end, and which would block later ones until its expiry.
// After a false denial, the caller can repeat the call.
func (w *Wallet) cancelKeyRecord(ctx context.Context, task walletstate.Task) (Result, error) {
	task.Kind, task.ChecksAmount = walletstate.TaskCancel, false
	result, err := w.sendTask(ctx, &task)
	if refused, isRefused := errors.AsType[*RefusedError](err); isRefused {
		refused.Code = codeKeyRecordDenied
	}
	return result, err
}

func (w *Wallet) signVoid(target *payment.Signed) (*payment.Void, error) {
	void, err := payment.SignVoid(w.config.Key, w.config.Client.config.Network.GetID(), target)
	return &void, err
}

func (w *Wallet) computeID(signed *payment.Signed) payment.ID {
	return signed.ComputeID(w.config.Client.config.Network.GetID())
}
