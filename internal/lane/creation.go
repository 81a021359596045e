package lane

import (
	"errors"

	"voltra.dev/voltra/payment"
)

// ErrCreationRecordMissing is a result of Rules.CheckAuthority and Rules.CheckCreation.
var ErrCreationRecordMissing = errors.New("the payee or the register has neither an account nor a creation record, and no free accounts are left")

// FindMissingCreationRecord returns the creation record that the payee or the register of the payment lacks (R27).
// hasAccount must hold for at least the first accountCount accounts.
func (p *Payment) FindMissingCreationRecord(accountCount uint32, hasAccount func(*payment.Address) bool) (record payment.Address, isMissing bool) {
	findRecord := func(account payment.Address) (payment.Address, bool) {
		if hasAccount(&account) {
			return payment.Address{}, false
		}
		record := payment.ComputeCreationRecord(account)
		return record, !hasAccount(&record)
	}
	if p.PayeeIndex >= accountCount && !p.Payee.IsRecord() {
		record, isMissing = findRecord(p.Payee)
	}
	if !isMissing && (p.Kind == payment.KindLock || p.Kind == payment.KindCapture) {
		return findRecord(p.GetRegister())
	}
	return record, isMissing
}

// CheckCreation applies R27 to a payment that is not a void.
func (r Rules) CheckCreation(spend *Payment, authorities Authorities) error {
	if !r.LimitsFreeAccounts || authorities.HasFreeAccounts(r.AccountCount) {
		return nil
	}
	hasAccount := func(address *payment.Address) bool {
		index, exists := authorities.FindIndex(address)
		return exists && index < r.AccountCount
	}
	if _, isMissing := spend.FindMissingCreationRecord(r.AccountCount, hasAccount); isMissing {
		return ErrCreationRecordMissing
	}
	return nil
}
