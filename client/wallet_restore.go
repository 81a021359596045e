package client

// After a restore of the network, another file can spend the coins of lost payments, so that the account shows no difference.
// The ledger then refuses those payments. A restore loses the newest one first, so each account read also asks for its outcome.

import (
	"cmp"
	"context"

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
	w.mutex.Lock()
	isDue := w.machine.MayHaveRespentCoins() && w.lifetime.Err() == nil
	if isDue {
		w.running.Add(1)
		defer w.running.Done()
	}
	w.mutex.Unlock()
	if isDue {
		w.endTask(w.refuteSale(ctx, record)...)
	}
	record, _, err = w.lockAndFindSale(request)
	return record, err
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

// refuteSale asks for the outcome of a paid record, and returns a walletstate.SaleRefuted after a verified refusal.
func (w *Wallet) refuteSale(ctx context.Context, record walletstate.Record) []walletstate.Event {
	if !record.IsVerified || w.config.Client.config.TrustGateways {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, walletstate.QueryTimeout)
	defer cancel()
	if result, _ := w.sendTask(ctx, &walletstate.Task{Kind: walletstate.TaskObserve, Signed: record.Signed}); result.Status != payment.StatusRefused {
		return nil
	}
	return []walletstate.Event{walletstate.SaleRefuted{Record: record}}
}
