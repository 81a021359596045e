package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
)

func TestOnlyAStandingQueueMakesAMemberLate(t *testing.T) {
	const member, interval = protocol.ValidatorIndex(1), 50 * time.Millisecond
	n := startTestNetwork(t, 5, 3)
	reader, now := n.replicas[0], n.now
	receiveStatuses := func(age, duration time.Duration) float64 {
		for range duration / interval {
			now = now.Add(interval)
			reader.recordStatusTime(now, member, &snow.StatusHeader{ClockMillis: n.replicas[member].getClockMillis(now.Add(-age))})
		}
		return reader.measureLateShare(now)
	}
	require.Zero(t, receiveStatuses(maxStatusAge/4, time.Second), "prompt statuses")
	require.Zero(t, receiveStatuses(2*maxDistantStatusAge, standingQueueTime), "a burst")
	require.InDelta(t, 0.2, receiveStatuses(2*maxDistantStatusAge, interval), 1e-9, "a standing queue")
	require.Zero(t, reader.measureLateShare(now.Add(2*maxLateStatusGap)), "a silent member")
	require.Zero(t, receiveStatuses(0, interval), "a drained queue")
}
