package statement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/payment"
)

func TestVoidAccountsForItsSequenceNumberOnly(t *testing.T) {
	account, shop := payment.Address{1}, payment.Address{2}
	verify := func(entries ...Entry) (*Summary, error) {
		e := &exporter{network: &genesis.Genesis{}, seenIDs: map[payment.ID]bool{}, summary: Summary{
			Address: account, Opening: Balance{Account: payment.Account{Balance: 9}},
			Closing: Balance{Checkpoint: 1, Account: payment.Account{Balance: 4, NextSequence: 2}},
		}}
		for _, entry := range entries {
			entry.Checkpoint, entry.PaymentID = 1, entry.ComputeID(e.network.NetworkID)
			if err := e.addEntry(&entry); err != nil {
				return nil, err
			}
		}
		return &e.summary, e.checkTotals()
	}
	debit := Entry{Payer: account, Payee: shop, Sequence: 1, Amount: 5}
	summary, err := verify(Entry{Payer: account, Payee: account}, debit)
	require.NoError(t, err)
	require.Equal(t, 1, summary.PaymentCount)
	_, err = verify(debit)
	require.ErrorIs(t, err, ErrVerification, "an omitted void")
	_, err = verify(Entry{Payer: account, Payee: shop}, debit)
	require.ErrorIs(t, err, ErrVerification, "amount 0 to another account")
}
