package networktime

import (
	"maps"
	"math"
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
