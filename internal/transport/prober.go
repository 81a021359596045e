package transport

import (
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/protocol"
)

// The prober finds the largest datagram of each path (RFC 8899), and which of a peer's addresses is reachable.
// A path is checked when its first session opens, then in round-robin order, and when the peer's probes suggest a fault.
// A check of a sound path costs one probe and one acknowledgment. See journal/path-probing.md.
const (
	// probeTickInterval is the time between two round-robin checks, whatever the number of peers.
	probeTickInterval = 200 * time.Millisecond
	minCheckInterval  = 2 * time.Second
	// minHintInterval limits the checks that one peer can cause.
	minHintInterval = 30 * time.Second
	// A path below the configured size is searched again after an interval that doubles between these bounds.
	minRaiseInterval = 30 * time.Second
	maxRaiseInterval = 10 * time.Minute
	// The cause of a degraded path can be local, so each adds checks of others: in total, one per peer in maxRaiseInterval.
	checksPerDegradation = 8
	maxChecksPerTick     = 20
	// In a large network the round-robin order takes minutes. So a path is also checked, at most once in minOneWayCheckInterval,
	// if minOneWayPacketCount packets have had none in return for minCheckInterval.
	minOneWayPacketCount   = 4
	minOneWayCheckInterval = 10 * time.Second
)

// pathEvent is a probe or an acknowledgment from remote, or, if frame is zero, a new session or another sign of life.
type pathEvent struct {
	remote *peer
	frame  pathFrame
	// session has decrypted frame.
	session *session
	// hasOtherSource means that an initiation of remote has come from an unknown address.
	hasOtherSource bool
}

// pathState is the prober's state for one peer. Times are uptimes.
type pathState struct {
	search   pathSearch
	searchID uint16
	// addresses holds the peer's addresses at the start of the search, the one in use first.
	addresses []*socketAddress

	hasAnswered             bool
	checkTime, nextHintTime time.Duration
	raiseTime               time.Duration
	raiseInterval           time.Duration
	// twoWayTime is the last tick at which fewer than minOneWayPacketCount packets had none in return.
	twoWayTime time.Duration
}

type prober struct {
	*Transport
	events chan pathEvent
	paths  []pathState
	active map[protocol.ValidatorIndex]*peer

	cursor          int
	extraCheckCount int
	extraChecks     tokenBucket

	// datagramCount is the number of received datagrams at the last tick, and arrivalTime the uptime of the last tick at which it rose.
	datagramCount uint64
	arrivalTime   atomic.Int64
	// discardTime is the uptime at which the receiver has last discarded datagrams of a backlog.
	discardTime atomic.Int64
}

func newProber(t *Transport) *prober {
	return &prober{Transport: t, events: make(chan pathEvent, 64+2*len(t.peers)), paths: make([]pathState, len(t.peers)),
		active: map[protocol.ValidatorIndex]*peer{}, cursor: int(t.config.Self)}
}

// offerEvent never blocks. A dropped event is like a lost packet.
func (p *prober) offerEvent(event pathEvent) {
	select {
	case p.events <- event:
	default:
	}
}

func (p *prober) run() {
	ticker := time.NewTicker(probeTickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-p.lifetime.Done():
			return
		case event := <-p.events:
			p.handleEvent(p.getUptime(), event)
		case arrival := <-p.router.arrivals:
			p.router.handleArrival(p.getUptime(), arrival)
		case <-ticker.C:
			p.handleTick(p.getUptime())
			p.checkOneWayPaths(p.getUptime())
			p.router.handleTick(p.getUptime())
			p.recordArrivals(p.getUptime())
		}
	}
}

func (p *prober) handleTick(now time.Duration) {
	for _, remote := range p.active {
		p.advanceSearch(now, remote)
	}
	extraCount := min(p.extraCheckCount, maxChecksPerTick-1)
	p.extraCheckCount -= extraCount
	for remainingCount, visitCount := 1+extraCount, 0; remainingCount > 0 && visitCount < len(p.peers); visitCount++ {
		p.cursor = (p.cursor + 1) % len(p.peers)
		if now-p.paths[p.cursor].checkTime >= minCheckInterval && p.startCheck(now, &p.peers[p.cursor]) {
			remainingCount--
		}
	}
}

func (p *prober) checkOneWayPaths(now time.Duration) {
	remainingCount := maxChecksPerTick
	for index := range p.peers {
		remote, path := &p.peers[index], &p.paths[index]
		if remote.unansweredCount.Load() < minOneWayPacketCount || !remote.isAnswering() {
			path.twoWayTime = now
		} else if remainingCount > 0 && now-path.twoWayTime >= minCheckInterval && now-path.checkTime >= minOneWayCheckInterval && p.startCheck(now, remote) {
			remainingCount--
		}
	}
}

func (p *prober) recordArrivals(now time.Duration) {
	if count := p.counters.receivedDatagrams.count.Load(); count != p.datagramCount {
		p.datagramCount = count
		p.arrivalTime.Store(int64(now))
	}
}

func (p *prober) handleEvent(now time.Duration, event pathEvent) {
	remote, path, received := event.remote, &p.paths[event.remote.index], event.frame
	if received.frameType != frameAcknowledgment {
		// A smaller probe means that the peer has trouble on the reverse path, or gets no acknowledgments.
		isSuspect := !path.hasAnswered || event.hasOtherSource || remote.isUnanswered.Load() || (received.frameType == frameProbe && received.sizeBytes < p.getDatagramBytes(remote))
		if isSuspect && now >= path.nextHintTime && p.startCheck(now, remote) {
			path.nextHintTime = now + minHintInterval
		}
		return
	}
	switch address := path.findProbedAddress(remote, received); {
	case address == nil:
	case remote.isConfigured(address) && remote.hasAlternates():
		remote.dropAlternates(address, event.session)
		p.startSearch(now, remote, p.config.MaxDatagramBytes)
	case p.active[remote.index] == nil || received.addressIndex >= firstRecordIndex:
	case received.addressIndex > 0 && path.search.passedBytes == 0:
		if remote.address.Store(address); !remote.isConfigured(address) {
			p.config.Logger.Info("a peer answers only at another address than the configured one", "peer", remote.index,
				"address", address.String(), "configured_address", p.config.Peers[remote.index].Address)
		}
		p.startSearch(now, remote, p.config.MaxDatagramBytes)
	case received.addressIndex == 0:
		path.search.recordAcknowledgment(received.sizeBytes)
		p.applySearch(now, remote)
	}
}

// findProbedAddress returns the destination of the probe that acknowledgment repeats, or nil if that belongs to an earlier search.
func (s *pathState) findProbedAddress(remote *peer, acknowledgment pathFrame) *socketAddress {
	addresses, index := s.addresses, int(acknowledgment.addressIndex)
	if index >= firstRecordIndex {
		addresses, index = remote.listRecords(), index-firstRecordIndex
	} else if acknowledgment.searchID != s.searchID {
		return nil
	}
	if index >= len(addresses) {
		return nil
	}
	return addresses[index]
}

// startCheck reports false if remote has no session or is being checked.
func (p *prober) startCheck(now time.Duration, remote *peer) bool {
	if remote.current.Load() == nil || p.active[remote.index] != nil {
		return false
	}
	if now >= p.paths[remote.index].raiseTime {
		p.startSearch(now, remote, p.config.MaxDatagramBytes)
	} else {
		p.startSearch(now, remote, p.getDatagramBytes(remote))
	}
	return true
}

func (p *prober) startSearch(now time.Duration, remote *peer, targetBytes int) {
	path := &p.paths[remote.index]
	path.search, path.checkTime, path.addresses = newPathSearch(p.getDatagramBytes(remote), targetBytes), now, remote.listAddresses()
	path.searchID++
	p.active[remote.index] = remote
	p.advanceSearch(now, remote)
}

func (p *prober) advanceSearch(now time.Duration, remote *peer) {
	path := &p.paths[remote.index]
	sizes := path.search.startAttempt(now)
	if len(sizes) > 0 && len(path.addresses) > 0 && !remote.isConfigured(path.addresses[0]) {
		p.probeRecords(remote)
	}
	for addressIndex, address := range path.addresses {
		probe := pathFrame{frameType: frameProbe, searchID: path.searchID, addressIndex: uint8(addressIndex)}
		if addressIndex == 0 {
			for _, probe.sizeBytes = range sizes {
				p.sender.enqueuePathFrame(remote.index, address, probe)
			}
		} else if len(sizes) > 0 && path.search.passedBytes == 0 && path.search.silentCount >= 2 {
			probe.sizeBytes = minDatagramBytes
			p.sender.enqueuePathFrame(remote.index, address, probe)
		}
	}
	p.applySearch(now, remote)
}

// applySearch publishes what the search of remote has found so far, and ends it if it is complete.
func (p *prober) applySearch(now time.Duration, remote *peer) {
	path := &p.paths[remote.index]
	search := path.search
	remote.datagramBytes.Store(int32(search.getDatagramBytes()))
	remote.isLosingLargeDatagrams.Store(search.isLosingUsedSize())
	if !search.isComplete() {
		return
	}
	delete(p.active, remote.index)
	isUnanswered, isLowered := search.passedBytes == 0, search.getDatagramBytes() < search.usedBytes
	if isUnanswered && time.Duration(p.discardTime.Load()) > path.checkTime {
		return // The backlog can have held the acknowledgments, and a route would only add to it.
	}
	if wasUnanswered := remote.isUnanswered.Swap(isUnanswered); isLowered || (isUnanswered && !wasUnanswered) {
		peerCount := float64(len(p.peers) + checksPerDegradation)
		if p.extraChecks.takeTokens(now, rateLimit{perSecond: peerCount / maxRaiseInterval.Seconds(), burst: peerCount}, checksPerDegradation) {
			p.extraCheckCount += checksPerDegradation
		}
	}
	if remote.isSessionDoubted.Store(isUnanswered && remote.route.Load() == nil); isUnanswered {
		p.handshaker.requestLookup(remote)
		signalChannel(p.handshaker.wake)
		return
	}
	path.hasAnswered = true
	if search.missCount == maxMissCount {
		path.raiseInterval = min(max(2*path.raiseInterval, minRaiseInterval), maxRaiseInterval)
		path.raiseTime = now + path.raiseInterval
		if search.getDatagramBytes() > search.passedBytes {
			p.startSearch(now, remote, search.usedBytes) // Only a search for the size in use can lower it.
		}
	}
}

// getDatagramBytes returns the size of the largest datagram that may be sent to remote.
func (t *Transport) getDatagramBytes(remote *peer) int {
	if size := remote.datagramBytes.Load(); size != 0 {
		return int(size)
	}
	return min(baseDatagramBytes, t.config.MaxDatagramBytes)
}
