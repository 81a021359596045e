package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/fastpath"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
)

// recordStatusAge gives validator 0 a status that member has sent age before now.
func (n *testNetwork) recordStatusAge(now time.Time, member protocol.ValidatorIndex, age time.Duration) {
	n.replicas[0].reads.RecordStatus(now, member, &snow.StatusHeader{ClockMillis: n.replicas[member].reads.GetClockMillis(now.Add(-age))})
}

// measureCongestedTime gives memberCount members the statuses of getAge for 5 s, and returns for how long the rounds count as congested.
func measureCongestedTime(t *testing.T, memberCount int, getAge func(elapsed time.Duration) time.Duration) (congestedTime time.Duration) {
	const interval = 50 * time.Millisecond
	n := startTestNetwork(t, 40, 1)
	n.runFor(fastpath.RefreshInterval)
	reader := n.replicas[0]
	require.Equal(t, 25, n.genesis.Parameters.Alpha)
	for elapsed := interval; elapsed <= 5*time.Second; elapsed += interval {
		now := n.now.Add(elapsed)
		for index := range memberCount {
			n.recordStatusAge(now, protocol.ValidatorIndex(index+1), getAge(elapsed))
		}
		if reader.fastPath.AreRoundsCongested(now) {
			congestedTime += interval
		}
	}
	return congestedTime
}

func TestRoundsAreNotPacedWhileAlphaMembersHaveNoQueue(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB231", "time with paced rounds") {
		return
	}
	getGrowingAge := func(elapsed time.Duration) time.Duration { return 800*time.Millisecond + elapsed/10 }
	require.Greater(t, measureCongestedTime(t, 16, getGrowingAge), 4*time.Second)
	require.Zero(t, measureCongestedTime(t, 15, getGrowingAge), "time with paced rounds")
}

func TestRouteChangePacesTheRoundsOnlyBriefly(t *testing.T) {
	getJitteredAge := func(elapsed time.Duration) time.Duration { return 800*time.Millisecond + elapsed%(70*time.Millisecond) }
	require.LessOrEqual(t, measureCongestedTime(t, 39, getJitteredAge), 2*time.Second, "time with paced rounds")
}
