package simulator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/lab/workload"
)

// runSuccessfully fails the test unless the run is safe and converges.
func runSuccessfully(t testing.TB, config Config) *Result {
	t.Helper()
	result, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	if err := result.GetError(); err != nil {
		t.Fatalf("%v\n%s", err, result.FormatText())
	}
	return result
}

func parseFaults(t testing.TB, texts ...string) (faults []Fault) {
	t.Helper()
	for _, text := range texts {
		fault, err := ParseFault(text)
		if err != nil {
			t.Fatal(err)
		}
		faults = append(faults, fault)
	}
	return faults
}

// countFinal counts the payments that terminals saw final in the interval [start, end).
func countFinal(result *Result, start, end time.Duration) (count int) {
	for _, record := range result.History.Payments {
		if finalOffset := record.Offset + record.Latency; record.Result == workload.ResultFinal && start <= finalOffset && finalOffset < end {
			count++
		}
	}
	return count
}

func TestEveryValidPaymentBecomesFinal(t *testing.T) {
	for _, mode := range []scenario.FaultyMode{scenario.FaultyNone, scenario.FaultySilent, scenario.FaultyCrash} {
		for _, validatorCount := range []int{1, 4, 5, 11} {
			t.Run(fmt.Sprintf("%s/%d", mode, validatorCount), func(t *testing.T) {
				t.Parallel()
				config := GetSmallConfig(1, validatorCount)
				config.Faulty, config.UsesEd25519 = mode, validatorCount == 4
				result := runSuccessfully(t, config)
				for _, record := range result.History.Payments {
					if record.Class == workload.ClassValid && record.Result != workload.ResultFinal {
						t.Errorf("valid payment %d has result %d", record.Index, record.Result)
					}
				}
				if result.SubmittedCount < 50 || result.SnapshotCheckedCount < result.FinalCount || result.AccountCheckedCount == 0 {
					t.Errorf("expected at least 50 payments, each located in a snapshot:\n%s", result.FormatText())
				}
			})
		}
	}
}

func TestSeedDeterminesRunAtAnyWorkerCount(t *testing.T) {
	t.Parallel()
	run := func(seed uint64, workerCount int) (fingerprint, eventLog string) {
		config := GetSmallConfig(seed, 3*validatorsPerShard)
		var log bytes.Buffer
		config.Seconds, config.Rate, config.WorkerCount, config.EventLog = 3, 40, workerCount, &log
		config.Faults = parseFaults(t, "crash,at=1s,for=500ms,targets=20%", "partition,at=500ms,for=1s,targets=30%", "reorder,delay=40ms", "duplicate,amount=10")
		return runSuccessfully(t, config).Fingerprint, log.String()
	}
	fingerprint, eventLog := run(1, 1)
	if parallelFingerprint, parallelLog := run(1, 3); parallelFingerprint != fingerprint || parallelLog != eventLog {
		t.Errorf("fingerprint is %s with 1 worker and %s with 3, or the event logs differ", fingerprint, parallelFingerprint)
	}
	if otherFingerprint, _ := run(2, 3); otherFingerprint == fingerprint {
		t.Errorf("seeds 1 and 2 have the same fingerprint %s", fingerprint)
	}
}

// Each fault lasts from 2 s to 7 s. Those that leave no quorum must stop finality, which shows that they take effect.
func TestFaultsTakeEffectAndNetworkConverges(t *testing.T) {
	for _, testCase := range []struct {
		fault         string
		stopsFinality bool
	}{
		{"partition,targets=0-4", true}, {"cut-out,targets=0-4+batchers", false}, {"partition,targets=0-1", false}, {"cut-in,targets=0-1", false},
		{"loss,amount=100", true}, {"pause", true}, {"crash", true}, {"kill,targets=0-5", true}, {"slow-disk,amount=10000", true},
		{"crash,targets=leader", false}, {"erase,targets=3-4", false}, {"rollback,targets=3-4", false},
		{"skew,targets=0-1,delay=-3m", false}, {"reorder,delay=200ms", false}, {"duplicate,amount=50", false},
	} {
		t.Run(testCase.fault, func(t *testing.T) {
			t.Parallel()
			config := GetSmallConfig(2, 10)
			config.Faults = parseFaults(t, "backup,at=1s", testCase.fault+",at=2s,for=5s")
			result := runSuccessfully(t, config)
			if count := countFinal(result, 3*time.Second, 7*time.Second); (count == 0) != testCase.stopsFinality {
				t.Errorf("%d payments became final during the fault, but stopsFinality is %t", count, testCase.stopsFinality)
			}
		})
	}
}

func TestConstantClockOffsetReachesReplica(t *testing.T) {
	t.Parallel()
	config := GetSmallConfig(4, 10)
	config.Faults = parseFaults(t, "skew,targets=0,delay=3m", "skew,targets=1,delay=-3m")
	var offsets [2]time.Duration
	config.Adversary = viewReader(func(view View) {
		if view.GetOffset() == 8*time.Second {
			offsets = [2]time.Duration{view.GetMachine(0).GetStatus().ClockOffset, view.GetMachine(1).GetStatus().ClockOffset}
		}
	})
	runSuccessfully(t, config)
	if offsets[0].Round(time.Minute) != 3*time.Minute || offsets[1].Round(time.Minute) != -3*time.Minute {
		t.Errorf("validators 0 and 1 report the clock offsets %v, expected 3m and -3m", offsets)
	}
}

func TestRandomFaults(t *testing.T) {
	for seed := range uint64(33) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			config := GetSmallConfig(seed, 5+int(seed%11))
			config.Faults = GenerateFaults(config, 4)
			runSuccessfully(t, config)
		})
	}
}

// A network that needs stale disks for a quorum waits for their operators (R13).
func TestStaleDisksBlockConvergenceUntilVouched(t *testing.T) {
	t.Parallel()
	config := GetSmallConfig(3, 5)
	config.ConvergenceTimeout = 40 * time.Second
	config.Faults = parseFaults(t, "backup,at=0s,targets=0", "restore,at=11s,for=1s,targets=0", "erase,at=11s,for=1s,targets=1")
	result, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	if result.IsConverged || result.GetError() == nil || result.ViolationCount > 0 {
		t.Fatalf("expected a safe run without convergence:\n%s", result.FormatText())
	}
	config.VouchAfter = 15 * time.Second
	if result = runSuccessfully(t, config); result.VouchCount != 2 {
		t.Errorf("VouchCount is %d, expected 2", result.VouchCount)
	}
}

func TestTwoThousandValidators(t *testing.T) {
	if testing.Short() {
		t.Skip("the run takes about a minute on 2 cores")
	}
	config := GetSmallConfig(1, 2000)
	config.WalletCount, config.Rate, config.Seconds, config.DoubleSpendPercent, config.MaxDatagramBytes = 2000, 200, 1, 2, 4400
	config.Faulty, config.DefersStatuses = scenario.FaultySilent, true
	result := runSuccessfully(t, config)
	if result.FinalCount < 150 || result.UnknownCount > 0 || result.ComparedRootCount < 1600 || result.Latency.P50 > history.ConvertToMillis(2*time.Second) {
		t.Errorf("expected every outcome, 1600 compared roots and a median of at most 2 s of virtual time:\n%s", result.FormatText())
	}
}

func TestInvalidConfigIsRejected(t *testing.T) {
	for expected, edit := range map[string]func(*Config){
		"--datagram-bytes": func(config *Config) { config.MaxDatagramBytes = 10 },
		"--fsync":          func(config *Config) { config.SyncDuration = -1 },
		"unknown kind":     func(config *Config) { config.Faults = parseFaults(t, "reboot") },
		`target "5"`:       func(config *Config) { config.Faults = parseFaults(t, "crash,targets=5") },
		"amount is 0":      func(config *Config) { config.Faults = parseFaults(t, "loss") },
		"every and repeat": func(config *Config) { config.Faults = parseFaults(t, "pause,repeat=3") },
	} {
		config := GetSmallConfig(1, 5)
		edit(&config)
		if _, err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestCancellationEndsRun(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Run(ctx, GetSmallConfig(1, 5)); !errors.Is(err, context.Canceled) {
		t.Fatalf("error is %v, expected context.Canceled", err)
	}
}

func FuzzParseFault(f *testing.F) {
	f.Add("partition,at=2s,for=300ms,targets=0-1+30%+leader,every=1s,repeat=4")
	f.Add("skew,delay=-3m,amount=1e9")
	f.Fuzz(func(t *testing.T, text string) {
		fault, err := ParseFault(text)
		if err != nil || fault.validate(10, 0) != nil {
			return
		}
		if parsed, err := ParseFault(fault.String()); err != nil || parsed.String() != fault.String() {
			t.Fatalf("%v parses to %v with error %v", fault, parsed, err)
		}
	})
}

func BenchmarkSmallRun(b *testing.B) {
	for seed := uint64(0); b.Loop(); seed++ {
		runSuccessfully(b, GetSmallConfig(seed, 7))
	}
}

// BenchmarkPeakLoad simulates the target size for 4 s. It needs several minutes of CPU time.
func BenchmarkPeakLoad(b *testing.B) {
	config := GetDefaultConfig()
	config.ValidatorCount, config.WalletCount, config.Rate, config.Seconds, config.WarmUp = 2000, 1_000_000, 15000, 4, 0
	config.DoubleSpendPercent, config.MaxDatagramBytes, config.Faulty = 1, 4400, scenario.FaultySilent
	for b.Loop() {
		b.Log(runSuccessfully(b, config).FormatText())
	}
}
