package node

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/trust/trusttest"
)

// KB1402, KB1405 and KB1406. Configuration 1 has replaced validator 4 by validator 5.
func TestPeerIDFollowsTheCertifiedChangesBeforeAnyList(t *testing.T) {
	network := trusttest.NewNetwork(5, 0)
	network.AppendValidChange([]int{0, 1, 2, 3, 5}, time.Now())
	history := membership.NewHistory(network.Genesis)
	require.NoError(t, history.AppendChange(network.Changes[1], func(*membership.Change) error { return nil }))
	getPeerID := func(number uint64, keyName string) membership.PeerID {
		members := history.GetChange(number).Configuration
		return members.Validators[slices.Index(members.GetPublicKeys(), keyring.DerivePublicKey(sha256.Sum256([]byte(keyName))))].PeerID
	}
	memberID, retiredID, successorID := getPeerID(1, "validator 1"), getPeerID(0, "validator 4"), getPeerID(1, "validator 5")
	for name, test := range map[string]struct {
		keyName                                 string
		self, listedID, candidateID, expectedID membership.PeerID
		isIsolated                              bool
	}{
		"a member ignores the list":                {keyName: "validator 1", self: memberID, listedID: 9, isIsolated: true, expectedID: memberID},
		"a member drops a false ID":                {keyName: "validator 5", self: 9, listedID: 9, expectedID: successorID},
		"a connected candidate ignores the list":   {keyName: "validator 7", self: 8, listedID: 9, expectedID: 8},
		"an isolated candidate follows the list":   {keyName: "validator 7", self: 8, listedID: 9, isIsolated: true, expectedID: 9},
		"the ID of a member is no hint":            {keyName: "validator 7", self: 8, listedID: memberID, isIsolated: true, expectedID: 8},
		"a retired key follows its ledger":         {keyName: "validator 4", self: retiredID, listedID: retiredID, candidateID: 9, expectedID: 9},
		"a candidate ignores an earlier admission": {keyName: "validator 4", self: 9, listedID: 9, candidateID: 8, expectedID: 9},
	} {
		identity := &Identity{Genesis: network.Genesis, Membership: history, Seed: sha256.Sum256([]byte(test.keyName)), Self: test.self}
		publicKey, state := keyring.DerivePublicKey(identity.Seed), &governance.State{Current: history.GetLatest()}
		if test.candidateID != 0 {
			state.Candidates = []governance.Candidate{{Validator: membership.Validator{Validator: NewDescriptor("", "", identity.Seed), PeerID: test.candidateID}}}
		}
		list := &api.PeerList{Peers: []api.Peer{{PeerID: test.listedID, PublicKey: publicKey, Address: "host:1"}}}
		peerID, hasChanged := identity.findNewPeerID(state, list, test.isIsolated)
		require.Equal(t, test.expectedID, peerID, name)
		require.Equal(t, test.expectedID != test.self, hasChanged, name)

		list.Peers[0].PeerID, identity.peerList = peerID, list
		require.NoError(t, identity.findSelf(), name)
		require.Equal(t, test.expectedID, identity.Self, "%s, after a restart", name)
	}
}
