package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThreadCountFollowsTheUsage(t *testing.T) {
	count := 8
	policy := &threadPolicy{maxCount: count, twoThreadCores: 1.1, setCount: func(next int) int { count = next; return 0 }}
	for _, step := range []struct {
		cores    float64
		expected int
	}{{1.2, 4}, {1, 4}, {0.8, 2}, {1, 2}, {0.22, 2}, {0.19, 1}, {0.22, 1}, {0.26, 2}, {2, 4}, {2.1, 8}, {1.7, 8}, {0.01, 1}} {
		if policy.recordUsage(step.cores) {
			policy.applyCount()
		}
		require.Equal(t, step.expected, count, "at %g cores", step.cores)
	}
	policy.restoreMaxCount()
	require.Equal(t, 8, count)
}

func TestThreadCountStaysWithinTheCoresOfTheHost(t *testing.T) {
	for maxCount := minDefaultProcs; maxCount <= maxDefaultProcs; maxCount++ {
		policy := &threadPolicy{maxCount: maxCount, twoThreadCores: 1.1}
		for _, cores := range []float64{1.2, 2, 2.1} {
			require.Equal(t, maxCount, policy.chooseCount(cores), "at %g cores", cores)
		}
	}
}

func TestFixedThreadCountNeverChanges(t *testing.T) {
	policy := &threadPolicy{setCount: func(count int) int { t.Errorf("the count is set to %d", count); return 0 }}
	require.False(t, policy.recordUsage(0.01))
	require.False(t, policy.recordUsage(0.2))
	policy.restoreMaxCount()
}
