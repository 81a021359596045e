// Package batchcert has the format of a batch certificate, which proves to any terminal that a payment is final (R23).
// Package certifier makes certificates, and package failover verifies them. It does no I/O and reads no clock.
package batchcert

import (
	"encoding/binary"
	"math"
	"slices"

	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const (
	statementDomain = "voltra/batch-statement/1"
	// MaxExcludedCount limits the exclusions of a statement, and so the size of a certificate.
	MaxExcludedCount = 64
	// SignatureSize is the encoded size in bytes of a Signature.
	SignatureSize = 1 + len(payment.Signature{})
)

// Subject names the payment IDs of one batch.
type Subject struct {
	Epoch     uint64
	LeafCount uint16
	// Root is that of the merkle.Tree over HashLeaf of each ID.
	Root protocol.Hash
}

// HashLeaf returns the leaf of a payment in the tree of its batch.
func HashLeaf(id payment.ID) protocol.Hash { return merkle.HashLeaf(id[:]) }

// ComputeDigest returns what a validator signs to state that all payments but those at excluded are final in s.Epoch.
func (s *Subject) ComputeDigest(network payment.NetworkID, excluded []uint16) protocol.Hash {
	fields := binary.BigEndian.AppendUint64(make([]byte, 0, 10+len(s.Root)+2*MaxExcludedCount), s.Epoch)
	fields = append(binary.BigEndian.AppendUint16(fields, s.LeafCount), s.Root[:]...)
	for _, index := range excluded {
		fields = binary.BigEndian.AppendUint16(fields, index)
	}
	return protocol.ComputeDigest(statementDomain, network, fields)
}

// Signature is that of the member at Position of a committee.
type Signature struct {
	Position uint8
	Value    payment.Signature
}

// Group holds the signatures of one statement.
type Group struct {
	// Excluded is strictly ascending.
	Excluded   []uint16
	Signatures []Signature
}

// IsExcluded reports whether the ascending list excluded has index.
func IsExcluded(excluded []uint16, index uint16) bool {
	_, isFound := slices.BinarySearch(excluded, index)
	return isFound
}

// AppendGroups appends groups, which must end a message.
func AppendGroups(buffer []byte, groups ...Group) []byte {
	for _, group := range groups {
		buffer = wire.AppendUvarint(buffer, len(group.Excluded))
		for _, index := range group.Excluded {
			buffer = wire.AppendUvarint(buffer, index)
		}
		buffer = wire.AppendUvarint(buffer, len(group.Signatures))
		for _, signature := range group.Signatures {
			buffer = append(append(buffer, signature.Position), signature.Value[:]...)
		}
	}
	return buffer
}

// ReadGroups reads the rest of reader. It fails unless each group has a signature, and all positions are distinct and below committeeSize.
func ReadGroups(reader *wire.Reader, committeeSize int) (groups []Group) {
	var hasSigned [params.MaxCommitteeSize]bool
	for reader.CountRemaining() > 0 {
		group := Group{Excluded: make([]uint16, reader.ReadInt(MaxExcludedCount))}
		for offset := range group.Excluded {
			if group.Excluded[offset] = uint16(reader.ReadInt(math.MaxUint16)); offset > 0 && group.Excluded[offset] <= group.Excluded[offset-1] {
				reader.Fail()
			}
		}
		if group.Signatures = make([]Signature, reader.ReadCount(SignatureSize)); len(group.Signatures) == 0 {
			reader.Fail()
		}
		for offset := range group.Signatures {
			signature := &group.Signatures[offset]
			signature.Position = reader.ReadUint8()
			reader.ReadInto(signature.Value[:])
			if int(signature.Position) >= committeeSize || hasSigned[signature.Position] {
				reader.Fail()
				return nil
			}
			hasSigned[signature.Position] = true
		}
		groups = append(groups, group)
	}
	return groups
}
