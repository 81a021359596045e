package transport

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"
)

// Streams carry only catch-up, so a firewall that blocks TCP would show only once a validator is behind.
// A stream check finds it earlier: it opens a stream to a random peer, and asks that peer to dial back.
// A sound check costs two TCP handshakes. See journal/path-probing.md.
const (
	streamCheckInterval = time.Minute
	// streamRecheckInterval precedes the first check, and follows one that failed or that predates a change of isolation.
	streamRecheckInterval = 10 * time.Second
	// streamCheckTimeout bounds the dial to one peer together with its reverse dial.
	streamCheckTimeout = 3 * time.Second
	// maxCheckedPeerCount peers are tried in turn. A faulty fifth is all of them with a probability of 3e-6.
	maxCheckedPeerCount = 8
	// minFailedCheckCount consecutive checks must fail, because a peer that has just stopped still counts as answering.
	minFailedCheckCount = 2
)

// errDialRequest is the result of reading a message of size 0, which asks for a reverse dial.
var errDialRequest = errors.New("stream requests a reverse dial")

// streamCheckResult is the state after a check. The counts are of consecutive checks.
type streamCheckResult struct {
	// isIsolated means that no peer answered over UDP when the check began.
	isIsolated, hasConnected                  bool
	outboundFailureCount, inboundFailureCount int
}

type streamChecker struct {
	*Transport
	// inboundHandshakes is signaled by each authenticated inbound stream.
	inboundHandshakes chan struct{}
	isDialingBack     []atomic.Bool // by peer
	result            atomic.Pointer[streamCheckResult]
}

func newStreamChecker(t *Transport) *streamChecker {
	c := &streamChecker{Transport: t, inboundHandshakes: make(chan struct{}, 1), isDialingBack: make([]atomic.Bool, len(t.peers))}
	c.result.Store(&streamCheckResult{})
	return c
}

func (c *streamChecker) run() {
	for dueTime := time.Duration(0); sleepUnlessDone(c.lifetime, streamRecheckInterval); {
		candidates, isIsolated := c.listCandidates()
		if last := c.result.Load(); isIsolated || last.isIsolated || last.outboundFailureCount+last.inboundFailureCount > 0 || c.getUptime() >= dueTime {
			dueTime = c.getUptime() + streamCheckInterval
			c.checkPeers(candidates, isIsolated, streamCheckTimeout)
		}
	}
}

// listCandidates returns the peers that answer over UDP or, if none does, all peers.
func (c *streamChecker) listCandidates() (candidates []*peer, isIsolated bool) {
	for index := range c.peers {
		if remote := &c.peers[index]; remote.index != c.config.Self && !remote.isUnused {
			candidates = append(candidates, remote)
		}
	}
	if !slices.ContainsFunc(candidates, (*peer).isAnswering) {
		return candidates, true
	}
	return slices.DeleteFunc(candidates, func(remote *peer) bool { return !remote.isAnswering() }), false
}

// checkPeers tries random candidates until both directions have passed. It counts a failure only if enough peers agree.
func (c *streamChecker) checkPeers(candidates []*peer, isIsolated bool, timeout time.Duration) {
	rand.Shuffle(len(candidates), func(first, second int) { candidates[first], candidates[second] = candidates[second], candidates[first] })
	select {
	case <-c.inboundHandshakes:
	default:
	}
	connectedCount, hasInbound := 0, false
	for _, remote := range candidates[:min(len(candidates), maxCheckedPeerCount)] {
		var hasConnected bool
		if hasConnected, hasInbound = c.checkPeer(remote, timeout); hasConnected {
			connectedCount++
		}
		if hasInbound || (hasConnected && isIsolated) {
			break
		}
	}
	last, result := c.result.Load(), streamCheckResult{isIsolated: isIsolated, hasConnected: connectedCount > 0}
	switch minPeerCount := min(maxCheckedPeerCount, c.countPeers()) / 2; {
	case isIsolated:
	case connectedCount == 0 && len(candidates) >= minPeerCount:
		result.outboundFailureCount = last.outboundFailureCount + 1
	case !hasInbound && connectedCount >= minPeerCount:
		result.inboundFailureCount = last.inboundFailureCount + 1
	}
	c.result.Store(&result)
}

func (c *streamChecker) checkPeer(remote *peer, timeout time.Duration) (hasConnected, hasInbound bool) {
	lifetime, cancel := context.WithTimeout(c.lifetime, timeout)
	defer cancel()
	writer, err := c.dialPeer(lifetime, remote)
	if err != nil {
		return false, false
	}
	if _, err := writer.connection.Write(writer.appendRecord(nil, make([]byte, 4))); err != nil {
		return false, false
	}
	select {
	case <-c.inboundHandshakes:
		return true, true
	case <-lifetime.Done():
		return true, false
	}
}

// dialBack answers errDialRequest. It holds at most one connection for each peer.
func (c *streamChecker) dialBack(remote *peer) {
	if c.isDialingBack[remote.index].Swap(true) {
		return
	}
	defer c.isDialingBack[remote.index].Store(false)
	lifetime, cancel := context.WithTimeout(c.lifetime, streamCheckTimeout)
	defer cancel()
	_, _ = c.dialPeer(lifetime, remote) // The handshake is the whole answer.
}

// dialPeer opens a stream that ends with lifetime, unless the link emulation loses it.
func (c *streamChecker) dialPeer(lifetime context.Context, remote *peer) (*streamWriter, error) {
	if _, isLost := c.streams.planMessage(remote.index); isLost {
		return nil, net.ErrClosed
	}
	return c.streams.dialStream(lifetime, remote)
}
