package lane

import (
	"errors"

	"voltra.dev/voltra/payment"
)

// Authorities gives the key records of the snapshots up to the applied one (R26). It is safe for concurrent use.
// accountCount selects a snapshot. An index is NoIndex or that of the account.
type Authorities interface {
	KeySource
	// IsSigner reports whether key signs for account.
	IsSigner(account *payment.Address, index uint32, key *payment.Address, accountCount uint32) bool
	// CanCreateKeyRecord reports whether the payer of spend can create the key record that is its payee.
	CanCreateKeyRecord(spend *Payment, accountCount uint32) bool
}

// These errors are results of Rules.CheckAuthority and Rules.CheckVoidAuthority.
var (
	ErrWrongSigner     = errors.New("the key that has signed is not the signer of the account")
	ErrKeyRecordDenied = errors.New("the payee is a key record that exists, or that the payer cannot create")
)

// CheckAuthority returns why R26 keeps a payment that is not a void out of the batches of the rules' epoch.
// It denies every key record while AllowsSecretVoids holds, because those have no effect.
func (r Rules) CheckAuthority(spend *Payment, authorities Authorities) error {
	account, index, signer := &spend.Payer, spend.PayerIndex, &spend.Payer
	if spend.HasCredentials() {
		account, index, signer = new(spend.GetAuthorizer()), NoIndex, new(spend.GetSigner())
	}
	if !authorities.IsSigner(account, index, signer, r.AccountCount) {
		return ErrWrongSigner
	}
	if recordType, _ := spend.Payee.ParseKeyRecord(); recordType != 0 && (r.AllowsSecretVoids || !authorities.CanCreateKeyRecord(spend, r.AccountCount)) {
		return ErrKeyRecordDenied
	}
	return nil
}

// CheckVoidAuthority is CheckAuthority for a void. Each void needs a signature of the payer's signer, or a proof of one.
func (r Rules) CheckVoidAuthority(void *payment.Void, authorities Authorities) error {
	target := &void.Target
	if !authorities.IsSigner(&target.Payer, NoIndex, new(target.GetSigner()), r.AccountCount) ||
		void.Authority == payment.AuthorityPayee && !authorities.IsSigner(&target.Payee, NoIndex, new(target.GetPayeeSigner()), r.AccountCount) {
		return ErrWrongSigner
	}
	return nil
}

// checkBatchAuthority applies R26 to every entry. A batch from before the upgrade can pay any address.
func (r Rules) checkBatchAuthority(batch *Batch, authorities Authorities) error {
	for index := range batch.Payments {
		if packed := &batch.Payments[index]; !packed.IsVoid() {
			if err := r.CheckAuthority(packed, authorities); err != nil && (!r.AllowsSecretVoids || !errors.Is(err, ErrKeyRecordDenied)) {
				return err
			}
		}
	}
	for index := range batch.Voids {
		if err := r.CheckVoidAuthority(&batch.Voids[index].Void, authorities); err != nil {
			return err
		}
	}
	return nil
}

// CountSlots returns how many of a batch's MaxBatchPayments the payment takes, so that credentials stay within the bytes of a full batch.
func (p *Payment) CountSlots() int {
	if !p.HasCredentials() {
		return 1
	}
	var storage [payment.MaxCredentialsSize]byte
	return 1 + (len(p.AppendCredentials(storage[:0]))+budgetBytesPerPayment-1)/budgetBytesPerPayment
}
