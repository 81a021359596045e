package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRehashDetectsAFalseAssumedRoot(t *testing.T) {
	reference := newFixture([]uint64{100, 0}, 1).state
	expected := applyPayments(reference, newPayment(0, 0, 7, 5)).Header
	for amount, isMatch := range map[uint64]bool{5: true, 6: false} {
		state := newFixture([]uint64{100, 0}, 1).state
		state.AssumeAccountsRoot(expected.AccountsRoot, runSequentially)
		require.Equal(t, expected.AccountsRoot, applyPayments(state, newPayment(0, 0, 7, amount)).Header.AccountsRoot)
		require.Panics(t, func() { state.Prepare(Input{}) })
		require.Equal(t, isMatch, state.RehashAccounts(runSequentially))
	}
}
