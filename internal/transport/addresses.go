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
// and a second process with the peer's key gets no session while the first one answers.
const (
	alternateSource = iota
	alternateHint
	alternateCount
)

// minSourceUptime gives a configured address as long to answer the first handshake as it has for a check.
const minSourceUptime = maxSilentCount * probeTimeout

func containsAddress(addresses []*socketAddress, address *socketAddress) bool {
	return slices.ContainsFunc(addresses, func(other *socketAddress) bool { return *other == *address })
}

func (p *peer) isConfigured(address *socketAddress) bool {
	records := p.records.Load()
	return records != nil && containsAddress(*records, address)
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
	addresses, others := []*socketAddress{used}, p.listAlternates()
	if records := p.records.Load(); records != nil {
		others = slices.Concat(*records, others)
	}
	for _, address := range others {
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

func (p *peer) clearAlternates() {
	for slot := range p.alternates {
		p.alternates[slot].Store(nil)
	}
}

// recordSource takes the source of an authenticated initiation.
func (r *receiver) recordSource(remote *peer, source netip.AddrPort) {
	address := r.socket.encodeAddress(source)
	switch {
	case containsAddress(remote.listAddresses(), address):
	case remote.isAnswering():
		r.prober.offerEvent(pathEvent{remote: remote, hasOtherSource: true})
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
