package client

// Payments become final in the order of their sequence numbers, so a purchase first deals with each
// earlier pending payment that has no running submission:
//
//	sent by the wallet, outcome unknown   is submitted again
//	declined, expired or being cancelled  is cancelled
//	signed for a shop                     is cancelled, unless KeepSigned is set or Sign has no connection
//
// The wallet never submits a payment for a shop, which may have given up on it. A cancellation also
// returns the outcome of a payment that the shop did submit. See journal/wallet.md.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"voltra.dev/voltra/internal/walletlog"
	"voltra.dev/voltra/payment"
)

const (
	// minHandOverAge is the time that a shop has to submit a payment before a purchase cancels it.
	minHandOverAge = time.Second
	// earlierTimeout limits the wait of a purchase for earlier payments, and spentTimeout for those that block nothing.
	earlierTimeout = 3 * time.Second
	spentTimeout   = time.Second
	// earlierCheckInterval separates the checks of a waiting Send for earlier payments without a submission.
	earlierCheckInterval = 500 * time.Millisecond
	// maxSpentLookupCount limits the payments with a spent coin whose outcomes one purchase asks for.
	maxSpentLookupCount = 256
)

// purchase is a call of Send, or of Sign if isHandOver is set.
type purchase struct {
	request    payment.Request
	isHandOver bool
	// replaceable is the payment of the request that was refused or had expired when the call began, or nil.
	replaceable *payment.Signed
}

func (p *purchase) getFields() payment.Payment {
	return payment.Payment{Payee: p.request.Payee, Amount: p.request.Amount, Reference: p.request.Reference, ExpiresAt: p.request.ExpiresAt}
}

// canReplace reports whether the call may sign another payment for the request of entry.
func (p *purchase) canReplace(entry *walletEntry) bool {
	return entry.State == walletlog.StateRefused && !entry.IsCancelledByPayer && (p.isHandOver || p.replaceable != nil && *p.replaceable == entry.Signed)
}

// earlierPayments is what a purchase does with the idle payments.
type earlierPayments struct {
	resubmitted, cancelled []*walletEntry
	kept                   []*walletEntry // signed for a shop, with an unspent coin
	hasSigned              bool           // one is kept, unless one gateway's claim that its coin is spent is true
	isRepeated             bool           // one of them pays the request
}

func isExpired(expiresAt uint64) bool {
	return expiresAt != 0 && expiresAt <= uint64(time.Now().Unix())
}

func getHandOverAge(entry *walletEntry) time.Duration {
	return time.Since(time.UnixMilli(entry.HandedOverAtMillis)).Abs() // The clock can have been set back.
}

func (w *Wallet) newPurchase(request payment.Request, isHandOver bool) (*purchase, error) {
	current := &purchase{request: request, isHandOver: isHandOver}
	fields := current.getFields()
	if err := fields.Validate(); err != nil {
		return nil, err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	entry, err := w.findSale(walletlog.GetSaleKey(&fields))
	if entry != nil && (entry.State == walletlog.StateRefused || isExpired(entry.Signed.ExpiresAt)) {
		current.replaceable = &entry.Signed
	}
	return current, err
}

// findExisting returns the payment that a purchase must use, or nil if it may sign one. It requires the mutex.
func (w *Wallet) findExisting(current *purchase) (*walletEntry, error) {
	entry, err := w.findSale(walletlog.GetSaleKey(new(current.getFields())))
	if entry == nil || current.canReplace(entry) {
		return nil, err
	}
	// Version 1 released the coin of a declined payment, which can still become final.
	if entry.State == walletlog.StateDeclined && w.state.pending[entry.Signed.Sequence] == nil {
		entry.HandedOverAtMillis = walletlog.UnknownHandOverMillis // Another purchase must cancel it instead of submitting it.
		if err := w.recordState(entry, walletlog.StatePending); err != nil {
			return nil, err
		}
		w.idle[entry] = struct{}{}
	}
	return entry, nil
}

// startPayment finds or signs the payment for a purchase, and begins a submission of it.
func (w *Wallet) startPayment(ctx context.Context, current *purchase) (startedSubmission, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var obstacle error // forbids a new payment, but not the submission of an existing one
	var prepared *walletEntry
	for isPrepared := false; ; isPrepared = true {
		entry, err := w.findExisting(current)
		existing := entry
		switch {
		case err != nil:
			return startedSubmission{}, err
		case entry == nil || entry.State == walletlog.StateDeclined:
			existing = nil
		case entry.State != walletlog.StatePending:
			return w.beginSubmission(entry), nil
		}
		if isPrepared && existing == prepared {
			return w.beginPurchase(ctx, current, entry, obstacle)
		}
		// The replacement of a refused payment follows the later payments too, so it needs another preparation.
		earlier := w.classifyIdle(current, existing)
		// A wallet that only signs for shops must also learn which coins are spent, or it would reach maxPendingCount.
		isLookupDue := !current.isHandOver || (w.state.findFreeSequence()-w.state.getFirstUnspent())%maxSpentLookupCount == 0
		w.isSequenceOld = w.isSequenceOld || len(earlier.cancelled) > 0 || earlier.isRepeated || earlier.hasSigned && isLookupDue
		w.mutex.Unlock()
		obstacle, err = w.preparePurchase(ctx, current, existing)
		w.mutex.Lock()
		if prepared = existing; err != nil {
			return startedSubmission{}, err
		}
	}
}

// beginPurchase follows the preparation. entry is nil, pending, or declined with a pending rival. It requires the mutex.
func (w *Wallet) beginPurchase(ctx context.Context, current *purchase, entry *walletEntry, obstacle error) (startedSubmission, error) {
	var record walletlog.Record
	switch {
	case entry != nil && entry.State == walletlog.StateDeclined:
		return startedSubmission{}, w.newBlockedError(w.state.pending[entry.Signed.Sequence], "has the coin of the declined payment of this request")
	case entry != nil && current.isHandOver && (entry.IsCancelledByPayer || entry.IsAbandoned && (!w.state.isSpent(entry) || isExpired(entry.Signed.ExpiresAt))):
		return startedSubmission{}, &OutcomeUnknownError{PaymentID: w.computeID(entry), Cause: errors.New("its cancellation has no outcome yet")}
	case entry != nil:
		return w.beginSubmission(entry), nil
	case obstacle != nil:
		return startedSubmission{}, obstacle
	case ctx.Err() != nil:
		return startedSubmission{}, fmt.Errorf("no payment was signed: %w", ctx.Err())
	case isExpired(current.request.ExpiresAt):
		return startedSubmission{}, w.newExpiryError(current.request.ExpiresAt)
	case current.isHandOver:
		record.HandedOverAtMillis = time.Now().UnixMilli()
	}
	return w.signPayment(current.getFields(), record)
}

func (w *Wallet) newExpiryError(expiresAt uint64) error {
	return fmt.Errorf("the request expired at %s, and the clock of this device shows %s%s",
		payment.FormatTime(expiresAt), payment.FormatTime(uint64(time.Now().Unix())), w.config.Client.checks.describeClock())
}

// preparePurchase reads the account and settles the earlier payments. existing is the pending payment of the request, or nil.
func (w *Wallet) preparePurchase(ctx context.Context, current *purchase, existing *walletEntry) (obstacle, err error) {
	isOnline, isEmpty, err := w.refreshSequence(ctx, true)
	if err == nil && existing == nil && !current.isHandOver && w.proveKeptPayments(ctx, current) {
		isOnline, isEmpty, err = w.refreshSequence(ctx, true)
	}
	switch {
	case err != nil && existing != nil:
		return nil, &OutcomeUnknownError{PaymentID: w.computeID(existing), Cause: err}
	case err != nil:
		return nil, fmt.Errorf("no payment was signed, because the sequence number is unavailable: %w", err)
	case existing == nil && isExpired(current.request.ExpiresAt):
		return w.newExpiryError(current.request.ExpiresAt), nil
	case existing == nil && isEmpty && !w.awaitAccount(ctx):
		// The ledger cannot refuse a payment of such a payer before its expiry.
		return &DeclinedError{Code: "insufficient_funds", Detail: fmt.Sprintf("account %s has never been funded", w.config.Key.GetAddress())}, nil
	case current.isHandOver && !isOnline:
		w.discardUnusedFillers()
		return nil, nil // The shop has a connection, and earlier shops have probably submitted their payments.
	}
	obstacle = w.settleEarlier(ctx, current, existing)
	if obstacle == nil && existing == nil {
		obstacle = w.adoptForeignPayment(ctx, current, isOnline)
	}
	return obstacle, nil
}

// proveKeptPayments reports whether it has verified the last kept payment as final, which it tries if gateways disagree
// about that coin. It uses a lookup, because a submission could charge the sale, and a failed probe would block the series.
func (w *Wallet) proveKeptPayments(ctx context.Context, current *purchase) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	kept := w.classifyIdle(current, nil).kept
	if len(kept) == 0 {
		return false
	}
	last := slices.MaxFunc(kept, compareSequences)
	if !w.state.isSpentByAnyClaim(last) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, minHandOverAge+earlierTimeout)
	defer cancel()
	w.mutex.Unlock()
	result, err := w.config.Client.LookUp(ctx, w.computeID(last))
	w.mutex.Lock()
	if err != nil || w.isClosed {
		return false
	}
	if last.State == walletlog.StatePending {
		w.recordOutcome(last, result)
		w.startBackgroundSubmission(w.beginSubmission(last), 0, earlierTimeout) // It only passes the recorded outcome to OnSettle.
	}
	w.isSequenceOld = true
	return true
}

// classifyIdle requires the mutex.
func (w *Wallet) classifyIdle(current *purchase, existing *walletEntry) (earlier earlierPayments) {
	if len(w.idle) == 0 {
		return earlier
	}
	lookupCount, cutoff := 0, w.config.Client.checks.getExpiryCutoff()
	if _, isKnown := w.config.Client.checks.getGatewayTime(); !isKnown {
		cutoff = 0 // A cancellation is stored, so the device's clock alone must not cause one.
	}
	for entry := range w.idle {
		isSpent, isHandedOver, hasExpired := w.state.isSpent(entry), entry.HandedOverAtMillis != 0, entry.Signed.ExpiresAt <= cutoff
		isUnusable := entry.IsAbandoned || hasExpired
		isForgotten := entry.submissionCount > maxSpentSubmissionCount && errors.Is(entry.lastFailure, errForgotten)
		switch {
		case entry == existing:
			// Sign must not return a payment that the shop has had refused.
			if earlier.isRepeated = true; current.isHandOver && (isSpent || isUnusable) {
				earlier.cancelled = append(earlier.cancelled, entry)
			}
		case entry.IsFiller || w.state.isBehindWideGap(entry) || existing != nil && entry.Signed.Sequence > existing.Signed.Sequence:
		case isSpent && (lookupCount == maxSpentLookupCount || isForgotten && (!isHandedOver || !hasExpired)):
		case isHandedOver && !isUnusable && w.config.KeepSigned:
			if earlier.hasSigned = earlier.hasSigned || !isSpent; !w.state.isClaimedSpent(entry) {
				earlier.kept = append(earlier.kept, entry)
			}
		default:
			if isSpent {
				lookupCount++
			}
			if isHandedOver || entry.IsAbandoned || entry.IsDeclined || hasExpired && !isSpent {
				earlier.cancelled = append(earlier.cancelled, entry)
			} else {
				earlier.resubmitted = append(earlier.resubmitted, entry)
			}
		}
	}
	return earlier
}

// settleEarlier starts the submissions and cancellations that a purchase needs, and waits for the
// cancellations. It returns a *DeclinedError if a new payment could not become final.
func (w *Wallet) settleEarlier(purchaseContext context.Context, current *purchase, existing *walletEntry) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed {
		return ErrWalletClosed
	}
	w.resumeFillers()
	earlier := w.classifyIdle(current, existing)
	var awaited, lookups []<-chan struct{}
	for entry := range w.idle {
		if !entry.IsFiller && w.state.isSpentByAnyClaim(entry) {
			w.state.unverified[entry] = struct{}{}
		}
	}
	for _, entry := range earlier.resubmitted {
		w.state.unverified[entry] = struct{}{} // The latest account answer can be old.
		done := w.startBackgroundSubmission(w.beginSubmission(entry), 0, w.config.Client.config.Timeout)
		if current.isHandOver && w.state.isSpent(entry) { // A process can end right after Sign.
			lookups = append(lookups, done)
		} else if current.isHandOver {
			awaited = append(awaited, done)
		}
	}
	for _, entry := range earlier.cancelled {
		if started := w.beginCancellation(entry); w.state.isSpent(entry) {
			lookups = append(lookups, w.startBackgroundSubmission(started, 0, w.config.Client.config.Timeout))
		} else {
			w.cancellations[entry] = w.startBackgroundSubmission(started, max(minHandOverAge-getHandOverAge(entry), 0), earlierTimeout)
		}
	}
	for _, done := range w.cancellations {
		awaited = append(awaited, done)
	}
	if len(awaited)+len(lookups)+len(earlier.kept) == 0 && !current.isHandOver {
		return nil
	}
	ctx, cancel := context.WithTimeout(purchaseContext, minHandOverAge+earlierTimeout)
	defer cancel()
	lookupContext, cancelLookups := context.WithTimeout(ctx, spentTimeout)
	defer cancelLookups()
	w.awaitAll(lookupContext, lookups)
	w.awaitAll(ctx, awaited)
	if current.isHandOver {
		w.awaitAll(ctx, w.listFillers())
		if filler := w.findBlockingFiller(); filler != nil && ctx.Err() != nil {
			return w.newBlockedError(filler, "is a payment to the account itself that has no outcome yet")
		}
	} else if len(earlier.kept) > 0 {
		return w.newBlockedError(earlier.kept[0], "is signed for a shop that has not submitted it"+w.config.Client.checks.describeClock())
	}
	w.probeForgottenCoins(purchaseContext)
	for _, entry := range w.state.pending {
		if entry.isCancelled && w.state.isSpent(entry) {
			w.state.skipTime = time.Now() // Another file's payment can have spent the coin.
		} else if entry.isCancelled && !w.state.isBehindWideGap(entry) {
			return w.newBlockedError(entry, fmt.Sprintf("is not cancelled yet: %v", entry.lastFailure))
		}
	}
	return nil
}

// runPurchase runs the submission of a Send. Meanwhile it settles earlier payments again if their submissions end without an outcome.
func (w *Wallet) runPurchase(ctx context.Context, current *purchase, started startedSubmission) Settlement {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(earlierCheckInterval, func() {
		for ; ctx.Err() == nil; sleepFor(ctx, earlierCheckInterval) {
			if w.isBehindIdlePayment(started.entry) {
				_ = w.settleEarlier(ctx, current, started.entry) // The submission reports that the payment waits.
			}
		}
	}).Stop()
	return w.runSubmission(ctx, started)
}

// isBehindIdlePayment reports whether entry waits for a payment that neither a submission nor a shop will settle.
func (w *Wallet) isBehindIdlePayment(entry *walletEntry) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for earlier := range w.idle {
		if earlier.Signed.Sequence < entry.Signed.Sequence && !w.state.isConfirmedSpent(earlier) && (earlier.HandedOverAtMillis == 0 || earlier.IsAbandoned) {
			return true
		}
	}
	return false
}

func (w *Wallet) newBlockedError(entry *walletEntry, cause string) error {
	return &DeclinedError{Code: codeEarlierPending, Detail: fmt.Sprintf("payment %s with sequence number %d %s", w.computeID(entry), entry.Signed.Sequence, cause)}
}

// awaitAll releases the mutex while it waits.
func (w *Wallet) awaitAll(ctx context.Context, channels []<-chan struct{}) {
	w.mutex.Unlock()
	defer w.mutex.Lock()
	for _, done := range channels {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}
