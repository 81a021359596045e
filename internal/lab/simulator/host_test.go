package simulator

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"voltra.dev/voltra/internal/admission"
	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// outputEditor is an Adversary that passes the output of every validator through editOutput.
type outputEditor struct {
	editOutput func(self protocol.ValidatorIndex, isFaulty bool, output *replica.Output)
}

type editedMachine struct {
	replica.Machine
	editOutput func(*replica.Output)
}

func (e outputEditor) WrapMachine(machine replica.Machine, config replica.Config, isFaulty bool) replica.Machine {
	return editedMachine{machine, func(output *replica.Output) { e.editOutput(config.Self, isFaulty, output) }}
}

func (outputEditor) Observe(View) {}

func (m editedMachine) TakeOutput() *replica.Output {
	output := m.Machine.TakeOutput()
	m.editOutput(output)
	return output
}

// viewReader is an Adversary that only observes.
type viewReader func(View)

func (viewReader) WrapMachine(machine replica.Machine, _ replica.Config, _ bool) replica.Machine {
	return machine
}

func (read viewReader) Observe(view View) { read(view) }

// Each edit makes honest validator 0 contradict the others once a payment is final.
func TestCheckerDetectsContradictions(t *testing.T) {
	for name, testCase := range map[string]struct {
		promise    history.Promise
		editOutput func(*replica.Output)
	}{
		"final rival": {history.PromiseUniqueness, func(output *replica.Output) {
			if len(output.Finalized) > 0 {
				rival := *output.Finalized[0].Payment
				rival.ID[5]++
				output.Finalized = append(output.Finalized, finality.Finalized{Payment: &rival, Epoch: output.Finalized[0].Epoch})
			}
		}},
		"earlier epoch": {history.PromiseSnapshot, func(output *replica.Output) {
			for index := range output.Finalized {
				output.Finalized[index].Epoch--
			}
		}},
		"refused and final": {history.PromiseUniqueness, func(output *replica.Output) {
			for index := range output.Replies {
				output.Replies[index].Outcome.Status = payment.StatusRefused
			}
		}},
		"other root": {history.PromiseSnapshot, func(output *replica.Output) {
			for index, transition := range output.Applied {
				header := *transition.Header
				header.AccountsRoot[0]++
				output.Applied[index] = &ledger.Transition{Header: &header, Applied: transition.Applied}
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := GetSmallConfig(1, 5)
			config.Seconds = 3
			config.Adversary = outputEditor{func(self protocol.ValidatorIndex, _ bool, output *replica.Output) {
				if self == 0 {
					testCase.editOutput(output)
				}
			}}
			result, err := Run(t.Context(), config)
			if err != nil {
				t.Fatal(err)
			}
			if result.GetError() == nil || !slices.ContainsFunc(result.Violations, func(found history.Violation) bool { return found.Promise == testCase.promise }) {
				t.Fatalf("expected a violation of %s:\n%s", testCase.promise, result.FormatText())
			}
		})
	}
}

func TestTerminalsRejectForgedReplies(t *testing.T) {
	config, forgedCount := GetSmallConfig(1, 10), 0
	config.Faulty, config.DoubleSpendPercent = scenario.FaultyMixed, 0
	config.Adversary = outputEditor{func(_ protocol.ValidatorIndex, isFaulty bool, output *replica.Output) {
		for index := range output.Replies {
			if isFaulty {
				output.Replies[index].Outcome.Status = payment.StatusRefused
				forgedCount++
			}
		}
	}}
	if result := runSuccessfully(t, config); forgedCount == 0 || result.FinalCount != result.SubmittedCount {
		t.Fatalf("after %d forged replies, expected every payment final:\n%s", forgedCount, result.FormatText())
	}
}

func TestPanicIsReportedWithSeedAndValidator(t *testing.T) {
	config := GetSmallConfig(9, 5)
	config.Adversary = outputEditor{func(self protocol.ValidatorIndex, _ bool, output *replica.Output) {
		if self == 3 && len(output.Applied) > 0 {
			panic("injected")
		}
	}}
	if _, err := Run(t.Context(), config); err == nil || !strings.HasPrefix(err.Error(), "seed 9") || !strings.Contains(err.Error(), "validator 3: panic: injected") {
		t.Fatalf("error is %v, expected the seed, the validator and the panic", err)
	}
}

// scriptedMachine emits its output once and records the messages that it receives.
type scriptedMachine struct {
	replica.Machine
	output   replica.Output
	received []string
}

func (m *scriptedMachine) Tick(now time.Time) time.Time { return now.Add(time.Hour) }

func (m *scriptedMachine) HandleMessage(_ time.Time, _ protocol.ValidatorIndex, message []byte) {
	m.received = append(m.received, string(message[1:]))
}

func (m *scriptedMachine) TakeOutput() *replica.Output {
	output := m.output
	m.output = replica.Output{}
	return &output
}

// startScripted returns two validators with scripted Machines, on links without delay or loss, and a function that advances time.
func startScripted(t *testing.T, seed uint64) (s *simulation, machines [2]*scriptedMachine, runFor func(time.Duration)) {
	config := GetSmallConfig(seed, 2)
	config.Geography, config.SyncDuration = "none", 100*time.Millisecond
	s, err := newSimulation(config)
	if err != nil {
		t.Fatal(err)
	}
	s.workers = startWorkerPool(s.shards, 1)
	for index, next := range s.validators {
		if err := next.startProcess(); err != nil {
			t.Fatal(err)
		}
		machines[index] = &scriptedMachine{}
		next.process.machine = machines[index]
	}
	return s, machines, func(duration time.Duration) {
		for range roundToSteps(duration) {
			if err := s.runStep(); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestSyncedMessagesWaitForDurableRecords(t *testing.T) {
	lostCount := 0
	for seed := range uint64(20) {
		for _, crashTime := range []time.Duration{20 * time.Millisecond, 2 * time.Second} {
			s, machines, runFor := startScripted(t, seed)
			machines[0].output.AppendRecord(2, wire.RecordStart, nil)
			machines[0].output.SendAfterSync(append(wire.NewMessage(wire.KindLab), "synced"...), 1)
			machines[0].output.Send(append(wire.NewMessage(wire.KindLab), "immediate"...), 1)
			runFor(crashTime)
			s.validators[0].stopProcess(true)
			runFor(2 * time.Second)
			expected, isRecordLost := []string{"immediate"}, len(s.validators[0].disk.records) == 0
			if crashTime > time.Second {
				expected = append(expected, "synced")
			}
			if !slices.Equal(machines[1].received, expected) || (isRecordLost && len(expected) == 2) {
				t.Fatalf("seed %d, crash at %v: received %v, expected %v; record lost: %t", seed, crashTime, machines[1].received, expected, isRecordLost)
			}
			if isRecordLost {
				lostCount++
			}
		}
	}
	if lostCount == 0 || lostCount == 20 {
		t.Errorf("%d of 20 crashes lost the unsynced record, expected some but not all", lostCount)
	}
}

func TestTrafficIsCoalescedAndFragmented(t *testing.T) {
	s, machines, runFor := startScripted(t, 1)
	for range 28 {
		machines[0].output.Send(append(make([]byte, 0, 100), byte(wire.KindLease))[:100], 1)
	}
	machines[1].output.Send(append(make([]byte, 0, 10000), byte(wire.KindBatch))[:10000], 0)
	runFor(10 * time.Millisecond)
	traffic := &s.shards[0].traffic.sent
	if traffic[wire.KindLease].datagramCount != 2 || traffic[wire.KindBatch].datagramCount != 7 || len(machines[1].received) != 28 || len(machines[0].received) != 1 {
		t.Errorf("28 messages of 100 bytes took %+v and one of 10,000 bytes %+v, expected 2 and 7 datagrams", traffic[wire.KindLease], traffic[wire.KindBatch])
	}
}

func TestOneWayCutsBlockOneDirection(t *testing.T) {
	for kind, expected := range map[FaultKind][2]int{FaultCutOut: {1, 0}, FaultCutIn: {0, 1}, FaultPartition: {0, 0}} {
		s, machines, runFor := startScripted(t, 1)
		if _, err := s.injectFault(Fault{Kind: kind, Targets: "0"}); err != nil {
			t.Fatal(err)
		}
		machines[0].output.Send([]byte{1}, 1)
		machines[1].output.Send([]byte{1}, 0)
		runFor(10 * time.Millisecond)
		if counts := [2]int{len(machines[0].received), len(machines[1].received)}; counts != expected {
			t.Errorf("%s of validator 0: the validators received %v messages, expected %v", kind, counts, expected)
		}
	}
}

func TestCacheComputesOnceAndEvicts(t *testing.T) {
	var cache sharedCache
	var computeCount atomic.Int32
	load := func() { cache.Load("test", protocol.Hash{1}, func() any { return computeCount.Add(1) }) }
	var loads sync.WaitGroup
	for range 8 {
		loads.Go(load)
	}
	loads.Wait()
	cache.evictUnused()
	if load(); computeCount.Load() != 1 {
		t.Fatalf("computed %d times, expected 1", computeCount.Load())
	}
	cache.evictUnused()
	cache.evictUnused()
	if load(); computeCount.Load() != 2 {
		t.Fatalf("computed %d times after two evictions, expected 2", computeCount.Load())
	}
}

func TestHashKeyringRejectsForgeries(t *testing.T) {
	keys := hashKeyring{self: 1, seeds: [][32]byte{{1}, {2}}}
	digest := protocol.Hash{7}
	signature := keys.Sign(digest)
	proof, output := keys.ProveVRF(digest)
	for signer := range protocol.ValidatorIndex(3) {
		for _, input := range []protocol.Hash{digest, {8}} {
			isExpected := signer == 1 && input == digest
			verified, isValid := keys.VerifyVRF(signer, input, proof)
			if keys.Verify(protocol.SignedDigest{Signer: signer, Digest: input, Signature: signature}) != isExpected || isValid != isExpected || (verified == output) != isExpected {
				t.Errorf("signer %d, input %x: expected validity %t", signer, input[:1], isExpected)
			}
		}
	}
}

func (*scriptedMachine) SetHostLoad(admission.HostLoad) {}
