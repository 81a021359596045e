package agreement

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const (
	voteDomain = "voltra/checkpoint-vote/1"
	// A certificate has aggregatedVersion if it has a response, and otherwise wholeVersion.
	wholeVersion, aggregatedVersion = 1, 2
	signatureSize                   = len(payment.Signature{})
	// maxBitmapSize covers every protocol.ValidatorIndex.
	maxBitmapSize = (math.MaxUint16 + 1) / 8
	// MaxView is the largest view that the encodings allow.
	MaxView = math.MaxInt32 - 16
)

// Phase is the step of a view that a vote belongs to.
type Phase uint8

// Phases of a view, in order.
const (
	// PhaseViewChange states that the signer's timer has reached the view. Its proposal hash is zero.
	PhaseViewChange Phase = iota
	// PhasePrepare accepts the view's proposal. A quorum of these votes is a lock.
	PhasePrepare
	// PhaseCommit states that the signer holds the view's lock. A quorum of these votes decides.
	PhaseCommit
	// PhaseCount is the number of phases.
	PhaseCount
)

// Certificate is a quorum of votes of one phase. The phase is not a field: the verifier names the one
// that it requires. Certificate e, of PhaseCommit, decides checkpoint e and certifies snapshot e-1.
// A Certificate is immutable once it is shared.
type Certificate struct {
	Epoch        uint64
	View         uint32
	PreviousRoot protocol.Hash // the root of snapshot Epoch-1
	ProposalHash protocol.Hash
	Signers      []protocol.ValidatorIndex // strictly ascending
	Signatures   []payment.Signature       // one per signer
	// Response is nil unless the signatures are half-aggregated. Those of PhaseCommit never are, because receipts hold them.
	Response *protocol.Response
}

// ComputeDigest returns the digest that the votes of phase sign. It ignores Signers and Signatures.
func (c *Certificate) ComputeDigest(network payment.NetworkID, phase Phase) protocol.Hash {
	fields := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte{byte(phase)}, c.Epoch), c.View)
	return protocol.ComputeDigest(voteDomain, network, fields, c.PreviousRoot[:], c.ProposalHash[:])
}

// Verify checks that at least quorum distinct validators signed commit votes.
func (c *Certificate) Verify(network payment.NetworkID, quorum int, keyring protocol.Keyring) error {
	return c.VerifyPhase(network, PhaseCommit, quorum, keyring)
}

// VerifyRoot checks that encoded is a valid certificate of epoch, and that it certifies root as snapshot epoch-1 (R12).
func VerifyRoot(network payment.NetworkID, quorum int, keyring protocol.Keyring, encoded []byte, epoch uint64, root protocol.Hash) error {
	certificate, err := DecodeCertificate(encoded)
	if err != nil {
		return fmt.Errorf("certificate %d: %w", epoch, err)
	}
	if certificate.Epoch != epoch || certificate.PreviousRoot != root {
		return fmt.Errorf("certificate %d certifies root %x, expected certificate %d for root %x", certificate.Epoch, certificate.PreviousRoot, epoch, root)
	}
	if err := certificate.Verify(network, quorum, keyring); err != nil {
		return fmt.Errorf("certificate %d: %w", epoch, err)
	}
	return nil
}

// VerifyPhase checks that at least quorum distinct validators signed votes of phase (R9).
func (c *Certificate) VerifyPhase(network payment.NetworkID, phase Phase, quorum int, keyring protocol.Keyring) error {
	if len(c.Signers) < max(quorum, 1) || len(c.Signatures) != len(c.Signers) {
		return fmt.Errorf("certificate has %d signers and %d signatures, quorum is %d", len(c.Signers), len(c.Signatures), quorum)
	}
	if phase == PhaseCommit && c.Response != nil {
		return errors.New("certificate has half-aggregated commit votes, expected whole signatures")
	}
	for index, signer := range c.Signers {
		if index > 0 && signer <= c.Signers[index-1] {
			return fmt.Errorf("certificate signer %d is not above the previous signer %d", signer, c.Signers[index-1])
		}
	}
	if !VerifySignatures(keyring, c.listVotes(network, phase), c.Response) {
		return errors.New("certificate has an invalid signature")
	}
	return nil
}

// Aggregate returns a half-aggregated copy of a certificate with whole signatures, or c itself in PhaseCommit.
func (c *Certificate) Aggregate(network payment.NetworkID, phase Phase, keyring protocol.Keyring) *Certificate {
	if phase == PhaseCommit {
		return c
	}
	aggregated := *c
	aggregated.Response = keyring.Aggregate(c.listVotes(network, phase))
	return &aggregated
}

func (c *Certificate) listVotes(network payment.NetworkID, phase Phase) []protocol.SignedDigest {
	digest, votes := c.ComputeDigest(network, phase), make([]protocol.SignedDigest, len(c.Signers))
	for index, signer := range c.Signers {
		votes[index] = protocol.SignedDigest{Signer: signer, Digest: digest, Signature: c.Signatures[index]}
	}
	return votes
}

// GetMaxCertificateSize returns the largest encoded size in bytes of a certificate of validatorCount validators.
func GetMaxCertificateSize(validatorCount int) int {
	return 96 + (validatorCount+7)/8 + validatorCount*signatureSize
}

// Encode returns the version, epoch, view, both hashes, a bitmap of the signers, any response and the signatures.
func (c *Certificate) Encode() []byte {
	var bitmap []byte
	for _, signer := range c.Signers {
		for len(bitmap) <= int(signer/8) {
			bitmap = append(bitmap, 0)
		}
		bitmap[signer/8] |= 1 << (signer % 8)
	}
	encoded := append(make([]byte, 0, 96+len(bitmap)+len(c.Signatures)*signatureSize), wholeVersion)
	encoded = wire.AppendUvarint(wire.AppendUvarint(encoded, c.Epoch), c.View)
	encoded = append(append(encoded, c.PreviousRoot[:]...), c.ProposalHash[:]...)
	encoded = wire.AppendBytes(encoded, bitmap)
	if c.Response != nil {
		encoded[0] = aggregatedVersion
		encoded = append(encoded, c.Response[:]...)
	}
	for index := range c.Signatures {
		encoded = AppendSignature(encoded, &c.Signatures[index], c.Response)
	}
	return encoded
}

// DecodeCertificate is the inverse of Certificate.Encode. It verifies no signature.
func DecodeCertificate(encoded []byte) (*Certificate, error) {
	reader := wire.NewReader(encoded)
	version := reader.ReadUint8()
	if version != wholeVersion && version != aggregatedVersion {
		return nil, fmt.Errorf("certificate version is %d, expected %d or %d", version, wholeVersion, aggregatedVersion)
	}
	certificate := &Certificate{Epoch: reader.ReadUvarint(), View: uint32(reader.ReadInt(MaxView))}
	reader.ReadInto(certificate.PreviousRoot[:])
	reader.ReadInto(certificate.ProposalHash[:])
	bitmap := reader.ReadFixed(reader.ReadInt(maxBitmapSize))
	for signer := range 8 * len(bitmap) {
		if bitmap[signer/8]>>(signer%8)&1 == 1 {
			certificate.Signers = append(certificate.Signers, protocol.ValidatorIndex(signer))
		}
	}
	if version == aggregatedVersion {
		certificate.Response = ReadResponse(&reader)
	}
	if reader.HasFailed() || reader.CountRemaining() != len(certificate.Signers)*getSignatureSize(certificate.Response) {
		return nil, fmt.Errorf("decode certificate: %w", wire.ErrMalformed)
	}
	certificate.Signatures = make([]payment.Signature, len(certificate.Signers))
	for index := range certificate.Signatures {
		ReadSignature(&reader, &certificate.Signatures[index], certificate.Response)
	}
	return certificate, nil
}

// AppendOptional appends certificate with a length prefix. A nil certificate has length 0.
func AppendOptional(buffer []byte, certificate *Certificate) []byte {
	if certificate == nil {
		return append(buffer, 0)
	}
	return wire.AppendBytes(buffer, certificate.Encode())
}

// ReadOptional is the inverse of AppendOptional.
func ReadOptional(reader *wire.Reader) *Certificate {
	encoded := reader.ReadBytes()
	if len(encoded) == 0 {
		return nil
	}
	certificate, err := DecodeCertificate(encoded)
	if err != nil {
		reader.Fail()
	}
	return certificate
}
