package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Of 10 validators, 3 others must follow or resume to make a quorum impossible.
func TestResumingRepliesCountOnlyAtTheHighestCertificate(t *testing.T) {
	for name, testCase := range map[string]struct {
		resumingCount  int
		lag            uint64
		isVoteExpected bool
	}{
		"enough replies":         {resumingCount: 3, isVoteExpected: true},
		"one reply too few":      {resumingCount: 2},
		"an earlier certificate": {resumingCount: 3, lag: 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 10, Config{})
			f.sendReplies(1, 8, Progress{HighestNumber: testStartNumber, IsVoting: true})
			f.sendReplies(1, testCase.resumingCount, Progress{HighestNumber: testStartNumber - testCase.lag, IsVoting: true, IsResuming: true})
			f.runFor(time.Second)
			f.ackReservation()
			f.runFor(time.Second)
			require.Equal(t, testCase.isVoteExpected, f.isVoting())
		})
	}
}

// Of 10 validators, 2 can be faulty.
func TestStallCountsFromTheTimeThatEnoughPeersReport(t *testing.T) {
	const stalledSeconds = 6
	for name, testCase := range map[string]struct {
		stalledCount int
		lag          uint64
		expectedWait time.Duration
	}{
		"f+1 replies":            {stalledCount: 3, expectedWait: StalledNetworkTimeout - stalledSeconds*time.Second},
		"f replies":              {stalledCount: 2, expectedWait: StalledNetworkTimeout},
		"an earlier certificate": {stalledCount: 3, lag: 1, expectedWait: StalledNetworkTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 10, Config{})
			f.sendReplies(1, 8, Progress{HighestNumber: testStartNumber, IsVoting: true})
			f.sendReplies(1, testCase.stalledCount, Progress{HighestNumber: testStartNumber - testCase.lag, IsVoting: true, StalledSeconds: stalledSeconds})
			f.runFor(time.Second)
			f.ackReservation()
			f.runFor(testCase.expectedWait - 2*time.Second)
			require.False(t, f.isVoting())
			f.runFor(2 * time.Second)
			require.True(t, f.isVoting())

			f.applyCheckpoint(testStartNumber + 1)
			for _, expected := range []int{3, 6, 9, maxStalledSeconds} {
				f.runFor(3 * time.Second)
				progress, err := DecodeProgress(f.BuildProgress(1, 0).Encode())
				require.NoError(t, err)
				require.Equal(t, Progress{IsVoting: true, StalledSeconds: expected}, Progress{IsVoting: progress.IsVoting, IsResuming: progress.IsResuming, StalledSeconds: progress.StalledSeconds})
			}
		})
	}
}
