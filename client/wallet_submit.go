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

// maxLedgerLagSeconds is how long after an expiry a void or a rival is assumed able to spend the coin.
// By R11, an earlier checkpoint's time judges the expiry, and no clock does.
const maxLedgerLagSeconds = 60

// startedSubmission is a submission that the wallet has counted and must end.
type startedSubmission struct {
	entry                 *walletEntry
	record                walletlog.Record // a copy, to be read without the mutex
	isNew, isCancellation bool
}

// beginSubmission requires the mutex, and a wallet that is not closed. It continues a cancellation by the payer.
func (w *Wallet) beginSubmission(entry *walletEntry) startedSubmission {
	w.submissions.Add(1)
	entry.submissionCount++
	entry.activeCount++
	delete(w.idle, entry)
	entry.isCancelled = entry.IsCancelledByPayer
	return startedSubmission{entry: entry, record: entry.Record, isCancellation: entry.isCancelled}
}

// beginCancellation is beginSubmission for the void of a pending payment.
func (w *Wallet) beginCancellation(entry *walletEntry) startedSubmission {
	w.recordAbandoned(entry)
	entry.wasCancelledUnexpired = entry.wasCancelledUnexpired || !isExpired(entry.Signed.ExpiresAt)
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

// recordDecline keeps other purchases from submitting a payment. After one gateway's unconfirmed decline,
// Resume and a repetition of its request still submit it. It requires the mutex.
func (w *Wallet) recordDecline(entry *walletEntry, isConfirmed bool) {
	if isConfirmed {
		w.recordAbandoned(entry)
	} else if entry.State == walletlog.StatePending && !entry.IsDeclined {
		entry.IsDeclined = true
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
	if recorded, isRecorded := w.getRecordedSettlement(&started.record); isRecorded {
		settlement = recorded // Validators forget a payment long before the wallet does.
	} else if err := w.log.Sync(); err != nil { // The payment is durable before it leaves the process.
		// The record can still have reached the disk, and the next process would then submit it.
		settlement.Err = &OutcomeUnknownError{PaymentID: settlement.Result.PaymentID, Cause: err}
	} else if started.isCancellation {
		settlement.Result, settlement.Err = c.CancelWithKey(ctx, &entry.Signed, w.config.Key)
	} else {
		s := c.newSubmission(&entry.Signed)
		s.onDeclined = func(isConfirmed bool) {
			w.mutex.Lock()
			w.recordDecline(entry, isConfirmed)
			w.mutex.Unlock()
			_ = w.log.Sync() // The next Send reports the failure.
		}
		settlement.Result, settlement.Err = s.runUntilOutcome(ctx, ExpectAnySale())
	}
	isExpiryDoubtful := started.record.State == walletlog.StatePending && !started.record.IsFiller && w.doubtsExpiry(ctx, &entry.Signed, settlement.Result)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if entry.State == walletlog.StatePending {
		w.settleEntry(entry, settlement.Result, settlement.Err, isExpiryDoubtful)
	} else if settlement.Result.Gateway != "" && !started.record.IsVerified {
		w.settleSale(entry, settlement.Result)
	} else if recorded, isRecorded := w.getRecordedSettlement(&entry.Record); isRecorded {
		settlement = recorded // A concurrent submission has the outcome.
	}
	w.endSubmission(entry)
	return settlement
}

// doubtsExpiry reports whether result claims a recent expiry of signed, and no later confirmed account answer shows its coin as unspent.
func (w *Wallet) doubtsExpiry(ctx context.Context, signed *payment.Signed, result Result) bool {
	c := w.config.Client
	isClaimed := result.Status == payment.StatusRefused && result.Reason != payment.ReasonConflict && result.Evidence != EvidenceTrust
	if !isClaimed || signed.ExpiresAt > uint64(w.getLatestTime().Unix()) || signed.ExpiresAt+maxLedgerLagSeconds <= c.checks.getExpiryCutoff() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, 2*maxAccountAge)
	defer cancel()
	sleepFor(ctx, maxAccountAge)
	answer, _ := c.queryAccount(ctx, accountQuery{address: signed.Payer, ignoresBalance: true}) // A failure confirms nothing.
	return !answer.isConfirmed || answer.NextSequence > signed.Sequence
}

// getRecordedSettlement returns false unless record holds an outcome whose evidence this client accepts.
func (w *Wallet) getRecordedSettlement(record *walletlog.Record) (Settlement, bool) {
	config := &w.config.Client.config
	if record.State != walletlog.StateFinal && record.State != walletlog.StateRefused || !record.IsVerified && !config.TrustGateways {
		return Settlement{}, false
	}
	result := Result{PaymentID: record.Signed.ComputeID(config.Network.GetID()), Status: payment.StatusFinal, Epoch: record.Epoch, Evidence: EvidenceWallet}
	if !record.IsVerified {
		result.Evidence = EvidenceTrust
	}
	var err error
	if record.State == walletlog.StateRefused {
		result.Status, result.Reason, err = payment.StatusRefused, record.Reason, &RefusedError{PaymentID: result.PaymentID, Reason: record.Reason}
	}
	return Settlement{Payment: record.Signed, Result: result, Err: err}, true
}

// recordOutcome ignores a failure of the log: the next process verifies the outcome again, and the
// next Send reports the failure. The caller holds the mutex.
func (w *Wallet) recordOutcome(entry *walletEntry, result Result) {
	entry.Epoch, entry.Reason, entry.IsVerified = result.Epoch, result.Reason, result.Evidence != EvidenceTrust
	if result.Status == payment.StatusFinal {
		_ = w.recordState(entry, walletlog.StateFinal)
	} else {
		entry.Reason = w.inferReason(entry, result.Reason)
		_ = w.recordState(entry, walletlog.StateRefused)
	}
}

// getLatestTime returns the later of the device's clock and the gateways'.
func (w *Wallet) getLatestTime() time.Time {
	if gatewayTime, _ := w.config.Client.checks.getGatewayTime(); gatewayTime.After(time.Now()) {
		return gatewayTime
	}
	return time.Now()
}

// inferReason replaces a gateway's unproven reason for a verified refusal. By R6, a refusal before the
// expiry is a conflict, so the coin is spent. After the expiry, only the account can tell.
func (w *Wallet) inferReason(entry *walletEntry, claimed payment.Reason) payment.Reason {
	now := w.getLatestTime()
	if claimed != payment.ReasonConflict || w.state.isFillerBehindGap(entry) {
		now = now.Add(maxClockOffset)
	}
	if entry.Signed.ExpiresAt > uint64(now.Unix()) || w.state.isConfirmedSpent(entry) && claimed == payment.ReasonConflict {
		return payment.ReasonConflict
	}
	return payment.ReasonExpired
}

// settleSale records the outcome of a payment that is not pending, if it is still the unverified payment of its request.
func (w *Wallet) settleSale(entry *walletEntry, result Result) {
	if current, _ := w.findSale(entry.getSaleKey()); current != nil && current.Signed == entry.Signed && !current.IsVerified && current.State != walletlog.StatePending {
		w.recordOutcome(current, result)
		entry.State, w.isSequenceOld = current.State, true // Each read of the index returns another entry.
	}
}

// settleEntry records the result of a submission of a pending payment. The caller holds the mutex.
func (w *Wallet) settleEntry(entry *walletEntry, result Result, err error, isExpiryDoubtful bool) {
	if result.Status == payment.StatusFinal {
		w.recordOutcome(entry, result)
		return
	}
	w.isSequenceOld, entry.lastFailure = true, errors.Unwrap(err)
	s, nextSequence := w.state, entry.Signed.Sequence+1
	if errors.Is(err, errForgotten) && entry.HandedOverAtMillis != 0 && isExpired(entry.Signed.ExpiresAt) && s.isConfirmedSpent(entry) {
		_ = w.recordState(entry, walletlog.StateDiscarded) // Otherwise a wallet that only signs would fill up.
		return
	}
	isRefused := result.Status == payment.StatusRefused
	if isRefused {
		w.recordOutcome(entry, result)
	}
	// Unless the wallet's own void has spent the coin, another file's payment can have.
	if isRefused && (entry.Reason == payment.ReasonConflict && !entry.IsAbandoned || s.isSpentByAnyClaim(entry)) {
		s.skipTime = time.Now()
	}
	mayBeSpent := result.Reason == payment.ReasonConflict || isRefused && (isExpiryDoubtful || entry.wasCancelledUnexpired || !entry.IsFiller && entry.Signed.ExpiresAt > uint64(w.getLatestTime().Unix()))
	switch {
	case isRefused && entry.Reason == payment.ReasonConflict:
		s.conflictCount = max(s.conflictCount, nextSequence)
		w.storeFirstUnspent()
	case mayBeSpent && !s.isBehindWideGap(entry) && !s.isFillerBehindGap(entry):
		// The reason is one gateway's claim. After a filler the coin is spent, whether or not the claim is true.
		w.signFillers(nextSequence, uint64(w.getLatestTime().Add(DefaultLifetime).Unix()))
	case entry.conflictCount == s.conflictCount: // A wrong clock can have raised it.
		s.conflictCount, s.cursor = 0, 0
	}
	// A filler with the same expiry would be refused again.
	if isRefused && entry.IsFiller {
		w.fillGaps(entry.Signed.ExpiresAt)
	} else if isRefused {
		w.fillGaps(0)
	}
}

// fillGaps spends each free coin below an unexpired pending payment on a filler: a payment of one
// minor unit to the account itself. Without it, that payment could not become final (R5). It ignores
// payments that expire by the Unix time cutoff. The caller holds the mutex.
func (w *Wallet) fillGaps(cutoff uint64) {
	cutoff = max(cutoff, w.config.Client.checks.getExpiryCutoff())
	var last, expiresAt uint64
	for sequence, entry := range w.state.pending {
		if !entry.IsFiller && entry.Signed.ExpiresAt > cutoff && !w.state.isBehindWideGap(entry) {
			last, expiresAt = max(last, sequence), max(expiresAt, entry.Signed.ExpiresAt)
		}
	}
	w.signFillers(last, expiresAt)
}

// signFillers spends the free coins below the sequence number end. It requires the mutex.
func (w *Wallet) signFillers(end, expiresAt uint64) {
	for !w.isClosed && w.state.findFreeSequence() < end {
		started, err := w.signFiller(w.state.findFreeSequence(), expiresAt)
		if err != nil {
			return // The next Send reports the same error.
		}
		go w.runSubmission(w.lifetime, started)
	}
}

// discardUnusedFiller reports whether entry is a filler whose coin is spent or that has expired behind a gap, and drops it. It requires the mutex.
func (w *Wallet) discardUnusedFiller(entry *walletEntry) bool {
	isUnnecessary := entry.IsFiller && w.state.isConfirmedSpent(entry) ||
		w.state.isFillerBehindGap(entry) && entry.Signed.ExpiresAt <= w.config.Client.checks.getExpiryCutoff()
	if isUnnecessary && !w.isClosed {
		if w.state.isConfirmedSpent(entry) {
			w.state.skipTime = time.Now() // Another file's payment can have spent the coin.
		}
		_ = w.recordState(entry, walletlog.StateDiscarded) // The next Sync reports the failure.
	}
	return isUnnecessary
}

// resumeFillers drops the idle fillers whose coins are spent, submits the others, and adds missing ones. It requires the mutex.
func (w *Wallet) resumeFillers() {
	for entry := range w.idle {
		if entry.IsFiller && !w.isClosed && !w.discardUnusedFiller(entry) && !w.state.isFillerBehindGap(entry) {
			go w.runSubmission(w.lifetime, w.beginSubmission(entry))
		}
	}
	// Pending payments lie above the first free coin only if they outnumber the unspent coins below it.
	if s := w.state; uint64(len(s.pending)) > s.findFreeSequence()-s.getFirstUnspent() {
		w.fillGaps(0)
	}
}

// listFillers returns a channel for each running filler, which closes at its outcome. It requires the mutex.
func (w *Wallet) listFillers() (settlements []<-chan struct{}) {
	for _, entry := range w.state.pending {
		if entry.IsFiller && entry.activeCount > 0 && entry.Signed.Sequence >= w.state.getFirstUnspent() && !w.state.isSpent(entry) && !w.state.isFillerBehindGap(entry) {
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
		if w.config.OnSettle != nil && !started.entry.IsFiller && settlement.Result.Status != payment.StatusPending {
			w.config.OnSettle(settlement)
		}
	})
	return done
}
