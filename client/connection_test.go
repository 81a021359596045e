package client

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// lossyConnection drops all writes once isDead returns true, as a restarted NAT router does.
type lossyConnection struct {
	net.Conn
	isDead func() bool
}

func (c lossyConnection) Write(content []byte) (int, error) {
	if c.isDead() {
		return len(content), nil
	}
	return c.Conn.Write(content)
}

func TestClientReplacesADeadHTTP2Connection(t *testing.T) {
	t.Parallel()
	f := newFakeNetwork(t, 10)
	server := httptest.NewUnstartedServer(http.HandlerFunc(f.serveHonestly))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	defer server.CloseClientConnections()
	c := requireValue(New(Config{Network: f.Network, Gateways: []string{server.URL}}))
	defer c.Close()
	var faultCount atomic.Int64
	transport := c.httpClient.Transport.(*gatewayTransport).template
	transport.TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		initialCount := faultCount.Load()
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return lossyConnection{connection, func() bool { return faultCount.Load() > initialCount }}, err
	}
	for sequence := range uint64(2) {
		_, err := c.Submit(limitTime(t, 25*time.Second), f.signPayment(sequence, 1), ExpectAnySale())
		require.NoError(t, err)
		faultCount.Add(1)
	}
}
