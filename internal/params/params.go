// Package params computes the voting, checkpoint and attestation thresholds of a network from its
// validator count, and the failure bound that they give. docs/safety.md has the derivation.
package params

import (
	"errors"
	"fmt"
)

const (
	// SecurityBits is the target: safety fails with probability at most 2^-SecurityBits per epoch.
	SecurityBits = 64
	// MaxValidatorCount is the largest supported network.
	MaxValidatorCount = 10_000
	// MaxSampleSize is the largest SampleSize that Compute returns. It follows from the traffic budget.
	MaxSampleSize = 208
	// MaxBeta is the largest Beta, so that a confidence value fits in 4 bits.
	MaxBeta = 13
)

// Parameters are the thresholds that all validators of a network share.
type Parameters struct {
	// ValidatorCount is n.
	ValidatorCount int `json:"validator_count"`
	// FaultyCount is f, the number of faulty validators that the thresholds tolerate.
	FaultyCount int `json:"faulty_count"`
	// SampleSize is k, the number of distinct validators in a sample (R1).
	SampleSize int `json:"sample_size"`
	// Alpha is the number of sample members at a validator's confidence or above that raises it (R3).
	Alpha int `json:"alpha"`
	// Beta is the confidence at which an entry is decided.
	Beta int `json:"beta"`
	// LockConfidence is the lowest confidence that a report lists as a lock (R7).
	LockConfidence int `json:"lock_confidence"`
	// AdoptThreshold is the number of sample members at Beta that decides an entry at once (R3).
	AdoptThreshold int `json:"adopt_threshold"`
	// Quorum is the smallest count above (n+f)/2 (R8, R9).
	Quorum int `json:"quorum"`
	// EligibleVotes is the number of reports with a vote that makes an entry eligible (R8).
	EligibleVotes int `json:"eligible_votes"`
	// EligibleLocks is the number of reports with a lock that makes an entry eligible (R8).
	EligibleLocks int `json:"eligible_locks"`
	// ExcludeReports is the number of reports without a lock that makes an entry excludable (R8).
	ExcludeReports int `json:"exclude_reports"`
}

// IsSampleComplete reports whether every sample is the whole network.
func (p Parameters) IsSampleComplete() bool { return p.SampleSize == p.ValidatorCount }

// CountHonest returns n - f.
func (p Parameters) CountHonest() int { return p.ValidatorCount - p.FaultyCount }

// CountCoveringReplies returns n-quorum+f+1, the fewest validators that include an honest signer of every certificate.
func (p Parameters) CountCoveringReplies() int {
	return p.ValidatorCount - p.Quorum + p.FaultyCount + 1
}

// validateRule checks the fields from which DeriveThresholds computes the others.
func (p Parameters) validateRule() error {
	return errors.Join(
		checkRange("validator_count", p.ValidatorCount, 1, MaxValidatorCount),
		checkRange("faulty_count", p.FaultyCount, 0, p.ValidatorCount-1),
		checkRange("sample_size", p.SampleSize, 1, p.ValidatorCount),
		checkRange("alpha", p.Alpha, 1, p.SampleSize),
		checkRange("beta", p.Beta, 2, MaxBeta),
		checkRange("lock_confidence", p.LockConfidence, 1, p.Beta-1),
	)
}

func checkRange(name string, value, lowest, highest int) error {
	if value < lowest || value > highest {
		return fmt.Errorf("%s is %d, expected %d <= %s <= %d", name, value, lowest, name, highest)
	}
	return nil
}
