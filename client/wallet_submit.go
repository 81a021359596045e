package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"voltra.dev/voltra/internal/walletlog"
	"voltra.dev/voltra/payment"
)

// maxFillerCount is the widest gap that the wallet fills. The payments behind a wider one expire.
const maxFillerCount = 1024

// settleExpiredTimeout limits the delay of Sign when no gateway answers.
const settleExpiredTimeout = 2 * time.Second

// startedSubmission is a submission that the wallet has counted and must end.
type startedSubmission struct {
	entry          *walletEntry
	record         walletlog.Record // a copy, to be read without the mutex
	isNew, wasSent bool
}

// beginSubmission requires the mutex, and a wallet that is not closed.
func (w *Wallet) beginSubmission(entry *walletEntry) startedSubmission {
	w.submissions.Add(1)
	entry.submissionCount++
	entry.activeCount++
	delete(w.idle, entry)
	return startedSubmission{entry: entry, record: entry.Record, wasSent: entry.submissionCount > 1 || entry.State == walletlog.StateFinal}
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

	entry := started.entry
	settlement := Settlement{Payment: entry.Signed}
	if record := &started.record; record.State == walletlog.StateFinal && record.IsVerified {
		// Validators forget a payment long before the wallet does.
		id := entry.Signed.ComputeID(w.config.Client.config.Network.GetID())
		settlement.Result = Result{PaymentID: id, Status: payment.StatusFinal, Epoch: record.Epoch, Evidence: EvidenceWallet}
	} else if err := w.log.Sync(); err != nil { // The payment is durable before it leaves the process.
		// The record can still have reached the disk, and the next process would then submit it.
		settlement.Result.PaymentID = entry.Signed.ComputeID(w.config.Client.config.Network.GetID())
		settlement.Err = &OutcomeUnknownError{PaymentID: settlement.Result.PaymentID, Cause: err}
	} else {
		settlement.Result, settlement.Err = w.config.Client.submitPayment(ctx, &entry.Signed, ExpectAnySale(), started.wasSent)
	}
	w.mutex.Lock()
	settlement.Err = w.settleEntry(entry, settlement.Result, settlement.Err)
	w.endSubmission(entry)
	w.mutex.Unlock()
	if _, isDeclined := errors.AsType[*DeclinedError](settlement.Err); isDeclined {
		// Unless the decline is durable, the next process submits a payment that the caller saw fail.
		if err := w.log.Sync(); err != nil {
			settlement.Err = &OutcomeUnknownError{PaymentID: settlement.Result.PaymentID, Cause: err}
		}
	}
	return settlement
}

// settleEntry records the result of a submission and returns the error for the caller. A verified
// outcome stands even if the log fails: the next process verifies it again, and the next Send
// reports the failure. The caller holds the mutex.
func (w *Wallet) settleEntry(entry *walletEntry, result Result, err error) error {
	_, isDeclined := errors.AsType[*DeclinedError](err)
	if isDeclined && entry.submissionCount > 1 { // A concurrent submission may have been admitted.
		err, isDeclined = &OutcomeUnknownError{PaymentID: result.PaymentID, Cause: errors.New(err.Error())}, false
	}
	if entry.State != walletlog.StatePending {
		return err
	}
	entry.Epoch, entry.Reason, entry.IsVerified = result.Epoch, result.Reason, result.Evidence != "" && result.Evidence != EvidenceTrust
	if result.Status == payment.StatusFinal {
		_ = w.recordState(entry, walletlog.StateFinal)
		return nil
	}
	w.isSequenceOld = true
	// The reason has no evidence. If it is false, the next payment fails and resets conflictCount.
	if result.Reason == payment.ReasonConflict {
		w.state.conflictCount = max(w.state.conflictCount, entry.Signed.Sequence+1)
	} else {
		w.state.conflictCount, w.state.cursor = 0, 0
	}
	switch {
	case result.Status == payment.StatusRefused:
		_ = w.recordState(entry, walletlog.StateRefused)
	case isDeclined:
		_ = w.recordState(entry, walletlog.StateDeclined)
	default:
		return err
	}
	if !entry.isFiller {
		w.fillGaps()
	}
	return err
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
		started, err := w.signPayment(payment.Payment{Payee: w.config.Key.GetAddress(), Amount: 1})
		if err != nil {
			return // The next Send reports the same error.
		}
		started.entry.isFiller = true
		go w.runSubmission(w.lifetime, started)
	}
}

// resubmitIdle starts a background submission of each pending payment that has none.
func (w *Wallet) resubmitIdle() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed {
		return
	}
	for entry := range w.idle {
		// A payment of a spent coin blocks nothing. It gets one more submission to learn its outcome.
		if entry.Signed.Sequence < w.state.getFirstUnspent() && entry.submissionCount > 2 {
			delete(w.idle, entry)
			continue
		}
		started := w.beginSubmission(entry)
		w.submissions.Go(func() { w.runReportedSubmission(w.lifetime, started) })
	}
}

// settleExpired submits each expired pending payment whose coin is unspent, because only a verified
// refusal frees that coin. It waits for the outcomes, and for the fillers that they cause, for at most
// settleExpiredTimeout and half of the time until the deadline of ctx.
func (w *Wallet) settleExpired(ctx context.Context) {
	timeout := settleExpiredTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()

	var group sync.WaitGroup
	now, hasExpired := uint64(time.Now().Unix()), false
	w.mutex.Lock()
	for entry := range w.idle {
		if w.isClosed || entry.Signed.ExpiresAt > now || entry.Signed.Sequence < w.state.getFirstUnspent() {
			continue
		}
		started := w.beginSubmission(entry)
		hasExpired = true
		group.Add(1)
		w.submissions.Go(func() {
			defer group.Done()
			w.runReportedSubmission(ctx, started)
		})
	}
	w.mutex.Unlock()
	if !hasExpired {
		return
	}
	group.Wait()

	var fillerSettlements []<-chan struct{}
	w.mutex.Lock()
	for _, entry := range w.state.pending {
		if entry.isFiller && entry.activeCount > 0 {
			fillerSettlements = append(fillerSettlements, entry.settled)
		}
	}
	w.mutex.Unlock()
	for _, settled := range fillerSettlements {
		select {
		case <-settled:
		case <-ctx.Done():
		}
	}
}

// runReportedSubmission passes an irrevocable outcome to OnSettle, unless the payment is a filler.
func (w *Wallet) runReportedSubmission(ctx context.Context, started startedSubmission) {
	settlement := w.runSubmission(ctx, started)
	if w.config.OnSettle != nil && !started.entry.isFiller && settlement.Result.Status != payment.StatusPending {
		w.config.OnSettle(settlement)
	}
}
