package batchcert

import (
	"fmt"
	"math"
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const (
	// formatMarker starts no list of attestations, so one field of a response holds either proof.
	formatMarker  = 0xff
	formatVersion = 1
	// maxPathLength is the height of a tree of 65,535 leaves.
	maxPathLength = 16
	// SeedLifetime is the most by which the time of a seed's header can differ from a terminal's clock (R23).
	// An adversary has that long to corrupt the committee. Gateways use half, which tolerates a stall of the checkpoints and a wrong clock.
	SeedLifetime = 4 * time.Minute
)

// Vote is a commit vote of a checkpoint certificate.
type Vote struct {
	Validator protocol.ValidatorIndex
	Signature payment.Signature
}

// Certificate proves that the payment at LeafIndex of a batch is final. The outcome supplies the payment's ID and epoch.
type Certificate struct {
	Lane                 uint8
	LeafCount, LeafIndex uint16
	Path                 []protocol.Hash
	// Votes are for the proposal with the hash Seed, in View of the checkpoint that follows the encoded Header.
	Header []byte
	View   uint32
	Seed   protocol.Hash
	Votes  []Vote
	Groups []Group
}

// Encode returns the format of docs/formats/payment.md.
func (c *Certificate) Encode() []byte {
	size := 64 + len(c.Path)*len(c.Seed) + len(c.Header) + len(c.Votes)*(SignatureSize+1)
	for _, group := range c.Groups {
		size += 2 + 2*len(group.Excluded) + len(group.Signatures)*SignatureSize
	}
	buffer := append(make([]byte, 0, size), formatMarker, formatVersion, c.Lane)
	buffer = wire.AppendUvarint(wire.AppendUvarint(wire.AppendUvarint(buffer, c.LeafCount), c.LeafIndex), len(c.Path))
	for _, node := range c.Path {
		buffer = append(buffer, node[:]...)
	}
	buffer = append(wire.AppendUvarint(wire.AppendBytes(buffer, c.Header), c.View), c.Seed[:]...)
	buffer = wire.AppendUvarint(buffer, len(c.Votes))
	for _, vote := range c.Votes {
		buffer = append(wire.AppendUvarint(buffer, vote.Validator), vote.Signature[:]...)
	}
	return AppendGroups(buffer, c.Groups...)
}

// Proof is the evidence of an outcome: Certificate unless that is empty, and otherwise Attestations.
type Proof struct {
	Attestations []payment.Attestation
	Certificate  []byte
}

// Encode returns the value of payment.Response.Attestations.
func (p Proof) Encode() []byte {
	if len(p.Certificate) > 0 {
		return p.Certificate
	}
	return payment.EncodeAttestations(p.Attestations)
}

// DecodeProof is the inverse of Proof.Encode. It does not decode a certificate.
func DecodeProof(encoded []byte) (proof Proof, err error) {
	if len(encoded) > 0 && encoded[0] == formatMarker {
		return Proof{Certificate: encoded}, nil
	}
	proof.Attestations, err = payment.DecodeAttestations(encoded)
	return proof, err
}

// Decode is the inverse of Certificate.Encode for a committee of committeeSize. It verifies no signature.
func Decode(encoded []byte, committeeSize int) (*Certificate, error) {
	reader := wire.NewReader(encoded)
	if marker, version := reader.ReadUint8(), reader.ReadUint8(); marker != formatMarker || version != formatVersion {
		return nil, fmt.Errorf("batch certificate starts with %d and %d, expected %d and the version %d", marker, version, formatMarker, formatVersion)
	}
	c := &Certificate{Lane: reader.ReadUint8(), LeafCount: uint16(reader.ReadInt(math.MaxUint16)), LeafIndex: uint16(reader.ReadInt(math.MaxUint16))}
	c.Path = make([]protocol.Hash, reader.ReadInt(maxPathLength))
	for level := range c.Path {
		reader.ReadInto(c.Path[level][:])
	}
	c.Header, c.View = reader.ReadBytes(), uint32(reader.ReadInt(agreement.MaxView))
	reader.ReadInto(c.Seed[:])
	c.Votes = make([]Vote, reader.ReadCount(SignatureSize))
	for index := range c.Votes {
		c.Votes[index].Validator = protocol.ValidatorIndex(reader.ReadInt(math.MaxUint16))
		reader.ReadInto(c.Votes[index].Signature[:])
	}
	c.Groups = ReadGroups(&reader, committeeSize)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode batch certificate: %w", err)
	}
	return c, nil
}
