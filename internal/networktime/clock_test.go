package networktime

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
)

var (
	startTime     = time.UnixMilli(1_800_000_000_000)
	tenValidators = &params.Parameters{SampleSize: 10, Alpha: 7}
)

func computeLead(unixMillis uint64, now time.Time) time.Duration {
	return time.UnixMilli(int64(unixMillis)).Sub(now)
}

func repeatLead(lead time.Duration, count int) []time.Duration {
	return slices.Repeat([]time.Duration{lead}, count)
}

// newClockWithPeers returns a Clock whose peers have read their clocks at startTime, with replies that arrive after replyDelay.
func newClockWithPeers(peerLeads []time.Duration, replyDelay time.Duration) *Clock {
	clock := NewClock(startTime, tenValidators)
	for peer, lead := range peerLeads {
		clock.RecordPeerClock(startTime.Add(replyDelay), protocol.ValidatorIndex(peer), startTime, startTime.Add(lead).UnixMilli())
	}
	clock.CompareWithPeers(startTime, slices.Collect(maps.Keys(clock.peerClocks)))
	return clock
}

func TestOnlyAMajorityCorrectsTheClock(t *testing.T) {
	for name, test := range map[string]struct {
		peerLeads []time.Duration
		expected  time.Duration
	}{
		"no peer":                {nil, 0},
		"tolerated count behind": {repeatLead(-time.Hour, 3), 0},
		"tolerated count ahead":  {repeatLead(math.MaxInt64, 3), 0},
		"half behind":            {append(repeatLead(-time.Hour, 5), repeatLead(0, 4)...), 0},
		"half ahead":             {append(repeatLead(time.Hour, 5), repeatLead(0, 4)...), 0},
		"four of seven behind":   {[]time.Duration{-4 * time.Hour, -3 * time.Hour, -2 * time.Hour, -time.Hour, 0, 0}, -time.Hour},
		"four of seven ahead":    {[]time.Duration{4 * time.Hour, 3 * time.Hour, 2 * time.Hour, time.Hour, 0, 0}, time.Hour},
		"both sides":             {append(repeatLead(time.Hour, 4), repeatLead(-time.Hour, 5)...), 0},
	} {
		clock, now := newClockWithPeers(test.peerLeads, 0), startTime.Add(time.Minute)
		assert.Equal(t, test.expected, computeLead(clock.ReadMillis(now), now), name)
	}
}

func TestDelayedMessagesDoNotMoveARightClock(t *testing.T) {
	now := startTime.Add(time.Hour)
	for name, requestDelay := range map[string]time.Duration{"replies": 0, "requests": time.Hour} {
		clock := newClockWithPeers(repeatLead(requestDelay, 9), time.Hour)
		assert.Zero(t, computeLead(clock.ReadMillis(now), now), name)
	}
}

// steadyFixture starts an hour after its time floor. now is the real time.
type steadyFixture struct {
	clock *SteadyClock
	now   time.Time
}

const observationInterval = 10 * time.Second

func newSteadyFixture() *steadyFixture {
	return &steadyFixture{NewSteadyClock(startTime, uint64(startTime.Add(-time.Hour).UnixMilli()), observationInterval), startTime}
}

// observeLead observes a Clock with clockLead for duration, and returns the lead of the steady clock.
func (f *steadyFixture) observeLead(clockLead, duration time.Duration) time.Duration {
	for range duration / observationInterval {
		f.now = f.now.Add(observationInterval)
		f.clock.ObserveClock(f.now, uint64(f.now.Add(clockLead).UnixMilli()))
	}
	return computeLead(f.clock.ReadMillis(f.now), f.now)
}

func TestSteadyClockFollowsAnOutageAfterTheConfirmationPeriod(t *testing.T) {
	f := newSteadyFixture()
	require.Equal(t, -time.Hour, f.observeLead(0, ConfirmationPeriod-observationInterval))
	require.Equal(t, -time.Hour/2, f.observeLead(0, observationInterval+time.Hour/2))
	require.Zero(t, f.observeLead(0, time.Hour/2))
	require.Zero(t, f.observeLead(0, 2*ConfirmationPeriod))
}

func TestDurationOfAClockFaultBoundsTheLeadOfTheSteadyClock(t *testing.T) {
	for _, excess := range []time.Duration{0, 3 * time.Hour, 50 * time.Hour} {
		f := newSteadyFixture()
		require.Zero(t, f.observeLead(0, 2*ConfirmationPeriod-observationInterval)) // The fault begins with a period, which is the worst case.
		require.Equal(t, excess, f.observeLead(365*24*time.Hour, observationInterval+ConfirmationPeriod+excess))
		require.Equal(t, excess, f.observeLead(0, 5*time.Hour))
	}
}

func TestSteadyClockIgnoresALeadWithAnInterruption(t *testing.T) {
	f := newSteadyFixture()
	for range 5 {
		require.LessOrEqual(t, f.observeLead(0, observationInterval), time.Duration(0))
		require.LessOrEqual(t, f.observeLead(100*time.Hour, ConfirmationPeriod-time.Hour), time.Duration(0))
	}
}

func TestTimeWithoutObservationsConfirmsNoLead(t *testing.T) {
	f := newSteadyFixture()
	f.now = f.now.Add(2 * ConfirmationPeriod)
	require.Equal(t, -time.Hour, f.observeLead(0, time.Minute))
}

func TestFloorOnlyRaisesTheSteadyClock(t *testing.T) {
	f := newSteadyFixture()
	for _, floorAge := range []time.Duration{time.Second, time.Minute} {
		f.clock.RecordFloor(f.now, uint64(f.now.Add(-floorAge).UnixMilli()))
		require.Equal(t, -time.Second, f.observeLead(0, time.Minute))
	}
}

// restartClock starts the validator again after downtime, with the floor at which it has stopped.
func (f *steadyFixture) restartClock(t *testing.T, downtime time.Duration) {
	period, floorMillis := f.clock.EncodePeriod(f.now), f.clock.ReadMillis(f.now)
	f.now = f.now.Add(downtime)
	f.clock = NewSteadyClock(f.now, floorMillis, observationInterval)
	require.NoError(t, f.clock.RestorePeriod(period))
	require.Error(t, f.clock.RestorePeriod(period[:len(period)-1]))
}

func TestRestartsDoNotDelayTheConfirmationOfAnOutage(t *testing.T) {
	f := newSteadyFixture()
	for hours := 1; hours <= 25; hours++ {
		require.Equal(t, -time.Duration(min(25-hours, 1))*time.Hour, f.observeLead(0, time.Hour), "after %d hours", hours)
		f.restartClock(t, 0)
	}
}

func TestRestoredPeriodDelaysNoConfirmationOfALaterOutage(t *testing.T) {
	f := newSteadyFixture()
	f.observeLead(0, 10*time.Hour)
	f.restartClock(t, 5*time.Hour)
	require.Equal(t, -5*time.Hour, f.observeLead(0, 15*time.Hour), "the first outage is confirmed")
	require.Zero(t, f.observeLead(0, 14*time.Hour))
}

// The clocks are ahead for 23 hours at a time, and finally for longer. Each of those hours can end with an outage.
func TestRestartsNeverPutTheSteadyClockAheadByMoreThanTheExcessOfAFault(t *testing.T) {
	for seed := range uint64(20) {
		f, random := newSteadyFixture(), rand.New(rand.NewPCG(seed, 0))
		for range 4 {
			require.LessOrEqual(t, f.observeLead(0, time.Duration(1+random.IntN(30))*time.Hour), time.Duration(0), "seed %d", seed)
			for range 23 {
				require.LessOrEqual(t, f.observeLead(time.Duration(random.IntN(1000))*time.Hour, time.Hour), time.Duration(0), "seed %d", seed)
				if random.IntN(8) == 0 {
					f.restartClock(t, time.Duration(random.IntN(100))*time.Minute)
				}
			}
		}
		for hours := range 30 {
			excess := max(time.Duration(23+hours+1)*time.Hour-ConfirmationPeriod, 0)
			require.LessOrEqual(t, f.observeLead(1000*time.Hour, time.Hour), excess+observationInterval, "seed %d", seed)
			f.restartClock(t, 0)
		}
	}
}

func TestOnlyOverHalfOfTheSampleSupportsALead(t *testing.T) {
	peers := []protocol.ValidatorIndex{1, 2, 3, 4, 5, 6, 7, 8, 9}
	for _, test := range []struct {
		knownCount, aheadCount int
		isKnown                bool
		expectedLead           time.Duration
	}{{4, 4, false, 0}, {5, 4, true, 0}, {5, 5, true, time.Hour}} {
		clock, now := NewClock(startTime.Add(time.Hour), &params.Parameters{SampleSize: 10, Alpha: 7}), startTime.Add(time.Hour)
		for index, peer := range peers[:test.knownCount] {
			reading := startTime
			if index < test.aheadCount {
				reading = now
			}
			clock.RecordPeerClock(now, peer, now, reading.UnixMilli())
		}
		clock.CompareWithPeers(now, peers)
		unixMillis, isKnown := clock.ReadSupportedMillis(now)
		if require.Equal(t, test.isKnown, isKnown, "%+v", test); isKnown {
			require.Equal(t, test.expectedLead, computeLead(unixMillis, startTime), "%+v", test)
		}
	}
}
