package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/genesis"
)

func (f *networkFixture) getPeerList(validator int) (list api.PeerList) {
	f.t.Helper()
	require.Equal(f.t, http.StatusOK, sendWithRetries(f.retryTimeout, "GET", f.urls[validator]+api.PeersPath, nil, &list))
	return list
}

// startLyingJoinURL returns a copy of the API of validator 0, which applies editList to its peer list until that returns true.
func (f *networkFixture) startLyingJoinURL(editList func(*api.PeerList) bool) (url string, hasLied *atomic.Bool) {
	hasLied, honestURL := &atomic.Bool{}, f.urls[0]
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var list api.PeerList
		if request.URL.Path != api.PeersPath || hasLied.Load() || sendRequest("GET", honestURL+api.PeersPath, nil, &list) != http.StatusOK {
			http.Redirect(writer, request, honestURL+request.URL.Path, http.StatusTemporaryRedirect)
			return
		}
		hasLied.Store(editList(&list))
		_ = json.NewEncoder(writer).Encode(list) // The validator can have stopped.
	}))
	f.t.Cleanup(server.Close)
	return server.URL, hasLied
}

// prepareNewHost gives a stopped validator another port, an empty data directory and validator 0 as its join URL.
func (f *membershipFixture) prepareNewHost(index int) (address string) {
	addresses, err := f.Ports.ChooseAddresses(1)
	require.NoError(f.t, err)
	validator := f.GetManifest().Validators[index]
	require.NoError(f.t, os.RemoveAll(validator.DataDirectory))
	editConfigFile(f.t, validator.ConfigPath, func(edited *config.Config) {
		edited.Transport.ListenAddress, edited.Transport.JoinURLs = addresses[0], f.urls[:1]
	})
	return addresses[0]
}

// admitGenesisKey passes a motion that admits a removed validator of the genesis again.
func (f *membershipFixture) admitGenesisKey(index int) {
	t, validator, requestPath := f.t, f.GetManifest().Validators[index], f.getPath("request.json")
	descriptor, err := json.Marshal(f.Genesis.Validators[index])
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(validator.ConfigPath), descriptorFileName), descriptor, 0o600))
	result := runVoltra(t, "validator", "join", "--config", validator.ConfigPath, "--output", requestPath, "--operator-key", deriveWalletKey(9).GetAddress().String())
	require.Zero(t, result.exitCode, result.stderr)
	f.passMotion(f.keyPaths[:4], "admit", requestPath)
}

// KB1402.
func TestFalseAddressesOfAJoinURLOverrideNothing(t *testing.T) {
	t.Parallel()
	const restarted = 3
	f := startFastNetwork(t, 5)
	unusedAddresses, err := f.Ports.ChooseAddresses(2)
	require.NoError(t, err)
	url, hasLied := f.startLyingJoinURL(func(list *api.PeerList) bool {
		list.Checkpoint, list.Peers[1].Address, list.Peers[2].Address = 1<<50, unusedAddresses[0], unusedAddresses[1]
		return true
	})
	f.KillValidators(restarted)
	editConfigFile(t, f.GetManifest().Validators[restarted].ConfigPath, func(edited *config.Config) { edited.Transport.JoinURLs = []string{url} })
	require.NoError(t, f.StartValidators(restarted))
	waitUntil(t, "the join URL has lied", hasLied.Load)
	require.NoError(t, f.WaitUntilVoting(newTestContext(t)))
	served := f.getPeerList(restarted)
	require.Less(t, served.Checkpoint, uint64(1<<50))
	require.False(t, slices.ContainsFunc(served.Peers, func(peer api.Peer) bool { return slices.Contains(unusedAddresses, peer.Address) }))
}

// KB1402 and KB1406: the newcomer's peer ID is not the one that it has learned first.
func TestNewcomerReplacesAFalsePeerID(t *testing.T) {
	t.Parallel()
	const joined = 5
	f := newMembershipFixture(startFastNetwork(t, 5))
	url, hasLied := f.startLyingJoinURL(func(list *api.PeerList) bool {
		if len(list.Peers) <= joined {
			return false
		}
		list.Peers[joined].PeerID = 99
		return true
	})
	honestURL := f.urls[0]
	f.urls[0] = url
	created := f.createNewcomer("", "--operator-key", deriveWalletKey(9).GetAddress().String())
	f.urls[0] = honestURL
	f.passMotion(f.keyPaths[:4], "admit", created.requestPath)
	f.waitUntilVoting(joined)
	require.True(t, hasLied.Load())
}

// KB1412: the steps are those of "Stale disks" in docs/operations.md. The quorum needs a link between two replacements.
func TestLostHostsAreReplacedAtOtherAddressesWithoutAQuorum(t *testing.T) {
	t.Parallel()
	lost := []int{2, 3, 4}
	f := newMembershipFixture(startFastNetwork(t, 5))
	f.KillValidators(4)
	f.applyOperation(f.keyPaths[4], "set-address", f.prepareNewHost(4))
	f.restartValidators(4)

	f.KillValidators(lost...)
	addresses := map[int]string{}
	for _, index := range lost {
		addresses[index] = f.prepareNewHost(index)
	}
	require.NoError(t, f.StartValidators(lost...))
	f.vouchAtCheckpoint(f.getStatus(0).Checkpoint, lost[1:])
	require.NoError(t, f.WaitUntilVoting(newTestContext(t), 0, 1, 3, 4))
	f.finalizePayment(4, 0, newTestPayment(0, 1, 1))
	require.Contains(t, f.getStatus(0).Diagnosis.Message, "set-address")
	for _, index := range lost {
		f.applyOperation(f.keyPaths[index], "set-address", addresses[index])
	}
	require.NoError(t, f.WaitUntilVoting(newTestContext(t)))
	for _, index := range lost {
		waitUntil(t, fmt.Sprintf("validator %d has its certified address", index), func() bool { return f.getPeerList(0).Peers[index].Address == addresses[index] })
	}
}

// KB1813: no validator can list a verified address, because none is reached at its certified one.
func TestEditedGenesisConnectsHostsThatHaveAllMoved(t *testing.T) {
	t.Parallel()
	const leaving = 5
	all, f := []int{0, 1, 2, 3, 4}, newMembershipFixture(startFastNetwork(t, 6))
	for _, index := range all {
		f.applyOperation(f.keyPaths[index], "set-address", f.Genesis.Validators[index].Address)
	}
	f.applyOperation(f.keyPaths[leaving], "leave") // Its change file has the addresses, so a start never uses those of the genesis.
	f.waitUntilUnseated(leaving, 1)
	for _, index := range all {
		waitUntil(t, fmt.Sprintf("validator %d has the change", index), func() bool { return f.getPeerList(index).Configuration == 1 })
	}
	f.KillValidators(append(all, leaving)...)

	manifest := f.GetManifest()
	edited, err := genesis.Load(manifest.GenesisPath)
	require.NoError(t, err)
	addresses, err := f.Ports.ChooseAddresses(len(all))
	require.NoError(t, err)
	editedPath := filepath.Join(filepath.Dir(manifest.GenesisPath), "edited.json")
	for _, index := range all {
		edited.Validators[index].Address = addresses[index]
		editConfigFile(t, manifest.Validators[index].ConfigPath, func(moved *config.Config) {
			moved.GenesisPath, moved.Transport.ListenAddress = editedPath, addresses[index]
		})
	}
	require.NoError(t, edited.Save(editedPath))
	require.NoError(t, f.StartValidators(all...))
	require.NoError(t, f.WaitUntilVoting(newTestContext(t), all...))
	f.finalizePayment(0, 0, newTestPayment(0, 1, 1))
}

// KB1405. The members still answer the old peer ID until the next change, so each case learns the new one in another way.
func TestExpelledKeyIsAdmittedAgain(t *testing.T) {
	t.Parallel()
	const expelled, leaving = 6, 5
	for name, missesAChange := range map[string]bool{"at once": false, "after a further change": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newMembershipFixture(startFastNetwork(t, 7))
			validator := f.GetManifest().Validators[expelled]
			f.passMotion(f.keyPaths[:f.Genesis.Parameters.Quorum], "expel", fmt.Sprint(expelled))
			f.waitUntilUnseated(expelled, 1)
			editConfigFile(t, validator.ConfigPath, func(edited *config.Config) { edited.Transport.JoinURLs = f.urls[:1] })
			if missesAChange {
				f.KillValidators(expelled)
				f.applyOperation(f.keyPaths[leaving], "leave")
				f.waitUntilUnseated(leaving, 2)
				require.NoError(t, f.StartValidators(expelled))
			}

			f.admitGenesisKey(expelled)
			f.waitUntilVoting(expelled)
		})
	}
}

// KB1418.
func TestDevnetWaitsForNoValidatorThatHasLeft(t *testing.T) {
	t.Parallel()
	const leaving = 5
	f := newMembershipFixture(startFastNetwork(t, 6))
	f.applyOperation(f.keyPaths[leaving], "leave")
	f.waitUntilUnseated(leaving, 1)
	f.KillValidators(leaving)
	f.restartValidators(leaving)
}
