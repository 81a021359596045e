package finality

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

func createBatch(epoch uint64, payments ...lane.Payment) *lane.Batch {
	return &lane.Batch{Sealed: &lane.Sealed{SignedHeader: lane.SignedHeader{Header: lane.Header{Epoch: epoch}}}, Payments: payments}
}

func createVoidBatch(epoch uint64, target *lane.Payment, authority payment.Authority) *lane.Batch {
	batch := createBatch(epoch, lane.NewVoidEntry(payment.NetworkID{}, &target.Payment))
	batch.Voids = []lane.Void{{Void: payment.Void{Target: target.Signed, Authority: authority}, TargetID: target.ID}}
	return batch
}

func isOpposed(guard *VoidGuard, epoch uint64, target *lane.Payment) bool {
	return len(guard.AddBatch(createVoidBatch(epoch, target, payment.AuthorityUnpayable), true)) > 0
}

func TestGuardSupportsOnlyAnUnpayableTargetInTheClosingEpoch(t *testing.T) {
	f := newFixture(t)
	guard, funded, unfunded := NewVoidGuard(f.Tracker), f.createPayment(0, 0, 1, balance), f.createPayment(0, 0, 1, balance+1)
	require.False(t, isOpposed(guard, 1, unfunded))
	require.False(t, isOpposed(guard, 1, unfunded), "the first void counts as a credit")
	require.False(t, isOpposed(guard, 1, f.createPayment(0, 0, walletCount, 1)), "a first deposit below the minimum")
	require.True(t, isOpposed(guard, 1, funded))
	require.True(t, isOpposed(guard, 2, unfunded), "the open epoch")
	require.Equal(t, []int{0}, guard.AddBatch(createVoidBatch(1, unfunded, payment.AuthorityUnpayable), false))
	require.Empty(t, guard.AddBatch(createVoidBatch(2, funded, payment.AuthorityPayee), false))
	f.AddDecided(2, f.createPayment(0, 0, 1, 1))
	require.False(t, isOpposed(guard, 1, f.createPayment(0, 1, 1, balance)), "an earlier final payment took the funds")
}

// The credit is too small, but others that this validator lacks can be final.
func TestGuardWaitsForTheCheckpointOfEveryLiveCredit(t *testing.T) {
	for _, creditAmount := range []uint64{20, 21} { // by index and by key
		for creditEpoch := uint64(1); creditEpoch <= 2; creditEpoch++ {
			f := newFixture(t)
			guard, unfunded := NewVoidGuard(f.Tracker), f.createPayment(0, 0, 1, 2*balance)
			guard.AddBatch(createBatch(creditEpoch, *f.createPayment(1, 0, 0, creditAmount)), true)
			for closing := uint64(1); closing <= 3; closing++ {
				require.Equal(t, closing <= creditEpoch, isOpposed(guard, closing, unfunded), "closing epoch %d, credit in %d", closing, creditEpoch)
				// A credit after the first sight of the target cannot put off its refusal.
				guard.AddBatch(createBatch(closing+1, *f.createPayment(2, closing, 0, creditAmount)), true)
				f.applyCheckpoint(0)
			}
		}
	}
}

func TestGuardOpposesATargetOnlyWhileItIsUnpayable(t *testing.T) {
	f := newFixture(t)
	guard, target := NewVoidGuard(f.Tracker), f.createPayment(0, 0, 1, balance+1)
	batch := createBatch(2, *f.createPayment(0, 0, 1, balance+2), *target)
	require.Empty(t, guard.AddBatch(batch, true))
	guard.AddBatch(createVoidBatch(1, target, payment.AuthorityPayer), true)
	require.Equal(t, []int{1}, guard.AddBatch(batch, true))
	f.AddDecided(1, f.createPayment(1, 0, 0, 1))
	require.Empty(t, guard.AddBatch(batch, true))
}

func TestGuardWaitsForACreditThatCanCreateThePayee(t *testing.T) {
	f := newFixture(t)
	guard := NewVoidGuard(f.Tracker)
	guard.AddBatch(createBatch(2, *f.createPayment(1, 0, walletCount, 100)), true)
	require.True(t, isOpposed(guard, 1, f.createPayment(0, 0, walletCount, 1)))
}
