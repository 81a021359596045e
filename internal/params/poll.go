package params

import (
	"math"
	"sort"
)

// pollMarginBits covers the union over the thresholds, the chains, and the polls of all validators in one epoch.
const pollMarginBits = 24

// CountUninformed returns the most validators that are faulty or have no lock on one decided entry,
// or that are faulty or have not signed one certificate.
func (p Parameters) CountUninformed() int {
	return max(p.ExcludeReports-1, p.ValidatorCount-p.Quorum+p.FaultyCount)
}

// ComputePollThresholds returns thresholds in ascending order of PrefixLength. A given set of CountUninformed validators
// meets each with a probability below 2^-(SecurityBits+pollMarginBits) for each random order, and never meets the last.
func (p Parameters) ComputePollThresholds() (thresholds []AttestationThreshold) {
	const shortestPrefixLength, growthDivisor = 128, 4
	for length := shortestPrefixLength; length < p.ValidatorCount; length += length / growthDivisor {
		requiredCount := sort.Search(length+1, func(count int) bool {
			return LogHypergeometricTail(p.ValidatorCount, p.CountUninformed(), length, count) < -(SecurityBits+pollMarginBits)*math.Ln2
		})
		thresholds = append(thresholds, AttestationThreshold{PrefixLength: length, RequiredCount: requiredCount})
	}
	return append(thresholds, AttestationThreshold{PrefixLength: p.ValidatorCount, RequiredCount: p.CountUninformed() + 1})
}
