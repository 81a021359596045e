package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/snow"
)

func TestGracePeriodEndsEarlyOnlyIfACheckpointIsNeeded(t *testing.T) {
	machine := startTestNetwork(t, 4, 2).replicas[0]
	machine.SetTiming(GetDefaultTiming(4))
	const gracePeriod = 1500 * time.Millisecond
	split := snow.Progress{HasSplitVote: true, IsClosingDecided: true, ClosingIdleTicks: splitSettleTicks}
	for name, test := range map[string]struct {
		progress    snow.Progress
		isStalled   bool
		expectedAge time.Duration
	}{
		"settled":                       {snow.Progress{IsClosingSettled: true, IsClosingDecided: true, ClosingIdleTicks: 100}, false, gracePeriod},
		"split vote":                    {split, false, gracePeriod / 2},
		"split vote, undecided batch":   {snow.Progress{HasSplitVote: true, ClosingIdleTicks: 100}, false, gracePeriod},
		"split vote, rising confidence": {snow.Progress{HasSplitVote: true, IsClosingDecided: true}, false, 4 * time.Second},
		"stalled":                       {snow.Progress{PendingEntryCount: 1}, true, stalledGracePeriod},
		"stalled, no payment":           {snow.Progress{IsClosingSettled: true}, true, gracePeriod},
	} {
		machine.rounds.isStalled = test.isStalled
		end := machine.epochs[1].openedAt.Add(test.expectedAge)
		require.False(t, machine.isGracePeriodOver(end.Add(-time.Millisecond), test.progress), name)
		require.True(t, machine.isGracePeriodOver(end, test.progress), name)
	}
}
