package broadcast

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
)

const testTickNumber = 5

// testRelay relays shard 0 of the group of lanes 0, 2, 4 and 6 in tick testTickNumber.
type testRelay struct {
	*testValidator
	network *testNetwork
	payload []byte
}

// newTestRelay returns a relay that has received a batch in a group from each of activeLanes at testTime.
func newTestRelay(activeLanes ...int) *testRelay {
	network, payload := newTestNetwork(200, 4370, nil), generatePayload(1, 9400)
	relay := &testRelay{network.validators[slices.Max(network.encodeLane(0, testTickNumber, payload)[0].To)], network, payload}
	for _, laneIndex := range activeLanes {
		for _, message := range network.encodeLane(laneIndex, testTickNumber-1, payload) {
			relay.HandleShard(testTime.Add(-holdTimeout), protocol.ValidatorIndex(laneIndex), message.Payload)
		}
	}
	relay.ForwardOverdue(testTime)
	relay.actions.Messages = nil
	return relay
}

func (r *testRelay) receiveShards(delay time.Duration, laneIndexes ...int) {
	for _, laneIndex := range laneIndexes {
		r.HandleShard(testTime.Add(delay), protocol.ValidatorIndex(laneIndex), r.network.encodeLane(laneIndex, testTickNumber, r.payload)[0].Payload)
	}
}

func (r *testRelay) countForwarded(delay time.Duration) int {
	r.ForwardOverdue(testTime.Add(delay))
	return len(r.actions.Messages)
}

func TestRelayForwardsAGroupTogether(t *testing.T) {
	relay := newTestRelay(0, 2, 4, 6)
	relay.receiveShards(0, 0, 2, 4)
	require.Zero(t, relay.countForwarded(holdTimeout-1))
	relay.receiveShards(holdTimeout-1, 6)
	require.Len(t, relay.actions.Messages, 4)
	require.False(t, relay.HoldsShards())
}

func TestRelayForwardsAnIncompleteGroupAfterTheTimeoutAndTheRestAtOnce(t *testing.T) {
	relay := newTestRelay(0, 2, 4, 6)
	relay.receiveShards(0, 0, 2)
	require.Equal(t, 2, relay.countForwarded(holdTimeout))
	relay.receiveShards(holdTimeout, 4)
	require.Len(t, relay.actions.Messages, 3)
}

func TestRelayDoesNotWaitForAnAbsentLane(t *testing.T) {
	relay := newTestRelay(0, 2, 4)
	relay.receiveShards(0, 0, 2)
	require.Empty(t, relay.actions.Messages)
	relay.receiveShards(0, 4)
	require.Len(t, relay.actions.Messages, 3)

	relay = newTestRelay(0, 2, 4, 6)
	relay.receiveShards(absenceTimeout, 0)
	require.Len(t, relay.actions.Messages, 1)
}

func TestEarlyBatcherDoesNotShortenTheWaitForTheOthers(t *testing.T) {
	for lead, timeout := range map[time.Duration]time.Duration{
		25 * time.Millisecond: 25*time.Millisecond + firstShardDelay + holdTimeout,
		time.Hour:             holdTimeout, // The clock has stepped back.
	} {
		relay := newTestRelay(0, 2, 4, 6)
		relay.ExpectGroups(testTickNumber, testTime.Add(lead))
		relay.receiveShards(0, 0)
		require.Zero(t, relay.countForwarded(timeout-1), "lead %v", lead)
		require.Equal(t, 1, relay.countForwarded(timeout), "lead %v", lead)
	}
}

func TestHeldGroupsAreLimited(t *testing.T) {
	network, payload := newTestNetwork(33, 4370, nil), generatePayload(1, 9400)
	relay := network.validators[1]
	relay.HandleShard(testTime, 2, network.encodeLane(2, 0, payload)[0].Payload)
	for tickNumber := range uint64(200) {
		for _, message := range network.encodeLane(0, tickNumber, payload) {
			relay.HandleShard(testTime, 0, message.Payload)
		}
	}
	require.Len(t, relay.held, maxHeldGroups)
	require.NotEmpty(t, relay.actions.Messages)
}
