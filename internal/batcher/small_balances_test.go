package batcher

import (
	"testing"
	"time"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/payerchain"
	"voltra.dev/voltra/internal/validatortest"
)

func TestFullBatchHasAShareForSmallBalances(t *testing.T) {
	f := newFixture(t)
	var small, rich []*lane.Payment
	for wallet := uint64(1); wallet <= 4; wallet++ { // The oldest has the lowest priority.
		f.DecidePayment(0, f.CreatePayment(wallet, validatortest.SetAmount(genesis.TestWalletBalance-2<<wallet)))
		small, f.Now = append(small, f.CreatePayment(wallet, validatortest.SetSequence(1))), f.Now.Add(time.Millisecond)
		f.forwardPayments(1, small[wallet-1])
	}
	for sequence := range uint64(40) {
		rich = append(rich, f.CreatePayment(5, validatortest.SetSequence(sequence)))
	}
	f.forwardPayments(2, rich...)
	f.expectBatch(32, append(small[:2:2], rich[:30]...)...)
}

func TestSmallBatchesPackSmallBalancesFromAFullQueue(t *testing.T) {
	const limit, richWallet = 4, 5
	f := newFixture(t)
	f.Members.MaxBatchPayments = 2 * limit
	var small, rich []*lane.Payment
	for wallet := uint64(1); wallet <= 2; wallet++ {
		f.DecidePayment(0, f.CreatePayment(wallet, validatortest.SetAmount(genesis.TestWalletBalance-2<<wallet)))
		small, f.Now = append(small, f.CreatePayment(wallet, validatortest.SetSequence(1))), f.Now.Add(time.Millisecond)
		f.forwardPayments(1, small[wallet-1])
	}
	for sequence := range uint64(maxQueuedBatches * 3 * limit) {
		rich = append(rich, f.CreatePayment(richWallet, validatortest.SetSequence(sequence)))
	}
	f.forwardPayments(1, rich...)
	for _, expected := range small {
		for range payerchain.ReserveDivisor/limit - 1 {
			f.expectBatch(limit, rich[:limit]...)
			rich, f.Now = rich[limit:], f.Now.Add(-maxReorderTime) // The batches take less than MaxQueueTime.
		}
		f.expectBatch(limit, expected, rich[0], rich[1], rich[2])
		rich = rich[limit-1:]
	}
}
