package checkpoint

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
)

func TestReceivedBatchReplacesAFetchOnlyWithItsBatchersSignature(t *testing.T) {
	f := newFixture(t, 5, 2)
	batch, fork := f.extendChain(nil, 0, 0, 3)[0], f.extendChain(nil, 0, 0, 2)[0]
	forged := *batch.Sealed
	forged.Signature[0] ^= 1
	for name, received := range map[string]*lane.Sealed{"genuine": batch.Sealed, "forged": &forged, "fork": fork.Sealed} {
		node := startAlone(t, f, 4, nil)
		node.lanes.received = []*lane.Sealed{received}
		held := &heldProposal{Proposal: &Proposal{}}
		held.Eligible = []EligibleBatch{{ChainHeader: ChainHeader{batch.Header, batch.Hash}}}
		require.Equal(t, received == batch.Sealed, node.coordinator.fetchBatches(node.network.now, held, listValidators(4)), name)
		// R15 verifies the fetched batches, and R4 logs them.
		require.Equal(t, received == batch.Sealed, node.coordinator.holdings.fetched[received.Hash] != nil, name)
	}
}

func TestLeaderKnowsTheChainsOfItsReceivedBatches(t *testing.T) {
	f := newFixture(t, 5, 2)
	chain, fork := f.extendChain(nil, 0, 0, 1, 1, 1), f.extendChain(nil, 0, 0, 2, 2, 2, 2)
	node := startAlone(t, f, 4, chain[:1])
	node.lanes.received = []*lane.Sealed{chain[1].Sealed, chain[2].Sealed, fork[3].Sealed}
	selection := node.coordinator.newSelector(0, buildPolicy{})
	for _, batch := range node.lanes.received {
		_, _, isKnown := selection.findChain(chainKey{batchCount: batch.Height + 1, hash: batch.Hash})
		require.Equal(t, batch != fork[3].Sealed, isKnown, "height %d", batch.Height)
	}
}
