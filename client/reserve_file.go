package client

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"voltra.dev/voltra/internal/inputfile"
	"voltra.dev/voltra/internal/statefile"
	"voltra.dev/voltra/payment"
)

// maxReserveFileBytes holds all voucher numbers several times.
const maxReserveFileBytes = 64 << 20

// These errors are results of ReserveFile.SignVoucher. No voucher was signed.
var (
	ErrReserveExhausted = errors.New("the reserve does not cover the amount")
	ErrNotEndorsed      = errors.New("the reserve has no endorsement with a deadline in the future")
)

// ReserveFile is the owner's side of one reserve. The file records each voucher before it leaves the process, so that no number
// is signed twice. Keep exactly one copy. On Linux, a copied or restored file signs no new voucher until ConfirmMove or an Open after the deadline;
// elsewhere, or in a disk image, an older one cannot tell its age without a connection. Calls can be concurrent, also from several processes.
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

func (f ReserveFile) decodeState(content []byte) (*reserveState, error) {
	state, err := decodeReserveState(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.Path, err)
	}
	return state, nil
}

func (f ReserveFile) loadState() (*reserveState, error) {
	sealBefore, _ := statefile.ReadSeal(f.Path) // The read reports a missing file.
	content, err := inputfile.ReadFile(f.Path, maxReserveFileBytes)
	if err != nil {
		return nil, err
	}
	state, err := f.decodeState(content)
	if seal, sealError := statefile.ReadSeal(f.Path); err == nil && sealError == nil && seal == sealBefore { // Otherwise an edit has replaced the file.
		state.applySeal(seal)
	}
	return state, err
}

// editState stores the result of edit, unless that fails.
func (f ReserveFile) editState(edit func(*reserveState) error) (*reserveState, error) {
	if _, err := os.Stat(f.Path); err != nil { // A wrong path must leave no lock file.
		return nil, err
	}
	return f.editOrCreateState(nil, edit)
}

// editOrCreateState is editState that starts from initial if there is no file.
func (f ReserveFile) editOrCreateState(initial *reserveState, edit func(*reserveState) error) (state *reserveState, err error) {
	err = statefile.UpdateSealed(f.Path, 0o600, maxReserveFileBytes, func(content []byte, seal statefile.Seal) (_ statefile.Encoder, err error) {
		if content == nil && initial != nil && initial.Checkpoint.Number == 0 {
			state = new(*initial)
		} else if content == nil {
			return nil, fmt.Errorf("%s was moved or deleted: %w", f.Path, os.ErrNotExist)
		} else if state, err = f.decodeState(content); err != nil {
			return nil, err
		}
		if f.Key.GetPublicKey() != state.Reserve.VoucherKey {
			return nil, fmt.Errorf("the vouchers of %s need the key %s, not %s; another key needs its own reserve file", f.Path, state.Reserve.VoucherKey, f.Key.GetPublicKey())
		}
		isCopy := state.applySeal(seal)
		if err := edit(state); err != nil && isCopy {
			return nil, fmt.Errorf("%w: %s was copied or restored, so use its original, or open it again after the deadline; "+
				"if it was only moved, and no other copy has signed or will sign, run 'voltra reserve confirm-move' or call ConfirmMove", err, f.Path)
		} else if err != nil {
			return nil, err
		}
		if state.isReadOnly { // edit has only found an earlier voucher.
			return func(statefile.Seal) ([]byte, error) { return content, nil }, nil
		}
		return state.encodeWithSeal, nil
	})
	return state, err
}

func (s *reserveState) encodeWithSeal(seal statefile.Seal) ([]byte, error) {
	s.Seal = seal
	return statefile.EncodeObject(s)
}

// ConfirmMove lets a file sign again after a move to another file system or device. It needs no Key and no connection.
// The caller states that the file has the latest content, and that no other copy will sign. Never call it for a backup:
// that would sign a number twice, and the operator would deny the owner.
func (f ReserveFile) ConfirmMove() error {
	if _, err := os.Stat(f.Path); err != nil { // A wrong path must leave no lock file.
		return err
	}
	return statefile.UpdateSealed(f.Path, 0o600, maxReserveFileBytes, func(content []byte, _ statefile.Seal) (statefile.Encoder, error) {
		state, err := f.decodeState(content)
		if err != nil {
			return nil, err
		}
		return state.encodeWithSeal, nil
	})
}

// GetStatus reads the file. It needs no Key and no connection.
func (f ReserveFile) GetStatus() (ReserveStatus, error) {
	state, err := f.loadState()
	if err != nil {
		return ReserveStatus{}, err
	}
	return state.getStatus(), nil
}

// AddEndorsement stores the endorsement that later vouchers carry. They expire at its deadline.
func (f ReserveFile) AddEndorsement(endorsement payment.Endorsement) error {
	_, err := f.editState(func(state *reserveState) error {
		if err := endorsement.Verify(state.Network, state.Reserve); err != nil {
			return err
		}
		if endorsement.Deadline > state.Deadline {
			return fmt.Errorf("the endorsement has the deadline %s, but this file has locked the reserve until %s; open it first", payment.FormatTime(endorsement.Deadline), payment.FormatTime(state.Deadline))
		}
		state.replaceEndorsement(&endorsement)
		return nil
	})
	return err
}

// SignVoucher returns a voucher for the payee, the amount and the reference of a reader's request. It needs no connection.
// A repeated request gets the same voucher, also after its capture or a top-up, so a tap that has failed costs nothing more.
// A reusable request is an error.
func (f ReserveFile) SignVoucher(request payment.Request) (payment.EndorsedVoucher, ReserveStatus, error) {
	var record voucherRecord
	state, err := f.editState(func(state *reserveState) (err error) {
		record, err = state.recordVoucher(request)
		return err
	})
	if err != nil {
		return payment.EndorsedVoucher{}, ReserveStatus{}, err
	}
	voucher := payment.Voucher{Reserve: state.Reserve, Number: record.Number, Amount: record.Amount, ExpiresAt: record.ExpiresAt, Reference: record.Reference}
	f.Key.SignVoucher(state.Network, &voucher)
	return payment.EndorsedVoucher{Voucher: voucher, Endorsement: *state.findEndorsement(record.ExpiresAt)}, state.getStatus(), nil
}

// recordVoucher returns the record of request, for whose expiry the state has an endorsement.
func (s *reserveState) recordVoucher(request payment.Request) (record voucherRecord, err error) {
	index := slices.IndexFunc(s.Vouchers, func(earlier voucherRecord) bool {
		return earlier.Amount == request.Amount && earlier.Reference == request.Reference
	})
	switch available := s.getStatus().Available; {
	case request.Payee != s.Reserve.Operator:
		return record, fmt.Errorf("%w: payee is %s, but the reserve is for %s", ErrSaleMismatch, request.Payee, s.Reserve.Operator)
	case request.Amount == 0 || request.Reference == payment.Reference{}:
		return record, errors.New("a voucher needs a request with an amount and a reference")
	case request.IsReusable:
		return record, errors.New("the request is reusable, so every ride would get the same voucher; a voucher needs a request with a new random reference")
	case index >= 0 && s.findEndorsement(s.Vouchers[index].ExpiresAt) == nil: // The first format has kept only one.
		return record, fmt.Errorf("the request has the voucher number %d, whose endorsement the file has not kept", s.Vouchers[index].Number)
	case index >= 0:
		return s.Vouchers[index], nil
	case s.Endorsement == nil || s.Endorsement.Deadline <= uint64(time.Now().Unix()):
		return record, ErrNotEndorsed
	case available < request.Amount:
		return record, fmt.Errorf("%w: %s is available, and the request is for %s", ErrReserveExhausted, payment.FormatAmount(available), payment.FormatAmount(request.Amount))
	}
	record = voucherRecord{Amount: request.Amount, ExpiresAt: s.Endorsement.Deadline, Reference: request.Reference}
	record.Number, err = s.takeNumber(record.ExpiresAt)
	if s.Vouchers = append(s.Vouchers, record); s.Lock != nil {
		s.Lock.MaxSequence++
	}
	return record, err
}
