package checkpoint

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/broadcast"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// A leader that gets no chain from the reporters of private forks has no quorum of reports.
func TestFloodOfBatchRequestsDelaysNoChainAndGetsOnlyItsShare(t *testing.T) {
	const validatorCount, faultyCount, firstFaulty, leader = 2000, 400, 100, 0
	f := newFixture(t, validatorCount, 2)
	chain := f.extendChain(nil, 0, 0, 500)
	node := startAlone(t, f, 4, chain)
	c, start := node.coordinator, node.network.now
	batchRequest := append(wire.NewMessage(KindEligibleRequest, testEpoch, 0, 0), chain[0].Hash[:]...)
	faultyBytes := 0
	for offset := time.Duration(0); offset < sharePeriod; offset += testTick {
		now, isChainRequested := start.Add(offset), offset%time.Second == 10*testTick
		node.actions.Messages = nil
		for peer := range protocol.ValidatorIndex(faultyCount) {
			if c.HandleMessage(now, firstFaulty+peer, batchRequest); isChainRequested && peer == faultyCount/2 {
				c.HandleMessage(now, leader, wire.NewMessage(KindChainRequest, testEpoch, 0, 1))
			}
		}
		c.serveRequests(now)
		isChainSent := slices.ContainsFunc(node.actions.Messages, func(message protocol.Message) bool { return wire.Kind(message.Payload[0]) == KindChain })
		require.Equal(t, isChainRequested, isChainSent, "chain sent at %v", offset)
		for _, message := range node.actions.Messages {
			if message.To[0] != leader {
				faultyBytes += len(message.Payload)
			}
		}
	}
	shareBytes := servedBytesPerSecond * int(sharePeriod/time.Second) / validatorCount
	require.Greater(t, faultyBytes, faultyCount*len(chain[0].Encoded))
	require.LessOrEqual(t, faultyBytes, faultyCount*(shareBytes+len(chain[0].Encoded)))
}

func TestRelayedEnvelopeSizeGrowsOnlyWithTheTimerView(t *testing.T) {
	f := newFixture(t, 2000, 8)
	node := startAlone(t, f, 4, nil)
	c, largestSize := node.coordinator, getMaxEnvelopeOverhead(f.genesis)+getMaxProposalSize(f.genesis)
	authorize := func(view uint32, size int) broadcast.Verdict {
		return c.Authorize(c.leaders.GetLeader(view), broadcast.Topic{Kind: TopicEnvelope, Epoch: testEpoch, Index: view}, size)
	}
	for view := range uint32(viewWindow + 1) {
		expected := broadcast.Defer
		if view == 0 {
			expected = broadcast.Accept
		}
		require.Equal(t, expected, authorize(view, 512<<10), "view %d", view)
		require.Equal(t, broadcast.Reject, authorize(view, 1<<20), "view %d", view)
	}
	c.AdvanceToView(node.network.now, 3)
	require.Equal(t, broadcast.Reject, authorize(0, 1<<20))
	require.Equal(t, broadcast.Accept, authorize(3, largestSize))
	c.isFaulty[c.leaders.GetLeader(3)] = true
	require.Equal(t, broadcast.Reject, authorize(3, 1))
}
