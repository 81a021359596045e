package client

// Payments become final in the order of their sequence numbers, so a purchase first deals with each
// earlier pending payment that has no running submission:
//
//	sent by the wallet, outcome unknown   is submitted again
//	declined, or being cancelled          is cancelled
//	signed for a shop                     is cancelled, unless it is funded and Sign follows Sign within handOverTimeout
//
// The wallet never submits a payment for a shop, which may have given up on it. A cancellation also
// returns the outcome of a payment that the shop did submit. See journal/wallet.md.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"voltra.dev/voltra/internal/walletlog"
	"voltra.dev/voltra/payment"
)

const (
	// handOverTimeout is the longest gap between the calls of Sign for one series of payments.
	handOverTimeout = 5 * time.Second
	// minHandOverAge is the time that a shop has to submit a payment before Send cancels it.
	minHandOverAge = time.Second
	// earlierTimeout limits the wait of a purchase for earlier payments, and spentTimeout for those that block nothing.
	earlierTimeout = 3 * time.Second
	spentTimeout   = time.Second
	// accountTimeout limits an account query if the wallet can continue without the answer.
	accountTimeout = 2 * time.Second
	// maxAccountAge is the time after which every gateway reflects a final payment.
	maxAccountAge = time.Second
)

// purchase is a call of Send, or of Sign if isHandOver is set.
type purchase struct {
	request    payment.Request
	isHandOver bool
}

func (p *purchase) getFields() payment.Payment {
	return payment.Payment{Payee: p.request.Payee, Amount: p.request.Amount, Reference: p.request.Reference, ExpiresAt: p.request.ExpiresAt}
}

// earlierPayments is what a purchase does with the idle payments.
type earlierPayments struct {
	resubmitted, cancelled []*walletEntry
	kept                   []*walletEntry // signed for a shop, with an unspent coin
	isRepeated             bool           // one of them pays the request
}

func isExpired(expiresAt uint64) bool {
	return expiresAt != 0 && expiresAt <= uint64(time.Now().Unix())
}

func getHandOverAge(entry *walletEntry) time.Duration {
	return time.Since(time.UnixMilli(entry.HandedOverAtMillis)).Abs() // The clock can have been set back.
}

// startPayment finds or signs the payment for a purchase, and begins a submission of it.
func (w *Wallet) startPayment(ctx context.Context, current *purchase) (startedSubmission, error) {
	fields := current.getFields()
	if err := fields.Validate(); err != nil {
		return startedSubmission{}, err
	}
	key := walletlog.GetSaleKey(&fields)
	w.mutex.Lock()
	entry, err := w.findSale(key)
	isSettled := entry != nil && entry.State != walletlog.StatePending
	earlier := w.classifyIdle(current, entry)
	w.isSequenceOld = w.isSequenceOld || len(earlier.cancelled) > 0 || earlier.isRepeated
	w.mutex.Unlock()
	if err != nil {
		return startedSubmission{}, err
	}
	var obstacle error // forbids a new payment, but not the submission of an existing one
	if !isSettled {
		if obstacle, err = w.preparePurchase(ctx, current, entry); err != nil {
			return startedSubmission{}, err
		}
	}

	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch entry, err = w.findSale(key); {
	case err != nil:
		return startedSubmission{}, err
	case entry != nil:
		return w.beginSubmission(entry), nil
	case obstacle != nil:
		return startedSubmission{}, obstacle
	case isExpired(fields.ExpiresAt):
		return startedSubmission{}, w.newExpiryError(fields.ExpiresAt)
	}
	return w.signPayment(fields, current.isHandOver)
}

func (w *Wallet) newExpiryError(expiresAt uint64) error {
	return fmt.Errorf("the request expired at %s, and the clock of this device shows %s%s",
		payment.FormatTime(expiresAt), payment.FormatTime(uint64(time.Now().Unix())), w.config.Client.checks.describeClock())
}

// preparePurchase reads the account and settles the earlier payments. existing is the pending payment of the request, or nil.
func (w *Wallet) preparePurchase(ctx context.Context, current *purchase, existing *walletEntry) (obstacle, err error) {
	isOnline, isEmpty, err := w.refreshSequence(ctx)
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
		return nil, nil // The shop has a connection, and earlier shops have probably submitted their payments.
	}
	return w.settleEarlier(ctx, current, existing), nil
}

// classifyIdle requires the mutex.
func (w *Wallet) classifyIdle(current *purchase, existing *walletEntry) (earlier earlierPayments) {
	keepsSigned := w.config.KeepSigned
	for entry := range w.idle {
		keepsSigned = keepsSigned || current.isHandOver && getHandOverAge(entry) < handOverTimeout
	}
	for entry := range w.idle {
		isSpent := entry.Signed.Sequence < w.state.getFirstUnspent()
		isUnusable := entry.IsAbandoned || isExpired(entry.Signed.ExpiresAt)
		isUnfunded := !isSpent && entry.Signed.Amount > w.state.reportedBalance // Its shop may have taken the decline for an outcome.
		switch {
		case entry == existing:
			// Sign must not return a payment that the shop has had refused.
			if earlier.isRepeated = true; current.isHandOver && (isSpent || isUnusable) {
				earlier.cancelled = append(earlier.cancelled, entry)
			}
		case existing != nil && entry.Signed.Sequence > existing.Signed.Sequence:
		case isSpent && entry.submissionCount > maxSpentSubmissionCount:
			delete(w.idle, entry)
		case entry.HandedOverAtMillis == 0 && !entry.IsAbandoned:
			earlier.resubmitted = append(earlier.resubmitted, entry)
		case isUnusable || !keepsSigned || isUnfunded && !w.config.KeepSigned:
			earlier.cancelled = append(earlier.cancelled, entry)
		case !isSpent:
			earlier.kept = append(earlier.kept, entry)
		}
	}
	return earlier
}

// settleEarlier starts the submissions and cancellations that a purchase needs, and waits for the
// cancellations. It returns a *DeclinedError if a new payment could not become final.
func (w *Wallet) settleEarlier(ctx context.Context, current *purchase, existing *walletEntry) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed {
		return ErrWalletClosed
	}
	earlier := w.classifyIdle(current, existing)
	var awaited []<-chan struct{}
	for _, entry := range earlier.resubmitted {
		if done := w.startBackgroundSubmission(w.beginSubmission(entry), 0, w.config.Client.config.Timeout); current.isHandOver {
			awaited = append(awaited, done) // A process can end right after Sign.
		}
	}
	for _, entry := range earlier.cancelled {
		delay, timeout := max(minHandOverAge-getHandOverAge(entry), 0), earlierTimeout
		if entry.Signed.Sequence < w.state.getFirstUnspent() {
			delay, timeout = 0, spentTimeout
		}
		w.cancellations[entry] = w.startBackgroundSubmission(w.beginCancellation(entry), delay, timeout)
	}
	for _, done := range w.cancellations {
		awaited = append(awaited, done)
	}
	if len(awaited) == 0 && len(earlier.kept) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, minHandOverAge+earlierTimeout)
	defer cancel()
	w.awaitAll(ctx, awaited)
	if current.isHandOver {
		w.awaitAll(ctx, w.listFillers())
	} else if len(earlier.kept) > 0 {
		return w.newBlockedError(earlier.kept[0], "is signed for a shop that has not submitted it")
	}
	for _, entry := range w.state.pending {
		if entry.isCancelled && entry.Signed.Sequence >= w.state.getFirstUnspent() {
			return w.newBlockedError(entry, fmt.Sprintf("is not cancelled yet: %v", entry.lastFailure))
		}
	}
	return nil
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

// refreshSequence asks the gateways for the next sequence number if isSequenceOld is set. It fails
// only if the wallet has never known that number, or if ctx ends.
func (w *Wallet) refreshSequence(ctx context.Context) (isOnline, isEmpty bool, err error) {
	select {
	case w.refreshSlot <- struct{}{}:
		defer func() { <-w.refreshSlot }()
	case <-ctx.Done():
		return false, false, ctx.Err()
	}
	w.mutex.Lock()
	isOld, isKnown := w.isSequenceOld && !w.isClosed, w.isSequenceKnown
	w.mutex.Unlock()
	if !isOld {
		return true, false, nil
	}
	queryContext, cancel := ctx, func() {}
	if isKnown {
		queryContext, cancel = context.WithTimeout(ctx, accountTimeout)
	}
	defer cancel()
	account, err := w.config.Client.GetAccount(queryContext, w.config.Key.GetAddress())
	if err != nil && (!isKnown || ctx.Err() != nil || errors.Is(err, ErrWrongNetwork)) {
		return false, false, err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err == nil {
		w.state.reportedCount, w.state.reportedBalance, w.state.cursor, w.isSequenceKnown = account.NextSequence, account.Balance, 0, true
	}
	w.isSequenceOld = err == nil && account == payment.Account{}
	return err == nil, w.isSequenceOld, nil
}

// awaitAccount reports whether any gateway knows the wallet's account, now or after maxAccountAge.
func (w *Wallet) awaitAccount(ctx context.Context) bool {
	c := w.config.Client
	ctx, cancel := context.WithTimeout(ctx, maxAccountAge+2*pollInterval)
	defer cancel()
	for {
		roundContext, endRound := context.WithTimeout(ctx, maxAccountAge)
		_, err := awaitFirstValue(queryGateways(roundContext, c, func(gateway string) (payment.Account, error) {
			account, err := c.fetchAccount(roundContext, gateway, w.config.Key.GetAddress())
			if err == nil && account == (payment.Account{}) {
				err = errors.New("the account is empty")
			}
			return account, err
		}))
		if endRound(); err == nil {
			return true
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return false
		}
	}
}
