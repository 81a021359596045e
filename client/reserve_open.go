package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"voltra.dev/voltra/payment"
)

const (
	// maxConcurrentRegisterReads limits the requests of one ReserveFile.Open.
	maxConcurrentRegisterReads = 8
	// depositLifetime outlasts the last epoch of a deposit. Between an earlier expiry and that epoch, it could neither apply nor be refused.
	depositLifetime = 24 * time.Hour
	// maxClockLead tolerates a clock that is set to another time zone.
	maxClockLead = 27 * time.Hour
)

// reserveOpening is one call of ReserveFile.Open. It reads the ledger, sends the one payment that is missing, and reads again,
// until a proof shows the amount and the deadline. It holds no lock while it waits, so a tap never waits for it.
type reserveOpening struct {
	file             ReserveFile
	wallet           *Wallet
	client           *Client
	amount, deadline uint64
	// state is the file after the latest edit. It is stored with the first one.
	state *reserveState
	// initialVouchers holds those that were signed before the call.
	initialVouchers map[voucherNumber]bool
	// checksUnusedNumbers is true until a current checkpoint has shown that no later copy of the file has a captured voucher.
	checksUnusedNumbers bool
	// hasOwnCheckpoint means that the reads follow the outcome of a payment of this call, so they are current whatever the device's clock is.
	hasOwnCheckpoint bool
	// certifiedSeconds is the time of the newest checkpoint if the file is a copy, or 0. The device's clock can be ahead.
	certifiedSeconds uint64
}

// endedPayment is a deposit or a lock that cannot apply after checkpoint epoch. The zero value is none.
type endedPayment struct {
	reference payment.Reference
	epoch     uint64
	// status is pending if the validators have forgotten the outcome.
	status payment.Status
}

// Open pays from wallet into the reserve for operator until amount is available, and locks it until deadline, unless it is locked for longer.
// The result is proven by a checkpoint that holds the lock. The same call tops a reserve up, extends it, and continues after any error.
// Vouchers that are signed during the call are spent from amount. The operator then has to endorse the reserve.
//
// The error matches ErrReserveLocked if the ledger shows another file of the reserve, or a later copy of this one.
// This file then signs nothing until that deadline has passed.
func (f ReserveFile) Open(ctx context.Context, wallet *Wallet, operator payment.Address, amount uint64, deadline time.Time) (ReserveStatus, error) {
	c, reserve := wallet.config.Client, payment.Reserve{Owner: f.Key.GetAddress(), Operator: operator, VoucherKey: f.Key.GetPublicKey()}
	state, err := f.loadState()
	if errors.Is(err, fs.ErrNotExist) {
		state = &reserveState{Format: reserveFileFormat, Network: c.config.Network.GetID(), Reserve: reserve}
	} else if err != nil {
		return ReserveStatus{}, err
	}
	if err := f.checkReserve(state, c.config.Network.GetID(), reserve); err != nil {
		return ReserveStatus{}, err
	}
	o := &reserveOpening{file: f, wallet: wallet, client: c, amount: amount, deadline: uint64(deadline.Unix()), state: state, checksUnusedNumbers: state.Deadline > 0}
	o.initialVouchers = map[voucherNumber]bool{}
	for _, record := range state.Vouchers {
		o.initialVouchers[voucherNumber{number: record.Number, expiresAt: record.ExpiresAt}] = true
	}
	if state.isReadOnly {
		header, err := c.fetchHeader(ctx, nil)
		if err != nil {
			return ReserveStatus{}, err
		}
		o.certifiedSeconds = header.TimeMillis / 1000
	}
	if err := o.dropLostHistory(ctx); err != nil {
		return ReserveStatus{}, err
	}
	for ended, isDone := (endedPayment{}), false; !isDone; {
		if !deadline.After(time.Now()) || deadline.Unix() > payment.MaxDeadline {
			return ReserveStatus{}, fmt.Errorf("deadline is %s, expected a time from now to %s", deadline.UTC().Format(time.RFC3339), payment.FormatTime(payment.MaxDeadline))
		}
		if ended, isDone, err = o.runStep(ctx, ended); err != nil {
			return ReserveStatus{}, err
		}
	}
	return o.state.getStatus(), nil
}

func (f ReserveFile) checkReserve(state *reserveState, network payment.NetworkID, reserve payment.Reserve) error {
	if state.Reserve != reserve || state.Network != network {
		return fmt.Errorf("%s belongs to another reserve: that of %s for %s, with the voucher key %s, on the network %.8s",
			f.Path, state.Reserve.Owner, state.Reserve.Operator, state.Reserve.VoucherKey, state.Network)
	}
	return nil
}

func (o *reserveOpening) editState(edit func(*reserveState)) error {
	state, err := o.file.editOrCreateState(o.state, func(state *reserveState) error {
		if state.isReadOnly = state.readOnlyUntil > o.certifiedSeconds; state.isReadOnly {
			return ErrReserveLocked
		}
		edit(state)
		return o.file.checkReserve(state, o.state.Network, o.state.Reserve) // Another call can have created the file.
	})
	if err == nil {
		o.state = state
	}
	return err
}

// computeDeposit does not replace the vouchers that are signed during the call. Otherwise a tap during each deposit would require another one.
func (o *reserveOpening) computeDeposit(state *reserveState) uint64 {
	amount := o.amount
	for _, record := range state.Vouchers {
		if !o.initialVouchers[voucherNumber{number: record.Number, expiresAt: record.ExpiresAt}] {
			amount -= min(amount, record.Amount)
		}
	}
	return state.computeDeposit(amount)
}

// runStep records the ledger after previous, and sends at most one payment.
func (o *reserveOpening) runStep(ctx context.Context, previous endedPayment) (ended endedPayment, isDone bool, err error) {
	evidence, err := o.readEvidence(ctx, previous)
	if err != nil {
		return ended, false, err
	}
	var hasOtherSigner bool
	if err := o.editState(func(state *reserveState) {
		if state.Deposit != nil && state.Deposit.Reference == previous.reference {
			state.Deposit = nil
		}
		if state.Lock != nil && state.Lock.Reference == previous.reference {
			state.endLock(previous.status, evidence)
		}
		hasOtherSigner = state.applyEvidence(evidence, time.Now())
	}); err != nil {
		return ended, false, err
	}
	isCurrent := evidence.account.hasCurrentCheckpoint || o.hasOwnCheckpoint
	o.checksUnusedNumbers = o.checksUnusedNumbers && (!isCurrent || o.state.Lock != nil)
	switch {
	case o.state.Lock != nil:
		ended, err = o.sendLock(ctx, *o.state.Lock, true)
	case hasOtherSigner && evidence.deadline > evidence.grace.GetCaptureTime(uint64(time.Now().Unix())):
		err = fmt.Errorf("%w: another reserve file, or a later copy of this one, signs its vouchers until %s; use that file, or repeat this after that time",
			ErrReserveLocked, payment.FormatTime(max(evidence.deadline, evidence.grace.EndsAt)))
	case hasOtherSigner && evidence.account.hasCurrentCheckpoint: // A checkpoint will soon show that its deadline has passed.
		sleepFor(ctx, pollInterval)
	case !hasOtherSigner && o.computeDeposit(o.state) > 0:
		ended, err = o.sendDeposit(ctx)
	case !hasOtherSigner && o.state.Deadline < o.deadline:
		ended, err = o.startLock(ctx, evidence)
	case hasOtherSigner || !isCurrent:
		err = fmt.Errorf("%w: no gateway proves the reserve in a recent checkpoint%s", ErrUnproven, o.client.checks.describeClock())
	default:
		isDone = true
	}
	return ended, isDone, err
}

func (o *reserveOpening) readEvidence(ctx context.Context, previous endedPayment) (evidence *reserveEvidence, err error) {
	c, address, minCheckpoint := o.client, o.state.Reserve.ComputeAddress(), max(previous.epoch, o.state.Checkpoint.Number)
	indexes, usedIndexes := o.state.listRegisters(o.checksUnusedNumbers), o.state.listRegisters(false)
	registers := make([]Account, len(indexes))
	reads, readContext := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentRegisterReads)
	for position, index := range indexes {
		reads.Go(func() (err error) {
			registers[position], err = c.readAccountAfter(readContext, payment.ComputeRegisterAddress(address, uint16(index)), minCheckpoint)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	evidence = &reserveEvidence{registers: map[int]uint64{}}
	for position, index := range indexes {
		evidence.registers[index], minCheckpoint = registers[position].NextSequence, max(minCheckpoint, registers[position].Checkpoint.Number)
	}
	readAccount := c.readAccountAfter
	if o.state.Checkpoint.Number > 0 || previous.status.IsPaid() {
		readAccount = c.readExistingAccount
	} else if previous.epoch > 0 { // Its absence shows that a deposit has not applied.
		readAccount = c.readAccountOrAbsence
	}
	if evidence.account, err = readAccount(ctx, address, minCheckpoint); err != nil || evidence.account.NextSequence == 0 {
		return evidence, err
	}
	evidence.hasOlderRegister = slices.ContainsFunc(registers, func(register Account) bool {
		return register.IsVerified && register.Checkpoint.Number < evidence.account.Checkpoint.Number
	}) || slices.ContainsFunc(usedIndexes, func(index int) bool { return !registers[slices.Index(indexes, index)].IsVerified })
	readRegister := c.readAccountOrAbsence // A reserve can be released without a lock.
	if o.state.Deadline > 0 || o.state.Lock != nil && o.state.Lock.Reference == previous.reference && previous.status.IsPaid() {
		readRegister = c.readExistingAccount
	}
	register, err := readRegister(ctx, payment.ComputeRegisterAddress(address, payment.DeadlineRegister), evidence.account.Checkpoint.Number)
	evidence.deadline = register.NextSequence
	isExpired := func(expiresAt uint64) bool {
		return expiresAt > 0 && int64(expiresAt) <= evidence.account.Checkpoint.Cutoff.Unix()
	}
	if err == nil && (isExpired(evidence.deadline) || slices.ContainsFunc(o.state.Registers, func(own registerRecord) bool { return isExpired(own.ExpiresAt) })) {
		evidence.grace, err = c.readCaptureGrace(ctx, evidence.account.Checkpoint.Number)
	}
	return evidence, err
}

// readLatestNumber precedes each payment. Callers compute the deadline by the device's clock, and nothing shortens a lock.
func (o *reserveOpening) readLatestNumber(ctx context.Context) (uint64, error) {
	header, err := o.client.fetchHeader(ctx, nil)
	if err != nil {
		return 0, err
	}
	if measureAge(header.TimeMillis) > maxClockLead {
		return 0, fmt.Errorf("%w: this device's clock shows %s, and the newest certified checkpoint is of %s; check the clock",
			ErrUnproven, payment.FormatTime(uint64(time.Now().Unix())), payment.FormatTime(header.TimeMillis/1000))
	}
	return header.Number, nil
}

// sendDeposit continues the deposit of an earlier call, if the file has one. After its last epoch, only the balance matters.
func (o *reserveOpening) sendDeposit(ctx context.Context) (endedPayment, error) {
	latestNumber, err := o.readLatestNumber(ctx)
	if err != nil {
		return endedPayment{}, err
	}
	reference, _ := NewReference()
	if err := o.editState(func(state *reserveState) {
		if amount := o.computeDeposit(state); state.Deposit == nil && amount > 0 {
			state.Deposit = &pendingDeposit{
				Amount: amount, TargetBalance: state.Balance + amount, Reference: reference,
				ExpiresAt: uint64(time.Now().Add(depositLifetime).Unix()), LastEpoch: payment.ComputeLastEpoch(latestNumber, transferLifetime),
			}
		}
	}); err != nil || o.state.Deposit == nil {
		return endedPayment{}, err
	}
	deposit := *o.state.Deposit
	if latestNumber >= deposit.LastEpoch {
		return endedPayment{reference: deposit.Reference, epoch: deposit.LastEpoch}, nil
	}
	_, result, err := o.wallet.Send(ctx, payment.Request{
		Payee: o.state.Reserve.ComputeAddress(), Amount: deposit.Amount, Reference: deposit.Reference, ExpiresAt: deposit.ExpiresAt, LastEpoch: deposit.LastEpoch,
	})
	_, isRefused := errors.AsType[*RefusedError](err)
	if _, isDeclined := errors.AsType[*DeclinedError](err); !isRefused && !isDeclined {
		o.hasOwnCheckpoint = o.hasOwnCheckpoint || err == nil && deposit.Reference == reference
		return endedPayment{reference: deposit.Reference, epoch: result.Epoch, status: result.Status}, err
	} else if deposit.Reference != reference { // The failure of an earlier call is no result of this one.
		err = nil
	}
	return endedPayment{}, errors.Join(err, o.editState(func(state *reserveState) {
		if state.Deposit != nil && *state.Deposit == deposit {
			state.Deposit = nil
		}
	}))
}

// startLock records and sends the next lock, unless a concurrent call has changed the file since evidence was read.
func (o *reserveOpening) startLock(ctx context.Context, evidence *reserveEvidence) (endedPayment, error) {
	account := &evidence.account
	if account.Balance == 0 && o.state.Balance == 0 {
		return endedPayment{}, ErrReserveEmpty
	}
	latestNumber, err := o.readLatestNumber(ctx)
	if err != nil {
		return endedPayment{}, err
	}
	var lock *pendingLock
	if err := o.editState(func(state *reserveState) {
		if state.Lock == nil && state.Deadline == o.state.Deadline && state.Checkpoint.Number == account.Checkpoint.Number {
			lock = state.beginLock(o.deadline, payment.ComputeLastEpoch(latestNumber, reservePaymentLifetime), evidence, time.Now())
			state.Lock = lock
		}
	}); err != nil || lock == nil {
		return endedPayment{}, err
	}
	return o.sendLock(ctx, *lock, false)
}

// sendLock returns an error for a refusal only if another lock would get it too.
func (o *reserveOpening) sendLock(ctx context.Context, lock pendingLock, isResumed bool) (endedPayment, error) {
	submitContext, canBeForgotten := ctx, isResumed && o.state.Checkpoint.Number >= lock.LastEpoch
	if canBeForgotten {
		var cancel context.CancelFunc
		submitContext, cancel = context.WithTimeout(ctx, forgottenOutcomeTimeout)
		defer cancel()
	}
	signed := o.file.Key.SignReferencedLock(o.state.Network, o.state.Reserve, 1, lock.Deadline, lock.LastEpoch, lock.Reference)
	result, err := o.client.Submit(submitContext, &signed, ExpectAnySale())
	if result.Evidence == "" && canBeForgotten && ctx.Err() == nil {
		return endedPayment{reference: lock.Reference, epoch: lock.LastEpoch}, nil
	}
	o.hasOwnCheckpoint = o.hasOwnCheckpoint || err == nil && !isResumed
	if refusal, isRefused := errors.AsType[*RefusedError](err); isRefused && (isResumed || refusal.Code == "" || refusal.Code == "expired" || refusal.Code == "insufficient_funds") {
		err = nil
	}
	return endedPayment{reference: lock.Reference, epoch: result.Epoch, status: result.Status}, err
}
