// Package receipt builds and verifies the lasting proof of a final payment. Certificate e+1 signs the
// root of header e (R12), and a Merkle path leads from the payment ID to that header's payments root.
package receipt

import (
	"errors"
	"fmt"
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// Build returns the receipt of the payment at leafIndex of the checkpoint of header.
// certificate is the encoded certificate header.Number+1.
func Build(id payment.ID, header *ledger.Header, certificate []byte, leafIndex int, path [][32]byte) payment.Receipt {
	hashes := make([]payment.Hash, len(path))
	for level, node := range path {
		hashes[level] = node
	}
	return payment.Receipt{
		PaymentID: id, Epoch: header.Number, Header: header.Encode(), Certificate: certificate,
		LeafIndex: uint32(leafIndex), Path: hashes,
	}
}

// Verify checks that receipt proves payment id on network, and returns the certified header.
func Verify(network payment.NetworkID, quorum int, keyring protocol.Keyring, id payment.ID, receipt *payment.Receipt) (*ledger.Header, error) {
	header, err := VerifyPath(network, id, receipt)
	if err != nil {
		return nil, err
	}
	if err := VerifyHeader(network, quorum, keyring, header, receipt.Certificate); err != nil {
		return nil, err
	}
	return header, nil
}

// VerifyPath is Verify without the check of the certificate, so the header that it returns is unverified.
func VerifyPath(network payment.NetworkID, id payment.ID, receipt *payment.Receipt) (*ledger.Header, error) {
	if receipt.PaymentID != id {
		return nil, fmt.Errorf("receipt is for payment %s, expected %s", receipt.PaymentID, id)
	}
	header, err := ledger.DecodeHeader(receipt.Header)
	if err != nil {
		return nil, fmt.Errorf("decode header: %w", err)
	}
	if header.NetworkID != network {
		return nil, fmt.Errorf("header is for network %s, expected %s", header.NetworkID, network)
	}
	if header.Number != receipt.Epoch {
		return nil, fmt.Errorf("header has number %d, but the receipt names epoch %d", header.Number, receipt.Epoch)
	}
	if !IsPathValid(nil, header, payment.HashPaymentLeaf(id, receipt.Sequence), receipt.LeafIndex, receipt.Path) {
		return nil, errors.New("path does not lead from the payment to the payments root of the header")
	}
	return header, nil
}

// IsPathValid reports whether hashes lead from the leaf of a payment at leafIndex to the payments root of header. nodes can be nil.
func IsPathValid(nodes *merkle.NodeCache, header *ledger.Header, leaf [32]byte, leafIndex uint32, hashes []payment.Hash) bool {
	path := make([][32]byte, len(hashes))
	for level, node := range hashes {
		path[level] = node
	}
	root, isValid := nodes.ComputeRoot(leaf, int(leafIndex), int(header.PaymentCount), path)
	return isValid && root == header.PaymentsRoot
}

// VerifyHeader checks that encodedCertificate is certificate header.Number+1 and certifies header (R12).
func VerifyHeader(network payment.NetworkID, quorum int, keyring protocol.Keyring, header *ledger.Header, encodedCertificate []byte) error {
	return agreement.VerifyRoot(network, quorum, keyring, encodedCertificate, header.Number+1, header.ComputeRoot())
}

// DescribeCheckpoint returns the public summary of header.
func DescribeCheckpoint(header *ledger.Header) payment.Checkpoint {
	return payment.Checkpoint{
		Number: header.Number,
		// R11: the cutoff is the forming of the previous certificate, shown as that checkpoint's time.
		Cutoff:       time.UnixMilli(int64(header.PreviousTimeMillis)).UTC(),
		SnapshotRoot: header.ComputeRoot(),
		TotalSupply:  header.TotalSupply,
	}
}
