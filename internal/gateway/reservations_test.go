package gateway

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/validatortest"
)

func TestOnlyEarlierCoinsReserveFunds(t *testing.T) {
	const tenth = genesis.TestWalletBalance / 10
	f := newFixture(t)
	f.submitPayment(f.CreatePayment(1, validatortest.SetSequence(5), validatortest.SetAmount(9*tenth)))
	f.submitPayment(f.CreatePayment(1, validatortest.SetSequence(1), validatortest.SetAmount(7*tenth)))
	f.submitPayment(f.CreatePayment(1, validatortest.SetSequence(1), validatortest.SetAmount(6*tenth)))
	f.submitPayment(f.CreatePayment(1, validatortest.SetSequence(2), validatortest.SetAmount(4*tenth)))
	f.runFor(AdmissionTimeout)
	f.expectNoReply()
	f.submitPayment(f.CreatePayment(1, validatortest.SetSequence(3), validatortest.SetAmount(tenth)))
	f.runFor(AdmissionTimeout)
	require.Equal(t, DeclineInsufficientFunds, f.takeOnlyReply().Decline)
}

func TestReservationsMatchANaiveSum(t *testing.T) {
	const sequenceCount = 8
	random := rand.New(rand.NewPCG(1, 2))
	var reserved reservations
	var spends []*lane.Payment
	for range 20_000 {
		if index := random.IntN(20); index < len(spends) {
			reserved.removePayment(spends[index])
			spends = slices.Delete(spends, index, index+1)
		} else {
			spend := new(lane.Payment)
			spend.Sequence, spend.Amount = random.Uint64N(sequenceCount), (1+random.Uint64N(3))<<(62*random.IntN(2))
			reserved.addPayment(spend)
			spends = append(spends, spend)
		}
		limit, expected := random.Uint64N(sequenceCount+1), uint64(0)
		for sequence := range limit {
			var lowest uint64
			for _, spend := range spends {
				if spend.Sequence == sequence && (lowest == 0 || spend.Amount < lowest) {
					lowest = spend.Amount
				}
			}
			if expected += lowest; expected < lowest {
				expected = math.MaxUint64
			}
		}
		require.Equal(t, expected, reserved.sumBefore(limit))
	}
}
