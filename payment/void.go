package payment

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"voltra.dev/voltra/internal/edverify"
)

// VoidDomain is the prefix of the bytes that are signed to void a payment.
const VoidDomain = "voltra/void/1"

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
	// AuthoritySecret needs the preimage of the target's reference. That proof names no payment, so only batches from before header 2 can have it.
	AuthoritySecret
	// AuthorityReferenceKey needs the public key whose hash is the target's reference, and its signature of the void digest.
	AuthorityReferenceKey
)

var authorityNames = []string{
	AuthorityUnpayable: "unpayable", AuthorityPayer: "payer", AuthorityPayee: "payee", AuthoritySecret: "secret", AuthorityReferenceKey: "reference_key",
}

// isShop reports whether the authority cancels a payment of which it must show that the payer has signed it.
func (a Authority) isShop() bool { return a != AuthorityUnpayable && a != AuthorityPayer }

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
	case AuthorityReferenceKey:
		return len(Address{}) + len(Signature{})
	default:
		return 0
	}
}

// ComputeVoidDigest returns the 32 bytes that each proof of a void signs: SHA-256(VoidDomain || id).
func ComputeVoidDigest(id ID) Hash { return sha256.Sum256(append([]byte(VoidDomain), id[:]...)) }

// Void is a rival of Target that moves no money. Once it is final, Target is refused and its coin is spent.
// The void of a ranged payment spends the coin of Target.Sequence, which validators choose, and cancels the request.
type Void struct {
	// Target has a zero signature with AuthorityPayer or a SignatureProof, so that the void cannot be turned into the payment.
	Target    Signed
	Authority Authority
	Proof     [96]byte
	// SignatureProof is zero, or proves that the void's author has the signature of Target.
	SignatureProof [96]byte
}

// NewUnpayableVoid returns a void that takes effect only if target lacks funds or is too small a first deposit.
func NewUnpayableVoid(target *Signed) Void {
	return Void{Target: *target, Authority: AuthorityUnpayable}
}

// SignVoid returns a void of a payment whose reference is DeriveReference(s). The error is ErrInvalidSignature if that is the error of target.Verify.
func (s Secret) SignVoid(network NetworkID, target *Signed) (Void, error) {
	key := NewKey(s)
	publicKey := key.GetAddress()
	void := Void{Target: *target, Authority: AuthorityReferenceKey, Proof: [96]byte(append(publicKey[:], key.signVoidDigest(target.ComputeID(network))...))}
	if !void.hasReferencePreimage(referenceKeyDomain) {
		return Void{}, fmt.Errorf("reference %s is not derived from this secret", target.Reference)
	}
	return void.ConcealCredentials(network)
}

// SignVoid is the function SignVoid with the key.
func (k *Key) SignVoid(network NetworkID, target *Signed) (Void, error) {
	return SignVoid(k, network, target)
}

// SignVoid returns a void of a payment whose payer or payee is the address of signer.
// For the payee, the error is ErrInvalidSignature if that is the error of target.Verify.
func SignVoid(signer Signer, network NetworkID, target *Signed) (Void, error) {
	void, credentials := Void{Target: *target}, target.GetCredentials()
	switch signer.GetAddress() {
	case target.Payer:
		void.Authority, void.Target.Signature = AuthorityPayer, Signature{}
		credentials.Signer = getSignerCredential(signer)
	case target.Payee:
		void.Authority, credentials.PayeeSigner = AuthorityPayee, getSignerCredential(signer)
	default:
		return Void{}, fmt.Errorf("the key's address %s is neither the payer nor the payee of the payment", signer.GetAddress())
	}
	void.Target.SetCredentials(credentials)
	proof, err := signer.CreateSignature(ComputeVoidDigest(target.ComputeID(network)))
	if err != nil {
		return Void{}, err
	}
	copy(void.Proof[:], proof[:])
	return void.ConcealCredentials(network)
}

func (k *Key) signVoidDigest(id ID) []byte {
	signature := k.SignDigest(ComputeVoidDigest(id))
	return signature[:]
}

// ConcealCredentials returns a shop's void with a proof in place of the target's signature,
// with which a faulty validator could charge the target. Its only error is ErrInvalidSignature.
func (v Void) ConcealCredentials(network NetworkID) (Void, error) {
	if !v.Authority.isShop() || v.HasSignatureProof() {
		return v, nil
	}
	id := v.Target.ComputeID(network)
	proof, isValid := edverify.ProveSignature(&edverify.Item{PublicKey: v.Target.GetSigner(), Message: id, Signature: v.Target.Signature}, ComputeVoidDigest(id))
	if !isValid {
		return Void{}, ErrInvalidSignature
	}
	v.SignatureProof, v.Target.Signature = proof, Signature{}
	return v, nil
}

// HasSignatureProof reports whether SignatureProof replaces the signature of Target.
func (v *Void) HasSignatureProof() bool { return v.SignatureProof != edverify.SignatureProof{} }

func (v *Void) hasReferencePreimage(domain string) bool {
	return hashReference(domain, [32]byte(v.Proof[:])) == v.Target.Reference
}

// Validate checks everything but the signatures of a void in the HTTP API, whose credentials need not be concealed.
func (v *Void) Validate() error {
	if v.Authority == AuthoritySecret {
		return &FieldError{"authority", errors.New(`is "secret", with which anyone could cancel further payments of the request; use "reference_key"`)}
	}
	return v.ValidateStored()
}

// ValidateStored is Validate for a void of a stored batch, which can have AuthoritySecret.
func (v *Void) ValidateStored() error {
	switch {
	case int(v.Authority) >= len(authorityNames):
		return &FieldError{"authority", fmt.Errorf("is %d, expected less than %d", v.Authority, len(authorityNames))}
	case v.Target.IsOfReserve(): // R25
		return &FieldError{"kind", errors.New("is that of a reserve, whose payments have no void")}
	case v.Authority == AuthorityPayer && v.Target.Signature != Signature{}:
		return &FieldError{"signature", errors.New(`is not zero, as the authority "payer" requires`)}
	case v.HasSignatureProof() && !v.Authority.isShop():
		return &FieldError{"signature_proof", fmt.Errorf("is not allowed with the authority %q", v.Authority)}
	case v.HasSignatureProof() && v.Target.Signature != Signature{}:
		return &FieldError{"signature", errors.New("is not zero, as signature_proof requires")}
	case v.Authority == AuthoritySecret && !v.hasReferencePreimage(secretReferenceDomain):
		return &FieldError{"proof", errors.New("is not the secret of the payment's reference")}
	case v.Authority == AuthorityReferenceKey && !v.hasReferencePreimage(referenceKeyDomain):
		return &FieldError{"proof", errors.New("does not start with the public key of the payment's reference")}
	}
	return v.Target.Validate()
}

// ValidateForBatch is Validate for a void that validators exchange.
// A result of UnmarshalJSON can need ConcealCredentials first.
func (v *Void) ValidateForBatch() error {
	if v.Authority == AuthorityReferenceKey && !v.HasSignatureProof() {
		return &FieldError{"signature_proof", errors.New("is missing")}
	}
	return v.Validate()
}

// AppendSignatureItems appends the one or two signatures that authorize a void that has passed Validate.
// id is the ID of v.Target.
func (v *Void) AppendSignatureItems(items []edverify.Item, id ID) []edverify.Item {
	digest := ComputeVoidDigest(id)
	switch {
	case v.Authority == AuthorityPayer:
		return append(items, edverify.Item{PublicKey: v.Target.GetSigner(), Message: digest, Signature: Signature(v.Proof[:])})
	case v.HasSignatureProof():
		items = append(items, (*edverify.SignatureProof)(&v.SignatureProof).GetItem(v.Target.GetSigner(), id, digest))
	default:
		items = append(items, edverify.Item{PublicKey: v.Target.GetSigner(), Message: id, Signature: v.Target.Signature})
	}
	if v.Authority == AuthorityPayee {
		return append(items, edverify.Item{PublicKey: v.Target.GetPayeeSigner(), Message: digest, Signature: Signature(v.Proof[:])})
	}
	if v.Authority == AuthorityReferenceKey {
		return append(items, edverify.Item{PublicKey: Address(v.Proof[:]), Message: digest, Signature: Signature(v.Proof[len(Address{}):])})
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
// It expires with p, so it cannot spend a coin that the expiry of p has freed. For a ranged payment, its
// Reference is the request that it cancels.
func (p *Payment) GetVoidEntry() Payment {
	return Payment{
		Payer: p.Payer, Sequence: p.Sequence, Payee: p.Payer, Reference: Reference(p.ComputeRequestID()),
		Kind: p.Kind, MinSequence: p.MinSequence, LastEpoch: p.LastEpoch, ExpiresAt: p.ExpiresAt,
	}
}

// IsVoid reports whether p is a result of GetVoidEntry.
func (p *Payment) IsVoid() bool { return p.Amount == 0 }
