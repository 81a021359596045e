package lane

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

// listedAccounts is a ledger without free accounts.
type listedAccounts struct {
	payerKeySource
	addresses []payment.Address // by index
}

func (listedAccounts) HasFreeAccounts(uint32) bool { return false }

func (l listedAccounts) FindIndex(key *payment.Address) (uint32, bool) {
	index := slices.Index(l.addresses, *key)
	return uint32(index), index >= 0
}

// A validator that counted the records of checkpoint e-1 would accept a batch that others hold as a proof against its batcher.
func TestOnlyTheSnapshotOfTheRulesPermitsACreation(t *testing.T) {
	operator, newAccount := payment.Address{1}, payment.Address{2}
	for name, fields := range map[string]payment.Payment{
		"payee": {Payee: newAccount}, "lock": {Kind: payment.KindLock, Payee: operator}, "capture": {Kind: payment.KindCapture, Payee: operator, Nonce: 32},
	} {
		spend, created := &Payment{Signed: payment.Signed{Payment: fields}, PayeeIndex: NoIndex}, newAccount
		if fields.IsOfReserve() {
			created = fields.GetRegister()
		}
		for _, permitting := range []payment.Address{created, payment.ComputeCreationRecord(created)} {
			accounts := listedAccounts{addresses: []payment.Address{operator, permitting}}
			require.ErrorIs(t, Rules{AccountCount: 1, LimitsFreeAccounts: true}.CheckCreation(spend, accounts), ErrCreationRecordMissing, name)
			require.NoError(t, Rules{AccountCount: 2, LimitsFreeAccounts: true}.CheckCreation(spend, accounts), name)
			require.NoError(t, Rules{AccountCount: 1}.CheckCreation(spend, accounts), "%s before wire version 10", name)
		}
	}
}

func TestRecordsNeedNoCreationRecord(t *testing.T) {
	for _, record := range []payment.Address{payment.ComputeCreationRecord(payment.Address{}), payment.ComputeKeyRecord(payment.RecordSigner, payment.Address{}, 0, payment.Address{})} {
		spend := &Payment{Signed: payment.Signed{Payment: payment.Payment{Payee: record}}, PayeeIndex: NoIndex}
		require.NoError(t, Rules{LimitsFreeAccounts: true}.CheckCreation(spend, listedAccounts{}))
	}
}
