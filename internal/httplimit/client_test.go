package httplimit

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/config"
)

func trustProxies(limits *config.API) {
	limits.TrustedProxies = []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}
}

func newForwardedRequest(remoteAddress string, forwardedFor ...string) *http.Request {
	request := httptest.NewRequest("GET", "/v1/status", nil)
	request.RemoteAddr, request.Header["X-Forwarded-For"] = remoteAddress, forwardedFor
	return request
}

func TestOnlyTrustedProxiesNameTheClient(t *testing.T) {
	f := newFixture(trustProxies)
	for expected, request := range map[string]*http.Request{
		"192.0.2.1":   newForwardedRequest("192.0.2.1:80", "192.0.2.99"),
		"192.0.2.2":   newForwardedRequest("10.0.0.1:80", "192.0.2.99, 192.0.2.2"),
		"192.0.2.3":   newForwardedRequest("10.0.0.1:80", "192.0.2.99", "192.0.2.3:5000,10.0.0.2"),
		"2001:db8::1": newForwardedRequest("[::ffff:10.0.0.1]:80", "2001:db8::ffff"),
		"10.0.0.1":    newForwardedRequest("10.0.0.1:80", "192.0.2.99, unknown"),
		"10.0.0.3":    newForwardedRequest("10.0.0.3:80"),
	} {
		require.Equal(t, hashAddress(netip.MustParseAddr(expected)), GetClient(f.applyForwardedClient(request).Context()), expected)
	}
}

func TestFloodingClientsLeaveCapacityForAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const floodingCount, limit = 9, 1000
		limited, admittedCount := NewQuota(limit, limit, 50), 0
		for step := range 100_000 {
			client := ClientIndex(step % floodingCount)
			if limited.Waiting.AcquireSlot(client, func() {}); limited.AdmitRequest(client) {
				admittedCount++
			}
			if time.Sleep(100 * time.Microsecond); step%500 == 0 {
				require.True(t, limited.AdmitRequest(floodingCount), "request at step %d", step)
			}
		}
		require.InDelta(t, 11*limit*0.9, admittedCount, 300, "admitted in 10 s and one burst")
		for range limit / (floodingCount + 1) / 2 {
			require.NotNil(t, limited.Waiting.AcquireSlot(floodingCount, func() {}))
		}
	})
}

type namedSocket struct {
	io.Closer
	name string
}

func TestFullTableEvictsAnIdleConnectionOfTheLargestClient(t *testing.T) {
	table := newConnectionTable(7, 50)
	connect := func(name string) (added *connectionEntry, evictedName string) {
		added, evicted := table.addConnection(namedSocket{name: name}, getClientPrefix(netip.AddrFrom4([4]byte{name[0]})), name[0] == 'p')
		if evicted != nil {
			evictedName = evicted.(namedSocket).name
		}
		return added, evictedName
	}
	busy, _ := connect("a1")
	busy.hasInput.Store(true)
	for _, name := range []string{"a2", "a3", "p1", "p2", "p3", "p4"} {
		added, _ := connect(name)
		require.NotNil(t, added, name)
	}
	refused, _ := connect("a4")
	require.Nil(t, refused)
	for _, step := range [][2]string{{"b1", "a2"}, {"c1", "a3"}, {"d1", "a1"}, {"e1", "b1"}} {
		_, evictedName := connect(step[0])
		require.Equal(t, step[1], evictedName)
	}
	table.removeConnection(busy)
	require.Equal(t, 7, table.totalCount)
}

func TestIdleConnectionsDoNotLockTheAPI(t *testing.T) {
	f := newFixture(func(limits *config.API) { limits.ClientSharePercent = 100 })
	server := httptest.NewUnstartedServer(f)
	listener := f.LimitConnections(server.Listener, 4)
	listener.(*limitedListener).table.maxPerClient = 5 // The one loopback address stands for several clients.
	server.Listener = listener
	server.Start()
	defer server.Close()
	var connections []net.Conn
	for range 8 {
		connection, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer func() { _ = connection.Close() }()
		connections = append(connections, connection)
	}
	require.Equal(t, http.StatusOK, fetchAnswer(t, server, "GET", "/v1/status", http.Header{}, nil).status)
	_, err := connections[0].Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

func TestIPv6PrefixIsOneClient(t *testing.T) {
	if hashClient(&net.TCPAddr{IP: net.ParseIP("2001:db8::1")}) != hashClient(&net.TCPAddr{IP: net.ParseIP("2001:db8::ffff:2")}) {
		t.Error("two addresses of one /64 have different indexes")
	}
}
