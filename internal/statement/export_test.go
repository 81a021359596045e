package statement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/payment"
)

func TestVoidAccountsForItsSequenceNumberOnly(t *testing.T) {
	account, shop := payment.Address{1}, payment.Address{2}
	verify := func(entries ...Entry) (*Summary, error) {
		e := &exporter{summary: Summary{
			Address: account, Opening: Balance{Account: payment.Account{Balance: 9}},
			Closing: Balance{Checkpoint: 1, Account: payment.Account{Balance: 4, NextSequence: 2}},
		}}
		var leaves [][32]byte
		for index := range entries {
			entries[index].PaymentID = entries[index].ComputeID(payment.NetworkID{})
			leaves = append(leaves, merkle.HashLeaf(entries[index].PaymentID[:]))
		}
		tree := merkle.Build(leaves)
		header := &ledger.Header{Number: 1, PaymentCount: uint32(len(entries)), PaymentsRoot: tree.GetRoot()}
		for index, entry := range entries {
			proof := receipt.Build(entry.PaymentID, header, nil, index, tree.GetPath(index))
			entry.Checkpoint, entry.Time, entry.Proof = 1, convertMillis(0), &EntryProof{LeafIndex: proof.LeafIndex, Path: proof.Path}
			if err := e.addEntry(&entry, header); err != nil {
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
