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
