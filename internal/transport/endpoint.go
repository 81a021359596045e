package transport

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/egress"
	"voltra.dev/voltra/internal/protocol"
)

// Endpoint is a Transport whose peers can change. A change replaces the Transport, and keeps the inbox, the totals and the
// sessions of the unchanged peers. It closes the streams and drops the queued messages. It is safe for concurrent use.
type Endpoint struct {
	current atomic.Pointer[Transport]
	// mutex orders SetPeers, SetScheduler and Close.
	mutex sync.Mutex
}

// ListenEndpoint is Listen for an Endpoint.
func ListenEndpoint(config Config) (*Endpoint, error) {
	first, err := Listen(config)
	if err != nil {
		return nil, err
	}
	e := &Endpoint{}
	e.current.Store(first)
	return e, nil
}

// SetPeers replaces Config.Peers and Config.ReadInterval, unless the peers are unchanged or e is closed. After an error, e is closed.
func (e *Endpoint) SetPeers(peers []Peer, readInterval time.Duration) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	previous := e.current.Load()
	if isClosed := previous.lifetime.Err() != nil; isClosed || slices.Equal(peers, previous.config.Peers) {
		return nil
	}
	config := previous.config
	config.Peers, config.ReadInterval = peers, readInterval
	if err := previous.Close(); err != nil {
		return err
	}
	next, err := listenAfter(config, previous)
	if err == nil {
		e.current.Store(next)
	}
	return err
}

// SetScheduler makes the relayed envelopes a flow of scheduler. Until the first call, they have the initial rate of egress.ClassRelay.
func (e *Endpoint) SetScheduler(scheduler *egress.Scheduler) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.current.Load().relayFlow.Store(scheduler.NewFlow(egress.ClassRelay))
}

// inheritState runs before the goroutines of t start, and after those of previous have ended. So no nonce is used twice.
func (t *Transport) inheritState(previous *Transport) {
	t.inbox, t.counters = previous.inbox, previous.counters
	t.counters.sessionCount.Store(0)
	t.relayFlow.Store(previous.relayFlow.Load())
	for index := range min(len(t.peers), len(previous.peers)) {
		remote, earlier := &t.peers[index], &previous.peers[index]
		if t.config.Peers[index].PublicKey == previous.config.Peers[index].PublicKey {
			for slot := range remote.alternates {
				remote.alternates[slot].Store(earlier.alternates[slot].Load())
			}
			remote.address.Store(earlier.findUsedAlternate())
		}
		if t.config.Peers[index] != previous.config.Peers[index] || earlier.current.Load() == nil {
			continue
		}
		t.counters.sessionCount.Add(1)
		remote.current.Store(earlier.current.Load())
		remote.previous.Store(earlier.previous.Load())
		remote.address.Store(earlier.address.Load())
		remote.records.Store(earlier.records.Load())
		remote.datagramBytes.Store(earlier.datagramBytes.Load())
		remote.isUnanswered.Store(earlier.isUnanswered.Load())
		remote.route.Store(earlier.route.Load())
		remote.hasRelayedHandshake.Store(earlier.hasRelayedHandshake.Load())
	}
}

// countPeers returns the number of validators, including Self.
func (t *Transport) countPeers() (count int) {
	for index := range t.peers {
		if !t.peers[index].isUnused {
			count++
		}
	}
	return count
}

// Send is Transport.Send.
func (e *Endpoint) Send(messages []protocol.Message) { e.current.Load().Send(messages) }

// SuggestAddress is Transport.SuggestAddress.
func (e *Endpoint) SuggestAddress(ctx context.Context, index protocol.ValidatorIndex, address string) error {
	return e.current.Load().SuggestAddress(ctx, index, address)
}

// Receive is Transport.Receive. The channel never changes.
func (e *Endpoint) Receive() <-chan []Received { return e.current.Load().Receive() }

// GetReport is Transport.GetReport.
func (e *Endpoint) GetReport() Report { return e.current.Load().GetReport() }

// GetStats is Transport.GetStats.
func (e *Endpoint) GetStats() Stats { return e.current.Load().GetStats() }

// Close is Transport.Close.
func (e *Endpoint) Close() error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.current.Load().Close()
}
