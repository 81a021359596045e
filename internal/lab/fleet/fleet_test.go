package fleet

import (
	"context"
	"log/slog"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"voltra.dev/voltra/internal/lab/faults"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/workload"
	"voltra.dev/voltra/payment"
)

const testHosts = "host,site,role\nalpha east validator # comment\r\nbeta, west, Validator\n\ngamma\teast\tvalidator\nalpha east load\nbeta west load\n"

func prepareHost(t testing.TB, hostIndex int) *Fleet {
	hosts, err := ParseHosts(testHosts)
	if err != nil {
		t.Fatal(err)
	}
	f, err := New(t.TempDir(), Settings{
		Network: Network{ValidatorCount: 10, WalletCount: 4000, PeakRate: 1000, MaxDatagramBytes: 1472, BasePort: 8000, IsLinkEmulated: true},
		Hosts:   hosts, HostIndex: hostIndex, ListenHost: "127.0.0.1", DiskCapMiB: 100, LogLevel: "warn",
	})
	if err == nil {
		err = f.Prepare(nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func planTestPhases(t testing.TB, f *Fleet, content string, start time.Time) []ScheduledPhase {
	phases, err := ParsePhases([]byte(content))
	if err != nil {
		t.Fatal(err)
	}
	scheduled, err := f.PlanPhases(phases, start)
	if err != nil {
		t.Fatal(err)
	}
	return scheduled
}

func TestHostsDeriveOneNetwork(t *testing.T) {
	first, addresses := prepareHost(t, 0), map[string]bool{}
	for hostIndex, expectedCount := range []int{3, 5, 2, 0} {
		f := prepareHost(t, hostIndex)
		if f.Genesis.NetworkID != first.Genesis.NetworkID || len(f.ListLocalValidators()) != expectedCount {
			t.Fatalf("host %d has %d validators of network %s", hostIndex, len(f.ListLocalValidators()), f.Genesis.NetworkID)
		}
		for _, validator := range f.ListLocalValidators() {
			addresses[f.Genesis.Validators[validator.Index].Address] = true
			if site := f.Hosts[hostIndex].Site; site != []string{"east", "west"}[validator.Index%2] {
				t.Errorf("validator %d is at site %s", validator.Index, site)
			}
		}
	}
	if len(addresses) != 10 {
		t.Fatalf("addresses = %v", addresses)
	}
	if err := first.Prepare(nil); err != nil {
		t.Fatalf("repeated Prepare: %v", err)
	}
	if first.Seed++; first.Prepare(nil) == nil {
		t.Fatal("Prepare replaced another network")
	}
}

func TestStatusNamesTheLogOfAValidatorWithoutAnswer(t *testing.T) {
	status := Status{IsRunning: true}
	status.addAnswer(3, nil, "validator-3/node.log")
	if text := status.FormatText(); !strings.HasSuffix(text, "validator 3 does not answer; see validator-3/node.log") {
		t.Fatalf("status text is %q, expected the path of the log", text)
	}
}

func TestInvalidPhasesNameTheCause(t *testing.T) {
	f := prepareHost(t, 0)
	for content, expected := range map[string]string{
		`{}`:                                             "JSON array",
		`[{"command":"ls"}]`:                             "unknown field",
		`[{"rate":1,"name":"../x"}]`:                     "name",
		`[{"rate":2000}]`:                                "peak-rate",
		`[{"rate":1,"faulty":"slow"}]`:                   "faulty mode",
		`[{"rate":1,"geography":"mars"}]`:                "geography",
		`[{"rate":1,"replaced_key_count":3}]`:            "replaced_key_count is 3",
		`[{"rate":1,"replaced_key_count":1},{"rate":1}]`: "last phase",
		`[{"rate":1,"erase":true}]`:                      "restart count",
		`[{"rate":1,"partition_percent":80.0}]`:          "partition",
	} {
		phases, err := ParsePhases([]byte(content))
		if err == nil {
			_, err = f.PlanPhases(phases, time.Now())
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error = %v, expected %q", content, err, expected)
		}
	}
}

func TestReplacedScheduleInterruptsOnlyOverlappingPhases(t *testing.T) {
	f := prepareHost(t, 0)
	synctest.Test(t, func(t *testing.T) {
		start := time.Now().Add(time.Second)
		replaceSchedule := func(content string, start time.Time) {
			if err := f.SaveSchedule(planTestPhases(t, f, content, start), start); err != nil {
				t.Error(err)
			}
		}
		replaceSchedule(`[{"name":"a","rate":0},{"name":"b","rate":0},{"name":"c","rate":0}]`, start) // 85 s each
		time.AfterFunc(10*time.Second, func() { replaceSchedule(`[{"name":"d","rate":0}]`, start.Add(85*time.Second)) })
		time.AfterFunc(100*time.Second, func() { replaceSchedule(`[{"name":"e","rate":0}]`, start.Add(110*time.Second)) })
		ended := make(chan string, 5)
		follower{fleet: f, logger: slog.New(slog.DiscardHandler), shouldStopWhenIdle: true, runPhase: func(ctx context.Context, phase ScheduledPhase, _ int) {
			select {
			case <-ctx.Done():
				ended <- phase.Name + "-interrupted "
			case <-time.After(time.Until(phase.GetEnd())):
				ended <- phase.Name + " "
			}
		}}.followSchedule(t.Context())
		close(ended)
		var log string
		for name := range ended {
			log += name
		}
		if log != "a d-interrupted e " {
			t.Fatalf("phases ended as %q", log)
		}
	})
}

// writeRecords writes the records of two phases in which every payment is final or loses its conflict.
func writeRecords(t testing.TB, edit func(*record, []history.Payment)) (directory string) {
	directory = t.TempDir()
	for hostIndex := range 5 {
		f := prepareHost(t, hostIndex)
		phases := planTestPhases(t, f, `[{"rate":100,"seconds":2,"double_spend_percent":10},{"rate":100,"seconds":2}]`, time.Unix(1_800_000_000, 0))
		for number, phase := range phases {
			output := f.newRecord(phase, false)
			var payments []history.Payment
			if f.GetRole() == RoleValidator {
				output.Observation = &faults.Observation{Checkpoints: []history.Checkpoint{{
					Number: uint64(number + 1), TotalSupply: 4000 * workload.WalletBalance, CutoffMillis: uint64(phase.Begin.UnixMilli()), Validators: []uint16{uint16(hostIndex)},
				}}}
			} else {
				output.Load, payments = newLoadRecord(t, &loadHost{Fleet: f, rank: hostIndex - 3, count: 2}, phase, uint32(number+1))
			}
			if edit(output, payments); output.Load != nil {
				output.Load.Results = history.EncodeResults(payments)
			}
			if _, err := output.save(directory); err != nil {
				t.Fatal(err)
			}
		}
	}
	return directory
}

func newLoadRecord(t testing.TB, host *loadHost, phase ScheduledPhase, epoch uint32) (*loadRecord, []history.Payment) {
	config := host.buildWorkload(phase)
	if err := host.reservePayers(&config, 1); err != nil {
		t.Fatal(err)
	}
	source, err := workload.NewRetail(config)
	if err != nil {
		t.Fatal(err)
	}
	var payments []history.Payment
	for index, item := range source.TakeDue(config.Duration, nil) {
		result := workload.ResultFinal
		if item.Group != 0 && index > 0 && payments[index-1].Group == item.Group {
			result = workload.ResultRefused
		}
		payments = append(payments, history.Payment{Item: item, Result: result, Epoch: epoch, Latency: 600 * time.Millisecond})
	}
	return &loadRecord{Workload: config, PaymentCount: len(payments)}, payments
}

func TestMergeChecksAllHosts(t *testing.T) {
	for name, test := range map[string]struct {
		edit     func(*record, []history.Payment)
		expected string
	}{
		"consistent": {func(*record, []history.Payment) {}, ""},
		"root differs in the record of a later phase": {func(r *record, _ []history.Payment) {
			if r.HostIndex == 2 && r.Phase.Name == "phase-1" {
				r.Observation.Checkpoints[0].Number, r.Observation.Checkpoints[0].Root = 1, payment.Hash{9}
			}
		}, "checkpoint 1 differs"},
		"rivals are final": {func(_ *record, payments []history.Payment) {
			for index := range payments {
				payments[index].Result = workload.ResultFinal
			}
		}, "both final"},
		"roots end too early": {func(_ *record, payments []history.Payment) {
			for index := range payments {
				payments[index].Epoch = 9
			}
		}, "roots end at 2"},
		"record is missing": {func(r *record, _ []history.Payment) { r.HostIndex = max(r.HostIndex, 1) }, "2 of 3 validator hosts"},
	} {
		directory := writeRecords(t, test.edit)
		summaries, err := Merge([]string{directory, directory})
		if err != nil || len(summaries) != 2 || summaries[0].Latency.P99 != 600 || summaries[0].LoadHostCount != 2 || summaries[1].CheckpointCount != 1 {
			t.Fatalf("%s: summaries = %+v, error = %v", name, summaries, err)
		}
		if err := summaries[0].GetError(); (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: error = %v, expected %q", name, err, test.expected)
		}
	}
}

func FuzzDecodeRecord(f *testing.F) {
	host := prepareHost(f, 0)
	seed := host.newRecord(planTestPhases(f, host, `[{"rate":1}]`, time.Now())[0], false)
	seed.Observation = &faults.Observation{}
	path, err := seed.save(f.TempDir())
	if err != nil {
		f.Fatal(err)
	}
	compressed, _ := os.ReadFile(path)
	f.Add(compressed)
	f.Fuzz(func(t *testing.T, compressed []byte) {
		if decoded, err := decodeRecord(compressed); err == nil && decoded.Observation != nil {
			if _, err := summarizePhase([]*record{decoded}, decoded.Observation.Checkpoints, 0); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func FuzzParseHosts(f *testing.F) {
	f.Add(testHosts)
	f.Add("alpha east\n")
	f.Fuzz(func(t *testing.T, text string) {
		if hosts, err := ParseHosts(text); err == nil {
			if _, err := assignValidators(hosts, 20, 8000); err != nil {
				t.Fatal(err)
			}
		}
	})
}
