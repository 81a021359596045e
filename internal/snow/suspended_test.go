package snow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// addSuspendedBatch adds a batch whose one entry resumes once *isAccepted is set, or the sample accepts it.
func (f *fixture) addSuspendedBatch(epoch uint64, spend lane.Payment) (batch *lane.Batch, isAccepted *bool) {
	isAccepted = new(bool)
	f.config.ListOpposed = func(*lane.Batch) (opposed, suspended []int) { return nil, []int{0} }
	f.config.ResumeEntry = func(_ uint64, _ *lane.Payment, isAcceptedBySample bool) bool {
		return *isAccepted || isAcceptedBySample
	}
	batch = f.addBatch(epoch, 0, spend)
	f.config.ListOpposed = nil
	return batch, isAccepted
}

func TestSuspendedEntryGetsNoVoteUntilItResumes(t *testing.T) {
	f := newFixture(t)
	frozen, _ := f.addSuspendedBatch(closingEpoch, createPayment(1, 1))
	f.Freeze()
	f.expectConfidence(frozen, 0, None)
	batch, isAccepted := f.addSuspendedBatch(openEpoch, createPayment(2, 1))
	f.deliverAnswers(testParameters.AdoptThreshold-1, batch, testBeta)
	f.expectConfidence(batch, 0, None)
	*isAccepted = true
	f.Step()
	f.expectConfidence(batch, 0, Preferred)
	f.deliverAnswers(testParameters.Alpha, frozen, Preferred)
	require.Less(t, f.getConfidence(frozen, 0), Voted)
}

func TestSuspendedEntryIsAdoptedUntilItsTimeout(t *testing.T) {
	for stepCount, expected := range map[int]Confidence{maxSuspendedTicks - 1: testBeta, maxSuspendedTicks: None} {
		f := newFixture(t)
		batch, _ := f.addSuspendedBatch(openEpoch, createPayment(1, 1))
		for range stepCount {
			f.Step()
		}
		f.deliverAnswers(testParameters.AdoptThreshold, batch, testBeta)
		f.expectConfidence(batch, 0, expected)
	}
}

// R2 and R15
func TestResumedEntryGetsNoVoteAgainstARival(t *testing.T) {
	rival := createPayment(1, 2)
	for name, supportRival := range map[string]func(*fixture){
		"a vote":              func(f *fixture) { f.deliverAnswers(testParameters.Alpha, f.addBatch(openEpoch, 1, rival), Preferred) },
		"a provisional entry": func(f *fixture) { f.CloseRivals(&protocol.Actions{}, []*lane.Payment{&rival}) },
	} {
		for _, isRivalFirst := range []bool{false, true} {
			f := newFixture(t)
			if isRivalFirst {
				supportRival(f)
			}
			batch, _ := f.addSuspendedBatch(openEpoch, createPayment(1, 1))
			if !isRivalFirst {
				supportRival(f)
			}
			f.deliverAnswers(testParameters.SampleSize, batch, Voted)
			require.Equal(t, None, f.getConfidence(batch, 0), "%s, rival first: %v", name, isRivalFirst)
		}
	}
}

func TestResumedEntryHoldsItsVoteAgainstALaterRival(t *testing.T) {
	f := newFixture(t)
	batch, _ := f.addSuspendedBatch(openEpoch, createPayment(1, 2))
	f.addBatch(openEpoch, 2, createPayment(2, 1))
	f.deliverAnswers(testParameters.Alpha, batch, Preferred)
	f.expectConfidence(batch, 0, Voted)
	rival := f.addBatch(openEpoch, 1, createPayment(1, 1))
	f.deliverAnswers(testParameters.SampleSize, rival, Voted)
	f.expectConfidence(rival, 0, None)
}

func TestRangedRivalOfTheLowestLaneIsPreferred(t *testing.T) {
	f, lowID, highID := newFixture(t), createPayment(1, 1), createPayment(1, 2)
	lowID.Kind, highID.Kind = payment.KindTransfer, payment.KindTransfer
	f.addBatch(openEpoch, 1, lowID)
	batch := f.addBatch(openEpoch, 0, highID)
	f.Step()
	f.expectConfidence(batch, 0, Preferred)
}

func TestOpposedEntryHasNoClaimAndIsNoRival(t *testing.T) {
	f := newFixture(t)
	target := f.addBatch(openEpoch, 1, createPayment(1, 2))
	f.config.ListOpposed = func(*lane.Batch) (opposed, suspended []int) { return []int{0}, nil }
	batch := f.addBatch(openEpoch, 0, createPayment(1, 1))
	f.deliverAnswers(testParameters.SampleSize, batch, Voted)
	f.expectConfidence(batch, 0, None)
	require.Len(t, f.ListEntries(nil, &target.Payments[0]), 1)
}
