// Package protocol holds the types that the I/O-free protocol packages share with their host,
// which is either a validator process or the simulator.
package protocol

import (
	"crypto/sha256"

	"voltra.dev/voltra/payment"
)

// ValidatorIndex is a position in the validator list of one membership.Configuration.
type ValidatorIndex = uint16

const (
	// LiveEpochCount epochs follow the applied checkpoint: the closing one and the open one.
	LiveEpochCount = 2
	// FirstBatchEpoch is the first epoch with batches: checkpoint e-2 fixes the rules of epoch e.
	FirstBatchEpoch = 2
)

// Hash is a SHA-256 digest.
type Hash = [32]byte

// VRFProof is an ECVRF-EDWARDS25519-SHA512-ELL2 proof.
type VRFProof = [80]byte

// ComputeDigest returns SHA-256(domain || network || parts). Every validator signature covers such
// a digest. No domain is a prefix of another, and the caller makes the concatenation of parts unambiguous.
func ComputeDigest(domain string, network payment.NetworkID, parts ...[]byte) Hash {
	var storage [256]byte
	input := append(append(storage[:0], domain...), network[:]...)
	for _, part := range parts {
		input = append(input, part...)
	}
	return sha256.Sum256(input)
}

// SignedDigest is a validator's signature over a digest.
type SignedDigest struct {
	Signer    ValidatorIndex
	Digest    Hash
	Signature payment.Signature
}

// Response replaces the second halves of all signatures in a half-aggregate.
type Response = [32]byte

// Keyring signs as one validator and verifies the signatures of all validators.
// It is safe for concurrent use. A signer index that is out of range fails verification.
type Keyring interface {
	Sign(digest Hash) payment.Signature
	// Verify reports whether every signature is valid.
	Verify(signatures ...SignedDigest) bool
	// Aggregate returns the response of the half-aggregate of signatures, which is valid if each of them is.
	Aggregate(signatures []SignedDigest) *Response
	// VerifyAggregate reports whether a half-aggregate is valid. It ignores the second half of each signature.
	VerifyAggregate(signatures []SignedDigest, response *Response) bool
	ProveVRF(input Hash) (proof VRFProof, output Hash)
	VerifyVRF(signer ValidatorIndex, input Hash, proof VRFProof) (output Hash, isValid bool)
}

// GetCurrentKeyring returns the Keyring to which keyring forwards at present, or else keyring itself.
func GetCurrentKeyring(keyring Keyring) Keyring {
	if forwarder, isForwarder := keyring.(interface{ GetCurrent() Keyring }); isForwarder {
		return forwarder.GetCurrent()
	}
	return keyring
}

// strictKeyring is a Keyring with Ed25519 signatures, on some of which verifiers disagree.
type strictKeyring interface {
	VerifyStrictly(signatures ...SignedDigest) bool
}

// VerifyStrictly is Keyring.Verify for signatures that go to terminals. It accepts only what WebCrypto accepts too.
func VerifyStrictly(keyring Keyring, signatures ...SignedDigest) bool {
	if strict, isStrict := GetCurrentKeyring(keyring).(strictKeyring); isStrict {
		return strict.VerifyStrictly(signatures...)
	}
	return keyring.Verify(signatures...)
}

// Cache shares the immutable results of pure computations between simulated validators.
// A validator process uses a nil Cache.
type Cache interface {
	// Load returns the value stored under (namespace, key), calling compute if there is none.
	Load(namespace string, key Hash, compute func() any) any
}

// Memoize returns compute(), through cache if it is not nil. The value of getKey must determine the result.
func Memoize[T any](cache Cache, namespace string, getKey func() Hash, compute func() T) T {
	if cache == nil {
		return compute()
	}
	result, _ := cache.Load(namespace, getKey(), func() any { return compute() }).(T)
	return result
}
