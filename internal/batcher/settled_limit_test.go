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

func TestRangedPaymentIsPackedNearTheLimitOfTheSettledSet(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB491", "packed payments with 10 free records") {
		return
	}
	// countPacked offers one ranged payment under the rules of a snapshot with settledCount records.
	countPacked := func(settledCount uint32) (packedCount int) {
		f := newFixture(t)
		header := *f.Ledger.GetHeader()
		header.SettledCount = settledCount
		target := Target{Epoch: validatortest.OpenEpoch, Rules: checkpoint.GetLaneRules(f.Members, &header, f.Ledger.GetCaptureGrace(), 1)}
		f.forwardPayments(1, f.createRanged(1, 1))
		f.batcher.PackPayments(f.Now, target, 100, func(_ time.Time, packed []lane.Payment) { packedCount += len(packed) })
		f.RunJobs()
		return packedCount
	}
	require.Equal(t, 1, countPacked(ledger.MaxSettledCount/2), "control with half of the records free")
	require.Equal(t, 1, countPacked(ledger.MaxSettledCount-10), "packed payments with 10 free records")
}
