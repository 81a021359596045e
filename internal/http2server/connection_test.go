package http2server

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// frameClient writes single frames to a connection in virtual time.
type frameClient struct {
	*http2.Framer
	socket net.Conn
	frames chan string
	ended  chan struct{}
}

func connectClient(t *testing.T, server *Server) *frameClient {
	socket, serverSocket := net.Pipe()
	c := &frameClient{Framer: http2.NewFramer(socket, nil), socket: socket, frames: make(chan string, 1000), ended: make(chan struct{})}
	go func() {
		defer close(c.ended)
		server.serveConnection(context.Background(), serverSocket, serverSocket)
	}()
	t.Cleanup(func() { _ = socket.Close(); <-c.ended })
	_, err := socket.Write([]byte(http2.ClientPreface))
	require.NoError(t, err)
	return c
}

// startReading describes the frames that concern requests.
func (c *frameClient) startReading() *frameClient {
	framer := http2.NewFramer(nil, c.socket)
	framer.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	go func() {
		for frame, err := framer.ReadFrame(); err == nil; frame, err = framer.ReadFrame() {
			switch frame := frame.(type) {
			case *http2.MetaHeadersFrame:
				c.frames <- fmt.Sprintf("%d status %s", frame.StreamID, frame.PseudoValue("status"))
			case *http2.DataFrame:
				c.frames <- fmt.Sprintf("%d data %d %t", frame.StreamID, frame.Length, frame.StreamEnded())
			case *http2.RSTStreamFrame:
				c.frames <- fmt.Sprintf("%d reset %v", frame.StreamID, frame.ErrCode)
			case *http2.GoAwayFrame:
				c.frames <- fmt.Sprintf("goaway %v", frame.ErrCode)
			}
		}
	}()
	return c
}

func (c *frameClient) takeFrames() string {
	synctest.Wait()
	var frames []string
	for len(c.frames) > 0 {
		frames = append(frames, <-c.frames)
	}
	return strings.Join(frames, ", ")
}

// openStream takes further headers as names and values in turn.
func (c *frameClient) openStream(id uint32, path string, isEnded bool, headers ...string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	headers = append([]string{":method", "POST", ":scheme", "http", ":path", path}, headers...)
	for index := 0; index < len(headers); index += 2 {
		_ = encoder.WriteField(hpack.HeaderField{Name: headers[index], Value: headers[index+1]})
	}
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: isEnded})
}

func (c *frameClient) postBody(id uint32, path, body string, headers ...string) {
	c.openStream(id, path, false, headers...)
	_ = c.WriteData(id, true, []byte(body))
}

func TestFrameSequences(t *testing.T) {
	for name, test := range map[string]struct {
		send     func(*frameClient)
		expected string
	}{
		"even stream":        {func(c *frameClient) { c.openStream(2, "/", true) }, "goaway PROTOCOL_ERROR"},
		"data, idle stream":  {func(c *frameClient) { _ = c.WriteData(1, true, nil) }, "goaway PROTOCOL_ERROR"},
		"long frame":         {func(c *frameClient) { _ = c.WriteData(1, true, make([]byte, maxFrameBytes+1)) }, "goaway FRAME_SIZE_ERROR"},
		"window overflow":    {func(c *frameClient) { _ = c.WriteWindowUpdate(0, math.MaxInt32) }, "goaway FLOW_CONTROL_ERROR"},
		"no path":            {func(c *frameClient) { c.openStream(1, "", true) }, "1 reset PROTOCOL_ERROR"},
		"invalid path":       {func(c *frameClient) { c.openStream(1, "/%", true) }, "1 reset PROTOCOL_ERROR"},
		"upper case header":  {func(c *frameClient) { c.postBody(1, "/", "body", "Echo", "1") }, "1 reset PROTOCOL_ERROR"},
		"connection header":  {func(c *frameClient) { c.postBody(1, "/", "body", "upgrade", "h2c") }, "1 reset PROTOCOL_ERROR"},
		"wrong length":       {func(c *frameClient) { c.postBody(1, "/", "body", "content-length", "5") }, "1 reset PROTOCOL_ERROR"},
		"data after the end": {func(c *frameClient) { c.postBody(1, "/wait", ""); _ = c.WriteData(1, true, nil) }, "1 reset STREAM_CLOSED"},
		"continue":           {func(c *frameClient) { c.openStream(1, "/", false, "expect", "100-continue") }, "1 status 100"},
		"long headers": {func(c *frameClient) {
			var headers []string
			for range 100 {
				headers = append(headers, "echo", strings.Repeat("a", 1000))
			}
			c.openStream(1, "/", true, headers...)
		}, "1 status 431, 1 data 0 true"},
		"long body that ends": {func(c *frameClient) {
			c.openStream(1, "/", false)
			_ = c.WriteData(1, false, make([]byte, testMaxBodyBytes+1))
			synctest.Wait()
			_ = c.WriteData(1, true, nil)
		}, "1 status 413, 1 data 0 true"},
		"long body": {func(c *frameClient) {
			c.openStream(1, "/", false)
			for range receiveWindow / maxFrameBytes {
				_ = c.WriteData(1, false, make([]byte, maxFrameBytes))
			}
		}, "1 status 413, 1 data 0 true, 1 reset NO_ERROR"},
		"slow body": {func(c *frameClient) {
			c.openStream(1, "/", false)
			time.Sleep(testTimeout + timeoutResolution)
		}, "1 status 408, 1 data 0 true, 1 reset NO_ERROR"},
		"slow handler": {func(c *frameClient) {
			c.openStream(1, "/wait", true)
			time.Sleep(3*testTimeout + timeoutResolution)
		}, "1 reset INTERNAL_ERROR"},
		"idle": {func(c *frameClient) {
			c.postBody(1, "/", "body")
			time.Sleep(13 * testTimeout)
		}, "1 status 200, 1 data 4 true, goaway NO_ERROR"},
		"too many streams": {func(c *frameClient) {
			for index := range uint32(testMaxStreams + 1) {
				c.openStream(2*index+1, "/", false)
			}
		}, "101 reset REFUSED_STREAM"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := connectClient(t, newTestServer(handleTestRequest, nil)).startReading()
				test.send(c)
				require.Equal(t, test.expected, c.takeFrames())
			})
		})
	}
}

func TestBodiesFollowBothWindows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := connectClient(t, newTestServer(handleTestRequest, nil)).startReading()
		_ = c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1})
		c.postBody(1, "/?repeat=16400", "body")
		require.Equal(t, "1 status 200, 1 data 1 false", c.takeFrames())
		_ = c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 4})
		require.Equal(t, "1 data 3 false", c.takeFrames())
		_ = c.WriteWindowUpdate(1, 1<<20)
		require.Equal(t, strings.Repeat("1 data 16384 false, ", 3)+"1 data 16379 false", c.takeFrames())
		_ = c.WriteWindowUpdate(0, 100)
		require.Equal(t, "1 data 65 false, 1 data 0 true", c.takeFrames())
	})
}

func TestResetsDoNotMultiplyHandlers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var canceledCount atomic.Int64
		release := make(chan struct{})
		defer close(release)
		c := connectClient(t, newTestServer(func(_ http.ResponseWriter, request *http.Request) {
			<-request.Context().Done()
			canceledCount.Add(1)
			<-release
		}, nil)).startReading()
		for id := uint32(1); id <= 2*testMaxStreams+1; id += 2 {
			c.openStream(id, "/", true)
			_ = c.WriteRSTStream(id, http2.ErrCodeCancel)
		}
		require.Equal(t, "101 reset REFUSED_STREAM", c.takeFrames())
		require.EqualValues(t, testMaxStreams, canceledCount.Load())
	})
}

func TestClientThatDoesNotReadIsPausedAndClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pingBytes = 17
		c, start, pingCount := connectClient(t, newTestServer(handleTestRequest, nil)), time.Now(), 0
		for c.WritePing(false, [8]byte{}) == nil {
			pingCount++
			require.Less(t, pingCount*pingBytes, 3*maxOutputBytes)
		}
		require.Equal(t, testTimeout, time.Since(start))
	})
}

func FuzzConnection(f *testing.F) {
	var seed bytes.Buffer
	c := &frameClient{Framer: http2.NewFramer(&seed, nil)}
	_ = c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 2})
	c.postBody(1, "/", "body", "content-length", "4")
	c.openStream(3, "/wait", true)
	_ = c.WriteWindowUpdate(1, 10)
	_ = c.WriteRSTStream(3, http2.ErrCodeCancel)
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, input []byte) {
		server := newTestServer(func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = writer.Write(make([]byte, 2*maxBufferedBytes))
		},
			func(stream *Stream) bool {
				if stream.Target == "/" {
					stream.Respond(http.StatusOK, nil, stream.Body)
				}
				return stream.Target == "/"
			})
		socket, serverSocket := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, socket) }()
		current := newConnection(t.Context(), server, serverSocket)
		current.serve(io.MultiReader(strings.NewReader(http2.ClientPreface), bytes.NewReader(input)))
		require.NoError(t, serverSocket.Close())
		current.mutex.Lock()
		defer current.mutex.Unlock()
		require.Empty(t, current.streams)
		require.Zero(t, current.incompleteBytes)
	})
}
