package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/lab/geography"
	"voltra.dev/voltra/internal/lab/rounds"
	"voltra.dev/voltra/internal/params"
)

const (
	roundCountValidators    = 2000
	roundCountMaxSampleSize = 400
	roundCountTrials        = 5
	roundCountTick          = 50 * time.Millisecond
)

// roundCountRules are the sample size, alpha and beta of the rules whose latency is measured.
var roundCountRules = [][3]int{{192, 134, 6}, {189, 132, 5}, {196, 137, 5}, {208, 146, 5}, {256, 182, 5}, {341, 249, 4}}

type ruleLatency struct {
	SampleSize    int   `json:"sample_size"`
	Alpha         int   `json:"alpha"`
	Beta          int   `json:"beta"`
	SilentPercent int   `json:"silent_percent"`
	P50Millis     int64 `json:"p50_ms"`
	P99Millis     int64 `json:"p99_ms"` // -1 if over 1% do not decide
}

type roundCountOutput struct {
	Alternatives []params.Parameters `json:"alternatives"`
	Latencies    []ruleLatency       `json:"latencies"`
}

func newRoundCountCommand() *cobra.Command {
	var geographyName string
	command := &cobra.Command{
		Use:   "round-count",
		Short: "Find the smallest sample for 4 to 6 rounds at 2,000 validators, and time the rounds",
		Long: "For each round count, find the smallest sample that keeps 2^-64 per epoch and decides with\n" +
			"22% of the validators silent. Then time the production voters in virtual time with a 50 ms tick.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			links, err := geography.Load(geographyName)
			if err != nil {
				return cli.NewUsageError("--geography: %w", err)
			}
			ctx := command.Context()
			output := roundCountOutput{Alternatives: findAlternatives(), Latencies: measureRuleLatencies(ctx, links)}
			if err := ctx.Err(); err != nil {
				return err
			}
			return cli.Print(command, output, output.formatText())
		},
	}
	command.Flags().StringVar(&geographyName, "geography", geography.DefaultName, "built-in geography or file")
	return command
}

func findAlternatives() (alternatives []params.Parameters) {
	goal := params.Goal{
		ValidatorCount: roundCountValidators, MaxSampleSize: roundCountMaxSampleSize,
		SilentCount: roundCountValidators * 22 / 100, SecurityBits: params.SecurityBits,
	}
	for goal.Beta = 4; goal.Beta <= 6; goal.Beta++ {
		if found, isFound := goal.FindSmallestSample(); isFound {
			alternatives = append(alternatives, found)
		}
	}
	return alternatives
}

func measureRuleLatencies(ctx context.Context, links *geography.Geography) (results []ruleLatency) {
	for _, rule := range roundCountRules {
		p := params.Parameters{
			ValidatorCount: roundCountValidators, FaultyCount: roundCountValidators / 5,
			SampleSize: rule[0], Alpha: rule[1], Beta: rule[2], LockConfidence: 2,
		}
		p.AdoptThreshold = p.ComputeBound(params.SecurityBits).AdoptThreshold
		for _, silentPercent := range []int{0, 20, 22} {
			options := rounds.LatencyOptions{Parameters: p, SilentCount: p.ValidatorCount * silentPercent / 100, Tick: roundCountTick, Links: links}
			var latencies []time.Duration
			for trial := range uint64(roundCountTrials) {
				if ctx.Err() != nil {
					return nil
				}
				latencies = append(latencies, rounds.MeasureLatency(options, rand.New(rand.NewPCG(1, trial)))...)
			}
			slices.Sort(latencies)
			getMillis := func(percent int) int64 {
				if latency := latencies[len(latencies)*percent/100]; latency != rounds.Undecided {
					return latency.Milliseconds()
				}
				return -1
			}
			results = append(results, ruleLatency{p.SampleSize, p.Alpha, p.Beta, silentPercent, getMillis(50), getMillis(99)})
		}
	}
	return results
}

func (o roundCountOutput) formatText() string {
	var text strings.Builder
	text.WriteString("beta    k alpha lock  votes/locks/exclude\n")
	for _, p := range o.Alternatives {
		fmt.Fprintf(&text, "%4d %4d %5d %4d  %5d/%5d/%7d\n",
			p.Beta, p.SampleSize, p.Alpha, p.LockConfidence, p.EligibleVotes, p.EligibleLocks, p.ExcludeReports)
	}
	text.WriteString("\n   k alpha beta silent  p50 ms  p99 ms\n")
	for _, l := range o.Latencies {
		fmt.Fprintf(&text, "%4d %5d %4d %5d%% %7d %7d\n", l.SampleSize, l.Alpha, l.Beta, l.SilentPercent, l.P50Millis, l.P99Millis)
	}
	return text.String()
}
