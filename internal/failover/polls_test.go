package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPollsFollowRetryAfterWithinTheirLimits(t *testing.T) {
	for retryAfter, expected := range map[time.Duration]time.Duration{0: minPollInterval, 1600 * time.Millisecond: 1600 * time.Millisecond, time.Hour: maxPollInterval} {
		var schedule PollSchedule
		now := time.Unix(1000, 0)
		for turn := range time.Duration(2) {
			require.Equal(t, (turn+1)*expected, schedule.ReserveTurn(now, true, retryAfter).Sub(now), "turn %d with a Retry-After of %v", turn, retryAfter)
		}
	}
}
