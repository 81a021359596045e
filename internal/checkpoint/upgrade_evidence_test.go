package checkpoint

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// A batch with a ranged payment is malformed for 583932b, so its validators can lock a proposal that accuses that batch.
// After the upgrade, R9 permits no other proposal.
func TestUpgradeKeepsALockedProposalValid(t *testing.T) {
	f := newEvidenceFixture(t)
	draft, _ := f.buildValidDraft()
	draft.InvalidBatch = f.sealOnePayment(accusedLane, testEpoch, 30, func(packed *lane.Payment) {
		packed.Kind, packed.LastEpoch = payment.KindTransfer, testEpoch
		signed, _ := payment.NewKey(genesis.DeriveTestWalletSeed(0)).Sign(f.members.NetworkID, packed.Payment)
		*packed = lane.NewPayment(f.members.NetworkID, &signed)
	})
	require.False(t, f.previous.IsVersion2() || draft.UpgradesHeader)
	encoded, quorum := draft.Encode(), f.members.Parameters.Quorum
	envelope := Envelope{
		View: 1, ViewChange: f.signQuorum(agreement.PhaseViewChange, 1, protocol.Hash{}, quorum), Proposal: encoded,
		Lock: f.signQuorum(agreement.PhasePrepare, 0, ComputeProposalHash(f.members.NetworkID, encoded), quorum),
	}
	coordinator := newTestNetwork(t, f, 1).addNode(4, nil, Report{}).restoreCoordinator(&protocol.Actions{})
	_, proposal := coordinator.verifyEnvelope(envelope.Encode())
	require.NotNil(t, proposal, "the locked proposal is invalid")

	envelope.Lock = f.signQuorum(agreement.PhasePrepare, 0, protocol.Hash{1}, quorum)
	_, proposal = coordinator.verifyEnvelope(envelope.Encode())
	require.Nil(t, proposal, "the lock of another proposal replaces the check of the evidence")
}
