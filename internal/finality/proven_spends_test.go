package finality

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

// The payer spends coins around both ends of the payable epochs, and one of them can pay the request. The receipts of any subset arrive.
func TestOnlyAllSpendsOfThePayableEpochsProveARequestUnpaid(t *testing.T) {
	const firstEpoch, lastEpoch = 3, 3 + payment.MaxLifetimeEpochs
	provenCount := 0
	for seed := range uint64(60) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		ranged, isPaid := f.createRanged(0, 1, 1, lastEpoch), false
		var spends []Finalized
		for epoch := uint64(1); epoch <= lastEpoch+ledger.SettledRetentionEpochs+1; epoch++ {
			var eligible []*lane.Payment
			for (epoch <= firstEpoch || epoch == lastEpoch || epoch == lastEpoch+1) && random.IntN(2) == 0 {
				spend := f.createPayment(0, uint64(len(spends)), 1, 1)
				if !isPaid && firstEpoch <= epoch && epoch <= lastEpoch && random.IntN(3) == 0 {
					spend, isPaid = assignCoin(ranged, spend.Sequence), true
				}
				eligible, spends = append(eligible, spend), append(spends, Finalized{Payment: spend, Epoch: epoch})
			}
			require.Len(t, f.applyCheckpoint(0, eligible...).Applied, len(eligible))
		}
		f.hasHistoryGap = true
		for position, sequence := range random.Perm(len(spends)) {
			f.RecordProvenSpend(spends[sequence])
			_, isUnpaid := f.ProveUnpaid(ranged, uint64(sequence))
			require.False(t, isUnpaid && isPaid, "seed %d: a paid request is refused after %d receipts", seed, position+1)
		}
		if !isPaid {
			f.startWatch(ranged)
			require.Equal(t, payment.StatusRefused, f.outcomes[ranged.ID].Status, "seed %d", seed)
			provenCount++
		}
	}
	require.Greater(t, provenCount, 15)
}

func TestNoReceiptRefusesARequestThatIsStillPayable(t *testing.T) {
	f := newFixture(t)
	spend := f.createPayment(0, 0, 1, 1)
	f.applyCheckpoint(0, spend)
	f.RecordProvenSpend(Finalized{Payment: spend, Epoch: 1})
	for lastEpoch, expected := range map[uint64]bool{1: true, 2: false} {
		_, isUnpaid := f.ProveUnpaid(f.createRanged(0, 1, 1, lastEpoch), 0)
		require.Equal(t, expected, isUnpaid, "last epoch %d", lastEpoch)
	}
}
