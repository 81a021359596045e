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
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/operator"
)

// membershipFixture plays the operators of a network, through the commands. urls is indexed by peer ID, and validator 0 must run.
type membershipFixture struct {
	*networkFixture
	directory string
	// keyPaths has the operator key of each seat of the genesis.
	keyPaths []string
}

func newMembershipFixture(network *networkFixture) *membershipFixture {
	f := &membershipFixture{networkFixture: network, directory: network.t.TempDir()}
	for _, validator := range f.GetManifest().Validators {
		configuration, err := config.Load(validator.ConfigPath)
		require.NoError(f.t, err)
		f.keyPaths = append(f.keyPaths, configuration.KeyPath)
	}
	return f
}

func (f *membershipFixture) getPath(name string) string { return filepath.Join(f.directory, name) }

// runValidatorCommand names a gateway unless the arguments have --state.
func (f *membershipFixture) runValidatorCommand(arguments ...string) commandResult {
	arguments = append(append([]string{"validator"}, arguments...), "--genesis", f.GetManifest().GenesisPath, "--network-state", f.getPath("network-state"))
	if !strings.Contains(strings.Join(arguments, " "), " --state ") {
		arguments = append(arguments, "--gateway", f.urls[0], "--timeout", testTimeout.String())
	}
	return runVoltra(f.t, arguments...)
}

func decodeOutput[T any](t *testing.T, result commandResult) (output T) {
	t.Helper()
	require.Zero(t, result.exitCode, result.stderr)
	require.NoError(t, json.Unmarshal([]byte(result.stdout), &output))
	return output
}

func (f *membershipFixture) applyOperation(keyPath string, arguments ...string) operationResult {
	f.t.Helper()
	return decodeOutput[operationResult](f.t, f.runValidatorCommand(append(arguments, "--key", keyPath, "--json")...))
}

// passMotion proposes with the first of keyPaths, and approves with the others.
func (f *membershipFixture) passMotion(keyPaths []string, arguments ...string) operationResult {
	f.t.Helper()
	result := f.applyOperation(keyPaths[0], append([]string{"propose"}, arguments...)...)
	for _, keyPath := range keyPaths[1:] {
		result = f.applyOperation(keyPath, "approve", result.MotionID)
	}
	return result
}

func (f *membershipFixture) listValidators() operator.Listing {
	f.t.Helper()
	return decodeOutput[operator.Listing](f.t, f.runValidatorCommand("list", "--json"))
}

func (f *membershipFixture) createKey(name string) (path, address string) {
	return f.getPath(name), decodeOutput[map[string]string](f.t, runVoltra(f.t, "key", "create", f.getPath(name), "--json"))["address"]
}

// newcomer is a validator in a directory of its own.
type newcomer struct {
	*devnet.Process
	directory, configPath, requestPath string
	address, url                       string
}

// initializeNode creates a validator that knows only the genesis and the URL of validator 0.
func (f *membershipFixture) initializeNode(archiveDirectory string) *newcomer {
	addresses, err := f.Ports.ChooseAddresses(2)
	require.NoError(f.t, err)
	created := &newcomer{directory: f.t.TempDir(), address: addresses[0], url: "http://" + addresses[1]}
	created.configPath = decodeOutput[nodeInitResult](f.t, runVoltra(f.t, "node", "init", "--json",
		"--dir", created.directory, "--name", "north", "--address", created.address, "--api-address", addresses[1], "--join-url", f.urls[0])).ConfigPath
	configuration, err := config.Load(created.configPath)
	require.NoError(f.t, err)
	configuration.GenesisPath, configuration.Storage.ArchiveDirectory = f.GetManifest().GenesisPath, archiveDirectory
	encoded, err := configuration.Encode()
	require.NoError(f.t, errors.Join(err, os.WriteFile(created.configPath, encoded, 0o600)))
	return created
}

// createNewcomer signs the request of a new validator, and starts it.
func (f *membershipFixture) createNewcomer(archiveDirectory string, joinArguments ...string) *newcomer {
	created := f.initializeNode(archiveDirectory)
	created.requestPath = filepath.Join(created.directory, "request.json")
	result := runVoltra(f.t, append([]string{"validator", "join", "--config", created.configPath, "--output", created.requestPath}, joinArguments...)...)
	require.Zero(f.t, result.exitCode, result.stderr)
	f.urls = append(f.urls, created.url)
	f.startNewcomer(created)
	return created
}

func (f *membershipFixture) startNewcomer(validator *newcomer) {
	executable, err := os.Executable()
	require.NoError(f.t, err)
	logPath := filepath.Join(validator.directory, "log")
	process, err := devnet.StartProcess([]string{executable, fastNodeCommandName, validator.configPath}, logPath)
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

func (f *membershipFixture) waitUntilUnseated(validator, configuration int) {
	expected := fmt.Sprintf("no seat in configuration %d", configuration)
	waitUntil(f.t, fmt.Sprintf("validator %d has %s", validator, expected), func() bool { return strings.Contains(f.getStatus(validator).Detail, expected) })
}
