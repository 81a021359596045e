package client

// A proof of 2,000 validators occupies a link of 64 kbit/s for 1.8 s, so redundant proofs would delay the one that a sale needs.
// Unless the link is known to be fast, a call therefore requests one proof at a time, and its other gateways only report the
// outcome. The TypeScript SDK has the same rules, and journal/slow-links.md has the measurements.

import (
	"context"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxFastDuration is the usual time to finality. A longer round trip or transfer dominates the latency of a sale.
	maxFastDuration = 500 * time.Millisecond
	// fastLinkLifetime lets the network checks of a wait renew the evidence of a fast link.
	fastLinkLifetime = 2 * networkCheckLifetime
	// proofStartTimeout covers a slow round trip and the collection of attestations.
	proofStartTimeout = 3 * maxFastDuration
	// A proof of up to maxSmallValidatorCount validators is below minLargeBodyBytes, which take maxFastDuration at 64 kbit/s.
	maxSmallValidatorCount, minLargeBodyBytes = 64, 4000
	// resultDelay lets a call that has its result cancel the downloads that wait.
	resultDelay = 10 * time.Millisecond
	// slowVoteDuration is the time of a signature in base64 at 64 kbit/s, and a quarter more for headers and the round trip.
	slowVoteDuration = 64 * 4 / 3 * 8 * time.Second / 64_000 * 5 / 4
)

// linkMeter classifies the client's own link. One gateway cannot make a fast link appear slow.
type linkMeter struct {
	mutex            sync.Mutex
	fastResponseTime time.Time // of the latest request that took at most maxFastDuration
	slowBodyHost     string    // of the latest body that took longer, unless a large one has been fast since
	isCongested      bool      // such bodies have come from two hosts
}

// recordResponse takes a response whose body has just ended or failed.
func (m *linkMeter) recordResponse(host string, sendTime, headerTime time.Time, byteCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if now.Sub(sendTime) <= maxFastDuration {
		m.fastResponseTime = now
	}
	if now.Sub(headerTime) > maxFastDuration {
		m.slowBodyHost, m.isCongested = host, m.isCongested || m.slowBodyHost != "" && m.slowBodyHost != host
	} else if byteCount >= minLargeBodyBytes {
		m.slowBodyHost, m.isCongested = "", false
	}
}

func (m *linkMeter) isFast() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return !m.isCongested && time.Since(m.fastResponseTime) < fastLinkLifetime
}

// hasSlowBody needs only one gateway, because a client that fetches one proof at a time gets all of them from its best one.
func (m *linkMeter) hasSlowBody() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.slowBodyHost != ""
}

func (c *Client) allowsConcurrentProofs() bool {
	return c.config.TrustGateways || c.config.Network.getValidatorCount() <= maxSmallValidatorCount || c.link.isFast()
}

// awaitDownloadTurn precedes the download of a checkpoint's certificate, which has 103 kB with 2,000 validators. It takes lock, or waits for the
// holder, whose gateway can stall: for a third of the remaining time, or on a slow link for the whole transfer if that fits. ctx must have a deadline.
func (c *Client) awaitDownloadTurn(ctx context.Context, lock chan struct{}) (releaseLock func()) {
	deadline, _ := ctx.Deadline()
	timeout, transferTime := time.Until(deadline)/3, time.Duration(c.config.Network.state.Load().GetLatest().Parameters.Quorum)*slowVoteDuration
	if !c.allowsConcurrentProofs() && transferTime < time.Until(deadline) {
		timeout = max(timeout, transferTime)
	}
	select {
	case lock <- struct{}{}:
		if lock != c.downloadLock {
			return func() { <-lock }
		}
		return func() { time.AfterFunc(resultDelay, func() { <-lock }) }
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return func() {}
}

type restartTimerKey struct{}

// recordProofStart notes that the response to a request for attestations has begun.
func recordProofStart(ctx context.Context) {
	if holder, isFound := ctx.Value(leaseHolderKey{}).(*leaseHolder); isFound {
		holder.hasResponse.Store(true)
	}
	if restartTimer, isFound := ctx.Value(restartTimerKey{}).(func()); isFound {
		restartTimer()
	}
}

// limitRequest is context.WithTimeout. On a slow link the timeout restarts once when the request has a connection, and once at the
// start of a proof, because a retry would repeat the handshake or the transfer.
func (m *linkMeter) limitRequest(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if m.isFast() {
		return context.WithTimeout(parent, timeout)
	}
	ctx, cancel := context.WithCancelCause(parent)
	timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	restartTimer := func() {
		if !m.isFast() {
			timer.Reset(timeout)
		}
	}
	ctx = context.WithValue(ctx, restartTimerKey{}, sync.OnceFunc(restartTimer))
	restartAtConnection := sync.OnceFunc(restartTimer)
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { restartAtConnection() }}
	return httptrace.WithClientTrace(ctx, trace), func() { timer.Stop(); cancel(nil) }
}

// proofLease lets one request of a call ask for attestations at a time.
type proofLease struct{ holder atomic.Pointer[leaseHolder] }

type leaseHolderKey struct{}

type leaseHolder struct {
	released    <-chan struct{}
	hasResponse atomic.Bool
}

// acquireLease returns the context for a request that holds the lease until ctx ends or it calls releaseLease. Unless c allows
// concurrent proofs, it first waits for the holder. It preempts one whose response has not begun within proofStartTimeout.
func (l *proofLease) acquireLease(ctx context.Context, c *Client) (_ context.Context, releaseLease func()) {
	if c.allowsConcurrentProofs() {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	next := &leaseHolder{released: ctx.Done()}
	for ctx.Err() == nil {
		holder := l.holder.Load()
		for isHeld := holder != nil; isHeld; {
			select {
			case <-time.After(proofStartTimeout):
				isHeld = holder.hasResponse.Load()
			case <-holder.released:
				isHeld = false
			case <-ctx.Done():
				return ctx, cancel
			}
		}
		if l.holder.CompareAndSwap(holder, next) {
			break
		}
	}
	return context.WithValue(ctx, leaseHolderKey{}, next), cancel
}
