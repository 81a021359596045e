package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/wire"
)

func TestPeersServeThePartsOfACheckpointThatTheyHaveApplied(t *testing.T) {
	n := startTestNetwork(t, 7, 3)
	lagging := n.replicas[laggingIndex]
	n.runFor(500 * time.Millisecond)
	n.isLost = func(next delivery) bool {
		kind := wire.Kind(next.payload[0])
		return next.to == laggingIndex && (kind == wire.KindShard || kind == wire.KindBatch)
	}
	for wallet := range uint64(testWalletCount - 1) {
		n.submitPayment(0, n.createPayment(wallet+1, 1))
	}
	n.waitForCheckpoint(laggingIndex, 4)
	n.isLost = func(next delivery) bool { return (next.from == laggingIndex) != (next.to == laggingIndex) }
	n.waitForCheckpoint(0, 5)
	require.Equal(t, uint64(4), lagging.header.Number)

	isReceived := map[wire.Kind]bool{}
	n.isLost = func(next delivery) bool {
		if next.to == laggingIndex {
			isReceived[wire.Kind(next.payload[0])] = true
		}
		return false
	}
	n.waitForCheckpoint(laggingIndex, 5)
	require.Equal(t, n.replicas[0].header, lagging.header)
	require.True(t, isReceived[checkpoint.KindProposal])
	require.True(t, isReceived[checkpoint.KindEligible])
	require.False(t, isReceived[wire.KindBundle])
}
