package snow

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVoteIsSplitFromTheDecisionOfItsBatchUntilALock(t *testing.T) {
	f := newFixture(t)
	low := f.addBatch(closingEpoch, 0, createPayment(1, 1), createPayment(2, 1))
	f.addBatch(openEpoch, 1, createPayment(1, 2))
	f.Step()
	require.False(t, f.GetProgress().HasSplitVote)
	require.False(t, f.GetProgress().IsClosingDecided)

	f.deliverAnswers(10, low, testBeta, Exception{Index: 0, Confidence: Preferred})
	f.expectConfidence(low, 0, Voted)
	progress := f.GetProgress()
	require.True(t, progress.HasSplitVote)
	require.True(t, progress.IsClosingDecided)
	require.False(t, progress.IsClosingSettled)

	f.deliverAnswers(10, low, testBeta, Exception{Index: 0, Confidence: Voted})
	f.expectConfidence(low, 0, Confidence(testParameters.LockConfidence))
	require.False(t, f.GetProgress().HasSplitVote)
}
