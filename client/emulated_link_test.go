package client

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// emulatedLink connects a client's own transport to an HTTP server in virtual time. Each direction is one FIFO queue for all
// connections, and has no loss. The link is also the listener of that server.
type emulatedLink struct {
	net.Listener
	bitsPerSecond int
	roundTrip     time.Duration
	accepted      chan net.Conn
	dialCount     atomic.Int64
	// droppedCount is the number of connections, from the first one on, whose NAT mapping is lost.
	droppedCount atomic.Int64

	mutex     sync.Mutex
	idleTimes [2]time.Time // by direction
}

func (l *emulatedLink) Accept() (net.Conn, error) {
	if connection := <-l.accepted; connection != nil {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l *emulatedLink) Close() error { l.accepted <- nil; return nil }

func (l *emulatedLink) dialServer(context.Context, string, string) (net.Conn, error) {
	number := l.dialCount.Add(1)
	clientEnd, clientRelay := net.Pipe()
	serverEnd, serverRelay := net.Pipe()
	go l.forwardSegments(clientRelay, serverRelay, 0, number)
	go l.forwardSegments(serverRelay, clientRelay, 1, number)
	l.accepted <- serverEnd
	time.Sleep(l.roundTrip)
	return clientEnd, nil
}

func (l *emulatedLink) forwardSegments(source, target net.Conn, direction int, connectionNumber int64) {
	const segmentBytes, headerBytes = 1400, 52
	deliveries := make(chan func(), 1024)
	defer close(deliveries)
	go func() {
		for deliverSegment := range deliveries {
			deliverSegment()
		}
		_ = target.Close()
	}()
	for buffer := make([]byte, segmentBytes); ; {
		count, err := source.Read(buffer)
		if err != nil {
			return
		}
		segment := bytes.Clone(buffer[:count])
		l.mutex.Lock()
		queueDelay := max(time.Until(l.idleTimes[direction]), 0) + time.Duration(8*(count+headerBytes))*time.Second/time.Duration(l.bitsPerSecond)
		l.idleTimes[direction] = time.Now().Add(queueDelay)
		l.mutex.Unlock()
		arrivalTime := time.Now().Add(queueDelay + l.roundTrip/2)
		deliveries <- func() {
			if time.Sleep(time.Until(arrivalTime)); connectionNumber > l.droppedCount.Load() {
				_, _ = target.Write(segment)
			}
		}
	}
}

// connectClient returns a client that has a gateway behind the link for each handler.
func (l *emulatedLink) connectClient(t *testing.T, config Config, scheme string, handlers ...http.HandlerFunc) *Client {
	l.accepted = make(chan net.Conn, 1024)
	mux, template := http.NewServeMux(), &x509.Certificate{NotAfter: time.Now().Add(time.Hour)}
	for index, handler := range handlers {
		host := fmt.Sprintf("gateway-%d.invalid", index)
		mux.Handle(host+"/", handler)
		config.Gateways, template.DNSNames = append(config.Gateways, scheme+"://"+host), append(template.DNSNames, host)
	}
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	certificate, roots := requireValue(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)), x509.NewCertPool()
	roots.AddCert(requireValue(x509.ParseCertificate(certificate)))
	listener, server := net.Listener(l), &http.Server{Handler: mux, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)}
	if scheme == "https" {
		listener = tls.NewListener(l, &tls.Config{NextProtos: []string{"h2"}, Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}})
	}
	go func() { _ = server.Serve(listener) }()
	c := requireValue(New(config))
	transport := c.httpClient.Transport.(*gatewayTransport).template
	transport.Proxy, transport.DialContext, transport.TLSClientConfig = nil, l.dialServer, &tls.Config{RootCAs: roots}
	t.Cleanup(func() {
		c.Close()
		time.Sleep(time.Minute)
		_ = server.Close()
		time.Sleep(time.Minute) // The queues drain.
	})
	return c
}
