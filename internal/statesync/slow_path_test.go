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
		var fetcher *CheckpointFetcher
		fetcher = NewCheckpointFetcher(2, 0, func(requests []protocol.Message) {
			request, err := decodeMessage(requests[0].Payload)
			require.NoError(t, err)
			reply := message{kind: kindCheckpoint, number: request.number, payload: []byte{1}}
			time.AfterFunc(transferTime, func() { fetcher.HandleMessage(1, reply.encode()) })
		})
		isValid := func([]byte) bool { return true }
		require.False(t, fetcher.FetchCheckpoint(t.Context(), 1, isValid))
		time.Sleep(transferTime)
		for number := uint64(1); number <= 10; number++ {
			require.True(t, fetcher.FetchCheckpoint(t.Context(), number, isValid), "checkpoint %d", number)
		}
	})
}
