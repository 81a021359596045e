package broadcast

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
)

func TestEveryValidatorDelivers(t *testing.T) {
	for _, test := range []struct{ validatorCount, maxMessageBytes, payloadSize int }{
		{1, 1400, 100}, {2, 1400, 0}, {4, 1400, 1400}, {32, 1150, 19_000}, {33, 1400, 100}, {33, 1400, 15_000},
		{40, 1150, 300_000}, {200, 4000, 9_000}, {200, 60_000, 200_000}, {3, 1150, 8 << 20}, {34, 60_000, 2 << 20},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			network := newTestNetwork(test.validatorCount, test.maxMessageBytes, nil)
			payload := generatePayload(1, test.payloadSize)
			messages := network.validators[0].Encode(testTopic, payload)
			for _, message := range messages {
				if len(message.Payload) > test.maxMessageBytes {
					t.Fatalf("a message has %d bytes", len(message.Payload))
				}
			}
			slices.Reverse(messages) // parity shards first
			network.sendMessages(0, messages)
			network.checkDelivered(t, payload)
			for index, v := range network.validators[1:] {
				if v.keyring.verifyCount != 1 || v.collectedBytes.GetTotalUsed() != 0 {
					t.Fatalf("validator %d verified %d signatures and holds %d bytes", index+1, v.keyring.verifyCount, v.collectedBytes.GetTotalUsed())
				}
			}
		})
	}
}

func TestLayoutsAreValidAndFit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for iteration := range 3000 {
		payloadSize, maxMessageBytes := MaxPayloadBytes>>random.IntN(25), 1150+random.IntN(1<<random.IntN(18))
		if iteration%10 != 0 {
			payloadSize = random.IntN(payloadSize + 1)
		}
		header := shardHeader{channel: newChannel(math.MaxUint16, Topic{math.MaxUint8, math.MaxUint64, math.MaxUint32})}
		header.chooseLayout(payloadSize, maxMessageBytes, getShardLossRate(iteration%3 > 0, float64(iteration%2)))
		// The size of the last shard's message does not come from getMessageSize, which chooseLayout uses.
		l, path := header.layout, appendPath(nil, make([]treeNode, 2<<getTreeDepth(header.layout.countShards())), 0)
		size := headerOffset + len(binary.AppendUvarint(header.encode(), uint64(l.countShards()-1))) + l.getShardSize() + len(path)
		if !l.isValid() || l.countDataBytes() < payloadSize || size > maxMessageBytes || size != header.getMessageSize() {
			t.Fatalf("layout %+v has messages of %d bytes for maxMessageBytes %d", l, size, maxMessageBytes)
		}
	}
}

// TestDecodeFailureRate has a fifth of the relays drop or corrupt every shard, and 1% loss per hop.
func TestDecodeFailureRate(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ validatorCount, maxMessageBytes, payloadSize, payloadCount int }{
		{2000, 1400, 15_000, 30}, {200, 4000, 15_000, 400}, {200, 1400, 100, 400}, {20, 1400, 15_000, 400},
	} {
		network := newTestNetwork(test.validatorCount, test.maxMessageBytes, mapCache{})
		random := rand.New(rand.NewPCG(3, 4))
		network.transmit = func(from, _ protocol.ValidatorIndex, message []byte) []byte {
			if from%10 == 1 && random.IntN(20) == 0 {
				message = slices.Clone(message)
				message[len(message)-1]++
			} else if from%5 == 1 || random.Float64() < hopLossRate {
				return nil
			}
			return message
		}
		payload := generatePayload(2, test.payloadSize)
		for index := range uint32(test.payloadCount) {
			network.sendMessages(0, network.validators[0].Encode(Topic{Kind: TopicBatch, Epoch: 1, Index: index}, payload))
		}
		expectedCount, deliveredCount := (test.validatorCount-1)*test.payloadCount, 0
		for _, v := range network.validators {
			deliveredCount += len(v.delivered)
			if slices.ContainsFunc(v.delivered, func(delivered []byte) bool { return string(delivered) != string(payload) }) {
				t.Fatalf("%+v: wrong bytes were delivered", test)
			}
		}
		failureRate := 1 - float64(deliveredCount)/float64(expectedCount)
		t.Logf("%+v: failure rate %.3f%%, %.1f datagrams per delivery", test, 100*failureRate, float64(network.datagramCount)/float64(expectedCount))
		if failureRate > 2*maxDecodeFailureRate || network.maxShareSize > 3*maxShareSize {
			t.Errorf("%+v: failure rate is %g and the largest share is %d", test, failureRate, network.maxShareSize)
		}
	}
}

// The receivers can decode different bytes, but each delivers once and none blames a relay.
func TestInvalidCodewordHarmsOnlyItsOwnPayload(t *testing.T) {
	for _, isFromEnd := range []bool{false, true} {
		network, header := newTestNetwork(64, 1400, nil), shardHeader{channel: newChannel(0, testTopic)}
		header.chooseLayout(15_000, 1400, getShardLossRate(true, 0))
		shards := encodeShards(header.layout, generatePayload(3, header.layout.countDataBytes()))
		shards[len(shards)-1][0]++
		messages := network.validators[0].buildMessages(header, shards)
		if isFromEnd {
			slices.Reverse(messages)
		}
		network.sendMessages(0, slices.Concat(messages, messages))
		for index, v := range network.validators[1:] {
			if len(v.delivered) != 1 || len(v.delivered[0]) != 15_000 || len(v.ignoredUntil) > 0 || v.collectedBytes.GetTotalUsed() > 0 {
				t.Fatalf("validator %d delivered %d payloads, ignores %d senders and holds %d bytes, expected 1 payload of 15000 bytes, 0 and 0",
					index+1, len(v.delivered), len(v.ignoredUntil), v.collectedBytes.GetTotalUsed())
			}
			v.delivered = nil
		}
		payload := generatePayload(4, 15_000)
		network.sendMessages(0, network.validators[0].Encode(Topic{Kind: TopicBatch, Epoch: testTopic.Epoch}, payload))
		network.checkDelivered(t, payload)
	}
}

// The first shard is genuine, so that the receiver knows the root.
func TestModifiedShardIsNeverDecoded(t *testing.T) {
	payload := generatePayload(3, 2000)
	messages := newTestNetwork(4, 1400, nil).validators[0].Encode(testTopic, payload)
	for offset := range messages[1].Payload {
		receiver, modified := newTestNetwork(4, 1400, nil).validators[1], slices.Clone(messages[1].Payload)
		modified[offset] ^= 1
		receiver.HandleShard(testTime, 0, messages[0].Payload)
		if receiver.HandleShard(testTime, 0, modified); len(receiver.delivered) > 0 {
			t.Fatalf("a shard that is modified at offset %d completed the payload", offset)
		}
		if receiver.HandleShard(testTime.Add(invalidSenderTimeout), 0, messages[1].Payload); len(receiver.delivered) != 1 || !slices.Equal(receiver.delivered[0], payload) {
			t.Fatalf("the payload was not delivered after a modification at offset %d", offset)
		}
	}
}

func TestOnlyTheFirstRootOfACheckpointPayloadIsRelayed(t *testing.T) {
	network, topic, first := newTestNetwork(64, 1400, nil), Topic{Kind: TopicBatch + 1}, generatePayload(1, 5000)
	network.sendMessages(0, network.validators[0].Encode(topic, first))
	network.checkDelivered(t, first)
	network.transmit = func(from, _ protocol.ValidatorIndex, message []byte) []byte {
		if from != 0 {
			t.Fatalf("validator %d relayed a second root", from)
		}
		return message
	}
	network.sendMessages(0, network.validators[0].Encode(topic, generatePayload(2, 5000)))
}

func TestParityFollowsTheSilentShare(t *testing.T) {
	origin, payload := newTestNetwork(200, 1400, nil).validators[0], generatePayload(1, 77_000)
	countShards := func(silentShare float64) int {
		return len(origin.EncodeForSilentShare(testTopic, payload, silentShare))
	}
	if none, some, most := countShards(0), countShards(0.1), countShards(0.19); none >= some || some >= most || countShards(1) != most {
		t.Fatalf("silent shares 0, 0.1, 0.19 and 1 give %d, %d, %d and %d shards, expected a rise up to 0.19 only", none, some, most, countShards(1))
	}
}

func TestAtMostTwoRootsAreRelayedAndDelivered(t *testing.T) {
	network := newTestNetwork(64, 1400, nil)
	payloads := [][]byte{generatePayload(1, 5000), generatePayload(2, 5000), generatePayload(3, 5000)}
	network.sendMessages(0, network.validators[0].Encode(testTopic, payloads[0]))
	network.sendMessages(0, network.validators[0].Encode(testTopic, payloads[1]))
	for _, payload := range payloads { // two replays and a third root
		for _, message := range network.validators[0].Encode(testTopic, payload) {
			for _, relay := range message.To {
				v := network.validators[relay]
				if v.HandleShard(testTime, 0, message.Payload); len(v.actions.Messages) > 0 || v.keyring.verifyCount != 2 {
					t.Fatalf("relay %d forwarded %d messages and verified %d signatures", relay, len(v.actions.Messages), v.keyring.verifyCount)
				}
			}
		}
	}
	network.checkDelivered(t, payloads[:2]...)
}

func TestOnlyTheOriginAndTheAssignedRelayAreAccepted(t *testing.T) {
	for _, validatorCount := range []int{8, 100} {
		message := newTestNetwork(validatorCount, 1400, nil).validators[0].Encode(testTopic, []byte("payload"))[0]
		var senders []protocol.ValidatorIndex
		for from := range protocol.ValidatorIndex(validatorCount) {
			v := newTestNetwork(validatorCount, 1400, nil).validators[5]
			if v.HandleShard(testTime, from, message.Payload); len(v.delivered) > 0 {
				senders = append(senders, from)
			}
		}
		isDirect := validatorCount <= maxDirectValidatorCount
		if isDirect && !slices.Equal(senders, []protocol.ValidatorIndex{0}) || !isDirect && (len(senders) != 2 || !slices.Contains(message.To, senders[1])) {
			t.Errorf("n=%d: accepted senders are %v, first hop is %v", validatorCount, senders, message.To)
		}
	}
}

// TestModifiedShardIsNeverForwarded covers the signature of a known root too: forwarding an
// invalid one would make honest validators ignore the relay.
func TestModifiedShardIsNeverForwarded(t *testing.T) {
	for _, cache := range []protocol.Cache{nil, mapCache{}} {
		network := newTestNetwork(64, 1400, cache)
		messages := network.validators[0].Encode(testTopic, generatePayload(4, 2000))
		relay := network.validators[messages[0].To[0]]
		other := messages[slices.IndexFunc(messages, func(m protocol.Message) bool { return !slices.Contains(m.To, relay.config.Self) })]
		relay.HandleShard(testTime, 0, other.Payload)
		now := testTime
		for offset := range messages[0].Payload {
			modified := slices.Clone(messages[0].Payload)
			modified[offset] ^= 1
			relay.HandleShard(now, 0, modified)
			now = now.Add(invalidSenderTimeout)
		}
		if len(relay.actions.Messages)+len(relay.delivered) > 0 {
			t.Fatal("a modified shard was forwarded or delivered")
		}
		if relay.HandleShard(now, 0, messages[0].Payload); len(relay.actions.Messages) != 1 || len(relay.delivered) != 1 {
			t.Fatal("the original shard was not forwarded and delivered")
		}
	}
}

func TestInvalidSignaturesCostOneVerificationPerTimeout(t *testing.T) {
	network := newTestNetwork(4, 1400, nil)
	network.validators[0].keyring.self = 3
	for index := range uint32(100) {
		network.sendMessages(0, network.validators[0].Encode(Topic{Index: index}, []byte("payload")))
	}
	network.checkDelivered(t)
	if v := network.validators[1]; v.keyring.verifyCount != 1 || len(v.roots) != 0 {
		t.Errorf("%d verifications and %d roots, expected 1 and 0", v.keyring.verifyCount, len(v.roots))
	}
}

func TestDeferredShards(t *testing.T) {
	payload := generatePayload(5, 15_000)
	for name, test := range map[string]struct {
		verdict  Verdict
		prepare  func(*testValidator)
		expected [][]byte
	}{
		"accepted later": {Defer, func(v *testValidator) { v.RetryDeferred(testTime) }, [][]byte{payload}},
		"rejected":       {Reject, func(*testValidator) {}, nil},
		"too old":        {Defer, func(v *testValidator) { v.RetryDeferred(testTime.Add(deferredTimeout)) }, nil},
		"dropped epoch":  {Defer, func(v *testValidator) { v.DropThrough(testTopic.Epoch) }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			network := newTestNetwork(64, 1400, nil)
			for _, v := range network.validators {
				v.verdict = test.verdict
			}
			network.sendMessages(0, network.validators[0].Encode(testTopic, payload))
			network.checkDelivered(t)
			for index, v := range network.validators {
				test.prepare(v)
				v.verdict = Accept
				v.RetryDeferred(testTime)
				network.flushActions(protocol.ValidatorIndex(index))
				if len(v.deferred)+v.deferredBytes.GetTotalUsed() != 0 {
					t.Fatalf("validator %d still holds deferred shards", index)
				}
			}
			network.checkDelivered(t, test.expected...)
		})
	}
}

func TestFloodDoesNotStarveAnotherValidator(t *testing.T) {
	for _, verdict := range []Verdict{Accept, Defer} {
		network := newTestNetwork(12, 60_000, mapCache{})
		receiver, large := network.validators[11], generatePayload(6, 100_000)
		receiver.verdict = verdict
		for origin := protocol.ValidatorIndex(1); origin <= 9; origin++ {
			for index := range uint32(500) { // one of the two shards that each payload needs
				receiver.HandleShard(testTime, origin, network.validators[origin].Encode(Topic{Index: index}, large)[0].Payload)
			}
		}
		quota := map[Verdict]*peerbudget.Budget{Accept: receiver.collectedBytes, Defer: receiver.deferredBytes}[verdict]
		limits := map[Verdict]peerbudget.Limits{Accept: collectedLimits, Defer: deferredLimits}[verdict]
		if excess := quota.GetTotalUsed() - limits.Shared; excess < -len(large) || excess > 9*limits.Reserved {
			t.Fatalf("verdict %d: %d bytes are held with limits %+v", verdict, quota.GetTotalUsed(), limits)
		}
		network.validators[0].config.MaxMessageBytes = 1400
		for _, message := range network.validators[0].Encode(testTopic, large[:15_000]) {
			receiver.HandleShard(testTime, 0, message.Payload)
		}
		receiver.verdict = Accept
		if receiver.RetryDeferred(testTime); len(receiver.delivered) != 1 {
			t.Fatalf("verdict %d: the honest payload was not delivered", verdict)
		}
		receiver.DropThrough(testTopic.Epoch)
		if len(receiver.roots)+receiver.rootCounts.GetTotalUsed()+receiver.collectedBytes.GetTotalUsed() != 0 {
			t.Fatalf("verdict %d: state remains after DropThrough", verdict)
		}
	}
}

func TestRootsAndRelayedBytesPerOriginAreLimited(t *testing.T) {
	network := newTestNetwork(33, 60_000, nil)
	origin, relay, payload := network.validators[0], network.validators[1], make([]byte, 8000)
	for index := range uint32(rootLimits.Reserved + 10) {
		for _, message := range origin.Encode(Topic{Index: index}, payload) {
			relay.HandleShard(testTime, 0, message.Payload)
		}
	}
	relayedBytes := 0
	for _, message := range relay.actions.Messages {
		relayedBytes += len(message.To) * len(message.Payload)
	}
	burstBytes := relayedLimits.Reserved
	if len(relay.roots) != rootLimits.Reserved || relayedBytes > burstBytes+1000 || relayedBytes < burstBytes*9/10 {
		t.Errorf("%d roots and %d relayed bytes, expected %d and about %d", len(relay.roots), relayedBytes, rootLimits.Reserved, burstBytes)
	}
}

func TestLargePayloadOfDroppedEpochIsNotDelivered(t *testing.T) {
	network := newTestNetwork(2, 1400, nil)
	receiver := network.validators[1]
	for _, message := range network.validators[0].Encode(testTopic, generatePayload(7, maxInlineDecodeBytes+1)) {
		receiver.HandleShard(testTime, 0, message.Payload)
	}
	if len(receiver.actions.Jobs) != 1 {
		t.Fatalf("%d jobs, expected 1", len(receiver.actions.Jobs))
	}
	receiver.DropThrough(testTopic.Epoch)
	network.flushActions(1)
	network.checkDelivered(t)
}

// FuzzHandleShard checks that no message panics, and that every accepted layout can be encoded and decoded.
func FuzzHandleShard(f *testing.F) {
	for _, payloadSize := range []int{0, 100, 600, 5000} {
		f.Add(newTestNetwork(33, 600, nil).validators[0].Encode(testTopic, generatePayload(8, payloadSize))[1].Payload)
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		network := newTestNetwork(33, 600, nil)
		network.validators[1].HandleShard(testTime, 0, message)
		s, isValid := decodeShard(message)
		if !isValid || s.layout.payloadSize > 1<<16 {
			return
		}
		network = newTestNetwork(2, 600, nil)
		data := make([]byte, s.layout.countDataBytes())
		copy(data, s.data)
		messages := network.validators[0].buildMessages(shardHeader{channel: newChannel(0, s.channel.getTopic()), layout: s.layout}, encodeShards(s.layout, data))
		slices.Reverse(messages)
		network.sendMessages(0, messages)
		network.checkDelivered(t, data[:s.layout.payloadSize])
	})
}

// BenchmarkReceive measures one validator's work for one payload of which it loses a fifth of the shards.
func BenchmarkReceive(b *testing.B) {
	for _, test := range []struct {
		maxMessageBytes, payloadSize int
		cache                        protocol.Cache
	}{{1440, 15_000, nil}, {4200, 15_000, nil}, {1440, 250_000, nil}, {1170, 8 << 20, nil}, {1440, 15_000, mapCache{}}} {
		b.Run(fmt.Sprintf("datagram=%d/payload=%d/cache=%t", test.maxMessageBytes, test.payloadSize, test.cache != nil), func(b *testing.B) {
			network := newTestNetwork(2000, test.maxMessageBytes, test.cache)
			messages, receiver := network.validators[0].Encode(testTopic, generatePayload(9, test.payloadSize)), network.validators[1]
			rand.New(rand.NewPCG(1, 1)).Shuffle(len(messages), func(i, j int) { messages[i], messages[j] = messages[j], messages[i] })
			network.transmit = func(_, _ protocol.ValidatorIndex, _ []byte) []byte { return nil }
			b.ReportAllocs()
			for b.Loop() {
				for _, message := range messages[len(messages)/5:] {
					receiver.HandleShard(testTime, 0, message.Payload)
				}
				if network.flushActions(1); len(receiver.delivered) != 1 {
					b.Fatal("the payload was not delivered")
				}
				receiver.DropThrough(testTopic.Epoch)
				receiver.minEpoch, receiver.delivered = 0, nil
			}
		})
	}
}
