package payment

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/bits"
	"strconv"
	"unique"

	"voltra.dev/voltra/internal/edverify"
)

// MaxCredentialsSize is the greatest length in bytes of the output of Signed.AppendCredentials, which a capture has.
const MaxCredentialsSize = 1 + 3*len(Address{}) + 8 + len(Signature{})

// Credentials show who can authorize a payment. Like its signature, they are outside its ID and have no effect on the ledger.
// An ordinary payment has none.
type Credentials struct {
	// Signer is the key that has signed, if that is not the address of the authorizing account (R26).
	Signer Address
	// PayeeSigner is the same for the proof of a void with AuthorityPayee.
	PayeeSigner Address
	// Reserve belongs to a payment of a reserve (R25). It omits the party that is the Payee, and a VoucherKey that is the Owner.
	Reserve
	// VoucherAmount and VoucherSignature complete the voucher of a capture.
	VoucherAmount    uint64
	VoucherSignature Signature
}

// credentialNames lists the JSON fields of Credentials. Bit i of a credentialSet stands for field i.
var credentialNames = [...]string{"signer", "payee_signer", "owner", "operator", "voucher_key", "voucher_amount", "voucher_signature"}

type credentialSet uint8

const (
	hasSigner credentialSet = 1 << iota
	hasPayeeSigner
	hasOwner
	hasOperator
	hasVoucherKey
	hasVoucherAmount
	hasVoucherSignature
)

// credentialRules holds the credentials that each kind needs, and those that it can also have.
var credentialRules = [...]struct{ required, optional credentialSet }{
	KindExact:    {0, hasSigner | hasPayeeSigner},
	KindTransfer: {0, hasSigner | hasPayeeSigner},
	KindLock:     {hasOwner | hasOperator, hasSigner | hasVoucherKey},
	KindCapture:  {hasOwner | hasVoucherAmount | hasVoucherSignature, hasSigner | hasVoucherKey},
	KindRelease:  {hasOperator, hasSigner | hasVoucherKey},
}

// listAddresses returns the leading fields of credentialNames.
func (c *Credentials) listAddresses() [5]*Address {
	return [...]*Address{&c.Signer, &c.PayeeSigner, &c.Owner, &c.Operator, &c.VoucherKey}
}

// listPresent returns the fields that are not zero.
func (c *Credentials) listPresent() (present credentialSet) {
	for index, address := range c.listAddresses() {
		if *address != (Address{}) {
			present |= 1 << index
		}
	}
	if c.VoucherAmount != 0 {
		present |= hasVoucherAmount
	}
	if c.VoucherSignature != (Signature{}) {
		present |= hasVoucherSignature
	}
	return present
}

// HasCredentials reports whether GetCredentials is not zero.
func (s *Signed) HasCredentials() bool { return s.credentials != unique.Handle[Credentials]{} }

// GetCredentials returns the credentials of the payment.
func (s *Signed) GetCredentials() Credentials {
	if !s.HasCredentials() {
		return Credentials{}
	}
	return s.credentials.Value()
}

// SetCredentials replaces the credentials of the payment.
func (s *Signed) SetCredentials(credentials Credentials) {
	if s.credentials = (unique.Handle[Credentials]{}); credentials != (Credentials{}) {
		s.credentials = unique.Make(credentials)
	}
}

// GetAuthorizer returns the account that signs the payment: the payer, or the owner or the operator of a reserve.
func (s *Signed) GetAuthorizer() Address {
	switch {
	case !s.HasCredentials() || !s.IsOfReserve():
		return s.Payer
	case s.Kind == KindLock:
		return s.GetCredentials().Owner
	default:
		return s.Payee
	}
}

// GetSigner returns the key under which Signature is verified. Only the ledger knows whether that is the signer of GetAuthorizer.
func (s *Signed) GetSigner() Address {
	if !s.HasCredentials() {
		return s.Payer
	}
	return cmp.Or(s.GetCredentials().Signer, s.GetAuthorizer())
}

// GetPayeeSigner returns the key under which the proof of a void with AuthorityPayee is verified.
func (s *Signed) GetPayeeSigner() Address { return cmp.Or(s.GetCredentials().PayeeSigner, s.Payee) }

// AppendSignatureItems appends the signature of the payment, whose ID is id, and then that of a capture's voucher.
func (s *Signed) AppendSignatureItems(items []edverify.Item, network NetworkID, id ID) []edverify.Item {
	if items = append(items, edverify.Item{PublicKey: s.GetSigner(), Message: id, Signature: s.Signature}); s.Kind == KindCapture {
		return append(items, s.GetVoucher().GetSignatureItem(network))
	}
	return items
}

// Validate checks the ranges of all fields, and the credentials unless the payment has neither those nor a signature.
func (s *Signed) Validate() error {
	if err := s.Payment.Validate(); err != nil || !s.HasCredentials() && s.Signature == (Signature{}) {
		return err
	}
	return s.ValidateCredentials()
}

// ValidateCredentials checks that the credentials are those of the payment's kind, and what R25 demands of them. ValidateKind must hold.
func (s *Signed) ValidateCredentials() error {
	if !s.HasCredentials() && !s.IsOfReserve() {
		return nil
	}
	credentials, rule := s.GetCredentials(), credentialRules[s.Kind]
	if missing := rule.required &^ credentials.listPresent(); missing != 0 {
		return &FieldError{credentialNames[bits.TrailingZeros8(uint8(missing))], errors.New("is missing")}
	}
	if excess := credentials.listPresent() &^ (rule.required | rule.optional); excess != 0 {
		return &FieldError{credentialNames[bits.TrailingZeros8(uint8(excess))], errors.New("is not allowed in this kind of payment")}
	}
	if s.IsOfReserve() && s.GetReserve().ComputeAddress() != s.Payer {
		return &FieldError{"payer", errors.New("is not the address of the reserve with this owner, operator and voucher_key")}
	}
	if s.Kind == KindCapture && s.Amount > credentials.VoucherAmount {
		return &FieldError{"amount", fmt.Errorf("is %d, expected at most the voucher_amount of %d", s.Amount, credentials.VoucherAmount)}
	}
	return nil
}

// AppendCredentials appends nothing, or a byte with one bit for each credential that is not zero, and those credentials.
func (s *Signed) AppendCredentials(buffer []byte) []byte {
	if !s.HasCredentials() {
		return buffer
	}
	credentials := s.GetCredentials()
	present := credentials.listPresent()
	buffer = append(buffer, byte(present))
	for index, address := range credentials.listAddresses() {
		if present&(1<<index) != 0 {
			buffer = append(buffer, address[:]...)
		}
	}
	if present&hasVoucherAmount != 0 {
		buffer = append(binary.BigEndian.AppendUint64(buffer, credentials.VoucherAmount), credentials.VoucherSignature[:]...)
	}
	return buffer
}

// DecodeCredentials is the inverse of AppendCredentials. It does not call ValidateCredentials.
func (s *Signed) DecodeCredentials(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	var credentials Credentials
	present, rest := credentialSet(encoded[0]), encoded[1:]
	for index, address := range credentials.listAddresses() {
		if present&(1<<index) != 0 {
			rest = rest[copy(address[:], rest):]
		}
	}
	if len(rest) == 8+len(Signature{}) {
		credentials.VoucherAmount, credentials.VoucherSignature = binary.BigEndian.Uint64(rest), Signature(rest[8:])
	}
	if s.SetCredentials(credentials); string(s.AppendCredentials(nil)) != string(encoded) {
		return errors.New("the encoded credentials are malformed")
	}
	return nil
}

// appendCredentialsJSON appends the credentials after an unterminated string, and leaves the last one unterminated.
func (s *Signed) appendCredentialsJSON(buffer []byte) []byte {
	credentials := s.GetCredentials()
	for index, address := range credentials.listAddresses() {
		if *address != (Address{}) {
			buffer = address.appendBech32m(append(buffer, `","`+credentialNames[index]+`":"`...))
		}
	}
	if credentials.VoucherAmount != 0 {
		buffer = strconv.AppendUint(append(buffer, `","voucher_amount":"`...), credentials.VoucherAmount, 10)
		buffer = hex.AppendEncode(append(buffer, `","voucher_signature":"`...), credentials.VoucherSignature[:])
	}
	return buffer
}

// setCredential decodes the JSON field credentialNames[index].
func (s *Signed) setCredential(index int, value []byte) (err error) {
	credentials := s.GetCredentials()
	switch credentialSet(1 << index) {
	case hasVoucherAmount:
		credentials.VoucherAmount, err = parseDecimal(string(value))
	case hasVoucherSignature:
		err = credentials.VoucherSignature.UnmarshalText(value)
	default:
		err = credentials.listAddresses()[index].UnmarshalText(value)
	}
	s.SetCredentials(credentials)
	return err
}
