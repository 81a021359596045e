package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Both kinds of time are on the clock that stood still, so they would date old messages after the suspend.
func TestSuspendDiscardsTheReportTimeAndTheClocksOfMembers(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	r := n.replicas[0]
	clear(n.replicas[1:])
	n.waitUntil("a report", func() bool { return !r.rounds.reportedAt.IsZero() })
	require.NotZero(t, r.freshness.members[1])
	r.HandleSuspend()
	require.Zero(t, r.rounds.reportedAt)
	require.Equal(t, make([]memberClock, len(n.replicas)), r.freshness.members)
}
