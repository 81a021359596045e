package payment

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"voltra.dev/voltra/internal/edverify"
)

const (
	// VoidDomain is the prefix of the bytes that a payer or a payee signs to void a payment.
	VoidDomain = "voltra/void/1"
	// ReferenceDomain is the prefix of the bytes from which DeriveReference computes a reference.
	ReferenceDomain = "voltra/reference/1"
)

// ErrInvalidProof is the error of Void.Verify.
var ErrInvalidProof = errors.New("the payment's signature or the proof does not authorize this void on this network")

// Authority names what permits a Void.
type Authority uint8

// The numeric values are part of the batch format.
const (
	// AuthorityUnpayable needs no proof. A validator votes for it only if nothing that it knows can make the target payable.
	AuthorityUnpayable Authority = iota
	// AuthorityPayer needs the payer's signature of the void digest, and no signature of the target.
	AuthorityPayer
	// AuthorityPayee needs the payee's signature of the void digest.
	AuthorityPayee
	// AuthoritySecret needs the Secret from which the target's reference is derived.
	AuthoritySecret
)

var authorityNames = []string{AuthorityUnpayable: "unpayable", AuthorityPayer: "payer", AuthorityPayee: "payee", AuthoritySecret: "secret"}

// String returns the name that the HTTP API uses.
func (a Authority) String() string { return formatEnum(authorityNames, uint8(a)) }

// MarshalText implements encoding.TextMarshaler.
func (a Authority) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Authority) UnmarshalText(text []byte) error {
	return parseEnum(a, "authority", authorityNames, text)
}

// GetProofSize returns how many leading bytes of Void.Proof the authority uses.
func (a Authority) GetProofSize() int {
	switch a {
	case AuthorityPayer, AuthorityPayee:
		return len(Signature{})
	case AuthoritySecret:
		return len(Secret{})
	default:
		return 0
	}
}

// Secret lets the author of a Request void its payment without a key. It must be random.
type Secret [32]byte

// MarshalText implements encoding.TextMarshaler.
func (s Secret) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText accepts hex in either case.
func (s *Secret) UnmarshalText(text []byte) error { return decodeHex(s[:], text) }

// DeriveReference returns the first 16 bytes of SHA-256(ReferenceDomain || secret).
func DeriveReference(secret Secret) Reference {
	digest := sha256.Sum256(append([]byte(ReferenceDomain), secret[:]...))
	return Reference(digest[:len(Reference{})])
}

// ComputeVoidDigest returns the 32 bytes that a payer or a payee signs: SHA-256(VoidDomain || id).
func ComputeVoidDigest(id ID) Hash { return sha256.Sum256(append([]byte(VoidDomain), id[:]...)) }

// Void is a rival of Target that moves no money. Once it is final, Target is refused and its coin is spent.
type Void struct {
	// Target has a zero signature with AuthorityPayer, so that the void cannot be turned into the payment.
	Target    Signed
	Authority Authority
	Proof     [64]byte
}

// NewUnpayableVoid returns a void that takes effect only if target lacks funds or is too small a first deposit.
func NewUnpayableVoid(target *Signed) Void {
	return Void{Target: *target, Authority: AuthorityUnpayable}
}

// NewSecretVoid returns a void of a payment whose reference is DeriveReference(secret).
func NewSecretVoid(target *Signed, secret Secret) (Void, error) {
	if DeriveReference(secret) != target.Reference {
		return Void{}, fmt.Errorf("reference %s is not derived from this secret", target.Reference)
	}
	void := Void{Target: *target, Authority: AuthoritySecret}
	copy(void.Proof[:], secret[:])
	return void, nil
}

// SignVoid returns a void of a payment whose payer or payee is the address of the key.
func (k *Key) SignVoid(network NetworkID, target *Signed) (Void, error) {
	void := Void{Target: *target}
	switch k.GetAddress() {
	case target.Payer:
		void.Authority, void.Target.Signature = AuthorityPayer, Signature{}
	case target.Payee:
		void.Authority = AuthorityPayee
	default:
		return Void{}, fmt.Errorf("the key's address %s is neither the payer nor the payee of the payment", k.GetAddress())
	}
	digest := ComputeVoidDigest(target.ComputeID(network))
	void.Proof = [64]byte(ed25519.Sign(k.privateKey, digest[:]))
	return void, nil
}

// Validate checks everything about the void but its signatures.
func (v *Void) Validate() error {
	switch {
	case int(v.Authority) >= len(authorityNames):
		return &FieldError{"authority", fmt.Errorf("is %d, expected less than %d", v.Authority, len(authorityNames))}
	case v.Authority == AuthorityPayer && v.Target.Signature != Signature{}:
		return &FieldError{"signature", errors.New(`is not zero, as the authority "payer" requires`)}
	case v.Authority == AuthoritySecret && DeriveReference(Secret(v.Proof[:len(Secret{})])) != v.Target.Reference:
		return &FieldError{"proof", errors.New("is not the secret of the payment's reference")}
	}
	return v.Target.Validate()
}

// AppendSignatureItems appends the one or two signatures that authorize a void for which Validate returns nil.
// id is the ID of v.Target.
func (v *Void) AppendSignatureItems(items []edverify.Item, id ID) []edverify.Item {
	if v.Authority == AuthorityPayer {
		return append(items, edverify.Item{PublicKey: v.Target.Payer, Message: ComputeVoidDigest(id), Signature: v.Proof})
	}
	items = append(items, edverify.Item{PublicKey: v.Target.Payer, Message: id, Signature: v.Target.Signature})
	if v.Authority == AuthorityPayee {
		items = append(items, edverify.Item{PublicKey: v.Target.Payee, Message: ComputeVoidDigest(id), Signature: v.Proof})
	}
	return items
}

// Verify returns the error of Validate, or ErrInvalidProof if a signature is invalid.
func (v *Void) Verify(network NetworkID) error {
	if err := v.Validate(); err != nil {
		return err
	}
	if !edverify.VerifyAll(v.AppendSignatureItems(nil, v.Target.ComputeID(network))) {
		return ErrInvalidProof
	}
	return nil
}

// GetVoidEntry returns what the ledger applies for any void of p: an amount of 0 from the payer to itself.
// It expires with p, so it cannot spend a coin that the expiry of p has freed.
func (p *Payment) GetVoidEntry() Payment {
	return Payment{Payer: p.Payer, Sequence: p.Sequence, Payee: p.Payer, ExpiresAt: p.ExpiresAt}
}

// IsVoid reports whether p is a result of GetVoidEntry.
func (p *Payment) IsVoid() bool { return p.Amount == 0 }
