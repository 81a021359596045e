package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"
)

// maxIdleConnections lets a payer with 2,000 payments/s in flight reuse its HTTP/1.1 connections.
const maxIdleConnections = 4096

// A connection that has received nothing for probeInterval is probed, and closed without an answer within
// probeTimeout. The timeout of a request ends only its HTTP/2 stream, so retries would stay on a dead connection.
// probeInterval exceeds the 2.15 s of a full TLS record at 64 kbit/s, or a ping would wait behind the rest of a certificate and close its connection.
const probeInterval, probeTimeout = 2500 * time.Millisecond, 3500 * time.Millisecond

// gatewayTransport has a connection pool for each host, so that a stalling gateway costs no other one its connections.
type gatewayTransport struct {
	template *http.Transport
	pools    sync.Map // from a host to its *connectionPool
}

type connectionPool struct {
	*http.Transport
	dialLock  chan struct{} // capacity 1; a request holds it until it has a connection
	usesHTTP1 atomic.Bool   // as the latest TLS handshake has negotiated
}

func newGatewayTransport() *gatewayTransport {
	return &gatewayTransport{template: &http.Transport{
		Proxy: http.ProxyFromEnvironment, ForceAttemptHTTP2: true, DisableCompression: true, MaxResponseHeaderBytes: maxHeaderBytes,
		MaxIdleConnsPerHost: maxIdleConnections, IdleConnTimeout: 30 * time.Second, TLSHandshakeTimeout: DefaultTimeout,
		HTTP2: &http.HTTP2Config{SendPingTimeout: probeInterval, PingTimeout: probeTimeout},
		DialContext: (&net.Dialer{Timeout: DefaultTimeout, KeepAliveConfig: net.KeepAliveConfig{
			Enable: true, Idle: probeInterval, Interval: time.Second, Count: int(probeTimeout / time.Second),
		}}).DialContext,
	}}
}

// RoundTrip dials one connection at a time, which all waiting requests then share. HTTP/1.1 needs one for each request.
func (t *gatewayTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	stored, isFound := t.pools.Load(request.URL.Host)
	if !isFound {
		stored, _ = t.pools.LoadOrStore(request.URL.Host, &connectionPool{Transport: t.template.Clone(), dialLock: make(chan struct{}, 1)})
	}
	pool, ctx := stored.(*connectionPool), request.Context()
	if request.URL.Scheme == "https" {
		select {
		case pool.dialLock <- struct{}{}:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		releaseLock := sync.OnceFunc(func() { <-pool.dialLock })
		defer releaseLock()
		if pool.usesHTTP1.Load() {
			releaseLock()
		}
		request = request.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
			connection, isTLS := info.Conn.(*tls.Conn)
			pool.usesHTTP1.Store(!isTLS || connection.ConnectionState().NegotiatedProtocol != "h2")
			releaseLock()
		}}))
	}
	response, err := pool.RoundTrip(request)
	// HTTP/2 has its pings, and its only connection can be alive behind a full queue.
	if usesHTTP1 := request.URL.Scheme == "http" || pool.usesHTTP1.Load(); usesHTTP1 && err != nil && !errors.Is(context.Cause(ctx), context.Canceled) {
		pool.CloseIdleConnections() // A NAT that has lost the mapping of this connection has lost those of the idle ones too.
	}
	return response, err
}

// CloseIdleConnections implements the method of http.Client.
func (t *gatewayTransport) CloseIdleConnections() {
	for _, pool := range t.pools.Range {
		pool.(*connectionPool).CloseIdleConnections()
	}
}
