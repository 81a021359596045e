package snow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
)

// isCoveredBy reports whether status, as the only one from each member, covers the time at which it was sent.
func (f *fixture) isCoveredBy(status *Status) bool {
	const sentAt = time.Second
	for _, member := range f.sample.Members {
		f.CountStatus(member, status.Encode())
	}
	return f.UpdateCoverage(func(protocol.ValidatorIndex) time.Duration { return sentAt }) == sentAt
}

// A reader counts a status although it has lost the RepeatTicks before it.
func TestStatusesWithoutCapacityForADecisionStillShowItsLock(t *testing.T) {
	sender := newFixture(t)
	sender.addLosingBatch(0, 2)
	batch, loser := sender.epochs[1].batches[0].Batch, Exception{Index: 1, Confidence: None}
	sender.deliverAnswers(10, batch, testBeta-2, loser)
	sender.BuildStatus(StatusHeader{}, 0)
	sender.deliverAnswers(10, batch, testBeta-1, loser)
	for age := range RepeatTicks + 1 {
		require.False(t, newFixture(t).isCoveredBy(sender.BuildStatus(StatusHeader{}, 0)), "%d rounds after the decision", age)
		sender.Step()
	}
	for range 2 * refreshBackoff {
		require.False(t, newFixture(t).isCoveredBy(sender.BuildStatus(StatusHeader{IsRefresh: true}, 0)))
	}
}

func TestLockOnOneEntryOfAnUnlockedBatchIsNotCovered(t *testing.T) {
	sender := newFixture(t)
	batch := sender.addBatch(openEpoch, 0, createPayment(1, 0), createPayment(2, 0))
	sender.addBatch(openEpoch, 1, createPayment(1, 1))
	sender.deliverAnswers(testParameters.Alpha, batch, Preferred, Exception{Index: 0, Confidence: testBeta - 1})
	sender.expectConfidence(batch, 0, testBeta)
	sender.expectConfidence(batch, 1, Voted)
	require.False(t, newFixture(t).isCoveredBy(sender.BuildStatus(StatusHeader{IsRefresh: true}, 900)))
}

// The statuses left before the certificate existed, and the reader lacks its bundle.
func TestLockInACertifiedEpochIsNotCovered(t *testing.T) {
	sender, reader := newFixture(t), newFixture(t)
	sender.deliverAnswers(10, sender.addBatch(closingEpoch, 0, createPayment(1, 0)), testBeta-1)
	reader.MarkCertified(closingEpoch)
	require.False(t, reader.isCoveredBy(sender.BuildStatus(StatusHeader{IsRefresh: true}, 900)))
}

// An empty batch counts as decided at once, so a faulty batcher can give one to any members.
func TestMissingEmptyBatchStopsNoCoverage(t *testing.T) {
	sender := newFixture(t)
	sender.addBatch(openEpoch, 0, createPayment(1, 0))
	sender.addBatch(openEpoch, 0)
	sender.Step()
	require.True(t, newFixture(t).isCoveredBy(sender.BuildStatus(StatusHeader{IsRefresh: true}, 900)))
}
