package fastpath

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/broadcast"
)

func TestExcessOfSlowRoundsSharesDatagramsAndWaitsOneRoundAtMost(t *testing.T) {
	const roundCount, paymentBytes = 100, 64
	f := newFixture(t)
	f.config.MaxMessageBytes, f.lanes.paymentBytes = 1440, paymentBytes
	f.sampleRoute = broadcast.NewSampleRoute(broadcast.SampleConfig{ValidatorCount: 2000, SampleSize: 196, LaneCount: 8})
	fittingCount := f.sampleRoute.CountPayloadBytes(f.config.MaxMessageBytes-frameBytes-statusMarginBytes) / paymentBytes
	queuedCount, oversizedCount := 0, 0
	for range roundCount {
		availableCount := queuedCount + fittingCount*13/10
		packedCount := f.fitBatch(availableCount)
		require.GreaterOrEqual(t, packedCount, queuedCount, "a payment waits for a second round")
		if queuedCount = availableCount - packedCount; packedCount > fittingCount {
			oversizedCount++
		}
	}
	require.LessOrEqual(t, oversizedCount, roundCount*3/10, "second datagrams for an excess of 3/10")
}
