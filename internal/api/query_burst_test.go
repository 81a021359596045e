package api

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
)

func TestQueryBurstWithinTheRateShareIsAnswered(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB124", `"429":\d+`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		const queryCount = 4500
		client := newFixture(nil).servePipes(t, 100).connectFrameClient(1, 1<<16)
		var streamIDs []uint32
		for range queryCount {
			streamIDs = append(streamIDs, client.sendRequest(t, "GET", "/v1/status"))
		}
		// The first WINDOW_UPDATE of a client follows all requests that it has already written.
		require.NoError(t, client.framer.WriteWindowUpdate(0, 1<<30))
		synctest.Wait()
		statusCounts := map[string]int{}
		for _, streamID := range streamIDs {
			statusCounts[client.getStatus(streamID)]++
		}
		require.Equal(t, map[string]int{"200": queryCount}, statusCounts)
	})
}
