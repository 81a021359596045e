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

	"voltra.dev/voltra/payment"
)

const (
	// foreignCheckPeriod is how long purchases make that query after any sign of another file, such as a conflict.
	// It is twice the default lifetime of a request. See also walletState.hasSkippedCoin.
	foreignCheckPeriod = 10 * time.Minute
	// disputedProofTimeout, plus three round trips, limits an archive's first answer, and the proof of a payment that two gateways deny.
	disputedProofTimeout = 500 * time.Millisecond
)

// saleAnswers counts the gateways that list a payment of a request by the wallet's account, and those that list none.
type saleAnswers struct {
	claimCount, denialCount int
	isReachable             bool          // a gateway has answered, if only with a client error such as 429
	roundTrip               time.Duration // of the second answer, or else of the first
}

// adoptForeignPayment records a final payment of the purchase that another wallet file has made with
// the same key. It returns an error if two gateways report one and none proves it.
func (w *Wallet) adoptForeignPayment(ctx context.Context, current *purchase, isOnline bool) error {
	w.mutex.Lock()
	// Sign must work without a connection. A Send cannot become final without one, so it waits.
	needsAnswer := w.state.hasSkippedCoin && !current.isHandOver
	isDue := needsAnswer || isOnline && (w.state.hasSkippedCoin || time.Since(w.state.skipTime) < foreignCheckPeriod)
	searchesArchives := w.state.hasSkippedCoin
	w.mutex.Unlock()
	if !isDue || current.request.Reference == (payment.Reference{}) {
		return nil
	}
	answers := w.querySale(ctx, current.request, maxAccountAge)
	for ; needsAnswer && !answers.isReachable; answers = w.querySale(ctx, current.request, earlierTimeout) {
		if sleepFor(ctx, pollInterval); w.lifetime.Err() != nil {
			return ErrWalletClosed
		} else if ctx.Err() != nil {
			return fmt.Errorf("no payment was signed, because no gateway answered whether another wallet file has paid the request: %w", ctx.Err())
		}
	}
	if !answers.isReachable {
		return nil
	}
	found := w.proveForeignPayment(ctx, current.request, answers, searchesArchives)
	if found == nil && answers.claimCount > 1 {
		return fmt.Errorf("no payment was signed: %w: %d gateways report that this account has paid the request", ErrUnproven, answers.claimCount)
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

// proveForeignPayment returns a verified payment of request by the wallet's account, or nil.
func (w *Wallet) proveForeignPayment(ctx context.Context, request payment.Request, answers saleAnswers, searchesArchives bool) *ReceivedPayment {
	c, timeout := w.config.Client, accountTimeout
	if answers.claimCount == 0 || answers.denialCount > 1 {
		timeout = min(timeout, disputedProofTimeout+3*answers.roundTrip)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, accountTimeout, errNoAnswer)
	defer cancel()
	var found atomic.Pointer[ReceivedPayment]
	acceptPayment := func(received ReceivedPayment) {
		if received.Payment.Payer == w.config.Key.GetAddress() {
			found.Store(&received)
			cancel()
		}
	}
	var group sync.WaitGroup
	if searchesArchives {
		c.mutex.Lock()
		gateways := c.terminal.GetBestGateways(maxQueryGatewayCount)
		c.mutex.Unlock()
		for _, gateway := range gateways {
			group.Go(func() {
				if received, isFound := w.findArchivedPayment(ctx, c.config.Gateways[gateway], request, timeout); isFound {
					acceptPayment(received)
				}
			})
		}
	}
	if answers.claimCount > 0 {
		watchContext, endWatch := context.WithTimeout(ctx, timeout)
		defer endWatch()
		_ = c.WatchPayments(watchContext, ExpectRequest(request), acceptPayment) // found tells the result.
	}
	group.Wait()
	return found.Load()
}

// querySale collects answers until two agree.
func (w *Wallet) querySale(ctx context.Context, request payment.Request, timeout time.Duration) (answers saleAnswers) {
	c, startTime := w.config.Client, time.Now()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for answer := range queryGateways(ctx, c, func(gateway string) (payment.SaleResponse, error) {
		return fetchJSON[payment.SaleResponse](ctx, c, fmt.Sprintf("%s/v1/sales/%s/%s?amount=%d", gateway, request.Payee, request.Reference, request.Amount))
	}) {
		failure, hasStatus := errors.AsType[*statusError](answer.err)
		answers.isReachable = answers.isReachable || answer.err == nil || hasStatus && failure.Status < http.StatusInternalServerError
		if answer.err != nil {
			continue
		}
		if answers.claimCount+answers.denialCount < 2 {
			answers.roundTrip = time.Since(startTime)
		}
		if slices.ContainsFunc(answer.value.Payments, func(claim payment.SalePayment) bool { return claim.Payer == w.config.Key.GetAddress() }) {
			answers.claimCount++
		} else {
			answers.denialCount++
		}
		if max(answers.claimCount, answers.denialCount) == 2 {
			break
		}
	}
	return answers
}
