package params

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPollThresholdsMeetTheBoundAndNeedOnlyAQuorum(t *testing.T) {
	for _, validatorCount := range []int{1, 4, 5, 20, 128, 129, 130, 200, 500, 2000, MaxValidatorCount} {
		p, err := Compute(validatorCount)
		require.NoError(t, err)
		thresholds, logFailure := p.ComputePollThresholds(), logZero
		for _, threshold := range thresholds {
			for _, uninformedCount := range []int{validatorCount - p.ComputeBound(SecurityBits).MinHonest[p.LockConfidence], validatorCount - p.Quorum + p.FaultyCount} {
				logFailure = addLogs(logFailure, LogHypergeometricTail(validatorCount, uninformedCount, threshold.PrefixLength, threshold.RequiredCount))
			}
		}
		const pollsPerEpoch, setsPerPoll = 3, 33
		require.Less(t, logFailure/math.Ln2+math.Log2(float64(validatorCount*pollsPerEpoch*setsPerPoll)), float64(-SecurityBits), validatorCount)
		require.LessOrEqual(t, thresholds[len(thresholds)-1].RequiredCount, p.Quorum)
		index := slices.IndexFunc(thresholds, func(threshold AttestationThreshold) bool {
			return 4*threshold.RequiredCount <= 3*threshold.PrefixLength
		})
		require.Less(t, thresholds[max(index, 0)].PrefixLength, 1200, "the prefix that tolerates a quarter without a reply")
		t.Log(validatorCount, thresholds)
	}
}
