package node

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/storage/storagetest"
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

// The other disks are lost before a join URL has certified the admission.
func TestCandidateWhoseDiskEndsBeforeItsAdmissionIsASource(t *testing.T) {
	if !knownbug.ExpectFailure(t, "KB1403", "neither checkpoint 7 nor a configuration has the peer ID 5") {
		identity, proof := proveCandidate(4, false)
		_, err := identity.verifySource(proof)
		require.NoError(t, err)
	}
}

// KB1403. The join URL first has a state from before the admission. After the candidate's restart it is down, and the candidate has no checkpoint.
func TestCandidateProvesItsKeysByTheStoredProofOfItsAdmission(t *testing.T) {
	t.Parallel()
	member, admitted := proveCandidate(4, true)
	_, earlier := proveCandidate(4, false)
	admitted.PeerID, earlier.PeerID = 0, 0
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		proof := admitted
		if requestCount.Add(1) == 1 {
			proof = earlier
		}
		_ = json.NewEncoder(writer).Encode(proof) // The candidate's proof shows a failure.
	}))
	defer server.Close()
	configuration := &config.Config{}
	configuration.Storage.DataDirectory = t.TempDir()
	startCandidate := func(seed [32]byte, joinURLs ...string) *node {
		configuration.Transport.JoinURLs = joinURLs
		identity := &Identity{Genesis: member.Genesis, Membership: member.Membership, Self: testCandidateID, Seed: seed}
		candidate := &node{Identity: identity, options: Options{Config: configuration}, logger: slog.New(slog.DiscardHandler)}
		candidate.keepAdmissionProof(t.Context())
		return candidate
	}
	startCandidate([32]byte{1}, server.URL)

	proof := startCandidate([32]byte{1}).ProvePeer()
	require.NotNil(t, proof)
	source, err := member.verifySource(proof)
	require.NoError(t, err)
	require.Equal(t, "south:1", source.Address)
	require.Nil(t, startCandidate([32]byte{2}).ProvePeer(), "the proof of another key with that peer ID")
}

// KB1403
func TestDiskThatEndsAtAnImageWithANewGovernanceStateIsASource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const imageNumber = 8
		chain := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 6, WalletCount: 12, PaymentCount: 2, ImageInterval: imageNumber}, imageNumber-1)
		chain.RemoveValidator(t)
		files := storagetest.NewFormattedFiles(t)
		store, recovery := storagetest.OpenStore(t, chain.GetOptions(files))
		chain.StoreThrough(t, store, recovery.State, imageNumber+2)

		imageDirectory, copied := storagetest.Directory+"/images", vfs.NewMem()
		_, err := vfs.Clone(files, copied, imageDirectory, imageDirectory)
		require.NoError(t, err)
		store, recovery = storagetest.OpenStore(t, chain.GetOptions(copied))
		chain.RequireRoot(t, recovery.State, imageNumber)
		identity := &Identity{Genesis: chain.Genesis, Membership: membership.NewHistory(chain.Genesis)}
		proof := (&node{Identity: identity, store: store, storeKeys: recovery.State}).ProvePeer()
		require.NotNil(t, proof)
		_, err = identity.verifySource(proof)
		require.NoError(t, err)
	})
}
