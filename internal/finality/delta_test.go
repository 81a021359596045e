package finality

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/ledger"
)

func TestDeltaTableEqualsAMapAcrossGrowthAndReuse(t *testing.T) {
	const accountCount = 2000
	table, random := newDeltaTable(), rand.New(rand.NewPCG(1, 1))
	for _, addCount := range []int{3000, 3000, 10, 100} {
		expected := map[uint32]delta{}
		for range addCount {
			index, amount := random.Uint32N(accountCount), random.Uint64()
			table.addDelta(accountRef{index: index}, amount, 1)
			expected[index] = delta{balance: expected[index].balance + amount, spendCount: expected[index].spendCount + 1, tag: index + 1}
		}
		for index := range uint32(accountCount) {
			var actual delta
			if found := table.findDelta(accountRef{index: index}); found != nil {
				actual = *found
			}
			require.Equal(t, expected[index], actual, "account %d after %d additions", index, addCount)
		}
		table = table.reuseTable()
	}
}

func TestSpendOfANewAccountStaysFinalWhenACheckpointCreatesTheAccount(t *testing.T) {
	f := newFixture(t)
	deposit, spend := f.createPayment(0, 0, walletCount, 100), f.createPayment(walletCount, 0, 1, 60)
	f.AddDecided(1, deposit)
	f.AddDecided(2, spend)
	f.applyCheckpoint(1000, deposit)
	require.Equal(t, ledger.Account{Balance: 40, NextSequence: 1}, f.GetPayer(spend))
}
