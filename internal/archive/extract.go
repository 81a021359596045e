package archive

import (
	"fmt"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/internal/storage/imagefile"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// A peer sends a past checkpoint as the bundle from its log or, if it is an archive, as an extract: extractTag; the header,
// certificate n and certificate n+1, with length prefixes; and the fields of the applied payments, without signatures.
// With governedExtractTag, the checkpoint's governance operations precede the header, with a length prefix. No bundle has either version.
const extractTag, governedExtractTag = 0xff, 0xfe

func isExtract(encoded []byte) bool { return len(encoded) > 0 && encoded[0] >= governedExtractTag }

// ReadExtract returns checkpoint number in the form that another archive fills a gap with.
func (a *Archive) ReadExtract(number uint64) (encoded []byte, isStored bool) {
	current := a.view.Load()
	if archived, _ := current.findSpan(number); number == archived.first || !current.hasSnapshot(number) || !a.confirmations.isConfirmed(number) {
		return nil, false
	}
	manifest, descriptor, err := a.readCertifiedManifest(number)
	if a.reportReadError(err) {
		return nil, false
	}
	applied, isComplete := a.readApplied(manifest.GetHeader())
	if !isComplete {
		return nil, false
	}
	encoded = []byte{extractTag}
	if operations, err := a.readGuardedValue(newNumberKey(tableOperations, number)); err == nil {
		encoded = wire.AppendBytes([]byte{governedExtractTag}, operations)
	}
	encoded = wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(encoded, manifest.GetHeader().Encode()), descriptor.Certificate), descriptor.NextCertificate)
	for index := range applied {
		encoded = applied[index].fields.AppendEncoded(encoded)
	}
	return encoded, true
}

// verifyExtract relies on R10: executing only the payments that a checkpoint applied gives the same snapshot.
func (a *Archive) verifyExtract(number uint64, encoded []byte) (*verifiedCheckpoint, error) {
	reader := wire.NewReader(encoded[1:])
	var operations [][]byte
	if encoded[0] == governedExtractTag {
		operations = checkpoint.ReadOperations(new(wire.NewReader(reader.ReadBytes())))
	}
	header, err := ledger.DecodeHeader(reader.ReadBytes())
	certificate, nextCertificate, fields := reader.ReadBytes(), reader.ReadBytes(), reader.ReadRemaining()
	if err != nil || reader.HasFailed() || header.Number != number {
		return nil, fmt.Errorf("extract of checkpoint %d: %w", number, wire.ErrMalformed)
	}
	if err := (&imagefile.Descriptor{Certificate: certificate, NextCertificate: nextCertificate}).VerifyCertificates(a.membership, header); err != nil {
		return nil, err
	}
	applied := make([]payment.Payment, header.PaymentCount)
	for index := range applied {
		if applied[index], fields, err = payment.DecodePayment(fields); err != nil {
			return nil, fmt.Errorf("payment %d of the extract of checkpoint %d: %w", index, number, err)
		}
	}
	if len(fields) > 0 || a.buildPaymentsTree(applied).GetRoot() != header.PaymentsRoot {
		return nil, fmt.Errorf("the payments of the extract do not match the payments root of checkpoint %d", number)
	}
	applyOperations := func(state *ledger.State) *governance.State { return checkpoint.ApplyOperations(state, operations) }
	// No certificate covers the operations, so only their result shows whether they are right.
	matchesState := func(state *ledger.State) bool {
		return state.GetHeader().ComputeRoot() != header.PreviousRoot || state.ComputeGovernanceRoot(applyOperations(state)) == header.GovernanceRoot
	}
	return &verifiedCheckpoint{encoded, certificate, header.PreviousRoot, operations, matchesState, func(state *ledger.State) (*ledger.Transition, error) {
		root := header.ComputeRoot()
		input := header.NewInput(a.convertPayments(applied))
		input.Governance = applyOperations(state)
		transition := state.Prepare(input)
		if computed := transition.Header.ComputeRoot(); computed != root {
			return nil, fmt.Errorf("its payments give root %x, expected %x", computed, root)
		}
		return transition, nil
	}}, nil
}

func (a *Archive) buildPaymentsTree(applied []payment.Payment) merkle.Tree {
	rows := make([]paymentRow, len(applied))
	for index := range applied {
		rows[index] = paymentRow{fields: applied[index], id: applied[index].ComputeID(a.options.Genesis.NetworkID)}
	}
	return buildTree(rows)
}

// convertPayments returns applied as entries without signatures.
func (a *Archive) convertPayments(applied []payment.Payment) []*lane.Payment {
	entries := make([]*lane.Payment, len(applied))
	for index := range applied {
		entries[index] = new(lane.NewPayment(a.options.Genesis.NetworkID, &payment.Signed{Payment: applied[index]}))
	}
	return entries
}
