package batcher

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/payment"
)

func (f fixture) createForgedPayment(wallet uint64) *lane.Payment {
	forged := f.CreatePayment(wallet, validatortest.SetAmount(2))
	forged.Signature[0] ^= 1
	return forged
}

func TestInvalidForwardExcludesNoLaterValidOne(t *testing.T) {
	f := newFixture(t)
	f.forwardPayments(3, f.createForgedPayment(1))
	f.expectBatch(100)

	// A further forgery takes neither the only slot of a batch, nor the coin of a valid payment.
	first, second := f.CreatePayment(2), f.CreatePayment(4)
	f.forwardPayments(3, f.createForgedPayment(2))
	f.RunJobs()
	f.forwardPayments(1, first)
	f.expectBatch(1, first)
	f.forwardPayments(3, f.createForgedPayment(4), second)
	f.RunJobs()
	f.expectBatch(1, second)
}

func TestInvalidVoidExcludesNoLaterValidOne(t *testing.T) {
	f := newFixture(t)
	voids := NewVoidBatcher(f.batcher, nil)
	packVoid := func(void payment.Void) (packed []payment.Void) {
		voids.HandleForward(f.Now, 3, EncodeVoidForward(&void))
		f.RunJobs()
		voids.PackVoids(Target{Epoch: validatortest.OpenEpoch, Rules: lane.Rules{MaxBatchPayments: 100}}, func(_ time.Time, sealed []payment.Void) { packed = sealed })
		f.RunJobs()
		return packed
	}
	valid := f.SignPayerVoid(1, f.CreatePayment(1))
	forged := valid
	forged.Proof[0] ^= 1
	require.Empty(t, packVoid(forged))
	require.Empty(t, packVoid(forged))
	require.Equal(t, []payment.Void{valid}, packVoid(valid))
}
