package httplimit

import (
	"bytes"
	"errors"
	"io"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"voltra.dev/voltra/internal/httplimit/h2server"
)

// connectUnreadClient returns a client that reads nothing.
func (s *pipeServer) connectUnreadClient(index ClientIndex, streamWindowBytes uint32) *frameClient {
	client := &frameClient{socket: s.dialClient(index)}
	client.framer, client.encoder = http2.NewFramer(client.socket, nil), hpack.NewEncoder(&client.block)
	_, err := io.WriteString(client.socket, http2.ClientPreface)
	require.NoError(s.t, errors.Join(err, client.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindowBytes})))
	return client
}

// writeRequests sends the headers of count requests in one write, as nghttp2 sends them before any body. The server can close the connection.
func (c *frameClient) writeRequests(method, path string, count int) {
	var frames bytes.Buffer
	framer := http2.NewFramer(&frames, nil)
	for ; count > 0; count, c.requestCount = count-1, c.requestCount+1 {
		c.block.Reset()
		for _, field := range []hpack.HeaderField{{Name: ":method", Value: method}, {Name: ":scheme", Value: "http"}, {Name: ":path", Value: path}} {
			_ = c.encoder.WriteField(field)
		}
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: uint32(2*c.requestCount + 1), BlockFragment: c.block.Bytes(), EndHeaders: true, EndStream: method != "POST"})
	}
	_, _ = c.socket.Write(frames.Bytes())
}

// KB511
func TestBurstBeyondTheMemoryForRequestsIsAnsweredIfTheClientReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const burstCount = 4000
		f := newSmallMemoryFixture()
		client := f.servePipes(t, 100).connectFrameClient(1, 1<<16)
		require.NoError(t, client.framer.WriteWindowUpdate(0, 1<<30))
		client.writeRequests("POST", submitPath, burstCount)
		time.Sleep(3 * abortTimeout)
		require.Equal(t, map[string]int{"429": burstCount - testMemoryBytes/2/baseRequestBytes}, client.countStatuses())
		require.Equal(t, "200", client.getStatus(client.sendRequest(t, "GET", "/livez")))
	})
}

func TestBurstBeyondTheMemoryForRequestsClosesAConnectionThatIsNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSmallMemoryFixture()
		server := f.servePipes(t, 100)
		go server.connectUnreadClient(1, 1<<16).writeRequests("POST", submitPath, h2server.MaxStreamCount)
		time.Sleep(3 * abortTimeout)
		require.Equal(t, testMemoryBytes/2, f.paymentMemory.GetTotal(), "the client's share")
		require.Less(t, runtime.NumGoroutine(), testMemoryBytes/baseRequestBytes, "the rejections must not wait in handlers")
		time.Sleep(7 * time.Second) // The admitted requests wait for their bodies until the documented 10 s.
		synctest.Wait()
		require.Zero(t, f.paymentMemory.GetTotal()+f.headerMemory.GetTotal()+f.GetClientMemoryBytes())
	})
}
