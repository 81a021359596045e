// Package keyringtest provides a protocol.Keyring without cryptography, for tests only.
package keyringtest

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// PlainKeyring signs by copying the digest and the signer, so that a test is fast and can play any validator.
type PlainKeyring protocol.ValidatorIndex

// Sign returns the digest, followed by the signer.
func (k PlainKeyring) Sign(digest protocol.Hash) (signature payment.Signature) {
	binary.BigEndian.PutUint16(signature[copy(signature[:], digest[:]):], uint16(k))
	return signature
}

// Verify reports whether each signature is the result of Sign.
func (PlainKeyring) Verify(signatures ...protocol.SignedDigest) bool {
	return !slices.ContainsFunc(signatures, func(signed protocol.SignedDigest) bool {
		return signed.Signature != PlainKeyring(signed.Signer).Sign(signed.Digest)
	})
}

// Aggregate returns a hash of the whole signatures.
func (PlainKeyring) Aggregate(signatures []protocol.SignedDigest) *protocol.Response {
	hash := sha256.New()
	for _, signed := range signatures {
		hash.Write(signed.Signature[:])
	}
	return (*protocol.Response)(hash.Sum(nil))
}

// VerifyAggregate restores the second half of each signature, and compares the hash.
func (k PlainKeyring) VerifyAggregate(signatures []protocol.SignedDigest, response *protocol.Response) bool {
	completed := slices.Clone(signatures)
	for index := range completed {
		signed := &completed[index]
		expected := PlainKeyring(signed.Signer).Sign(signed.Digest)
		copy(signed.Signature[32:], expected[32:])
	}
	return k.Verify(completed...) && *k.Aggregate(completed) == *response
}

// ProveVRF returns the signature of input as the proof, and its hash as the output.
func (k PlainKeyring) ProveVRF(input protocol.Hash) (proof protocol.VRFProof, output protocol.Hash) {
	signature := k.Sign(input)
	copy(proof[:], signature[:])
	return proof, sha256.Sum256(proof[:])
}

// VerifyVRF reports whether proof is the result of ProveVRF.
func (PlainKeyring) VerifyVRF(signer protocol.ValidatorIndex, input protocol.Hash, proof protocol.VRFProof) (protocol.Hash, bool) {
	expected, output := PlainKeyring(signer).ProveVRF(input)
	return output, proof == expected
}
