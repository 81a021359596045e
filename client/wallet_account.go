package client

// An account answer has no proof. The wallet moves to another coin than its own records imply only
// on a confirmed answer or after a probe, and each confirmed answer replaces the previous one.

import (
	"context"
	"errors"
	"time"

	"voltra.dev/voltra/payment"
)

const (
	// accountTimeout limits an account query if the wallet can continue without the answer.
	accountTimeout = 2 * time.Second
	// maxAccountAge is the time after which every gateway reflects a final payment.
	maxAccountAge = time.Second
)

// refreshSequence asks the gateways for the next sequence number if isSequenceOld is set or an earlier query has failed. Without
// a connection it fails only if the wallet has never known that number, or if ctx ends. Without mayProbe, a doubtful higher number is an error.
func (w *Wallet) refreshSequence(ctx context.Context, mayProbe bool) (isOnline, isEmpty bool, err error) {
	startTime := time.Now()
	select {
	case w.refreshSlot <- struct{}{}:
		defer func() { <-w.refreshSlot }()
	case <-ctx.Done():
		return false, false, ctx.Err()
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isRetryDue := !w.queryRetryTime.IsZero() && startTime.After(w.queryRetryTime)
	if !w.isSequenceOld && !isRetryDue || w.isClosed {
		return !w.isOffline, false, nil
	}
	w.isSequenceOld, w.queryRetryTime = false, time.Time{} // An outcome during the query sets isSequenceOld again.
	answer, err := w.fetchCurrentAccount(ctx)
	failure, hasStatus := errors.AsType[*statusError](err)
	w.isOffline = err != nil && (!hasStatus || !failure.showsConnection())
	if err != nil && w.isSequenceKnown && ctx.Err() == nil && !errors.Is(err, ErrWrongNetwork) {
		w.queryRetryTime = time.Now().Add(pollInterval) // Concurrent purchases and a series share the failure.
		return !w.isOffline, false, nil
	}
	if err == nil {
		err = w.verifyAndAdoptAccount(ctx, answer, mayProbe)
	}
	isEmpty = err == nil && answer.Account == payment.Account{} && w.state.spentCount == 0
	w.isSequenceOld = w.isSequenceOld || err != nil || isEmpty
	return err == nil, isEmpty, err
}

// fetchCurrentAccount repeats the query after maxAccountAge if the answer lacks a coin that can have
// been spent within that time. It releases the mutex while it waits.
func (w *Wallet) fetchCurrentAccount(ctx context.Context) (accountAnswer, error) {
	s := w.state
	query := accountQuery{address: w.config.Key.GetAddress(), ignoresBalance: true}
	if len(s.pending) == 0 && s.getFirstUnspent() == s.spentCount {
		query.expectedSequence = s.spentCount
	}
	knownCount, claimedCount := max(s.spentCount, s.conflictCount), s.reportedCount
	timeout := w.config.Client.config.Timeout
	if w.isSequenceKnown {
		timeout = accountTimeout
	}
	w.mutex.Unlock()
	defer w.mutex.Lock()
	for isRetry := false; ; isRetry = true {
		retryTime := time.Now().Add(maxAccountAge)
		queryContext, cancel := context.WithTimeout(ctx, timeout)
		answer, err := w.config.Client.queryAccount(queryContext, query)
		if cancel(); err != nil || isRetry || max(answer.NextSequence, knownCount) >= claimedCount {
			return answer, err
		}
		select {
		case <-time.After(time.Until(retryTime)):
		case <-ctx.Done():
		}
	}
}

// adoptAccount requires the mutex.
func (w *Wallet) adoptAccount(answer accountAnswer) error {
	if w.isClosed {
		return ErrWalletClosed
	}
	s, expectedSequence := w.state, w.state.findFreeSequence()
	switch {
	case answer.isConfirmed:
		s.confirmedCount = answer.NextSequence
	case !w.isSequenceKnown:
	default:
		s.unconfirmedCount = answer.NextSequence
		return nil
	}
	if answer.NextSequence > expectedSequence {
		s.skipTime, s.hasSkippedCoin = time.Now(), true
	}
	s.reportedCount, s.unconfirmedCount, s.cursor, w.isSequenceKnown = answer.NextSequence, 0, 0, true
	// One gateway's answer must not move the stored count beyond the wallet's own payments.
	if answer.NextSequence <= expectedSequence || answer.isConfirmed && len(w.config.Client.config.Gateways) > 1 {
		w.storeFirstUnspent()
	}
	return nil
}

// storeFirstUnspent keeps the present assumption for a purchase without a connection. It requires the mutex.
func (w *Wallet) storeFirstUnspent() {
	w.state.reportedCount = w.state.getFirstUnspent()
	_ = w.log.SetReportedCount(w.state.reportedCount) // The next record or Sync reports the failure.
}

// awaitAccount reports whether any gateway knows the wallet's account, now or after maxAccountAge, and no two deny it.
func (w *Wallet) awaitAccount(ctx context.Context) bool {
	c := w.config.Client
	ctx, cancel := context.WithTimeout(ctx, maxAccountAge+2*pollInterval)
	defer cancel()
	for isDenied := false; ; {
		roundContext, endRound := context.WithTimeout(ctx, maxAccountAge)
		_, err := awaitFirstValue(queryGateways(roundContext, c, func(gateway string) (payment.Account, error) {
			account, err := c.fetchAccount(roundContext, gateway, w.config.Key.GetAddress())
			if err == nil && account == (payment.Account{}) {
				err = errors.New("the account is empty")
			}
			return account, err
		}))
		if err == nil {
			if answer, _ := c.queryAccount(roundContext, accountQuery{address: w.config.Key.GetAddress()}); answer.isConfirmed {
				isDenied = answer.Account == payment.Account{}
			}
		}
		if endRound(); err == nil && !isDenied {
			return true
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return false
		}
	}
}
