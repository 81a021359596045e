package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKnownCurrentDiskPassesAfterTheTimeoutInABareQuorum(t *testing.T) {
	for _, isKnownCurrent := range []bool{false, true} {
		f := newFixture(t, 6, Config{IsKnownCurrent: isKnownCurrent})
		f.sendReplies(1, f.parameters.Quorum-1, Progress{HighestNumber: testStartNumber})
		f.runFor(StalledNetworkTimeout - time.Second)
		require.False(t, f.hasPassed())
		f.runFor(time.Second)
		require.Equal(t, isKnownCurrent, f.hasPassed())
	}
}
