package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/payment"
)

const reserveFileFormat = "voltra/reserve-file/1"

// These errors are results of ReserveFile.SignVoucher. No voucher was signed.
var (
	ErrReserveExhausted = errors.New("the reserve does not cover the amount")
	ErrNotEndorsed      = errors.New("the reserve has no endorsement with a deadline in the future")
)

// ReserveFile is the owner's side of one reserve. The file records each voucher before it leaves the process, so that no number
// is signed twice. Keep exactly one copy, and never restore an older one. Calls can be concurrent, also from several processes.
type ReserveFile struct {
	Path string
	// Key is the owner's key, and signs the vouchers.
	Key *payment.Key
}

// ReserveStatus is what a ReserveFile records.
type ReserveStatus struct {
	payment.Reserve
	Address payment.Address `json:"address"`
	// Available is the last proven balance, less the vouchers that were not captured by then.
	Available uint64    `json:"available,string"`
	Deadline  time.Time `json:"deadline"`
}

// reserveState is the content of a ReserveFile.
type reserveState struct {
	Format  string            `json:"format"`
	Network payment.NetworkID `json:"network_id"`
	Reserve payment.Reserve   `json:"reserve"`
	// Balance and Deadline are those of Checkpoint.
	Checkpoint  payment.Checkpoint   `json:"checkpoint"`
	Balance     uint64               `json:"balance,string"`
	Deadline    uint64               `json:"deadline"`
	Endorsement *payment.Endorsement `json:"endorsement,omitempty"`
	// IsUnclaimed means that no proof has shown yet that no other file signs for the reserve. Deadline stays 0 until then, so this one signs nothing.
	IsUnclaimed bool `json:"unclaimed,omitempty"`
	// DepositReference is that of the next deposit, or of one that Balance can lack.
	DepositReference payment.Reference `json:"deposit_reference"`
	// Vouchers holds those that can still lower Balance.
	Vouchers  []voucherRecord  `json:"vouchers"`
	Registers []registerRecord `json:"registers"`
}

type voucherRecord struct {
	Number    uint16            `json:"number"`
	Amount    uint64            `json:"amount,string"`
	ExpiresAt uint64            `json:"expires_at"`
	Reference payment.Reference `json:"reference"`
}

// registerRecord counts the numbers of one register that are signed with its latest expiry.
type registerRecord struct {
	ExpiresAt uint64 `json:"expires_at"`
	UsedCount int    `json:"used_count"`
}

func (s *reserveState) getStatus() ReserveStatus {
	available := s.Balance
	for _, voucher := range s.Vouchers {
		available -= min(available, voucher.Amount)
	}
	return ReserveStatus{Reserve: s.Reserve, Address: s.Reserve.ComputeAddress(), Available: available, Deadline: time.Unix(int64(s.Deadline), 0).UTC()}
}

// hasPassed reports whether Checkpoint holds every capture of a voucher with that expiry.
func (s *reserveState) hasPassed(expiresAt uint64) bool {
	return s.Checkpoint.Cutoff.Add(-checkpointTimeMargin).Unix() > int64(expiresAt)
}

// takeNumber returns an unused voucher number. It reuses a register only after its vouchers have expired (R25).
func (s *reserveState) takeNumber(expiresAt uint64) (uint16, error) {
	index := slices.IndexFunc(s.Registers, func(register registerRecord) bool {
		return register.ExpiresAt == expiresAt && register.UsedCount < payment.VouchersPerRegister || register.ExpiresAt < expiresAt && s.hasPassed(register.ExpiresAt)
	})
	if index < 0 && len(s.Registers) == payment.VoucherRegisterCount {
		return 0, fmt.Errorf("%w: all %d voucher numbers are in use until their deadlines", ErrReserveExhausted, payment.VoucherRegisterCount*payment.VouchersPerRegister)
	} else if index < 0 {
		index, s.Registers = len(s.Registers), append(s.Registers, registerRecord{})
	}
	if s.Registers[index].ExpiresAt != expiresAt {
		s.Registers[index] = registerRecord{ExpiresAt: expiresAt}
	}
	s.Registers[index].UsedCount++
	return uint16(index*payment.VouchersPerRegister + s.Registers[index].UsedCount - 1), nil
}

func (f ReserveFile) loadState() (*reserveState, error) {
	content, err := os.ReadFile(f.Path)
	if err != nil {
		return nil, err
	}
	state := &reserveState{}
	if err := json.Unmarshal(content, state); err != nil || state.Format != reserveFileFormat {
		return nil, fmt.Errorf("%s is not a reserve file of the format %s", f.Path, reserveFileFormat)
	}
	return state, nil
}

// editState stores the result of edit, unless that fails.
func (f ReserveFile) editState(edit func(*reserveState) error) (state *reserveState, err error) {
	if _, err := os.Stat(f.Path); err != nil {
		return nil, err
	}
	lock := flock.New(f.Path + ".lock")
	if err := lock.Lock(); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, lock.Unlock()) }()
	if state, err = f.loadState(); err != nil {
		return nil, err
	}
	if f.Key.GetPublicKey() != state.Reserve.VoucherKey {
		return nil, fmt.Errorf("the vouchers of %s need the key %s, not %s; another key needs its own reserve file", f.Path, state.Reserve.VoucherKey, f.Key.GetPublicKey())
	}
	if err := edit(state); err != nil {
		return nil, err
	}
	encoded, _ := json.Marshal(state) // No field of it can fail to encode.
	return state, atomicfile.Replace(f.Path, 0o600, encoded)
}

// GetStatus reads the file. It needs no Key and no connection.
func (f ReserveFile) GetStatus() (ReserveStatus, error) {
	state, err := f.loadState()
	if err != nil {
		return ReserveStatus{}, err
	}
	return state.getStatus(), nil
}

// Open pays from wallet into the reserve for operator until amount is available, and locks it until deadline, unless it is locked for longer.
// The same call tops a reserve up, extends it, and continues after an error. The operator then has to endorse the reserve.
func (f ReserveFile) Open(ctx context.Context, wallet *Wallet, operator payment.Address, amount uint64, deadline time.Time) (ReserveStatus, error) {
	c, reserve := wallet.config.Client, payment.Reserve{Owner: f.Key.GetAddress(), Operator: operator, VoucherKey: f.Key.GetPublicKey()}
	if !deadline.After(time.Now()) || deadline.Unix() > payment.MaxDeadline {
		return ReserveStatus{}, fmt.Errorf("deadline is %s, expected a time from now to %s", deadline.UTC().Format(time.RFC3339), payment.FormatTime(payment.MaxDeadline))
	}
	if err := f.createFile(ctx, c, reserve); err != nil {
		return ReserveStatus{}, err
	}
	state, hasDeposit, err := f.depositAmount(ctx, wallet, amount)
	if err == nil && state.IsUnclaimed {
		state, err = f.claimReserve(ctx, c, state, hasDeposit)
	}
	if err == nil && int64(state.Deadline) < deadline.Unix() {
		state, err = f.extendLock(ctx, c, reserve, uint64(deadline.Unix()))
	}
	if err != nil {
		return ReserveStatus{}, err
	}
	return state.getStatus(), nil
}

// depositAmount keeps the reference of a deposit until the file's balance holds it, so the wallet pays it once however often it is repeated.
func (f ReserveFile) depositAmount(ctx context.Context, wallet *Wallet, amount uint64) (state *reserveState, hasDeposit bool, err error) {
	c := wallet.config.Client
	state, err = f.refreshState(ctx, c, 0)
	for isPaid := false; err == nil && !isPaid && state.getStatus().Available < amount; hasDeposit = true {
		status, reference := state.getStatus(), state.DepositReference
		signed, result, sendError := wallet.sendTransfer(ctx, status.Address, amount-status.Available, reference)
		if sendError != nil {
			return nil, false, sendError
		}
		if _, err = f.refreshState(ctx, c, result.Epoch); err == nil {
			state, err = f.editState(func(state *reserveState) error {
				if state.DepositReference == reference {
					state.DepositReference, _ = NewReference()
				}
				return nil
			})
		}
		isPaid = !result.IsRepeat && signed.Amount >= amount-status.Available // Otherwise it is the deposit of an earlier call.
	}
	return state, hasDeposit, err
}

func (f ReserveFile) extendLock(ctx context.Context, c *Client, reserve payment.Reserve, deadline uint64) (*reserveState, error) {
	signed, result, err := c.submitUntilPaid(ctx, func(lastEpoch uint64) payment.Signed {
		return f.Key.SignLock(c.config.Network.GetID(), reserve, 1, deadline, lastEpoch)
	})
	if err != nil {
		return nil, err
	}
	// An endorsement needs the certified register.
	register, err := c.readExistingAccount(ctx, signed.GetRegister(), result.Epoch)
	if err != nil {
		return nil, err
	}
	return f.editState(func(state *reserveState) error {
		state.Deadline = max(state.Deadline, register.NextSequence)
		return nil
	})
}

// readUnusedReserve fails if the reserve can have unexpired vouchers, whose numbers a new file does not know. An absent reserve passes, without a proof.
func (c *Client) readUnusedReserve(ctx context.Context, reserve payment.Reserve, minCheckpoint uint64) (ReserveAccount, error) {
	account, err := c.GetReserve(ctx, reserve, minCheckpoint)
	if err == nil && account.NextSequence > 0 && (account.Deadline == 0 || !account.hasCurrentCheckpoint) { // An absent register has no proof.
		err = fmt.Errorf("%w: the reserve has been used, and no gateway proves its present deadline", ErrUnproven)
	} else if err == nil && account.Deadline > uint64(time.Now().Unix()) {
		err = fmt.Errorf("%w: another reserve file signs its vouchers until %s; use that file", ErrReserveLocked, payment.FormatTime(account.Deadline))
	}
	return account, err
}

// claimReserve precedes the first lock of a file. It needs a checkpoint that is current, or that holds a deposit of this file, as that of state does if hasDeposit.
func (f ReserveFile) claimReserve(ctx context.Context, c *Client, state *reserveState, hasDeposit bool) (*reserveState, error) {
	if account, err := c.readUnusedReserve(ctx, state.Reserve, state.Checkpoint.Number); err != nil {
		return nil, err
	} else if !account.IsVerified || !hasDeposit && !account.hasCurrentCheckpoint {
		return nil, fmt.Errorf("%w: no gateway proves the reserve in a recent checkpoint%s", ErrUnproven, c.checks.describeClock())
	}
	return f.editState(func(state *reserveState) error {
		state.IsUnclaimed = false
		return nil
	})
}

// createFile accepts an existing file of the same reserve.
func (f ReserveFile) createFile(ctx context.Context, c *Client, reserve payment.Reserve) error {
	network := c.config.Network.GetID()
	if state, err := f.loadState(); err == nil && (state.Reserve != reserve || state.Network != network) {
		return fmt.Errorf("%s belongs to another reserve: that of %s for %s, with the voucher key %s, on the network %.8s",
			f.Path, state.Reserve.Owner, state.Reserve.Operator, state.Reserve.VoucherKey, state.Network)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if _, err := c.readUnusedReserve(ctx, reserve, 0); err != nil {
		return err
	}
	reference, _ := NewReference()
	encoded, _ := json.Marshal(reserveState{Format: reserveFileFormat, Network: network, Reserve: reserve, IsUnclaimed: true, DepositReference: reference}) // No field of it can fail to encode.
	return atomicfile.Create(f.Path, 0o600, encoded)
}

// refreshState reads the registers before the balance, so that it forgets no voucher whose capture the balance lacks.
// It holds no lock while it waits, so a tap never waits for it. depositEpoch is that of a final deposit, or 0.
func (f ReserveFile) refreshState(ctx context.Context, c *Client, depositEpoch uint64) (*reserveState, error) {
	state, err := f.loadState()
	if err != nil {
		return nil, err
	}
	address, minCheckpoint, registers := state.Reserve.ComputeAddress(), max(depositEpoch, state.Checkpoint.Number), map[uint16]uint64{}
	readBalance := c.readAccountAfter
	if minCheckpoint > 0 {
		readBalance = c.readExistingAccount
	}
	indexes := []uint16{payment.DeadlineRegister}
	for _, voucher := range state.Vouchers {
		indexes = append(indexes, voucher.Number/payment.VouchersPerRegister)
	}
	for _, index := range indexes {
		if _, isRead := registers[index]; !isRead {
			register, err := c.readAccountAfter(ctx, payment.ComputeRegisterAddress(address, index), minCheckpoint)
			if err != nil {
				return nil, err
			}
			registers[index], minCheckpoint = register.NextSequence, max(minCheckpoint, register.Checkpoint.Number)
		}
	}
	account, err := readBalance(ctx, address, minCheckpoint)
	if err != nil {
		return nil, err
	}
	return f.editState(func(state *reserveState) error {
		if account.IsVerified && account.Checkpoint.Number >= state.Checkpoint.Number {
			if state.Checkpoint, state.Balance = account.Checkpoint, account.Balance; !state.IsUnclaimed {
				state.Deadline = max(state.Deadline, registers[payment.DeadlineRegister])
			}
			state.Vouchers = slices.DeleteFunc(state.Vouchers, func(record voucherRecord) bool {
				voucher := payment.Voucher{Number: record.Number, ExpiresAt: record.ExpiresAt}
				return state.hasPassed(record.ExpiresAt) || !voucher.IsCapturable(registers[record.Number/payment.VouchersPerRegister])
			})
		}
		return nil
	})
}

// AddEndorsement stores the endorsement that later vouchers carry. They expire at its deadline.
func (f ReserveFile) AddEndorsement(endorsement payment.Endorsement) error {
	_, err := f.editState(func(state *reserveState) error {
		if err := endorsement.Verify(state.Network, state.Reserve); err != nil {
			return err
		}
		if endorsement.Deadline > state.Deadline {
			return fmt.Errorf("the endorsement has the deadline %s, but the reserve has %s", payment.FormatTime(endorsement.Deadline), payment.FormatTime(state.Deadline))
		}
		state.Endorsement = &endorsement
		return nil
	})
	return err
}

// SignVoucher returns a voucher for the payee, the amount and the reference of a reader's request. It needs no connection.
// A repeated request gets the same voucher, so a tap that has failed costs nothing more.
func (f ReserveFile) SignVoucher(request payment.Request) (payment.EndorsedVoucher, ReserveStatus, error) {
	var record voucherRecord
	state, err := f.editState(func(state *reserveState) (err error) {
		switch {
		case request.Payee != state.Reserve.Operator:
			return fmt.Errorf("%w: payee is %s, but the reserve is for %s", ErrSaleMismatch, request.Payee, state.Reserve.Operator)
		case request.Amount == 0 || request.Reference == payment.Reference{}:
			return errors.New("a voucher needs a request with an amount and a reference")
		case state.Endorsement == nil || state.Endorsement.Deadline <= uint64(time.Now().Unix()):
			return ErrNotEndorsed
		}
		record = voucherRecord{Amount: request.Amount, ExpiresAt: state.Endorsement.Deadline, Reference: request.Reference}
		for _, earlier := range state.Vouchers {
			if earlier.Amount == record.Amount && earlier.Reference == record.Reference && earlier.ExpiresAt == record.ExpiresAt {
				record = earlier
				return nil
			}
		}
		if available := state.getStatus().Available; available < request.Amount {
			return fmt.Errorf("%w: %s is available, and the request is for %s", ErrReserveExhausted, payment.FormatAmount(available), payment.FormatAmount(request.Amount))
		}
		record.Number, err = state.takeNumber(record.ExpiresAt)
		state.Vouchers = append(state.Vouchers, record)
		return err
	})
	if err != nil {
		return payment.EndorsedVoucher{}, ReserveStatus{}, err
	}
	voucher := payment.Voucher{Reserve: state.Reserve, Number: record.Number, Amount: record.Amount, ExpiresAt: record.ExpiresAt, Reference: record.Reference}
	f.Key.SignVoucher(state.Network, &voucher)
	return payment.EndorsedVoucher{Voucher: voucher, Endorsement: *state.Endorsement}, state.getStatus(), nil
}
