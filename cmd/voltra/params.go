package main

import (
	"fmt"
	"math"
	"strings"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/params"
)

// epochsPerYear assumes epochs of 2 s.
const epochsPerYear = 365.25 * 24 * 3600 / 2

// paramsOutput is the result of the params command. A log2 field is null if the probability is zero.
type paramsOutput struct {
	params.Parameters
	FailureLog2PerEpoch       *float64                      `json:"failure_log2_per_epoch"`
	FailureProbabilityPerYear float64                       `json:"failure_probability_per_year"`
	MinHonestByConfidence     []int                         `json:"min_honest_by_confidence"`
	MaxSilentForRounds        int                           `json:"max_silent_for_rounds"`
	MaxSilentForCheckpoints   int                           `json:"max_silent_for_checkpoints"`
	AttestationThresholds     []params.AttestationThreshold `json:"attestation_thresholds"`
	AttestationFailureLog2    *float64                      `json:"attestation_failure_log2"`
}

func newParamsCommand() *cobra.Command {
	var validatorCount int
	command := &cobra.Command{
		Use:   "params",
		Short: "Print the voting parameters and the failure bound for a network size",
		Long: "Print the parameters that a genesis with this many validators gets, and the probability that\n" +
			"two honest validators decide rival payments while at most a fifth of all are faulty.",
		Example: "  voltra params --validators 2000",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			parameters, err := params.Compute(validatorCount)
			if err != nil {
				return cli.NewUsageError("--validators: %w", err)
			}
			output := newParamsOutput(parameters)
			return cli.Print(command, output, output.formatText())
		},
	}
	command.Flags().IntVar(&validatorCount, "validators", 2000, fmt.Sprintf("number of validators, from 1 to %d", params.MaxValidatorCount))
	return command
}

func newParamsOutput(parameters params.Parameters) paramsOutput {
	bound := parameters.ComputeBound(params.SecurityBits)
	thresholds := params.SelectThresholds(parameters.ValidatorCount, params.ComputeAttestationThresholds(parameters.ValidatorCount))
	return paramsOutput{
		Parameters:                parameters,
		FailureLog2PerEpoch:       roundLog2(bound.FailureLog2),
		FailureProbabilityPerYear: math.Exp2(bound.FailureLog2) * epochsPerYear,
		MinHonestByConfidence:     bound.MinHonest[1:],
		MaxSilentForRounds:        parameters.EstimateMaxSilent(),
		MaxSilentForCheckpoints:   parameters.ValidatorCount - parameters.Quorum,
		AttestationThresholds:     thresholds,
		AttestationFailureLog2:    roundLog2(params.ComputeAttestationFailureLog2(parameters.ValidatorCount, thresholds)),
	}
}

// roundLog2 rounds up to one decimal, so the result is still a bound. It returns nil for -Inf.
func roundLog2(value float64) *float64 {
	if math.IsInf(value, -1) {
		return nil
	}
	return new(math.Ceil(value*10) / 10)
}

func formatLog2(value *float64) string {
	if value == nil {
		return "-inf"
	}
	return fmt.Sprintf("%.1f", *value)
}

func (o paramsOutput) formatText() string {
	var text strings.Builder
	addRow := func(name string, value any, meaning string) {
		fmt.Fprintf(&text, "%-29s %7v  %s\n", name, value, meaning)
	}
	addRow("validator_count", o.ValidatorCount, "validators")
	addRow("faulty_count", o.FaultyCount, "faulty validators tolerated")
	addRow("sample_size", o.SampleSize, "validators in one sample")
	addRow("alpha", o.Alpha, "agreeing sample members per round")
	addRow("beta", o.Beta, "rounds until an entry is decided")
	addRow("lock_confidence", o.LockConfidence, "confidence that is reported as a lock")
	addRow("adopt_threshold", o.AdoptThreshold, "decided sample members that decide an entry")
	addRow("quorum", o.Quorum, "signers of a checkpoint certificate")
	addRow("eligible_votes", o.EligibleVotes, "reported votes that make an entry eligible")
	addRow("eligible_locks", o.EligibleLocks, "reported locks that make an entry eligible")
	addRow("exclude_reports", o.ExcludeReports, "reports without a lock that exclude an entry")
	addRow("max_silent_for_rounds", o.MaxSilentForRounds, "silent validators until the rounds stop (estimate)")
	addRow("max_silent_for_checkpoints", o.MaxSilentForCheckpoints, "silent validators until checkpoints stop")
	addRow("failure_log2_per_epoch", formatLog2(o.FailureLog2PerEpoch), "log2 of the probability of a safety violation")
	addRow("failure_probability_per_year", fmt.Sprintf("%.2g", o.FailureProbabilityPerYear), "with epochs of 2 s")
	addRow("attestation_failure_log2", formatLog2(o.AttestationFailureLog2), "log2 of the probability of a false outcome, per client order")
	for _, threshold := range o.AttestationThresholds {
		addRow("attestation_threshold", threshold.RequiredCount, fmt.Sprintf("of the first %d in the client's order", threshold.PrefixLength))
	}
	return text.String()
}
