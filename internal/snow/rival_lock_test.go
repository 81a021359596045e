package snow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

// One ranged payment can be eligible at one coin and excluded at another (R15).
func TestLockedRivalCountsOnlyIfItIsEligibleAtTheSameCoin(t *testing.T) {
	f := newFixture(t)
	provisional, rival := createPayment(1, 1), createPayment(1, 2)
	provisional.Sequence, rival.Sequence = 1, 1
	f.RestoreBatch(f.createBatch(closingEpoch, 0, rival), Claim{Confidence: Confidence(f.config.Parameters.LockConfidence)})
	for eligibleSequence := range uint64(3) {
		isEligible := func(id payment.ID, sequence uint64) bool { return id == rival.ID && sequence == eligibleSequence }
		require.Equal(t, eligibleSequence == 1, f.NewLockIndex().IsRivalLocked(&provisional, isEligible), "eligible at sequence number %d", eligibleSequence)
	}
}
