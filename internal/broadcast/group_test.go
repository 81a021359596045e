package broadcast

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
)

const testLaneCount = 8

// encodeLane returns the broadcast of the batch of one lane, whose batcher has the same index.
func (n *testNetwork) encodeLane(laneIndex int, tickNumber uint64, payload []byte) []protocol.Message {
	topic := Topic{Kind: TopicBatch, Epoch: 1, Index: uint32(laneIndex<<16) | uint32(tickNumber)}
	return n.validators[laneIndex].EncodeInGroup(topic, payload, tickNumber)
}

func TestGroupsFitADatagramAndAgreeOnTheirSize(t *testing.T) {
	for _, maxMessageBytes := range []int{1150, 1442, 2100, 3500, 4370, 60_000} {
		for laneCount := 1; laneCount <= 64; laneCount++ {
			sizes := map[relayGroup]int{}
			for laneIndex := range laneCount {
				group, messageBytes := chooseGroup(1<<40-1, laneIndex, laneCount, maxMessageBytes)
				count := group.countPayloads()
				require.LessOrEqual(t, count*messageBytes+(count-1)*groupFramingBytes, maxMessageBytes)
				require.LessOrEqual(t, int(group), maxRelayGroup)
				sizes[group]++
			}
			delete(sizes, 0)
			for group, size := range sizes {
				require.Equal(t, size, group.countPayloads(), "%d lanes, maxMessageBytes %d", laneCount, maxMessageBytes)
			}
		}
	}
}

// A fifth of the relays drop every shard, and each hop loses 1%. The batchers are honest.
func TestDecodeFailureRateOfGroups(t *testing.T) {
	t.Parallel()
	const validatorCount, tickCount = 400, 40
	network, random := newTestNetwork(validatorCount, 4370, mapCache{}), rand.New(rand.NewPCG(5, 6))
	network.transmit = func(from, _ protocol.ValidatorIndex, message []byte) []byte {
		if (from >= testLaneCount && from%5 == 1) || random.Float64() < hopLossRate {
			return nil
		}
		return message
	}
	for tickNumber := range uint64(tickCount) {
		for laneIndex := range testLaneCount {
			network.sendMessages(protocol.ValidatorIndex(laneIndex), network.encodeLane(laneIndex, tickNumber, generatePayload(2, 8000+random.IntN(3000))))
		}
		for index, v := range network.validators {
			v.ForwardOverdue(testTime.Add(holdTimeout))
			network.flushActions(protocol.ValidatorIndex(index))
		}
	}
	deliveredCount := 0
	for _, v := range network.validators {
		deliveredCount += len(v.delivered)
	}
	require.InDelta(t, 1, float64(deliveredCount)/((validatorCount-1)*tickCount*testLaneCount), 2*maxDecodeFailureRate)
}

func TestOnlyBatchesOfAFewDatagramsAreGrouped(t *testing.T) {
	network := newTestNetwork(33, 4370, nil)
	for size, isGrouped := range map[int]bool{500: false, 2000: true, 20_000: true, 40_000: false} {
		require.Equal(t, isGrouped, network.encodeLane(0, 5, make([]byte, size)) != nil, "%d bytes", size)
	}
}
