package client

import (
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

// confirmationTimeout is how long WaitForPayments waits for a second gateway, which can know a further payment.
// If one has reported such a payment by then, its proof gets failover.WaitSliceTimeout.
const confirmationTimeout = 200 * time.Millisecond

// jitterTimeout is how long it waits for the third gateway. Two honest ones can both lack a payment, after a state sync.
const jitterTimeout = 25 * time.Millisecond

// suspicionPeriod follows a gateway's failure to prove a report. Meanwhile its reports delay no result that two others confirm.
const suspicionPeriod = 10 * time.Minute

// forgedProofDelay limits the rate at which all waits check the invalid attestations of one gateway.
const forgedProofDelay = 100 * time.Millisecond

// ErrNoPayment means that no payment of a sale was verified in time. That proves nothing: one can be final all the same.
var ErrNoPayment = errors.New("no payment of the sale was verified in time")

// ReceivedPayment is a final payment of a sale. Batches do not keep whole signatures, so it has none.
type ReceivedPayment struct {
	Result
	Payment payment.Payment
}

// saleWait is one call of WaitForPayments or WatchPayments.
type saleWait struct {
	client  *Client
	sale    Sale
	changed chan struct{} // capacity 1
	// confirming closes when WaitForPayments has a first report, whose proof then awaits a second gateway.
	confirming chan struct{}

	mutex        sync.Mutex
	received     []ReceivedPayment         // only appended to
	reports      map[int][]reportedPayment // the latest answer of each gateway that was not empty, and its earlier unverified claims, until it fails
	idleGateways []int
	cause        error
}

// WaitForPayments waits until a payment of the sale is final, whoever has submitted it, and returns all that are
// final by then. Each is verified and has the payee, the amount and the reference of the sale. More than one means that
// the sale was paid repeatedly. The wait can start minutes after the payment. If ctx ends first, the error matches ErrNoPayment.
func (c *Client) WaitForPayments(ctx context.Context, sale Sale) ([]ReceivedPayment, error) {
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	return c.runWait(ctx, sale, nil)
}

// WatchPayments calls onPayment, on the caller's goroutine, once for each verified final payment of the sale. It runs
// until ctx ends, without Config.Timeout, or up to payment.MaxSalePayments. The error matches ErrNoPayment if there was none.
func (c *Client) WatchPayments(ctx context.Context, sale Sale, onPayment func(ReceivedPayment)) error {
	_, err := c.runWait(ctx, sale, onPayment)
	return err
}

// runWait runs until ctx ends if onPayment is set, and otherwise until the first result is confirmed.
func (c *Client) runWait(ctx context.Context, sale Sale, onPayment func(ReceivedPayment)) ([]ReceivedPayment, error) {
	if sale.amount == 0 || sale.reference == (payment.Reference{}) {
		return nil, errors.New("client: a wait requires a sale with an amount and a reference that are not zero")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.lifetime, cancel)()
	w := c.startWait(ctx, sale)
	defer func() { c.wasWaitEmpty.Store(len(w.listReceivedIDs()) == 0) }()
	startConfirmation := sync.OnceFunc(func() {
		if onPayment == nil && len(c.config.Gateways) > 1 {
			close(w.confirming)
		}
	})
	if len(c.config.Gateways) < failover.WaitFanout { // The only gateway that does not collect can be the faulty one.
		startConfirmation()
	}
	var jitterTimer, confirmationTimer, proofTimer <-chan time.Time
	for deliveredCount, isOverdue := 0, false; ; {
		select {
		case <-jitterTimer:
			jitterTimer = nil
		case <-confirmationTimer:
			isOverdue = true
		case <-proofTimer:
			for gateway := range c.config.Gateways {
				w.dropUnprovenReport(gateway)
			}
			cancel()
		case <-w.changed:
		case <-ctx.Done():
		}
		hasEnded := ctx.Err() != nil
		w.mutex.Lock()
		received, confirmingCount, cause := slices.Clip(w.received), w.countConfirming(), w.cause
		hasSecondGateway := confirmingCount >= min(2, len(c.config.Gateways))
		hasReport, awaitsProof := len(w.reports)+len(received) > 0, w.awaitsProof(hasSecondGateway)
		w.mutex.Unlock()
		if hasReport {
			startConfirmation()
		}
		switch {
		case len(received) > 0:
			if onPayment != nil {
				for _, added := range received[deliveredCount:] {
					onPayment(added)
				}
			} else if deliveredCount == 0 {
				jitterTimer, confirmationTimer, proofTimer = time.After(jitterTimeout), time.After(confirmationTimeout), time.After(failover.WaitSliceTimeout)
			}
			hasAllGateways := confirmingCount >= min(failover.WaitFanout, len(c.config.Gateways))
			isConfirmed := (hasAllGateways || hasSecondGateway && jitterTimer == nil || isOverdue) && !awaitsProof
			if (onPayment == nil && isConfirmed) || hasEnded || len(received) == payment.MaxSalePayments {
				return received, nil
			}
			deliveredCount = len(received)
		case hasEnded && cause != nil:
			return nil, fmt.Errorf("%w: %w%s", ErrNoPayment, cause, c.checks.describeClock())
		case hasEnded:
			return nil, fmt.Errorf("%w%s", ErrNoPayment, c.checks.describeClock())
		}
	}
}

// startWait asks for attestations right after each report, until one gateway has been the first to deliver some.
func (c *Client) startWait(ctx context.Context, sale Sale) *saleWait {
	c.mutex.Lock()
	gateways, collector := c.terminal.GetBestGateways(maxQueryGatewayCount), c.collectingGateway.Load()
	c.mutex.Unlock()
	if collector != nil {
		gateways = slices.Insert(slices.DeleteFunc(gateways, func(gateway int) bool { return gateway == *collector }), 0, *collector)
	}
	count := min(failover.WaitFanout, len(gateways))
	if c.wasWaitEmpty.Load() { // A wait can end before it replaces a silent gateway, so the next one draws its last gateway.
		drawn := count - 1 + rand.IntN(len(gateways)-count+1)
		gateways[count-1], gateways[drawn] = gateways[drawn], gateways[count-1]
	}
	w := &saleWait{
		client: c, sale: sale, changed: make(chan struct{}, 1), confirming: make(chan struct{}),
		reports: map[int][]reportedPayment{}, idleGateways: slices.Clone(gateways[count:]),
	}
	for rank, gateway := range gateways[:count] {
		go w.pollGateways(ctx, gateway, rank, collector != nil)
	}
	return w
}

// countConfirming returns the number of gateways that have reported only verified payments. It requires the mutex.
func (w *saleWait) countConfirming() (count int) {
	for _, reported := range w.reports {
		if !slices.ContainsFunc(reported, w.isUnverified) {
			count++
		}
	}
	return count
}

// awaitsProof reports whether a gateway has reported an unverified payment. It requires the mutex.
func (w *saleWait) awaitsProof(ignoresSuspects bool) bool {
	for gateway, reported := range w.reports {
		failureTime, hasFailed := w.client.proofFailureTimes.Load(gateway)
		isIgnored := ignoresSuspects && hasFailed && time.Since(failureTime.(time.Time)) < suspicionPeriod
		if !isIgnored && slices.ContainsFunc(reported, w.isUnverified) {
			return true
		}
	}
	return false
}

// isUnverified requires the mutex.
func (w *saleWait) isUnverified(claim reportedPayment) bool {
	return !slices.ContainsFunc(w.received, func(received ReceivedPayment) bool { return received.PaymentID == claim.PaymentID })
}

func (w *saleWait) listUnverified(reported []reportedPayment) []reportedPayment {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(reported), func(claim reportedPayment) bool { return !w.isUnverified(claim) })
}

// recordAnswer stores a gateway's answer, and those of its payments that are verified.
func (w *saleWait) recordAnswer(gateway int, reported, verified []reportedPayment) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.received) == 0 && len(verified) > 0 {
		w.client.collectingGateway.Store(&gateway)
	}
	w.mergeReport(gateway, reported)
	for _, claim := range verified {
		if w.isUnverified(claim) && len(w.received) < payment.MaxSalePayments {
			w.received = append(w.received, claim.ReceivedPayment)
		}
	}
	w.signalChange()
}

// mergeReport keeps the unverified claims that reported omits, so that a retraction ends in dropUnprovenReport. It requires the mutex.
func (w *saleWait) mergeReport(gateway int, reported []reportedPayment) {
	merged := slices.Clone(reported)
	for _, claim := range w.reports[gateway] {
		if w.isUnverified(claim) && !slices.ContainsFunc(reported, func(other reportedPayment) bool { return other.PaymentID == claim.PaymentID }) {
			merged = append(merged, claim)
		}
	}
	w.reports[gateway] = merged
}

// dropUnprovenReport ends the wait for the proof of a gateway's report.
func (w *saleWait) dropUnprovenReport(gateway int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if slices.ContainsFunc(w.reports[gateway], w.isUnverified) {
		delete(w.reports, gateway)
		w.client.proofFailureTimes.Store(gateway, time.Now())
		w.signalChange()
	}
}

func (w *saleWait) signalChange() {
	select {
	case w.changed <- struct{}{}:
	default:
	}
}
