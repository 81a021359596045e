package client

import (
	"context"
	"sync"
	"time"

	"voltra.dev/voltra/payment"
)

const (
	// A submission waits for the outcome, so only a lookup can show a rival or a sequence gap earlier.
	contestedPollInterval = 100 * time.Millisecond
	// gapPollInterval replaces it without Config.OnContested. It exceeds the usual latency, so most payments cost no lookup.
	gapPollInterval = 2 * time.Second
	// maxContestedPollRate limits the lookups per second of one Client.
	maxContestedPollRate = 20
)

const codeEarlierPending = "earlier_payment_pending"

// Decline is a gateway's unverified claim that a payment cannot be paid now. It is not an outcome.
type Decline struct {
	PaymentID payment.ID
	// Code is earlier_payment_pending, or one after which the client asks the network to refuse the payment:
	// insufficient_funds, deposit_too_small or amount_too_large. A payment of a reserve reports every decline.
	Code   string
	Detail string
}

// isVoidable reports whether code is a decline that a void with payment.AuthorityUnpayable makes irrevocable.
func isVoidable(code string) bool {
	return code == "insufficient_funds" || code == "deposit_too_small" || code == "amount_too_large"
}

// pollNotices looks the payment up at the gateway of the latest request until a notice is due or ctx ends. A gateway has one lookup at a time.
func (s *submission) pollNotices(ctx context.Context) {
	c := s.client
	interval := contestedPollInterval
	if c.config.OnContested == nil {
		interval = gapPollInterval
	}
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	var openLookups sync.Map // by gateway
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		c.mutex.Lock()
		gateway, isNeeded := c.config.Gateways[s.latestGateway], s.result.ContestedAt.IsZero() && s.decline == nil && !s.isBehindGap
		c.mutex.Unlock()
		if !isNeeded {
			return
		}
		if _, isOpen := openLookups.Load(gateway); !isOpen && c.contestedLimiter.Allow() {
			openLookups.Store(gateway, true)
			go func() { // A gateway that stalls must not delay the lookups at the next one.
				defer openLookups.Delete(gateway)
				s.lookUpNotices(ctx, gateway)
			}()
		}
	}
}

func (s *submission) lookUpNotices(ctx context.Context, gateway string) {
	if response, err := fetchJSON[payment.Response](ctx, s.client, gateway+"/v1/payments/"+s.id.String()); err == nil && (response.IsContested || response.IsBehindGap) {
		s.client.mutex.Lock()
		defer s.client.mutex.Unlock()
		s.recordNotices(&response)
		s.wakeCaller()
	}
}

// recordNotices ignores a rival that can be the void of this submission. It requires the mutex.
func (s *submission) recordNotices(response *payment.Response) {
	s.isBehindGap = s.isBehindGap || response.IsBehindGap && s.void == nil
	if response.IsContested && s.result.ContestedAt.IsZero() && s.void == nil && s.decline == nil {
		s.result.ContestedAt = time.Now()
	}
}

// deliverNotices runs the due callbacks on the caller's goroutine, so none runs after the call has
// returned. It requires the mutex, and releases it during a callback.
func (s *submission) deliverNotices(ctx context.Context) {
	c := s.client
	if !s.result.ContestedAt.IsZero() && !s.isContestedDelivered && c.config.OnContested != nil {
		s.isContestedDelivered = true
		c.runUnlocked(func() { c.config.OnContested(s.id) })
	}
	if decline := s.decline; decline != nil && !s.isDeclineDelivered {
		s.isDeclineDelivered = true
		if s.onDecline != nil {
			c.runUnlocked(s.onDecline)
		}
		s.reportDecline(*decline)
		if ctx.Err() == nil {
			close(s.voidAllowed)
		}
	}
	if onGap := s.onGap; s.isBehindGap && onGap != nil {
		s.onGap = nil
		c.runUnlocked(onGap)
	}
	if s.isBehindGap {
		s.reportDecline(Decline{PaymentID: s.id, Code: codeEarlierPending, Detail: errBehindGap.Error()})
	}
}

// reportDecline passes the first decline to Config.OnDeclined.
func (s *submission) reportDecline(decline Decline) {
	if c := s.client; !s.isDeclineReported && c.config.OnDeclined != nil {
		s.isDeclineReported = true
		c.runUnlocked(func() { c.config.OnDeclined(decline) })
	}
}

func (c *Client) runUnlocked(callback func()) {
	c.mutex.Unlock()
	defer c.mutex.Lock()
	callback()
}
