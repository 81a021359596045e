package httplimit

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/config"
)

func (c *frameClient) countStatuses() map[string]int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	counts := map[string]int{}
	for _, status := range c.statuses {
		counts[status]++
	}
	return counts
}

func (c *frameClient) sendStatusQueries(t *testing.T, count int) {
	for range count {
		c.sendRequest(t, "GET", "/v1/status")
	}
}

func TestQueryBurstWithinTheRateShareIsAnswered(t *testing.T) {
	for _, test := range []struct {
		queryCount int
		increment  uint32
		editLimits func(*config.API)
	}{{2000, 1 << 30, nil}, {4500, 1 << 30, nil}, {5000, 32 << 10, nil}, {4500, 32 << 10, trustPipeClients}} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(test.editLimits)
			client := f.servePipes(t, 100).connectFrameClient(1, 1<<16)
			// The first WINDOW_UPDATE of a client follows all requests that it has already written.
			client.sendStatusQueries(t, test.queryCount)
			for start := time.Now(); client.countOpenStreams() > 0 && time.Since(start) < 40*time.Second; time.Sleep(200 * time.Millisecond) {
				require.NoError(t, client.framer.WriteWindowUpdate(0, test.increment))
			}
			require.Equal(t, map[string]int{"200": test.queryCount}, client.countStatuses())
			require.Zero(t, client.countOpenStreams())
			require.Zero(t, f.headerMemory.GetTotal())
		})
	}
}

func TestClientWithoutWindowUpdatesGetsEveryStatusAfterTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queryCount = 2000
		client := newFixture(nil).servePipes(t, 100).connectFrameClient(1, 1<<16)
		client.sendStatusQueries(t, queryCount)
		time.Sleep(time.Second)
		synctest.Wait()
		require.Equal(t, map[string]int{"200": queryCount}, client.countStatuses())
	})
}

func TestDisconnectionReleasesParkedResponses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		client := f.servePipes(t, 100).connectFrameClient(1, 1<<16)
		client.sendStatusQueries(t, 2000)
		require.Positive(t, f.headerMemory.GetTotal())
		require.NoError(t, client.socket.Close())
		time.Sleep(time.Second)
		require.Zero(t, f.headerMemory.GetTotal()+f.queryMemory.GetTotal())
	})
}

func TestWaitsThatEndTogetherLeaveCapacityForTheNextQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newFixture(nil).servePipes(t, 100)
		waiting, second := server.connectFrameClient(1, 1<<16), server.connectFrameClient(1, 1<<16)
		for range 4500 {
			waiting.sendRequest(t, "GET", heldLookupPath)
		}
		time.Sleep(31 * time.Second)
		require.Equal(t, "200", second.getStatus(second.sendRequest(t, "GET", "/v1/status")))
	})
}

func TestUnreadResponsesOfWaitsCanBePreempted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotCount = 40
		f := newFixture(func(limits *config.API) { limits.MaxWaitingQueries, limits.ClientSharePercent = slotCount, 100 })
		server := f.servePipes(t, 100)
		stalled, other := server.connectFrameClient(1, 0), server.connectFrameClient(2, 1<<16)
		for range slotCount {
			stalled.sendRequest(t, "GET", heldLookupPath)
		}
		time.Sleep(31 * time.Second)
		for range slotCount / 2 {
			require.Empty(t, other.getStatus(other.sendRequest(t, "GET", heldLookupPath)))
		}
		require.Equal(t, slotCount, stalled.countOpenStreams()+other.countOpenStreams())
	})
}
