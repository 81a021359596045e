package checkpoint

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/wire"
)

// A faulty batcher can leave one validator of a bare quorum without megabytes of eligible batches.
func TestFetchOfALongChainLeavesAShareAtEveryHolder(t *testing.T) {
	for _, validatorCount := range []int{5, 20, 200} {
		for _, outage := range []time.Duration{0, 20 * time.Second} {
			t.Run(fmt.Sprintf("%d validators, answers lost for %v", validatorCount, outage), func(t *testing.T) {
				require.Less(t, measureChainFetch(t, validatorCount, outage), outage+8*time.Second)
			})
		}
	}
}

// measureChainFetch returns the time in which a validator gets 100 full batches from a quorum whose faulty members never answer.
func measureChainFetch(t *testing.T, validatorCount int, outage time.Duration) time.Duration {
	f := newFixture(t, validatorCount, 2)
	chain := f.extendChain(nil, 0, 0, slices.Repeat([]int{600}, 100)...)
	held := &heldProposal{Proposal: &Proposal{}}
	for _, batch := range chain {
		held.Eligible = append(held.Eligible, EligibleBatch{ChainHeader: ChainHeader{batch.Header, batch.Hash}})
	}
	requester, quorum := startAlone(t, f, validatorCount-1, nil), listValidators(f.members.Parameters.Quorum)
	requester.coordinator.holdings.proposals = []*heldProposal{held}
	start := requester.network.now
	holders := make([]*testNode, len(quorum)-f.members.Parameters.FaultyCount)
	for index := range holders {
		holders[index] = startAlone(t, f, index, chain)
		holders[index].lanes.forkProofs = []ForkProof{{chain[0].SignedHeader, chain[0].SignedHeader}}
	}
	now := start
	for ; now.Sub(start) < 2*sharePeriod && !requester.coordinator.fetchBatches(now, held, quorum); now = now.Add(testTick) {
		for _, holder := range holders {
			for _, request := range requester.actions.Messages {
				if wire.Kind(request.Payload[0]) == KindEligibleRequest && slices.Contains(request.To, holder.self) {
					holder.coordinator.HandleMessage(now, requester.self, request.Payload)
				}
			}
			holder.coordinator.serveRequests(now)
			for _, answer := range holder.actions.Messages {
				if wire.Kind(answer.Payload[0]) == KindEligible && now.Sub(start) >= outage {
					requester.coordinator.HandleMessage(now, holder.self, answer.Payload)
				}
			}
			holder.actions.Messages = nil
		}
		requester.actions.Messages = nil
	}
	for _, holder := range holders {
		require.Positive(t, holder.coordinator.config.Requests.shares.GetAvailable(requester.self), "share at holder %d", holder.self)
	}
	t.Logf("%d bytes in %v", len(chain)*len(chain[0].Encoded), now.Sub(start))
	return now.Sub(start)
}
