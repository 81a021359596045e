package finality

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
)

// The other validator applies the entries that the reader has decided, and some of those that are open there.
func TestEveryAccountThatCanDifferIsUncertain(t *testing.T) {
	const accountCount = walletCount + 2
	for seed := range uint64(2000) {
		reader, other, random := newFixture(t), newFixture(t), rand.New(rand.NewPCG(seed, 0))
		var open, eligible []*lane.Payment
		for _, payer := range random.Perm(accountCount) {
			for sequence := range random.Uint64N(3) {
				amount := []uint64{1, balance / 2, 3 * balance / 2}[random.IntN(3)]
				spend := reader.createPayment(payer, sequence, random.IntN(accountCount), amount)
				isDecided := random.IntN(2) == 0
				if isDecided {
					reader.AddDecided(1, spend)
				} else {
					open = append(open, spend)
				}
				if isDecided || random.IntN(4) > 0 {
					eligible = append(eligible, spend)
				}
			}
		}
		other.applyCheckpoint(0, eligible...)
		uncertain := reader.FindUncertainAccounts(slices.Values(open))
		for wallet := range accountCount {
			if probe := reader.createPayment(wallet, 0, wallet, 1); reader.GetPayer(probe) != other.GetPayer(probe) {
				require.Contains(t, uncertain, probe.Payer, "wallet %d with seed %d", wallet, seed)
			}
		}
	}
}

func TestEntriesThatCannotBeFinalLeaveNoAccountUncertain(t *testing.T) {
	f := newFixture(t)
	for name, open := range map[string][]*lane.Payment{
		"an unfunded cycle":     {f.createPayment(0, 0, 1, 2*balance), f.createPayment(1, 0, 0, 2*balance)},
		"a sequence gap":        {f.createPayment(0, 1, 1, 1)},
		"a small first deposit": {f.createPayment(0, 0, walletCount, 1)},
	} {
		require.Empty(t, f.FindUncertainAccounts(slices.Values(open)), name)
	}
}
