package transport

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/egress"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// relayFixture runs validator 1 of 10 as a relay, on a virtual clock.
type relayFixture struct {
	*routerFixture
	relay *receiver
}

func newRelayFixture() *relayFixture {
	f := &relayFixture{routerFixture: newRouterFixture(10, 1, func(int, int) bool { return true })}
	f.relay = f.receivers[1]
	return f
}

func (f *relayFixture) createEnvelope(sender protocol.ValidatorIndex, hops hopList) []byte {
	packet := append(appendPacketHeader(nil, packetData, hops[0], 1), make([]byte, 1000)...)
	return f.receivers[sender].appendMAC(&f.receivers[sender].peers[1], append(appendHops(appendSenderHeader(nil, packetEnvelope, sender), hops), packet...))
}

// forwardEnvelopes passes envelopes to the relay, advances its clock by 10 ms, and returns the routes of the envelopes that it sends.
func (f *relayFixture) forwardEnvelopes(queueDelay time.Duration, envelopes ...[]byte) (routes []hopList) {
	f.relay.now = f.now
	for _, envelope := range envelopes {
		f.relay.handlePacket(envelope)
	}
	f.now += 10 * time.Millisecond
	f.schedulers[1].AdjustRates(f.relay.startTime.Add(f.now), egress.LinkState{QueueDelay: queueDelay, ResponseTime: 400 * time.Millisecond})
	outbound := f.relay.sender
	outbound.batch, outbound.storage = nil, outbound.storage[:0]
	outbound.sendRelayed(f.now)
	for _, sent := range outbound.batch {
		reader := wire.NewReader(sent.data[senderHeaderBytes:])
		routes = append(routes, readHops(&reader))
	}
	return routes
}

func TestRelayForwardsOnlyAuthenticEnvelopes(t *testing.T) {
	f := newRelayFixture()
	require.Equal(t, []hopList{{0, 1, 2}}, f.forwardEnvelopes(0, f.createEnvelope(0, hopList{0, 1, 2})))
	damaged := f.createEnvelope(0, hopList{0, 1, 2})
	damaged[100]++
	require.Empty(t, f.forwardEnvelopes(0, damaged), "wrong MAC")
	require.Empty(t, f.forwardEnvelopes(0, f.createEnvelope(0, hopList{3, 1, 2})), "the sender is not the previous hop")
	require.Empty(t, f.forwardEnvelopes(0, f.createEnvelope(0, hopList{0, 1, 2, 1, 3})), "loop")
	require.Empty(t, f.forwardEnvelopes(0, f.createEnvelope(0, hopList{0, 2, 3})), "the receiver is no hop")
}

// KB2061.
func TestRelayYieldsToAQueueInItsLink(t *testing.T) {
	countLastSecond := func(queueDelay time.Duration) (forwardedCount int) {
		f := newRelayFixture()
		envelope := f.createEnvelope(9, hopList{9, 1, 2})
		for step := range 300 {
			var flood [][]byte
			for range 40 {
				flood = append(flood, envelope)
			}
			if routes := f.forwardEnvelopes(queueDelay, flood...); step >= 200 {
				forwardedCount += len(routes)
			}
		}
		return forwardedCount
	}
	require.Less(t, countLastSecond(80*time.Millisecond), 270, "envelopes of 1 KiB over a congested link")
	require.Greater(t, countLastSecond(0), 3500, "envelopes of 1 KiB over an idle link")
}

// KB2062. Validator 9 floods a congested relay.
func TestFloodTakesNoShareOfAnotherOrigin(t *testing.T) {
	for name, createFlood := range map[string]func(f *relayFixture, forged protocol.ValidatorIndex) []byte{
		"directly": func(f *relayFixture, _ protocol.ValidatorIndex) []byte { return f.createEnvelope(9, hopList{9, 1, 2}) },
		"through an honest peer": func(f *relayFixture, _ protocol.ValidatorIndex) []byte {
			return f.createEnvelope(0, hopList{9, 0, 1, 2})
		},
		"as an honest origin": func(f *relayFixture, _ protocol.ValidatorIndex) []byte {
			return f.createEnvelope(0, hopList{3, 9, 0, 1, 2})
		},
		"as many origins": func(f *relayFixture, forged protocol.ValidatorIndex) []byte {
			return f.createEnvelope(0, hopList{forged, 9, 0, 1, 2})
		},
	} {
		f, honestCount := newRelayFixture(), 0
		for step := range 300 {
			var envelopes [][]byte
			if step%4 == 0 && step < 280 {
				envelopes = append(envelopes, f.createEnvelope(0, hopList{0, 1, 2}), f.createEnvelope(0, hopList{3, 0, 1, 2}))
			}
			for offset := range 60 {
				envelopes = append(envelopes, createFlood(f, protocol.ValidatorIndex(100+60*step+offset)))
			}
			for _, route := range f.forwardEnvelopes(time.Second, envelopes...) {
				if route[0] == 0 || route[0] == 3 && route[1] == 0 {
					honestCount++
				}
			}
			require.LessOrEqual(t, f.relay.sender.relayQueue.root.costBytes, maxRelayQueueBytes, name)
		}
		require.Equal(t, 2*280/4, honestCount, name)
	}
}

// KB2160. The queue is full, so each packet also causes a drop. The fastest of several runs excludes pauses of the machine.
func TestRelayQueueCostIsIndependentOfTheBranchCount(t *testing.T) {
	const capacity = maxRelayQueueBytes / minMessageCostBytes
	measureCost := func(createHops func(index protocol.ValidatorIndex) hopList) time.Duration {
		var relayed relayQueue
		var index protocol.ValidatorIndex
		pushPackets := func(count int) time.Duration {
			startTime := time.Now()
			for range count {
				index++
				relayed.pushPacket(1, relayedPacket{hops: createHops(100 + index), arrivalTime: time.Duration(index) * time.Millisecond})
			}
			return time.Since(startTime)
		}
		pushPackets(capacity)
		shortest := time.Hour
		for range 200 {
			shortest = min(shortest, pushPackets(50))
		}
		for !relayed.isEmpty() {
			relayed.popPacket()
		}
		require.Empty(t, relayed.nodes)
		return shortest
	}
	limit := 25 * measureCost(func(protocol.ValidatorIndex) hopList { return hopList{9, 1, 2} })
	require.Less(t, measureCost(func(index protocol.ValidatorIndex) hopList { return hopList{9, 1, index} }), limit, "distinct targets")
	require.Less(t, measureCost(func(index protocol.ValidatorIndex) hopList { return hopList{index, 9, 1, 2} }), limit, "distinct origins")
}

// KB2160. Validators 8 and 9 send 100,000 small envelopes in a second, each with five new branches.
func TestFloodCausesBoundedInsertions(t *testing.T) {
	var relayed relayQueue
	insertedCount := 0
	for index := range 100_000 {
		forged, now := protocol.ValidatorIndex(100+index%60_000), time.Duration(index)*10*time.Microsecond
		hops := hopList{forged, forged + 1, forged + 2, forged + 3, forged + 4, protocol.ValidatorIndex(8 + index%2), 1, 2}
		relayed.pushPacket(1, relayedPacket{hops: hops, arrivalTime: now})
		if branch := relayed.nodes[relayNodeKey{&relayed.root, hops[5]}]; relayed.nodes[relayNodeKey{branch, hops[4]}] != nil {
			insertedCount++
		}
		if index%1000 == 0 {
			relayed.pushPacket(1, relayedPacket{hops: hopList{0, 1, 2}, arrivalTime: now})
		}
	}
	require.Less(t, insertedCount, 20_000)
	require.Equal(t, 100*minMessageCostBytes, relayed.nodes[relayNodeKey{&relayed.root, 0}].costBytes, "queued bytes of validator 0")
}

// KB2163.
func TestTwoFloodsTakeNoShareOfAnotherOrigin(t *testing.T) {
	checkRouteBesideTwoFloods(t, hopList{0, 1, 2})
}

func TestTwoFloodsTakeNoShareOfARouteWithTwoRelays(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB2163", "forwarded envelopes of validator 3") {
		return
	}
	checkRouteBesideTwoFloods(t, hopList{3, 0, 1, 2})
}

// checkRouteBesideTwoFloods lets validator 9 flood a congested relay both directly and through validator 0.
func checkRouteBesideTwoFloods(t *testing.T, honest hopList) {
	f, honestCount := newRelayFixture(), 0
	flood := slices.Concat(slices.Repeat([][]byte{f.createEnvelope(9, hopList{9, 1, 2})}, 200), slices.Repeat([][]byte{f.createEnvelope(0, hopList{9, 0, 1, 2})}, 60))
	for step := range 300 {
		envelopes := flood
		if step%4 == 0 && step < 280 {
			envelopes = append(slices.Clip(flood), f.createEnvelope(0, honest))
		}
		for _, route := range f.forwardEnvelopes(time.Second, envelopes...) {
			if route[0] == honest[0] {
				honestCount++
			}
		}
	}
	require.Equal(t, 280/4, honestCount, "forwarded envelopes of validator %d", honest[0])
}
