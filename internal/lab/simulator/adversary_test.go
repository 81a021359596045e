package simulator

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lab/adversary"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/lab/workload"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/replica"
)

// getLyingConfig returns a short run with double spends. Every validator has a lane, so the liars are batchers.
func getLyingConfig(seed uint64, validatorCount int, mode scenario.FaultyMode) Config {
	config := GetSmallConfig(seed, validatorCount)
	config.Faulty, config.LaneCount, config.Seconds, config.DoubleSpendPercent = mode, validatorCount, 5, 30
	config.Split = []scenario.Split{scenario.SplitEven, scenario.SplitWorst}[seed%2]
	// A flooding batcher fills its batches, and every unfunded payment costs a real signature.
	config.EditGenesis = func(network *genesis.Genesis) { network.MaxBatchPayments = 16 }
	return config
}

// expectEveryOutcome fails unless every valid payment is final and every rival has an answer.
func expectEveryOutcome(t *testing.T, result *Result) {
	t.Helper()
	for _, record := range result.History.Payments {
		if record.Result == workload.ResultUnknown || (record.Class == workload.ClassValid && record.Result != workload.ResultFinal) {
			t.Fatalf("payment %d of class %d has result %d:\n%s", record.Index, record.Class, record.Result, result.FormatText())
		}
	}
}

func joinTargets(validators []protocol.ValidatorIndex) string {
	var terms []string
	for _, validator := range validators {
		terms = append(terms, strconv.Itoa(int(validator)))
	}
	return strings.Join(terms, "+")
}

func listHonest(config Config) (honest []protocol.ValidatorIndex) {
	plan, _ := scenario.NewPlan(config.Options) // Run reports the error
	for validator := range protocol.ValidatorIndex(config.ValidatorCount) {
		if !plan.IsFaulty(validator) {
			honest = append(honest, validator)
		}
	}
	return honest
}

// computeMedianSignalDelay returns the median time until the terminal of a rival has seen contested or the outcome.
func computeMedianSignalDelay(result *Result) history.Millis {
	var delays []time.Duration
	for _, record := range result.History.Payments {
		if record.Class == workload.ClassRival {
			delays = append(delays, cmp.Or(record.ContestedAfter, record.Latency))
		}
	}
	slices.Sort(delays)
	return history.ConvertToMillis(delays[(len(delays)-1)/2])
}

// expectContestedBeforeOutcomes runs config with fixed rounds, because interim steps settle most conflicts within adversary.ShopDelay.
// The terminals of defaultResult, which has interim steps, must see contested or the outcome within the same bound.
func expectContestedBeforeOutcomes(t *testing.T, config Config, defaultResult *Result) {
	t.Helper()
	config.EditTiming = func(timing *replica.Timing) { timing.HasFixedRounds = true }
	result := runSuccessfully(t, config)
	expectEveryOutcome(t, result)
	if result.ContestedLatency.Count == 0 || result.ContestedLatency.P50 >= result.ConflictLatency.P50 {
		t.Fatalf("terminals did not see contested before the outcomes:\n%s", result.FormatText())
	}
	if delay := computeMedianSignalDelay(defaultResult); delay >= result.ConflictLatency.P50 {
		t.Fatalf("with interim steps, terminals saw contested or the outcome after %v, expected under %v", delay, result.ConflictLatency.P50)
	}
}

func TestLyingModes(t *testing.T) {
	for _, mode := range scenario.FaultyModes {
		for seed := uint64(0); adversary.IsLyingMode(mode) && seed < 8; seed++ {
			t.Run(fmt.Sprintf("%s/%d", mode, seed), func(t *testing.T) {
				t.Parallel()
				config := getLyingConfig(seed, []int{5, 7, 10, 11}[seed/2], mode)
				result := runSuccessfully(t, config)
				expectEveryOutcome(t, result)
				if adversary.SplitsRivals(mode) && result.Conflicts.Contested == 0 {
					t.Fatalf("no rivals reached the vote:\n%s", result.FormatText())
				}
				if adversary.SplitsRivals(mode) {
					expectContestedBeforeOutcomes(t, config, result)
				}
				config.Faults = GenerateFaults(config, 2)
				runSuccessfully(t, config)
			})
		}
	}
}

// The honest validators are cut in two, and the liars reach both halves.
func TestLiarsOnBothSidesOfAPartition(t *testing.T) {
	for _, mode := range []scenario.FaultyMode{scenario.FaultyEcho, scenario.FaultyLosingSide, scenario.FaultyEquivocate} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprintf("%s/%d", mode, seed), func(t *testing.T) {
				t.Parallel()
				config := getLyingConfig(seed, 10, mode)
				honest := listHonest(config)
				// With 3 on one side, the other side and the liars are a quorum.
				config.Faults = parseFaults(t, "partition-honest,at=500ms,for=3s,targets="+joinTargets(honest[:4-seed%2]))
				result := runSuccessfully(t, config)
				if count := countFinal(result, 1500*time.Millisecond, 3500*time.Millisecond); seed%2 == 0 && count > 0 {
					t.Fatalf("%d payments became final while each side had 6 of 10 validators", count)
				}
				if adversary.SplitsRivals(mode) && result.Conflicts.Contested == 0 {
					t.Fatalf("no rivals reached the vote:\n%s", result.FormatText())
				}
			})
		}
	}
}

func TestMajorityFinalizesDuringACutAndMinorityCatchesUp(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			config := GetSmallConfig(seed, 20)
			config.Seconds, config.DoubleSpendPercent, config.WalletCount = 11, 0, 1000
			config.Faults = parseFaults(t, "partition,at=1s,for=10s,targets=0-5")
			var laggingCheckpoint, leadingCheckpoint uint64
			config.Adversary = viewReader(func(view View) {
				if view.GetOffset() == 10*time.Second {
					laggingCheckpoint, leadingCheckpoint = view.GetMachine(0).GetStatus().Checkpoint, view.GetMachine(19).GetStatus().Checkpoint
				}
			})
			result := runSuccessfully(t, config)
			expectEveryOutcome(t, result)
			// A terminal whose gateways are all in the minority waits for the end of the cut.
			promptCount, totalCount := 0, 0
			for _, record := range result.History.Payments {
				if record.Offset >= 6*time.Second && record.Offset < 9*time.Second {
					if totalCount++; record.Latency <= 2*time.Second {
						promptCount++
					}
				}
			}
			if 10*promptCount < 9*totalCount || totalCount == 0 || laggingCheckpoint >= leadingCheckpoint {
				t.Fatalf("from 5 s after the cut, %d of %d payments were final within 2 s, with the sides at checkpoints %d and %d",
					promptCount, totalCount, laggingCheckpoint, leadingCheckpoint)
			}
		})
	}
}

// writeConflictTrace returns a trace in which wallet i double spends at i times spacing, with the second
// rival getDelay(i) after the first, and then makes an ordinary payment.
func writeConflictTrace(t *testing.T, walletCount int, spacing time.Duration, getDelay func(wallet int) time.Duration) string {
	rows := "time_ms,payer,payee,amount,group\n"
	for wallet := range walletCount {
		start := time.Duration(wallet) * spacing
		rows += fmt.Sprintf("%d,%d,%d,1,g%[2]d\n", start.Milliseconds(), wallet, walletCount)
		rows += fmt.Sprintf("%d,%d,%d,2,g%[2]d\n", (start + getDelay(wallet)).Milliseconds(), wallet, walletCount)
		rows += fmt.Sprintf("%d,%d,%d,3,\n", (start + getDelay(wallet) + 200*time.Millisecond).Milliseconds(), wallet, walletCount)
	}
	path := filepath.Join(t.TempDir(), "trace.csv")
	if err := os.WriteFile(path, []byte(rows), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// A conflict starts every 40 ms, so some span each freeze, checkpoint and change of batchers. Every wallet
// then spends again, whether the rounds, a checkpoint or a retry settled its conflict.
func TestWalletSpendsAgainAfterConflictsAtEpochBoundaries(t *testing.T) {
	t.Parallel()
	var byRounds, beyondRounds int
	for seed := range uint64(6) {
		config := getLyingConfig(seed, 10, []scenario.FaultyMode{scenario.FaultyLosingSide, scenario.FaultyEcho}[seed%2])
		config.TracePath = writeConflictTrace(t, 100, 40*time.Millisecond, func(int) time.Duration { return 0 })
		config.WalletCount, config.EditTiming = 0, shortenEpochs
		config.Division = adversary.Split{HighPercent: 40 + 10*int(seed%3), Lag: time.Duration(200+100*seed) * time.Millisecond}
		config.EditGenesis = func(network *genesis.Genesis) { network.TermEpochs = 2 }
		result := runSuccessfully(t, config)
		if expectEveryOutcome(t, result); result.FinalCount != 200 {
			t.Fatalf("expected two final payments for each of 100 wallets:\n%s", result.FormatText())
		}
		byRounds, beyondRounds = byRounds+result.Conflicts.ByRounds, beyondRounds+result.Conflicts.ByCheckpoint+result.Conflicts.LeftOut
	}
	if byRounds == 0 || beyondRounds == 0 {
		t.Fatalf("the rounds settled %d conflicts and left %d, expected some of each", byRounds, beyondRounds)
	}
}

// R6: a rival that arrives after the history has forgotten the spender stays unknown. Earlier ones are refused.
func TestLateRivalsAtTheRetentionBoundary(t *testing.T) {
	t.Parallel()
	config := getLyingConfig(1, 7, scenario.FaultyCensor)
	config.TracePath = writeConflictTrace(t, 40, 10*time.Millisecond, func(wallet int) time.Duration { return time.Duration(wallet) * 150 * time.Millisecond })
	config.WalletCount, config.EditTiming, config.RetainedCheckpointCount, config.Timeout = 0, shortenEpochs, 2, 5*time.Second
	if result := runSuccessfully(t, config); result.FinalCount != 80 || result.RefusedCount == 0 || result.UnknownCount == 0 || result.DeclinedCount > 0 {
		t.Fatalf("expected 80 final payments, rivals both refused and unknown, and no decline:\n%s", result.FormatText())
	}
}

// Floods and duplicates fill the tables and filters. The traffic must not grow with the length of the run.
func TestFloodAndDuplicatesKeepTrafficBounded(t *testing.T) {
	t.Parallel()
	measureTraffic := func(seconds float64, faults ...string) float64 {
		config := getLyingConfig(1, 10, scenario.FaultyFlood)
		// The liars pull the latest checkpoint, and the first two are empty.
		config.WarmUp, config.Seconds, config.Faults = 4*time.Second, seconds, parseFaults(t, faults...)
		result := runSuccessfully(t, config)
		expectEveryOutcome(t, result)
		return result.Traffic.BytesPerSecond
	}
	if short, long := measureTraffic(5), measureTraffic(20, "duplicate,amount=100", "reorder,delay=30ms"); long > 1.2*short {
		t.Fatalf("a validator sends %.0f B/s in a long run with duplicates, expected at most 1.2 times the %.0f B/s of a short one", long, short)
	}
}

func TestOverloadDrains(t *testing.T) {
	t.Parallel()
	config := GetSmallConfig(1, 7)
	// Two lanes of 4 payments per 100 ms carry under 100 payments/s. The load falls from 300 to 1 per second.
	config.LaneCount, config.Rate, config.EndRate, config.Seconds, config.WalletCount, config.Timeout = 2, 300, 1, 4, 4000, 40*time.Second
	config.EditGenesis = func(network *genesis.Genesis) { network.MaxBatchPayments = 4 }
	config.Faults = parseFaults(t, "reorder,delay=50ms")
	result := runSuccessfully(t, config)
	if expectEveryOutcome(t, result); result.Latency.Max < history.ConvertToMillis(2*time.Second) {
		t.Fatalf("expected a backlog of over 2 s:\n%s", result.FormatText())
	}
}
