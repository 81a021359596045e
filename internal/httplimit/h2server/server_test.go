package h2server

import (
	"errors"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

const endFlags, largeWindowBytes = http2.FlagHeadersEndHeaders | http2.FlagHeadersEndStream, 1 << 20

func TestPassedRequestUsesTheTableEntryOfAnAnsweredOne(t *testing.T) {
	c := connectClient(t, false, largeWindowBytes)
	for _, length := range []int{1, 126, 127, 128, 255, 3000} {
		value := strings.Repeat("v", length)
		require.Equal(t, streamResult{status: "429", body: rejectionBody, isEnded: true}, c.fetchPath(excessPath, "x-value", value))
		require.Equal(t, value+"|", c.fetchPath("/", "x-value", value).body)
		require.Equal(t, 5, c.block.Len(), "each field must be a table index")
	}
}

func TestRandomInterleavedRequests(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	c := connectClient(t, false, 1<<30)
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
			result, expected := c.readResult(streamID), values[index]+"|"+values[index]
			if statusCounts[result.status]++; paths[index] == excessPath {
				expected = rejectionBody
			}
			require.Equal(t, expected, result.body)
		}
	}
	require.Greater(t, statusCounts["429"], 300)
}

func TestTrailersEndTheBody(t *testing.T) {
	c := connectClient(t, false, largeWindowBytes)
	streamID := c.openStream(http2.HeadersFrameParam{BlockFragment: c.encodeRequest("/", "trailer", "x-value"), EndHeaders: true})
	answeredID := c.startUpload(excessPath)
	c.sendFrame(http2.FrameHeaders, endFlags, answeredID, c.encodeFields("x-value", "indexed")...)
	c.sendData(streamID, false, "body", 0)
	c.sendFrame(http2.FrameHeaders, endFlags, streamID, c.encodeFields("x-value", "indexed")...)
	require.Equal(t, "|body", c.readResult(streamID).body)
	require.Equal(t, streamResult{status: "429", body: rejectionBody, isEnded: true}, c.results[answeredID])
}

func TestClientCanFinishAnUploadAfterItsResponse(t *testing.T) {
	c := connectClient(t, false, largeWindowBytes)
	streamID := c.startUpload(excessPath)
	for index := range 3 {
		c.sendData(streamID, index == 2, "body", 0)
	}
	c.exchangePing()
	require.Equal(t, streamResult{status: "429", body: rejectionBody, isEnded: true}, c.results[streamID])
}

func TestFramesOfAnAnsweredStreamKeepTheConnectionOpen(t *testing.T) {
	c := connectClient(t, false, largeWindowBytes)
	for _, laterPath := range []string{excessPath, "/"} {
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

func TestInvalidInputHasTheSameResultAsInNetHTTP(t *testing.T) {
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
		return func(c *testClient) { c.sendRequest("/", slices.Repeat([]string{name, value}, count)...) }
	}
	for name, sendInput := range map[string]func(*testClient){
		"uppercase name":               sendFields(1, "X-Value", "v"),
		"newline in a value":           sendFields(1, "x-value", "\n"),
		"duplicate pseudo-header":      sendFields(1, ":path", "/"),
		"header list over the limit":   sendFields(9, "x-value", strings.Repeat("v", 1000)),
		"header list of 1 MB":          sendFields(1000, "x-value", strings.Repeat("v", 1000)),
		"value over the limit":         sendFields(1, "x-value", strings.Repeat("v", 9000)),
		"block over the limit":         sendFields(10, "x-value", strings.Repeat("~", 5000)),
		"unknown table index":          sendFrame(http2.FrameHeaders, endFlags, 5, 0xfe),
		"incomplete block":             sendFrame(http2.FrameHeaders, endFlags, 5, 0, 9),
		"empty block":                  sendFrame(http2.FrameHeaders, endFlags, 5),
		"excess padding":               sendFrame(http2.FrameHeaders, endFlags|http2.FlagHeadersPadded, 5, 9),
		"HEADERS on stream 0":          sendFrame(http2.FrameHeaders, endFlags, 0),
		"even stream":                  sendFrame(http2.FrameHeaders, endFlags, 2),
		"reused stream":                sendFrame(http2.FrameHeaders, endFlags, 3, 0x82, 0x84, 0x86),
		"missing CONTINUATION":         sendFrame(http2.FrameHeaders, 0, 7),
		"unexpected CONTINUATION":      sendFrame(http2.FrameContinuation, 0, 3),
		"short RST_STREAM":             sendFrame(http2.FrameRSTStream, 0, 3, 0),
		"PUSH_PROMISE":                 sendFrame(http2.FramePushPromise, http2.FlagPushPromiseEndHeaders, 3, 0, 0, 0, 2),
		"DATA on an idle stream":       sendFrame(http2.FrameData, 0, 7),
		"zero window increment":        sendFrame(http2.FrameWindowUpdate, 0, 0, 0, 0, 0, 0),
		"short SETTINGS":               sendFrame(http2.FrameSettings, 0, 0, 0),
		"stream window of 2 GiB":       sendFrame(http2.FrameSettings, 0, 0, 0, 4, 0x80, 0, 0, 0),
		"window over 2 GiB":            sendFrame(http2.FrameWindowUpdate, 0, 0, 0x7f, 0xff, 0xff, 0xff),
		"RST_STREAM on an idle stream": sendFrame(http2.FrameRSTStream, 0, 9, 0, 0, 0, 0),
		"panic of the handler":         func(c *testClient) { c.sendRequest("/panic") },
		"frame over the limit": func(c *testClient) {
			c.sendBytes([]byte{0, MaxFrameBytes >> 8, 1, 0, 0, 0, 0, 0, 3})
		},
		"CONTINUATION over the limit": func(c *testClient) {
			streamID := c.openStream(http2.HeadersFrameParam{BlockFragment: c.encodeRequest("/"), EndStream: true})
			for index := range 24 {
				require.NoError(c.t, c.WriteContinuation(streamID, index == 23, c.encodeFields("x-value", strings.Repeat("v", 1000+index))))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			getOutcome := func(isReference bool) []any {
				c := connectClient(t, isReference, largeWindowBytes)
				c.fetchPath(excessPath)
				c.exchangePing()
				sendInput(c)
				result := c.readResult(5)
				if c.nextStreamID = 7; c.goAwayCode == "" {
					require.Equal(t, "200", c.fetchPath("/").status)
				}
				return []any{result, c.goAwayCode}
			}
			require.Equal(t, getOutcome(true), getOutcome(false))
		})
	}
}

func TestHTTP1RequestsReachTheHandler(t *testing.T) {
	server, _ := startServer(t, false)
	for range 2 {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+excessPath, strings.NewReader(http2.ClientPreface))
		require.NoError(t, err)
		response, err := server.Client().Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, "|"+http2.ClientPreface, string(body))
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
	c := connectClient(t, false, largeWindowBytes)
	initialBytes := measureHeapBytes()
	for index := range requestCount {
		require.Equal(t, "429", c.fetchPath(excessPath, "x-value", strconv.Itoa(index)).status)
		c.growWindow(len(rejectionBody))
		clear(c.results)
	}
	require.Less(t, measureHeapBytes()-initialBytes, 16*requestCount)
}

func TestMalformedRequestsAreThoseThatNetHTTPResets(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	reference, tested := connectClient(t, true, 1<<30), connectClient(t, false, 1<<30)
	resetCounts := map[bool]int{}
	for range 2000 {
		var namesAndValues []string
		// Each row has the name, the usual value, and the other values. An empty value omits the field.
		for _, row := range [][]string{
			{":method", "GET", "", "OPTIONS", "HEAD"},
			{":scheme", "http", "", "https", "ftp"},
			{":path", "/", "", "*", "a", "//[a", "/%", "/%41", "/?%", "/a\tb", "/a b", "/\xff"},
			{":authority", "a", "", "u@a"},
			{":protocol", "", "websocket"},
		} {
			value := row[1]
			if random.IntN(3) == 0 {
				value = row[1+random.IntN(len(row)-1)]
			}
			if value != "" {
				namesAndValues = append(namesAndValues, row[0], value)
			}
		}
		getResult := func(c *testClient) streamResult {
			return c.readResult(c.openStream(http2.HeadersFrameParam{BlockFragment: c.encodeFields(namesAndValues...), EndHeaders: true, EndStream: true}))
		}
		expected := getResult(reference)
		require.Equal(t, expected, getResult(tested), "%q", namesAndValues)
		resetCounts[expected.status == ""]++
	}
	require.Greater(t, min(resetCounts[false], resetCounts[true]), 500)
}

func TestShutdownCompletesTheOpenRequestsAndRefusesLaterOnes(t *testing.T) {
	c := connectClient(t, false, largeWindowBytes)
	openID := c.startUpload("/")
	c.exchangePing()
	shutdownError := make(chan error)
	go func() { shutdownError <- c.server.Shutdown(t.Context()) }()
	c.readUntil(func() bool { return c.goAwayCode != "" })
	require.Equal(t, streamResult{resetCode: "REFUSED_STREAM", isEnded: true}, c.fetchPath("/"))
	c.sendData(openID, true, "body", 0)
	require.Equal(t, []string{"|body", "NO_ERROR"}, []string{c.readResult(openID).body, c.goAwayCode})
	require.NoError(t, errors.Join(c.connection.Close(), <-shutdownError))
}

func TestRequestsBeyondTheStreamLimitAreRefused(t *testing.T) {
	c := connectClient(t, false, largeWindowBytes)
	for range MaxStreamCount {
		c.startUpload("/")
	}
	require.Equal(t, "REFUSED_STREAM", c.fetchPath("/").resetCode)
	require.Len(t, c.results, 3, "the connection, its first request and the refused one")
}

// FuzzConnection requires that any input ends with all streams closed, and with no reservation left.
func FuzzConnection(f *testing.F) {
	const settings, request = "\x00\x00\x06\x04\x00\x00\x00\x00\x00\x00\x04\x00\x00\x00\x01", "\x00\x00\x03\x01\x04\x00\x00\x00\x01\x83\x84\x86"
	f.Add([]byte(settings + request + "\x00\x00\x02\x00\x01\x00\x00\x00\x01ab" + "\x00\x00\x04\x08\x00\x00\x00\x00\x01\x00\x00\x00\x01"))
	f.Fuzz(func(t *testing.T, frames []byte) {
		synctest.Test(t, func(t *testing.T) {
			local, remote := net.Pipe()
			server := NewServer(&http.Server{
				Handler: http.HandlerFunc(echoRequest), MaxHeaderBytes: testMaxHeaderBytes, ErrorLog: log.New(io.Discard, "", 0),
				ReadTimeout: testTimeout, WriteTimeout: testTimeout, IdleTimeout: testTimeout,
			}, func(net.Conn) Limits { return testLimits{} })
			go func() { _, _ = io.Copy(io.Discard, remote) }()
			go func() { _, _ = remote.Write(append([]byte(http2.ClientPreface), frames...)) }()
			c := newConnection(server, local, local)
			c.readFrames(local)
			c.closeConnection()
			synctest.Wait()
			require.Zero(t, len(c.streams)+c.handlerCount+c.startingBytes+c.output.reservedBytes)
		})
	})
}
