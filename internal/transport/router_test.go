package transport

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/egress"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// linkGraph reports whether datagrams pass from one validator to another.
type linkGraph func(from, to int) bool

func cutRingLinks(count, cutCount int) linkGraph {
	return func(from, to int) bool { return from >= cutCount || to != (from+1)%count }
}

func keepRingLinks(count int) linkGraph {
	return func(from, to int) bool { return to == (from+1)%count }
}

// keepOneNeighbor leaves validator 0 only its links with validator 1.
func keepOneNeighbor(from, to int) bool { return from*to > 0 || from+to == 1 }

// routerFixture runs the routers of a network on a virtual clock. Each pair with both links has a session that answers.
type routerFixture struct {
	receivers   []*receiver
	schedulers  []*egress.Scheduler
	hasLink     linkGraph
	now         time.Duration
	packetCount int
	// editEnvelope, if set, sees what each validator sends, and drops it by returning false.
	editEnvelope func(sender int, control *controlPacket) bool
}

func newRouterFixture(count int, seed uint64, hasLink linkGraph) *routerFixture {
	f := &routerFixture{hasLink: hasLink, now: minSourceUptime}
	for self := range count {
		offline := createOfflineTransport(protocol.ValidatorIndex(self), count)
		offline.startTime, offline.config.Logger = time.Unix(1_800_000_000, 0), slog.New(slog.DiscardHandler)
		offline.router.random = rand.New(rand.NewPCG(seed, uint64(self)))
		for index := range offline.peers {
			remote := &offline.peers[index]
			remote.macKeyOnce.Do(func() { remote.macKey = wire.AppendUvarint(nil, min(self, index)*count+max(self, index)) })
			remote.records.Store(&[]*socketAddress{{}})
			if hasLink(self, index) && hasLink(index, self) {
				remote.current.Store(&session{version: wire.Version10})
			}
		}
		f.receivers, f.schedulers = append(f.receivers, newReceiver(offline)), append(f.schedulers, egress.NewScheduler())
		offline.relayFlow.Store(f.schedulers[self].NewFlow(egress.ClassRelay))
	}
	return f
}

func (f *routerFixture) deliverEnvelopes(self int) {
	outbound := f.receivers[self].sender
	controls := outbound.submitted.control
	outbound.submitted.control = nil
	for _, control := range controls {
		if control.hops == nil || f.editEnvelope != nil && !f.editEnvelope(self, &control) {
			continue
		}
		outbound.batch, outbound.storage = nil, outbound.storage[:0]
		next := int(control.hops[slices.Index(control.hops, protocol.ValidatorIndex(self))+1])
		outbound.sendControl(f.now, control)
		if f.packetCount += len(outbound.batch); len(outbound.batch) == 0 || !f.hasLink(self, next) {
			continue
		}
		inbound := f.receivers[next]
		inbound.now = f.now
		inbound.handlePacket(bytes.Clone(outbound.batch[0].data))
		f.handleArrivals(inbound)
		f.deliverEnvelopes(next)
	}
}

func (f *routerFixture) handleArrivals(inbound *receiver) {
	for delay, hasMore := time.Duration(0), true; hasMore && delay == 0; {
		for delay, hasMore = inbound.sender.sendRelayed(f.now); len(inbound.router.arrivals) > 0; {
			inbound.router.handleArrival(f.now, <-inbound.router.arrivals)
		}
	}
}

func (f *routerFixture) runTick() {
	f.now += probeTickInterval
	for self, inbound := range f.receivers {
		f.schedulers[self].AdjustRates(inbound.startTime.Add(f.now), egress.LinkState{ResponseTime: 400 * time.Millisecond})
		f.handleArrivals(inbound)
		inbound.router.handleTick(f.now)
		f.deliverEnvelopes(self)
	}
}

// isReachable also requires that every relay is below honestCount.
func (f *routerFixture) isReachable(from, to, honestCount int) bool {
	remote := &f.receivers[from].peers[to]
	route := remote.findRoute()
	for position := 1; position < len(route); position++ {
		if !f.hasLink(int(route[position-1]), int(route[position])) || int(route[position]) >= honestCount {
			return false
		}
	}
	return from == to || route != nil || remote.isAnswering()
}

// isConnected reports whether the first count validators reach each other without the others.
func (f *routerFixture) isConnected(count int) bool {
	for pair := range count * count {
		if !f.isReachable(pair/count, pair%count, count) {
			return false
		}
	}
	return true
}

// measureConnectionTime returns at most a minute.
func (f *routerFixture) measureConnectionTime(count int) (elapsed time.Duration) {
	for ; !f.isConnected(count) && elapsed < time.Minute; elapsed += probeTickInterval {
		f.runTick()
	}
	return elapsed
}

func joinHalves(count int) linkGraph {
	return func(from, to int) bool { return from*to == 0 || from < count/2 == (to < count/2) }
}

func keepChainLinks(from, to int) bool { return from == to+1 || to == from+1 }

// KB1421. The detection of a failed link takes about 5 s more.
func TestRoutesConnectEveryPair(t *testing.T) {
	for name, test := range map[string]struct {
		count, runningCount, seedCount int
		hasLink                        linkGraph
	}{
		"three cut links":             {5, 5, 20, cutRingLinks(5, 3)},
		"ring of cut links":           {5, 5, 20, cutRingLinks(5, 5)},
		"only a one-way ring":         {5, 5, 20, keepRingLinks(5)},
		"bare quorum in a chain":      {5, 4, 20, keepChainLinks},
		"chain with six relays":       {8, 8, 20, keepChainLinks},
		"no link in both directions":  {21, 21, 5, func(from, to int) bool { return (to+21-from)%21 <= 10 }},
		"one neighbor":                {130, 130, 3, keepOneNeighbor},
		"one neighbor in bare quorum": {130, 79, 3, keepOneNeighbor},
		"halves with one bridge":      {40, 40, 3, joinHalves(40)},
	} {
		var longest time.Duration
		for seed := range uint64(test.seedCount) {
			f := newRouterFixture(test.count, seed, func(from, to int) bool { return max(from, to) < test.runningCount && test.hasLink(from, to) })
			longest = max(longest, f.measureConnectionTime(test.runningCount))
		}
		t.Logf("%s: %v", name, longest)
		if longest > 20*time.Second {
			t.Errorf("%s: the routes took %v, expected at most 20 s", name, longest)
		}
	}
}

func TestRoutesConnectVerySparseNetworks(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1421", "(?s)chain of 9.*one-way ring of 8") {
		return
	}
	assert.Less(t, newRouterFixture(9, 1, keepChainLinks).measureConnectionTime(9), 25*time.Second, "chain of 9")
	assert.Less(t, newRouterFixture(8, 1, keepRingLinks(8)).measureConnectionTime(8), 25*time.Second, "one-way ring of 8")
}

func TestRoutesFollowAStoppedRelay(t *testing.T) {
	f := newRouterFixture(5, 1, func(from, to int) bool { return from+to != 1 })
	require.Less(t, f.measureConnectionTime(5), 3*time.Second)
	stopped, earlier := int(f.receivers[0].peers[1].findRoute()[1]), f.hasLink
	f.hasLink = func(from, to int) bool { return earlier(from, to) && from != stopped && to != stopped }
	for range routeLifetime / probeTickInterval {
		f.runTick()
	}
	require.True(t, f.isReachable(0, 1, 5) && f.isReachable(1, 0, 5))
}

// Validator 4 passes the searches, and drops all data. Validator 0 needs a relay to validator 1.
func TestRelayThatDropsDataIsReplaced(t *testing.T) {
	f := newRouterFixture(5, 1, func(from, to int) bool { return from+to != 1 })
	require.Less(t, len(f.runTraffic(func(int) bool { return !f.isReachable(0, 1, 4) })), 3000/4)
}

func TestStoppedValidatorsCostFewSearches(t *testing.T) {
	const count, runningCount, seconds = 130, 79, 10
	f := newRouterFixture(count, 1, func(from, to int) bool { return max(from, to) < runningCount })
	f.editEnvelope = func(sender int, _ *controlPacket) bool { return sender < runningCount }
	for range seconds * time.Second / probeTickInterval {
		f.runTick()
	}
	t.Logf("%d datagrams a second", f.packetCount/runningCount/seconds)
	require.Less(t, f.packetCount/runningCount/seconds, 150, "datagrams of one validator in a second")
}

// KB2320.
func TestStoppedValidatorsCostFewerSearchesWithoutAnOutage(t *testing.T) {
	const count, runningCount, seconds = 130, 104, 10
	f := newRouterFixture(count, 1, func(from, to int) bool { return max(from, to) < runningCount })
	f.editEnvelope = func(sender int, _ *controlPacket) bool { return sender < runningCount }
	f.endOutage()
	for range seconds * time.Second / probeTickInterval {
		f.runTick()
	}
	require.Less(t, f.packetCount/runningCount/seconds, 50, "datagrams of one validator in a second")
}

func TestRoutesConnectEveryPairWithoutAnOutage(t *testing.T) {
	for name, hasLink := range map[string]linkGraph{
		"ring of cut links": cutRingLinks(130, 130),
		"two cut fifths":    func(from, to int) bool { return from/26+to/26 != 1 },
	} {
		f := newRouterFixture(130, 1, hasLink)
		f.endOutage()
		require.Less(t, f.measureConnectionTime(130), 5*time.Second, name)
	}
}

func (f *routerFixture) endOutage() {
	for _, inbound := range f.receivers {
		inbound.config.NeedsAlternates = func() bool { return false }
	}
}

// runTraffic sends a packet from validator 0 to 1 in each of 3,000 ticks, and returns the ticks at which one was lost.
func (f *routerFixture) runTraffic(isLost func(tick int) bool) (lostTicks []int) {
	for tick := range 3000 {
		f.runTick()
		if f.receivers[0].peers[1].relayedSentCount.Add(1); isLost(tick) {
			lostTicks = append(lostTicks, tick)
		} else {
			f.receivers[1].peers[0].relayedReceivedCount.Add(1)
		}
	}
	return lostTicks
}

// KB2065. Validator 4 passes the searches, and drops one data packet in lossInterval.
func TestRouteWithoutLossIsKept(t *testing.T) {
	for _, lossInterval := range []int{1, 10} {
		lostCount := 0
		for seed := range uint64(10) {
			f := newRouterFixture(5, seed, func(from, to int) bool { return from+to != 1 })
			require.Less(t, f.measureConnectionTime(5), 3*time.Second)
			lostTicks := f.runTraffic(func(tick int) bool { return tick%lossInterval == 0 && !f.isReachable(0, 1, 4) })
			require.Less(t, slices.Max(append(lostTicks, 0)), 300, "tick of the last loss, with seed %d", seed)
			lostCount += len(lostTicks)
		}
		require.Positive(t, lostCount, "no seed has drawn validator 4")
	}
}

// Every route loses a tenth of the data, and validator 4 drops all of it.
func TestRelayThatHasDroppedDataIsNotDrawnAgain(t *testing.T) {
	f, droppedCount := newRouterFixture(5, 1, func(from, to int) bool { return from+to != 1 }), 0
	f.runTraffic(func(tick int) bool {
		isDropped := !f.isReachable(0, 1, 4)
		if isDropped && tick >= 300 {
			droppedCount++
		}
		return isDropped || tick%10 == 0
	})
	require.Zero(t, droppedCount, "packets that validator 4 has dropped after a minute")
}

// KB2063. Each session was opened before the upgrade of its peer.
func TestSessionOfAnEarlierProcessDisablesNoRoute(t *testing.T) {
	f := newRouterFixture(5, 1, cutRingLinks(5, 3))
	for _, inbound := range f.receivers {
		for index := range inbound.peers {
			if remote := &inbound.peers[index]; remote.current.CompareAndSwap(nil, &session{version: wire.Version10 - 1}) {
				remote.isUnanswered.Store(true)
			}
		}
	}
	require.Less(t, f.measureConnectionTime(5), 5*time.Second)
}

// KB2064. Only the first process of validator 0 has session 7.
func TestSecondProcessDoesNotReplaceTheEcho(t *testing.T) {
	target := newRouterFixture(3, 1, cutRingLinks(3, 1)).receivers[1]
	target.checker = newStreamChecker(target.Transport)
	remote, relayed, direct := &target.peers[0], hopList{0, 2, 1}, hopList{0, 1}
	remote.current.Store(&session{id: 7, version: wire.Version10})
	remote.isUnanswered.Store(true)
	remote.route.Store(&hopList{1, 0})
	checkEcho := func(now time.Duration, hops hopList, search routeSearch, expected hopList) {
		t.Helper()
		target.router.handleArrival(now, searchArrival{hops: hops, origin: remote, search: search})
		require.Equal(t, expected, target.router.states[0].inbound.hops)
		require.Equal(t, slices.Equal(expected, relayed), target.GetReport().Paths[0].IsRelayed)
	}
	checkEcho(time.Second, direct, routeSearch{id: 20}, direct)
	checkEcho(time.Second, relayed, routeSearch{id: 10, sessionID: 7}, relayed)
	checkEcho(2*time.Second, direct, routeSearch{id: 30}, relayed)
	checkEcho(time.Second+routeSuspectAge, direct, routeSearch{id: 40}, direct) // The first process has stopped.
}

// KB2161. Validator 0 has restarted, and validator 2 repeats a search of the process that had session 7.
func TestReplayedSearchDoesNotReplaceTheEcho(t *testing.T) {
	target := newRouterFixture(4, 1, cutRingLinks(4, 1)).receivers[1]
	remote := &target.peers[0]
	remote.current.Store(&session{id: 7, version: wire.Version10})
	remote.isUnanswered.Store(true)
	for now := time.Second; now < time.Minute; now += probeTickInterval {
		target.router.handleArrival(now, searchArrival{hops: hopList{0, 2, 1}, origin: remote, search: routeSearch{id: 10, sessionID: 7}})
		target.router.handleArrival(now, searchArrival{hops: hopList{0, 3, 1}, origin: remote, search: routeSearch{id: uint64(now)}})
		if now >= time.Second+routeSuspectAge {
			require.Equal(t, routeEcho{id: uint64(now), hops: hopList{0, 3, 1}}, target.router.states[0].inbound, "echo at %v", now)
			require.True(t, remote.isSessionUnshared.Load())
		}
	}
}

// restartBehindRelay returns the last time at which validator 1 has not echoed the search of the restarted validator 0.
// Validator 2 delivers the search of the earlier process that getEarlierSearch returns, in each tick.
func restartBehindRelay(clockOffset time.Duration, getEarlierSearch func(now time.Duration) routeSearch) (blockedUntil time.Duration) {
	target := newRouterFixture(4, 1, cutRingLinks(4, 1)).receivers[1]
	remote := &target.peers[0]
	remote.current.Store(&session{id: 7, version: wire.Version10})
	remote.isUnanswered.Store(true)
	for now := time.Second; now < 2*time.Minute; now += probeTickInterval {
		target.router.handleArrival(now, searchArrival{hops: hopList{0, 2, 1}, origin: remote, search: getEarlierSearch(now)})
		target.router.handleArrival(now, searchArrival{hops: hopList{0, 3, 1}, origin: remote, search: routeSearch{id: uint64(time.Hour + clockOffset + now)}})
		if target.router.states[0].inbound.hops[1] != 3 {
			blockedUntil = now
		}
	}
	return blockedUntil
}

// KB2161. The relay has withheld a burst of searches, and delivers one every 2 s.
func TestWithheldSearchesDoNotReplaceTheEcho(t *testing.T) {
	blockedUntil := restartBehindRelay(0, func(now time.Duration) routeSearch {
		return routeSearch{id: uint64(59*time.Minute + now/(2*time.Second)*probeTickInterval), sessionID: 7}
	})
	require.Less(t, blockedUntil, 10*time.Second)
}

// KB2161.
func TestReplayedSearchBlocksNoProcessWithAnEarlierClock(t *testing.T) {
	blockedUntil := restartBehindRelay(-10*time.Minute, func(time.Duration) routeSearch { return routeSearch{id: uint64(time.Hour), sessionID: 7} })
	require.Less(t, blockedUntil, 10*time.Second)
}

func TestSearchFromBeforeTheSessionBlocksNoProcessWithAnEarlierClock(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB2161", "time without an echo") {
		return
	}
	blockedUntil := restartBehindRelay(-10*time.Minute, func(time.Duration) routeSearch { return routeSearch{id: uint64(time.Hour)} })
	require.Less(t, blockedUntil, 10*time.Second, "time without an echo")
}

// KB1810.
func TestEnvelopeGoesToNoAlternate(t *testing.T) {
	outbound := newRouterFixture(3, 1, func(int, int) bool { return true }).receivers[1].sender
	remote, alternate := &outbound.peers[2], outbound.socket.encodeAddress(netip.MustParseAddrPort("127.0.0.1:1"))
	remote.setAlternate(alternateSource, alternate)
	require.Equal(t, alternate, remote.findUsedAlternate())
	outbound.emitEnvelope(0, hopList{0, 1, 2}, make([]byte, 100))
	require.True(t, remote.isConfigured(outbound.batch[0].address))
}

func TestOneWayTrafficIsCheckedAheadOfItsTurn(t *testing.T) {
	f := newProbeFixture(2000, limitProbes(DefaultDatagramBytes))
	f.runFor(minOneWayCheckInterval)
	f.isPassed = func(probe controlPacket) bool { return probe.to != 1500 }
	f.prober.checkOneWayPaths(f.now)
	f.peers[1500].unansweredCount.Store(minOneWayPacketCount)
	for range 7 * time.Second / probeTickInterval {
		f.runFor(probeTickInterval)
		f.prober.checkOneWayPaths(f.now)
	}
	require.False(t, f.peers[1500].isAnswering())
}

// FuzzHandleEnvelope passes the input as the content of an authenticated envelope, and of an authenticated search in one.
func FuzzHandleEnvelope(f *testing.F) {
	f.Add(append(appendHops(nil, hopList{0, 1, 9}), append([]byte{packetRouteSearch}, make([]byte, 40)...)...))
	f.Add(append(appendHops([]byte{9, 9, 9}, hopList{1, 7, 0}), make([]byte, 40)...))
	f.Fuzz(func(_ *testing.T, input []byte) {
		network := newRouterFixture(3, 1, cutRingLinks(3, 1))
		origin, inbound := network.receivers[0], network.receivers[1]
		search := origin.appendMAC(&origin.peers[1], append(appendSenderHeader(nil, packetRouteSearch, 0), input...))
		for _, content := range [][]byte{input, append(appendHops(nil, hopList{0, 1}), search...)} {
			inbound.handlePacket(origin.appendMAC(&origin.peers[1], append(appendSenderHeader(nil, packetEnvelope, 0), content...)))
		}
		network.handleArrivals(inbound)
		network.runTick()
	})
}
