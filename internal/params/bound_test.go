package params

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"testing"
)

// drawRaisedSets draws all samples of a tiny network. Element A of the result is the members of A that
// A raises, where a set is a bit mask of honest validators.
func drawRaisedSets(p Parameters, random *rand.Rand) []uint {
	raisedSets := make([]uint, 1<<p.CountHonest())
	faultyMask := uint(1<<p.ValidatorCount - len(raisedSets))
	for validator := range p.CountHonest() {
		var sample uint
		for _, member := range random.Perm(p.ValidatorCount)[:p.SampleSize] {
			sample |= 1 << member
		}
		for set := range uint(len(raisedSets)) {
			if bits.OnesCount(sample&(set|faultyMask)) >= p.Alpha {
				raisedSets[set] |= set & (1 << validator)
			}
		}
	}
	return raisedSets
}

// TestStepsAgainstExhaustiveSearch tries every set of honest validators, which is the optimal adversary.
// The rates must also be close to the bounds, so that an understated bound fails.
func TestStepsAgainstExhaustiveSearch(t *testing.T) {
	const trialCount = 12_000
	p := Parameters{ValidatorCount: 15, FaultyCount: 3, SampleSize: 7, Alpha: 6, Beta: 4, LockConfidence: 2}
	const setSize, raisedCount, supportCount = 4, 2, 3
	split := Bound{MinHonest: []int{0, 6, supportCount}, MaxRivalVotes: 6, FailureLog2: logZero}
	maxRivalCount := p.boundVoteSplit(&split, math.Log(0.9))

	random := rand.New(rand.NewPCG(1, 1))
	var expansionCount, splitCount int
	for range trialCount {
		raisedSets := drawRaisedSets(p, random)
		var hasExpansion, hasSplit int
		for set, raised := range raisedSets {
			size, rivalRaised := bits.OnesCount(uint(set)), raisedSets[len(raisedSets)-1-set]
			if size <= setSize && bits.OnesCount(raised) >= raisedCount {
				hasExpansion = 1
			}
			if size >= split.MinHonest[1] && bits.OnesCount(raised) >= supportCount && bits.OnesCount(rivalRaised) > maxRivalCount {
				hasSplit = 1
			}
		}
		expansionCount, splitCount = expansionCount+hasExpansion, splitCount+hasSplit
	}
	checkRate := func(name string, count int, bound float64) {
		if rate := float64(count) / trialCount; rate > bound || rate < bound/3 {
			t.Errorf("%s has rate %g, expected between a third of the bound %g and the bound", name, rate, bound)
		}
	}
	checkRate("the backward step", expansionCount, math.Exp(p.LogExpansionBound(setSize, raisedCount)))
	// The trials have one set of samples, so they cover one of the rival's epochs.
	checkRate("the vote split", splitCount, math.Exp2(split.FailureLog2)/rivalEpochCount)
}
