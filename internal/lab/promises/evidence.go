package promises

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/payment"
)

const (
	maxCachedSignatures = 1 << 18
	snapshotDomain      = "voltra/snapshot/1"
)

// verifier checks the signatures of one configuration with the standard library, from the documented formats.
type verifier struct {
	members *membership.Configuration
	orders  []attestorOrder
	// replaced is closed when the Recorder has the next configuration.
	replaced chan struct{}

	mutex    sync.Mutex
	verified map[signedRoot]bool
}

func newVerifier(members *membership.Configuration, seed uint64) *verifier {
	return &verifier{members: members, orders: drawOrders(len(members.Validators), seed+members.Number), replaced: make(chan struct{})}
}

type signedRoot struct {
	validator uint16
	root      [32]byte
}

// isAttested reports whether a prefix of order holds enough valid attestations of the response.
func (v *verifier) isAttested(id payment.ID, response *payment.Response, order []uint16) bool {
	attestations, err := payment.DecodeAttestations(response.Attestations)
	if err != nil || response.Status == payment.StatusPending {
		return false
	}
	validCount := 0
	for rank, validator := range order {
		index := slices.IndexFunc(attestations, func(candidate payment.Attestation) bool { return candidate.Validator == validator })
		if index < 0 || attestations[index].Epoch > response.Epoch || !v.verifyAttestation(id, response.Status, &attestations[index]) {
			continue
		}
		validCount++
		for _, threshold := range v.members.AttestationThresholds {
			if rank < threshold.PrefixLength && validCount >= threshold.RequiredCount {
				return true
			}
		}
	}
	return false
}

func (v *verifier) verifyAttestation(id payment.ID, status payment.Status, attestation *payment.Attestation) bool {
	outcome := binary.BigEndian.AppendUint64(append(id[:], byte(status)), attestation.Epoch)
	root, isValid := computeMerkleRoot(outcome, int(attestation.LeafIndex), int(attestation.LeafCount), attestation.Path)
	if !isValid {
		return false
	}
	key := signedRoot{attestation.Validator, root}
	v.mutex.Lock()
	isCached := v.verified[key]
	v.mutex.Unlock()
	if isCached {
		return true
	}
	digest := sha256.Sum256(slices.Concat([]byte("voltra/attestation/1"), v.members.NetworkID[:], root[:]))
	if !ed25519.Verify(v.members.Validators[attestation.Validator].PublicKey[:], digest[:], attestation.Signature[:]) {
		return false
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.verified == nil || len(v.verified) >= maxCachedSignatures {
		v.verified = map[signedRoot]bool{}
	}
	v.verified[key] = true
	return true
}

// computeMerkleRoot follows the recursive definition of an audit path in RFC 6962.
func computeMerkleRoot(leaf []byte, index, leafCount int, path [][32]byte) (root [32]byte, isValid bool) {
	if index >= leafCount || (leafCount == 1) != (len(path) == 0) {
		return root, false
	}
	if leafCount == 1 {
		return sha256.Sum256(append([]byte{0}, leaf...)), true
	}
	leftCount := 1
	for 2*leftCount < leafCount {
		leftCount *= 2
	}
	last := len(path) - 1
	left, right := path[last], path[last]
	if index < leftCount {
		left, isValid = computeMerkleRoot(leaf, index, leftCount, path[:last])
	} else {
		right, isValid = computeMerkleRoot(leaf, index-leftCount, leafCount-leftCount, path[:last])
	}
	return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:])), isValid
}

// decodeReceipt evaluates the header and the path. The checker compares the root with those that the honest validators served.
func decodeReceipt(paymentIndex int, id payment.ID, receipt *payment.Receipt) ReceiptRead {
	// The offsets are those of the header in docs/formats/snapshot.md.
	const paymentsRootOffset, numberOffset, paymentCountOffset = 65, 129, 169
	header := receipt.Header
	read := ReceiptRead{PaymentIndex: paymentIndex, Root: sha256.Sum256(append([]byte(snapshotDomain), header...))}
	if len(header) < paymentCountOffset+4 {
		return read
	}
	path := make([][32]byte, len(receipt.Path))
	for index := range path {
		path[index] = receipt.Path[index]
	}
	leaf := id[:]
	if receipt.Sequence != nil {
		leaf = binary.BigEndian.AppendUint64(leaf, *receipt.Sequence)
	}
	root, isValid := computeMerkleRoot(leaf, int(receipt.LeafIndex), int(binary.BigEndian.Uint32(header[paymentCountOffset:])), path)
	read.Number, read.IsPathValid = binary.BigEndian.Uint64(header[numberOffset:]), isValid && root == [32]byte(header[paymentsRootOffset:])
	return read
}
