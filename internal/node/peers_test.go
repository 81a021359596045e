package node

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/trust/trusttest"
)

// KB1810.
func TestAlternatesAreNeededOnlyWithoutAQuorumOrCheckpoints(t *testing.T) {
	const quorum = 4
	status := &api.Status{ValidatorCount: 5}
	status.Connectivity.Missing.AddPeer(4)
	require.False(t, needsAlternates(status, quorum))
	status.CheckpointAgeMillis = maxCheckpointAge.Milliseconds() + 1
	require.True(t, needsAlternates(status, quorum))
	status.CheckpointAgeMillis = 0
	status.Connectivity.InboundOnly.AddPeer(3)
	require.True(t, needsAlternates(status, quorum))
}

// KB1402 and KB1813.
func TestHintsReplaceNoCertifiedAddress(t *testing.T) {
	network := trusttest.NewNetwork(5, 0).Genesis
	validator := &node{Identity: &Identity{Genesis: network, Membership: membership.NewHistory(network)}}
	validator.peers.applied.Store(&ledgerPeers{})
	certified := slices.Clone(validator.Membership.GetLatest().Validators)
	listedKey, movedKey := certified[1].PublicKey, certified[2].PublicKey
	validator.peers.hints.Store(&api.PeerList{Checkpoint: 1 << 50, Peers: []api.Peer{{PeerID: 1, PublicKey: listedKey, Address: "listed:1"}}})
	peers, checkpoint := validator.listCertifiedPeers()
	require.Equal(t, certified, peers)
	require.Zero(t, checkpoint)

	peers[2].Address, network.Validators[2].Address = "certified:1", "edited:1"
	require.Equal(t, map[[32]byte]string{listedKey: "listed:1"}, validator.chooseHints(peers))
	validator.peers.needsAlternates.Store(true)
	hints := validator.chooseHints(peers)
	require.Equal(t, "listed:1", hints[listedKey])
	require.Equal(t, "edited:1", hints[movedKey])
}

// KB1810. The list that a validator has loaded at its start names the old host after a later "set-address".
func TestListBeforeTheCertifiedAddressesIsAHintOnlyDuringAnOutage(t *testing.T) {
	network := trusttest.NewNetwork(5, 0).Genesis
	validator := &node{Identity: &Identity{Genesis: network, Membership: membership.NewHistory(network)}}
	validator.peers.applied.Store(&ledgerPeers{checkpoint: 8})
	peers, _ := validator.listCertifiedPeers()
	validator.peers.hints.Store(&api.PeerList{Checkpoint: 7, Peers: []api.Peer{{PeerID: 1, PublicKey: peers[1].PublicKey, Address: "old:1"}}})
	require.Empty(t, validator.chooseHints(peers))
	validator.peers.needsAlternates.Store(true)
	require.Equal(t, "old:1", validator.chooseHints(peers)[peers[1].PublicKey])
}
