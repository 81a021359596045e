package promises

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"voltra.dev/voltra/internal/wire"
)

// isCertified reports whether certificate holds a quorum of commit votes for the checkpoint that follows snapshot number with root.
func (v *verifier) isCertified(number uint64, root [32]byte, certificate []byte) bool {
	const formatVersion, commitPhase = 1, 2
	var previousRoot, proposalHash [32]byte
	reader := wire.NewReader(certificate)
	version, epoch, view := reader.ReadUint8(), reader.ReadUvarint(), reader.ReadUvarint()
	reader.ReadInto(previousRoot[:])
	reader.ReadInto(proposalHash[:])
	vote := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte{commitPhase}, epoch), uint32(view))
	digest := sha256.Sum256(slices.Concat([]byte("voltra/checkpoint-vote/1"), v.members.NetworkID[:], vote, previousRoot[:], proposalHash[:]))
	bitmap, validCount := reader.ReadBytes(), 0
	for signer, validator := range v.members.Validators {
		if signer/8 >= len(bitmap) || bitmap[signer/8]>>(signer%8)&1 == 0 {
			continue
		}
		var signature [ed25519.SignatureSize]byte
		if reader.ReadInto(signature[:]); !ed25519.Verify(validator.PublicKey[:], digest[:], signature[:]) {
			return false
		}
		validCount++
	}
	return reader.Finish() == nil && version == formatVersion && epoch == number+1 && previousRoot == root && validCount >= v.members.Parameters.Quorum
}
