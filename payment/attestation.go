package payment

import (
	"crypto/sha256"
	"encoding/binary"

	"voltra.dev/voltra/internal/merkle"
)

// AttestationDomain is the prefix of the bytes that a validator signs to attest outcomes.
const AttestationDomain = "voltra/attestation/1"

// Attestation is one validator's signed statement of an outcome. The validator signs a Merkle root
// over many outcomes. Path leads to it from this outcome, as from LeafIndex in a tree of LeafCount leaves.
type Attestation struct {
	Validator uint16
	Epoch     uint64
	LeafIndex uint16
	LeafCount uint16
	Path      [][32]byte
	Signature Signature
}

// HashOutcome returns the Merkle leaf of an outcome: SHA-256(0x00 || id || status || epoch).
// The reason is not attested, because honest validators can name different ones.
func HashOutcome(id ID, status Status, epoch uint64) [32]byte {
	var storage [len(id) + 1 + 8]byte
	return merkle.HashLeaf(binary.BigEndian.AppendUint64(append(append(storage[:0], id[:]...), byte(status)), epoch))
}

// ComputeAttestationDigest returns the 32 bytes that a validator signs: SHA-256(domain || network || root).
func ComputeAttestationDigest(network NetworkID, root [32]byte) [32]byte {
	var storage [len(AttestationDomain) + len(network) + len(root)]byte
	return sha256.Sum256(append(append(append(storage[:0], AttestationDomain...), network[:]...), root[:]...))
}
