// Package transport carries authenticated, encrypted messages between the validators of one network.
//
// Outbound: Send -> sender goroutine (per-peer queues, statuses first, coalescing, fragmentation,
// encryption, link emulation) -> sendmmsg. Inbound: recvmmsg -> receiver goroutine (decryption, replay
// window, rate limits, reassembly) -> Receive. A third goroutine runs the Noise handshakes, and a fourth
// probes the paths. Bulk messages use one TCP stream per peer and direction, and a fifth goroutine checks that TCP passes.
// A peer without a direct round trip is reached through other validators (relay.go, router.go and tunnel.go).
// docs/formats/transport.md has the byte formats.
package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/egress"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// Peer is the address (host:port, for both UDP and TCP) and X25519 key of a validator.
type Peer struct {
	Address   string
	PublicKey [32]byte
}

// Link emulates the outbound network path. One Transport never calls Plan concurrently.
type Link interface {
	// Plan returns the fate of one packet to peer.
	Plan(peer protocol.ValidatorIndex) (delay time.Duration, isLost bool)
}

// DuplicatingLink is a Link that can deliver a datagram twice.
type DuplicatingLink interface {
	Link
	// PlanDuplicate returns the delay of a second copy of the datagram that Plan has just passed.
	PlanDuplicate() (delay time.Duration, isDuplicated bool)
}

// LimitedLink is a Link that also emulates the inbound rate. Datagrams are never delayed, and streams get the rest.
type LimitedLink interface {
	Link
	// ChargeInbound returns the time until byteCount received bytes have passed. It is safe for concurrent use.
	ChargeInbound(byteCount int) time.Duration
}

func (c *Config) chargeInbound(byteCount int) time.Duration {
	if link, isLimited := c.Link.(LimitedLink); isLimited {
		return link.ChargeInbound(byteCount)
	}
	return 0
}

// Config configures a Transport.
type Config struct {
	NetworkID  payment.NetworkID
	Self       protocol.ValidatorIndex
	PrivateKey [32]byte
	// Peers lists every validator by peer ID, including Self. An unused ID has the zero Peer.
	Peers []Peer
	// Versions defaults to wire.GetSupportedVersions.
	Versions wire.VersionRange
	// ListenAddress defaults to the address of Self in Peers.
	ListenAddress string
	// MaxDatagramBytes limits outbound UDP payloads. Zero selects DefaultDatagramBytes.
	// Peers can use different values. Probes lower it for each path that needs it.
	MaxDatagramBytes int
	// ReadInterval is the time between reads under load, by default 1 ms. A wake-up costs more CPU than ten datagrams.
	ReadInterval time.Duration
	// Link is nil in production.
	Link Link
	// OnStatusesSent is optional. The sender goroutine calls it when the last queued status has passed to the socket or to Link.
	OnStatusesSent func()
	// NeedsAlternates is optional. While it returns false, the source of an initiation becomes no alternate address,
	// and no handshake takes a route. It must not block.
	NeedsAlternates func() bool
	Logger          *slog.Logger
}

// Received is one inbound message. The transport never reuses Payload.
type Received struct {
	From    protocol.ValidatorIndex
	Payload []byte
	// ArrivalNanos is the Unix time at which the oldest datagram of its batch reached this machine, or 0 if that is unknown.
	ArrivalNanos int64
}

// Transport is one validator's endpoint. Its methods are safe for concurrent use.
type Transport struct {
	config     Config
	startTime  time.Time
	peers      []peer
	socket     *datagramSocket
	inbox      *inbox
	counters   *counters
	sender     *sender
	handshaker *handshaker
	prober     *prober
	router     *router
	streams    *streams
	tunnels    *tunnels
	checker    *streamChecker

	// relayFlow limits the envelopes that this validator forwards for others.
	relayFlow atomic.Pointer[egress.Flow]

	receiveTimer, wheelTimer *slotTimer

	linkMutex sync.Mutex // serializes config.Link.Plan

	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	closeOnce  sync.Once
	closeError error
}

// Listen binds the UDP and TCP sockets and starts to open a session with every peer.
func Listen(config Config) (*Transport, error) { return listenAfter(config, nil) }

// listenAfter continues previous, which is nil or closed.
func listenAfter(config Config, previous *Transport) (*Transport, error) {
	if err := completeConfig(&config); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("transport: %w", err)
	}
	socket, err := listenDatagrams(listener.Addr().String())
	if err != nil {
		return nil, errors.Join(fmt.Errorf("transport: %w", err), listener.Close())
	}
	t := &Transport{config: config, startTime: time.Now(), peers: make([]peer, len(config.Peers)), socket: socket, inbox: newInbox(), counters: &counters{}}
	if previous != nil {
		t.inheritState(previous)
	}
	if t.receiveTimer, err = newSlotTimer(t.startTime); err != nil {
		return nil, errors.Join(fmt.Errorf("transport: %w", err), listener.Close(), socket.close())
	}
	if t.wheelTimer, err = newSlotTimer(t.startTime); err != nil {
		return nil, errors.Join(fmt.Errorf("transport: %w", err), listener.Close(), socket.close(), t.receiveTimer.close())
	}
	t.lifetime, t.cancel = context.WithCancel(context.Background())
	for index := range t.peers {
		t.peers[index].index, t.peers[index].isUnused = protocol.ValidatorIndex(index), config.Peers[index] == Peer{}
	}
	t.sender, t.handshaker, t.prober, t.streams = newSender(t), newHandshaker(t), newProber(t), newStreams(t, listener)
	t.checker, t.router, t.tunnels = newStreamChecker(t), newRouter(t), newTunnels(t)
	t.goroutines.Go(t.sender.run)
	t.goroutines.Go(t.handshaker.run)
	t.goroutines.Go(t.prober.run)
	t.goroutines.Go(t.checker.run)
	t.goroutines.Go(newReceiver(t).run)
	t.goroutines.Go(t.streams.acceptConnections)
	return t, nil
}

func completeConfig(config *Config) error {
	config.Versions = cmp.Or(config.Versions, wire.GetSupportedVersions())
	config.ReadInterval = cmp.Or(config.ReadInterval, defaultReadInterval)
	if len(config.Peers) > 1<<16 || int(config.Self) >= len(config.Peers) {
		return fmt.Errorf("transport: expected Self (%d) < len(Peers) (%d) <= 65536", config.Self, len(config.Peers))
	}
	if config.MaxDatagramBytes == 0 {
		config.MaxDatagramBytes = DefaultDatagramBytes
	}
	if config.MaxDatagramBytes < minDatagramBytes || config.MaxDatagramBytes > maxDatagramBytes {
		return fmt.Errorf("transport: MaxDatagramBytes is %d, expected %d to %d", config.MaxDatagramBytes, minDatagramBytes, maxDatagramBytes)
	}
	if derivePublicKey(config.PrivateKey) != config.Peers[config.Self].PublicKey {
		return fmt.Errorf("transport: PrivateKey does not match the public key of validator %d", config.Self)
	}
	for index, remote := range config.Peers {
		if _, _, err := net.SplitHostPort(remote.Address); err != nil && remote != (Peer{}) {
			return fmt.Errorf("transport: validator %d: %w", index, err)
		}
	}
	if config.ListenAddress == "" {
		config.ListenAddress = config.Peers[config.Self].Address
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	return nil
}

// Send queues messages and never blocks. It retains each To and Payload, but not the messages slice.
// It drops, and counts in Stats, a message that fails wire.IsWithinLimit or meets a full queue.
// It skips Self and unknown indexes in To: the host loops its own messages back.
func (t *Transport) Send(messages []protocol.Message) {
	for _, message := range messages {
		if !wire.IsWithinLimit(message.Payload) {
			t.counters.sendDropCount.Add(uint64(len(message.To)))
			continue
		}
		if isRequestKind[message.Payload[0]] {
			t.streams.storage.recordRequest(t.getUptime(), message)
		}
		if IsStreamed(message.Payload, t.config.MaxDatagramBytes) {
			t.streams.enqueueMessage(message)
		}
	}
	t.sender.enqueueMessages(messages)
}

// Receive returns the channel of inbound messages. Close does not close it.
func (t *Transport) Receive() <-chan []Received { return t.inbox.batches }

// Close discards queued messages, waits for the transport's goroutines and releases its sockets.
func (t *Transport) Close() error {
	t.closeOnce.Do(func() {
		t.cancel()
		t.socket.interrupt()
		listenerError := t.streams.closeListener()
		t.goroutines.Wait()
		t.closeError = errors.Join(listenerError, t.socket.close(), t.receiveTimer.close(), t.wheelTimer.close())
	})
	return t.closeError
}

// getUptime is the monotonic clock of the package.
func (t *Transport) getUptime() time.Duration { return time.Since(t.startTime) }

// findPeer returns nil for Self and for an index that is unused or out of range.
func (t *Transport) findPeer(index protocol.ValidatorIndex) *peer {
	if int(index) >= len(t.peers) || index == t.config.Self || t.peers[index].isUnused {
		return nil
	}
	return &t.peers[index]
}

func (t *Transport) planPacket(index protocol.ValidatorIndex) (delay time.Duration, isLost bool) {
	t.linkMutex.Lock()
	defer t.linkMutex.Unlock()
	return t.config.Link.Plan(index)
}

// sleepUnlessDone reports whether duration elapsed before lifetime ended.
func sleepUnlessDone(lifetime context.Context, duration time.Duration) bool {
	if duration <= 0 {
		return lifetime.Err() == nil
	}
	select {
	case <-time.After(duration):
		return true
	case <-lifetime.Done():
		return false
	}
}

// signalChannel wakes the goroutine that waits on a channel of capacity 1.
func signalChannel(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
