package snow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
)

func TestEntryLagsOnlyBehindTheMedianLane(t *testing.T) {
	f := newFixture(t)
	var batches []*lane.Batch
	for laneIndex := range f.config.LaneCount {
		batches = append(batches, f.addBatch(openEpoch, laneIndex, createPayment(byte(laneIndex), 0)))
	}
	isLagging := func() bool { return f.IsLagging(f.ListEntries(nil, &batches[0].Payments[0])[0], 0) }
	for range 10 * overtakenLead {
		f.Step()
	}
	for _, batch := range batches[1:] {
		require.False(t, isLagging(), "before the decision in lane %d", batch.Lane)
		f.addBatch(openEpoch, batch.Lane, createPayment(byte(10+batch.Lane), 0))
		for confidence := range Confidence(testBeta) {
			f.deliverAnswers(testParameters.Alpha, batch, confidence)
		}
	}
	require.True(t, isLagging())
}
