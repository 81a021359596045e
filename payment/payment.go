// Package payment defines payments, addresses and attestations, with their encodings and signatures.
package payment

import (
	"crypto/sha256"
	"encoding/binary"
	"unique"

	"voltra.dev/voltra/internal/merkle"
)

// Domain is the prefix of the signed bytes of a payment of version 1.
const Domain = "voltra/payment/1"

// NetworkID is the hash of a genesis.
type NetworkID [32]byte

// ID is the SHA-256 of the signed bytes of a payment.
type ID [32]byte

// Address is the Ed25519 public key of an account.
type Address [32]byte

// Signature is an Ed25519 signature.
type Signature [64]byte

// Reference is an opaque value that the shop chooses.
type Reference [16]byte

// Coin is one spend of an account. Different payments of one coin are rivals.
type Coin struct {
	Payer    Address
	Sequence uint64
}

// Payment holds the signed fields of a payment.
type Payment struct {
	Payer     Address
	Sequence  uint64 // not signed in a ranged payment, where validators choose it
	Payee     Address
	Amount    uint64 // minor units, at least 1
	ExpiresAt uint64 // Unix seconds
	Reference Reference

	// Kind is KindExact only if the fields after it are zero.
	Kind Kind
	// Nonce gives each signing of one request its own ID. In a capture it is the number of the voucher.
	Nonce uint16
	// MinSequence is the lowest Sequence that validators can choose.
	MinSequence uint64
	// LastEpoch is the last epoch in which the payment can apply.
	LastEpoch uint64
	// Replaced lists requests that the payment cancels for its payer when it applies, unless they are settled.
	Replaced ReplacedRequests
}

// Signed is a payment with the signature over its ID, and any Credentials.
type Signed struct {
	Payment
	Signature   Signature
	credentials unique.Handle[Credentials]
}

// GetCoin returns the coin that the payment spends.
func (p *Payment) GetCoin() Coin { return Coin{Payer: p.Payer, Sequence: p.Sequence} }

// AppendSignedBytes appends the bytes whose SHA-256 is the ID. They omit the Sequence of a ranged payment.
func (p *Payment) AppendSignedBytes(buffer []byte, network NetworkID) []byte {
	if !p.IsRanged() {
		return p.AppendFields(append(append(buffer, Domain...), network[:]...))
	}
	return p.appendRangedFields(p.appendFieldsWith(append(append(buffer, RangedDomain...), network[:]...), p.MinSequence))
}

// ComputeID returns the ID of the payment on the given network.
func (p *Payment) ComputeID(network NetworkID) ID {
	var storage [len(RangedDomain) + len(network) + MaxEncodedSize]byte
	return sha256.Sum256(p.AppendSignedBytes(storage[:0], network))
}

// GetLeafSequence returns the Sequence of a ranged payment, which only its leaf commits to, or nil.
func (p *Payment) GetLeafSequence() *uint64 {
	if !p.IsRanged() {
		return nil
	}
	return new(p.Sequence)
}

// HashLeaf returns the leaf of an applied payment with the given ID in the payments tree of its snapshot.
func (p *Payment) HashLeaf(id ID) [32]byte { return HashPaymentLeaf(id, p.GetLeafSequence()) }

// HashPaymentLeaf returns SHA-256(0x00 || id || sequence), without the sequence number if it is nil.
func HashPaymentLeaf(id ID, sequence *uint64) [32]byte {
	if sequence == nil {
		return merkle.HashLeaf(id[:])
	}
	var storage [len(id) + 8]byte
	return merkle.HashLeaf(binary.BigEndian.AppendUint64(append(storage[:0], id[:]...), *sequence))
}
