package batcher

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/payment"
)

func TestBatcherPacksNothingThatAnotherKeyHasSigned(t *testing.T) {
	f := newFixture(t)
	genuine := f.CreatePayment(1)
	stranger := payment.NewKey(genesis.DeriveTestWalletSeed(2)).WithAccount(genuine.Payer)
	forged, _ := stranger.Sign(f.Members.NetworkID, genuine.Payment)
	f.batcher.HandleForward(f.Now, 1, EncodeForward(&forged))
	f.expectBatch(100)

	void, err := stranger.SignVoid(f.Members.NetworkID, &genuine.Signed)
	require.NoError(t, err)
	voids := NewVoidBatcher(f.batcher, nil)
	voids.HandleForward(f.Now, 1, EncodeVoidForward(&void))
	require.True(t, voids.HasWork())
	voids.PackVoids(Target{Epoch: validatortest.OpenEpoch, Rules: lane.Rules{MaxBatchPayments: 100}}, func(time.Time, []payment.Void) { t.Error("the void was packed") })
	f.RunJobs()
}

func TestBatcherVerifiesVouchersAndCountsTheirBytes(t *testing.T) {
	f := newFixture(t)
	owner, operator := payment.NewKey(genesis.DeriveTestWalletSeed(1)), payment.NewKey(genesis.DeriveTestWalletSeed(0))
	reserve := payment.Reserve{Owner: owner.GetAddress(), Operator: operator.GetAddress(), VoucherKey: owner.GetAddress()}
	f.ApplyCheckpoint(f.CreatePayment(1, func(fields *payment.Payment) { fields.Payee, fields.Amount = reserve.ComputeAddress(), 100 }))
	createCapture := func(number uint16, signer *payment.Key) *lane.Payment {
		voucher := &payment.Voucher{Reserve: reserve, Number: number, Amount: 5, ExpiresAt: 9000, Reference: payment.Reference{byte(number)}}
		signer.SignVoucher(f.Members.NetworkID, voucher)
		return new(lane.NewPayment(f.Members.NetworkID, new(operator.SignCapture(f.Members.NetworkID, voucher, 5, 100))))
	}
	f.forwardPayments(2, createCapture(9, operator))
	f.expectBatch(100)
	f.forwardPayments(1, createCapture(2, owner), createCapture(0, owner), createCapture(1, owner))
	f.expectBatch(2*createCapture(0, owner).CountSlots(), createCapture(2, owner), createCapture(0, owner))
}
