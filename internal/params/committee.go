package params

// These give f+1 bad keys less than 2^-128 for each committee, at every validator count (R23).
const (
	// MaxCommitteeSize is below 256, so a position in a committee takes one byte.
	MaxCommitteeSize      = 192
	maxCommitteeThreshold = 122
)

// CommitteeRule says that a batch certificate needs Threshold signers of a committee of Size, drawn from ValidatorCount.
type CommitteeRule struct{ ValidatorCount, Size, Threshold int }

// ComputeCommitteeRule returns the rule of a network. No committee of a small one has enough bad keys for its threshold.
func ComputeCommitteeRule(validatorCount int) CommitteeRule {
	threshold := min(validatorCount/5+2, maxCommitteeThreshold)
	return CommitteeRule{ValidatorCount: validatorCount, Size: min(2*threshold, MaxCommitteeSize, validatorCount), Threshold: threshold}
}
