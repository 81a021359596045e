package replica

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/keyring/keyringtest"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/transport"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

func isKind(kinds ...wire.Kind) func(delivery) bool {
	return func(next delivery) bool { return slices.Contains(kinds, wire.Kind(next.payload[0])) }
}

// deliverToAll hands every validator the next batch of a lane.
func (n *testNetwork) deliverToAll(epoch uint64, laneIndex int, payments ...lane.Payment) *lane.Batch {
	batch := n.sealBatch(n.replicas[0], epoch, laneIndex, payments...)
	for index := range n.replicas {
		n.deliverBatch(index, batch)
	}
	return batch
}

func listConfidences(machine *Replica, spend *lane.Payment) (confidences []snow.Confidence) {
	for _, entry := range machine.voter.ListEntries(nil, spend) {
		confidences = append(confidences, entry.Confidence)
	}
	return confidences
}

// R4: after every tick, a power loss keeps each vote, decision, freeze and report that has left.
func TestPowerLossKeepsEverythingThatWasSent(t *testing.T) {
	t.Run("interim steps", func(t *testing.T) { checkPowerLossAtEachTick(t, startTestNetwork(t, 5, 1)) })
	t.Run("fixed rounds", func(t *testing.T) {
		n := startTestNetwork(t, 5, 1)
		n.fixRounds()
		checkPowerLossAtEachTick(t, n)
	})
}

func checkPowerLossAtEachTick(t *testing.T, n *testNetwork) {
	n.runFor(300 * time.Millisecond)
	spend, rivals := n.createPayment(1, 1), [2]*lane.Payment{n.createPayment(2, 1), n.createPayment(2, 2)}
	n.submitPayment(0, spend)
	n.deliverToAll(3, 0, *rivals[0])
	n.deliverToAll(3, 1, *rivals[1])
	var sentReportEpoch, checkedEpoch uint64
	n.isLost = func(next delivery) bool {
		if reader := wire.NewReader(next.payload[1:]); next.from == 0 && wire.Kind(next.payload[0]) == checkpoint.KindReport {
			sentReportEpoch = reader.ReadUvarint()
		}
		return checkedEpoch < sentReportEpoch && wire.Kind(next.payload[0]) == checkpoint.KindVote // holds the checkpoint for the check
	}
	for live := n.replicas[0]; live.header.Number < 3; {
		n.runTick()
		restored := n.restoreReplica(0, n.disks[0].copyAfterPowerLoss())
		for _, watched := range []*lane.Payment{spend, rivals[0]} {
			sent, kept := listConfidences(live, watched), listConfidences(restored, watched)
			if slices.Max(append(sent, snow.None)) >= snow.Voted && !slices.Equal(sent, kept) {
				t.Fatalf("confidences are %v before the power loss and %v after it", sent, kept)
			}
		}
		if restored.header.Number != live.header.Number {
			t.Fatalf("checkpoint %d is applied, but %d is stored", live.header.Number, restored.header.Number)
		}
		if sentReportEpoch == restored.getClosingEpoch().GetNumber() {
			if checkedEpoch = sentReportEpoch; !restored.voter.IsFrozen(sentReportEpoch) || !restored.coordinator.HasReport() {
				t.Fatalf("the report of epoch %d has left, but its freeze or the report is lost", sentReportEpoch)
			}
		}
	}
	if checkedEpoch != 3 || len(n.replies) != 1 || n.replies[0].Outcome.Status != payment.StatusFinal || len(n.replies[0].Attestations) == 0 {
		t.Fatalf("the last checked freeze is of epoch %d and the replies are %+v, expected 3 and one attested final payment", checkedEpoch, n.replies)
	}
}

func TestVoteBlocksItsRivalAfterARestart(t *testing.T) {
	n := startTestNetwork(t, 5, 1)
	n.fixRounds()
	low, high := n.createPayment(2, 1), n.createPayment(2, 2)
	if slices.Compare(low.ID[:], high.ID[:]) > 0 {
		low, high = high, low
	}
	n.runFor(300 * time.Millisecond)
	n.deliverToAll(3, 0, *high)
	n.waitUntil("a vote", func() bool { return listConfidences(n.replicas[0], high)[0] == snow.Voted })
	for index := range n.replicas {
		n.startValidator(index)
	}
	n.fixRounds()
	n.deliverToAll(3, 1, *low)
	n.submitPayment(0, high) // declined: the validator follows
	n.waitUntil("a voting validator", n.replicas[0].isReady)
	n.submitPayment(0, low)
	n.waitUntil("an outcome", func() bool { return len(n.replies) == 3 })
	if outcome := n.replies[2].Outcome; !n.replies[1].IsInterim || outcome.Status != payment.StatusRefused || outcome.Reason != payment.ReasonConflict {
		t.Fatalf("the rival with the lower ID has the outcome %+v, expected a conflict", outcome)
	}
}

// R7: a report has a vote from confidence 1 and a lock from the lock confidence.
func TestReportLevelsFollowTheConfidence(t *testing.T) {
	n := startTestNetwork(t, 5, 2)
	spend, machine := n.createPayment(1, 1), n.replicas[0]
	batch := n.deliverToAll(3, 0, *spend)
	levels := map[snow.Confidence]checkpoint.Level{}
	n.isLost = func(delivery) bool { // A decision can follow a round within one tick.
		levels[listConfidences(machine, spend)[0]] = machine.BuildReport(n.now).Lanes[0].Batches[batch.Height].Level
		return false
	}
	n.runFor(8 * testTiming.Tick)
	expected := map[snow.Confidence]checkpoint.Level{0: checkpoint.LevelNone, 1: checkpoint.LevelVote, 2: checkpoint.LevelLock, 3: checkpoint.LevelLock}
	if !maps.Equal(levels, expected) {
		t.Fatalf("levels by confidence are %v, expected %v", levels, expected)
	}
}

func TestFrozenEpochTakesNoBatchAndNoRise(t *testing.T) {
	n := startTestNetwork(t, 5, 2)
	early, late, machine := n.createPayment(1, 1), n.createPayment(2, 1), n.replicas[0]
	n.isLost = isKind(wire.KindStatus, checkpoint.KindReport)
	n.deliverToAll(3, 0, *early)
	n.waitUntil("a report", machine.coordinator.HasReport)
	report := machine.BuildReport(testStartTime)
	n.deliverToAll(3, 1, *late)
	machine.fastPath.AddVerifiedBatch(n.sealBatch(machine, 3, 1, *late)) // verified before the freeze
	n.isLost = isKind(checkpoint.KindReport)
	n.runFor(time.Second)
	if !reflect.DeepEqual(report, machine.BuildReport(testStartTime)) || !slices.Equal(listConfidences(machine, early), []snow.Confidence{snow.Voted}) {
		t.Fatalf("after the report, the confidences are %v and %v, expected one vote", listConfidences(machine, early), listConfidences(machine, late))
	}
}

func TestCertificateFreezesItsEpoch(t *testing.T) {
	s := newRestartScript(t, 5)
	s.deliverCheckpoints(scriptStartNumber + 1)
	if voter := s.machine.voter; !voter.IsFrozen(scriptStartNumber+1) || voter.IsFrozen(scriptStartNumber+2) {
		t.Fatalf("expected certificate %d to freeze its epoch and no later one", scriptStartNumber+1)
	}
}

// R11: epoch e judges expiry by the time of checkpoint e-2, also after a restart.
func TestEpochUsesTheTimeOfTwoCheckpointsBefore(t *testing.T) {
	n := startTestNetwork(t, 5, 2)
	times := [2]uint64{n.replicas[0].header.TimeMillis}
	n.waitForCheckpoint(0, 3)
	times[1] = n.replicas[0].header.TimeMillis
	for _, machine := range []*Replica{n.replicas[0], n.restoreReplica(0, n.disks[0])} {
		if actual := [2]uint64{machine.getClosingEpoch().GetRules().TimeMillis, machine.getOpenEpoch().GetRules().TimeMillis}; actual != times || times[0] == times[1] {
			t.Fatalf("epochs 4 and 5 have the times %v, expected %v", actual, times)
		}
	}
}

func TestBatchNeedsItsBatchersSignature(t *testing.T) {
	n := startTestNetwork(t, 5, 1)
	spend, machine := n.createPayment(1, 1), n.replicas[0]
	forger := keyringtest.PlainKeyring((machine.getOpenEpoch().GetBatchers()[0] + 1) % 5)
	n.deliverBatch(0, lane.Seal(n.genesis.NetworkID, forger, n.sealBatch(machine, 3, 0).Header, []lane.Payment{*spend}))
	if confidences := listConfidences(machine, spend); len(confidences) > 0 {
		t.Fatalf("a forged batch has the confidences %v, expected none", confidences)
	}
}

// A long epoch at peak load gives a bundle that the transport drops. Its requester must learn to use an image.
func TestOversizedBundleIsAnsweredAsPruned(t *testing.T) {
	n := startTestNetwork(t, 5, 1)
	n.disks[0].bundles[0] = make([]byte, transport.MaxPayloadBytes)
	var answer []byte
	n.isLost = func(next delivery) bool {
		if wire.Kind(next.payload[0]) == wire.KindBundle {
			answer = next.payload
		}
		return false
	}
	n.replicas[0].HandleMessage(n.now, 1, wire.NewMessage(wire.KindBundleRequest, 1))
	if n.runTick(); !slices.Equal(answer, wire.NewMessage(wire.KindBundle, 1, 1)) {
		t.Fatalf("the answer has %d bytes, expected one without a bundle", len(answer))
	}
}

func TestPrivateForkStaysOutOfTheReport(t *testing.T) {
	n := newTestNetwork(t, 128)
	machine, spend := n.startValidator(0), n.createPayment(1, 1)
	for range n.genesis.MaxEpochBatches {
		machine.fastPath.AddVerifiedBatch(n.sealBatch(machine, 1, 0, *spend))
	}
	expectedCount := checkpoint.ComputeBudget(n.getMembers()).UnsharedBatchCount
	if count := len(machine.BuildReport(n.now).Lanes[0].Batches); count != expectedCount || count >= n.genesis.MaxEpochBatches {
		t.Fatalf("the report covers %d batches that no sample member holds, expected %d", count, expectedCount)
	}
}

// The sample lifts a random half of every batch to a lock, as liars can in a faulty batcher's lane.
func TestReportOfContestedLaneKeepsItsLocksWithinTheBudget(t *testing.T) {
	n, random := newTestNetwork(t, 2000), rand.New(rand.NewPCG(1, 1))
	machine, lock := n.startValidator(0), snow.Confidence(n.genesis.Parameters.LockConfidence)
	section := snow.LaneStatus{Epoch: 1}
	for height := range 100 {
		payments, claim := make([]lane.Payment, n.genesis.MaxBatchPayments), snow.Claim{Confidence: lock - 1}
		for index := range payments {
			if payments[index].Sequence = uint64(height*len(payments) + index); random.IntN(2) == 0 {
				claim.Exceptions = append(claim.Exceptions, snow.Exception{Index: index, Confidence: snow.Preferred})
			}
		}
		batch := n.sealBatch(machine, 1, 0, payments...)
		machine.fastPath.AddVerifiedBatch(batch)
		section.ChainHash, section.Claims = snow.Salt{}.HashChain(batch.Hash), append(section.Claims, claim)
	}
	status := (&snow.Status{Lanes: []snow.LaneStatus{section}}).Encode()
	for _, member := range machine.leases.GetSample(1).Members {
		machine.HandleMessage(n.now, member, status)
	}
	for range 10 {
		machine.voter.Step()
	}
	report, lockedCount := machine.BuildReport(n.now), 0
	for height, claim := range machine.voter.GetClaims(1, 0) {
		if claim.Confidence >= lock {
			if lockedCount++; report.Lanes[0].Batches[height].Level != checkpoint.LevelLock {
				t.Fatalf("the report omits the locks of batch %d", height)
			}
		}
	}
	const overheadBytes = 128
	message := checkpoint.ReportMessage{Report: checkpoint.SignReport(n.getMembers(), keyringtest.PlainKeyring(0), 0, 1, report)}
	if size, limit := len(message.Encode()), checkpoint.ComputeBudget(n.getMembers()).LevelBytes+overheadBytes; size > limit || lockedCount == 0 {
		t.Fatalf("the report has %d bytes and %d locked batches, expected at most %d bytes and some locks", size, lockedCount, limit)
	}
}

// FuzzHandleMessage starts from one real message of each kind, and hands its input to a voting and to a
// following validator. Both expect every kind of answer from every peer, so that each decoder runs.
func FuzzHandleMessage(f *testing.F) {
	n := startTestNetwork(f, 5, 1)
	n.runFor(300 * time.Millisecond)
	disk, seeds := n.disks[0].copyAfterPowerLoss(), map[byte][]byte{}
	batch := n.sealBatch(n.replicas[0], 3, 0, *n.createPayment(3, 1))
	n.isLost = func(next delivery) bool {
		if len(next.payload) > len(seeds[next.payload[0]]) {
			seeds[next.payload[0]] = next.payload
		}
		return false
	}
	n.startValidator(4)
	n.submitPayment(0, n.createPayment(1, 1))
	n.waitForCheckpoint(0, 2)
	for _, kind := range slices.Sorted(maps.Keys(seeds)) {
		f.Add(seeds[kind])
	}
	f.Add(append(wire.NewMessage(wire.KindBatch), batch.Encoded...))
	f.Add(wire.NewMessage(wire.KindBatchRequest, 3, 0, 0, 8))
	f.Add(wire.NewMessage(wire.KindCertificateRequest, 0))
	f.Add(append(wire.NewMessage(wire.KindCertificate), n.disks[0].certificate...))
	f.Add(wire.NewMessage(wire.KindBundleRequest, 1))
	f.Add(wire.NewMessage(wire.KindBundleNotice, 2, 1000))
	f.Add(append(wire.NewMessage(wire.KindBundle, 2, 2), n.disks[0].bundles[1]...))
	for kind := checkpoint.KindReport; kind <= checkpoint.KindEligible; kind++ {
		f.Add(wire.NewMessage(kind, 2, 0, 1))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		for _, isVoting := range []bool{false, true} {
			alone := &testNetwork{t: t, genesis: n.genesis, now: n.now, replicas: make([]*Replica, 5), disks: []*testDisk{disk}}
			// The seed gives it the nonce of the recorded replies.
			machine := alone.startValidator(0, func(config *Config) { config.Seed = n.replicas[4].config.Seed })
			if isVoting {
				alone.takeStalledPath(0)
				alone.submitPayment(0, alone.createPayment(1, 1))
			}
			for peer := protocol.ValidatorIndex(1); peer < 5; peer++ {
				machine.HandleMessage(alone.now, peer, message)
				alone.runTick()
			}
		}
	})
}

func TestTwoRivalsInOneChainEndItsLaneInAnyOrderOfArrival(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2}, {2, 1, 0}, {0, 2, 1}} {
		n := newTestNetwork(t, 5)
		machine := n.startValidator(0)
		header, batches := lane.Header{Epoch: 2}, make([]*lane.Batch, 3)
		for height := range batches {
			spend := lane.Payment{ID: payment.ID{byte(height)}}
			spend.Sequence = uint64(height / 2)
			batches[height] = lane.Seal(n.genesis.NetworkID, keyringtest.PlainKeyring(0), header, []lane.Payment{spend})
			header.Height, header.PreviousHash = height+1, batches[height].Hash
		}
		machine.fastPath.AddVerifiedBatch(n.sealBatch(machine, 2, 1, batches[1].Payments...))
		for _, height := range order {
			machine.fastPath.AddVerifiedBatch(batches[height])
		}
		epoch := machine.fastPath.FindEpoch(2)
		if length, claimCount := len(epoch.GetBatches(0)), len(machine.voter.GetClaims(2, 0)); length != 2 || claimCount != 2 || epoch.AcceptsHeight(0, 2) {
			t.Errorf("order %v: the chain has %d batches and %d claims, expected it to end after 2", order, length, claimCount)
		}
		if machine.voter.HoldsRivals(2, 1) {
			t.Errorf("order %v: lane 1 counts as faulty, although its rival is in another chain", order)
		}
	}
}
