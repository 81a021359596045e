package simulator

import (
	"crypto/sha256"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// hashKeyring implements protocol.Keyring with a keyed hash, at about a four-hundredth of the cost of
// Ed25519. Verification needs the signer's secret, so it is sound only inside one trusted process.
type hashKeyring struct {
	self  protocol.ValidatorIndex
	seeds [][32]byte
}

// Domains of computeTag.
const (
	tagSignature byte = iota
	tagProof
	tagOutput
)

func (k hashKeyring) computeTag(domain byte, signer protocol.ValidatorIndex, input *protocol.Hash) protocol.Hash {
	var block [1 + 16 + len(input)]byte // at most 55 bytes: one SHA-256 block
	block[0] = domain
	copy(block[1:17], k.seeds[signer][:])
	copy(block[17:], input[:])
	return sha256.Sum256(block[:])
}

func (k hashKeyring) signAs(signer protocol.ValidatorIndex, digest *protocol.Hash) (signature payment.Signature) {
	*(*protocol.Hash)(signature[:]) = k.computeTag(tagSignature, signer, digest)
	return signature
}

func (k hashKeyring) Sign(digest protocol.Hash) payment.Signature { return k.signAs(k.self, &digest) }

func (k hashKeyring) Verify(signatures ...protocol.SignedDigest) bool {
	for index := range signatures {
		signed := &signatures[index]
		if int(signed.Signer) >= len(k.seeds) || signed.Signature != k.signAs(signed.Signer, &signed.Digest) {
			return false
		}
	}
	return true
}

// Aggregate returns zero, as the second half of every signature is.
func (hashKeyring) Aggregate([]protocol.SignedDigest) *protocol.Response { return &protocol.Response{} }

func (k hashKeyring) VerifyAggregate(signatures []protocol.SignedDigest, response *protocol.Response) bool {
	return *response == protocol.Response{} && k.Verify(signatures...)
}

func (k hashKeyring) ProveVRF(input protocol.Hash) (proof protocol.VRFProof, output protocol.Hash) {
	*(*protocol.Hash)(proof[:]) = k.computeTag(tagProof, k.self, &input)
	return proof, k.computeTag(tagOutput, k.self, &input)
}

func (k hashKeyring) VerifyVRF(signer protocol.ValidatorIndex, input protocol.Hash, proof protocol.VRFProof) (protocol.Hash, bool) {
	if int(signer) >= len(k.seeds) {
		return protocol.Hash{}, false
	}
	if expected, output := (hashKeyring{signer, k.seeds}).ProveVRF(input); proof == expected {
		return output, true
	}
	return protocol.Hash{}, false
}
