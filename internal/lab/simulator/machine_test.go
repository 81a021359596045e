package simulator

import (
	"math"
	"strings"
	"testing"
	"time"

	"voltra.dev/voltra/internal/params"
)

// newTestMachine returns an idle machine without stalls.
func newTestMachine(model MachineModel) *sharedMachine {
	return &sharedMachine{shard: &shard{simulation: &simulation{config: Config{Machine: model}}}, costFactor: 1}
}

func TestQueueChargesDatagramsAndBytes(t *testing.T) {
	machine := newTestMachine(MachineModel{DatagramCost: 2 * time.Millisecond, KilobyteCost: time.Millisecond, IdleCostFactor: 1, BatchingBacklog: time.Second})
	for _, testCase := range []struct {
		now, expectedDelay step
		size               packetSize
		isDropped          bool
	}{
		{now: 0, size: packetSize{datagramCount: 1, byteCount: 3000}, expectedDelay: 5},
		{now: 0, size: packetSize{byteCount: 1000}, expectedDelay: 6},
		{now: 4, size: packetSize{datagramCount: 2}, expectedDelay: 6},
		{now: 100, size: packetSize{datagramCount: 500}, expectedDelay: 1000},
		{now: 100, size: packetSize{datagramCount: 1}, isDropped: true},
		{now: 100, size: getStreamSize(1000), expectedDelay: 1003},
	} {
		machine.shard.now = testCase.now
		if delay, isDropped := machine.enqueuePacket(testCase.size); delay != testCase.expectedDelay || isDropped != testCase.isDropped {
			t.Errorf("%+v: delay is %d and isDropped is %t", testCase, delay, isDropped)
		}
	}
}

func TestBacklogLowersCost(t *testing.T) {
	machine := newTestMachine(MachineModel{DatagramCost: 2 * time.Millisecond, IdleCostFactor: 5, BatchingBacklog: 10 * time.Millisecond})
	for _, expected := range []step{10, 16} {
		if delay, _ := machine.enqueuePacket(packetSize{datagramCount: 1}); delay != expected {
			t.Errorf("delay is %d; expected %d", delay, expected)
		}
	}
}

func TestSharedMachinesDelayPaymentsAndEchoes(t *testing.T) {
	t.Parallel()
	config := GetSmallConfig(1, 12)
	config.Seconds, config.ValidatorsPerMachine = 3, 4
	config.Machine = MachineModel{IdleCostFactor: 1, SpeedRatio: 1, BatchingBacklog: time.Second, StallDuration: time.Second}
	free := runSuccessfully(t, config)
	if free.Machines.Count != 3 || free.Machines.EchoP87 != 2 {
		t.Errorf("without costs: %+v; expected 3 machines and echoes of 2 ms", free.Machines)
	}
	// Each of 4 validators sends and receives through the queue. Lost datagrams do not reach it, and terminals add some.
	if ratio := free.Machines.DatagramsPerSecond / (2 * 4 * free.Traffic.DatagramsPerSecond); math.Abs(ratio-1) > 0.05 {
		t.Errorf("a queue has %.2f times the datagrams of its validators; expected 1", ratio)
	}
	if free.Stages.Outcome.Count == 0 || free.Stages.Entry.Mean+free.Stages.Outcome.Mean+free.Stages.Attestations.Mean > free.Latency.Max {
		t.Errorf("stages are %+v; expected a sum within the highest latency of %v", free.Stages, free.Latency.Max)
	}

	config.Machine, config.WorkerCount = GetDefaultMachineModel(), 1
	config.Machine.DatagramCost = 200 * time.Microsecond
	loaded := runSuccessfully(t, config)
	if loaded.Machines.EchoP50 < 20 || loaded.Latency.P50 < free.Latency.P50+loaded.Machines.EchoP50 {
		t.Errorf("echo is %v and latency is %v; expected at least 20 ms, and that much above %v", loaded.Machines.EchoP50, loaded.Latency.P50, free.Latency.P50)
	}
	config.WorkerCount = 3
	if parallel := runSuccessfully(t, config); parallel.Fingerprint != loaded.Fingerprint || *parallel.Machines != *loaded.Machines {
		t.Errorf("3 workers give %s and %+v; expected %s and %+v", parallel.Fingerprint, parallel.Machines, loaded.Fingerprint, loaded.Machines)
	}
}

func TestReducedRunHasModelledParametersAndAttestationShare(t *testing.T) {
	if testing.Short() {
		t.Skip("the run takes about 10 s on 2 cores")
	}
	t.Parallel()
	config := GetReducedConfig()
	config.WalletCount, config.Rate, config.Seconds, config.WarmUp = 2000, 1000, 0.5, 0
	var actual params.Parameters
	config.Adversary = viewReader(func(view View) { actual = view.GetGenesis().Parameters })
	result := runSuccessfully(t, config)
	expected, err := params.Compute(config.ModelledValidatorCount)
	if err != nil || actual.SampleSize != expected.SampleSize || actual.Alpha != expected.Alpha || actual.Beta != expected.Beta {
		t.Errorf("parameters are %+v; expected the sample and rounds of %+v (error: %v)", actual, expected, err)
	}
	if result.FinalCount != result.SubmittedCount || result.Latency.Count < result.FinalCount/16 || result.Latency.Count > result.FinalCount/4 {
		t.Errorf("%d of %d payments are final and %d are timed; expected all, and about an eighth", result.FinalCount, result.SubmittedCount, result.Latency.Count)
	}
}

func TestInvalidMachinesAreRejected(t *testing.T) {
	for flag, editConfig := range map[string]func(*Config){
		"--validators-per-machine":      func(config *Config) { config.ValidatorsPerMachine = -1 },
		"--datagram-cost":               func(config *Config) { config.Machine.DatagramCost = -1 },
		"--batching-backlog":            func(config *Config) { config.Machine.BatchingBacklog = 0 },
		"--speed-ratio":                 func(config *Config) { config.Machine.SpeedRatio = math.NaN() },
		"--stall-duration":              func(config *Config) { config.Machine.StallDuration = 0 },
		"with --processor avx2":         func(config *Config) { config.Processor.Costs = "avx2" },
		"expected avx2, ifma or a file": func(config *Config) { config.Processor.Costs, config.ValidatorsPerMachine = "absent", 1 },
		"--slowdown is": func(config *Config) {
			config.Processor.Costs, config.ValidatorsPerMachine, config.Processor.Slowdown = "ifma", 1, 0
		},
		"with --measure-costs":       func(config *Config) { config.Processor.MeasuresCosts = true },
		"--read-percent":             func(config *Config) { config.ReadPercent = 101 },
		"--modelled-validators is":   func(config *Config) { config.ModelledValidatorCount = 3 },
		"cannot have the parameters": func(config *Config) { config.ModelledValidatorCount = 2000 },
	} {
		config := GetSmallConfig(1, 7)
		editConfig(&config)
		if err := config.Validate(); err == nil || !strings.Contains(err.Error(), flag) {
			t.Errorf("error is %v; expected one with %q", err, flag)
		}
	}
}
