package httplimit

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"voltra.dev/voltra/internal/httplimit/h2server"
)

// addressedPipe is a pipe with an IP address as its remote address.
type addressedPipe struct {
	net.Conn
	address netip.Addr
}

func (p addressedPipe) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(p.address, 1))
}

// pipeServer is the HTTP server of a fixture in virtual time.
type pipeServer struct {
	t        *testing.T
	listener pipeListener
	usesTLS  bool
}

func (f *fixture) servePipes(t *testing.T, maxConnections int) *pipeServer {
	return f.serveHandler(t, maxConnections, f)
}

func (f *fixture) serveHandler(t *testing.T, maxConnections int, handler http.Handler) *pipeServer {
	listener := make(pipeListener)
	return startPipeServer(t, f.NewHTTPServer(handler), listener, f.LimitConnections(listener, maxConnections))
}

// startPipeServer serves wrapped, which accepts from listener.
func startPipeServer(t *testing.T, server *h2server.Server, listener pipeListener, wrapped net.Listener) *pipeServer {
	go func() { _ = server.Serve(wrapped) }()
	t.Cleanup(func() {
		time.Sleep(time.Minute)
		require.NoError(t, server.Close())
	})
	return &pipeServer{t: t, listener: listener}
}

func (s *pipeServer) dialClient(client ClientIndex) net.Conn {
	address := netip.AddrFrom4([4]byte{192, 0, 2, byte(client)})
	local, remote := net.Pipe()
	s.listener <- addressedPipe{remote, address}
	s.t.Cleanup(func() { _ = local.Close() })
	return local
}

// frameClient reads every frame, and sends no WINDOW_UPDATE.
type frameClient struct {
	socket       net.Conn
	framer       *http2.Framer
	encoder      *hpack.Encoder // writes to block
	block        bytes.Buffer
	requestCount int

	mutex        sync.Mutex
	statuses     map[uint32]string
	endedStreams map[uint32]bool
}

func (s *pipeServer) connectFrameClient(client ClientIndex, streamWindowBytes uint32) *frameClient {
	c := &frameClient{socket: s.dialClient(client), statuses: map[uint32]string{}, endedStreams: map[uint32]bool{}}
	if s.usesTLS {
		c.socket = newTLSClient(c.socket, "h2")
	}
	c.framer, c.encoder = http2.NewFramer(c.socket, c.socket), hpack.NewEncoder(&c.block)
	c.framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	go c.readFrames()
	_, err := io.WriteString(c.socket, http2.ClientPreface)
	require.NoError(s.t, errors.Join(err, c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindowBytes})))
	return c
}

func (c *frameClient) readFrames() {
	for frame, err := c.framer.ReadFrame(); err == nil; frame, err = c.framer.ReadFrame() {
		header := frame.Header()
		c.mutex.Lock()
		if response, isResponse := frame.(*http2.MetaHeadersFrame); isResponse {
			c.statuses[header.StreamID] = response.PseudoValue("status")
		}
		if header.StreamID != 0 && (header.Type == http2.FrameRSTStream || header.Flags.Has(http2.FlagDataEndStream)) {
			c.endedStreams[header.StreamID] = true
		}
		c.mutex.Unlock()
	}
}

// sendRequest returns once the server is idle. A POST request has a body that never arrives.
func (c *frameClient) sendRequest(t *testing.T, method, path string, fields ...hpack.HeaderField) (streamID uint32) {
	c.block.Reset()
	for _, field := range append([]hpack.HeaderField{{Name: ":method", Value: method}, {Name: ":scheme", Value: "http"}, {Name: ":path", Value: path}}, fields...) {
		require.NoError(t, c.encoder.WriteField(field))
	}
	streamID = uint32(2*c.requestCount + 1)
	c.requestCount++
	require.NoError(t, c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: c.block.Bytes(), EndStream: method != http.MethodPost, EndHeaders: true}))
	if synctest.Wait(); method == http.MethodPost {
		time.Sleep(readInterval)
	}
	return streamID
}

func (c *frameClient) getStatus(streamID uint32) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.statuses[streamID]
}

func (c *frameClient) countOpenStreams() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.requestCount - len(c.endedStreams)
}

const testMemoryBytes = 200 * baseRequestBytes

func newSmallMemoryFixture() *fixture {
	f := newFixture(nil)
	f.paymentMemory.maxTotal, f.queryMemory.maxTotal = testMemoryBytes, testMemoryBytes
	return f
}

var heldLookupPath = "/v1/payments/" + strings.Repeat("ab", 32) + "?wait_ms=30000"

func TestOpenRequestsOfEveryRouteHaveBoundedMemory(t *testing.T) {
	largeField := []hpack.HeaderField{{Name: "x", Value: strings.Repeat("a", 3000)}}
	for name, test := range map[string]struct {
		method, path string
		fields       []hpack.HeaderField
		extraBytes   int
	}{
		"probe":          {method: "GET", path: "/livez"},
		"unknown route":  {method: "GET", path: "/unknown"},
		"redirect":       {method: "GET", path: "//livez"},
		"query":          {method: "GET", path: "/v1/status"},
		"scrape":         {method: "GET", path: "/metrics"},
		"large response": {method: "GET", path: "/openapi.json", extraBytes: 16 << 10},
		"missing body":   {method: "POST", path: submitPath},
		"large headers":  {method: "GET", path: "/livez", fields: slices.Repeat(largeField, 20), extraBytes: 55_000},
		"held lookup":    {method: "GET", path: heldLookupPath, fields: slices.Repeat(largeField, 20), extraBytes: 40_000},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newSmallMemoryFixture()
				server := f.servePipes(t, 100)
				flooding := []*frameClient{server.connectFrameClient(1, 0), server.connectFrameClient(1, 0)}
				for index := range 400 {
					flooding[index%2].sendRequest(t, test.method, test.path, test.fields...)
				}
				openCount := flooding[0].countOpenStreams() + flooding[1].countOpenStreams()
				require.Positive(t, openCount)
				require.LessOrEqual(t, openCount, testMemoryBytes/2/(baseRequestBytes+test.extraBytes)+len(flooding), "the share, and one rejection per connection")
				other := server.connectFrameClient(2, 1<<16)
				require.Equal(t, "200", other.getStatus(other.sendRequest(t, "GET", "/livez")))

				require.NoError(t, errors.Join(flooding[0].socket.Close(), flooding[1].socket.Close()))
				time.Sleep(time.Second)
				require.Zero(t, f.paymentMemory.GetTotal()+f.queryMemory.GetTotal()+f.headerMemory.GetTotal())
			})
		})
	}
}

func TestInvalidHeadersLeaveNoOpenRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newSmallMemoryFixture().servePipes(t, 100).connectFrameClient(1, 0)
		for range 200 {
			client.sendRequest(t, "GET", "/livez", slices.Repeat([]hpack.HeaderField{{Name: "x", Value: strings.Repeat("a", 3000)}}, 30)...)
			client.sendRequest(t, "GET", "/livez", hpack.HeaderField{Name: "upgrade", Value: "x"})
		}
		require.Equal(t, map[string]int{"431": 200, "400": 200}, client.countStatuses())
		require.Zero(t, client.countOpenStreams())
	})
}

func TestStalledResponsesOfManyClientsLeaveMemoryForAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newSmallMemoryFixture().servePipes(t, 100)
		var flooding []*frameClient
		for client := range ClientIndex(30) {
			flooding = append(flooding, server.connectFrameClient(client, 0))
			for range 110 {
				flooding[client].sendRequest(t, "GET", "/livez")
			}
		}
		openCount := 0
		for _, client := range flooding {
			openCount += client.countOpenStreams()
		}
		require.LessOrEqual(t, openCount, testMemoryBytes/baseRequestBytes+len(flooding))
		other := server.connectFrameClient(99, 0)
		for range 5 {
			require.Equal(t, "200", other.getStatus(other.sendRequest(t, "GET", "/livez")))
		}
	})
}

func TestWaitingRequestsNeedNoRequestMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newSmallMemoryFixture().servePipes(t, 100).connectFrameClient(1, 1<<16)
		for range 400 {
			client.sendRequest(t, "GET", heldLookupPath)
		}
		require.Equal(t, 400, client.countOpenStreams())
	})
}
