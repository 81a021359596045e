package egress

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

const testTick, testStep, testAnswerBytes = 50 * time.Millisecond, 5 * time.Millisecond, 2000

// testLink is a first-in, first-out uplink with an unlimited buffer, in front of 12 peers.
type testLink struct {
	*Scheduler
	prober         *Prober
	actions        protocol.Actions
	now, freeAt    time.Time
	bytesPerSecond int
	// getPathDelay returns the round trip to a peer without the queue, or a negative value for a peer that is down.
	getPathDelay func(peer protocol.ValidatorIndex) time.Duration
	echoes       []pendingEcho

	maxQueueDelay time.Duration
	probeCount    int
}

type pendingEcho struct {
	protocol.Message
	dueAt time.Time
}

func newTestLink(bytesPerSecond int) *testLink {
	l := &testLink{Scheduler: NewScheduler(), now: startTime, bytesPerSecond: bytesPerSecond}
	l.getPathDelay = func(peer protocol.ValidatorIndex) time.Duration { return time.Duration(peer) * 10 * time.Millisecond }
	l.prober = NewProber(l.now, l.Scheduler, []protocol.ValidatorIndex{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}, &l.actions)
	l.measureRates(2 * time.Second)
	return l
}

func (l *testLink) getQueueDelay() time.Duration { return max(l.freeAt.Sub(l.now), 0) }

// measureRates lets flows send without pause for duration, and returns the bytes per second of each.
func (l *testLink) measureRates(duration time.Duration, flows ...*Flow) []float64 {
	rates := make([]float64, len(flows))
	l.maxQueueDelay, l.probeCount = 0, 0
	for offset := time.Duration(0); offset < duration; offset, l.now = offset+testStep, l.now.Add(testStep) {
		l.echoes = slices.DeleteFunc(l.echoes, func(echo pendingEcho) bool {
			if !echo.dueAt.After(l.now) {
				l.prober.HandleEcho(l.now, echo.To[0], echo.Payload)
			}
			return !echo.dueAt.After(l.now)
		})
		if offset%testTick != 0 {
			continue
		}
		l.prober.Tick(l.now, testTick, false)
		for _, request := range l.actions.Messages {
			if l.probeCount++; l.getPathDelay(request.To[0]) >= 0 {
				l.echoes = append(l.echoes, pendingEcho{BuildEcho(request.To[0], request.Payload), l.now.Add(l.getQueueDelay() + l.getPathDelay(request.To[0]))})
			}
		}
		l.actions.Messages, l.maxQueueDelay = nil, max(l.maxQueueDelay, l.getQueueDelay())
		for index, flow := range flows {
			for flow.GetDelay(l.now) == 0 {
				flow.ChargeBytes(l.now, testAnswerBytes)
				l.freeAt = l.now.Add(l.getQueueDelay() + testAnswerBytes*time.Second/time.Duration(l.bytesPerSecond))
				rates[index] += testAnswerBytes / duration.Seconds()
			}
		}
	}
	return rates
}

// delayPeers adds extraDelay to the paths of the first peerCount peers.
func (l *testLink) delayPeers(peerCount int, extraDelay time.Duration) {
	getPathDelay := l.getPathDelay
	l.getPathDelay = func(peer protocol.ValidatorIndex) time.Duration {
		if int(peer) <= peerCount {
			return getPathDelay(peer) + extraDelay
		}
		return getPathDelay(peer)
	}
}

func TestCatchUpUsesALinkOfAnySpeedAndKeepsItsQueueShort(t *testing.T) {
	for _, bytesPerSecond := range []int{60_000, 600_000, 6_000_000, 125_000_000} {
		link := newTestLink(bytesPerSecond)
		flow := link.NewFlow(ClassCatchUp)
		link.measureRates(5*time.Second, flow)
		require.Less(t, link.maxQueueDelay, 700*time.Millisecond, "at the start, with %d B/s", bytesPerSecond)
		rate := link.measureRates(5*time.Minute, flow)[0]
		t.Logf("%d B/s: %.0f B/s are used, with a queue of up to %v", bytesPerSecond, rate, link.maxQueueDelay)
		require.Less(t, link.maxQueueDelay, 200*time.Millisecond, "with %d B/s", bytesPerSecond)
		require.Greater(t, rate, 0.6*float64(min(bytesPerSecond, MaxBytesPerSecond)))
		require.Less(t, rate, 1.01*MaxBytesPerSecond)
	}
}

func TestHigherClassLeavesOnlyTheLeastRateToLowerOnes(t *testing.T) {
	link := newTestLink(125_000_000)
	flows := []*Flow{link.NewFlow(ClassCatchUp), link.NewFlow(ClassCatchUp), link.NewFlow(ClassRepair), link.NewFlow(ClassAgreement)}
	link.measureRates(5*time.Second, flows...)
	const minRate = minBaseBytesPerSecond
	require.InEpsilonSlice(t, []float64{minRate / 2, minRate / 2, minRate, MaxBytesPerSecond - 2*minRate}, link.measureRates(time.Minute, flows...), 0.02)
	require.InEpsilonSlice(t, []float64{MaxBytesPerSecond / 2, MaxBytesPerSecond / 2}, link.measureRates(time.Minute, flows[:2]...), 0.02)
}

func TestClassesYieldToOtherTrafficInTheOrderOfPriority(t *testing.T) {
	for yielding := ClassAgreement; yielding < ClassCount; yielding++ {
		// A queue that outlasts two ambientPeriods counts only beyond the documented 250 ms of noise.
		for duration, noiseDelay := range map[time.Duration]time.Duration{10 * time.Second: 0, 30 * time.Second: 250 * time.Millisecond} {
			link, queueDelay := newTestLink(125_000_000), classPolicies[yielding].maxQueueDelay*3/2+noiseDelay
			initial := link.GetStatus()
			link.delayPeers(12, queueDelay)
			link.measureRates(duration)
			for class, status := range link.GetStatus() {
				expected := initial[class].BytesPerSecond
				if Class(class) >= min(yielding, ClassCatchUp) {
					expected = int(classPolicies[class].minFactor) * minBaseBytesPerSecond
				}
				require.Equal(t, ClassStatus{QueueDelay: queueDelay, BytesPerSecond: expected}, status, "class %v after %v", Class(class), duration)
			}
		}
	}
}

func TestCatchUpKeepsTheRequiredRateInACongestion(t *testing.T) {
	const requiredBytesPerSecond = 500_000
	link := newTestLink(125_000_000)
	flow, rate := link.NewFlow(ClassCatchUp), 0.0
	link.delayPeers(12, time.Second)
	for range 40 {
		link.RecordRequiredBytes(requiredBytesPerSecond)
		rate = link.measureRates(time.Second, flow)[0]
	}
	require.InEpsilon(t, requiredBytesPerSecond, rate, 0.05)
}

func TestQueueDelayOfAClassIncludesItsDebt(t *testing.T) {
	link := newTestLink(125_000_000)
	link.NewFlow(ClassRepair).ChargeBytes(link.now, link.GetStatus()[ClassRepair].BytesPerSecond)
	require.Equal(t, time.Second-burstDuration, link.GetStatus()[ClassRepair].QueueDelay)
	require.Zero(t, link.GetStatus()[ClassAgreement].QueueDelay)
}

func TestMinorityOfPeersCannotLowerTheRate(t *testing.T) {
	for name, extraDelay := range map[string]time.Duration{"late": time.Second, "down": -time.Hour} {
		link := newTestLink(125_000_000)
		link.delayPeers(3, extraDelay)
		require.Greater(t, link.measureRates(time.Minute, link.NewFlow(ClassCatchUp))[0], 0.9*MaxBytesPerSecond, name)
	}
}

// KB520. Busy processors delay the echoes, and no lower rate changes that.
func TestNoiseDoesNotHoldTheRateDown(t *testing.T) {
	link, random := newTestLink(125_000_000), rand.New(rand.NewPCG(1, 1))
	link.getPathDelay = func(peer protocol.ValidatorIndex) time.Duration {
		noise := random.ExpFloat64() + random.ExpFloat64() + random.ExpFloat64() + random.ExpFloat64()
		return time.Duration(peer)*10*time.Millisecond + time.Duration(noise*float64(30*time.Millisecond))
	}
	link.measureRates(2 * ambientPeriod)
	require.Greater(t, link.measureRates(20*time.Second, link.NewFlow(ClassCatchUp))[0], 0.25*MaxBytesPerSecond)
}

func TestRateReturnsAfterARouteChangeOrAStepOfTheClock(t *testing.T) {
	for name, applyChange := range map[string]func(*testLink){
		"route": func(link *testLink) { link.delayPeers(12, 300*time.Millisecond) },
		"clock": func(link *testLink) { link.now, link.freeAt = link.now.Add(-time.Hour), time.Time{} },
	} {
		link := newTestLink(125_000_000)
		flow := link.NewFlow(ClassCatchUp)
		applyChange(link)
		link.measureRates(2*pathPeriod+congestionMemory, flow)
		require.Greater(t, link.measureRates(time.Second, flow)[0], 0.9*MaxBytesPerSecond, name)
	}
}

func TestProbesAreRareWithoutDemandAndInALongQueue(t *testing.T) {
	link := newTestLink(125_000_000)
	link.measureRates(10 * maxProbeInterval)
	require.Equal(t, 10, link.probeCount)
	link.delayPeers(12, 2*maxProbeInterval)
	flow := link.NewFlow(ClassCatchUp)
	link.measureRates(5*time.Second, flow)
	link.measureRates(10*maxProbeInterval, flow)
	require.Equal(t, 10, link.probeCount)
}

func TestInvalidEchoIsIgnored(t *testing.T) {
	link := newTestLink(125_000_000)
	expected := *link.prober.paths[0]
	for _, message := range [][]byte{{byte(wire.KindEcho)}, wire.NewMessage(wire.KindEcho, 1<<63), wire.NewMessage(wire.KindEcho, 1, 1)} {
		link.prober.HandleEcho(link.now, expected.peer, message)
	}
	link.prober.HandleEcho(link.now, 13, wire.NewMessage(wire.KindEcho, 1))
	require.Equal(t, expected, *link.prober.paths[0])
}

func TestRemovedFlowsLeaveTheSharedUpload(t *testing.T) {
	scheduler := NewScheduler()
	kept, shared := scheduler.NewFlow(ClassCatchUp), scheduler.Share()
	shared.NewFlow(ClassCatchUp).ChargeBytes(time.Unix(1, 0), 2*MaxBurstBytes)
	require.Positive(t, scheduler.GetStatus()[ClassCatchUp].QueueDelay)
	shared.RemoveFlows()
	require.Zero(t, scheduler.GetStatus()[ClassCatchUp].QueueDelay)
	require.Equal(t, []*Flow{kept}, scheduler.classes[ClassCatchUp].flows)
}
