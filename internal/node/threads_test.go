package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThreadCountFollowsUsageAndLongJobs(t *testing.T) {
	count := 4
	policy := &threadPolicy{maxCount: count, appliedCount: count, needsMaxCount: true, setCount: func(next int) int { count = next; return 0 }}
	for _, step := range []struct {
		cores                   float64
		expected, expectedInJob int
	}{{1, 4, 4}, {0.9, 2, 2}, {0.4, 2, 2}, {0.3, 1, 2}, {0.4, 1, 2}, {1, 2, 2}, {1.2, 4, 4}, {1, 4, 4}, {0.01, 1, 1}} {
		if policy.recordUsage(step.cores) {
			policy.applyCount()
		}
		require.Equal(t, step.expected, count, "at %g cores", step.cores)
		policy.runLongJob(func() { require.Equal(t, step.expectedInJob, count, "in a job at %g cores", step.cores) })
		require.Equal(t, step.expected, count, "after a job at %g cores", step.cores)
	}
	policy.restoreMaxCount()
	require.Equal(t, 4, count)
}

func TestBacklogAddsSecondThreadAtLowUsage(t *testing.T) {
	policy := &threadPolicy{maxCount: 4, appliedCount: 1}
	require.True(t, policy.recordBacklog())
	for range backlogHoldTime / usageInterval {
		require.Equal(t, 2, policy.chooseCount())
		policy.recordUsage(0.2)
	}
	require.Equal(t, 1, policy.chooseCount())
}

func TestFixedThreadCountNeverChanges(t *testing.T) {
	policy := &threadPolicy{setCount: func(count int) int { t.Errorf("the count is set to %d", count); return 0 }}
	require.False(t, policy.recordUsage(0.2))
	require.False(t, policy.recordBacklog())
	policy.runLongJob(func() {})
	policy.restoreMaxCount()
}
