package finality

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

func TestAuditWithAnIndexFindsTheSameReversals(t *testing.T) {
	random, reversalCount := rand.New(rand.NewPCG(1, 2)), 0
	for trial := range 500 {
		f := newFixture(t)
		drawPayments := func() (payments []*lane.Payment) {
			for range random.IntN(4) {
				payments = append(payments, f.createPayment(random.IntN(3), 0, 3, 1+random.Uint64N(2)))
			}
			return payments
		}
		decidePayments := func() {
			for _, spend := range drawPayments() {
				f.AddDecided(f.epochs[random.IntN(2)].number, spend)
			}
		}
		decidePayments()
		index, indexed, unindexed := f.NewAuditIndex(), drawPayments(), drawPayments()
		decidePayments()
		index.BuildIndex(indexed)
		eligible := slices.Concat(indexed, unindexed)
		audit, expected := f.NewAudit(eligible), f.NewAudit(eligible).ListReversals()
		audit.AdoptIndex(index, unindexed)
		require.Equal(t, expected, audit.ListReversals(), "trial %d", trial)
		reversalCount += len(expected)
	}
	require.Greater(t, reversalCount, 100)
}

// BenchmarkAuditOnTheEventLoop times the part of one audit of 150,000 final payments that no job runs.
func BenchmarkAuditOnTheEventLoop(b *testing.B) {
	payments := make([]*lane.Payment, 150_000)
	for position := range payments {
		var signed payment.Signed
		binary.BigEndian.PutUint64(signed.Payer[:], uint64(position))
		payments[position] = new(lane.NewPayment(payment.NetworkID{}, &signed))
	}
	tracker := &Tracker{epochs: [2]*epochState{{spends: payments}, {}}}
	b.Run("without an index", func(b *testing.B) {
		for b.Loop() {
			tracker.NewAudit(payments).ListReversals()
		}
	})
	b.Run("with an index", func(b *testing.B) {
		for b.Loop() {
			index, audit := tracker.NewAuditIndex(), tracker.NewAudit(payments)
			b.StopTimer()
			index.BuildIndex(payments)
			b.StartTimer()
			audit.AdoptIndex(index, nil)
			audit.ListReversals()
		}
	})
}
