package statement

import (
	"encoding/json"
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
			fields, err := entries[index].GetFields()
			require.NoError(t, err)
			entries[index].PaymentID = fields.ComputeID(payment.NetworkID{})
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

// The ID of a ranged payment omits its sequence number, so only the leaf proves that.
func TestEveryFieldOfARangedPaymentIsProven(t *testing.T) {
	fields := payment.Payment{Payer: payment.Address{1}, Payee: payment.Address{2}, Sequence: 7, Amount: 5, Kind: payment.KindTransfer, LastEpoch: 9, Nonce: 3}
	entry := NewEntry(fields.ComputeID(payment.NetworkID{}), 1, &fields)
	entry.Time, entry.Proof = convertMillis(0), &EntryProof{}
	header := &ledger.Header{Number: 1, PaymentCount: 1, PaymentsRoot: fields.HashLeaf(entry.PaymentID)}
	encoded, err := json.Marshal(entry)
	require.NoError(t, err)
	verifyEntry := func(editEntry func(*Entry)) error {
		var decoded Entry
		require.NoError(t, json.Unmarshal(encoded, &decoded))
		editEntry(&decoded)
		return (&exporter{summary: Summary{Address: fields.Payee, Closing: Balance{Checkpoint: 1}}}).addEntry(&decoded, header)
	}
	require.NoError(t, verifyEntry(func(*Entry) {}))
	require.ErrorContains(t, verifyEntry(func(entry *Entry) { entry.Sequence++ }), "Merkle path")
	require.ErrorContains(t, verifyEntry(func(entry *Entry) { entry.LastEpoch = "10" }), "do not match its ID")
	require.ErrorContains(t, verifyEntry(func(entry *Entry) { entry.Kind = "other" }), "do not match its ID")
}
