package snow

import (
	"slices"
	"testing"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

func TestEachRoundAfterTheVoteNeedsAlphaMembersThatKeptUp(t *testing.T) {
	f := newFixture(t)
	batch := f.addBatch(openEpoch, 0, createPayment(1, 1))
	f.deliverAnswers(testParameters.Alpha, batch, Preferred)
	for confidence := Voted; confidence < testBeta; confidence++ {
		f.deliverAnswers(testParameters.Alpha-1, batch, confidence)
		f.expectConfidence(batch, 0, confidence)
		f.deliverAnswers(testParameters.Alpha, batch, confidence)
		f.Step()
		f.expectConfidence(batch, 0, confidence+1)
	}
	if len(f.decided) != 1 {
		t.Fatalf("%d decisions, expected 1", len(f.decided))
	}
}

func TestValidatorsOutsideTheSampleAreNotCounted(t *testing.T) {
	f := newFixture(t)
	batch := f.addBatch(openEpoch, 0, createPayment(1, 1))
	for validator := range protocol.ValidatorIndex(testParameters.ValidatorCount) {
		if !slices.Contains(f.sample.Members, validator) {
			f.CountStatus(validator, f.encodeStatus(batch, Claim{Confidence: testBeta}))
		}
	}
	f.Step()
	f.expectConfidence(batch, 0, Preferred)
}

func TestAnswersAboutAnotherChainAreNotCounted(t *testing.T) {
	f := newFixture(t)
	batch := f.addBatch(openEpoch, 0, createPayment(1, 1))
	fork := &lane.Batch{Sealed: &lane.Sealed{SignedHeader: batch.SignedHeader, Hash: batch.Hash}}
	fork.Hash[len(fork.Hash)-1] ^= 1
	f.deliverAnswers(10, fork, testBeta)
	f.expectConfidence(batch, 0, Preferred)
	if gaps := f.ListGaps(); len(gaps) != 1 || gaps[0].Height != 0 {
		t.Fatalf("gaps = %+v, expected a pull of the other chain's batch", gaps)
	}
}

func TestVoteBlocksRivalsUntilItsEpochIsApplied(t *testing.T) {
	f := newFixture(t)
	voted := f.addBatch(closingEpoch, 0, createPayment(1, 2))
	f.deliverAnswers(10, voted, Preferred)
	sameEpoch, nextEpoch := f.addBatch(closingEpoch, 1, createPayment(1, 1)), f.addBatch(openEpoch, 1, createPayment(1, 1), createPayment(2, 1))
	f.deliverAnswers(10, sameEpoch, Voted)
	f.deliverAnswers(10, nextEpoch, Voted)
	f.expectConfidence(sameEpoch, 0, None)
	f.expectConfidence(nextEpoch, 0, None)
	f.expectConfidence(nextEpoch, 1, 2)
	f.Freeze()
	f.expectConfidence(sameEpoch, 0, None)
	f.Advance()
	f.Step()
	f.expectConfidence(nextEpoch, 0, 2)
}

func TestVoteInALaterEpochSurvivesACheckpoint(t *testing.T) {
	f := newFixture(t)
	f.deliverAnswers(10, f.addBatch(closingEpoch, 0, createPayment(1, 2)), Preferred)
	f.deliverAnswers(10, f.addBatch(openEpoch, 0, createPayment(1, 2)), Preferred)
	f.Advance()
	rival := f.addBatch(openEpoch+1, 0, createPayment(1, 1))
	f.deliverAnswers(10, rival, Voted)
	f.expectConfidence(rival, 0, None)
}

func TestNoNewVoteOnASpentCoin(t *testing.T) {
	f := newFixture(t)
	spend := createPayment(1, 1)
	before := f.addBatch(openEpoch, 0, spend)
	f.spent[spend.GetCoin()] = true
	f.Advance()
	after := f.addBatch(openEpoch+1, 0, spend)
	for _, batch := range []*lane.Batch{before, after} {
		f.deliverAnswers(10, batch, Voted)
		f.Freeze()
		f.expectConfidence(batch, 0, None)
	}
}

func TestAdoptionNeedsItsThresholdAndKeepsTheVote(t *testing.T) {
	f := newFixture(t)
	voted := f.addBatch(openEpoch, 0, createPayment(1, 1))
	f.deliverAnswers(10, voted, Preferred)
	adopted := f.addBatch(closingEpoch, 0, createPayment(1, 2))
	f.deliverAnswers(testParameters.AdoptThreshold-1, adopted, testBeta)
	f.expectConfidence(adopted, 0, None)
	f.deliverAnswers(testParameters.AdoptThreshold, adopted, testBeta)
	f.expectConfidence(adopted, 0, testBeta)
	retried := f.addBatch(openEpoch, 1, createPayment(1, 2))
	f.deliverAnswers(10, retried, Voted)
	f.deliverAnswers(10, voted, Voted)
	f.expectConfidence(retried, 0, None)
	f.expectConfidence(voted, 0, Voted)
}

func TestFreezeCastsPreferencesAndLeavesOnlyAdoption(t *testing.T) {
	f := newFixture(t)
	low, high := f.addBatch(closingEpoch, 0, createPayment(1, 1), createPayment(2, 1)), f.addBatch(closingEpoch, 1, createPayment(1, 2))
	late := f.addBatch(closingEpoch, 2, createPayment(3, 1))
	f.Freeze()
	f.deliverAnswers(10, low, testBeta-1)
	f.expectConfidence(low, 0, Voted)
	f.expectConfidence(low, 1, Voted)
	f.expectConfidence(high, 0, None)
	f.deliverAnswers(10, low, testBeta)
	f.expectConfidence(low, 1, testBeta)
	for _, member := range f.sample.Members {
		f.CountStatus(member, f.encodeStatus(late, Claim{Confidence: testBeta}))
	}
	f.MarkCertified(closingEpoch)
	f.Step()
	f.expectConfidence(late, 0, Voted)
}

func TestPreferenceFollowsVotesThenTheLowestID(t *testing.T) {
	f := newFixture(t)
	high, low := f.addBatch(openEpoch, 0, createPayment(1, 2)), f.addBatch(openEpoch, 1, createPayment(1, 1))
	f.countAnswers(4, low, Preferred)
	f.deliverAnswers(6, high, Preferred)
	f.expectConfidence(low, 0, Preferred)
	f.expectConfidence(high, 0, None)
	f.deliverAnswers(4, high, Voted)
	f.expectConfidence(low, 0, None)
	f.expectConfidence(high, 0, Preferred)
}

func TestRestoredLogHoldsTheSameVotes(t *testing.T) {
	f := newFixture(t)
	voted := f.addBatch(openEpoch, 0, createPayment(1, 2))
	f.deliverAnswers(10, voted, Preferred)
	rival := f.addBatch(openEpoch, 1, createPayment(1, 1), createPayment(2, 1))
	f.deliverAnswers(10, rival, testBeta-1)
	var actions protocol.Actions
	f.LogChanges(&actions)
	claims := map[BatchKey]Claim{}
	for _, record := range actions.Records {
		if err := ReadRecord(record, claims); err != nil {
			t.Fatal(err)
		}
	}
	restored := newFixture(t)
	for _, batch := range []*lane.Batch{rival, voted} {
		restored.RestoreBatch(batch, claims[BatchKey{Epoch: batch.Epoch, Lane: batch.Lane}])
	}
	restored.deliverAnswers(10, rival, testBeta-1)
	restored.expectConfidence(voted, 0, Voted)
	restored.expectConfidence(rival, 0, None)
	if !slices.Equal(restored.decided, []payment.ID{rival.Payments[1].ID}) {
		t.Fatalf("restored decisions %x, expected only the entry without a rival", restored.decided)
	}
}

func TestVotingAtFirstSightSkipsOnlyEntriesWithoutARival(t *testing.T) {
	f := newFixture(t)
	f.config.Preference.VotesAtFirstSight = true
	low, high := f.addBatch(openEpoch, 0, createPayment(1, 1), createPayment(2, 1)), f.addBatch(openEpoch, 1, createPayment(1, 2))
	f.Step()
	f.expectConfidence(low, 0, Preferred)
	f.expectConfidence(low, 1, Voted)
	f.expectConfidence(high, 0, None)
}

func TestOvertakenBatchDoesNotResetTheIdleTime(t *testing.T) {
	for _, leadTicks := range []int{overtakenTicks - 1, overtakenTicks} {
		f := newFixture(t)
		slow := f.addBatch(closingEpoch, 0, createPayment(1, 1))
		for range leadTicks {
			f.Step()
		}
		f.deliverAnswers(10, f.addBatch(openEpoch, 1, createPayment(2, 1)), testBeta)
		f.deliverAnswers(10, slow, Preferred)
		f.expectConfidence(slow, 0, Voted)
		if idleTicks := f.GetProgress().ClosingIdleTicks; (idleTicks == 0) != (leadTicks < overtakenTicks) {
			t.Errorf("ClosingIdleTicks is %d after the decision of a batch that arrived %d ticks later", idleTicks, leadTicks)
		}
	}
}
