package httplimit

import (
	"bytes"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// runWithBothTransports passes test a function that opens an HTTP/2 connection and sends one GET of path.
func runWithBothTransports(t *testing.T, test func(t *testing.T, sendRequest func(path string) net.Conn)) {
	for name, isTLS := range map[string]bool{"cleartext": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newSmallClientFixture()
				startServer := f.servePipes
				if isTLS {
					startServer = f.serveTLSPipes
				}
				server := startServer(t, 10_000)
				test(t, func(path string) net.Conn {
					socket := server.dialClient(0)
					if isTLS {
						socket = newTLSClient(socket, http2.NextProtoTLS)
					}
					var block bytes.Buffer
					encoder := hpack.NewEncoder(&block)
					for name, value := range map[string]string{":method": "GET", ":scheme": "http", ":path": path} {
						require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: name, Value: value}))
					}
					input := bytes.NewBufferString(http2.ClientPreface)
					framer := http2.NewFramer(input, nil)
					require.NoError(t, framer.WriteSettings())
					require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true}))
					go func() { _, _ = input.WriteTo(socket) }()
					return socket
				})
			})
		})
	}
}

// KB214
func TestConnectionClosedWithAnOpenStreamIsFreed(t *testing.T) {
	runWithBothTransports(t, func(t *testing.T, sendRequest func(string) net.Conn) {
		const connectionCount, maxBytesPerConnection = 1000, 4 << 10
		initialBytes := readLiveBytes()
		for range connectionCount {
			socket := sendRequest(heldSalePath)
			go func() { _, _ = io.Copy(io.Discard, socket) }()
			time.Sleep(50 * time.Millisecond)
			_ = socket.Close()
		}
		for range 20 { // In virtual time, a stopped timer keeps its closed connection reachable until it is the earliest.
			time.Sleep(time.Second)
		}
		require.Less(t, readLiveBytes()-initialBytes, connectionCount*maxBytesPerConnection, "bytes that closed connections hold")
	})
}

func TestIdleConnectionGetsAGracefulGoAway(t *testing.T) {
	runWithBothTransports(t, func(t *testing.T, sendRequest func(string) net.Conn) {
		for _, path := range []string{"/livez", heldSalePath} {
			socket := sendRequest(path)
			framer := http2.NewFramer(socket, socket)
			var respondedAt time.Time
			var goAway *http2.GoAwayFrame
			for goAway == nil {
				frame, err := framer.ReadFrame()
				require.NoError(t, err)
				if goAway, _ = frame.(*http2.GoAwayFrame); frame.Header().StreamID == 1 && frame.Header().Flags.Has(http2.FlagDataEndStream) {
					respondedAt = time.Now()
					time.AfterFunc(idleTimeout/2, func() { _ = framer.WritePing(false, [8]byte{}) }) // It does not count as activity.
				}
			}
			require.Equal(t, idleTimeout, time.Since(respondedAt))
			require.Equal(t, http2.ErrCodeNo, goAway.ErrCode)
			require.EqualValues(t, 1, goAway.LastStreamID)
			_, err := framer.ReadFrame()
			require.ErrorIs(t, err, io.EOF)
		}
	})
}
