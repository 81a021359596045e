package api

import (
	"context"
	"hash/maphash"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// clientIndex is the key of the per-client tables: a seeded hash of the client's prefix.
type clientIndex uint64

type clientIndexKey struct{}

var clientSeed = maphash.MakeSeed()

// getIPAddress returns the zero value for an address that is not TCP.
func getIPAddress(address net.Addr) netip.Addr {
	if tcpAddress, isTCP := address.(*net.TCPAddr); isTCP {
		return tcpAddress.AddrPort().Addr().Unmap().WithZone("")
	}
	return netip.Addr{}
}

// getClientPrefix returns what counts as one client: an IPv4 address or an IPv6 /64.
func getClientPrefix(address netip.Addr) netip.Prefix {
	prefix, _ := address.Prefix(min(address.BitLen(), 64)) // The length is valid for every address.
	return prefix
}

func hashAddress(address netip.Addr) clientIndex {
	return clientIndex(maphash.Comparable(clientSeed, getClientPrefix(address)))
}

func hashClient(address net.Addr) clientIndex { return hashAddress(getIPAddress(address)) }

// getClient returns the client of the request that ctx belongs to.
func getClient(ctx context.Context) clientIndex {
	client, _ := ctx.Value(clientIndexKey{}).(clientIndex)
	return client
}

func (s *Server) isTrustedProxy(address netip.Addr) bool {
	return slices.ContainsFunc(s.config.Limits.TrustedProxies, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}

// applyForwardedClient attributes a request from a trusted proxy to the last address in X-Forwarded-For that is
// not such a proxy. Earlier entries come from the client, and are ignored.
func (s *Server) applyForwardedClient(request *http.Request) *http.Request {
	if len(s.config.Limits.TrustedProxies) == 0 {
		return request
	}
	address := parseIPAddress(request.RemoteAddr)
	for remaining := strings.Join(request.Header["X-Forwarded-For"], ","); s.isTrustedProxy(address); {
		separator := strings.LastIndexByte(remaining, ',')
		forwarded := parseIPAddress(strings.TrimSpace(remaining[separator+1:]))
		if !forwarded.IsValid() {
			break
		}
		address, remaining = forwarded, remaining[:max(separator, 0)]
	}
	return request.WithContext(context.WithValue(request.Context(), clientIndexKey{}, hashAddress(address)))
}

// parseIPAddress accepts an address with or without a port, and returns the zero value for other text.
func parseIPAddress(text string) netip.Addr {
	address, err := netip.ParseAddr(text)
	if err != nil {
		withPort, _ := netip.ParseAddrPort(text)
		address = withPort.Addr()
	}
	return address.Unmap().WithZone("")
}
