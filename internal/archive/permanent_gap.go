package archive

// If no peer has the first checkpoint of a gap, its certificate still proves the checkpoint before it,
// and the image of a later span of another archive gives a state from which the filling continues.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/storage/imagefile"
)

// The parts of a checkpoint that an archive requests from its peers.
const (
	// PartContent is the bundle or the extract.
	PartContent = iota
	// PartCertificate is the certificate alone.
	PartCertificate
	// partNextImage is the descriptor of the first snapshot, from that checkpoint on, that starts a span of an archive.
	partNextImage
	// partFirstChunk plus an index is that image chunk of such a snapshot.
	partFirstChunk
)

// ReadPart answers the request of another archive. It returns nil if it lacks the part.
func (a *Archive) ReadPart(number uint64, part int) []byte {
	switch part {
	case PartContent:
		extract, _ := a.ReadExtract(number)
		return extract
	case PartCertificate:
		_, certificate, _ := a.GetCertifiedHeader(number - 1)
		return certificate
	}
	spans := a.view.Load().spans
	position := slices.IndexFunc(spans, func(archived span) bool { return number <= archived.first && archived.first < archived.last })
	if position < 0 || !a.confirmations.isConfirmed(spans[position].first) {
		return nil
	}
	manifest, descriptor, err := a.readCertifiedManifest(spans[position].first)
	switch {
	case a.reportReadError(err):
	case part == partNextImage:
		return descriptor.Encode()
	case number == spans[position].first && part-partFirstChunk < manifest.CountChunks():
		if encoded, err := a.readImageChunk(manifest, part-partFirstChunk); !a.reportReadError(err) {
			return encoded
		}
	}
	return nil
}

// certifySpanEnd stores the certificate of the checkpoint after archived, if a peer has it.
func (a *Archive) certifySpanEnd(ctx context.Context, peers Peers, archived span) error {
	var certificate *agreement.Certificate
	if a.view.Load().hasSnapshot(archived.last) || !peers.FetchCheckpoint(ctx, archived.last+1, PartCertificate, func(encoded []byte) bool {
		var err error
		certificate, err = agreement.DecodeCertificate(encoded)
		return err == nil && imagefile.VerifyRoot(a.membership, encoded, archived.last+1, certificate.PreviousRoot) == nil
	}) {
		return nil
	}
	if err := a.confirmRoot(archived, certificate.PreviousRoot); err != nil {
		return err
	}
	return a.editView(func(edited *view) error {
		edited.certifiedEnds = append(edited.certifiedEnds, archived.last)
		return a.writeBatch(nil, func(writer *rowWriter) {
			writer.setRow(newNumberKey(tableEndCertificates, archived.last), certificate.Encode())
		})
	})
}

// startSpanFromPeers starts a span at a certified snapshot from minNumber up to, but excluding, endNumber. It returns its number, or 0.
// Only multiples of the image interval are accepted, which bounds the images that a faulty peer can make the archive store.
func (a *Archive) startSpanFromPeers(ctx context.Context, peers Peers, minNumber, endNumber uint64) (number uint64, _ error) {
	var descriptor *imagefile.Descriptor
	hasFailed := map[uint64]bool{}
	for peers.FetchCheckpoint(ctx, minNumber, partNextImage, func(encoded []byte) bool {
		var err error
		descriptor, number, err = a.verifyDescriptor(encoded)
		return err == nil && minNumber <= number && number < endNumber && a.isImageNumber(number) && !hasFailed[number]
	}) {
		if state, err := a.fetchImage(ctx, peers, descriptor.Manifest); err == nil {
			return number, a.writeFirstSnapshot(state, &imagefile.Descriptor{NextCertificate: descriptor.NextCertificate})
		}
		hasFailed[number] = true
	}
	return 0, nil
}

// verifyDescriptor ignores Descriptor.Certificate, which a span of format version 2 lacks for its first snapshot.
func (a *Archive) verifyDescriptor(encoded []byte) (descriptor *imagefile.Descriptor, number uint64, err error) {
	if descriptor, err = imagefile.DecodeDescriptor(encoded); err != nil {
		return nil, 0, err
	}
	network := a.options.Genesis
	manifest, err := ledger.DecodeManifest(network, a.options.Accounts, descriptor.Manifest)
	if err != nil {
		return nil, 0, err
	}
	header := manifest.GetHeader()
	return descriptor, header.Number, imagefile.VerifyHeader(a.membership, header, descriptor.NextCertificate)
}

// fetchImage requires a certified manifest.
func (a *Archive) fetchImage(ctx context.Context, peers Peers, manifest []byte) (*ledger.State, error) {
	restorer, err := ledger.NewRestorer(a.options.Genesis, a.options.Accounts, manifest)
	if err != nil {
		return nil, err
	}
	for chunk := range restorer.CountChunks() {
		if !peers.FetchCheckpoint(ctx, restorer.GetHeader().Number, partFirstChunk+chunk, func(encoded []byte) bool { return restorer.AddChunk(chunk, encoded) == nil }) {
			return nil, errors.Join(fmt.Errorf("no peer has sent chunk %d", chunk), ctx.Err())
		}
	}
	return restorer.Finish()
}
