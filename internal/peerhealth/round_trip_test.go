package peerhealth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
)

func TestAnswerTimeoutFollowsTheRoutesAndNoCongestion(t *testing.T) {
	now, members := time.Unix(1, 0), []protocol.ValidatorIndex{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}
	d := NewDetector(now, &params.Parameters{ValidatorCount: len(members), SampleSize: len(members)}, 0)
	d.SetMembers(members, members)
	measureTimeout := func(answerCount int, roundTrip, duration time.Duration) time.Duration {
		for end := now.Add(duration); now.Before(end); now = now.Add(time.Second) {
			for _, member := range members[:answerCount] {
				d.RecordRoundTrip(member, roundTrip)
			}
			d.UpdateCondition(now, Timing{})
		}
		return d.GetAnswerTimeout()
	}
	require.Equal(t, MaxAnswerTimeout, measureTimeout(5, 0, time.Second), "half of the sample has answered")
	require.Equal(t, MinAnswerTimeout, measureTimeout(6, 0, time.Second))
	require.Equal(t, MinAnswerTimeout, measureTimeout(10, time.Second, roundTripPeriod), "a congestion")
	require.Equal(t, 240*time.Millisecond, measureTimeout(10, 120*time.Millisecond, 2*roundTripPeriod), "a longer route")
}
