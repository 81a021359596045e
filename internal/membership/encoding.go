package membership

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// docs/formats/membership.md describes the encodings and hashes of this file.
const (
	summaryDomain    = "voltra/configuration/1"
	votingKeysDomain = "voltra/voting-keys/1"
	detailsDomain    = "voltra/configuration-details/1"
	summaryVersion   = 1
)

// Summary is the part of a Configuration that its hash covers directly. With the voting keys, it is all that a terminal needs.
type Summary struct {
	Number, FirstEpoch    uint64
	ProtocolVersion       int
	Parameters            params.Parameters
	AttestationThresholds []params.AttestationThreshold
	// PreviousHash is zero in configuration 1.
	PreviousHash, VotingKeysHash, DetailsHash protocol.Hash
}

// Encode returns the only encoding of s.
func (s *Summary) Encode() []byte {
	encoded := s.AppendRules(wire.AppendUvarint(wire.AppendUvarint([]byte{summaryVersion}, s.Number), s.FirstEpoch))
	return slices.Concat(encoded, s.PreviousHash[:], s.VotingKeysHash[:], s.DetailsHash[:])
}

// AppendRules appends the protocol version, the parameters and the attestation thresholds.
func (s *Summary) AppendRules(encoded []byte) []byte {
	encoded = wire.AppendUvarint(encoded, s.ProtocolVersion)
	for _, field := range s.Parameters.ListFields() {
		encoded = wire.AppendUvarint(encoded, *field)
	}
	encoded = wire.AppendUvarint(encoded, len(s.AttestationThresholds))
	for _, threshold := range s.AttestationThresholds {
		encoded = wire.AppendUvarint(wire.AppendUvarint(encoded, threshold.PrefixLength), threshold.RequiredCount)
	}
	return encoded
}

// ReadSummary is the inverse of Summary.Encode.
func ReadSummary(reader *wire.Reader) *Summary {
	if reader.ReadUint8() != summaryVersion {
		reader.Fail()
	}
	s := &Summary{Number: reader.ReadUvarint(), FirstEpoch: reader.ReadUvarint()}
	s.ReadRules(reader)
	for _, hash := range []*protocol.Hash{&s.PreviousHash, &s.VotingKeysHash, &s.DetailsHash} {
		reader.ReadInto(hash[:])
	}
	return s
}

// ReadRules is the inverse of AppendRules.
func (s *Summary) ReadRules(reader *wire.Reader) {
	s.ProtocolVersion = reader.ReadInt(math.MaxUint8)
	for _, field := range s.Parameters.ListFields() {
		*field = reader.ReadInt(params.MaxValidatorCount)
	}
	for range reader.ReadCount(2) {
		threshold := params.AttestationThreshold{PrefixLength: reader.ReadInt(params.MaxValidatorCount), RequiredCount: reader.ReadInt(params.MaxValidatorCount)}
		s.AttestationThresholds = append(s.AttestationThresholds, threshold)
	}
}

// ComputeHash returns the hash of the configuration of s, which must not be that of the genesis.
func (s *Summary) ComputeHash(network payment.NetworkID) protocol.Hash {
	return protocol.ComputeDigest(summaryDomain, network, s.Encode())
}

// HashVotingKeys returns Summary.VotingKeysHash for keys, which are ordered by validator index.
func HashVotingKeys(network payment.NetworkID, keys [][32]byte) protocol.Hash {
	content := make([]byte, 0, 32*len(keys))
	for index := range keys {
		content = append(content, keys[index][:]...)
	}
	return protocol.ComputeDigest(votingKeysDomain, network, content)
}

// BuildSummary hashes all validators of c.
func (c *Configuration) BuildSummary() *Summary {
	return &Summary{
		Number: c.Number, FirstEpoch: c.FirstEpoch, ProtocolVersion: c.ProtocolVersion, Parameters: c.Parameters, AttestationThresholds: c.AttestationThresholds,
		PreviousHash: c.PreviousHash, VotingKeysHash: HashVotingKeys(c.NetworkID, c.GetPublicKeys()),
		DetailsHash: protocol.ComputeDigest(detailsDomain, c.NetworkID, c.appendDetails(nil)),
	}
}

// UpdateDerivedFields sets Hash and UsesLongReservations. It completes a new Configuration.
func (c *Configuration) UpdateDerivedFields() {
	c.UsesLongReservations = needsLongReservations(&c.Parameters, c.ProtocolVersion)
	if c.Number > 0 {
		c.Hash = c.BuildSummary().ComputeHash(c.NetworkID)
	}
}

func (c *Configuration) listLaneFields() []*int {
	return []*int{&c.LaneCount, &c.MaxBatchPayments, &c.MaxEpochBatches, &c.TermEpochs}
}

func (c *Configuration) appendDetails(encoded []byte) []byte {
	for _, field := range c.listLaneFields() {
		encoded = wire.AppendUvarint(encoded, *field)
	}
	for index := range c.Validators {
		encoded = c.Validators[index].AppendTo(encoded)
	}
	return encoded
}

// Encode returns the summary and the details of c.
func (c *Configuration) Encode() []byte { return c.appendDetails(c.BuildSummary().Encode()) }

// DecodeConfiguration is the inverse of Configuration.Encode. The caller compares Hash with a certified one.
func DecodeConfiguration(network payment.NetworkID, encoded []byte) (*Configuration, error) {
	reader := wire.NewReader(encoded)
	summary := ReadSummary(&reader)
	c := &Configuration{
		NetworkID: network, Number: summary.Number, FirstEpoch: summary.FirstEpoch, ProtocolVersion: summary.ProtocolVersion,
		PreviousHash: summary.PreviousHash, Parameters: summary.Parameters, AttestationThresholds: summary.AttestationThresholds,
	}
	for _, field := range c.listLaneFields() {
		*field = reader.ReadInt(math.MaxInt32)
	}
	for len(c.Validators) < c.Parameters.ValidatorCount && !reader.HasFailed() {
		c.Validators = append(c.Validators, ReadValidator(&reader))
	}
	if reader.Finish() != nil || !bytes.Equal(c.BuildSummary().Encode(), summary.Encode()) {
		return nil, fmt.Errorf("decode configuration %d: %w", c.Number, wire.ErrMalformed)
	}
	c.UpdateDerivedFields()
	return c, nil
}

// AppendTo appends the encoding of v.
func (v *Validator) AppendTo(encoded []byte) []byte {
	encoded = wire.AppendUvarint(wire.AppendUvarint(encoded, v.SeatID), v.PeerID)
	encoded = append(append(append(encoded, v.PublicKey[:]...), v.TransportKey[:]...), v.OperatorKey[:]...)
	return wire.AppendBytes(wire.AppendBytes(encoded, []byte(v.Name)), []byte(v.Address))
}

// ReadValidator is the inverse of Validator.AppendTo.
func ReadValidator(reader *wire.Reader) Validator {
	v := Validator{SeatID: SeatID(reader.ReadInt(math.MaxInt32)), PeerID: PeerID(reader.ReadInt(PeerIDCount - 1))}
	for _, key := range []*[32]byte{&v.PublicKey, &v.TransportKey, &v.OperatorKey} {
		reader.ReadInto(key[:])
	}
	v.Name, v.Address = string(reader.ReadBytes()), string(reader.ReadBytes())
	return v
}
