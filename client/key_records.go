package client

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"voltra.dev/voltra/internal/walletstate"
	"voltra.dev/voltra/payment"
)

// transferLifetime sets the last epoch of the payments that the SDK makes for a key record or a reserve.
const transferLifetime = time.Minute

// ErrKeyRecorded means that an earlier payment has given the account this key. A key that was replaced since cannot return.
var ErrKeyRecorded = errors.New("the ledger has already recorded this key for the account; it is in effect unless a later one has replaced it")

// ErrRecoveryIgnored means that the account had named another recovery account just before, which is the one that counts.
var ErrRecoveryIgnored = errors.New("this recovery account has no effect, because the account has named another one first; if nobody of yours did that, its key has leaked, so move the funds to a new account")

// ErrRecoveryUnfunded means that the recovery account is in effect, but can lack the minimum first deposit that a replacement costs. Anybody can pay it that.
var ErrRecoveryUnfunded = errors.New("the recovery account is set, but it is not funded")

// keyReferencePrefix starts the reference of each payment of a key command.
const keyReferencePrefix = "voltra/k"

// findTransfer returns the request by which a repeated call pays payee once, and the state of its payment, or 0 without one. sequence is the next one of payee.
// It skips each earlier payment that is refused, or that has no outcome and cannot apply after checkpoint. So the caller must have seen the need in that checkpoint.
// A payment that a restore has lost counts as pending, unless the restored chain is far from its last epoch.
func (w *Wallet) findTransfer(ctx context.Context, payee payment.Address, amount, sequence, checkpoint uint64) (request payment.Request, state walletstate.State, err error) {
	request = payment.Request{Payee: payee, Amount: amount, MinAmount: 1, ExpiresAt: uint64(time.Now().Add(depositLifetime).Unix())}
	for attempt := uint64(0); ; attempt++ {
		request.Reference = payment.Reference(binary.BigEndian.AppendUint64([]byte(keyReferencePrefix), attempt<<48|sequence))
		record, err := w.compareSale(ctx, request)
		if record.IsLost() && record.Signed.LastEpoch > checkpoint+payment.MaxLifetimeEpochs {
			continue
		} else if record.IsLost() {
			record.State = walletstate.StatePending
		}
		if status := record.GetStatus(); err != nil || record.State == 0 || status.IsPaid() || status == payment.StatusPending && record.Signed.LastEpoch > checkpoint {
			return request, record.State, err
		}
	}
}

// sendTransfer sends a result of findTransfer.
func (w *Wallet) sendTransfer(ctx context.Context, request payment.Request) (result Result, err error) {
	w.keyTransfers.Store(walletstate.GetSaleKey(request), struct{}{})
	if request.LastEpoch, err = w.config.Client.ComputeLastEpoch(ctx, transferLifetime); err == nil {
		_, result, err = w.Send(ctx, request)
	}
	return result, err
}

// SetRecoveryAccount names the account that can replace the key of account. The wallet is that of account itself the first time,
// and afterwards that of the present recovery account. It pays the minimum first deposit for the record, and
// tops recovery up to that amount, so that it can pay for one replacement. It returns like Send, once the record is in effect,
// or with ErrRecoveryIgnored or ErrRecoveryUnfunded.
func (w *Wallet) SetRecoveryAccount(ctx context.Context, account, recovery payment.Address) (Result, error) {
	c, recordType := w.config.Client, payment.RecordNextRecovery
	if recovery == account {
		return Result{}, errors.New("the recovery account must differ from the account")
	} else if account == w.GetAddress() {
		recordType = payment.RecordFirstRecovery
	}
	latest, err := c.GetLatestCheckpoint(ctx)
	if err != nil {
		return Result{}, err
	}
	funds, err := c.readAccountAfter(ctx, recovery, latest.Number)
	if err != nil {
		return Result{}, err
	}
	result, err := w.createKeyRecord(ctx, recordType, account, recovery)
	if deposit := c.config.Network.minFirstDeposit; (err == nil || errors.Is(err, ErrKeyRecorded)) && funds.Balance < deposit {
		request, _, fundingError := w.findTransfer(ctx, recovery, deposit-funds.Balance, funds.NextSequence, latest.Number)
		if fundingError == nil {
			_, fundingError = w.sendTransfer(ctx, request)
		}
		if fundingError != nil && err == nil {
			err = fmt.Errorf("%w: it needs %s to replace a key: %w", ErrRecoveryUnfunded, payment.FormatAmount(deposit), fundingError)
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
	existing, err := c.readAccountAfter(ctx, record, proven.Checkpoint.Number)
	if err != nil {
		return Result{}, err
	}
	checkpoint := proven.Checkpoint.Number
	if existing.IsVerified { // Only the outcome of an earlier payment is missing.
		checkpoint = 0
	}
	request, state, err := w.findTransfer(ctx, record, c.config.Network.minFirstDeposit, 0, checkpoint)
	assignment := keyAssignment{recordType, account, proven.index, key}
	if err != nil {
		return Result{}, err
	} else if existing.IsVerified {
		return w.resumeKeyRecord(ctx, request, state, &existing, assignment)
	}
	result, err := w.sendTransfer(ctx, request)
	if err != nil {
		return result, err
	}
	// The certificate of that checkpoint also ends the next epoch, which is the last one with the earlier records (R26).
	created, err := c.readExistingAccount(ctx, record, result.Epoch)
	if err != nil {
		return result, fmt.Errorf("the key record is final, but no gateway has proven its effect in checkpoint %d: %w", result.Epoch+1, err)
	}
	if state == 0 || state == walletstate.StatePending && c.isCreatedAfter(ctx, &created, checkpoint) {
		return result, checkKeyRecord(&created)
	}
	return w.resumeKeyRecord(ctx, request, state, &created, assignment) // The absence had no proof, and the payment can be old.
}

// isCreatedAfter reports whether a certified header shows that checkpoint lacks the proven account.
func (c *Client) isCreatedAfter(ctx context.Context, account *Account, checkpoint uint64) bool {
	header, err := c.fetchHeader(ctx, &checkpoint)
	return err == nil && account.index >= header.AccountCount
}

// keyAssignment is the content of a key record.
type keyAssignment struct {
	recordType   payment.KeyRecordType
	account      payment.Address
	accountIndex uint32
	key          payment.Address
}

// resumeKeyRecord succeeds for a record that exists only if an earlier call of this wallet has paid for it, and the record has no successor.
func (w *Wallet) resumeKeyRecord(ctx context.Context, request payment.Request, state walletstate.State, existing *Account, assignment keyAssignment) (Result, error) {
	if state != 0 {
		sendContext, cancel := context.WithTimeout(ctx, forgottenOutcomeTimeout)
		defer cancel()
		if result, err := w.sendTransfer(sendContext, request); err == nil && w.isLatestRecord(ctx, assignment, &result) {
			return result, checkKeyRecord(existing)
		}
	}
	return Result{}, cmp.Or(checkKeyRecord(existing), ErrKeyRecorded)
}

// isLatestRecord reports whether no account can have replaced the record of result. A recovery account that it names must have made no payment,
// and the one that has paid for it no other: even an earlier payment can have named a successor, which R26 applies two epochs later.
// Only a current checkpoint shows that, because result can be of any age.
func (w *Wallet) isLatestRecord(ctx context.Context, assignment keyAssignment, result *Result) bool {
	c := w.config.Client
	if assignment.recordType != payment.RecordSigner {
		if recovery, err := c.readAccountOrAbsence(ctx, assignment.key, result.Epoch); err != nil || recovery.NextSequence != 0 || recovery.IsVerified && !recovery.hasCurrentCheckpoint {
			return false
		}
	}
	if assignment.recordType == payment.RecordFirstRecovery {
		return true
	}
	proof, err := c.FetchReceipt(ctx, result.PaymentID)
	if err != nil || proof.Sequence == nil || *proof.Sequence != 0 {
		return false
	}
	payer, err := c.readExistingAccount(ctx, w.GetAddress(), proof.Epoch)
	return err == nil && payer.NextSequence == 1 && payer.hasCurrentCheckpoint && w.isLastSuccessor(ctx, assignment, proof.Epoch)
}

// isLastSuccessor reports whether the predecessor of the wallet's account has named no further one, given that the account had the authority in epoch.
// A predecessor keeps its own for one epoch after the record, and snapshot epoch-2 holds that epoch if the record is in the snapshot before.
func (w *Wallet) isLastSuccessor(ctx context.Context, assignment keyAssignment, epoch uint64) bool {
	c := w.config.Client
	record, err := c.readAccountOrAbsence(ctx, payment.ComputeKeyRecord(payment.RecordNextRecovery, assignment.account, assignment.accountIndex, w.GetAddress()), epoch)
	if err != nil || !record.IsVerified { // The first recovery account has no predecessor.
		return err == nil
	}
	header, err := c.fetchHeader(ctx, new(epoch-3))
	return err == nil && record.index < header.AccountCount
}

func checkKeyRecord(record *Account) error {
	if record.NextSequence == payment.IgnoredRecordSequence {
		return ErrRecoveryIgnored
	}
	return nil
}

// GetAddress returns the address of the wallet's account.
func (w *Wallet) GetAddress() payment.Address { return w.config.Key.GetAddress() }
