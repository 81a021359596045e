package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/snow"
)

// A faulty gateway sends the two rivals of each coin to two lanes at once, so each becomes an exception in every status.
func TestGatewayCannotKeepPuttingRivalsIntoAnHonestLane(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB20", "contested entries from one gateway") {
		return
	}
	const coinCount = 100
	f, packedCount := newBatcherFixture(t), 0
	for sequence := range uint64(coinCount) {
		spend := f.createPayment(1, setSequence(sequence))
		f.forwardPayments(1, spend)
		f.now = f.now.Add(testTick)
		target := Target{Epoch: f.state.GetHeader().Number + openEpoch, Rules: lane.Rules{MaxBatchPayments: 100}}
		f.batcher.Pack(f.now, target, 100, func(_ time.Time, packed []lane.Payment) {
			for index := range packed {
				f.addEntry(0, &packed[index], snow.Preferred)
				packedCount++
			}
		})
		f.runJobs()
		f.addEntry(1, f.createPayment(1, setSequence(sequence), setAmount(2)), snow.Preferred)
		f.applyCheckpoint(spend)
	}
	require.Less(t, packedCount, coinCount*3/4, "contested entries from one gateway")
}
