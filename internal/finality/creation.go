package finality

import (
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// FindMissingCreationRecord returns a creation record that R27 requires for spend in both live epochs, and that no final payment has created.
func (t *Tracker) FindMissingCreationRecord(spend *lane.Payment) (record payment.Address, isMissing bool) {
	return t.findMissingCreationRecord(spend, func(address *payment.Address) bool {
		_, exists := t.GetAccount(address)
		return exists
	})
}

func (t *Tracker) findMissingCreationRecord(spend *lane.Payment, hasAccount func(*payment.Address) bool) (record payment.Address, isMissing bool) {
	header := t.state.GetHeader()
	if t.state.HasFreeAccounts(header.PreviousAccountCount) || t.state.GetGovernance().Current.ProtocolVersion < wire.Version10 {
		return record, false
	}
	return spend.FindMissingCreationRecord(header.AccountCount, hasAccount)
}

// findRequiredAccount returns the account that the applied snapshot lacks, and that another payment must create before the target
// of a void is payable: the payee of too small a first deposit, or else the creation record of the payee.
func (t *Tracker) findRequiredAccount(target *lane.Payment) (account accountRef, isRequired bool) {
	if payee := t.resolvePayee(target); payee.index != lane.NoIndex || !t.rules.CanCreateAccount(target.Amount) {
		return payee, payee.index == lane.NoIndex
	}
	record, isMissing := t.findMissingCreationRecord(target, func(address *payment.Address) bool {
		_, exists := t.state.FindIndex(address)
		return exists
	})
	return accountRef{key: &record, index: lane.NoIndex}, isMissing
}
