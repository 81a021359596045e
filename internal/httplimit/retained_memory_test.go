package httplimit

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

func readLiveBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second cycle empties the pools.
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc + statistics.StackInuse)
}

// measureRetainedBytes returns the mean growth of the live heap and the stacks for each call of allocate.
func measureRetainedBytes(allocate func()) int {
	const callCount = 500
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
		measureConnection(1) // Memory that earlier tests free can lower the first result.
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
		require.Zero(t, f.headerMemory.GetTotal())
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

func TestIdleConnectionRetainsLittleOfALargeResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		server := f.servePipes(t, 10_000)
		measureConnection := func(path string) int {
			return measureRetainedBytes(func() {
				client := server.connectFrameClient(1, 1<<20)
				require.NoError(t, client.framer.WriteSettings(http2.Setting{ID: http2.SettingMaxFrameSize, Val: 1 << 20}))
				require.NoError(t, client.framer.WriteWindowUpdate(0, 1<<19))
				require.Equal(t, "200", client.getStatus(client.sendRequest(t, "GET", path)))
				require.Zero(t, client.countOpenStreams())
			})
		}
		measureConnection("/livez") // Memory that earlier tests free can lower the first result.
		baseBytes := measureConnection("/livez")
		require.Less(t, measureConnection(genesisPath), baseBytes+24<<10)
	})
}
