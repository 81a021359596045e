package imagefile

import (
	"errors"
	"fmt"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// Descriptor is everything of an image but its chunks.
type Descriptor struct {
	// Manifest is the output of ledger.Image.GetManifest.
	Manifest []byte
	// Certificate formed the snapshot's checkpoint. A validator that starts from the image serves it to its peers.
	Certificate []byte
	// NextCertificate is the certificate of the next checkpoint, which certifies the snapshot root (R12).
	NextCertificate []byte
}

// Encode returns the three fields, each with a length prefix.
func (d *Descriptor) Encode() []byte {
	return wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(nil, d.Manifest), d.Certificate), d.NextCertificate)
}

// DecodeDescriptor is the inverse of Descriptor.Encode. The result aliases encoded.
func DecodeDescriptor(encoded []byte) (*Descriptor, error) {
	reader := wire.NewReader(encoded)
	descriptor := &Descriptor{Manifest: reader.ReadBytes(), Certificate: reader.ReadBytes(), NextCertificate: reader.ReadBytes()}
	return descriptor, reader.Finish()
}

// VerifyCertificates checks both certificates of header, which is the header of the manifest (R12).
func (d *Descriptor) VerifyCertificates(history *membership.History, header *ledger.Header) error {
	if err := VerifyHeader(history, header, d.NextCertificate); err != nil {
		return err
	}
	return VerifyRoot(history, d.Certificate, header.Number, header.PreviousRoot)
}

// ErrUnknownConfiguration reports a header that can be valid, but follows a change that the verifier lacks.
var ErrUnknownConfiguration = errors.New("unknown configuration")

// VerifyHeader checks that certificate certifies header. It returns ErrUnknownConfiguration if history lacks the header's configuration (R20).
func VerifyHeader(history *membership.History, header *ledger.Header, certificate []byte) error {
	if members := history.GetConfiguration(header.Number + 1); header.ConfigurationRoot != members.Hash {
		return fmt.Errorf("header %d has the %w %x: the known changes end with configuration %d", header.Number, ErrUnknownConfiguration, header.ConfigurationRoot, members.Number)
	}
	return VerifyRoot(history, certificate, header.Number+1, header.ComputeRoot())
}

// VerifyRoot is agreement.VerifyRoot with the configuration of epoch.
func VerifyRoot(history *membership.History, certificate []byte, epoch uint64, root protocol.Hash) error {
	members := history.GetConfiguration(epoch)
	return agreement.VerifyRoot(members.NetworkID, members.Parameters.Quorum, keyring.New([32]byte{}, members.GetPublicKeys()), certificate, epoch, root)
}
