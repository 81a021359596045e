package h2server

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// testLimits intercepts the requests for excessPath with status 429. The handler answers all requests with status 200.
	excessPath         = "/excess"
	testMaxHeaderBytes = 8 << 10
	testTimeout        = 30 * time.Second
)

var rejectionBody = strings.Repeat("r", 1000)

// testLimits grants all memory, and answers invalid headers as net/http does.
type testLimits struct{}

func (testLimits) ReserveHeaderBlock() error { return nil }
func (testLimits) ReleaseHeaderBlock()       {}
func (testLimits) ReserveBuffers(int) error  { return nil }
func (testLimits) ReserveOutput(int) bool    { return true }
func (testLimits) SetAwaitingWindow(bool)    {}

func (testLimits) InterceptRequest(request *http2.MetaHeadersFrame) *Response {
	if request.PseudoValue("path") != excessPath {
		return nil
	}
	return NewResponse(http.StatusTooManyRequests, http.Header{"Retry-After": {"1"}}, []byte(rejectionBody))
}

func (testLimits) RejectHeaders(status int) *Response {
	return NewResponse(status, nil, []byte("<h1>HTTP Error 431</h1><p>Request Header Field(s) Too Large</p>"))
}

// echoRequest responds with the number of bytes in the parameter size, or else with the request's X-Value header and body.
func echoRequest(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path == "/panic" {
		panic("test")
	}
	body, _ := io.ReadAll(request.Body)
	body = fmt.Appendf(nil, "%s|%s", request.Header.Get("X-Value"), body)
	if size, err := strconv.Atoi(request.URL.Query().Get("size")); err == nil {
		body = make([]byte, size)
	}
	_, _ = bytes.NewReader(body).WriteTo(writer)
}

// startServer returns a nil Server if isReference selects the HTTP/2 server of net/http.
func startServer(t testing.TB, isReference bool) (*httptest.Server, *Server) {
	listening := httptest.NewUnstartedServer(http.HandlerFunc(echoRequest))
	base := listening.Config
	base.MaxHeaderBytes, base.ErrorLog, base.DisableGeneralOptionsHandler = testMaxHeaderBytes, log.New(io.Discard, "", 0), true
	base.ReadTimeout, base.WriteTimeout, base.IdleTimeout = testTimeout, testTimeout, testTimeout
	defer listening.Start()
	if isReference {
		base.Protocols, base.HTTP2 = new(http.Protocols), &http.HTTP2Config{MaxReadFrameSize: MaxFrameBytes}
		base.Protocols.SetUnencryptedHTTP2(true)
		t.Cleanup(func() { _ = base.Close() }) // listening.Close would wait for 1 s after each connection error.
		return listening, nil
	}
	server := NewServer(base, func(net.Conn) Limits { return testLimits{} })
	t.Cleanup(func() { _ = server.Close() })
	return listening, server
}

type streamResult struct {
	status, body, resetCode string
	isEnded                 bool
}

// testClient is a synchronous HTTP/2 client that checks both connection windows at each frame.
type testClient struct {
	*http2.Framer
	t          *testing.T
	server     *Server
	connection net.Conn
	encoder    *hpack.Encoder // writes to block
	block      bytes.Buffer

	nextStreamID                        uint32
	results                             map[uint32]streamResult
	sendWindowBytes, receiveWindowBytes int
	pingAckCount, settingsAckCount      int
	goAwayCode                          string
}

// connectClient returns after a first response.
func connectClient(t *testing.T, isReference bool, windowIncrement int) *testClient {
	listening, server := startServer(t, isReference)
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", listening.Listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	c := &testClient{
		Framer: http2.NewFramer(connection, connection), t: t, server: server, connection: connection, nextStreamID: 1,
		results: map[uint32]streamResult{}, sendWindowBytes: initialWindowBytes, receiveWindowBytes: initialWindowBytes,
	}
	c.encoder, c.ReadMetaHeaders, c.AllowIllegalWrites = hpack.NewEncoder(&c.block), hpack.NewDecoder(headerTableBytes, nil), true
	c.sendBytes([]byte(http2.ClientPreface))
	c.changeSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30})
	c.growWindow(windowIncrement)
	require.Equal(t, "200", c.fetchPath("/").status)
	return c
}

func (c *testClient) sendBytes(data []byte) {
	_, err := c.connection.Write(data)
	require.NoError(c.t, err)
}

func (c *testClient) sendFrame(frameType http2.FrameType, flags http2.Flags, streamID uint32, payload ...byte) {
	require.NoError(c.t, c.WriteRawFrame(frameType, flags, streamID, payload))
}

func (c *testClient) changeSettings(settings ...http2.Setting) {
	previousCount := c.settingsAckCount
	require.NoError(c.t, c.WriteSettings(settings...))
	c.readUntil(func() bool { return c.settingsAckCount > previousCount })
}

func (c *testClient) growWindow(increment int) {
	c.receiveWindowBytes += increment
	require.NoError(c.t, c.WriteWindowUpdate(0, uint32(increment)))
}

func (c *testClient) encodeFields(namesAndValues ...string) []byte {
	c.block.Reset()
	for index := 0; index < len(namesAndValues); index += 2 {
		require.NoError(c.t, c.encoder.WriteField(hpack.HeaderField{Name: namesAndValues[index], Value: namesAndValues[index+1]}))
	}
	return bytes.Clone(c.block.Bytes())
}

func (c *testClient) encodeRequest(path string, namesAndValues ...string) []byte {
	return c.encodeFields(append([]string{":method", "POST", ":scheme", "http", ":authority", "test", ":path", path}, namesAndValues...)...)
}

// openStream sends headers on the next stream.
func (c *testClient) openStream(headers http2.HeadersFrameParam) (streamID uint32) {
	headers.StreamID = c.nextStreamID
	c.nextStreamID += 2
	require.NoError(c.t, c.WriteHeaders(headers))
	return headers.StreamID
}

func (c *testClient) sendRequest(path string, namesAndValues ...string) (streamID uint32) {
	return c.openStream(http2.HeadersFrameParam{BlockFragment: c.encodeRequest(path, namesAndValues...), EndHeaders: true, EndStream: true})
}

func (c *testClient) startUpload(path string) (streamID uint32) {
	return c.openStream(http2.HeadersFrameParam{BlockFragment: c.encodeRequest(path), EndHeaders: true})
}

func (c *testClient) sendData(streamID uint32, endsStream bool, data string, paddingBytes int) {
	frameBytes := 1 + len(data) + paddingBytes
	c.readUntil(func() bool { return c.sendWindowBytes >= frameBytes })
	c.sendWindowBytes -= frameBytes
	require.NoError(c.t, c.WriteDataPadded(streamID, endsStream, []byte(data), make([]byte, paddingBytes)))
}

func (c *testClient) fetchPath(path string, namesAndValues ...string) streamResult {
	return c.readResult(c.sendRequest(path, namesAndValues...))
}

func (c *testClient) readResult(streamID uint32) streamResult {
	c.readUntil(func() bool { return c.results[streamID].isEnded })
	return c.results[streamID]
}

// exchangePing returns once the server has processed all earlier frames.
func (c *testClient) exchangePing() {
	previousCount := c.pingAckCount
	require.NoError(c.t, c.WritePing(false, [8]byte{}))
	c.readUntil(func() bool { return c.pingAckCount > previousCount })
}

// readUntil also returns after a connection error.
func (c *testClient) readUntil(isDone func() bool) {
	for !isDone() && (c.goAwayCode == "" || c.goAwayCode == "NO_ERROR") {
		frame, err := c.ReadFrame()
		require.NoError(c.t, err)
		c.handleFrame(frame)
		require.GreaterOrEqual(c.t, c.receiveWindowBytes, 0)
		require.LessOrEqual(c.t, c.sendWindowBytes, receiveWindowBytes)
	}
}

func (c *testClient) handleFrame(frame http2.Frame) {
	result := c.results[frame.Header().StreamID]
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		require.Empty(c.t, result.status, "stream %d has two responses", frame.StreamID)
		result.status, result.isEnded = frame.PseudoValue("status"), frame.StreamEnded()
	case *http2.DataFrame:
		c.receiveWindowBytes -= int(frame.Length)
		result.body, result.isEnded = result.body+string(frame.Data()), frame.StreamEnded()
	case *http2.RSTStreamFrame:
		result.resetCode, result.isEnded = frame.ErrCode.String(), true
	case *http2.WindowUpdateFrame:
		if frame.StreamID == 0 {
			c.sendWindowBytes += int(frame.Increment)
		}
	case *http2.SettingsFrame:
		if frame.IsAck() {
			c.settingsAckCount++
		} else {
			require.NoError(c.t, c.WriteSettingsAck())
		}
	case *http2.PingFrame:
		if frame.IsAck() {
			c.pingAckCount++
		} else {
			require.NoError(c.t, c.WritePing(true, frame.Data))
		}
	case *http2.GoAwayFrame:
		c.goAwayCode = frame.ErrCode.String()
	}
	c.results[frame.Header().StreamID] = result
}
