package finality

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// A payment can list any key as replaced.
func TestFinalReplacementCancelsNoRequestOfAnotherPayer(t *testing.T) {
	f := newFixture(t)
	pending, replacing := f.createRanged(0, 1, 5, 9), f.createRanged(2, 1, 5, 9).Payment
	replacing.Replaced = payment.NewReplacedRequests(pending.GetRequestKey())
	f.startWatch(pending)
	f.AddDecided(1, newEntry(replacing))
	f.startWatch(pending)
	require.Len(t, f.final, 1)
	require.Empty(t, f.outcomes)
	f.AddDecided(1, pending)
	require.Equal(t, payment.StatusFinal, f.outcomes[pending.ID].Status)
}

func TestPaidRequestIsNotUnpayable(t *testing.T) {
	f := newFixture(t)
	paid := f.createRanged(0, 1, balance, 9)
	f.AddDecided(1, paid)
	require.True(t, f.IsUnpayable(f.createRanged(0, 1, 1, 9)))
	require.False(t, f.IsUnpayable(paid))
}

func TestReplayGuardLimitsTheGapAtTheStartOfAnEpoch(t *testing.T) {
	for name, test := range map[string]struct {
		finalEpochs []uint64
		gapLength   uint64
		isOpposed   bool
	}{
		"one coin for a final payment":         {[]uint64{1}, 1, false},
		"two coins for a final payment":        {[]uint64{1}, 2, true},
		"a payment is final in the open epoch": {[]uint64{1, 2}, 1, true},
	} {
		f := newFixture(t)
		for sequence, epoch := range test.finalEpochs {
			f.AddDecided(epoch, f.createPayment(0, uint64(sequence), 1, 5))
		}
		entry := assignCoin(f.createRanged(0, 1, 5, 9), uint64(len(test.finalEpochs))+test.gapLength)
		batch := &lane.Batch{Sealed: &lane.Sealed{}, Payments: []lane.Payment{*entry}}
		batch.Epoch = 2
		require.Equal(t, test.isOpposed, len(NewReplayGuard(f.Tracker).AddBatch(batch, nil)) > 0, name)
	}
}
