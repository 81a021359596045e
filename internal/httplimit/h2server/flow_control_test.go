package h2server

import (
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

func TestBodiesReturnToTheSendWindow(t *testing.T) {
	c := connectClient(t, false, 1<<30)
	for index := range 500 {
		streamID := c.startUpload([]string{excessPath, "/"}[index%2])
		c.sendData(streamID, true, rejectionBody, 255)
		require.NotEmpty(t, c.readResult(streamID).status)
	}
	c.exchangePing()
	require.Greater(t, c.sendWindowBytes, receiveWindowBytes-minRefundBytes)
}

func TestUploadCanExceedBothWindows(t *testing.T) {
	listening, _ := startServer(t, false)
	transport := &http.Transport{Protocols: new(http.Protocols), ExpectContinueTimeout: time.Hour}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	sent := strings.Repeat("0123456", receiveWindowBytes/3)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, listening.URL, strings.NewReader(sent))
	require.NoError(t, err)
	request.Header.Set("Expect", "100-continue")
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	received, err := io.ReadAll(response.Body)
	require.NoError(t, errors.Join(err, response.Body.Close()))
	require.True(t, "|"+sent == string(received))
}

func TestBodyMustHaveItsDeclaredLength(t *testing.T) {
	c := connectClient(t, false, largeWindowBytes)
	for length, expected := range map[string]string{"3": "PROTOCOL_ERROR", "4": "", "5": "PROTOCOL_ERROR", "x": "PROTOCOL_ERROR"} {
		streamID := c.openStream(http2.HeadersFrameParam{BlockFragment: c.encodeRequest("/", "content-length", length), EndHeaders: true})
		c.sendData(streamID, true, "body", 0)
		require.Equal(t, expected, c.readResult(streamID).resetCode, length)
	}
}

func TestConcurrentResponsesStayWithinRandomWindows(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, streamWindowBytes := range []int{len(rejectionBody), 20_000, 1 << 20} {
		c := connectClient(t, false, 1)
		c.changeSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(streamWindowBytes)})
		sizes, windows := map[uint32]int{}, map[uint32]int{}
		for range 100 {
			path, size := excessPath, len(rejectionBody)
			if random.IntN(3) > 0 {
				size = random.IntN(1 << random.IntN(17))
				path = "/?size=" + strconv.Itoa(size)
			}
			streamID := c.sendRequest(path)
			sizes[streamID], windows[streamID] = size, streamWindowBytes
		}
		c.readUntil(func() bool {
			if c.receiveWindowBytes == 0 {
				c.growWindow(1 + random.IntN(30_000))
			}
			for streamID, size := range sizes {
				result := c.results[streamID]
				require.LessOrEqual(t, len(result.body), windows[streamID])
				if result.isEnded {
					require.Equal(t, size, len(result.body))
					delete(sizes, streamID)
				} else if len(result.body) == windows[streamID] {
					windows[streamID] += 9000
					require.NoError(t, c.WriteWindowUpdate(streamID, 9000))
				}
			}
			return len(sizes) == 0
		})
	}
}

func TestServerFollowsTheClientsSettings(t *testing.T) {
	c := connectClient(t, false, largeWindowBytes)
	c.changeSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
	require.Equal(t, streamResult{status: "429", isEnded: true}, c.fetchPath(excessPath))
	streamID := c.sendRequest("/?size=5")
	c.readUntil(func() bool { return c.results[streamID].status != "" })
	c.changeSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(len(rejectionBody))})
	require.Len(t, c.readResult(streamID).body, 5)
	c.changeSettings(http2.Setting{ID: http2.SettingHeaderTableSize})
	c.ReadMetaHeaders = hpack.NewDecoder(0, nil)
	for range 2 {
		require.Equal(t, rejectionBody, c.fetchPath(excessPath).body)
	}
}
