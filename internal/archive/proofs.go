package archive

import (
	"time"

	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/payment"
)

// A page takes no further checkpoint once its headers and certificates have maxPageCertificateBytes.
const maxPageCertificateBytes = 512 << 10

// pageBuilder adds the entries and their proofs to one page.
type pageBuilder struct {
	records   *recordReader
	page      *statement.Page
	hasProofs bool
	// number and time are those of the checkpoint of the last entry.
	number           uint64
	time             time.Time
	certificateBytes int
	path             [][32]byte // scratch space
}

func (b *pageBuilder) hasCapacity(number uint64) bool {
	return number == b.number || b.certificateBytes < maxPageCertificateBytes
}

func (b *pageBuilder) addEntry(found foundPayment) error {
	if found.getNumber() != b.number {
		if err := b.addCheckpoint(found.getNumber()); err != nil {
			return err
		}
	}
	entry := statement.NewEntry(found.getRow().id, b.number, &found.getRow().fields)
	if entry.Time = b.time; b.hasProofs {
		b.path = b.records.appendPath(b.path[:0], found)
		entry.Proof = &statement.EntryProof{LeafIndex: uint32(found.getLeafIndex()), Path: make([]payment.Hash, len(b.path))}
		for height, node := range b.path {
			entry.Proof.Path[height] = node
		}
	}
	b.page.Payments = append(b.page.Payments, entry)
	return nil
}

func (b *pageBuilder) addCheckpoint(number uint64) (err error) {
	archive := b.records.log.archive
	b.number = number
	if b.time, err = archive.readTime(number); err != nil || !b.hasProofs {
		return err
	}
	manifest, descriptor, err := archive.readCertifiedManifest(number)
	if err != nil {
		return err
	}
	certified := statement.CertifiedHeader{Header: manifest.GetHeader().Encode(), Certificate: descriptor.NextCertificate}
	b.page.Checkpoints = append(b.page.Checkpoints, certified)
	b.certificateBytes += len(certified.Header) + len(certified.Certificate)
	return nil
}
