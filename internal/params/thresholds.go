package params

import (
	"errors"
	"fmt"
)

// DeriveThresholds fills the fields after LockConfidence with the lowest values that give a failure probability
// of 2^-securityBits per epoch. It returns an error if no thresholds give both that bound and a checkpoint for every epoch.
func (p Parameters) DeriveThresholds(securityBits float64) (Parameters, error) {
	if err := p.validateRule(); err != nil {
		return p, err
	}
	if !(securityBits > 0) {
		return p, fmt.Errorf("security_bits is %g, expected a positive value", securityBits)
	}
	bound := p.boundDecidedEntry(securityBits)
	if 2*bound.MinHonest[1] <= p.CountHonest() {
		return p, fmt.Errorf("a decision implies only %d honest votes, expected more than half of %d", bound.MinHonest[1], p.CountHonest())
	}
	p.AdoptThreshold = bound.AdoptThreshold
	p.Quorum = (p.ValidatorCount+p.FaultyCount)/2 + 1
	p.ExcludeReports = p.ValidatorCount - bound.MinHonest[p.LockConfidence] + 1
	if err := checkRange("exclude_reports", p.ExcludeReports, 1, p.Quorum); err != nil {
		return p, err // before boundRival, which takes most of the time of a search
	}
	p.boundRival(&bound, securityBits)
	p.EligibleVotes = p.FaultyCount + bound.MaxRivalVotes + 1
	p.EligibleLocks = p.FaultyCount + bound.MaxRivalLocks + 1
	return p, p.validateReportCount()
}

// Validate returns an error unless p tolerates a fifth faulty validators with a failure probability of at most
// 2^-SecurityBits per epoch. It accepts thresholds above those of DeriveThresholds, which an older genesis can have.
func (p Parameters) Validate() error {
	lowest, err := p.DeriveThresholds(SecurityBits)
	if err != nil {
		return err
	}
	return errors.Join(
		checkRange("faulty_count", p.FaultyCount, p.ValidatorCount/5, p.ValidatorCount-1),
		checkRange("adopt_threshold", p.AdoptThreshold, lowest.AdoptThreshold, p.SampleSize),
		checkRange("quorum", p.Quorum, lowest.Quorum, p.ValidatorCount),
		checkRange("eligible_votes", p.EligibleVotes, lowest.EligibleVotes, p.ValidatorCount),
		checkRange("eligible_locks", p.EligibleLocks, lowest.EligibleLocks, p.ValidatorCount),
		// A proposal does not list an entry that none of its reports covers, so a quorum must exclude it.
		checkRange("exclude_reports", p.ExcludeReports, lowest.ExcludeReports, p.Quorum),
		p.validateReportCount(),
	)
}

// validateReportCount checks that the honest validators alone can make a valid proposal (R8).
func (p Parameters) validateReportCount() error {
	if reportCount := max(p.Quorum, p.CountDecisiveReports()); reportCount > p.CountHonest() {
		return fmt.Errorf("a proposal can need %d reports, expected at most the %d honest validators", reportCount, p.CountHonest())
	}
	return nil
}

// CountDecisiveReports returns the number of reports that makes every entry eligible or excludable,
// whatever they hold (R8).
func (p Parameters) CountDecisiveReports() int { return p.EligibleLocks - 1 + p.ExcludeReports }
