package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
)

func TestLongPathIsNoQueueThatPacesTheRounds(t *testing.T) {
	const interval, pathDelay = 50 * time.Millisecond, 2 * maxDistantStatusAge
	n := startTestNetwork(t, 5, 3)
	reader, now := n.replicas[0], n.now
	member := &reader.freshness.members[1]
	member.late = lateStatuses{}
	receiveStatuses := func(age, duration time.Duration) float64 {
		for range duration / interval {
			now = now.Add(interval)
			arrival := now.Sub(reader.contact.origin)
			reader.recordStatusAge(member, arrival-age, arrival)
		}
		return reader.measureQueuedShare(now, minPacedQueueDelay)
	}
	require.Zero(t, receiveStatuses(pathDelay, time.Second), "a long path")
	require.InDelta(t, 0.2, receiveStatuses(pathDelay+2*minPacedQueueDelay, time.Second), 1e-9, "a queue on it")
	require.Zero(t, receiveStatuses(pathDelay+2*minPacedQueueDelay, time.Minute), "a longer route")
}

// measureCongestedTime gives memberCount members the statuses of getAge for 5 s, and returns for how long the rounds count as congested.
func measureCongestedTime(t *testing.T, memberCount int, getAge func(elapsed time.Duration) time.Duration) (congestedTime time.Duration) {
	const interval = 50 * time.Millisecond
	n := startTestNetwork(t, 40, 1)
	n.runFor(refreshInterval)
	reader := n.replicas[0]
	require.Equal(t, 25, n.genesis.Parameters.Alpha)
	for elapsed := interval; elapsed <= 5*time.Second; elapsed += interval {
		now := n.now.Add(elapsed)
		arrival := now.Sub(reader.contact.origin)
		for index := range memberCount {
			reader.recordStatusAge(&reader.freshness.members[index+1], arrival-getAge(elapsed), arrival)
		}
		if reader.areRoundsCongested(now) {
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

// A full tail-drop queue has the same constant delay; see journal/bugs/kb231-route-change-paces-rounds.md.
func TestRouteChangePacesTheRoundsOnlyBriefly(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB231", "time with paced rounds") {
		return
	}
	getJitteredAge := func(elapsed time.Duration) time.Duration { return 800*time.Millisecond + elapsed%(70*time.Millisecond) }
	require.LessOrEqual(t, measureCongestedTime(t, 39, getJitteredAge), 2*time.Second, "time with paced rounds")
}
