package payerchain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/payment"
)

// Wallet 1 stands for a reserve.
func TestLocksLowerNoPriorityOfACapture(t *testing.T) {
	f := validatortest.New(t)
	createPayment := func(kind payment.Kind, sequence uint64) *lane.Payment {
		return f.CreatePayment(1, validatortest.SetRanged, validatortest.SetSequence(sequence), func(fields *payment.Payment) {
			if fields.Kind, fields.Nonce, fields.Amount, fields.Reference = kind, uint16(sequence), 1, (payment.Reference{byte(sequence)}); kind == payment.KindLock {
				fields.Payee = f.CreatePayment(1).Payer
			}
		})
	}
	rankPayment := func(candidate *lane.Payment) (Priority, bool) {
		cache := NewCache(f.Ledger, f.Tracker, f.Voter, validatortest.LaneCount)
		chain := cache.ChooseCoin(candidate)
		return chain.GetPriority(candidate), chain.IsOccasional(candidate)
	}
	idlePriority, _ := rankPayment(createPayment(payment.KindCapture, 0))
	for sequence := range uint64(16) {
		f.DecidePayment(0, createPayment(payment.KindLock, sequence))
	}
	priority, isOccasional := rankPayment(createPayment(payment.KindLock, 16))
	require.True(t, priority < idlePriority && !isOccasional, "a further lock")
	priority, isOccasional = rankPayment(createPayment(payment.KindCapture, 16))
	require.Equal(t, idlePriority, priority)
	require.True(t, isOccasional)
	for sequence := range uint64(16) {
		f.DecidePayment(0, createPayment(payment.KindCapture, 16+sequence))
	}
	priority, isOccasional = rankPayment(createPayment(payment.KindCapture, 32))
	require.True(t, priority < idlePriority && !isOccasional, "a further capture")
}
