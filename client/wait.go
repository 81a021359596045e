package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"voltra.dev/voltra/internal/failover"
	"voltra.dev/voltra/payment"
)

// maxUnmatchedCount leaves capacity for the received payments among those that a request lists as known.
const maxUnmatchedCount = payment.MaxKnownPayments - payment.MaxSalePayments

// forgedProofDelay limits the rate at which all waits check the invalid attestations of one gateway.
const forgedProofDelay = 100 * time.Millisecond

const codeOverloaded, codeNotReady = "overloaded", "not_ready"

// ErrNoPayment means that no payment of a sale was verified in time. That proves nothing: one can be final all the same.
var ErrNoPayment = errors.New("no payment of the sale was verified in time")

var errUnindexedSale = errors.New("client: this call requires a sale with an amount and a reference that are not zero")

// ReceivedPayment is a final payment with the payee and the reference of a sale. Batches do not keep whole signatures, so it has none.
// The Sequence of a ranged payment is its MinSequence, because only a receipt proves the coin.
type ReceivedPayment struct {
	Result
	Payment payment.Payment
	// IsOneOfSeveral means that its gateway has listed another payment of the sale with it. That claim has no proof.
	IsOneOfSeveral bool
}

// PartialPaymentList holds verified payments of a sale. Nothing proves that there is no further one.
type PartialPaymentList []ReceivedPayment

// waitRejection is an answer with HTTP 429.
type waitRejection struct {
	receivedAt time.Time
	retryAfter time.Duration
}

// saleWait is one call of WaitForPayments or WatchPayments.
type saleWait struct {
	saleReader
	initialCollector failover.Collector
	proofs           proofLease
	changed          chan struct{} // capacity 1
	awaitedCount     int

	mutex               sync.Mutex
	received, unmatched []ReceivedPayment // only appended to
	idleGateways        []int
	cause               error
	polls               failover.PollSchedule
	firstReportTime     time.Time
}

// WaitForPayments returns as soon as a payment with the payee, the amount and the reference of the sale is verified as final, whoever
// has submitted it. The list also has any others of the same answer, but a gateway can leave some out: use WatchPayments to
// learn of a second payment. The wait can start minutes after the payment. If ctx ends first, the error matches ErrNoPayment.
func (c *Client) WaitForPayments(ctx context.Context, sale Sale) (PartialPaymentList, error) {
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	return c.runWait(ctx, sale, 1, func(ReceivedPayment) {})
}

// WatchPayments calls onPayment, on the caller's goroutine, once for each verified final payment of the sale. It runs
// until ctx ends, without Config.Timeout, or up to payment.MaxSalePayments. The error matches ErrNoPayment if there was none.
func (c *Client) WatchPayments(ctx context.Context, sale Sale, onPayment func(ReceivedPayment)) error {
	_, err := c.runWait(ctx, sale, payment.MaxSalePayments, onPayment)
	return err
}

// runWait runs until it has awaitedCount payments or ctx ends.
func (c *Client) runWait(ctx context.Context, sale Sale, awaitedCount int, onPayment func(ReceivedPayment)) ([]ReceivedPayment, error) {
	if !sale.isIndexed() {
		return nil, errUnindexedSale
	} else if sale.needsStart {
		return nil, ErrSaleNotBegun
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.lifetime, cancel)()
	w := c.startWait(ctx, sale, awaitedCount)
	var received, unmatched []ReceivedPayment
	var cause error
	for hasEnded := false; !hasEnded && len(received) < awaitedCount; {
		select {
		case <-w.changed:
		case <-ctx.Done():
			hasEnded = true
		}
		receivedCount, unmatchedCount := len(received), len(unmatched)
		w.mutex.Lock()
		received, unmatched, cause = slices.Clip(w.received), w.unmatched, w.cause
		w.mutex.Unlock()
		for ; unmatchedCount < len(unmatched) && c.config.OnUnmatched != nil; unmatchedCount++ {
			c.config.OnUnmatched(unmatched[unmatchedCount])
		}
		for _, added := range received[receivedCount:] {
			onPayment(added)
		}
	}
	if c.wasWaitEmpty.Store(len(received) == 0); len(received) > 0 {
		return received, nil
	}
	return nil, c.newNoPaymentError(cause, unmatched)
}

func (c *Client) newNoPaymentError(cause error, unmatched []ReceivedPayment) error {
	err := ErrNoPayment
	if cause != nil {
		err = fmt.Errorf("%w: %w", err, cause)
	}
	for _, other := range unmatched {
		remark := "is final"
		if other.IsRepeatVerified {
			remark = describeEarlierPayment(other.PaidAt)
		}
		err = fmt.Errorf("%w; a payment of %s with its reference %s", err, payment.FormatAmount(other.Payment.Amount), remark)
	}
	return fmt.Errorf("%w%s", err, c.checks.describeClock())
}

// startWait asks for attestations right after each report, until one gateway has been the first to deliver some.
func (c *Client) startWait(ctx context.Context, sale Sale, awaitedCount int) *saleWait {
	c.mutex.Lock()
	gateways, collector := c.terminal.GetBestGateways(maxQueryGatewayCount), c.collector
	proofDelay := c.terminal.ChooseProofDelay(&collector)
	c.mutex.Unlock()
	if collector.IsKnown {
		gateways = slices.Insert(slices.DeleteFunc(gateways, func(gateway int) bool { return gateway == collector.Gateway }), 0, collector.Gateway)
	}
	if c.config.TrustGateways {
		proofDelay = 0
	}
	count := min(collector.ChooseFanout(), len(gateways))
	if c.wasWaitEmpty.Load() { // A wait can end before it replaces a silent gateway, so the next one draws its last gateway.
		drawn := count - 1 + rand.IntN(len(gateways)-count+1)
		gateways[count-1], gateways[drawn] = gateways[drawn], gateways[count-1]
	}
	w := &saleWait{
		saleReader: saleReader{c, sale, time.Now()}, initialCollector: collector, changed: make(chan struct{}, 1), awaitedCount: awaitedCount, idleGateways: slices.Clone(gateways[count:]),
	}
	for rank, gateway := range gateways[:count] {
		step := proofDelay
		if !collector.IsKnown && rank < failover.WaitFanout {
			step = min(step, time.Millisecond)
		}
		w.startPolling(ctx, gateway, rank, time.Duration(rank)*step)
	}
	return w
}

// startPolling runs pollGateways, after a turn if gateway has just answered 429. The ranks get their turns in order.
func (w *saleWait) startPolling(ctx context.Context, gateway, rank int, delay time.Duration) {
	var turnTime time.Time
	stored, _ := w.client.waitRejections.Load(gateway)
	if latest, _ := stored.(waitRejection); time.Since(latest.receivedAt) < latest.retryAfter {
		if delay, turnTime = 0, w.polls.ReserveTurn(time.Now(), true, latest.retryAfter); rank > 0 {
			gateway = w.replaceGateway(gateway)
		}
	}
	go func() {
		sleepFor(ctx, time.Until(turnTime))
		w.pollGateways(ctx, gateway, rank, delay)
	}()
}

// pollGateways keeps one request open until ctx ends or the wait is complete. It changes the gateway after a failure and, unless rank is 0, after each slice.
// Rank 0 also stays after status 429. Only running gateways send that, so all requests would otherwise end at silent ones.
func (w *saleWait) pollGateways(ctx context.Context, gateway, rank int, delay time.Duration) {
	// The first failure costs no time. Later, gateways that answer at once and uselessly cause no busy loop.
	for minInterval := time.Duration(0); ctx.Err() == nil && !w.isComplete(); {
		startTime := time.Now()
		hasProgress, err := w.askGateway(ctx, gateway, delay)
		if hasProgress || ctx.Err() != nil {
			continue
		}
		previous := gateway
		failure, hasStatus := errors.AsType[*statusError](err)
		isOverloaded := hasStatus && failure.Code == codeOverloaded
		if w.recordFailure(gateway, err); err != nil && !isOverloaded || rank > 0 {
			if gateway = w.replaceGateway(gateway); hasStatus && gateway == previous {
				minInterval = max(minInterval, min(failure.retryAfter, failover.WaitSlice))
			}
		}
		if isOverloaded || hasStatus && failure.Code == codeNotReady {
			var retryAfter time.Duration
			if isOverloaded {
				retryAfter = min(failure.retryAfter, failover.WaitSlice)
				w.client.waitRejections.Store(previous, waitRejection{time.Now(), retryAfter})
				delay = 0 // A report would only add a request.
			}
			sleepFor(ctx, time.Until(w.polls.ReserveTurn(time.Now(), isOverloaded, retryAfter)))
		}
		sleepFor(ctx, minInterval-time.Since(startTime))
		minInterval = pollInterval
	}
}

// recordFailure keeps the most informative error of the wait. err can be nil.
func (w *saleWait) recordFailure(gateway int, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err != nil && (w.cause == nil || rankCause(err) >= rankCause(w.cause)) {
		w.cause = fmt.Errorf("gateway %s: %w", w.client.config.Gateways[gateway], err)
	}
}

// replaceGateway returns the gateway that has been idle for longest.
func (w *saleWait) replaceGateway(previous int) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.idleGateways = append(w.idleGateways, previous)
	next := w.idleGateways[0]
	w.idleGateways = w.idleGateways[1:]
	return next
}

// askGateway reports whether the gateway has named payments that were not known before, and all of them are verified now.
// It asks for attestations at once if delay is 0, and otherwise that long after a report.
func (w *saleWait) askGateway(ctx context.Context, gateway int, delay time.Duration) (hasProgress bool, err error) {
	leaseContext := ctx
	if knownCount := w.countKnown(); delay == 0 {
		var releaseLease func()
		leaseContext, releaseLease = w.proofs.acquireLease(ctx, w.client)
		defer releaseLease()
		if w.countKnown() > knownCount {
			return true, nil
		}
	}
	requestContext, cancel := w.client.link.limitRequest(leaseContext, failover.WaitSliceTimeout)
	defer cancel()
	reported, err := w.fetchPayments(requestContext, w.client.config.Gateways[gateway], w.buildQuery(delay == 0))
	if len(reported) == 0 {
		return false, err
	}
	if delay > 0 {
		w.recordReport()
		if sleepFor(ctx, delay); len(w.listUnverified(reported)) == 0 {
			return true, nil
		}
		return w.askGateway(ctx, gateway, 0)
	}
	defer w.signalChange()
	for _, claim := range w.listUnverified(reported) {
		claim.IsOneOfSeveral = slices.ContainsFunc(reported, func(other reportedPayment) bool {
			return other.PaymentID != claim.PaymentID && w.sale.acceptsAmount(other.Payment.Amount)
		})
		if err := w.verifyPacedClaim(requestContext, &claim); err != nil {
			return false, err
		}
		paysSale := w.client.checkPaidWithTime(requestContext, w.sale, &claim.Payment, &claim.Result) == nil
		if err := w.addPayment(gateway, &claim.ReceivedPayment, paysSale); err != nil {
			return false, err
		} else if paysSale && claim.Evidence != EvidenceReceipt {
			cancel() // No request for a further claim may delay the result, unless the payments are so old that each needs one.
		}
	}
	return true, nil
}

func (w *saleWait) recordReport() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.firstReportTime = cmp.Or(w.firstReportTime, time.Now())
}

// recordFirstProof requires the mutex.
func (w *saleWait) recordFirstProof(gateway int) {
	now := time.Now()
	w.client.mutex.Lock()
	defer w.client.mutex.Unlock()
	w.client.collector.RecordProof(w.initialCollector, gateway, now.Sub(cmp.Or(w.firstReportTime, now)))
}

// buildQuery asks only for the newest payment before the start of the sale, because a reused request can have any number.
func (w *saleWait) buildQuery(asksForProof bool) saleQuery {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	query := saleQuery{asksForProof: asksForProof, hasOtherAmounts: true, wait: failover.WaitSlice, limit: payment.MaxSalePayments}
	if len(w.unmatched) >= payment.MaxSalePayments { // Further ones could hide a payment of the sale.
		query.selectAmounts(w.sale)
	}
	for _, known := range slices.Concat(w.received, w.unmatched) {
		query.knownIDs = append(query.knownIDs, known.PaymentID.String())
	}
	if start := w.sale.start; start != nil && slices.ContainsFunc(w.unmatched, func(other ReceivedPayment) bool { return other.IsRepeat }) {
		query.minEpoch = start.getFirstEpoch()
	} else if start != nil {
		query.limit = 1
	}
	return query
}

func (w *saleWait) isComplete() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.received) >= w.awaitedCount
}

func (w *saleWait) countKnown() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.received) + len(w.unmatched)
}

// isKnown requires the mutex.
func (w *saleWait) isKnown(id payment.ID) bool {
	hasID := func(known ReceivedPayment) bool { return known.PaymentID == id }
	return slices.ContainsFunc(w.received, hasID) || slices.ContainsFunc(w.unmatched, hasID)
}

func (w *saleWait) listUnverified(reported []reportedPayment) []reportedPayment {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(reported), func(claim reportedPayment) bool { return w.isKnown(claim.PaymentID) })
}

func (w *saleWait) addPayment(gateway int, added *ReceivedPayment, paysSale bool) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	list, limit := &w.unmatched, maxUnmatchedCount
	if paysSale {
		list, limit = &w.received, payment.MaxSalePayments
	}
	switch {
	case w.isKnown(added.PaymentID):
		return nil
	case len(*list) == limit:
		return fmt.Errorf("the sale has over %d such payments", limit)
	case len(w.received)+len(w.unmatched) == 0:
		w.recordFirstProof(gateway)
	}
	*list = append(*list, *added)
	return nil
}

func (w *saleWait) signalChange() {
	select {
	case w.changed <- struct{}{}:
	default:
	}
}
