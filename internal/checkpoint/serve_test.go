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
	t.Run("limited by the shares", func(t *testing.T) { checkFloodOfBatchRequests(t, 10, true) })
	t.Run("limited by the rate", func(t *testing.T) { checkFloodOfBatchRequests(t, 400, true) })
	t.Run("few liars in every tick", func(t *testing.T) { checkFloodOfBatchRequests(t, 10, false) })
	t.Run("all liars in every tick", func(t *testing.T) { checkFloodOfBatchRequests(t, 400, false) })
}

// Requests use up a share, so liars that take turns make it last for sharePeriod and get the most.
func checkFloodOfBatchRequests(t *testing.T, faultyCount int, takesTurns bool) {
	const validatorCount, firstFaulty = 2000, 100
	f := newFixture(t, validatorCount, 2)
	chain := f.extendChain(nil, 0, 0, 500)
	node := startAlone(t, f, 4, chain)
	c, start := node.coordinator, node.network.now
	leader := c.leaders.GetLeader(0)
	batchRequest := append(wire.NewMessage(KindEligibleRequest, testEpoch, 0, 0), chain[0].Hash[:]...)
	faultyBytes := 0
	for offset := time.Duration(0); offset < sharePeriod; offset += testTick {
		now, isChainRequested := start.Add(offset), offset%time.Second == 10*testTick
		node.actions.Messages = nil
		for peer := range protocol.ValidatorIndex(faultyCount) {
			if turn := int(sharePeriod / 3 / testTick); !takesTurns || int(offset/testTick)%turn == int(peer)*turn/faultyCount {
				c.HandleMessage(now, firstFaulty+peer, batchRequest)
			}
			if isChainRequested && int(peer) == faultyCount/2 {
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
	if require.Positive(t, faultyBytes); takesTurns {
		require.Greater(t, faultyBytes, min(faultyCount*shareBytes, minOrdinaryBytesPerSecond*int(sharePeriod/time.Second)))
	}
	require.LessOrEqual(t, faultyBytes, faultyCount*(shareBytes+len(chain[0].Encoded)))
}

func TestRelayedEnvelopeSizeGrowsOnlyWithTheTimerView(t *testing.T) {
	f := newFixture(t, 2000, 8)
	node := startAlone(t, f, 4, nil)
	c, largestSize := node.coordinator, getMaxEnvelopeOverhead(f.members)+getMaxProposalSize(f.members)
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
	c.faultyPeers.AddPeer(c.leaders.GetLeader(3))
	require.Equal(t, broadcast.Reject, authorize(3, 1))
}

// The answers compete with 2,500 status datagrams a second, on every machine at once.
func TestFloodOfBatchRequestsGetsFewDatagramsAndDelaysNoFirstRequest(t *testing.T) {
	const validatorCount, faultyCount, firstFaulty, firstHonest, seconds = 2000, 400, 100, 1000, 10
	const maxDatagramsPerSecond, maxBurstDatagrams, datagramBytes = 25, 40, 1400
	f := newFixture(t, validatorCount, 2)
	chain := f.extendChain(nil, 0, 0, 150)
	node := startAlone(t, f, 4, chain)
	c, start := node.coordinator, node.network.now
	request := append(wire.NewMessage(KindEligibleRequest, testEpoch, 0, 0), chain[0].Hash[:]...)
	sentBytes, isAnswered := 0, map[protocol.ValidatorIndex]bool{}
	for offset := time.Duration(0); offset < seconds*time.Second; offset += testTick {
		now, honest := start.Add(offset), firstHonest+protocol.ValidatorIndex(offset/time.Second)
		node.actions.Messages = nil
		if offset%time.Second == 10*testTick {
			c.HandleMessage(now, honest, request)
		}
		for peer := range protocol.ValidatorIndex(faultyCount) {
			c.HandleMessage(now, firstFaulty+peer, request)
		}
		c.serveRequests(now)
		for _, message := range node.actions.Messages {
			sentBytes, isAnswered[message.To[0]] = sentBytes+len(message.Payload), true
		}
		require.LessOrEqual(t, sentBytes/datagramBytes, maxBurstDatagrams+int(offset*maxDatagramsPerSecond/time.Second), "datagrams until %v", offset)
		require.Equal(t, offset%time.Second >= 10*testTick, isAnswered[honest], "honest request answered at %v", offset)
	}
}

func TestLateCheckpointForkedLaneAndOutageAreServedAtTheFullRate(t *testing.T) {
	const requesterCount = 50
	f := newFixture(t, 2000, 2)
	chain := f.extendChain(nil, 0, 0, 150)
	var sample testSample
	countAnswers := func(view uint32, proofs ...ForkProof) int {
		node := startAlone(t, f, 4, chain)
		node.lanes.forkProofs, node.coordinator.config.Sample = proofs, sample
		node.coordinator.AdvanceToView(node.network.now, view)
		request := append(wire.NewMessage(KindEligibleRequest, testEpoch, 0, 0), chain[0].Hash[:]...)
		return countBatchAnswers(node, request, listValidators(100 + requesterCount)[100:]...)
	}
	require.Less(t, countAnswers(urgentView-1), requesterCount/2)
	require.Equal(t, requesterCount, countAnswers(urgentView))
	proof := ForkProof{chain[0].SignedHeader, chain[0].SignedHeader}
	require.Equal(t, requesterCount, countAnswers(0, proof))
	proof[0].Lane++
	require.Less(t, countAnswers(0, proof), requesterCount/2)
	sample.silentShare = 0.24
	require.Equal(t, requesterCount, countAnswers(0))
}

func countBatchAnswers(node *testNode, request []byte, peers ...protocol.ValidatorIndex) int {
	node.actions.Messages = nil
	for _, peer := range peers {
		node.coordinator.HandleMessage(node.network.now, peer, request)
	}
	return len(slices.DeleteFunc(node.actions.Messages, func(message protocol.Message) bool { return wire.Kind(message.Payload[0]) != KindEligible }))
}

func TestForkOpensTheFullRateOnlyToSubscribersWithAShare(t *testing.T) {
	const subscriber, insistentSubscriber, other = 100, 101, 102
	f := newFixture(t, 2000, 2)
	chain := f.extendChain(nil, 0, 0, 150)
	node := startAlone(t, f, 4, chain)
	request := append(wire.NewMessage(KindEligibleRequest, testEpoch, 0, 0), chain[0].Hash[:]...)
	node.coordinator.config.Sample = testSample{members: []protocol.ValidatorIndex{subscriber, insistentSubscriber}}
	require.Less(t, countBatchAnswers(node, request, slices.Repeat([]protocol.ValidatorIndex{insistentSubscriber}, 100)...), 8)

	node.lanes.forkProofs = []ForkProof{{chain[0].SignedHeader, chain[0].SignedHeader}}
	require.Zero(t, countBatchAnswers(node, request, insistentSubscriber, other))
	item := request[len(wire.NewMessage(KindEligibleRequest, testEpoch)):]
	require.Equal(t, 1, countBatchAnswers(node, slices.Concat(request, item, item), subscriber), "answers for one batch that is named three times")
	node.coordinator.AdvanceToView(node.network.now, urgentView)
	require.Equal(t, 1, countBatchAnswers(node, request, other))
}

func TestBatchesAreRequestedFromMembersUntilTheUrgentView(t *testing.T) {
	f := newFixture(t, 5, 2)
	draft, chain := f.buildValidDraft()
	node := startAlone(t, f, 4, chain[:1])
	c := node.coordinator
	c.config.Sample = testSample{members: []protocol.ValidatorIndex{2}}
	node.deliverMessage(0, encodeEnvelopeMessage(Envelope{Proposal: draft.Encode()}))
	now := node.network.now
	listAskedPeers := func() (peers []protocol.ValidatorIndex) {
		node.actions.Messages = nil
		for range 4 {
			now = now.Add(c.retryInterval)
			c.fetchBatches(now, c.viewProposal, c.viewProposal.Reporters)
		}
		for _, message := range node.actions.Messages {
			peers = append(peers, message.To...)
		}
		slices.Sort(peers)
		return slices.Compact(peers)
	}
	require.Equal(t, []protocol.ValidatorIndex{2}, listAskedPeers())
	c.AdvanceToView(now, urgentView)
	require.Greater(t, len(listAskedPeers()), 1)
}
