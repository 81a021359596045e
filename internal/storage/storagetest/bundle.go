package storagetest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
)

// encodeBundle returns the bundle of the next checkpoint, in which a quorum has locked one lane with payments.
func (c *Chain) encodeBundle(t testing.TB, payments []lane.Payment) []byte {
	t.Helper()
	previous, network := c.State.GetHeader(), c.Genesis.NetworkID
	draft := checkpoint.Draft{Epoch: previous.Number + 1, PreviousRoot: previous.ComputeRoot()}
	var bundle checkpoint.Bundle
	var locked checkpoint.LaneReport
	for packed := range slices.Chunk(payments, c.Genesis.MaxBatchPayments) {
		batch := lane.Seal(network, c.Keyrings[0], lane.Header{Epoch: draft.Epoch, Height: len(locked.Batches), PreviousHash: locked.ChainHash}, packed)
		locked = checkpoint.LaneReport{ChainHash: batch.Hash, Batches: append(locked.Batches, checkpoint.BatchReport{Level: checkpoint.LevelLock})}
		draft.Headers = append(draft.Headers, checkpoint.ChainHeader{Header: batch.Header, Hash: batch.Hash})
		bundle.Batches = append(bundle.Batches, batch.Sealed)
	}
	report := checkpoint.Report{ClockMillis: previous.TimeMillis + 2000, Lanes: []checkpoint.LaneReport{locked}}
	if draft.UpgradesHeader = previous.IsVersion2(); draft.UpgradesHeader {
		report.SteadyClockMillis = report.ClockMillis
	}
	quorum := c.Keyrings[:c.Genesis.Parameters.Quorum]
	for signer, signerKeyring := range quorum {
		draft.Reports = append(draft.Reports, checkpoint.SignReport(c.members, signerKeyring, protocol.ValidatorIndex(signer), draft.Epoch, report))
	}
	var err error
	bundle.Proposal, err = checkpoint.DecodeProposal(c.members, nil, draft.Encode())
	require.NoError(t, err)
	certificate := &agreement.Certificate{Epoch: draft.Epoch, PreviousRoot: draft.PreviousRoot, ProposalHash: bundle.Proposal.Hash}
	for signer, signerKeyring := range quorum {
		certificate.Signers = append(certificate.Signers, protocol.ValidatorIndex(signer))
		certificate.Signatures = append(certificate.Signatures, signerKeyring.Sign(certificate.ComputeDigest(network, agreement.PhaseCommit)))
	}
	bundle.Certificate = certificate
	return bundle.Encode()
}
