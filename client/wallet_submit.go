package client

import (
	"context"
	"errors"
	"time"

	"voltra.dev/voltra/internal/walletlog"
	"voltra.dev/voltra/payment"
)

// maxFillerCount is the widest gap that the wallet fills. The payments behind a wider one expire.
const maxFillerCount = 1024

// maxSpentSubmissionCount limits the automatic submissions that only learn the outcome of a spent coin.
const maxSpentSubmissionCount = 2

// startedSubmission is a submission that the wallet has counted and must end.
type startedSubmission struct {
	entry                 *walletEntry
	record                walletlog.Record // a copy, to be read without the mutex
	isNew, isCancellation bool
}

// beginSubmission requires the mutex, and a wallet that is not closed.
func (w *Wallet) beginSubmission(entry *walletEntry) startedSubmission {
	w.submissions.Add(1)
	entry.submissionCount++
	entry.activeCount++
	delete(w.idle, entry)
	entry.isCancelled = false
	return startedSubmission{entry: entry, record: entry.Record}
}

// beginCancellation is beginSubmission for the void of a pending payment.
func (w *Wallet) beginCancellation(entry *walletEntry) startedSubmission {
	w.recordAbandoned(entry)
	started := w.beginSubmission(entry)
	entry.isCancelled, entry.lastFailure, started.isCancellation = true, errNoAnswer, true
	return started
}

// recordAbandoned keeps later purchases and Resume from submitting a payment. It requires the mutex.
func (w *Wallet) recordAbandoned(entry *walletEntry) {
	if entry.State == walletlog.StatePending && !entry.IsAbandoned {
		entry.IsAbandoned = true
		_ = w.recordState(entry, walletlog.StatePending) // The next Sync reports the failure.
	}
}

// endSubmission requires the mutex.
func (w *Wallet) endSubmission(entry *walletEntry) {
	if entry.activeCount--; entry.activeCount == 0 && entry.State == walletlog.StatePending {
		w.idle[entry] = struct{}{}
	}
}

func (w *Wallet) runSubmission(ctx context.Context, started startedSubmission) Settlement {
	defer w.submissions.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(w.lifetime, cancel)()

	entry, c := started.entry, w.config.Client
	settlement := Settlement{Payment: entry.Signed, Result: Result{PaymentID: w.computeID(entry)}}
	if record := &started.record; record.State == walletlog.StateFinal && record.IsVerified {
		// Validators forget a payment long before the wallet does.
		settlement.Result.Status, settlement.Result.Epoch, settlement.Result.Evidence = payment.StatusFinal, record.Epoch, EvidenceWallet
	} else if err := w.log.Sync(); err != nil { // The payment is durable before it leaves the process.
		// The record can still have reached the disk, and the next process would then submit it.
		settlement.Err = &OutcomeUnknownError{PaymentID: settlement.Result.PaymentID, Cause: err}
	} else if started.isCancellation {
		settlement.Result, settlement.Err = c.CancelWithKey(ctx, &entry.Signed, w.config.Key)
	} else {
		s := c.newSubmission(&entry.Signed)
		s.onDeclined = func() {
			w.mutex.Lock()
			w.recordAbandoned(entry)
			w.mutex.Unlock()
			_ = w.log.Sync() // The next Send reports the failure.
		}
		settlement.Result, settlement.Err = s.runUntilOutcome(ctx, ExpectAnySale())
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if entry.State == walletlog.StatePending {
		w.settleEntry(entry, settlement.Result, settlement.Err)
	} else if settlement.Result.Status != payment.StatusPending && !started.record.IsVerified {
		w.settleSale(entry, settlement.Result)
	}
	w.endSubmission(entry)
	return settlement
}

// recordOutcome ignores a failure of the log: the next process verifies the outcome again, and the
// next Send reports the failure. The caller holds the mutex.
func (w *Wallet) recordOutcome(entry *walletEntry, result Result) {
	entry.Epoch, entry.Reason, entry.IsVerified = result.Epoch, result.Reason, result.Evidence != EvidenceTrust
	if result.Status == payment.StatusFinal {
		_ = w.recordState(entry, walletlog.StateFinal)
	} else {
		_ = w.recordState(entry, walletlog.StateRefused)
	}
}

// settleSale records the outcome of a payment that is not pending, if it is still the unverified payment of its request.
func (w *Wallet) settleSale(entry *walletEntry, result Result) {
	if current, _ := w.findSale(entry.getSaleKey()); current != nil && current.Signed == entry.Signed && !current.IsVerified {
		w.recordOutcome(current, result)
		w.isSequenceOld = true
	}
}

// settleEntry records the result of a submission of a pending payment. The caller holds the mutex.
func (w *Wallet) settleEntry(entry *walletEntry, result Result, err error) {
	if result.Status == payment.StatusFinal {
		w.recordOutcome(entry, result)
		return
	}
	w.isSequenceOld, entry.lastFailure = true, errors.Unwrap(err)
	if errors.Is(err, errForgotten) && entry.HandedOverAtMillis != 0 && isExpired(entry.Signed.ExpiresAt) && entry.Signed.Sequence < w.state.getFirstUnspent() {
		_ = w.recordState(entry, walletlog.StateDiscarded) // Otherwise a wallet that only signs would fill up.
		return
	}
	// The reason has no evidence. If it is false, the next payment that is signed fails and resets conflictCount.
	if result.Reason == payment.ReasonConflict {
		w.state.conflictCount = max(w.state.conflictCount, entry.Signed.Sequence+1)
	} else if entry.conflictCount == w.state.conflictCount {
		w.state.conflictCount, w.state.cursor = 0, 0
	}
	if result.Status == payment.StatusRefused {
		if w.recordOutcome(entry, result); !entry.isFiller {
			w.fillGaps()
		}
	}
}

// fillGaps spends each free coin below an unexpired pending payment on a filler: a payment of one
// minor unit to the account itself. Without it, that payment could not become final (R5). The caller
// holds the mutex.
func (w *Wallet) fillGaps() {
	first, last, now := w.state.findFreeSequence(), uint64(0), uint64(time.Now().Unix())
	for sequence, entry := range w.state.pending {
		if !entry.isFiller && entry.Signed.ExpiresAt > now {
			last = max(last, sequence)
		}
	}
	if w.isClosed || last < first || last-first > uint64(len(w.state.pending)+maxFillerCount) {
		return
	}
	for w.state.findFreeSequence() < last {
		started, err := w.signPayment(payment.Payment{Payee: w.config.Key.GetAddress(), Amount: 1}, false)
		if err != nil {
			return // The next Send reports the same error.
		}
		started.entry.isFiller = true
		go w.runSubmission(w.lifetime, started)
	}
}

// listFillers returns a channel for each running filler, which closes at its outcome. It requires the mutex.
func (w *Wallet) listFillers() (settlements []<-chan struct{}) {
	for _, entry := range w.state.pending {
		if entry.isFiller && entry.activeCount > 0 {
			settlements = append(settlements, entry.settled)
		}
	}
	return settlements
}

// startBackgroundSubmission runs a submission after delay and for at most timeout, and passes its outcome
// to OnSettle. The result is closed at the end. It requires the mutex, and a wallet that is not closed.
func (w *Wallet) startBackgroundSubmission(started startedSubmission, delay, timeout time.Duration) <-chan struct{} {
	done := make(chan struct{})
	w.submissions.Go(func() {
		ctx, cancel := context.WithTimeout(w.lifetime, delay+timeout)
		defer cancel()
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
		settlement := w.runSubmission(ctx, started)
		w.mutex.Lock()
		if w.cancellations[started.entry] == done {
			delete(w.cancellations, started.entry)
		}
		w.mutex.Unlock()
		close(done)
		if w.config.OnSettle != nil && !started.entry.isFiller && settlement.Result.Status != payment.StatusPending {
			w.config.OnSettle(settlement)
		}
	})
	return done
}
