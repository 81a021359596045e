package transport

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// createCutConfigs emulates hasLink, and loses lossPercent of the other datagrams.
func createCutConfigs(t *testing.T, count, lossPercent int, hasLink linkGraph) []Config {
	configs := createConfigs(t, count)
	for self := range configs {
		random := rand.New(rand.NewPCG(1, uint64(self)))
		configs[self].Link = linkFunction(func(to protocol.ValidatorIndex) (time.Duration, bool) {
			return time.Duration(random.IntN(5)) * time.Millisecond, !hasLink(self, int(to)) || random.IntN(100) < lossPercent
		})
	}
	return configs
}

func startTransports(t *testing.T, configs []Config) (transports []*Transport) {
	for _, config := range configs {
		transports = append(transports, startTransport(t, config))
	}
	return transports
}

// expectLargeMessages sends a fragmented message and a streamed one.
func expectLargeMessages(t *testing.T, from, to *Transport) {
	t.Helper()
	for _, payload := range [][]byte{createPayload(wire.KindBatch, 5000), createPayload(wire.KindBundle, 300<<10)} {
		sendPayloads(from, to.config.Self, payload)
		require.Equal(t, Received{From: from.config.Self, Payload: payload}, withoutArrival(receiveMessages(t, to, 1)[0]))
	}
}

func withoutArrival(message Received) Received {
	message.ArrivalNanos = 0
	return message
}

// KB1421. No pair has a round trip, so every handshake needs a relay too.
func TestOneWayRingCarriesDatagramsAndStreamsAcrossARestart(t *testing.T) {
	configs := createCutConfigs(t, 3, 0, keepRingLinks(3))
	transports := startTransports(t, configs)
	for index, first := range transports {
		second := transports[(index+1)%3]
		waitUntil(t, "both sides have a route and a session", func() bool {
			return first.GetReport().Paths[second.config.Self].IsRelayed && second.GetReport().Paths[index].IsRelayed
		})
		exchangeMessages(t, first, second)
		expectLargeMessages(t, first, second)
		expectLargeMessages(t, second, first)
		require.Equal(t, PathReport{DatagramBytes: baseDatagramBytes, IsRelayed: true}, first.GetReport().Paths[second.config.Self])
	}
	closeTransport(t, transports[1])
	restarted := startTransport(t, configs[1])
	exchangeMessages(t, transports[0], restarted)
	waitUntil(t, "a stream message is delivered", func() bool {
		sendPayloads(transports[0], 1, createPayload(wire.KindBundle, 50))
		return restarted.GetStats().ReceivedByKind[wire.KindBundle].Count > 0
	})
}

func TestRouteBeginsWithACutAndEndsWithItsRepair(t *testing.T) {
	var isCut atomic.Bool
	transports := startTransports(t, createCutConfigs(t, 3, 0, func(from, to int) bool { return !isCut.Load() || from+to != 1 }))
	first, second := transports[0], transports[1]
	exchangeMessages(t, first, second)
	for _, expected := range []bool{true, false} {
		isCut.Store(expected)
		waitUntil(t, "both sides have the expected path", func() bool {
			forward, reverse := first.GetReport().Paths[1], second.GetReport().Paths[0]
			return forward.IsRelayed == expected && reverse.IsRelayed == expected && forward.IsAnswering != expected && reverse.IsAnswering != expected
		})
		exchangeMessages(t, first, second)
		expectLargeMessages(t, first, second)
	}
}

// KB2060. Only validator 1 has the address of the second process of validator 2.
func TestRelayConnectsASecondProcessOnlyDuringAnOutage(t *testing.T) {
	var hasOutage, isSecondCut atomic.Bool
	configs := createConfigs(t, 3)
	configs[0].NeedsAlternates = hasOutage.Load
	secondConfig := configs[2]
	secondConfig.Peers = slices.Clone(secondConfig.Peers)
	secondConfig.Peers[2].Address = reserveAddress(t)
	// Validator 0 sees no source address of the second process.
	secondConfig.Link = linkFunction(func(to protocol.ValidatorIndex) (time.Duration, bool) { return 0, to == 0 || isSecondCut.Load() })
	configs[1].Peers = secondConfig.Peers
	transports := startTransports(t, []Config{configs[0], configs[1], secondConfig})
	observer, second, remote := transports[0], transports[2], &transports[0].peers[2]
	waitUntil(t, "both sides have a route", func() bool { return remote.findRoute() != nil && second.peers[0].findRoute() != nil })
	require.Never(t, func() bool { return remote.current.Load() != nil || second.peers[0].current.Load() != nil }, 2*time.Second, 10*time.Millisecond)

	hasOutage.Store(true)
	exchangeMessages(t, observer, second)
	hasOutage.Store(false)
	isSecondCut.Store(true)
	relayedSession := remote.current.Load()
	exchangeMessages(t, startTransport(t, configs[2]), observer)
	waitUntil(t, "the session of the second process is dropped", func() bool {
		found, _ := remote.findSession(relayedSession.id)
		return found == nil
	})
}

func TestPeerBehindACutLinkConnectsWithoutAnOutage(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB2066", "no session opens along the route") {
		return
	}
	configs := createCutConfigs(t, 3, 0, func(from, to int) bool { return from+to != 1 })
	configs[0].NeedsAlternates = func() bool { return false }
	transports := startTransports(t, configs)
	remote := &transports[0].peers[1]
	waitUntil(t, "both sides have a route", func() bool { return remote.findRoute() != nil && transports[1].peers[0].findRoute() != nil })
	require.Eventually(t, func() bool { return remote.current.Load() != nil }, 2*time.Second, 10*time.Millisecond, "no session opens along the route")
}

func TestTunnelRetransmitsLostSegments(t *testing.T) {
	transports := startTransports(t, createCutConfigs(t, 3, 1, func(from, to int) bool { return from+to != 1 }))
	exchangeMessages(t, transports[0], transports[1])
	payload := createPayload(wire.KindBundle, 300<<10)
	sendPayloads(transports[0], 1, payload)
	require.Equal(t, payload, receiveMessages(t, transports[1], 1)[0].Payload)
}
