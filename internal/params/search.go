package params

import (
	"fmt"
	"math"
	"sort"
)

const (
	// silentPercent is the share of silent validators with which the rounds must still decide.
	silentPercent = 23
	// The search adds minSilentMarginCount + n/silentMarginDivisor silent validators for the error
	// of the mean-field estimate: a few validators with many silent sample members can stop the others.
	// See journal/parameters.md.
	minSilentMarginCount = 2
	silentMarginDivisor  = 600
	// minDecidingShare is the share of the other validators that must then decide by rounds.
	// The remainder decide by adoption.
	minDecidingShare = 0.85
	// MaxFullSampleCount is the largest network in which every sample is the whole validator list.
	MaxFullSampleCount = 128
	// spareReportPercent is the share of the honest validators without whose reports a proposal
	// must still settle every entry.
	spareReportPercent = 1
	// maxSearchedBeta is enough for MaxValidatorCount.
	maxSearchedBeta = 7
	// minLockConfidence keeps a lock distinct from a vote. A lock at confidence 1 needs
	// n > 5f and Alpha near n - f, which leaves no slack for silent validators.
	minLockConfidence = 2
	minBeta           = minLockConfidence + 1
)

// Compute returns the parameters for validatorCount validators of which a fifth can be faulty.
// They fail with probability at most 2^-SecurityBits per epoch.
func Compute(validatorCount int) (Parameters, error) {
	if err := checkRange("validator_count", validatorCount, 1, MaxValidatorCount); err != nil {
		return Parameters{}, err
	}
	p := Parameters{ValidatorCount: validatorCount, FaultyCount: validatorCount / 5}
	if validatorCount <= MaxFullSampleCount {
		p.SampleSize, p.Alpha = validatorCount, (validatorCount+p.FaultyCount)/2+1
		p.Beta, p.LockConfidence = minBeta, minLockConfidence
		return p.DeriveThresholds(SecurityBits)
	}
	// The fewest rounds whose sample fits the traffic budget and is at most 3/4 of the network.
	goal := Goal{
		ValidatorCount: validatorCount, MaxSampleSize: min(MaxSampleSize, validatorCount*3/4),
		SilentCount:      validatorCount*silentPercent/100 + minSilentMarginCount + validatorCount/silentMarginDivisor,
		SpareReportCount: p.CountHonest() * spareReportPercent / 100, SecurityBits: SecurityBits,
	}
	for goal.Beta = minBeta; goal.Beta <= maxSearchedBeta; goal.Beta++ {
		if found, isFound := goal.FindSmallestSample(); isFound {
			return found, nil
		}
	}
	return Parameters{}, fmt.Errorf("no sample_size <= %d is sound for validator_count %d", goal.MaxSampleSize, validatorCount)
}

// Goal constrains a search for parameters.
type Goal struct {
	ValidatorCount, Beta, MaxSampleSize int
	// SilentCount is the number of silent validators with which the rounds must still decide.
	SilentCount int
	// SpareReportCount is the number of honest reports that a proposal must never need.
	SpareReportCount int
	SecurityBits     float64
}

// FindSmallestSample returns the parameters with the smallest sample that meet the goal.
func (g Goal) FindSmallestSample() (Parameters, bool) {
	p := Parameters{ValidatorCount: g.ValidatorCount, FaultyCount: g.ValidatorCount / 5, Beta: g.Beta}
	for p.SampleSize = 1; p.SampleSize <= min(g.MaxSampleSize, g.ValidatorCount); p.SampleSize++ {
		// The largest Alpha that keeps the rounds going does not decrease with SampleSize.
		for p.Alpha++; p.Alpha <= p.SampleSize && p.EstimateDecidingShare(g.SilentCount) >= minDecidingShare; {
			p.Alpha++
		}
		p.Alpha--
		for p.LockConfidence = minLockConfidence; p.LockConfidence < g.Beta; p.LockConfidence++ {
			if found, err := p.DeriveThresholds(g.SecurityBits); err == nil && found.CountDecisiveReports()+g.SpareReportCount <= p.CountHonest() {
				return found, true
			}
		}
	}
	return Parameters{}, false
}

// EstimateDecidingShare returns the expected share of the responsive validators that pass all Beta
// rounds, without adoption, while silentCount validators are silent. It is a mean-field estimate.
func (p Parameters) EstimateDecidingShare(silentCount int) float64 {
	share := 1.0
	for range p.Beta {
		share = math.Exp(p.LogSampleTail(int(math.Round(share*float64(p.ValidatorCount-silentCount))), p.Alpha))
	}
	return share
}

// EstimateMaxSilent returns the most silent validators with which the rounds still decide.
func (p Parameters) EstimateMaxSilent() int {
	return sort.Search(p.ValidatorCount, func(silentCount int) bool {
		return p.EstimateDecidingShare(silentCount+1) < minDecidingShare
	})
}
