package reads

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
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
	require.Zero(t, measureShare(62*time.Millisecond, time.Second), "prompt statuses")
	require.Zero(t, measureShare(pathDelay, standingQueueTime), "a burst")
	require.InDelta(t, memberShare, measureShare(pathDelay, validatortest.TickInterval), 1e-9, "a standing queue")
	require.Zero(t, f.MeasureLateShare(f.Now.Add(2*maxLateStatusGap)), "a silent member")
	require.Zero(t, measureShare(0, validatortest.TickInterval), "a drained queue")
}

const pathDelay, minQueueDelay = 1100 * time.Millisecond, 150 * time.Millisecond

// isCongestedAfter gives the Monitor the refreshes of all other members for duration. The first lossyCount members lose every fourth.
func (f *fixture) isCongestedAfter(age, duration time.Duration, lossyCount protocol.ValidatorIndex) bool {
	const refreshInterval = 400 * time.Millisecond
	for index := range duration / refreshInterval {
		f.Now = f.Now.Add(refreshInterval)
		for member := protocol.ValidatorIndex(1); member < validatortest.ValidatorCount; member++ {
			f.RecordLeaseAck(f.Now, member, snow.LeaseAck{RequestedAt: f.Now, ClockMillis: uint32(f.Now.UnixMilli())})
			if member > lossyCount || index%4 != 1 {
				f.RecordStatus(f.Now, member, &snow.StatusHeader{IsRefresh: true, HighestCertificate: 1, ClockMillis: uint32(f.Now.Add(-age).UnixMilli())})
			}
		}
	}
	return f.AreLinksCongested(f.Now, minQueueDelay)
}

func TestLongPathIsNoQueue(t *testing.T) {
	f := newFixture(t)
	const lossyCount = validatortest.ValidatorCount
	require.False(t, f.isCongestedAfter(pathDelay, 2*time.Second, lossyCount), "a long path")
	require.True(t, f.isCongestedAfter(pathDelay+2*minQueueDelay, time.Second, 0), "a queue on it")
	require.False(t, f.isCongestedAfter(pathDelay+2*minQueueDelay, time.Minute, lossyCount), "a longer route with loss")
}

// KB231
func TestSteadyDelayIsAQueueOnlyWithLoss(t *testing.T) {
	for lossyCount, expected := range map[protocol.ValidatorIndex]bool{0: false, validatortest.ValidatorCount / 5: false, validatortest.ValidatorCount / 2: true} {
		f := newFixture(t)
		require.False(t, f.isCongestedAfter(0, time.Second, 0))
		require.True(t, f.isCongestedAfter(pathDelay, time.Second, 0), "a new delay")
		require.Equal(t, expected, f.isCongestedAfter(pathDelay, 10*time.Second, lossyCount), "%d members with loss", lossyCount)
	}
}
