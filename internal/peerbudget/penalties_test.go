package peerbudget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPenaltyEndsAndDoublesForARepeatedFault(t *testing.T) {
	penalties, now := NewPenalties(20*time.Second), time.Unix(1000, 0)
	measurePenalty := func() (duration time.Duration) {
		penalties.AdvanceTime(now)
		for penalties.AddPeer(3); penalties.HasPeer(3); duration += time.Second {
			penalties.AddPeer(3)
			require.False(t, penalties.HasPeer(4))
			now = now.Add(time.Second)
			penalties.AdvanceTime(now)
		}
		return duration
	}
	for _, expectedSeconds := range []time.Duration{20, 40, 80, 160, 320, 640, 1280, 2560, 3600, 3600} {
		require.Equal(t, expectedSeconds*time.Second, measurePenalty())
		now = now.Add(-time.Minute)
	}
	now = now.Add(2 * maxPenaltyDuration)
	require.Equal(t, 20*time.Second, measurePenalty())
}
