package batcher

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/validatortest"
)

// A faulty gateway sends the two rivals of each coin to two lanes at once, so each becomes an exception in every status.
func TestGatewayCannotKeepPuttingRivalsIntoAnHonestLane(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB20", "contested entries from one gateway") {
		return
	}
	const coinCount = 100
	f, packedCount := newFixture(t), 0
	for sequence := range uint64(coinCount) {
		candidate := f.CreatePayment(1, validatortest.SetSequence(sequence))
		f.forwardPayments(1, candidate)
		f.Now = f.Now.Add(validatortest.TickInterval)
		target := Target{Epoch: f.Ledger.GetHeader().Number + validatortest.OpenEpoch, Rules: lane.Rules{MaxBatchPayments: 100}}
		f.batcher.PackPayments(f.Now, target, 100, func(_ time.Time, packed []lane.Payment) {
			for index := range packed {
				f.AddEntry(0, &packed[index], snow.Preferred)
				packedCount++
			}
		})
		f.RunJobs()
		f.AddEntry(1, f.CreatePayment(1, validatortest.SetSequence(sequence), validatortest.SetAmount(2)), snow.Preferred)
		f.ApplyCheckpoint(candidate)
	}
	require.Less(t, packedCount, coinCount*3/4, "contested entries from one gateway")
}
