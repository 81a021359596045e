package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
