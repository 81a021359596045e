package transport

import (
	"encoding/binary"
	"slices"
	"time"

	"voltra.dev/voltra/internal/wire"
)

// routeSearch tests the route of its envelope, and reports the last one that has arrived from its target.
// The relays can shorten or extend that route, so a search is a random walk that prefers the links which are known to pass.
type routeSearch struct {
	// id rises with the time of its sender.
	id uint64
	// sentCount is the number of data packets that its sender has sent to its target in envelopes.
	sentCount uint64
	// sessionID is that of its sender's current session with its target, or 0.
	sessionID uint32
	echo      routeEcho
}

// routeEcho describes the search with the highest ID that has arrived. It is zero if there is none.
type routeEcho struct {
	id   uint64
	hops hopList
	// isLossy means that the data packets before that search have had a loss; see measureLoss.
	isLossy bool
	// isLossHeavy means that this was over a quarter of those since the search before.
	isLossHeavy bool
}

// searchHistory recognizes the searches of one process that a relay has repeated or withheld.
type searchHistory struct {
	highestID uint64
	// The search with anchorID has had the shortest delay. It arrived at anchorTime.
	anchorID   uint64
	anchorTime time.Duration
}

// recordSearch reports whether id is the highest so far, and whether it has then arrived within routeSuspectAge of the shortest delay.
func (h *searchHistory) recordSearch(now time.Duration, id uint64) (isNew, isRecent bool) {
	const clockDriftDivisor = 1024
	if id <= h.highestID {
		return false, false
	}
	elapsed := now - h.anchorTime
	delay := elapsed - elapsed/clockDriftDivisor - time.Duration(id-h.anchorID)
	if h.highestID == 0 || delay <= 0 {
		h.anchorID, h.anchorTime, delay = id, now, 0
	}
	h.highestID = id
	return true, delay <= routeSuspectAge
}

// encodeSearch pads search, so that a route which passes it also passes the largest envelope.
func (t *Transport) encodeSearch(target *peer, search routeSearch) []byte {
	size := t.getEnvelopeBytes() - envelopeOverheadBytes
	packet := appendSenderHeader(make([]byte, 0, size), packetRouteSearch, t.config.Self)
	for _, field := range []uint64{search.id, search.sentCount, uint64(search.sessionID), search.echo.id} {
		packet = binary.AppendUvarint(packet, field)
	}
	packet = wire.AppendBool(wire.AppendBool(appendHops(packet, search.echo.hops), search.echo.isLossy), search.echo.isLossHeavy)
	return t.appendMAC(target, packet[:size-macBytes])
}

func (r *receiver) handleRouteSearch(hops hopList, packet []byte) (isValid bool) {
	origin, content := r.authenticateSender(packet)
	reader := wire.NewReader(content)
	search := routeSearch{id: reader.ReadUvarint(), sentCount: reader.ReadUvarint(), sessionID: uint32(reader.ReadUvarint()),
		echo: routeEcho{id: reader.ReadUvarint(), hops: readHops(&reader), isLossy: reader.ReadBool(), isLossHeavy: reader.ReadBool()}}
	if origin == nil || reader.HasFailed() {
		return false
	}
	r.router.offerArrival(searchArrival{hops: hops, origin: origin, search: search, receivedCount: origin.relayedReceivedCount.Load()})
	return true
}

// hasDirectLink reports whether datagrams to the peer are known to arrive without a relay.
func (p *peer) hasDirectLink() bool { return p.isAnswering() || len(p.findRoute()) == 2 }

// skipRelays removes the relays between this validator and the last hop to which it has a direct link.
func (r *router) skipRelays(hops hopList) hopList {
	position := slices.Index(hops, r.config.Self)
	for last := len(hops) - 1; last > position+1; last-- {
		if remote := r.findPeer(hops[last]); remote != nil && remote.hasDirectLink() {
			return slices.Concat(hops[:position+1], hops[last:])
		}
	}
	return hops
}

// drawRelay returns hops with one more relay, or nil. That is usually a neighbor, but nothing is known of a link that no search has passed.
func (r *router) drawRelay(hops hopList) hopList {
	const maxDrawCount = 16
	usesNeighbors := len(r.neighbors) > 0 && r.random.IntN(4) > 0
	for drawCount := range maxDrawCount {
		relay := r.peers[r.random.IntN(len(r.peers))].index
		if usesNeighbors && drawCount < maxDrawCount/2 {
			relay = r.neighbors[r.random.IntN(len(r.neighbors))]
		}
		if extended := hops.insertRelays(hopList{relay}); r.findPeer(relay) != nil && extended.isValid() {
			return extended
		}
	}
	return nil
}

// forwardSearch also sends the search along a longer route, if this validator is the last relay, unless it has a direct link to the target.
func (r *router) forwardSearch(now time.Duration, hops hopList, packet []byte) {
	hops = r.skipRelays(hops)
	r.sender.enqueueEnvelope(hops, packet)
	target := r.findPeer(hops.getTarget())
	if hops[len(hops)-2] != r.config.Self || target == nil || target.hasDirectLink() {
		return
	}
	var extended hopList
	if own := target.findRoute(); own != nil && r.random.IntN(4) > 0 {
		extended = hops.insertRelays(own.listRelays())
	}
	if !extended.isValid() && r.random.IntN(4) > 0 {
		extended = r.drawRelay(hops)
	}
	if extended.isValid() {
		r.relayFlow.Load().ChargeBytes(r.startTime.Add(now), envelopeOverheadBytes+len(packet)) // sendRelayed has charged one copy.
		r.sender.enqueueEnvelope(r.skipRelays(extended), packet)
	}
}
