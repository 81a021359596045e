package reads

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/validatortest"
)

// receiveStatuses gives the Monitor one status of member 1 in each tick of duration. Each was sent age earlier.
func (f *fixture) receiveStatuses(age, duration time.Duration) {
	for range duration / validatortest.TickInterval {
		f.Now = f.Now.Add(validatortest.TickInterval)
		f.RecordStatus(f.Now, 1, &snow.StatusHeader{ClockMillis: uint32(f.Now.Add(-age).UnixMilli())})
	}
}

const memberShare = 1.0 / validatortest.ValidatorCount

func TestOnlyAStandingQueueMakesAMemberLate(t *testing.T) {
	f := newFixture(t)
	measureShare := func(age, duration time.Duration) float64 {
		f.receiveStatuses(age, duration)
		return f.MeasureLateShare(f.Now)
	}
	require.Zero(t, measureShare(maxStatusAge/4, time.Second), "prompt statuses")
	require.Zero(t, measureShare(2*maxDistantStatusAge, standingQueueTime), "a burst")
	require.InDelta(t, memberShare, measureShare(2*maxDistantStatusAge, validatortest.TickInterval), 1e-9, "a standing queue")
	require.Zero(t, f.MeasureLateShare(f.Now.Add(2*maxLateStatusGap)), "a silent member")
	require.Zero(t, measureShare(0, validatortest.TickInterval), "a drained queue")
}

func TestLongPathIsNoQueue(t *testing.T) {
	const pathDelay, minQueueDelay = 2 * maxDistantStatusAge, 150 * time.Millisecond
	f := newFixture(t)
	measureShare := func(age, duration time.Duration) float64 {
		f.receiveStatuses(age, duration)
		return f.MeasureQueuedShare(f.Now, minQueueDelay)
	}
	require.Zero(t, measureShare(pathDelay, time.Second), "a long path")
	require.InDelta(t, memberShare, measureShare(pathDelay+2*minQueueDelay, time.Second), 1e-9, "a queue on it")
	require.Zero(t, measureShare(pathDelay+2*minQueueDelay, time.Minute), "a longer route")
}
