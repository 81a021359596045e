package snow

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
)

// majorityCount is the least number of members over uncontestedPercent of the test sample. It is below alpha.
const majorityCount = 6

func TestFirstVoteWithoutARivalNeedsAMajority(t *testing.T) {
	f := newFixture(t)
	batch := f.addBatch(openEpoch, 0, createPayment(1, 1))
	f.deliverAnswers(majorityCount-1, batch, Preferred)
	f.expectConfidence(batch, 0, Preferred)
	f.deliverAnswers(majorityCount, batch, Preferred)
	f.expectConfidence(batch, 0, Voted)
	f.deliverAnswers(majorityCount, batch, Voted)
	f.expectConfidence(batch, 0, Voted)
}

// countReceipts makes the first memberCount members announce that they have received batch.
func (f *fixture) countReceipts(memberCount int, batch *lane.Batch) {
	status := Status{Received: []ReceivedChain{{Epoch: batch.Epoch, Lane: batch.Lane, Length: batch.Height + 1}}}
	for _, member := range f.sample.Members[:memberCount] {
		f.CountStatus(member, status.Encode())
	}
}

func TestReceivedBatchCountsTowardTheFirstVoteOnly(t *testing.T) {
	for memberCount, expected := range map[int]Confidence{majorityCount - 1: Preferred, majorityCount: Voted, testParameters.SampleSize: Voted} {
		f := newFixture(t)
		batch := f.addBatch(openEpoch, 0, createPayment(1, 1))
		f.countReceipts(memberCount, batch)
		f.deliverAnswers(2, batch, Preferred)
		f.Step()
		f.expectConfidence(batch, 0, expected)
	}
}

func TestReceivedBatchGivesNoVoteWhileARivalIsKnownOrPossible(t *testing.T) {
	for _, isRivalKnown := range []bool{false, true} {
		f := newFixture(t)
		batch, rival := f.addBatch(openEpoch, 0, createPayment(1, 0)), f.createBatch(openEpoch, 1, createPayment(1, 1))
		if f.countReceipts(3, rival); isRivalKnown {
			f.AddBatch(rival)
		}
		f.countReceipts(testParameters.SampleSize, batch)
		f.Step()
		f.expectConfidence(batch, 0, Preferred)
	}
}

func TestFirstVoteWithACompleteSampleNeedsAlpha(t *testing.T) {
	f, complete := newFixture(t), testParameters
	complete.ValidatorCount, f.config.Parameters = complete.SampleSize, &complete
	batch := f.addBatch(openEpoch, 0, createPayment(1, 1))
	f.deliverAnswers(complete.Alpha-1, batch, Preferred)
	f.expectConfidence(batch, 0, Preferred)
	f.deliverAnswers(complete.Alpha, batch, Preferred)
	f.expectConfidence(batch, 0, Voted)
}

func TestFirstVoteNeedsAlphaWhileMembersHoldAnUnknownBatch(t *testing.T) {
	f := newFixture(t)
	batch, unknown := f.addBatch(openEpoch, 0, createPayment(1, 1)), f.createBatch(openEpoch, 1, createPayment(1, 0))
	f.countAnswers(3, unknown, Preferred)
	f.deliverAnswers(testParameters.Alpha-1, batch, Preferred)
	f.expectConfidence(batch, 0, Preferred)
	f.deliverAnswers(testParameters.Alpha, batch, Preferred)
	f.expectConfidence(batch, 0, Voted)
}

func TestFirstVoteForAContestedEntryNeedsAlpha(t *testing.T) {
	f := newFixture(t)
	batch := f.addBatch(openEpoch, 0, createPayment(1, 0), createPayment(2, 0))
	f.addBatch(openEpoch, 1, createPayment(1, 1))
	f.deliverAnswers(testParameters.Alpha-1, batch, Preferred)
	f.expectConfidence(batch, 0, Preferred)
	f.expectConfidence(batch, 1, Voted)
}

func TestOvertakenBatchImpairsItsLane(t *testing.T) {
	f := newFixture(t)
	f.addBatch(openEpoch, 1, createPayment(1, 0))
	f.Step()
	later := f.addBatch(openEpoch, 0, createPayment(2, 0))
	for confidence := range Confidence(overtakenLead) {
		require.Empty(t, f.ListImpairedLanes(), "with a lead of %d", confidence)
		f.deliverAnswers(testParameters.Alpha, later, confidence)
	}
	require.Equal(t, []int{1}, f.ListImpairedLanes())
}

func TestEntryThatOthersCanHaveVotedForIsPreferredToALowerRival(t *testing.T) {
	for holderCount, expected := range map[int]Confidence{3: Preferred, 4: None} {
		f := newFixture(t)
		first, rival := f.addBatch(openEpoch, 0, createPayment(1, 1)), f.createBatch(openEpoch, 1, createPayment(1, 0))
		f.countAnswers(majorityCount-1, first, Preferred)
		f.countAnswers(holderCount, rival, Preferred)
		f.countInbox()
		f.AddBatch(rival)
		f.Step()
		f.expectConfidence(first, 0, expected)
	}
}

// A faulty batcher can pack one payment any number of times.
func BenchmarkPreferenceAmongRepeatedEntries(b *testing.B) {
	const entryCount = 4096
	f := newFixture(b)
	first := f.addBatch(openEpoch, 0, slices.Repeat([]lane.Payment{createPayment(1, 1)}, entryCount)...)
	f.addBatch(openEpoch, 1, slices.Repeat([]lane.Payment{createPayment(1, 0)}, entryCount)...)
	f.deliverAnswers(majorityCount-1, first, Preferred)
	for b.Loop() {
		require.Equal(b, first.Payments[0].ID, f.choosePreference(f.conflicts[0]).ID)
	}
}
