package payment

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"voltra.dev/voltra/internal/edverify"
)

const (
	endorsementDomain = "voltra/endorsement/1"
	endorsementPrefix = "voltra-endorsement:"
	voucherPrefix     = "voltra-voucher:"
)

// These errors are results of Endorsement.Verify and EndorsedVoucher.Verify.
var (
	ErrInvalidEndorsement = errors.New("the endorsement is not signed for this reserve on this network")
	ErrInvalidVoucher     = errors.New("the voucher is not signed by the voucher key of its reserve on this network")
)

// Endorsement is the statement of an operator that it has seen Amount in a reserve that is locked until Deadline.
// It lets a reader without a connection tell a funded reserve from an invented one. The ledger never sees it.
type Endorsement struct {
	Amount    uint64 // minor units
	Deadline  uint64 // Unix seconds
	Key       Address
	Signature Signature
}

// EndorsedVoucher is what a tap transfers.
type EndorsedVoucher struct {
	Voucher     Voucher
	Endorsement Endorsement
}

func (e Endorsement) computeDigest(network NetworkID, reserve Reserve) Hash {
	address := reserve.ComputeAddress()
	signed := append(append([]byte(endorsementDomain), network[:]...), address[:]...)
	return sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(signed, e.Amount), e.Deadline))
}

// SignEndorsement returns an endorsement whose Key is the public key of k.
func (k *Key) SignEndorsement(network NetworkID, reserve Reserve, amount, deadline uint64) Endorsement {
	endorsement := Endorsement{Amount: amount, Deadline: deadline, Key: k.GetPublicKey()}
	endorsement.Signature = k.SignDigest(endorsement.computeDigest(network, reserve))
	return endorsement
}

// Verify checks the signature under Key. The caller decides whether it trusts that key.
func (e Endorsement) Verify(network NetworkID, reserve Reserve) error {
	if !edverify.Verify(&edverify.Item{PublicKey: e.Key, Message: e.computeDigest(network, reserve), Signature: e.Signature}) {
		return ErrInvalidEndorsement
	}
	return nil
}

// Verify checks both signatures, and that the voucher expires at the endorsed deadline. The caller decides whether it trusts Endorsement.Key.
func (v *EndorsedVoucher) Verify(network NetworkID) error {
	if !edverify.Verify(new(v.Voucher.GetSignatureItem(network))) {
		return ErrInvalidVoucher
	}
	if v.Voucher.ExpiresAt != v.Endorsement.Deadline {
		return ErrInvalidEndorsement
	}
	return v.Endorsement.Verify(network, v.Voucher.Reserve)
}

// MarshalText returns "voltra-endorsement:" and the fields in base64url.
func (e Endorsement) MarshalText() ([]byte, error) { return encodeToken(endorsementPrefix, &e) }

// UnmarshalText is the inverse of MarshalText. It ignores surrounding white space.
func (e *Endorsement) UnmarshalText(text []byte) error {
	return decodeToken(endorsementPrefix, text, e)
}

// MarshalText returns "voltra-voucher:" and the fields in base64url.
func (v EndorsedVoucher) MarshalText() ([]byte, error) { return encodeToken(voucherPrefix, &v) }

// UnmarshalText is the inverse of MarshalText. It ignores surrounding white space, and verifies no signature.
func (v *EndorsedVoucher) UnmarshalText(text []byte) error {
	if err := decodeToken(voucherPrefix, text, v); err != nil {
		return err
	}
	if v.Voucher.Amount == 0 || v.Voucher.ExpiresAt > MaxDeadline {
		return fmt.Errorf("the voucher has the amount %d and the expiry %d, expected at least 1 and at most %d", v.Voucher.Amount, v.Voucher.ExpiresAt, uint64(MaxDeadline))
	}
	return nil
}

// encodeToken writes the fields of a struct in the order of their declaration, which is thus part of the format.
func encodeToken(prefix string, fields any) ([]byte, error) {
	encoded, err := binary.Append(nil, binary.BigEndian, fields)
	return base64.RawURLEncoding.AppendEncode([]byte(prefix), encoded), err
}

func decodeToken(prefix string, text []byte, fields any) error {
	digits, hasPrefix := strings.CutPrefix(strings.TrimSpace(string(text)), prefix)
	encoded, err := base64.RawURLEncoding.DecodeString(digits)
	if size := binary.Size(fields); !hasPrefix || err != nil || len(encoded) != size {
		return fmt.Errorf("%.24q is not %q followed by %d base64url characters", text, prefix, base64.RawURLEncoding.EncodedLen(size))
	}
	_, err = binary.Decode(encoded, binary.BigEndian, fields)
	return err
}
