package batcher

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/validatortest"
)

// countPackedRanged offers offeredCount ranged payments under the rules of a snapshot with settledCount records.
func countPackedRanged(t *testing.T, settledCount uint32, offeredCount int) (packedCount int) {
	f := newFixture(t)
	header := *f.Ledger.GetHeader()
	header.SettledCount = settledCount
	target := Target{Epoch: validatortest.OpenEpoch, Rules: checkpoint.GetLaneRules(f.Members, &header, f.Ledger.GetCaptureGrace(), 1)}
	for payer := range offeredCount {
		f.forwardPayments(1, f.createRanged(uint64(1+payer), 1))
	}
	f.batcher.PackPayments(f.Now, target, 100, func(_ time.Time, packed []lane.Payment) { packedCount += len(packed) })
	f.RunJobs()
	return packedCount
}

func TestRangedPaymentIsPackedNearTheLimitOfTheSettledSet(t *testing.T) {
	require.Equal(t, 1, countPackedRanged(t, ledger.MaxSettledCount/2, 1), "control with half of the records free")
	require.Equal(t, 1, countPackedRanged(t, ledger.MaxSettledCount-10, 1), "packed payments with 10 free records")
	require.Equal(t, 1, countPackedRanged(t, ledger.MaxSettledCount+10, 1), "packed payments without a free record")
}

func TestFullSettledSetLimitsNoBatch(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB491", "packed payments without a free record") {
		return
	}
	require.Equal(t, 6, countPackedRanged(t, ledger.MaxSettledCount/2, 6), "control with half of the records free")
	require.Equal(t, 6, countPackedRanged(t, ledger.MaxSettledCount, 6), "packed payments without a free record")
}
