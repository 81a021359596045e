package h2filter

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

const endFlags = http2.FlagHeadersEndHeaders | http2.FlagHeadersEndStream

func TestPassedRequestUsesTheTableEntryOfAnAnsweredOne(t *testing.T) {
	c := connectClient(t, true, minSharedWindowBytes)
	for _, length := range []int{1, 126, 127, 128, 255, 3000} {
		value := strings.Repeat("v", length)
		require.Equal(t, streamResult{status: "429", body: rejectionBody, isEnded: true}, c.fetchPath(excessPath, "x-value", value))
		require.Equal(t, value+"||", c.fetchPath("/", "x-value", value).body)
		require.Equal(t, 5, c.block.Len(), "each field must be a table index")
	}
}

func TestRandomInterleavedRequests(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	c := connectClient(t, true, 1<<30, useExtensionServer)
	statusCounts := map[string]int{}
	for range 100 {
		var streamIDs [8]uint32
		var paths, values [8]string
		for index := range streamIDs {
			paths[index], values[index] = []string{"/", excessPath}[random.IntN(2)], strings.Repeat(strconv.Itoa(random.IntN(30)), 200)
			block := c.encodeRequest(paths[index], "x-value", values[index])
			offset := random.IntN(len(block) + 1)
			streamIDs[index] = c.openStream(http2.HeadersFrameParam{
				BlockFragment: block[:offset], PadLength: uint8(random.IntN(3)), Priority: http2.PriorityParam{Weight: uint8(random.IntN(3))},
			})
			require.NoError(t, c.WriteContinuation(streamIDs[index], true, block[offset:]))
		}
		for _, index := range random.Perm(len(streamIDs)) {
			c.sendData(streamIDs[index], true, values[index], random.IntN(256))
		}
		for index, streamID := range streamIDs {
			result, expected := c.readResult(streamID), values[index]+"|"+values[index]+"|"
			if statusCounts[result.status]++; paths[index] == excessPath && result.status == "429" {
				expected = rejectionBody
			}
			require.Equal(t, expected, result.body)
		}
	}
	require.Greater(t, statusCounts["429"], 300)
}

func TestTrailersReachTheHandlerAfterALaterStreamIsAnswered(t *testing.T) {
	c := connectClient(t, true, minSharedWindowBytes)
	streamID := c.openStream(http2.HeadersFrameParam{BlockFragment: c.encodeRequest("/", "trailer", "x-value"), EndHeaders: true})
	answeredID := c.startUpload(excessPath)
	c.sendFrame(http2.FrameHeaders, endFlags, answeredID, c.encodeFields("x-value", "indexed")...)
	c.sendData(streamID, false, "body", 0)
	c.sendFrame(http2.FrameHeaders, endFlags, streamID, c.encodeFields("x-value", "indexed")...)
	require.Equal(t, "|body|indexed", c.readResult(streamID).body)
	require.Equal(t, streamResult{status: "429", body: rejectionBody, isEnded: true}, c.results[answeredID])
}

func TestFilterResetsOnlyAnUploadOfSeveralFrames(t *testing.T) {
	c := connectClient(t, true, minSharedWindowBytes)
	for endsStream, expected := range map[bool]string{true: "", false: "NO_ERROR"} {
		streamID := c.startUpload(excessPath)
		c.sendData(streamID, endsStream, "body", 0)
		c.exchangePing()
		require.Equal(t, expected, c.results[streamID].resetCode)
	}
}

func TestFramesOfAnAnsweredStreamKeepTheConnectionOpen(t *testing.T) {
	c := connectClient(t, true, minSharedWindowBytes)
	for _, laterPath := range []string{excessPath, "/"} { // For the server, the stream is idle and then closed.
		streamID := c.startUpload(excessPath)
		require.Equal(t, "429", c.readResult(streamID).status)
		c.fetchPath(laterPath)
		c.sendData(streamID, false, "body", 3)
		require.NoError(t, c.WriteWindowUpdate(streamID, 1))
		require.NoError(t, c.WritePriority(streamID, http2.PriorityParam{Weight: 1}))
		require.NoError(t, c.WriteRSTStream(streamID, http2.ErrCodeCancel))
		c.sendFrame(0xee, 0, streamID, 1, 2, 3)
		require.Equal(t, "200", c.fetchPath("/").status)
	}
}

func TestInvalidInputHasTheSameResultAsWithoutTheFilter(t *testing.T) {
	// Stream 3 is answered, and the result of stream 5 is compared.
	sendFrame := func(frameType http2.FrameType, flags http2.Flags, streamID uint32, payload ...byte) func(*testClient) {
		return func(c *testClient) {
			c.sendFrame(frameType, flags, streamID, payload...)
			if streamID != 5 {
				c.sendRequest("/")
			}
		}
	}
	sendFields := func(count int, name, value string) func(*testClient) {
		return func(c *testClient) { c.sendRequest(excessPath, slices.Repeat([]string{name, value}, count)...) }
	}
	for name, sendInput := range map[string]func(*testClient){
		"uppercase name":             sendFields(1, "X-Value", "v"),
		"newline in a value":         sendFields(1, "x-value", "\n"),
		"duplicate pseudo-header":    sendFields(1, ":path", "/"),
		"header list over the limit": sendFields(9, "x-value", strings.Repeat("v", 1000)),
		"header list of 1 MB":        sendFields(1000, "x-value", strings.Repeat("v", 1000)),
		"value over the limit":       sendFields(1, "x-value", strings.Repeat("v", 9000)),
		"block over the limit":       sendFields(10, "x-value", strings.Repeat("~", 5000)),
		"unknown table index":        sendFrame(http2.FrameHeaders, endFlags, 5, 0xfe),
		"incomplete block":           sendFrame(http2.FrameHeaders, endFlags, 5, 0, 9),
		"empty block":                sendFrame(http2.FrameHeaders, endFlags, 5),
		"excess padding":             sendFrame(http2.FrameHeaders, endFlags|http2.FlagHeadersPadded, 5, 9),
		"HEADERS on stream 0":        sendFrame(http2.FrameHeaders, endFlags, 0),
		"even stream":                sendFrame(http2.FrameHeaders, endFlags, 2),
		"reused stream":              sendFrame(http2.FrameHeaders, endFlags, 3, 0x82, 0x84, 0x86),
		"missing CONTINUATION":       sendFrame(http2.FrameHeaders, 0, 7),
		"unexpected CONTINUATION":    sendFrame(http2.FrameContinuation, 0, 3),
		"short RST_STREAM":           sendFrame(http2.FrameRSTStream, 0, 3, 0),
		"PUSH_PROMISE":               sendFrame(http2.FramePushPromise, http2.FlagPushPromiseEndHeaders, 3, 0, 0, 0, 2),
		"DATA on an idle stream":     sendFrame(http2.FrameData, 0, 7),
		"zero window increment":      sendFrame(http2.FrameWindowUpdate, 0, 0, 0, 0, 0, 0),
		"short SETTINGS":             sendFrame(http2.FrameSettings, 0, 0, 0),
		"stream window of 2 GiB":     sendFrame(http2.FrameSettings, 0, 0, 0, 4, 0x80, 0, 0, 0),
		"frame over the limit": func(c *testClient) {
			c.sendBytes(appendFrameHeader(nil, http2.FrameHeader{Length: MaxFrameBytes + 1, StreamID: 3}))
		},
		"CONTINUATION over the limit": func(c *testClient) {
			streamID := c.openStream(http2.HeadersFrameParam{BlockFragment: c.encodeRequest(excessPath), EndStream: true})
			for index := range 12 {
				require.NoError(c.t, c.WriteContinuation(streamID, index == 11, c.encodeFields("x-value", strings.Repeat("v", 1000))))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			getOutcome := func(isFiltered bool, options ...func(*http.Server)) []any {
				c := connectClient(t, isFiltered, minSharedWindowBytes, options...)
				c.fetchPath(excessPath)
				c.exchangePing()
				sendInput(c)
				result := c.readResult(5)
				if c.nextStreamID = 7; c.goAwayCode == "" {
					require.Equal(t, "200", c.fetchPath("/").status)
				}
				return []any{result, c.goAwayCode}
			}
			require.Equal(t, getOutcome(false), getOutcome(true))
			require.Equal(t, getOutcome(false, useExtensionServer), getOutcome(true, useExtensionServer))
		})
	}
}

// memoryConnection implements only Read and Write.
type memoryConnection struct {
	net.Conn
	input  io.Reader
	output bytes.Buffer
}

func (c *memoryConnection) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }
func (c *memoryConnection) Write(data []byte) (int, error)  { return c.output.Write(data) }

func TestOtherInputPassesUnchanged(t *testing.T) {
	const dataFrame = "\x00\x00\x04\x00\x00\x00\x00\x00\x01body"
	for _, input := range []string{"POST /excess HTTP/1.1\r\n\r\n" + http2.ClientPreface + "x", http2.ClientPreface[:23] + "xyz", "PRI", http2.ClientPreface + dataFrame} {
		for _, reader := range []io.Reader{strings.NewReader(input), iotest.OneByteReader(strings.NewReader(input))} {
			require.NoError(t, iotest.TestReader(newTestConnection(&memoryConnection{input: reader}), []byte(input)))
		}
	}
}

func TestHTTP1RequestsReachTheHandler(t *testing.T) {
	server := startServer(t, true)
	for range 2 {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+excessPath, strings.NewReader(http2.ClientPreface))
		require.NoError(t, err)
		response, err := server.Client().Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, "|"+http2.ClientPreface+"|", string(body))
	}
}

func TestAnsweredStreamsRetainNoMemory(t *testing.T) {
	const requestCount = 10000
	measureHeapBytes := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // The second cycle empties sync.Pool.
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	c := connectClient(t, true, minSharedWindowBytes)
	initialBytes := measureHeapBytes()
	for index := range requestCount {
		require.Equal(t, "429", c.fetchPath(excessPath, "x-value", strconv.Itoa(index)).status)
		c.growWindow(len(rejectionBody))
		clear(c.results)
	}
	require.Less(t, measureHeapBytes()-initialBytes, 16*requestCount)
}
