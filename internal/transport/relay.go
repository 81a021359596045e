package transport

import (
	"encoding/binary"
	"slices"
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// While a peer does not answer directly, its packets travel in *envelopes* along a *route* of other validators, the relays.
// Each direction has its own route, and an envelope needs no session, so every link that passes one direction is usable.
// The packet inside is authenticated and encrypted between its ends: a relay can only delay, repeat or drop it.
const (
	maxRelayCount = 6
	// envelopeOverheadBytes bounds the size of an envelope without its packet.
	envelopeOverheadBytes = 1 + 2 + 1 + 2*(maxRelayCount+2) + macBytes
)

// hopList is a route: the origin, the relays and the target, which are distinct validators. It is never modified.
type hopList []protocol.ValidatorIndex

func (h hopList) getTarget() protocol.ValidatorIndex { return h[len(h)-1] }

func (h hopList) listRelays() hopList { return h[1 : len(h)-1] }

// insertRelays returns a copy with relays before the target.
func (h hopList) insertRelays(relays hopList) hopList {
	return slices.Concat(h[:len(h)-1], relays, h[len(h)-1:])
}

func (h hopList) isValid() bool {
	for position, index := range h {
		if slices.Contains(h[:position], index) {
			return false
		}
	}
	return 2 <= len(h) && len(h) <= maxRelayCount+2
}

func appendHops(buffer []byte, hops hopList) []byte {
	buffer = append(buffer, byte(len(hops)))
	for _, index := range hops {
		buffer = binary.BigEndian.AppendUint16(buffer, index)
	}
	return buffer
}

// readHops can return a list that is not valid.
func readHops(reader *wire.Reader) (hops hopList) {
	for encoded := range slices.Chunk(reader.ReadFixed(2*reader.ReadInt(maxRelayCount+2)), 2) {
		hops = append(hops, binary.BigEndian.Uint16(encoded))
	}
	return hops
}

// getEnvelopeBytes returns the size of the largest envelope that this validator sends.
func (t *Transport) getEnvelopeBytes() int { return min(baseDatagramBytes, t.config.MaxDatagramBytes) }

// findRoute returns nil while the peer answers directly, or no route is known.
func (p *peer) findRoute() hopList {
	if route := p.route.Load(); route != nil && !p.isAnswering() {
		return *route
	}
	return nil
}

// canRelay is false for a peer whose binary is known to lack envelopes. A session that does not answer can be that of an earlier process.
func (p *peer) canRelay() bool {
	return !p.isAnswering() || p.current.Load().version >= wire.Version10
}

// relayHandshake also sends packet along the route to remote, if there is one. The relays choose the process that gets it,
// and no session opens without it. So a route is an alternate address: it needs an outage, and dropAlternates ends its sessions.
func (s *sender) relayHandshake(now time.Duration, remote *peer, packet []byte) {
	if route := remote.findRoute(); route != nil && s.needsAlternates() {
		remote.hasRelayedHandshake.Store(true)
		s.emitEnvelope(now, route, packet)
	}
}

// findConfiguredAddress never returns an alternate, so that no relay connects a validator to a second process with the peer's key.
func (p *peer) findConfiguredAddress() *socketAddress {
	used, records := p.address.Load(), p.listRecords()
	switch {
	case len(records) == 0:
		return nil
	case used != nil && containsAddress(records, used):
		return used
	}
	return records[0]
}

// emitEnvelope sends packet to the hop that follows this validator in hops. packet must not alias the result of reservePacket.
func (s *sender) emitEnvelope(now time.Duration, hops hopList, packet []byte) {
	next := s.findPeer(hops[slices.Index(hops, s.config.Self)+1])
	if next == nil || !next.canRelay() || envelopeOverheadBytes+len(packet) > s.getEnvelopeBytes() {
		return
	}
	envelope := append(appendHops(appendSenderHeader(s.reservePacket(), packetEnvelope, s.config.Self), hops), packet...)
	s.emitPacket(now, next.index, next.findConfiguredAddress(), s.appendMAC(next, envelope))
}

func (s *sender) enqueueEnvelope(hops hopList, packet []byte) {
	s.submitControl(controlPacket{data: packet, hops: hops})
}

func (r *receiver) handleEnvelope(envelope []byte) (isValid bool) {
	previous, content := r.authenticateSender(envelope)
	reader := wire.NewReader(content)
	hops, packet := readHops(&reader), reader.ReadRemaining()
	position := slices.Index(hops, r.config.Self)
	if previous == nil || !hops.isValid() || position < 1 || hops[position-1] != previous.index || len(packet) < DatagramOverheadBytes || getSender(packet) != hops[0] {
		return false
	}
	if position == len(hops)-1 {
		if packet[0] == packetRouteSearch {
			return r.handleRouteSearch(hops, packet)
		}
		return r.handleSessionPacket(packet, true)
	}
	r.counters.rateLimitDropCount.Add(r.sender.relayQueue.pushPacket(r.config.Self, relayedPacket{hops: hops, data: packet, arrivalTime: r.now}))
	signalChannel(r.sender.wake)
	return true
}
