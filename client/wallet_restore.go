package client

// After a restore of the network, another file can spend the coins of lost payments, so that the account shows no difference.
// The ledger then refuses those payments. A restore loses the newest one first, so each account read also asks for its outcome.

import (
	"cmp"
	"context"
	"time"

	"voltra.dev/voltra/internal/walletstate"
	"voltra.dev/voltra/payment"
)

// compareSale returns the latest record of request. It first compares a paid one with the ledger, which a restore can have rolled back.
func (w *Wallet) compareSale(ctx context.Context, request payment.Request) (walletstate.Record, error) {
	record, _, err := w.lockAndFindSale(request)
	if err != nil || !record.IsVerifiedAsPaid() {
		return record, err
	}
	if _, _, err = w.runCall(ctx, func(id walletstate.CallID) (walletstate.Event, error) {
		return walletstate.StartComparison{Call: id, Record: record}, nil
	}); err != nil {
		return record, err
	}
	w.awaitRefutations(ctx)
	w.mutex.Lock()
	isDue := w.machine.MayHaveRespentCoins() && w.lifetime.Err() == nil
	if isDue {
		w.running.Add(1)
		defer w.running.Done()
	}
	w.mutex.Unlock()
	if isDue && w.refuteSale(ctx, record, nil) {
		w.endTask(walletstate.SaleRefuted{Record: record})
	}
	record, _, err = w.lockAndFindSale(request)
	return record, err
}

// runAccountRead reports the account together with any refusal of the newest sale. Once that outcome is confirmed as forgotten,
// the other gateways get twice the elapsed time, and at least queryHedgeDelay. Only compareSale waits for a later refusal.
func (w *Wallet) runAccountRead(ctx context.Context) {
	record, startTime, ended := w.findNewestSale(), time.Now(), make(chan struct{})
	w.mutex.Lock()
	earlierEnded := w.refutationsEnded
	w.refutationsEnded = ended
	w.mutex.Unlock()
	defer close(ended)
	refusals := make(chan bool, 1)
	waitContext, endWait := context.WithCancel(context.Background())
	go func() {
		defer endWait()
		refusals <- w.refuteSale(ctx, record, func() { time.AfterFunc(max(queryHedgeDelay, 2*time.Since(startTime)), endWait) })
	}()
	events := []walletstate.Event{w.readAccount(ctx)}
	<-waitContext.Done()
	isLate := len(refusals) == 0
	if isLate {
		w.endTask(events...)
		events = nil
	}
	if <-refusals {
		events = append(events, walletstate.SaleRefuted{Record: record, IsLate: isLate})
	}
	w.endTask(events...)
	if earlierEnded != nil {
		<-earlierEnded
	}
}

func (w *Wallet) awaitRefutations(ctx context.Context) {
	w.mutex.Lock()
	ended := w.refutationsEnded
	w.mutex.Unlock()
	if ended != nil {
		select {
		case <-ended:
		case <-ctx.Done():
		}
	}
}

// findNewestSale returns the zero Record if the wallet holds no paid one in memory.
func (w *Wallet) findNewestSale() (newest walletstate.Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for record := range w.machine.IterateSales() {
		if record.IsVerifiedAsPaid() && cmp.Or(cmp.Compare(record.Epoch, newest.Epoch), cmp.Compare(record.Signed.Sequence, newest.Signed.Sequence)) >= 0 {
			newest = record
		}
	}
	return newest
}

// refuteSale asks for the outcome of a paid record, and reports whether that is a verified refusal. onArchiveWait can be nil.
func (w *Wallet) refuteSale(ctx context.Context, record walletstate.Record, onArchiveWait func()) bool {
	if !record.IsVerified || w.config.Client.config.TrustGateways {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, walletstate.QueryTimeout)
	defer cancel()
	observation := w.config.Client.newObservation(&record.Signed.Payment, subjectPayment)
	observation.endsAt, observation.onArchiveWait = claimPending|claimForgotten|claimUnreachable, onArchiveWait
	result, _ := observation.runUntilOutcome(ctx, ExpectAnySale())
	return result.Status == payment.StatusRefused
}
