package payment

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
)

const (
	reserveDomain  = "voltra/reserve/1"
	registerDomain = "voltra/register/1"

	// MaxDeadline is the latest deadline of a reserve, in Unix seconds. It is in the year 2106.
	MaxDeadline = math.MaxUint32
	// VouchersPerRegister is how many consecutive voucher numbers share a register, and so an expiry.
	VouchersPerRegister = 32
	// VoucherRegisterCount is the number of a reserve's registers for vouchers.
	VoucherRegisterCount = (math.MaxUint16 + 1) / VouchersPerRegister
	// DeadlineRegister is the index of the register whose value is the deadline of the reserve.
	DeadlineRegister = math.MaxUint16
)

// CodeCaptureCollision is the decline of a capture whose outcome is StatusDuplicate. It has moved no money, and needs another LastEpoch.
const CodeCaptureCollision = "capture_collision"

// Reserve holds the terms of an account that its owner sets aside for one operator (R25). The same terms serve any number of deadlines.
type Reserve struct {
	Owner    Address `json:"owner"`
	Operator Address `json:"operator"`
	// VoucherKey is the public key that signs the vouchers.
	VoucherKey Address `json:"voucher_key"`
}

// ComputeAddress returns the address of the reserve's account. An ordinary payment to it is a deposit.
func (r Reserve) ComputeAddress() Address {
	return sha256.Sum256(slices.Concat([]byte(reserveDomain), r.Owner[:], r.Operator[:], r.VoucherKey[:]))
}

// ComputeRegisterAddress returns the account whose NextSequence is the value of a register of reserve.
// Its first byte is 0, because no R26 check precedes its creation, and so it must never be a key record.
func ComputeRegisterAddress(reserve Address, index uint16) Address {
	address := Address(sha256.Sum256(binary.BigEndian.AppendUint16(append([]byte(registerDomain), reserve[:]...), index)))
	address[0] = 0
	return address
}

// IsOfReserve reports whether the payment is a lock, a capture or a release.
func (p *Payment) IsOfReserve() bool { return p.Kind > KindTransfer }

// GetRegister returns the address of the one register that a payment of a reserve depends on or changes.
func (p *Payment) GetRegister() Address {
	if p.Kind == KindCapture {
		return ComputeRegisterAddress(p.Payer, p.Nonce/VouchersPerRegister)
	}
	return ComputeRegisterAddress(p.Payer, DeadlineRegister)
}

// GetReleaseTime returns the time, in Unix seconds, that a release names in its Reference.
func (p *Payment) GetReleaseTime() uint64 { return binary.BigEndian.Uint64(p.Reference[:]) }

// UpdateRegister returns the value of GetRegister after a payment of a reserve, and whether value allows that payment (R25).
// The result is never below value, and no higher value allows a payment that value forbids.
func (p *Payment) UpdateRegister(value uint64) (updated uint64, isAllowed bool) {
	switch p.Kind {
	case KindLock:
		return max(value, p.ExpiresAt), true
	case KindCapture:
		return markVoucher(value, p.Nonce, p.ExpiresAt)
	default:
		return value, value <= p.GetReleaseTime()
	}
}

// markVoucher sets the bit of a voucher in a register, whose high half is the expiry of the vouchers in its low half.
func markVoucher(value uint64, number uint16, expiresAt uint64) (updated uint64, isAllowed bool) {
	value, bit := max(value, expiresAt<<VouchersPerRegister), uint64(1)<<(number%VouchersPerRegister)
	if value>>VouchersPerRegister != expiresAt || value&bit != 0 {
		return value, false
	}
	return value | bit, true
}

func (p *Payment) validateReserveFields() error {
	switch {
	case p.Replaced != ReplacedRequests{}:
		return &FieldError{"replaces", errors.New("is not allowed in a payment of a reserve")}
	case p.Kind != KindRelease && p.ExpiresAt > MaxDeadline:
		return &FieldError{"expires_at", fmt.Errorf("is %d Unix seconds, expected at most %d", p.ExpiresAt, uint64(MaxDeadline))}
	case p.Kind == KindLock && p.Payee != p.Payer:
		return &FieldError{"payee", errors.New("is not the payer, as a lock requires")}
	}
	return nil
}

// GetReserve returns the terms that a payment of a reserve claims. ValidateCredentials checks them against its Payer.
func (s *Signed) GetReserve() Reserve {
	reserve := s.GetCredentials().Reserve
	switch s.Kind {
	case KindCapture:
		reserve.Operator = s.Payee
	case KindRelease:
		reserve.Owner = s.Payee
	}
	reserve.VoucherKey = cmp.Or(reserve.VoucherKey, reserve.Owner)
	return reserve
}

// SignLock returns a payment that keeps the owner from releasing reserve before deadline. It becomes final only if the reserve
// holds amount. k is the owner's key.
func (k *Key) SignLock(network NetworkID, reserve Reserve, amount, deadline, lastEpoch uint64) Signed {
	return k.SignReferencedLock(network, reserve, amount, deadline, lastEpoch, Reference{})
}

// SignReferencedLock is SignLock with a reference, which makes it another payment than an equal lock of another device.
func (k *Key) SignReferencedLock(network NetworkID, reserve Reserve, amount, deadline, lastEpoch uint64, reference Reference) Signed {
	fields := Payment{Kind: KindLock, Payee: reserve.ComputeAddress(), Amount: amount, ExpiresAt: deadline, Reference: reference, LastEpoch: lastEpoch}
	return k.signForReserve(network, fields, Credentials{Reserve: reserve})
}

// SignRelease returns a payment of amount from reserve to its owner, whose key is k. It becomes final only if the time floor has
// reached deadline, and no lock has a later one. It expires at expiresAt.
func (k *Key) SignRelease(network NetworkID, reserve Reserve, amount, deadline, expiresAt, lastEpoch uint64) Signed {
	fields := Payment{Kind: KindRelease, Payee: reserve.Owner, Amount: amount, ExpiresAt: expiresAt, LastEpoch: lastEpoch}
	binary.BigEndian.PutUint64(fields.Reference[:], deadline)
	return k.signForReserve(network, fields, Credentials{Reserve: reserve})
}

// SignCapture returns a payment of amount, at most that of voucher, from its reserve to the operator, whose key is k.
func (k *Key) SignCapture(network NetworkID, voucher *Voucher, amount, lastEpoch uint64) Signed {
	fields := Payment{
		Kind: KindCapture, Payee: voucher.Operator, Amount: amount, ExpiresAt: voucher.ExpiresAt, Reference: voucher.Reference,
		Nonce: voucher.Number, LastEpoch: lastEpoch,
	}
	return k.signForReserve(network, fields, Credentials{Reserve: voucher.Reserve, VoucherAmount: voucher.Amount, VoucherSignature: voucher.Signature})
}

// signForReserve omits from credentials what GetReserve derives.
func (k *Key) signForReserve(network NetworkID, fields Payment, credentials Credentials) Signed {
	if fields.Payer = credentials.ComputeAddress(); credentials.VoucherKey == credentials.Owner {
		credentials.VoucherKey = Address{}
	}
	switch fields.Kind {
	case KindCapture:
		credentials.Operator = Address{}
	case KindRelease:
		credentials.Owner = Address{}
	}
	signed, _ := k.signPayment(network, fields, credentials)
	return signed
}
