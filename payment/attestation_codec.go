package payment

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
)

const (
	// MaxAttestationCount bounds a list of attestations or attestors.
	MaxAttestationCount = 1 << 16
	// maxPathLength is the height of a tree of 65,535 leaves.
	maxPathLength = 16
	// attestationHeaderSize covers Validator, Epoch, LeafIndex, LeafCount and the path length.
	attestationHeaderSize = 2 + 8 + 2 + 2 + 1
)

// EncodeAttestations concatenates the attestations, each as big-endian
//
//	validator u16 | epoch u64 | leaf_index u16 | leaf_count u16 | path_length u8 | path | signature
func EncodeAttestations(attestations []Attestation) []byte {
	size := 0
	for index := range attestations {
		size += attestationHeaderSize + 32*len(attestations[index].Path) + len(Signature{})
	}
	buffer := make([]byte, 0, size)
	for index := range attestations {
		attestation := &attestations[index]
		buffer = binary.BigEndian.AppendUint16(buffer, attestation.Validator)
		buffer = binary.BigEndian.AppendUint64(buffer, attestation.Epoch)
		buffer = binary.BigEndian.AppendUint16(buffer, attestation.LeafIndex)
		buffer = binary.BigEndian.AppendUint16(buffer, attestation.LeafCount)
		buffer = append(buffer, byte(len(attestation.Path)))
		for node := range attestation.Path {
			buffer = append(buffer, attestation.Path[node][:]...)
		}
		buffer = append(buffer, attestation.Signature[:]...)
	}
	return buffer
}

// DecodeAttestations is the inverse of EncodeAttestations. It verifies no signature.
func DecodeAttestations(encoded []byte) ([]Attestation, error) {
	count, nodeCount := 0, 0
	for rest := encoded; len(rest) > 0; count++ {
		if count == MaxAttestationCount {
			return nil, fmt.Errorf("attestation count exceeds %d", MaxAttestationCount)
		}
		if len(rest) < attestationHeaderSize {
			return nil, fmt.Errorf("attestation %d is truncated", count)
		}
		pathLength := int(rest[attestationHeaderSize-1])
		if pathLength > maxPathLength {
			return nil, fmt.Errorf("attestation %d has path_length %d, expected at most %d", count, pathLength, maxPathLength)
		}
		size := attestationHeaderSize + 32*pathLength + len(Signature{})
		if len(rest) < size {
			return nil, fmt.Errorf("attestation %d is truncated", count)
		}
		rest, nodeCount = rest[size:], nodeCount+pathLength
	}
	attestations, nodes := make([]Attestation, count), make([][32]byte, nodeCount)
	for index := range attestations {
		attestation := &attestations[index]
		attestation.Validator = binary.BigEndian.Uint16(encoded)
		attestation.Epoch = binary.BigEndian.Uint64(encoded[2:])
		attestation.LeafIndex = binary.BigEndian.Uint16(encoded[10:])
		attestation.LeafCount = binary.BigEndian.Uint16(encoded[12:])
		pathLength := int(encoded[attestationHeaderSize-1])
		attestation.Path, nodes = nodes[:pathLength:pathLength], nodes[pathLength:]
		encoded = encoded[attestationHeaderSize:]
		for node := range attestation.Path {
			attestation.Path[node], encoded = [32]byte(encoded), encoded[32:]
		}
		attestation.Signature, encoded = Signature(encoded), encoded[len(Signature{}):]
	}
	return attestations, nil
}

// EncodeAttestors returns the value of the attestors query parameter: unpadded base64url of
// 2-byte big-endian validator indexes.
func EncodeAttestors(attestors []uint16) string {
	buffer := make([]byte, 0, 2*len(attestors))
	for _, validator := range attestors {
		buffer = binary.BigEndian.AppendUint16(buffer, validator)
	}
	return base64.RawURLEncoding.EncodeToString(buffer)
}

// DecodeAttestors is the inverse of EncodeAttestors. The indexes must be distinct and below validatorCount.
func DecodeAttestors(text string, validatorCount int) ([]uint16, error) {
	if len(text) > base64.RawURLEncoding.EncodedLen(2*validatorCount) {
		return nil, fmt.Errorf("attestors lists more than the %d validators", validatorCount)
	}
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(encoded)%2 != 0 {
		return nil, fmt.Errorf("attestors is %.32q, expected unpadded base64url of 2-byte indexes", text)
	}
	var storage [32]uint64
	isListed := storage[:]
	if validatorCount > 64*len(storage) {
		isListed = make([]uint64, (validatorCount+63)/64) // A constant size would put 8 KiB on the stack of every submission.
	}
	attestors := make([]uint16, len(encoded)/2)
	for index := range attestors {
		validator := binary.BigEndian.Uint16(encoded[2*index:])
		if int(validator) >= validatorCount {
			return nil, fmt.Errorf("attestors lists validator %d, expected an index below %d", validator, validatorCount)
		}
		if isListed[validator/64]>>(validator%64)&1 == 1 {
			return nil, fmt.Errorf("attestors lists validator %d twice", validator)
		}
		isListed[validator/64] |= 1 << (validator % 64)
		attestors[index] = validator
	}
	return attestors, nil
}
