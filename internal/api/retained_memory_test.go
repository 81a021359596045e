package api

import (
	"bytes"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"voltra.dev/voltra/internal/api/h2filter"
	"voltra.dev/voltra/internal/knownbug"
)

// measureRetainedBytes returns the mean growth of the live heap and the stacks for each call of allocate.
func measureRetainedBytes(allocate func()) int {
	const callCount = 500
	readLiveBytes := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // The second cycle empties the pools.
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc + statistics.StackInuse)
	}
	initialBytes := readLiveBytes()
	for range callCount {
		allocate()
	}
	return (readLiveBytes() - initialBytes) / callCount
}

func TestIdleConnectionRetainsLittleOfRepeatedHeaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newFixture(nil).servePipes(t, 10_000)
		measureConnection := func(fieldCount int) int {
			fields := slices.Repeat([]hpack.HeaderField{{Name: "x", Value: strings.Repeat("a", 3000)}}, fieldCount)
			return measureRetainedBytes(func() { server.connectFrameClient(1, 1<<16).sendRequest(t, "GET", "/livez", fields...) })
		}
		baseBytes := measureConnection(1)
		require.Less(t, measureConnection(20), baseBytes+24<<10)
	})
}

func TestIdleConnectionsHoldNoHeaderMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		server := f.servePipes(t, 10_000)
		for range 2 * maxHeaderMemoryBytes / headerBlockBytes {
			client := server.connectFrameClient(1, 1<<16)
			require.Equal(t, "200", client.getStatus(client.sendRequest(t, "GET", "/livez", hpack.HeaderField{Name: "x", Value: strings.Repeat("a", 20_000)})))
		}
		require.Zero(t, f.headerMemory.getTotal())
	})
}

func TestHeadersOfOneFrameNeedNoHeaderMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		f.headerMemory.maxTotal = 0
		client := f.servePipes(t, 100).connectFrameClient(1, 1<<16)
		require.Equal(t, "200", client.getStatus(client.sendRequest(t, "GET", "/livez", hpack.HeaderField{Name: "x", Value: strings.Repeat("a", 16_000)})))
	})
}

func TestIdleConnectionRetainsLittleOfALargeField(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB121", "bytes of an idle connection") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		server := newFixture(nil).servePipes(t, 10_000)
		measureConnection := func(valueBytes int) int {
			var block bytes.Buffer
			encoder := hpack.NewEncoder(&block)
			for _, field := range [][2]string{{":method", "GET"}, {":scheme", "http"}, {":path", "/livez"}, {"x", strings.Repeat("~", valueBytes)}} {
				require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
			}
			return measureRetainedBytes(func() {
				client := server.connectFrameClient(1, 1<<16)
				framer := http2.NewFramer(client.socket, nil) // client.framer would retain its own buffer.
				require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, EndStream: true}))
				for fragment := range slices.Chunk(block.Bytes(), h2filter.MaxFrameBytes) {
					require.NoError(t, framer.WriteContinuation(1, false, fragment))
				}
				require.NoError(t, framer.WriteContinuation(1, true, nil))
				synctest.Wait()
				require.Equal(t, "200", client.getStatus(1))
			})
		}
		baseBytes := measureConnection(3000)
		require.Less(t, measureConnection(60_000), baseBytes+24<<10, "bytes of an idle connection")
	})
}

func TestHeldRequestsOfOneClientFitInto512MiB(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB121", "bytes of one client's share of held requests") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		client, limits := f.servePipes(t, 100).connectFrameClient(1, 1<<16), f.config.Limits
		requestBytes := measureRetainedBytes(func() { client.sendRequest(t, "GET", heldLookupPath) })
		requestCount := (limits.MaxWaitingPayments + limits.MaxWaitingQueries) * limits.ClientSharePercent / 100
		require.Less(t, requestCount*requestBytes, 512<<20, "bytes of one client's share of held requests")
	})
}
