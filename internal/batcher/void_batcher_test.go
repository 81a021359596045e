package batcher

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/edverify"
	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/payment"
)

func TestVoidBatcherPacksOnlyVoidsThatCanApply(t *testing.T) {
	f := newFixture(t)
	batcher, target := NewVoidBatcher(f.batcher, nil), Target{Epoch: 1, Rules: lane.Rules{MaxBatchPayments: 100}}
	pack := func(voids ...payment.Void) (packed []payment.Void) {
		for index := range voids {
			batcher.HandleForward(f.Now, 1, EncodeVoidForward(&voids[index]))
		}
		batcher.PackVoids(target, func(_ time.Time, selected []payment.Void) { packed = selected })
		f.RunJobs()
		f.Now = f.Now.Add(2 * MaxQueueTime)
		batcher.DropExpired(f.Now)
		return packed
	}
	unfunded, live := f.CreatePayment(1, validatortest.SetAmount(genesis.TestWalletBalance+1)), f.CreatePayment(3)
	first, second := payment.NewUnpayableVoid(&unfunded.Signed), f.SignPayerVoid(1, f.CreatePayment(1, validatortest.SetSequence(1)))
	f.AddEntry(0, live, snow.Preferred)
	require.Equal(t, []payment.Void{first, second}, pack(second, first, first,
		payment.NewUnpayableVoid(&f.CreatePayment(2).Signed), f.SignPayerVoid(3, live),
		f.SignPayerVoid(4, f.CreatePayment(4, validatortest.SetSequence(1))), f.SignPayerVoid(validatortest.WalletCount, f.CreatePayment(validatortest.WalletCount))))

	// The voter has not listed the first void, as if it opposed it. Another expiry would be a rival in the same chain.
	require.Empty(t, pack(first, f.SignPayerVoid(1, f.CreatePayment(1))))
	require.Len(t, pack(first, f.SignPayerVoid(1, unfunded)), 1)
}

// Validators end a lane that holds two rivals.
func TestVoidBatcherSkipsACoinThatThePaymentBatcherIsVerifying(t *testing.T) {
	f := newFixture(t)
	payments, candidate := f.batcher, f.CreatePayment(1)
	voids, void := NewVoidBatcher(payments, nil), f.SignPayerVoid(1, candidate)
	target, entryCount := Target{Epoch: 2, Rules: lane.Rules{MaxBatchPayments: 100}}, 0
	voids.HandleForward(f.Now, 1, EncodeVoidForward(&void))
	payments.HandleForward(f.Now, 1, EncodeForward(&candidate.Signed))
	voids.PackVoids(target, func(_ time.Time, selected []payment.Void) { entryCount += len(selected) })
	payments.PackPayments(f.Now, target, 1, func(_ time.Time, selected []lane.Payment) { entryCount += len(selected) })
	f.RunJobs()
	require.Equal(t, 1, entryCount)
}

// KB1428
func TestRangedPaymentLeavesTheCoinOfAVoidThatIsBeingVerified(t *testing.T) {
	f := newFixture(t)
	payments, next := f.batcher, f.CreatePayment(1, validatortest.SetRanged, validatortest.SetAmount(2))
	voids, void := NewVoidBatcher(payments, nil), f.SignPayerVoid(1, f.CreatePayment(1, validatortest.SetRanged))
	target, voidCount := Target{Epoch: 2, Rules: lane.Rules{MaxBatchPayments: 100, MaxBatchRecords: 100}}, 0
	voids.HandleForward(f.Now, 1, EncodeVoidForward(&void))
	payments.HandleForward(f.Now, 1, EncodeForward(&next.Signed))
	voids.PackVoids(target, func(_ time.Time, selected []payment.Void) { voidCount += len(selected) })
	payments.PackPayments(f.Now, target, 1, func(_ time.Time, selected []lane.Payment) { require.Empty(t, selected) })
	f.RunJobs()
	require.Equal(t, 1, voidCount)
	require.Len(t, payments.queue, 1, "the payment waits for the next coin")
}

// A witness costs up to 64 lookups and a hash, and a void that is not selected has no signature check.
func TestVoidBatcherComputesOneWitnessForAVoidThatWaits(t *testing.T) {
	for _, canWitness := range []bool{false, true} {
		f, witnessCount := newFixture(t), 0
		guard := finality.NewVoidGuard(f.Tracker, func(payment.Address) bool { witnessCount++; return canWitness })
		batcher := NewVoidBatcher(f.batcher, guard)
		void := payment.NewUnpayableVoid(&f.CreatePayment(1, validatortest.SetSequence(100)).Signed)
		void.Target.Amount = genesis.TestWalletBalance + 1
		batcher.HandleForward(f.Now, 1, EncodeVoidForward(&void))
		for range 10 {
			batcher.PackVoids(Target{Epoch: validatortest.OpenEpoch, Rules: lane.Rules{MaxBatchPayments: 100}}, nil)
		}
		require.Equal(t, 1, witnessCount)
	}
}

func TestFullVoidQueueKeepsTheVoidsThatCanApply(t *testing.T) {
	for name, sequence := range map[string]uint64{"behind a gap": 2, "of a lower priority": 1} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.DecidePayment(0, f.CreatePayment(1, validatortest.SetAmount(genesis.TestWalletBalance-1)))
			batcher, template := NewVoidBatcher(f.batcher, nil), f.CreatePayment(1, validatortest.SetSequence(sequence))
			spam := EncodeVoidForward(new(f.SignPayerVoid(1, template)))
			for range 10 * maxQueuedVoids {
				batcher.HandleForward(f.Now, 1, spam)
			}
			if sequence == 1 {
				batcher.DropExpired(f.Now)
			}
			void := f.SignPayerVoid(2, f.CreatePayment(2))
			batcher.HandleForward(f.Now, 1, EncodeVoidForward(&void))
			batcher.DropExpired(f.Now)
			require.LessOrEqual(t, len(batcher.queue), maxQueuedVoids)
			var packed []payment.Void
			batcher.PackVoids(Target{Epoch: validatortest.OpenEpoch, Rules: lane.Rules{MaxBatchPayments: 1}}, func(_ time.Time, selected []payment.Void) { packed = selected })
			f.RunJobs()
			require.Equal(t, []payment.Void{void}, packed)
		})
	}
}

// R5 leaves out an entry of the closing epoch whose payer gets its account only in the open epoch.
func TestVoidOfANewAccountEntersTheEpochOfItsDeposit(t *testing.T) {
	f := newFixture(t)
	candidate := f.CreatePayment(validatortest.WalletCount)
	f.DecidePayment(0, f.CreatePayment(1, validatortest.SetAmount(validatortest.MinFirstDeposit), func(fields *payment.Payment) { fields.Payee = candidate.Payer }))
	batcher := NewVoidBatcher(f.batcher, nil)
	batcher.HandleForward(f.Now, 1, EncodeVoidForward(new(f.SignPayerVoid(validatortest.WalletCount, candidate))))
	var epochs []uint64
	for _, epoch := range []uint64{validatortest.OpenEpoch - 1, validatortest.OpenEpoch} {
		batcher.PackVoids(Target{Epoch: epoch, Rules: lane.Rules{MaxBatchPayments: 100}}, func(time.Time, []payment.Void) { epochs = append(epochs, epoch) })
		f.RunJobs()
	}
	require.Equal(t, []uint64{validatortest.OpenEpoch}, epochs)
}

func TestForwardOfACancellationHoldsNoValidPayment(t *testing.T) {
	f, secret := newFixture(t), payment.Secret{1}
	candidate := f.CreatePayment(1, func(fields *payment.Payment) { fields.Reference = payment.DeriveReference(secret) })
	bySecret, err := secret.SignVoid(f.Members.NetworkID, &candidate.Signed)
	require.NoError(t, err)
	var chargeable []payment.Authority
	for _, void := range []payment.Void{f.SignPayerVoid(1, candidate), f.SignPayerVoid(0, candidate), bySecret} { // Wallet 0 is the payee.
		forwarded, _ := DecodeVoidForward(EncodeVoidForward(&void))
		if target := lane.NewPayment(f.Members.NetworkID, &forwarded.Target); edverify.Verify(new(target.GetSignatureItem())) {
			chargeable = append(chargeable, void.Authority)
		}
	}
	require.Empty(t, chargeable)
}
