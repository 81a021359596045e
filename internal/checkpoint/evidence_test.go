package checkpoint

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// accusedLane is also the index of its batcher.
const accusedLane = 1

// sealOnePayment returns a batch of accusedLane with one signed payment, which edit can change.
func (f fixture) sealOnePayment(signer int, epoch, expiresAt uint64, edit func(*lane.Payment)) *lane.Sealed {
	key := payment.NewKey(genesis.DeriveTestWalletSeed(0))
	signed, _ := key.Sign(f.members.NetworkID, payment.Payment{Payer: key.GetAddress(), Payee: key.GetAddress(), Amount: 1, ExpiresAt: expiresAt})
	packed := lane.NewPayment(f.members.NetworkID, &signed)
	if packed.PayerIndex = 0; edit != nil {
		edit(&packed)
	}
	return lane.Seal(f.members.NetworkID, getKeyring(signer), lane.Header{Epoch: epoch, Lane: accusedLane}, []lane.Payment{packed}).Sealed
}

func corruptSignature(packed *lane.Payment) { packed.Signature[40] ^= 1 }

func newEvidenceFixture(t *testing.T) fixture {
	f := newFixture(t, 10, 2)
	f.previous.PreviousTimeMillis, f.previous.TimeMillis = 10_000, 20_000
	f.previous.PreviousAccountCount, f.previous.AccountCount = testWalletCount, testWalletCount
	return f
}

func TestOnlyASignedInvalidBatchBansItsBatcher(t *testing.T) {
	f := newEvidenceFixture(t)
	for name, test := range map[string]struct {
		sealed     *lane.Sealed
		isEvidence bool
	}{
		"invalid payer signature":     {f.sealOnePayment(accusedLane, testEpoch, 30, corruptSignature), true},
		"unknown account index":       {f.sealOnePayment(accusedLane, testEpoch, 30, func(packed *lane.Payment) { packed.PayerIndex = testWalletCount }), true},
		"expired in the open epoch":   {f.sealOnePayment(accusedLane, testEpoch+1, 15, nil), true},
		"valid in the closing epoch":  {f.sealOnePayment(accusedLane, testEpoch, 15, nil), false},
		"valid in the open epoch":     {f.sealOnePayment(accusedLane, testEpoch+1, 30, nil), false},
		"signed by another validator": {f.sealOnePayment(2, testEpoch, 30, corruptSignature), false},
		"earlier epoch":               {f.sealOnePayment(accusedLane, testEpoch-1, 30, corruptSignature), false},
		"later epoch":                 {f.sealOnePayment(accusedLane, testEpoch+2, 30, corruptSignature), false},
	} {
		draft, _ := f.buildValidDraft()
		draft.InvalidBatch = test.sealed
		proposal, err := f.verifyDraft(draft)
		require.Equal(t, test.isEvidence, err == nil, "%s: error is %v", name, err)
		if test.isEvidence {
			schedule := computeSchedule(f.members, f.previous, proposal)
			require.Equal(t, []protocol.ValidatorIndex{accusedLane}, schedule.Banned, name)
			require.NotContains(t, schedule.Batchers[1], protocol.ValidatorIndex(accusedLane), name)
		}
	}
}

func TestProposalWithoutAnInvalidBatchKeepsVersion1(t *testing.T) {
	f := newEvidenceFixture(t)
	draft, _ := f.buildValidDraft()
	plain := draft.Encode()
	draft.InvalidBatch = f.sealOnePayment(accusedLane, testEpoch, 30, corruptSignature)
	require.Equal(t, []byte{1, 2}, []byte{plain[0], draft.Encode()[0]})
	_, err := DecodeDraft(f.members, append(plain, draft.InvalidBatch.Encoded...))
	require.ErrorIs(t, err, wire.ErrMalformed)
}

func TestLeaderProposesTheInvalidBatchOfAnotherValidator(t *testing.T) {
	f := newEvidenceFixture(t)
	n, invalid := newTestNetwork(t, f, 1), f.sealOnePayment(accusedLane, testEpoch, 30, corruptSignature)
	n.addMixedNodes()
	leader := n.nodes[0]
	leader.start()
	n.runFor(20 * time.Millisecond)
	leader.deliverMessage(9, append(wire.NewMessage(KindInvalidBatch, testEpoch, 0), f.sealOnePayment(accusedLane, testEpoch, 30, nil).Encoded...))
	require.True(t, leader.coordinator.faultyPeers.HasPeer(9), "the sender of a valid batch is not marked")
	n.nodes[5].lanes.invalidBatches = []*lane.Sealed{invalid}
	n.nodes[5].start()
	n.runFor(100 * time.Millisecond)
	for _, node := range n.nodes {
		if node.coordinator == nil {
			node.start()
		}
	}
	n.requireBundles(2 * testViewTimeout)
	require.Equal(t, invalid, n.nodes[3].bundle.Proposal.InvalidBatch)
}
