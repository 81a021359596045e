package transport

import (
	"context"
	"net/netip"
	"slices"

	"voltra.dev/voltra/internal/protocol"
)

// A peer can have moved without a change of its configured address. While that does not answer, up to two *alternates* are tried
// beside it: the source of the peer's last initiation, and a hint of the host. An alternate carries data only after the peer has
// acknowledged a probe to it, and only until a configured address answers again. So a false one displaces nothing,
// and a second process with the peer's key has no session while the first one answers.
const (
	alternateSource = iota
	alternateHint
	alternateCount
)

// firstRecordIndex is the pathFrame.addressIndex of the first record in probeRecords. It exceeds the indexes of a search.
const firstRecordIndex = 128

// minSourceUptime gives a configured address as long to answer the first handshake as it has for a check.
const minSourceUptime = maxSilentCount * probeTimeout

func containsAddress(addresses []*socketAddress, address *socketAddress) bool {
	return slices.ContainsFunc(addresses, func(other *socketAddress) bool { return *other == *address })
}

func (p *peer) listRecords() []*socketAddress {
	if records := p.records.Load(); records != nil {
		return *records
	}
	return nil
}

func (p *peer) isConfigured(address *socketAddress) bool {
	return containsAddress(p.listRecords(), address)
}

func (p *peer) listAlternates() (addresses []*socketAddress) {
	for slot := range p.alternates {
		if address := p.alternates[slot].Load(); address != nil {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// findUsedAlternate returns the address in use if that is an alternate, and otherwise nil.
func (p *peer) findUsedAlternate() *socketAddress {
	if used := p.address.Load(); used != nil && !p.isConfigured(used) && containsAddress(p.listAlternates(), used) {
		return used
	}
	return nil
}

// listAddresses returns all addresses of the peer, the one in use first.
func (p *peer) listAddresses() []*socketAddress {
	used := p.address.Load()
	if used == nil {
		return nil
	}
	addresses := []*socketAddress{used}
	for _, address := range slices.Concat(p.listRecords(), p.listAlternates()) {
		if !containsAddress(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

func (p *peer) setAlternate(slot int, address *socketAddress) {
	p.alternates[slot].Store(address)
	p.address.CompareAndSwap(nil, address) // The host name can have no record.
}

func (p *peer) hasAlternates() bool {
	return len(p.listAlternates()) > 0 || p.hasRelayedHandshake.Load()
}

func (t *Transport) needsAlternates() bool {
	return t.config.NeedsAlternates == nil || t.config.NeedsAlternates()
}

// dropAlternates makes record the only address in use, and answering, in which it has acknowledged a probe, the only session.
// The other sessions can belong to a second process at an alternate or behind a relay, which gets no further handshake response.
func (p *peer) dropAlternates(record *socketAddress, answering *session) {
	p.isUnanswered.Store(false) // first, so that recordSource stores no new alternate
	p.address.Store(record)
	p.hasRelayedHandshake.Store(false)
	for slot := range p.alternates {
		p.alternates[slot].Store(nil)
	}
	p.promotionMutex.Lock()
	defer p.promotionMutex.Unlock()
	p.current.Store(answering)
	p.previous.Store(nil)
	for slot := range p.unconfirmed {
		p.unconfirmed[slot].Store(nil)
	}
}

// probeRecords tests whether a process at a configured address has the current session of remote, if that has alternates.
// The probes belong to no search, so their acknowledgments count even after a second process has opened a session or caused a search.
func (t *Transport) probeRecords(remote *peer) {
	if !remote.hasAlternates() {
		return
	}
	for index, record := range remote.listRecords() {
		t.sender.enqueuePathFrame(remote.index, record, pathFrame{frameType: frameProbe, addressIndex: uint8(firstRecordIndex + index), sizeBytes: minDatagramBytes})
	}
}

// recordSource takes the source of an authenticated initiation.
func (r *receiver) recordSource(remote *peer, source netip.AddrPort) {
	address := r.socket.encodeAddress(source)
	switch {
	case containsAddress(remote.listAddresses(), address):
	case remote.isAnswering():
		r.prober.offerEvent(pathEvent{remote: remote, hasOtherSource: true})
	case !r.needsAlternates():
	case remote.current.Load() != nil || r.now >= minSourceUptime:
		remote.setAlternate(alternateSource, address)
	}
}

// SuggestAddress offers an unverified host:port for the peer with index. It has no effect while that peer answers.
// It blocks for the lookup of a host name.
func (t *Transport) SuggestAddress(ctx context.Context, index protocol.ValidatorIndex, address string) error {
	remote := t.findPeer(index)
	if remote == nil || remote.isAnswering() || address == t.config.Peers[index].Address {
		return nil
	}
	records, err := t.lookUpRecords(ctx, address)
	if len(records) == 0 || containsAddress(remote.listAddresses(), records[0]) {
		return err
	}
	if remote.setAlternate(alternateHint, records[0]); remote.current.Load() == nil {
		t.handshaker.requestHandshake(remote)
	}
	return nil
}
