package httplimit

import (
	"context"
	"hash/maphash"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// ClientIndex is the key of the per-client tables: a seeded hash of the client's prefix.
type ClientIndex uint64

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

func hashAddress(address netip.Addr) ClientIndex {
	return ClientIndex(maphash.Comparable(clientSeed, getClientPrefix(address)))
}

func hashClient(address net.Addr) ClientIndex { return hashAddress(getIPAddress(address)) }

// GetClient returns the client of the request that ctx belongs to.
func GetClient(ctx context.Context) ClientIndex {
	client, _ := ctx.Value(clientIndexKey{}).(ClientIndex)
	return client
}

func (l *Limiter) isTrustedProxy(address netip.Addr) bool {
	return slices.ContainsFunc(l.config.Limits.TrustedProxies, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}

// applyForwardedClient attributes a request from a trusted proxy to the last address in X-Forwarded-For that is
// not such a proxy. Earlier entries come from the client, and are ignored.
func (l *Limiter) applyForwardedClient(request *http.Request) *http.Request {
	if len(l.config.Limits.TrustedProxies) == 0 {
		return request
	}
	address := parseIPAddress(request.RemoteAddr)
	for remaining := strings.Join(request.Header["X-Forwarded-For"], ","); l.isTrustedProxy(address); {
		separator := strings.LastIndexByte(remaining, ',')
		forwarded := parseIPAddress(strings.TrimSpace(remaining[separator+1:]))
		if !forwarded.IsValid() {
			break
		}
		address, remaining = forwarded, remaining[:max(separator, 0)]
	}
	return request.WithContext(AttachClient(request.Context(), hashAddress(address)))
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

// AttachClient returns a context for which GetClient returns client.
func AttachClient(ctx context.Context, client ClientIndex) context.Context {
	return context.WithValue(ctx, clientIndexKey{}, client)
}
