package client

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"voltra.dev/voltra/payment"
)

// transferLifetime is the lifetime of the payments that the SDK makes for a key record or a reserve.
const transferLifetime = time.Minute

// ErrKeyRecorded means that an earlier payment has given the account this key. A key that was replaced since cannot return.
var ErrKeyRecorded = errors.New("the ledger has already recorded this key for the account")

// ErrRecoveryIgnored means that the account had named another recovery account just before, which is the one that counts.
var ErrRecoveryIgnored = errors.New("this recovery account has no effect, because the account has named another one first; if nobody of yours did that, its key has leaked, so move the funds to a new account")

// sendTransfer pays amount, unless the wallet file has a payment of any amount with that payee and reference. It then returns that one.
func (w *Wallet) sendTransfer(ctx context.Context, payee payment.Address, amount uint64, reference payment.Reference) (payment.Signed, Result, error) {
	lastEpoch, err := w.config.Client.ComputeLastEpoch(ctx, transferLifetime)
	if err != nil {
		return payment.Signed{}, Result{}, err
	}
	return w.Send(ctx, payment.Request{
		Payee: payee, Amount: amount, MinAmount: 1, Reference: reference, ExpiresAt: uint64(time.Now().Add(transferLifetime).Unix()), LastEpoch: lastEpoch,
	})
}

// deriveTransferReference identifies a deposit by the next sequence number of its payee, so a repeated call pays it once.
func deriveTransferReference(sequence uint64) payment.Reference {
	return payment.Reference(binary.BigEndian.AppendUint64([]byte("voltra/k"), sequence))
}

// SetRecoveryAccount names the account that can replace the key of account. The wallet is that of account itself the first time,
// and afterwards that of the present recovery account. It pays the minimum first deposit for the record, and
// tops recovery up to that amount, so that it can pay for one replacement. It returns like Send, once the record is in effect,
// or with ErrRecoveryIgnored.
func (w *Wallet) SetRecoveryAccount(ctx context.Context, account, recovery payment.Address) (Result, error) {
	c, recordType := w.config.Client, payment.RecordNextRecovery
	if recovery == account {
		return Result{}, errors.New("the recovery account must differ from the account")
	} else if account == w.GetAddress() {
		recordType = payment.RecordFirstRecovery
	}
	funds, err := c.readAccountAfter(ctx, recovery, 0)
	if err != nil {
		return Result{}, err
	}
	result, err := w.createKeyRecord(ctx, recordType, account, recovery)
	if deposit := c.config.Network.minFirstDeposit; (err == nil || errors.Is(err, ErrKeyRecorded)) && funds.Balance < deposit {
		if _, _, err := w.sendTransfer(ctx, recovery, deposit-funds.Balance, deriveTransferReference(funds.NextSequence)); err != nil {
			return result, fmt.Errorf("the recovery account is set, but it needs %s to replace a key: %w", payment.FormatAmount(deposit), err)
		}
	}
	return result, err
}

// ReplaceKey makes publicKey the only key that signs for account. The wallet is that of the recovery account, and pays the minimum
// first deposit. It returns like Send, once the old key can spend no more. Sign with payment.Key.WithAccount from then on.
func (w *Wallet) ReplaceKey(ctx context.Context, account, publicKey payment.Address) (Result, error) {
	return w.createKeyRecord(ctx, payment.RecordSigner, account, publicKey)
}

func (w *Wallet) createKeyRecord(ctx context.Context, recordType payment.KeyRecordType, account, key payment.Address) (Result, error) {
	c := w.config.Client
	proven, err := c.readAccountAfter(ctx, account, 0)
	if err == nil && !proven.IsVerified {
		err = fmt.Errorf("no gateway proves an account for %s; it needs a first deposit", account)
	}
	if err != nil {
		return Result{}, err
	}
	record := payment.ComputeKeyRecord(recordType, account, proven.index, key)
	if existing, err := c.readAccountAfter(ctx, record, 0); err != nil {
		return Result{}, err
	} else if existing.IsVerified {
		return Result{}, cmp.Or(checkKeyRecord(&existing), ErrKeyRecorded)
	}
	_, result, err := w.sendTransfer(ctx, record, c.config.Network.minFirstDeposit, deriveTransferReference(0))
	if err != nil {
		return result, err
	}
	// The certificate of that checkpoint also ends the next epoch, which is the last one with the earlier records (R26).
	created, err := c.readExistingAccount(ctx, record, result.Epoch)
	if err != nil {
		return result, fmt.Errorf("the key record is final, but no gateway has proven its effect in checkpoint %d: %w", result.Epoch+1, err)
	}
	return result, checkKeyRecord(&created)
}

func checkKeyRecord(record *Account) error {
	if record.NextSequence == payment.IgnoredRecordSequence {
		return ErrRecoveryIgnored
	}
	return nil
}

// GetAddress returns the address of the wallet's account.
func (w *Wallet) GetAddress() payment.Address { return w.config.Key.GetAddress() }
