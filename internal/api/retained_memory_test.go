package api

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2/hpack"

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

func TestConnectionKeepsItsReservationAfterALargeField(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		client := f.servePipes(t, 100).connectFrameClient(1, 1<<16)
		require.Equal(t, "200", client.getStatus(client.sendRequest(t, "GET", "/livez", hpack.HeaderField{Name: "x", Value: strings.Repeat("a", 20_000)})))
		client.sendRequest(t, "GET", "/livez")
		require.Equal(t, headerBlockBytes, f.headerMemory.getTotal())
		require.NoError(t, client.socket.Close())
		synctest.Wait()
		require.Zero(t, f.headerMemory.getTotal())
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
