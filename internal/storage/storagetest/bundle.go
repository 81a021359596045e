package storagetest

import (
	"slices"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
)

// EpochMillis is the time between two checkpoints of EncodeBundle.
const EpochMillis = 2000

// EncodeBundle returns the bundle of the checkpoint after previous, in which a quorum has locked one lane with payments.
func EncodeBundle(g *genesis.Genesis, members *membership.Configuration, keyrings []*keyring.Keyring, previous *ledger.Header, payments []lane.Payment, operations ...[]byte) ([]byte, error) {
	network := g.NetworkID
	draft := checkpoint.Draft{Epoch: previous.Number + 1, PreviousRoot: previous.ComputeRoot(), Operations: operations}
	var bundle checkpoint.Bundle
	var locked checkpoint.LaneReport
	for packed := range slices.Chunk(payments, g.MaxBatchPayments) {
		batch := lane.Seal(network, keyrings[0], lane.Header{Epoch: draft.Epoch, Height: len(locked.Batches), PreviousHash: locked.ChainHash}, packed)
		locked = checkpoint.LaneReport{ChainHash: batch.Hash, Batches: append(locked.Batches, checkpoint.BatchReport{Level: checkpoint.LevelLock})}
		draft.Headers = append(draft.Headers, checkpoint.ChainHeader{Header: batch.Header, Hash: batch.Hash})
		bundle.Batches = append(bundle.Batches, batch.Sealed)
	}
	report := checkpoint.Report{ClockMillis: previous.TimeMillis + EpochMillis, Lanes: []checkpoint.LaneReport{locked}}
	if draft.UpgradesHeader = previous.IsVersion2() || len(operations) > 0; draft.UpgradesHeader {
		report.SteadyClockMillis = report.ClockMillis
	}
	var quorum []*keyring.Keyring
	for _, validator := range members.Validators[:members.Parameters.Quorum] {
		quorum = append(quorum, keyrings[validator.PeerID])
	}
	for signer, signerKeyring := range quorum {
		draft.Reports = append(draft.Reports, checkpoint.SignReport(members, signerKeyring, protocol.ValidatorIndex(signer), draft.Epoch, report))
	}
	var err error
	bundle.Proposal, err = checkpoint.DecodeProposal(members, nil, draft.Encode())
	if err != nil {
		return nil, err
	}
	certificate := &agreement.Certificate{Epoch: draft.Epoch, PreviousRoot: draft.PreviousRoot, ProposalHash: bundle.Proposal.Hash}
	for signer, signerKeyring := range quorum {
		certificate.Signers = append(certificate.Signers, protocol.ValidatorIndex(signer))
		certificate.Signatures = append(certificate.Signatures, signerKeyring.Sign(certificate.ComputeDigest(network, agreement.PhaseCommit)))
	}
	bundle.Certificate = certificate
	return bundle.Encode(), nil
}
