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
		require.Equal(t, 9, requestCount, "requests that would share the slow path; the first checkpoint has arrived already")
	})
}

// After a failed search for a checkpoint, an archive searches for its certificate and for a later image.
func TestSlowReplyOfTheOnlyHolderOutlastsOtherSearches(t *testing.T) {
	const holder, contentPart, certificatePart, imagePart = 3, 0, 1, 2
	for _, transferTime := range []time.Duration{checkpointTimeout * 5 / 4, 4 * checkpointTimeout, 20 * checkpointTimeout} {
		synctest.Test(t, func(t *testing.T) {
			var fetcher *CheckpointFetcher
			fetcher = NewCheckpointFetcher(newPeerLister(5), func(requests []protocol.Message) {
				request, err := decodeMessage(requests[0].Payload)
				require.NoError(t, err)
				for _, peer := range requests[0].To {
					reply, delay := message{kind: kindCheckpoint, number: request.number, chunkIndex: request.chunkIndex}, time.Millisecond
					if peer == holder && request.chunkIndex == contentPart {
						reply.payload, delay = []byte{1}, transferTime
					} else if request.chunkIndex == certificatePart {
						reply.payload = []byte{2}
					}
					time.AfterFunc(delay, func() { fetcher.HandleMessage(peer, reply.encode()) })
				}
			})
			isValid := func([]byte) bool { return true }
			for deadline := time.Now().Add(2 * transferTime); !fetcher.FetchCheckpoint(t.Context(), 1, contentPart, isValid); time.Sleep(time.Second) {
				require.True(t, time.Now().Before(deadline), "no search has used the reply after %v", transferTime)
				require.True(t, fetcher.FetchCheckpoint(t.Context(), 1, certificatePart, isValid))
				require.False(t, fetcher.FetchCheckpoint(t.Context(), 1, imagePart, isValid))
				require.Equal(t, 4, fetcher.CountReplies())
			}
			for number := uint64(2); number <= 10; number++ {
				require.True(t, fetcher.FetchCheckpoint(t.Context(), number, contentPart, isValid), "checkpoint %d", number)
			}
			require.Empty(t, fetcher.lateReplies)
		})
	}
}
