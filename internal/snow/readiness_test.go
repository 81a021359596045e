package snow

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

func TestStepIsReadyOnceAllRisingBatchesCanRiseAgain(t *testing.T) {
	f := newFixture(t)
	expectReady := func(expected bool, state string) {
		t.Helper()
		if actual := f.IsStepReady(); actual != expected {
			t.Fatalf("IsStepReady() = %v with %s; expected %v", actual, state, expected)
		}
	}
	var batches []*lane.Batch
	for laneIndex := range 3 {
		batches = append(batches, f.addBatch(2, laneIndex, createPayment(byte(laneIndex), 0)))
	}
	expectReady(true, "only new batches")
	for _, batch := range batches {
		f.countAnswers(testParameters.Alpha, batch, Preferred)
	}
	f.Step()
	expectReady(false, "no answer to the last step")
	f.countAnswers(testParameters.Alpha, batches[0], Voted)
	f.countAnswers(testParameters.Alpha-1, batches[1], Voted)
	expectReady(false, "1 of 3 batches ready")
	f.countAnswers(testParameters.Alpha, batches[1], Voted)
	expectReady(false, "2 of 3 batches ready")
	f.countAnswers(testParameters.SampleSize, batches[0], Voted)
	f.countAnswers(testParameters.SampleSize, batches[1], Voted)
	expectReady(true, "every answer, and a batch that they do not raise")
	f.Step()
	f.Step()
	expectReady(true, "batches that the last step did not raise")
}

// The voter under test skips counts while too few statuses have arrived. The expected result is from a count after each one.
func TestStepIsReadyAtTheSameStatusAsWithAFullCount(t *testing.T) {
	readyCount := 0
	for seed := range uint64(100) {
		actual, expected, random := newFixture(t), newFixture(t), rand.New(rand.NewPCG(seed, 3))
		batches := []*lane.Batch{actual.createBatch(openEpoch, 0, createPayment(1, 1))}
		actual.AddBatch(batches[0])
		expected.AddBatch(batches[0])
		for range 200 {
			// The chain hash is of a batch that the voters lack, so the votes count only when that batch arrives.
			if random.IntN(20) == 0 {
				batches = append(batches, actual.createBatch(openEpoch, 0, createPayment(byte(len(batches)+1), 1)))
			}
			held, addsBatch, isTick := len(actual.epochs[1].batches), random.IntN(15) == 0, random.IntN(25) == 0
			member, confidence := actual.sample.Members[random.IntN(len(actual.sample.Members))], Confidence(random.IntN(testBeta))
			tip := batches[len(batches)-1]
			status := Status{Lanes: []LaneStatus{{Epoch: openEpoch, ChainHash: Salt{}.HashChain(tip.Hash), Claims: slices.Repeat([]Claim{{Confidence: confidence}}, len(batches))}}}
			for _, f := range []*fixture{actual, expected} {
				if addsBatch && held < len(batches) {
					f.countInbox()
					f.AddBatch(batches[held])
				} else if f.CountStatus(member, status.Encode()); isTick {
					f.Step()
				}
			}
			expected.inbox.resetBounds()
			if isReady := actual.IsStepReady(); isReady != expected.IsStepReady() {
				t.Fatalf("seed %d: IsStepReady() = %t with the missing counts %v", seed, isReady, expected.listMissingCounts(Voted))
			} else if isReady && len(expected.listMissingCounts(Voted)) > 0 {
				readyCount++
			}
		}
	}
	if readyCount == 0 {
		t.Fatal("no step with a rising batch was ready")
	}
}

// raiseToLastRound leaves batches one round short of beta, by one Step.
func (f *fixture) raiseToLastRound(batches ...*lane.Batch) {
	for _, batch := range batches {
		f.countAnswers(testParameters.Alpha, batch, testBeta-2)
	}
	f.Step()
}

func TestDecisionIsReadyOnceTheLastRoundHasItsAnswers(t *testing.T) {
	f := newFixture(t)
	first, second := f.addBatch(openEpoch, 0, createPayment(1, 0)), f.addBatch(openEpoch, 1, createPayment(2, 0))
	f.countAnswers(testParameters.Alpha, first, Preferred)
	require.False(t, f.IsDecisionReady(), "no batch is in its last round")
	f.raiseToLastRound(first, second)
	f.countAnswers(testParameters.Alpha, first, testBeta-1)
	for count := range testParameters.Alpha {
		require.False(t, f.IsDecisionReady(), "the second batch has %d answers", count)
		f.CountStatus(f.sample.Members[count], f.encodeStatus(second, Claim{Confidence: testBeta - 1}))
	}
	require.True(t, f.IsDecisionReady())
}

// R2 and R3: only a batch with alpha answers in its last round changes, and of that no entry with a rival or with fewer answers.
func TestDecideBatchesRaisesOnlyWhatIsDecided(t *testing.T) {
	f := newFixture(t)
	decided := f.addBatch(openEpoch, 0, createPayment(1, 0), createPayment(2, 0), createPayment(3, 0))
	short := f.addBatch(openEpoch, 1, createPayment(4, 0))
	f.raiseToLastRound(decided, short)
	young := f.addBatch(openEpoch, 2, createPayment(5, 0), createPayment(3, 1))
	f.countAnswers(testParameters.Alpha-1, decided, testBeta-1)
	lastMember := f.sample.Members[testParameters.Alpha-1]
	f.CountStatus(lastMember, f.encodeStatus(decided, Claim{Confidence: testBeta - 1, Exceptions: []Exception{{Index: 1, Confidence: testBeta - 2}}}))
	f.countAnswers(testParameters.Alpha-1, short, testBeta-1)
	f.countAnswers(testParameters.Alpha, young, Voted)
	f.DecideBatches()
	require.Equal(t, []payment.ID{decided.Payments[0].ID}, f.decided)
	f.expectConfidence(short, 0, testBeta-1)
	f.expectConfidence(young, 0, Preferred)
	f.Step()
	require.Equal(t, []payment.ID{decided.Payments[0].ID, decided.Payments[2].ID}, f.decided)
}

func TestDecideBatchesIncludesAnEntryThatOneMemberExcepts(t *testing.T) {
	f := newFixture(t)
	batch := f.addBatch(openEpoch, 0, createPayment(1, 0), createPayment(2, 0))
	f.CountStatus(f.sample.Members[testParameters.Alpha], f.encodeStatus(batch, Claim{Confidence: Voted, Exceptions: []Exception{{Index: 1, Confidence: None}}}))
	f.raiseToLastRound(batch)
	f.countAnswers(testParameters.Alpha, batch, testBeta-1)
	f.DecideBatches()
	require.Len(t, f.decided, 2)
}

// R7
func TestDecideBatchesAdoptsNothingAfterTheCertificate(t *testing.T) {
	f := newFixture(t)
	batch := f.addBatch(closingEpoch, 0, createPayment(1, 0))
	f.raiseToLastRound(batch)
	f.countAnswers(testParameters.SampleSize, batch, testBeta)
	f.countInbox()
	f.MarkCertified(closingEpoch)
	f.DecideBatches()
	require.Empty(t, f.decided)
}

func TestDecideBatchesChangesNoStatus(t *testing.T) {
	var statuses [2][][]LaneStatus
	for variant, decidesEarly := range []bool{false, true} {
		f := newFixture(t)
		batch := f.addBatch(openEpoch, 0, createPayment(1, 0))
		f.raiseToLastRound(batch)
		if f.countAnswers(testParameters.Alpha, batch, testBeta-1); decidesEarly {
			f.DecideBatches()
		}
		for range 2 * RepeatTicks {
			f.Step()
			statuses[variant] = append(statuses[variant], f.BuildStatus(StatusHeader{}, 900).Lanes)
		}
		require.Len(t, f.decided, 1)
	}
	require.Equal(t, statuses[0], statuses[1])
}

func TestStepWithoutDecisionsLeavesOnlyTheLastRoundToDecideBatches(t *testing.T) {
	f := newFixture(t)
	last := f.addBatch(openEpoch, 0, createPayment(1, 0))
	f.raiseToLastRound(last)
	young := f.addBatch(openEpoch, 1, createPayment(2, 0))
	f.countAnswers(testParameters.Alpha, last, testBeta-1)
	f.countAnswers(testParameters.Alpha, young, Preferred)
	f.StepWithoutDecisions()
	require.Empty(t, f.decided)
	f.expectConfidence(young, 0, Voted)
	f.DecideBatches()
	require.Equal(t, []payment.ID{last.Payments[0].ID}, f.decided)
}
