package payment

import (
	"errors"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"voltra.dev/voltra/internal/edverify"
)

// ErrInvalidSignature is the error of Signed.Verify.
var ErrInvalidSignature = errors.New("signature is not the payer's signature of this payment on this network")

// Key is the private key of an account. It is safe for concurrent use.
type Key struct{ privateKey ed25519.PrivateKey }

// NewKey derives a key from its Ed25519 seed.
func NewKey(seed [32]byte) *Key { return &Key{privateKey: ed25519.NewKeyFromSeed(seed[:])} }

// GetSeed returns the secret from which NewKey has derived the key.
func (k *Key) GetSeed() [32]byte { return [32]byte(k.privateKey.Seed()) }

// GetAddress returns the address of the key.
func (k *Key) GetAddress() Address { return Address(k.privateKey[ed25519.SeedSize:]) }

// Sign sets fields.Payer to the address of the key and signs the payment. It raises Sequence to MinSequence.
func (k *Key) Sign(network NetworkID, fields Payment) (Signed, ID) {
	fields.Payer, fields.Sequence = k.GetAddress(), max(fields.Sequence, fields.MinSequence)
	id := fields.ComputeID(network)
	return Signed{Payment: fields, Signature: Signature(ed25519.Sign(k.privateKey, id[:]))}, id
}

// Verify checks the signature by ZIP-215, rejects a payer key of small order, and returns the payment ID.
func (s *Signed) Verify(network NetworkID) (ID, error) {
	id := s.ComputeID(network)
	if !edverify.Verify(&edverify.Item{PublicKey: s.Payer, Message: id, Signature: s.Signature}) {
		return id, ErrInvalidSignature
	}
	return id, nil
}
