package accounting

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDebitNeedsTheNextCoinAndTheFunds(t *testing.T) {
	account := Account{Balance: 100, NextSequence: 5}
	require.Equal(t, CoinSpent, account.CheckDebit(4, 100))
	require.Equal(t, SequenceGap|InsufficientFunds, account.CheckDebit(6, 101))
	require.Zero(t, account.CheckDebit(5, 100))
	account.ApplyDebit(100)
	require.Equal(t, Account{NextSequence: 6}, account)
}

func TestSmallCreditNeedsAnExistingPayee(t *testing.T) {
	rules := Rules{MinFirstDeposit: 10}
	require.Equal(t, DepositTooSmall, rules.CheckCredit(9, func() bool { return false }))
	require.Zero(t, rules.CheckCredit(9, func() bool { return true }))
	require.Zero(t, rules.CheckCredit(10, nil))
}
