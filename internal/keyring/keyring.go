// Package keyring implements protocol.Keyring with Ed25519 keys.
package keyring

import (
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"

	"voltra.dev/voltra/internal/edverify"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// Keyring holds one validator's private key and the public keys of all validators.
type Keyring struct {
	privateKey ed25519.PrivateKey
	publicKeys [][32]byte
	keyCache   edverify.KeyCache
	// hasPrimeOrder marks the public keys that VerifyStrictly has checked.
	hasPrimeOrder []atomic.Bool
}

// New returns the keyring of the validator whose Ed25519 seed is given.
// A caller that only verifies can pass any seed.
func New(seed [32]byte, publicKeys [][32]byte) *Keyring {
	return &Keyring{privateKey: ed25519.NewKeyFromSeed(seed[:]), publicKeys: publicKeys, hasPrimeOrder: make([]atomic.Bool, len(publicKeys))}
}

// DerivePublicKey returns the Ed25519 public key of seed.
func DerivePublicKey(seed [32]byte) [32]byte {
	return [32]byte(ed25519.NewKeyFromSeed(seed[:])[ed25519.SeedSize:])
}

// Sign implements protocol.Keyring.
func (k *Keyring) Sign(digest protocol.Hash) payment.Signature {
	return payment.Signature(ed25519.Sign(k.privateKey, digest[:]))
}

// Verify implements protocol.Keyring.
func (k *Keyring) Verify(signatures ...protocol.SignedDigest) bool {
	return k.keyCache.VerifyAll(k.listItems(signatures))
}

// Aggregate implements protocol.Keyring.
func (k *Keyring) Aggregate(signatures []protocol.SignedDigest) *protocol.Response {
	response := edverify.AggregateSignatures(k.listItems(signatures))
	return &response
}

// VerifyAggregate implements protocol.Keyring. An empty list is invalid.
func (k *Keyring) VerifyAggregate(signatures []protocol.SignedDigest, response *protocol.Response) bool {
	if len(signatures) == 0 {
		return false
	}
	var group edverify.Group
	copy(group.AddAggregate(len(signatures), response), k.listItems(signatures))
	return group.Verify()
}

func (k *Keyring) listItems(signatures []protocol.SignedDigest) []edverify.Item {
	items := make([]edverify.Item, len(signatures))
	for index, signed := range signatures {
		items[index] = k.GetSignatureItem(signed)
	}
	return items
}

// VerifyStrictly reports whether every signature is valid for every Ed25519 verifier, and not only by ZIP-215.
// An honest signer's always is.
func (k *Keyring) VerifyStrictly(signatures ...protocol.SignedDigest) bool {
	if !k.Verify(signatures...) {
		return false
	}
	points := make([][32]byte, 0, len(signatures))
	for index := range signatures {
		signed := &signatures[index]
		if points = append(points, [32]byte(signed.Signature[:32])); !k.hasPrimeOrder[signed.Signer].Load() {
			points = append(points, k.publicKeys[signed.Signer])
		}
	}
	if !edverify.AllHavePrimeOrder(points) {
		return false
	}
	if len(points) > len(signatures) {
		for index := range signatures {
			k.hasPrimeOrder[signatures[index].Signer].Store(true)
		}
	}
	return true
}

// GetSignatureItem returns signed in the form that edverify checks. A signer index that is out of range
// gives the zero key, which has small order and so fails verification.
func (k *Keyring) GetSignatureItem(signed protocol.SignedDigest) edverify.Item {
	item := edverify.Item{Message: signed.Digest, Signature: signed.Signature}
	if int(signed.Signer) < len(k.publicKeys) {
		item.PublicKey = k.publicKeys[signed.Signer]
	}
	return item
}

// ProveVRF implements protocol.Keyring.
func (k *Keyring) ProveVRF(input protocol.Hash) (protocol.VRFProof, protocol.Hash) {
	proof := ecvrf.Prove(k.privateKey, input[:])
	output, err := ecvrf.ProofToHash(proof)
	if err != nil {
		panic("keyring: ecvrf.ProofToHash rejected the output of ecvrf.Prove: " + err.Error())
	}
	return protocol.VRFProof(proof), protocol.Hash(output)
}

// VerifyVRF implements protocol.Keyring.
func (k *Keyring) VerifyVRF(signer protocol.ValidatorIndex, input protocol.Hash, proof protocol.VRFProof) (protocol.Hash, bool) {
	if int(signer) >= len(k.publicKeys) {
		return protocol.Hash{}, false
	}
	isValid, output := ecvrf.Verify(k.publicKeys[signer][:], proof[:], input[:])
	if !isValid {
		return protocol.Hash{}, false
	}
	return protocol.Hash(output), true
}
