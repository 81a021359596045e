package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/governance/governancetest"
	"voltra.dev/voltra/internal/keyfile"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/storage/changefile"
)

// membershipFixture plays the operators of a network. Validators are indexed by their peer IDs.
type membershipFixture struct {
	*networkFixture
	seeds [][32]byte
	// gateway is a member that runs.
	gateway int
}

func newMembershipFixture(network *networkFixture) *membershipFixture {
	f := &membershipFixture{networkFixture: network}
	for _, validator := range f.GetManifest().Validators {
		configuration, err := config.Load(validator.ConfigPath)
		require.NoError(f.t, err)
		seed, err := keyfile.Load(configuration.KeyPath)
		require.NoError(f.t, err)
		f.seeds = append(f.seeds, seed)
	}
	return f
}

func (f *membershipFixture) getOperators() governancetest.Operators {
	return func(peerID membership.PeerID) [32]byte { return f.seeds[peerID] }
}

func (f *membershipFixture) fetchState() *governance.State {
	var encoded api.EncodedGovernance
	require.Equal(f.t, http.StatusOK, sendWithRetries(f.retryTimeout, "GET", f.urls[f.gateway]+api.GovernanceStatePath, nil, &encoded))
	state, err := governance.DecodeState(f.Genesis.NetworkID, encoded.State)
	require.NoError(f.t, err)
	return state
}

func (f *membershipFixture) postOperation(operation []byte) int {
	body, err := json.Marshal(api.EncodedOperation{Operation: operation})
	require.NoError(f.t, err)
	return sendWithRetries(f.retryTimeout, "POST", f.urls[f.gateway]+api.OperationsPath, body, new(any))
}

// newcomer is a validator that the genesis lacks.
type newcomer struct {
	*devnet.Process
	descriptor governance.Descriptor
	directory  string
}

// createNewcomer starts a validator that knows only the genesis and the URL of the gateway.
func (f *membershipFixture) createNewcomer(archiveDirectory string) *newcomer {
	created := &newcomer{directory: f.t.TempDir()}
	addresses, err := f.Ports.ChooseAddresses(2)
	require.NoError(f.t, err)
	configuration, err := config.Load(f.GetManifest().Validators[0].ConfigPath)
	require.NoError(f.t, err)
	configuration.KeyPath, configuration.Storage.DataDirectory, configuration.Storage.ArchiveDirectory = "key", "data", archiveDirectory
	configuration.Transport.ListenAddress, configuration.Transport.JoinURLs, configuration.API.ListenAddress = "", []string{f.urls[f.gateway]}, addresses[1]
	encoded, err := configuration.Encode()
	require.NoError(f.t, errors.Join(err, os.WriteFile(filepath.Join(created.directory, config.FileName), encoded, 0o600)))
	seed, err := keyfile.Create(filepath.Join(created.directory, "key"))
	require.NoError(f.t, errors.Join(err, storage.Format(nil, filepath.Join(created.directory, "data"), keyring.DerivePublicKey(seed))))
	created.descriptor = governancetest.NewDescriptor(f.Genesis.NetworkID, seed, addresses[0])
	f.seeds, f.urls = append(f.seeds, seed), append(f.urls, "http://"+addresses[1])
	f.startNewcomer(created)
	return created
}

func (f *membershipFixture) startNewcomer(validator *newcomer) {
	executable, err := os.Executable()
	require.NoError(f.t, err)
	logPath := filepath.Join(validator.directory, "log")
	process, err := devnet.StartProcess([]string{executable, fastNodeCommandName, filepath.Join(validator.directory, config.FileName)}, logPath)
	require.NoError(f.t, err)
	validator.Process = process
	f.t.Cleanup(func() {
		_ = process.Signal(os.Kill) // It can have ended.
		process.WaitForExit(context.Background())
		if log, _ := os.ReadFile(logPath); f.t.Failed() {
			f.t.Logf("%s:\n%s", logPath, log)
		}
	})
}

func (f *membershipFixture) waitUntilVoting(validator int) {
	waitUntil(f.t, fmt.Sprintf("validator %d votes", validator), func() bool {
		status, err := api.FetchStatus(f.t.Context(), http.DefaultClient, f.urls[validator])
		return err == nil && status.IsReady && status.State == "voting"
	})
}

func (f *membershipFixture) admitNewcomer() *newcomer {
	admitted := f.createNewcomer("archive")
	operations := f.getOperators().SignMotion(f.fetchState(), governance.EncodeAdmission([]governance.Descriptor{admitted.descriptor}))
	require.Equal(f.t, http.StatusAccepted, f.postOperation(operations[0]))
	waitUntil(f.t, "the motion is open", func() bool { return len(f.fetchState().Motions) == 1 })
	require.Equal(f.t, http.StatusUnprocessableEntity, f.postOperation(operations[0]), "a replay")
	for _, approval := range operations[1:] {
		require.Equal(f.t, http.StatusAccepted, f.postOperation(approval))
	}
	f.waitUntilVoting(len(f.urls) - 1)
	return admitted
}

func TestValidatorsJoinChangeKeysAndLeaveDuringPayments(t *testing.T) {
	t.Parallel()
	const absent, replaced, leaving, joined, successor = 4, 1, 2, 5, 6
	f := newMembershipFixture(startFastNetwork(t, 5))
	var paymentCount atomic.Uint64
	ctx, stopPayments := context.WithCancel(t.Context())
	var payer sync.WaitGroup
	defer func() { stopPayments(); payer.Wait() }()
	genesisNetwork := *f.networkFixture // Each newcomer changes f.urls.
	payer.Go(func() {
		for ctx.Err() == nil {
			body, _ := f.signPayment(0, newTestPayment(paymentCount.Load(), 1, 1))
			if answer := genesisNetwork.postPayment(0, body, 30000); !answer.isFinal() {
				t.Errorf("payment %d has the answer %+v", paymentCount.Load(), answer)
				return
			}
			paymentCount.Add(1)
		}
	})
	terminal := f.newTerminal()
	payer.Go(func() { terminal.submitPayments(ctx, t) })
	first := f.admitNewcomer()

	// One validator misses two changes, and the successor starts from an image that configuration 1 has certified.
	f.KillValidators(absent)
	waitUntil(t, "an image is the shorter way to catch up", func() bool { return f.getStatus(0).Checkpoint > 45 })
	second := f.createNewcomer("")
	second.descriptor = governancetest.NewReplacement(f.Genesis.NetworkID, f.seeds[successor], second.descriptor.Address, replaced)
	require.Equal(t, http.StatusAccepted, f.postOperation(f.getOperators().SignOperation(f.fetchState(), replaced, governance.KindReplaceKeys, second.descriptor.AppendTo(nil))))
	f.waitUntilVoting(successor)
	require.Equal(t, replaced, f.getStatus(successor).ValidatorIndex)
	require.Equal(t, http.StatusAccepted, f.postOperation(f.getOperators().SignOperation(f.fetchState(), leaving, governance.KindLeave, nil)))
	waitUntil(t, "the validator has left", func() bool { return strings.Contains(f.getStatus(leaving).Detail, "no seat in configuration 3") })
	f.KillValidators(replaced, leaving)
	require.NoError(t, f.StartValidators(absent))
	f.waitUntilVoting(absent)
	stopPayments()
	payer.Wait()

	log, err := os.ReadFile(filepath.Join(second.directory, "log"))
	require.NoError(t, err)
	require.Contains(t, string(log), "is_installed=true")
	require.FileExists(t, filepath.Join(first.directory, "archive", changefile.DirectoryName, "3.change"))
	result := runVoltra(t, "checkpoint", "verify", filepath.Join(second.directory, "data"), "--genesis", f.GetManifest().GenesisPath)
	require.Zero(t, result.exitCode, result.stderr)

	// All members crash, and the quorum that returns needs both newcomers.
	f.KillValidators(0, 3, absent)
	for _, validator := range []*newcomer{first, second} {
		require.NoError(t, validator.Signal(os.Kill))
		validator.WaitForExit(t.Context())
		f.startNewcomer(validator)
	}
	require.NoError(t, f.StartValidators(0, absent))
	f.waitUntilVoting(joined)
	_, _, epoch := f.finalizePayment(joined, 2, newTestPayment(0, 3, 1))
	f.expectAccount(successor, 0, genesis.TestWalletBalance-paymentCount.Load(), paymentCount.Load())
	waitUntil(t, "the archive has every checkpoint", func() bool {
		var coverage statement.Coverage
		sendRequest("GET", f.urls[joined]+"/v1/archive", nil, &coverage)
		return len(coverage.Ranges) == 1 && coverage.Ranges[0].LastCheckpoint >= epoch
	})
	terminal.verifyHistory(t, f.urls[joined])
	f.urls = []string{f.urls[0], f.urls[absent], f.urls[joined], f.urls[successor]}
	f.expectSameSnapshot(epoch)
}
