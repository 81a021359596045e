package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/edverify"
	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

func (f *fixture) signPayerVoid(wallet uint64, spend *lane.Payment) payment.Void {
	void, err := payment.NewKey(genesis.DeriveTestWalletSeed(wallet)).SignVoid(f.config.Members.NetworkID, &spend.Signed)
	require.NoError(f.t, err)
	return void
}

func (f *fixture) submitVoid(void payment.Void) {
	target := lane.NewPayment(f.config.Members.NetworkID, &void.Target)
	f.Submit(f.now, Submission{Payment: &target, Void: &void, Deadline: f.now.Add(10 * time.Second)})
}

// takeForwardCounts returns the forwards since the last call, and drops all messages.
func (f *fixture) takeForwardCounts() (paymentCount, voidCount int) {
	for _, message := range f.actions.Messages {
		if IsVoidForward(message.Payload) {
			voidCount++
		}
	}
	return len(f.takeRecipients(wire.KindForward)) - voidCount, voidCount
}

func TestCancelledPaymentIsNoLongerForwarded(t *testing.T) {
	f := newFixture(t)
	spend := f.createPayment(1)
	f.submitPayment(spend)
	f.takeForwardCounts()
	f.submitVoid(payment.NewUnpayableVoid(&spend.Signed))
	f.runFor(time.Second)
	paymentCount, voidCount := f.takeForwardCounts()
	require.True(t, paymentCount > 0 && voidCount == 0, "a void without a proof stopped a funded payment")

	f.submitVoid(f.signPayerVoid(1, spend))
	f.submitPayment(spend)
	f.runFor(time.Second)
	paymentCount, voidCount = f.takeForwardCounts()
	require.Equal(t, []int{0, 5}, []int{paymentCount, voidCount})
}

func TestAdmittedPaymentIsDeclinedOnceItsFundsAreSpent(t *testing.T) {
	f := newFixture(t)
	f.submitPayment(f.createPayment(1, setSequence(1), setAmount(genesis.TestWalletBalance)))
	f.decidePayment(0, f.createPayment(1))
	f.runFor(AdmissionTimeout + 2*testTick)
	require.Equal(t, DeclineInsufficientFunds, f.takeOnlyReply().Decline)
	require.Empty(t, f.payers)
}

func TestVoidOfAnExpiredPaymentWaitsForTheRefusal(t *testing.T) {
	f := newFixture(t)
	spend := f.createPayment(testWalletCount, func(fields *payment.Payment) { fields.ExpiresAt = uint64(f.now.Unix() + 1) })
	f.runFor(time.Second)
	f.submitVoid(payment.NewUnpayableVoid(&spend.Signed))
	f.applyCheckpoint()
	f.applyCheckpoint()
	f.runFor(testTick)
	require.Equal(t, payment.ReasonExpired, f.takeOnlyReply().Outcome.Reason)
}

func TestVoidBatcherPacksOnlyVoidsThatCanApply(t *testing.T) {
	f := newFixture(t)
	batcher, target := NewVoidBatcher(f.config, NewBatcher(f.config), nil), Target{Epoch: 1, Rules: lane.Rules{MaxBatchPayments: 100}}
	pack := func(voids ...payment.Void) (packed []payment.Void) {
		for index := range voids {
			batcher.HandleForward(f.now, 1, EncodeVoidForward(&voids[index]))
		}
		batcher.Pack(target, func(_ time.Time, selected []payment.Void) { packed = selected })
		f.runJobs()
		f.now = f.now.Add(2 * maxQueueTime)
		batcher.DropExpired(f.now)
		return packed
	}
	unfunded, live := f.createPayment(1, setAmount(genesis.TestWalletBalance+1)), f.createPayment(3)
	first, second := payment.NewUnpayableVoid(&unfunded.Signed), f.signPayerVoid(1, f.createPayment(1, setSequence(1)))
	f.addEntry(0, live, snow.Preferred)
	require.Equal(t, []payment.Void{first, second}, pack(second, first, first,
		payment.NewUnpayableVoid(&f.createPayment(2).Signed), f.signPayerVoid(3, live),
		f.signPayerVoid(4, f.createPayment(4, setSequence(1))), f.signPayerVoid(testWalletCount, f.createPayment(testWalletCount))))

	// The voter has not listed the first void, as if it opposed it. Another expiry would be a rival in the same chain.
	require.Empty(t, pack(first, f.signPayerVoid(1, f.createPayment(1))))
	require.Len(t, pack(first, f.signPayerVoid(1, unfunded)), 1)
}

// Validators end a lane that holds two rivals.
func TestVoidBatcherSkipsACoinThatThePaymentBatcherIsVerifying(t *testing.T) {
	f := newFixture(t)
	payments, spend := NewBatcher(f.config), f.createPayment(1)
	voids, void := NewVoidBatcher(f.config, payments, nil), f.signPayerVoid(1, spend)
	target, entryCount := Target{Epoch: 2, Rules: lane.Rules{MaxBatchPayments: 100}}, 0
	voids.HandleForward(f.now, 1, EncodeVoidForward(&void))
	payments.HandleForward(f.now, 1, EncodeForward(&spend.Signed))
	voids.Pack(target, func(_ time.Time, selected []payment.Void) { entryCount += len(selected) })
	payments.Pack(f.now, target, 1, func(_ time.Time, selected []lane.Payment) { entryCount += len(selected) })
	f.runJobs()
	require.Equal(t, 1, entryCount)
}

// A witness costs up to 64 lookups and a hash, and a void that is not selected has no signature check.
func TestVoidBatcherComputesOneWitnessForAVoidThatWaits(t *testing.T) {
	for _, canWitness := range []bool{false, true} {
		f, witnessCount := newFixture(t), 0
		guard := finality.NewVoidGuard(f.config.Tracker, func(payment.Address) bool { witnessCount++; return canWitness })
		batcher := NewVoidBatcher(f.config, NewBatcher(f.config), guard)
		void := payment.NewUnpayableVoid(&f.createPayment(1, setSequence(100)).Signed)
		void.Target.Amount = genesis.TestWalletBalance + 1
		batcher.HandleForward(f.now, 1, EncodeVoidForward(&void))
		for range 10 {
			batcher.Pack(Target{Epoch: openEpoch, Rules: lane.Rules{MaxBatchPayments: 100}}, nil)
		}
		require.Equal(t, 1, witnessCount)
	}
}

func TestFullVoidQueueKeepsTheVoidsThatCanApply(t *testing.T) {
	for name, sequence := range map[string]uint64{"behind a gap": 2, "of a lower priority": 1} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.decidePayment(0, f.createPayment(1, setAmount(genesis.TestWalletBalance-1)))
			batcher, template := NewVoidBatcher(f.config, NewBatcher(f.config), nil), f.createPayment(1, setSequence(sequence))
			spam := EncodeVoidForward(new(f.signPayerVoid(1, template)))
			for range 10 * maxQueuedVoids {
				batcher.HandleForward(f.now, 1, spam)
			}
			if sequence == 1 {
				batcher.DropExpired(f.now)
			}
			void := f.signPayerVoid(2, f.createPayment(2))
			batcher.HandleForward(f.now, 1, EncodeVoidForward(&void))
			batcher.DropExpired(f.now)
			require.LessOrEqual(t, len(batcher.queue), maxQueuedVoids)
			var packed []payment.Void
			batcher.Pack(Target{Epoch: openEpoch, Rules: lane.Rules{MaxBatchPayments: 1}}, func(_ time.Time, selected []payment.Void) { packed = selected })
			f.runJobs()
			require.Equal(t, []payment.Void{void}, packed)
		})
	}
}

// R5 leaves out an entry of the closing epoch whose payer gets its account only in the open epoch.
func TestVoidOfANewAccountEntersTheEpochOfItsDeposit(t *testing.T) {
	f := newFixture(t)
	spend := f.createPayment(testWalletCount)
	f.decidePayment(0, f.createPayment(1, setAmount(testFirstDeposit), func(fields *payment.Payment) { fields.Payee = spend.Payer }))
	batcher := NewVoidBatcher(f.config, NewBatcher(f.config), nil)
	batcher.HandleForward(f.now, 1, EncodeVoidForward(new(f.signPayerVoid(testWalletCount, spend))))
	var epochs []uint64
	for _, epoch := range []uint64{openEpoch - 1, openEpoch} {
		batcher.Pack(Target{Epoch: epoch, Rules: lane.Rules{MaxBatchPayments: 100}}, func(time.Time, []payment.Void) { epochs = append(epochs, epoch) })
		f.runJobs()
	}
	require.Equal(t, []uint64{openEpoch}, epochs)
}

func TestForwardOfACancellationHoldsNoValidPayment(t *testing.T) {
	f, secret := newFixture(t), payment.Secret{1}
	spend := f.createPayment(1, func(fields *payment.Payment) { fields.Reference = payment.DeriveReference(secret) })
	bySecret, err := secret.SignVoid(f.config.Members.NetworkID, &spend.Signed)
	require.NoError(t, err)
	var chargeable []payment.Authority
	for _, void := range []payment.Void{f.signPayerVoid(1, spend), f.signPayerVoid(0, spend), bySecret} { // Wallet 0 is the payee.
		forwarded, _ := DecodeVoidForward(EncodeVoidForward(&void))
		if target := lane.NewPayment(f.config.Members.NetworkID, &forwarded.Target); edverify.Verify(new(target.GetSignatureItem())) {
			chargeable = append(chargeable, void.Authority)
		}
	}
	require.Empty(t, chargeable)
}
