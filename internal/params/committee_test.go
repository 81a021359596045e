package params

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
)

func TestBadKeysFillNoCommitteeAndHonestOnesDo(t *testing.T) {
	for validatorCount := 129; validatorCount <= 1<<14; validatorCount += 1 + validatorCount/700 {
		rule, faultyCount := ComputeCommitteeRule(validatorCount), validatorCount/5
		forgeryLog2 := LogHypergeometricTail(validatorCount, faultyCount+1, rule.Size, rule.Threshold) / math.Ln2
		require.Less(t, forgeryLog2, -128.0, "%+v", rule)
		missLog := LogHypergeometricTail(validatorCount, faultyCount, rule.Size, rule.Size-rule.Threshold+1)
		require.Less(t, math.Exp(missLog), 1e-6, "%+v", rule)
	}
	require.InDelta(t, -145.9, LogHypergeometricTail(2000, 401, MaxCommitteeSize, ComputeCommitteeRule(2000).Threshold)/math.Ln2, 0.05)
}

// A committee is public for four minutes, so an adversary can choose the keys that it corrupts.
func TestForgingABatchCertificateTakesOverAFifthOfTheKeys(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1438", "keys of a certificate") {
		return
	}
	require.Greater(t, ComputeCommitteeRule(2000).Threshold, 2000/5, "keys of a certificate")
}
