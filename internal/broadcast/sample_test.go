package broadcast

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const (
	sampleLaneCount = 8
	// testBatcher is the origin of every lane.
	testBatcher = 0
	// In each round a batcher can have testRoundBytes relayed, which is one batch of 9,000 bytes in each of a relay's two lanes.
	testRoundBytes, testRoundInterval = 18_000, 100 * time.Millisecond
)

func drawMembers(random *rand.Rand, validatorCount, sampleSize int) (members []protocol.ValidatorIndex) {
	for _, member := range random.Perm(validatorCount)[:sampleSize] {
		members = append(members, protocol.ValidatorIndex(member))
	}
	return members
}

type sampleValidator struct {
	*SampleRoute
	actions     protocol.Actions
	subscribers []protocol.ValidatorIndex
	delivered   [][]byte
}

type sampleNetwork struct {
	validators []*sampleValidator
	samples    [][]protocol.ValidatorIndex
	verdict    Verdict
	genuine    []byte
	roundCount int
	isPaused   bool
	// transmit returns the bytes that arrive from a relay, or nil for a loss.
	transmit func(from protocol.ValidatorIndex, message []byte) []byte
}

func newSampleNetwork(validatorCount, sampleSize int, genuine []byte) *sampleNetwork {
	n := &sampleNetwork{verdict: Accept, genuine: genuine, transmit: func(_ protocol.ValidatorIndex, message []byte) []byte { return message }}
	random := rand.New(rand.NewPCG(1, 2))
	for self := range protocol.ValidatorIndex(validatorCount) {
		v := &sampleValidator{}
		v.SampleRoute = NewSampleRoute(SampleConfig{
			NetworkID: payment.NetworkID{1}, Self: self, ValidatorCount: validatorCount, SampleSize: sampleSize, LaneCount: sampleLaneCount,
			RelayLimits: peerbudget.Limits{Reserved: testRoundBytes, Period: testRoundInterval}, Actions: &v.actions,
			IsPaused:        func(int, protocol.ValidatorIndex) bool { return n.isPaused },
			GetTime:         func() time.Time { return testTime.Add(time.Duration(n.roundCount) * testRoundInterval) },
			ListSubscribers: func(uint64) []protocol.ValidatorIndex { return v.subscribers },
			GetMembers: func(validator protocol.ValidatorIndex, _ uint64) []protocol.ValidatorIndex {
				return n.samples[validator]
			},
			Authorize: func(Topic, int) (protocol.ValidatorIndex, Verdict) { return testBatcher, n.verdict },
			Deliver: func(_ time.Time, _ protocol.ValidatorIndex, _ Topic, payload []byte) bool {
				v.delivered = append(v.delivered, payload)
				return bytes.Equal(payload, n.genuine)
			},
		})
		n.validators, n.samples = append(n.validators, v), append(n.samples, drawMembers(random, validatorCount, sampleSize))
	}
	for subscriber, members := range n.samples {
		for _, member := range members {
			n.validators[member].subscribers = append(n.validators[member].subscribers, protocol.ValidatorIndex(subscriber))
		}
	}
	return n
}

func (n *sampleNetwork) sendFirstHop(from protocol.ValidatorIndex, topic Topic, payload []byte) {
	for _, message := range n.validators[from].Encode(topic, payload) {
		for _, relay := range message.To {
			n.validators[relay].HandleShard(testTime, from, message.Payload)
		}
	}
}

// runRound returns the most shards that one validator has sent to one subscriber.
func (n *sampleNetwork) runRound() (maxShardCount int) {
	n.roundCount++
	for from, v := range n.validators {
		v.SendShards()
		counts := map[protocol.ValidatorIndex]int{}
		for _, message := range v.actions.SyncedMessages {
			for _, to := range message.To {
				counts[to]++
				maxShardCount = max(maxShardCount, counts[to])
				if arrived := n.transmit(protocol.ValidatorIndex(from), message.Payload); arrived != nil {
					n.validators[to].HandleShard(testTime, protocol.ValidatorIndex(from), arrived)
				}
			}
		}
		v.actions = protocol.Actions{}
	}
	return maxShardCount
}

func (n *sampleNetwork) countDeliveries() (genuineCount, forgedCount int) {
	for _, v := range n.validators {
		for _, payload := range v.delivered {
			if bytes.Equal(payload, n.genuine) {
				genuineCount++
			} else {
				forgedCount++
			}
		}
	}
	return genuineCount, forgedCount
}

func TestEveryLaneGetsAnEqualShareOfASample(t *testing.T) {
	require.Equal(t, 13, chooseDataCount(196/sampleLaneCount, 0))
	random := rand.New(rand.NewPCG(3, 4))
	for rotation := range uint64(10) {
		table := newRelayTable(payment.NetworkID{1}, rotation, 2000, sampleLaneCount, maxSampleShardCount)
		for range 100 {
			members, isHeld, counts := drawMembers(random, 2000, 196), map[relayRole]bool{}, make([]int, sampleLaneCount)
			for position, role := range table.assignRoles(members) {
				require.Contains(t, table.relays[role.lane][role.index], members[position])
				if !isHeld[role] {
					isHeld[role], counts[role.lane] = true, counts[role.lane]+1
				}
			}
			require.GreaterOrEqual(t, slices.Min(counts), 23, "distinct shards by lane: %v", counts)
		}
	}
}

func TestAllLanesShareOneShardPerSubscriber(t *testing.T) {
	for _, size := range []int{1, 97, 9000} {
		n := newSampleNetwork(200, 119, generatePayload(1, size))
		for laneIndex := range uint32(sampleLaneCount) {
			for range 2 { // A repetition is not relayed.
				n.sendFirstHop(testBatcher, Topic{Kind: TopicBatch, Epoch: 7, Index: laneIndex << 16}, n.genuine)
			}
		}
		require.Equal(t, 1, n.runRound())
		genuineCount, forgedCount := n.countDeliveries()
		require.Equal(t, [2]int{199 * sampleLaneCount, 0}, [2]int{genuineCount, forgedCount})
	}
}

func TestAFifthOfCorruptingRelaysStopsFewValidators(t *testing.T) {
	n := newSampleNetwork(500, 201, generatePayload(1, 9000))
	n.transmit = func(from protocol.ValidatorIndex, message []byte) []byte {
		if from%5 == 1 {
			message = slices.Clone(message)
			message[len(message)/2] ^= 1
		}
		return message
	}
	n.sendFirstHop(testBatcher, testTopic, n.genuine)
	n.runRound()
	genuineCount, forgedCount := n.countDeliveries()
	require.GreaterOrEqual(t, genuineCount, 495)
	require.Zero(t, forgedCount)
}

func TestRelaysThatForgeAPayloadAreIgnoredInItsLane(t *testing.T) {
	n := newSampleNetwork(200, 119, generatePayload(1, 9000))
	forge := func(height uint32) {
		for _, message := range n.validators[1].Encode(Topic{Kind: TopicBatch, Epoch: testTopic.Epoch, Index: testTopic.Index + height}, []byte{1}) {
			for _, liar := range slices.DeleteFunc(slices.Clone(message.To), func(relay protocol.ValidatorIndex) bool { return relay%5 != 1 }) {
				n.validators[2].HandleShard(testTime, liar, append([]byte{byte(wire.KindSampleShard)}, message.Payload[1:]...))
			}
		}
	}
	for height := range uint32(50) {
		forge(height)
	}
	_, forgedCount := n.countDeliveries()
	require.Positive(t, forgedCount)
	require.Less(t, forgedCount, 10, "each liar of the lane forges one payload")
	n.sendFirstHop(testBatcher, testTopic, n.genuine)
	n.runRound()
	require.Contains(t, n.validators[2].delivered, n.genuine)
}

func TestOnlyTheBatcherReachesTheRelays(t *testing.T) {
	n := newSampleNetwork(200, 119, generatePayload(1, 9000))
	n.sendFirstHop(1, testTopic, n.genuine)
	require.Zero(t, n.runRound())
}

func TestALaneBeyondItsRoundBytesWaits(t *testing.T) {
	n := newSampleNetwork(200, 119, generatePayload(1, 9000))
	for height := range uint32(5) {
		n.sendFirstHop(testBatcher, Topic{Kind: TopicBatch, Epoch: 7, Index: height}, n.genuine)
	}
	require.Equal(t, []int{2, 2, 1, 0}, []int{n.runRound(), n.runRound(), n.runRound(), n.runRound()})
	genuineCount, _ := n.countDeliveries()
	require.Equal(t, 5*199, genuineCount)
}

// A payload that no validator can decode is never charged to the budget of its lane.
func TestLargeShardsAreRelayedAtTheRateOfTheirBatcher(t *testing.T) {
	const roundsPerPayload, roundCount = 7, 28
	n := newSampleNetwork(200, 119, nil)
	n.transmit = func(protocol.ValidatorIndex, []byte) []byte { return nil }
	for height := range uint32(24) {
		n.sendFirstHop(testBatcher, Topic{Kind: TopicBatch, Epoch: 7, Index: height}, make([]byte, roundsPerPayload*testRoundBytes))
	}
	shardCount := 0
	for range roundCount {
		shardCount += n.runRound()
	}
	require.Equal(t, roundCount/roundsPerPayload, shardCount)
}

func TestDeferredShardsAreRelayedAfterACheckpoint(t *testing.T) {
	n := newSampleNetwork(200, 119, generatePayload(1, 9000))
	n.verdict = Defer
	n.sendFirstHop(testBatcher, testTopic, n.genuine)
	require.Zero(t, n.runRound())
	n.verdict = Accept
	for _, v := range n.validators {
		v.Advance(testTime, testTopic.Epoch-1)
	}
	n.runRound()
	genuineCount, _ := n.countDeliveries()
	require.Equal(t, 199, genuineCount)
	for _, v := range n.validators {
		v.Advance(testTime, testTopic.Epoch)
		require.Empty(t, v.lanes)
	}
}

func TestDamagedSampleShardsDeliverNothingElse(t *testing.T) {
	n, random := newSampleNetwork(200, 119, generatePayload(1, 2000)), rand.New(rand.NewPCG(5, 6))
	n.transmit = func(_ protocol.ValidatorIndex, message []byte) []byte {
		message = slices.Clone(message[:len(message)-random.IntN(2)*random.IntN(len(message)-1)])
		message[1+random.IntN(min(len(message)-1, 12))] ^= byte(random.IntN(256))
		return message
	}
	n.sendFirstHop(testBatcher, testTopic, n.genuine)
	n.runRound()
	_, forgedCount := n.countDeliveries()
	require.Zero(t, forgedCount)
}

func TestShardsOfAPausedLaneAreRelayedAfterThePause(t *testing.T) {
	n := newSampleNetwork(200, 119, generatePayload(1, 97))
	n.sendFirstHop(testBatcher, Topic{Kind: TopicBatch, Epoch: 7}, n.genuine)
	n.isPaused = true
	require.Zero(t, n.runRound())
	n.isPaused = false
	n.runRound()
	genuineCount, _ := n.countDeliveries()
	require.Equal(t, 199, genuineCount)
}

func TestCodeFollowsTheSilentShareOfItsBatcher(t *testing.T) {
	countDeliveries := func(silentShare float64) int {
		n := newSampleNetwork(500, 201, generatePayload(1, 9000))
		n.transmit = func(from protocol.ValidatorIndex, message []byte) []byte {
			if from%100 < 38 {
				return nil
			}
			return message
		}
		n.validators[testBatcher].SetSilentShare(silentShare)
		n.sendFirstHop(testBatcher, testTopic, n.genuine)
		n.runRound()
		genuineCount, _ := n.countDeliveries()
		return genuineCount
	}
	require.Less(t, countDeliveries(0), 475)
	require.GreaterOrEqual(t, countDeliveries(0.38), 495)
}

func TestParityIsLimitedAndChargedToItsBatcher(t *testing.T) {
	const roundCount = 40
	countRelayedShards := func(setCode func(batcher *SampleRoute)) (shardCount int) {
		n := newSampleNetwork(200, 119, nil)
		n.transmit = func(protocol.ValidatorIndex, []byte) []byte { return nil }
		setCode(n.validators[testBatcher].SampleRoute)
		for height := range uint32(roundCount) {
			n.sendFirstHop(testBatcher, Topic{Kind: TopicBatch, Epoch: 7, Index: height}, make([]byte, 4*testRoundBytes))
		}
		for range roundCount {
			shardCount += n.runRound()
		}
		return shardCount
	}
	require.Equal(t, []int{6, 3}, []int{chooseDataCount(119/sampleLaneCount, 0), chooseDataCount(119/sampleLaneCount, 1)})
	require.Equal(t, roundCount/4, countRelayedShards(func(*SampleRoute) {}))
	require.Equal(t, roundCount/8, countRelayedShards(func(batcher *SampleRoute) { batcher.SetSilentShare(1) }))
	require.Zero(t, countRelayedShards(func(batcher *SampleRoute) { batcher.ownDataCount = batcher.minDataCount - 1 }))
	require.Zero(t, countRelayedShards(func(batcher *SampleRoute) { batcher.ownDataCount = batcher.maxDataCount + 1 }))
}
