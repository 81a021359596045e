package finality

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

func newTestGuard(f *fixture) *VoidGuard {
	return NewVoidGuard(f.Tracker, func(payment.Address) bool { return true })
}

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
	guard, funded, unfunded := newTestGuard(f), f.createPayment(0, 0, 1, balance), f.createPayment(0, 0, 1, balance+1)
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
			guard, unfunded := newTestGuard(f), f.createPayment(0, 0, 1, 2*balance)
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
	guard, target := newTestGuard(f), f.createPayment(0, 0, 1, balance+1)
	batch := createBatch(2, *f.createPayment(0, 0, 1, balance+2), *target)
	require.Empty(t, guard.AddBatch(batch, true))
	guard.AddBatch(createVoidBatch(1, target, payment.AuthorityPayer), true)
	require.Equal(t, []int{1}, guard.AddBatch(batch, true))
	f.AddDecided(1, f.createPayment(1, 0, 0, 1))
	require.Empty(t, guard.AddBatch(batch, true))
}

func TestGuardWaitsForACreditThatCanCreateThePayee(t *testing.T) {
	f := newFixture(t)
	guard := newTestGuard(f)
	guard.AddBatch(createBatch(2, *f.createPayment(1, 0, walletCount, 100)), true)
	require.True(t, isOpposed(guard, 1, f.createPayment(0, 0, walletCount, 1)))
}

func createWitnessedBatch(epoch uint64, void payment.Void) *lane.Batch {
	batch := createBatch(epoch, lane.NewVoidEntry(payment.NetworkID{}, &void.Target.Payment))
	batch.Voids = []lane.Void{{Void: void}}
	return batch
}

// The target needs both credits, and each validator has at most one of them.
func TestWitnessedVoidNeedsExactlyTheCreditsOfItsWitness(t *testing.T) {
	type validator struct {
		*fixture
		guard *VoidGuard
	}
	createValidator := func(epoch uint64, creditPayers ...int) validator {
		f := newFixture(t)
		created := validator{f, newTestGuard(f)}
		for _, payer := range creditPayers {
			credit := f.createPayment(payer, 0, 0, 20)
			created.guard.AddBatch(createBatch(epoch, *credit), true)
			f.AddDecided(epoch, credit)
		}
		return created
	}
	batcher := createValidator(1, 1)
	void := payment.NewUnpayableVoid(&batcher.createPayment(0, 0, 1, balance+40).Signed)
	require.True(t, batcher.guard.AddWitness(&void))
	batch := createWitnessedBatch(2, void)
	require.Empty(t, createValidator(1, 1).guard.AddBatch(batch, true))
	require.Empty(t, createValidator(2, 1).guard.AddBatch(batch, true))
	require.NotEmpty(t, createValidator(1, 1).guard.AddBatch(batch, false), "a follower")
	require.NotEmpty(t, createValidator(1, 2).guard.AddBatch(batch, true), "another credit")
	require.NotEmpty(t, createValidator(1, 1, 2).guard.AddBatch(batch, true), "a funded target")

	pending := createValidator(1)
	pending.guard.AddBatch(createBatch(1, *pending.createPayment(1, 0, 0, 20)), true)
	require.NotEmpty(t, pending.guard.AddBatch(batch, true), "a credit that is not final here")

	// The checkpoint has removed this validator's credit from the live epochs.
	ahead := createValidator(1, 2)
	require.True(t, createValidator(1).guard.AddWitness(&void))
	ahead.applyCheckpoint(0, ahead.createPayment(2, 0, 0, 20))
	require.NotEmpty(t, ahead.guard.AddBatch(createWitnessedBatch(2, void), true), "the closing epoch")
}

func TestWitnessCoversACreditThatCanCreateThePayee(t *testing.T) {
	f := newFixture(t)
	guard, void := newTestGuard(f), payment.NewUnpayableVoid(&f.createPayment(0, 0, walletCount, 1).Signed)
	require.True(t, guard.AddWitness(&void))
	guard.AddBatch(createBatch(2, *f.createPayment(1, 0, walletCount, 100)), true)
	require.NotEmpty(t, guard.AddBatch(createWitnessedBatch(2, void), true))
}

func TestPaymentToItselfIsNoCredit(t *testing.T) {
	f := newFixture(t)
	guard, unfunded := newTestGuard(f), f.createPayment(0, 0, 1, balance+1)
	guard.AddBatch(createBatch(2, *f.createPayment(0, 9, 0, 1)), true)
	require.True(t, guard.AddWitness(new(payment.NewUnpayableVoid(&unfunded.Signed))))
	require.False(t, isOpposed(guard, 1, unfunded))
}
