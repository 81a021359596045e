package httplimit

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/httplimit/h2server"
	"voltra.dev/voltra/payment"
)

const testClientMemoryMiB = 16

var heldSalePath = "/v1/sales/" + payment.NewKey([32]byte{2}).GetAddress().String() + "/" + strings.Repeat("01", 16) + "?amount=1&wait_ms=30000"

func newSmallClientFixture() *fixture {
	f := newFixture(func(limits *config.API) { limits.MaxClientMemoryMiB = testClientMemoryMiB })
	f.submissions = make(chan gateway.Submission, 4096)
	return f
}

func trustPipeClients(limits *config.API) {
	limits.TrustedProxies = []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}
}

func (c *frameClient) sendHeldSubmission(t *testing.T) (streamID uint32) {
	body := encodePayment(0)
	streamID = c.sendRequest(t, "POST", submitPath+"?wait_ms=30000")
	require.NoError(t, c.framer.WriteData(streamID, true, body))
	return streamID
}

// sendRawInput opens a connection that discards its output, and whose client keeps no large buffer.
func (s *pipeServer) sendRawInput(client ClientIndex, input string) {
	socket := s.dialClient(client)
	sendAndDiscard(socket, socket, input)
}

func sendAndDiscard(writer io.Writer, socket io.Reader, input string) {
	go func() {
		for buffer, err := make([]byte, 256), error(nil); err == nil; {
			_, err = socket.Read(buffer)
		}
	}()
	_, _ = io.WriteString(writer, input) // The server can close the connection.
	time.Sleep(time.Microsecond)
}

func newTLSClient(socket net.Conn, protocol string) *tls.Conn {
	return tls.Client(socket, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{protocol}, DynamicRecordSizingDisabled: true})
}

// sendTLSInput is sendRawInput over TLS, in records of the largest size. The client keeps no TLS state.
func (s *pipeServer) sendTLSInput(client ClientIndex, protocol, input string) {
	socket := s.dialClient(client)
	secure := newTLSClient(socket, protocol)
	if secure.Handshake() == nil { // The server can close the connection.
		sendAndDiscard(secure, socket, input)
	}
}

func (f *fixture) serveTLSPipes(t *testing.T, maxConnections int) *pipeServer {
	key, template := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), new(x509.Certificate)
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	listener := make(pipeListener)
	server := startPipeServer(t, f.NewHTTPServer(f), listener, tls.NewListener(f.LimitConnections(listener, maxConnections), &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}, NextProtos: []string{"h2", "http/1.1"},
		SessionTicketsDisabled: true, // A pipe has no buffer for the ticket.
	}))
	server.usesTLS = true
	return server
}

// encodeHTTP2Probe returns the preface and one request with a field of valueBytes.
func encodeHTTP2Probe(t *testing.T, valueBytes int) string {
	var block bytes.Buffer
	encoder, output := hpack.NewEncoder(&block), bytes.NewBufferString(http2.ClientPreface)
	for _, field := range [][2]string{{":method", "GET"}, {":scheme", "http"}, {":path", "/livez"}, {"x", strings.Repeat("~", valueBytes)}} {
		require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	framer, fragments := http2.NewFramer(output, nil), slices.Collect(slices.Chunk(block.Bytes(), h2server.MaxFrameBytes))
	require.NoError(t, framer.WriteSettings())
	require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, EndStream: true, BlockFragment: fragments[0], EndHeaders: len(fragments) == 1}))
	for index, fragment := range fragments[1:] {
		require.NoError(t, framer.WriteContinuation(1, index == len(fragments)-2, fragment))
	}
	return output.String()
}

func TestOneClientHoldsBoundedMemory(t *testing.T) {
	openConnections := func(count int, input string) func(*pipeServer) {
		return func(server *pipeServer) {
			for range count {
				server.sendRawInput(1, input)
			}
		}
	}
	openTLSConnections := func(protocol, input string) func(*pipeServer) {
		return func(server *pipeServer) {
			for range 600 {
				server.sendTLSInput(1, protocol, input)
			}
		}
	}
	holdRequests := func(send func(*frameClient, *testing.T) uint32) func(*pipeServer) {
		return func(server *pipeServer) {
			client := server.connectFrameClient(1, 1<<16)
			require.NoError(server.t, client.framer.WriteWindowUpdate(0, 1<<30))
			for range 2000 {
				send(client, server.t)
			}
		}
	}
	for name, flood := range map[string]func(*pipeServer){
		"submissions":      holdRequests((*frameClient).sendHeldSubmission),
		"waits for a sale": holdRequests(func(client *frameClient, t *testing.T) uint32 { return client.sendRequest(t, "GET", heldSalePath) }),
		"idle HTTP/1":      openConnections(1200, "GET /livez HTTP/1.1\r\nHost: a\r\n\r\n"),
		"held HTTP/1":      openConnections(600, "GET "+heldSalePath+" HTTP/1.1\r\nHost: a\r\n\r\n"),
		"long HTTP/1 line": openConnections(600, "GET /livez?"+strings.Repeat("a", 60_000)+" HTTP/1.1\r\nHost: a\r\n\r\n"),
		"idle HTTP/2":      openConnections(800, encodeHTTP2Probe(t, 1)),
		"full frame":       openConnections(600, encodeHTTP2Probe(t, 16_000)),
		"large field":      openConnections(600, encodeHTTP2Probe(t, 60_000)),
		"TLS, held HTTP/1": openTLSConnections("http/1.1", "GET "+heldSalePath+" HTTP/1.1\r\nHost: a\r\n\r\n"),
		"TLS, long line":   openTLSConnections("http/1.1", "GET /livez?"+strings.Repeat("a", 60_000)+" HTTP/1.1\r\nHost: a\r\n\r\n"),
		"TLS, idle HTTP/2": openTLSConnections("h2", encodeHTTP2Probe(t, 1)),
		"TLS, full frame":  openTLSConnections("h2", encodeHTTP2Probe(t, 16_000)),
		"TLS, large field": openTLSConnections("h2", encodeHTTP2Probe(t, 60_000)),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const clientSideBytes = 5 << 20
				f, serve := newSmallClientFixture(), (*fixture).servePipes
				if strings.HasPrefix(name, "TLS") {
					serve = (*fixture).serveTLSPipes
				}
				server, initialBytes := serve(f, t, 10_000), readLiveBytes()
				flood(server)
				require.Greater(t, f.GetClientMemoryBytes(), testClientMemoryMiB<<20*9/10, "the flood must reach the limit")
				for range 20 { // In virtual time, a stopped timer keeps its closed connection reachable until it is the earliest.
					time.Sleep(time.Second)
				}
				grownBytes := readLiveBytes() - initialBytes
				require.Less(t, grownBytes, testClientMemoryMiB<<20+clientSideBytes)
				other := server.connectFrameClient(2, 1<<16)
				require.Equal(t, "200", other.getStatus(other.sendRequest(t, "GET", "/livez")))
				time.Sleep(2 * idleTimeout)
				synctest.Wait()
				require.Empty(t, f.clientMemory.usages)
			})
		})
	}
}

func TestClientAtItsMemoryLimitCanConnectAndPay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSmallClientFixture()
		server := f.servePipes(t, 10_000)
		waiting := server.connectFrameClient(1, 1<<16)
		for waiting.getStatus(waiting.sendRequest(t, "GET", heldSalePath)) != "429" {
			require.Less(t, waiting.requestCount, 1000)
		}
		for range 100 {
			server.sendRawInput(1, encodeHTTP2Probe(t, 1))
		}
		server.connectFrameClient(1, 1<<16).sendHeldSubmission(t)
		time.Sleep(time.Second)
		require.Len(t, f.submissions, 1)
		require.Equal(t, waiting.requestCount-1, waiting.countOpenStreams())
		require.NoError(t, waiting.framer.WritePing(false, [8]byte{}), "the busy connection stays open")
	})
}

func TestDefaultClientMemoryHoldsAFullConnectionOfSubmissions(t *testing.T) {
	require.Less(t, h2server.MaxStreamCount*openPaymentBytes+1<<20, config.GetDefault().API.MaxClientMemoryMiB<<20)
}

func TestUnreadOutputOfManyConnectionsIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connectionCount, maxReservedBytes, maxBytesPerConnection = 512, 1 << 20, 80 << 10
		f := newFixture(nil)
		f.headerMemory.maxTotal = maxReservedBytes
		server, initialBytes := f.servePipes(t, 10_000), readLiveBytes()
		for range connectionCount {
			client := server.connectUnreadClient(1, 1<<20)
			_ = client.framer.WriteWindowUpdate(0, 1<<20)
			go client.writeRequests("GET", genesisPath, 1)
			synctest.Wait()
		}
		require.EqualValues(t, maxReservedBytes/2, f.headerMemory.GetTotal())
		require.Less(t, readLiveBytes()-initialBytes, maxReservedBytes+connectionCount*maxBytesPerConnection)
		time.Sleep(readTimeout + time.Second)
		require.Zero(t, f.headerMemory.GetTotal()+f.queryMemory.GetTotal()+f.GetClientMemoryBytes())
	})
}

func TestIncompleteHeadersOfATrustedProxyHaveBoundedMemory(t *testing.T) {
	largeProbe := encodeHTTP2Probe(t, 60_000)
	for _, input := range []string{"GET /livez HTTP/1.1\r\nX: " + strings.Repeat("a", 60_000), largeProbe[:len(largeProbe)-1]} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(trustPipeClients)
			server := f.servePipes(t, 10_000)
			other, initialBytes := server.connectFrameClient(1, 1<<16), readLiveBytes()
			for range 1500 {
				server.sendRawInput(1, input)
			}
			require.Less(t, readLiveBytes()-initialBytes, maxHeaderMemoryBytes)
			require.Equal(t, "200", other.getStatus(other.sendRequest(t, "GET", "/livez")))
		})
	}
}

func TestIdleConnectionsYieldTheirMemoryToRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waitCount = 500
		server := newSmallClientFixture().servePipes(t, 10_000)
		for range 300 {
			server.sendRawInput(1, encodeHTTP2Probe(t, 1))
		}
		waiting := server.connectFrameClient(1, 1<<16)
		for range waitCount {
			waiting.sendRequest(t, "GET", heldSalePath)
		}
		require.Equal(t, waitCount, waiting.countOpenStreams())
	})
}
