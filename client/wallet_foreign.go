package client

// The ledger does not compare references. So a wallet whose coins another file has spent asks the
// gateways whether that file has paid a request, before it signs a payment of its own.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/payment"
)

const (
	// foreignCheckPeriod is how long purchases make that query after any sign of another file, such as a conflict.
	// It is twice the default lifetime of a request. See also walletState.hasSkippedCoin.
	foreignCheckPeriod = 10 * time.Minute
	// disputedProofTimeout, plus three round trips, limits an archive's first answer, and the proof of a payment that two gateways deny.
	disputedProofTimeout = 500 * time.Millisecond
	// A search repeats a failed request after searchRetryDelay. A gateway that has not answered as an archive gets maxFirstRetryCount repetitions.
	searchRetryDelay   = 100 * time.Millisecond
	maxFirstRetryCount = 2
)

// saleAnswers holds the gateways that list a payment of a request by the wallet's account, and counts those that list none.
type saleAnswers struct {
	claimants     map[string]bool // by base URL
	denialCount   int
	isAnswered    bool          // by a gateway, if only with a permanent error such as 404
	isRateLimited bool          // by a gateway
	roundTrip     time.Duration // of the second answer, or else of the first
}

// adoptForeignPayment records a final payment of the purchase that another wallet file has made with
// the same key. It returns an error if two gateways report one and none proves it.
func (w *Wallet) adoptForeignPayment(ctx context.Context, current *purchase, isOnline bool) error {
	w.mutex.Lock()
	hasSkippedCoin, isSuspected := w.state.hasSkippedCoin, time.Since(w.state.skipTime) < foreignCheckPeriod || len(w.state.unverified) > 0
	w.mutex.Unlock()
	// Sign must work without a connection. A Send cannot become final without one, so it waits.
	needsAnswer := hasSkippedCoin && !current.isHandOver
	isDue := needsAnswer || isOnline && (hasSkippedCoin || isSuspected)
	if !isDue || current.request.Reference == (payment.Reference{}) {
		return nil
	}
	answers := w.querySale(ctx, current.request, maxAccountAge)
	for ; !answers.isAnswered && (needsAnswer || hasSkippedCoin && answers.isRateLimited); answers = w.querySale(ctx, current.request, earlierTimeout) {
		if sleepFor(ctx, pollInterval); w.lifetime.Err() != nil {
			return ErrWalletClosed
		} else if ctx.Err() != nil {
			return fmt.Errorf("no payment was signed, because no gateway answered whether another wallet file has paid the request: %w", ctx.Err())
		}
	}
	if !answers.isAnswered {
		return nil
	}
	found := w.proveForeignPayment(ctx, current.request, answers, hasSkippedCoin)
	if found == nil && len(answers.claimants) > 1 {
		return fmt.Errorf("no payment was signed: %w: %d gateways report that this account has paid the request", ErrUnproven, len(answers.claimants))
	} else if found == nil {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if existing, err := w.findExisting(current); existing != nil || err != nil {
		return err
	}
	entry := &walletEntry{}
	entry.Signed, _ = w.config.Key.Sign(w.config.Client.config.Network.GetID(), found.Payment) // The same fields give the same payment.
	w.recordOutcome(entry, found.Result)
	return nil
}

// proveForeignPayment returns a verified payment of request by the wallet's account, or nil. It adds the archives that list one to answers.claimants.
func (w *Wallet) proveForeignPayment(ctx context.Context, request payment.Request, answers saleAnswers, hasSkippedCoin bool) *ReceivedPayment {
	c, timeout, isClaimed := w.config.Client, accountTimeout, len(answers.claimants) > 0
	if !isClaimed || answers.denialCount > 1 {
		timeout = min(timeout, disputedProofTimeout+3*answers.roundTrip)
	}
	searchTimeout := accountTimeout
	if !hasSkippedCoin { // There is probably no other file, so a faulty gateway gets less time to delay the purchase.
		searchTimeout = min(searchTimeout, timeout+disputedProofTimeout)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	searchContext, endSearch := context.WithTimeoutCause(ctx, searchTimeout, errNoAnswer)
	defer endSearch()
	var found atomic.Pointer[ReceivedPayment]
	acceptPayment := func(received ReceivedPayment) {
		if received.Payment.Payer == w.config.Key.GetAddress() {
			found.Store(&received)
			cancel()
		}
	}
	c.mutex.Lock()
	indexes := c.terminal.GetBestGateways(maxQueryGatewayCount)
	c.mutex.Unlock()
	var group sync.WaitGroup
	var mutex sync.Mutex // guards answers.claimants
	for _, index := range indexes {
		group.Go(func() {
			gateway := c.config.Gateways[index]
			fields := w.findArchivedPayment(searchContext, gateway, request, timeout)
			if fields == nil {
				return
			}
			mutex.Lock()
			answers.claimants[gateway] = true
			mutex.Unlock()
			id := fields.ComputeID(c.config.Network.GetID())
			receiptContext, endWait := context.WithTimeout(ctx, searchTimeout) // A slow search must not shorten it.
			defer endWait()
			if proof, err := c.awaitReceipt(receiptContext, gateway, id); err == nil {
				acceptPayment(ReceivedPayment{Result{PaymentID: id, Status: payment.StatusFinal, Epoch: proof.Epoch, Evidence: EvidenceReceipt, Gateway: gateway}, *fields})
			}
		})
	}
	if isClaimed {
		watchContext, endWatch := context.WithTimeout(ctx, timeout)
		defer endWatch()
		_ = c.WatchPayments(watchContext, ExpectRequest(request), acceptPayment) // found tells the result.
	}
	group.Wait()
	return found.Load()
}

// querySale collects answers until two agree. After a transient error it asks a further gateway, and also repeats the request.
func (w *Wallet) querySale(ctx context.Context, request payment.Request, timeout time.Duration) saleAnswers {
	c, startTime, answers := w.config.Client, time.Now(), saleAnswers{claimants: map[string]bool{}}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var mutex sync.Mutex // guards answers
	askGateway := func(gateway string) error {
		response, err := fetchJSON[payment.SaleResponse](ctx, c, fmt.Sprintf("%s/v1/sales/%s/%s?amount=%d", gateway, request.Payee, request.Reference, request.Amount))
		mutex.Lock()
		defer mutex.Unlock()
		answers.isAnswered = answers.isAnswered || !isTransientError(err)
		answers.isRateLimited = answers.isRateLimited || getErrorStatus(err) == http.StatusTooManyRequests
		if err != nil {
			return err
		}
		if len(answers.claimants)+answers.denialCount < 2 {
			answers.roundTrip = time.Since(startTime)
		}
		if slices.ContainsFunc(response.Payments, func(claim payment.SalePayment) bool { return claim.Payer == w.config.Key.GetAddress() }) {
			answers.claimants[gateway] = true
		} else {
			answers.denialCount++
		}
		if max(len(answers.claimants), answers.denialCount) == 2 {
			cancel()
		}
		return nil
	}
	var retries sync.WaitGroup
	for answer := range queryGateways(ctx, c, func(gateway string) (string, error) { return gateway, askGateway(gateway) }) {
		retries.Go(func() {
			_ = retryTransientError(ctx, maxFirstRetryCount, answer.err, func() error { return askGateway(answer.value) })
		})
	}
	retries.Wait()
	return answers
}

// retryTransientError calls request up to maxCount times while the latest error, at first err, is transient and ctx has not ended.
func retryTransientError(ctx context.Context, maxCount int, err error, request func() error) error {
	for count := 0; count < maxCount && isTransientError(err); count++ {
		if sleepFor(ctx, searchRetryDelay); ctx.Err() != nil {
			break
		}
		err = request()
	}
	return err
}

// isTransientError is true for every error except an HTTP status 4xx other than 408 and 429.
func isTransientError(err error) bool {
	status := getErrorStatus(err)
	return err != nil && (status/100 != 4 || status == http.StatusRequestTimeout || status == http.StatusTooManyRequests)
}

// getErrorStatus returns the HTTP status of err, or 0.
func getErrorStatus(err error) int {
	if failure, hasStatus := errors.AsType[*statusError](err); hasStatus {
		return failure.Status
	} else if failure, hasStatus := errors.AsType[*statement.ResponseError](err); hasStatus {
		return failure.Problem.Status
	}
	return 0
}
