package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Both kinds of time are on the clock that stood still, so they would date old messages after the suspend.
func TestSuspendDiscardsTheReportTimeAndTheClocksOfMembers(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	r := n.replicas[0]
	clear(n.replicas[1:])
	n.waitUntil("a report", func() bool { return !r.reportedAt.IsZero() })
	require.Greater(t, r.reads.GetEvidence().KnownUntil[1], testStartTime)
	r.HandleSuspend()
	require.Zero(t, r.reportedAt)
	require.Less(t, slices.MaxFunc(r.reads.GetEvidence().KnownUntil, time.Time.Compare), testStartTime)
}
