package archive

import (
	"fmt"

	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/internal/statement"
)

// A page with proofs takes no further checkpoint once its trees have maxPageLeaves leaves, which bounds
// its CPU time, or once its headers and certificates have maxPageCertificateBytes, which bounds its size.
const (
	maxPageLeaves           = 100_000
	maxPageCertificateBytes = 512 << 10
)

// pageProver adds the proofs to one page.
type pageProver struct {
	archive *Archive
	page    *statement.Page
	// tree is that of checkpoint number.
	number                      uint64
	tree                        merkle.Tree
	leafCount, certificateBytes int
}

func (p *pageProver) hasCapacity(number uint64) bool {
	return number == p.number || p.leafCount < maxPageLeaves && p.certificateBytes < maxPageCertificateBytes
}

func (p *pageProver) proveLastEntry(leafIndex uint32) error {
	entry := &p.page.Payments[len(p.page.Payments)-1]
	if entry.Checkpoint != p.number {
		if err := p.addCheckpoint(entry.Checkpoint); err != nil {
			return err
		}
	}
	entry.Proof = &statement.EntryProof{LeafIndex: leafIndex}
	for _, node := range p.tree.GetPath(int(leafIndex)) {
		entry.Proof.Path = append(entry.Proof.Path, node)
	}
	return nil
}

func (p *pageProver) addCheckpoint(number uint64) error {
	manifest, descriptor, err := p.archive.readCertifiedManifest(number)
	if err != nil {
		return err
	}
	applied, isComplete := p.archive.readApplied(manifest.GetHeader())
	if !isComplete {
		return fmt.Errorf("%w, or cannot read the payments of checkpoint %d", ErrLoading, number)
	}
	certified := statement.CertifiedHeader{Header: manifest.GetHeader().Encode(), Certificate: descriptor.NextCertificate}
	p.page.Checkpoints = append(p.page.Checkpoints, certified)
	p.number, p.tree = number, p.archive.buildPaymentsTree(applied)
	p.leafCount += len(applied)
	p.certificateBytes += len(certified.Header) + len(certified.Certificate)
	return nil
}
