package statesync

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
)

func TestSlowTransfersDoNotInterruptFetching(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const transferTime = 4 * checkpointTimeout
		requestCount := 0
		var fetcher *CheckpointFetcher
		fetcher = NewCheckpointFetcher(newPeerLister(5), func(requests []protocol.Message) {
			requestCount += len(requests[0].To)
			request, err := decodeMessage(requests[0].Payload)
			require.NoError(t, err)
			reply := message{kind: kindCheckpoint, number: request.number, payload: []byte{1}}
			for _, peer := range requests[0].To {
				time.AfterFunc(transferTime, func() { fetcher.HandleMessage(peer, reply.encode()) })
			}
		})
		isValid := func([]byte) bool { return true }
		require.False(t, fetcher.FetchCheckpoint(t.Context(), 1, 0, isValid))
		time.Sleep(transferTime)
		requestCount = 0
		for number := uint64(1); number <= 10; number++ {
			require.True(t, fetcher.FetchCheckpoint(t.Context(), number, 0, isValid), "checkpoint %d", number)
		}
		require.Equal(t, 10, requestCount, "requests that would share the slow path")
	})
}
