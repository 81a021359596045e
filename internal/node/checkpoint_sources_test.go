package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/trust/trusttest"
)

const testCandidateID = 5

// proveCandidate returns the identity of an erased member of five, and a proof with signerCount votes for a state with or without a candidate.
func proveCandidate(signerCount int, isAdmitted bool) (*Identity, *api.PeerProof) {
	network := trusttest.NewNetwork(5, 0)
	state := governance.NewState(network.Genesis)
	if isAdmitted {
		candidate := membership.Validator{Validator: NewDescriptor("south", "south:1", [32]byte{1}), PeerID: testCandidateID, SeatID: testCandidateID}
		state.Candidates = []governance.Candidate{{Validator: candidate}}
	}
	header := &ledger.Header{NetworkID: network.Genesis.NetworkID, Number: 7, UpgradeNumber: 1, GovernanceRoot: ledger.HashGovernance(state.Encode())}
	return &Identity{Genesis: network.Genesis, Membership: membership.NewHistory(network.Genesis)},
		&api.PeerProof{PeerID: testCandidateID, Header: header.Encode(), Certificate: network.CertifyHeader(network.GetLatest(), header, signerCount), State: state.Encode()}
}

// KB1403.
func TestSourceNeedsACertifiedState(t *testing.T) {
	identity, proof := proveCandidate(4, true)
	source, err := identity.verifySource(proof)
	require.NoError(t, err)
	require.Equal(t, "south:1", source.Address)
	require.EqualValues(t, 8, source.lastNumber)

	_, forged := proveCandidate(4, false)
	forged.State = proof.State
	_, err = identity.verifySource(forged)
	require.ErrorContains(t, err, "governance state has root")

	_, uncertified := proveCandidate(3, true)
	_, err = identity.verifySource(uncertified)
	require.Error(t, err, "three of five votes certify a header")
}

func TestCandidateWhoseDiskEndsBeforeItsAdmissionIsASource(t *testing.T) {
	if !knownbug.ExpectFailure(t, "KB1403", "neither checkpoint 7 nor a configuration has the peer ID 5") {
		identity, proof := proveCandidate(4, false)
		_, err := identity.verifySource(proof)
		require.NoError(t, err)
	}
}
