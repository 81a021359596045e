package statesync

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
)

func TestFetcherFindsTheOnlyHolderAmongSilentAndLyingPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const validatorCount, holder, lastNumber = 200, 137, 3
		var fetcher *CheckpointFetcher
		requestCounts := map[uint64]int{}
		fetcher = NewCheckpointFetcher(newPeerLister(validatorCount), func(messages []protocol.Message) {
			request, err := decodeMessage(messages[0].Payload)
			require.NoError(t, err)
			for _, peer := range messages[0].To {
				requestCounts[request.number]++
				reply := message{kind: kindCheckpoint, number: request.number}
				switch {
				case peer == holder && request.number <= lastNumber:
					reply.payload = []byte("valid")
				case peer%5 == 0:
					reply.payload = []byte("forged")
				case peer%5 == 1:
					continue
				}
				fetcher.HandleMessage(peer, reply.encode())
			}
		})
		for number := uint64(1); number <= lastNumber+1; number++ {
			isFound := fetcher.FetchCheckpoint(t.Context(), number, 0, func(encoded []byte) bool { return string(encoded) == "valid" })
			require.Equal(t, number <= lastNumber, isFound, "checkpoint %d", number)
		}
		require.Equal(t, 1, requestCounts[lastNumber], "a known holder is asked alone")
		require.Equal(t, validatorCount-1, requestCounts[lastNumber+1])
		require.Equal(t, validatorCount-1-validatorCount/5, fetcher.CountReplies())
	})
}

// ReadCheckpointPart completes ImageSource for the tests of image transfers.
func (*image) ReadCheckpointPart(uint64, int) []byte { return nil }

// newPeerLister returns the function that lists the peers of validator 0.
func newPeerLister(validatorCount int) func() []membership.PeerID {
	return func() (peerIDs []membership.PeerID) {
		for index := 1; index < validatorCount; index++ {
			peerIDs = append(peerIDs, membership.PeerID(index))
		}
		return peerIDs
	}
}
