package transport

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"
)

const (
	handshakeScanInterval = 20 * time.Millisecond
	firstRetryInterval    = 300 * time.Millisecond
	// maxRequestedRetryInterval applies while traffic waits for the session, and maxEagerRetryInterval otherwise.
	maxRequestedRetryInterval = time.Second
	maxEagerRetryInterval     = 16 * time.Second
	// minSessionReplacementInterval limits how often unauthenticated packets can cause a handshake with one peer.
	minSessionReplacementInterval = 2 * time.Second

	// New initiations per scan: about 1,600/s for waiting traffic and 400/s otherwise.
	maxRequestedInitiations = 32
	maxEagerInitiations     = 8

	maxConcurrentLookups = 16
	lookupTimeout        = 5 * time.Second
	lookupInterval       = 10 * time.Second
	// maxRecordCount bounds the copies of a handshake packet. Each lookup draws that many addresses of a name.
	maxRecordCount = 4
)

// handshakeEvent is an authenticated handshake packet, or the end of a host name lookup if packet is nil.
type handshakeEvent struct {
	remote  *peer
	packet  []byte
	isFresh bool // the initiation has the peer's highest timestamp so far
}

// handshakeProgress is the handshaker's state for one peer. Times are uptimes.
type handshakeProgress struct {
	own           *initiation
	attemptTime   time.Duration
	retryInterval time.Duration // 0 before the first attempt
	// deferralEnd delays an own initiation while a handshake has just ended or awaits its confirmation.
	deferralEnd time.Duration
	// answered holds the last initiation and response of each slot of peer.unconfirmed, for retransmission.
	answered [2]struct{ initiation, response []byte }

	hasHostName, isResolving bool
	nextLookupTime           time.Duration
}

// handshaker opens the datagram sessions. The side without a session is responsible for opening one and
// retries forever, so nobody needs keepalives to detect a restart. Responses go to the peer's known
// addresses (addresses.go), which include a packet's source only while no other answers.
type handshaker struct {
	*Transport
	events         chan handshakeEvent
	wake           chan struct{}
	lookupRequests chan *peer
	progress       []handshakeProgress
	lookupCount    int
}

func newHandshaker(t *Transport) *handshaker {
	h := &handshaker{Transport: t, events: make(chan handshakeEvent, 64+2*len(t.peers)), wake: make(chan struct{}, 1),
		lookupRequests: make(chan *peer, len(t.peers)), progress: make([]handshakeProgress, len(t.peers))}
	for index, remote := range t.config.Peers {
		if address, err := netip.ParseAddrPort(remote.Address); err == nil {
			record := t.socket.encodeAddress(address)
			t.peers[index].records.Store(&[]*socketAddress{record})
			t.peers[index].address.CompareAndSwap(nil, record) // An inherited alternate stays in use.
		} else {
			h.progress[index].hasHostName = true
		}
	}
	return h
}

// requestHandshake asks for a new session with remote.
func (h *handshaker) requestHandshake(remote *peer) {
	if !remote.isHandshakeRequested.Swap(true) {
		signalChannel(h.wake)
	}
}

// requestLookup asks to resolve the host name of remote again, if it has one.
func (h *handshaker) requestLookup(remote *peer) {
	select {
	case h.lookupRequests <- remote:
	default:
	}
}

func (h *handshaker) run() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var earliestScanTime time.Duration
	for {
		select {
		case <-h.lifetime.Done():
			return
		case event := <-h.events:
			h.handleEvent(event)
		case remote := <-h.lookupRequests:
			h.startLookup(h.getUptime(), remote, &h.progress[remote.index])
		case <-h.wake:
			timer.Reset(earliestScanTime - h.getUptime())
		case <-timer.C:
			now := h.getUptime()
			earliestScanTime = now + handshakeScanInterval
			timer.Reset(max(h.scanPeers(now), earliestScanTime) - now)
		}
	}
}

// scanPeers sends the initiations that are due and returns the time at which the next one is.
func (h *handshaker) scanPeers(now time.Duration) (nextTime time.Duration) {
	nextTime = now + time.Hour
	requestedBudget, eagerBudget := maxRequestedInitiations, maxEagerInitiations
	for offset := 1; offset < len(h.peers); offset++ {
		remote := &h.peers[(int(h.config.Self)+offset)%len(h.peers)]
		progress := &h.progress[remote.index]
		budget, retryInterval := &eagerBudget, progress.retryInterval
		if remote.isHandshakeRequested.Load() {
			budget, retryInterval = &requestedBudget, min(retryInterval, maxRequestedRetryInterval)
		} else if remote.isUnused || remote.current.Load() != nil && !remote.isSessionDoubted.Load() {
			progress.own, progress.retryInterval = nil, 0
			continue
		}
		dueTime := max(progress.attemptTime+retryInterval, progress.deferralEnd)
		if dueTime <= now && (progress.own != nil || *budget > 0) {
			if progress.own == nil {
				*budget--
			}
			h.sendInitiation(now, remote, progress)
			dueTime = now + min(progress.retryInterval, maxRequestedRetryInterval)
		}
		nextTime = min(nextTime, dueTime)
	}
	return nextTime
}

// sendInitiation retransmits the same packet until it is answered, so an unreachable peer costs no further key exchange.
func (h *handshaker) sendInitiation(now time.Duration, remote *peer, progress *handshakeProgress) {
	progress.attemptTime = now
	progress.retryInterval = min(max(2*progress.retryInterval, firstRetryInterval), maxEagerRetryInterval) + rand.N(firstRetryInterval/4)
	h.startLookup(now, remote, progress)
	if progress.own == nil {
		own, err := h.createInitiation(remote, packetInitiation)
		if err != nil {
			h.config.Logger.Debug("handshake initiation failed", "peer", remote.index, "error", err)
			return
		}
		progress.own = own
		remote.initiationID.Store(getSessionID(own.packet))
	}
	h.sender.enqueueControl(remote.index, progress.own.packet)
}

func (h *handshaker) handleEvent(event handshakeEvent) {
	now, remote, progress := h.getUptime(), event.remote, &h.progress[event.remote.index]
	switch {
	case event.packet == nil:
		h.lookupCount--
		progress.isResolving = false
		if remote.address.Load() == nil {
			progress.nextLookupTime = now + maxRequestedRetryInterval
		} else if progress.own != nil {
			h.sender.enqueueControl(remote.index, progress.own.packet)
		}
	case event.packet[0] == packetInitiation:
		h.answerInitiation(now, event, progress)
	case progress.own != nil && getSessionID(progress.own.packet) == getSessionID(event.packet):
		confirmed, err := h.acceptResponse(remote, progress.own, event.packet)
		progress.own = nil
		remote.initiationID.Store(0)
		if err != nil {
			h.counters.invalidPacketCount.Add(1)
			return
		}
		progress.retryInterval, progress.deferralEnd = 0, now+minSessionReplacementInterval
		h.promoteSession(remote, confirmed)
	}
}

func (h *handshaker) answerInitiation(now time.Duration, event handshakeEvent, progress *handshakeProgress) {
	remote := event.remote
	h.startLookup(now, remote, progress)
	if existing, isConfirmed := remote.findSession(getSessionID(event.packet)); existing != nil {
		for _, answered := range progress.answered {
			if !isConfirmed && bytes.Equal(answered.initiation, event.packet) {
				h.sender.enqueueControl(remote.index, answered.response)
			}
		}
		return
	}
	response, accepted, err := h.acceptInitiation(remote, event.packet)
	if err != nil {
		h.counters.invalidPacketCount.Add(1)
		return
	}
	slot := 1
	if event.isFresh {
		slot, progress.deferralEnd = 0, max(progress.deferralEnd, now+firstRetryInterval)
	}
	progress.answered[slot].initiation, progress.answered[slot].response = event.packet, response
	remote.unconfirmed[slot].Store(accepted)
	h.sender.enqueueControl(remote.index, response)
}

// startLookup resolves the host name of remote in the background. It runs with every handshake and
// unanswered check, at most once per lookupInterval, so a peer can move to another IP address.
func (h *handshaker) startLookup(now time.Duration, remote *peer, progress *handshakeProgress) {
	if !progress.hasHostName || progress.isResolving || now < progress.nextLookupTime {
		return
	}
	if h.lookupCount >= maxConcurrentLookups {
		progress.retryInterval = min(progress.retryInterval, firstRetryInterval)
		return
	}
	h.lookupCount++
	progress.isResolving, progress.nextLookupTime = true, now+lookupInterval
	h.goroutines.Go(func() {
		if err := h.resolveAddress(remote); err != nil {
			h.config.Logger.Debug("peer address lookup failed", "peer", remote.index, "error", err)
		}
		select {
		case h.events <- handshakeEvent{remote: remote}:
		case <-h.lifetime.Done():
		}
	})
}

// resolveAddress keeps the address in use while the name has it, or it is an alternate.
func (h *handshaker) resolveAddress(remote *peer) error {
	records, err := h.lookUpRecords(h.lifetime, h.config.Peers[remote.index].Address)
	if len(records) == 0 {
		return err
	}
	remote.records.Store(new(records[:min(len(records), maxRecordCount)]))
	if used := remote.address.Load(); used == nil || !containsAddress(records, used) && remote.findUsedAlternate() == nil {
		remote.address.Store(records[0])
	}
	return nil
}

// lookUpRecords prefers IPv4, as net.Listen does.
func (t *Transport) lookUpRecords(ctx context.Context, hostPort string) (records []*socketAddress, err error) {
	lookup, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	host, service, err := net.SplitHostPort(hostPort)
	if err != nil {
		return nil, err
	}
	port, err := net.DefaultResolver.LookupPort(lookup, "udp", service)
	if err != nil {
		return nil, err
	}
	addresses, err := net.DefaultResolver.LookupNetIP(lookup, "ip", host)
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(addresses, func(first, second netip.Addr) int { return first.Unmap().BitLen() - second.Unmap().BitLen() })
	for _, address := range addresses {
		records = append(records, t.socket.encodeAddress(netip.AddrPortFrom(address, uint16(port))))
	}
	if len(records) > maxRecordCount {
		rand.Shuffle(len(records)-1, func(first, second int) { records[first+1], records[second+1] = records[second+1], records[first+1] })
	}
	return records, nil
}
