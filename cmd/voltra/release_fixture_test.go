//go:build upgrade

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/payment"
)

// releaseCommit is the last release. It supports only wire version 9.
const releaseCommit = "dce93572927590f9ce278cad13f45e3e5c8ecaf9"

// build has the paths of the programs of one source tree.
type build struct {
	binaryPath string
	// payerPath is testdata/payer with the Go SDK, and sdkPath the compiled index of the TypeScript SDK.
	payerPath, sdkPath string
}

func runTool(t *testing.T, directory string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%v: %s", arguments, output)
}

// buildSource builds the programs of the source tree at root.
func buildSource(t *testing.T, root string) build {
	directory := t.TempDir()
	runTool(t, root, "go", "build", "-buildvcs=false", "-o", directory, "./cmd/voltra", "./cmd/voltra/testdata/payer")
	// The terminal page contains the compiled SDK.
	require.NoError(t, os.CopyFS(filepath.Join(directory, "sdk"), os.DirFS(filepath.Join(root, "internal/terminalpage/static/generated/src"))))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "package.json"), []byte(`{"type": "module"}`), 0o600))
	return build{binaryPath: filepath.Join(directory, "voltra"), payerPath: filepath.Join(directory, "payer"), sdkPath: filepath.Join(directory, "sdk", "index.js")}
}

// buildRelease builds releaseCommit from the git history, which a shallow clone lacks.
func buildRelease(t *testing.T) build {
	if output, err := exec.CommandContext(t.Context(), "git", "cat-file", "-e", releaseCommit).CombinedOutput(); err != nil {
		t.Skipf("not run: the checkout lacks commit %s, which 'git fetch --unshallow' adds: %v: %s", releaseCommit, err, output)
	}
	root := t.TempDir()
	runTool(t, "../..", "git", "archive", "--output", filepath.Join(root, "source.tar"), releaseCommit)
	runTool(t, root, "tar", "-xf", "source.tar")
	require.NoError(t, os.CopyFS(filepath.Join(root, "cmd/voltra/testdata/payer"), os.DirFS("testdata/payer")))
	return buildSource(t, root)
}

// commandRunner runs the commands of one binary in directory.
type commandRunner struct {
	t                     *testing.T
	binaryPath, directory string
	environment           []string
}

// requireOutput returns the stdout of a command that must succeed.
func (r commandRunner) requireOutput(arguments ...string) string {
	r.t.Helper()
	var stderr bytes.Buffer
	command := exec.CommandContext(newTestContext(r.t), r.binaryPath, arguments...)
	command.Dir, command.Env, command.Stderr = r.directory, append(os.Environ(), r.environment...), &stderr
	stdout, err := command.Output()
	require.NoError(r.t, err, "%s %v: %s%s", r.binaryPath, arguments, stdout, &stderr)
	return strings.TrimSpace(string(stdout))
}

// requireResult decodes the JSON output of a command that uses the network, and must succeed.
func (r commandRunner) requireResult(result any, arguments ...string) {
	r.t.Helper()
	require.NoError(r.t, json.Unmarshal([]byte(r.requireOutput(append(arguments, "--json", "--timeout", "80s")...)), result))
}

// releaseFixture is a network whose files the release has created. Each validator runs the binary that installBinary has linked.
type releaseFixture struct {
	*networkFixture
	directory string
}

func getValidatorPath(index int, name string) string {
	return filepath.Join(fmt.Sprintf("validator-%d", index), name)
}

// startReleaseFixture starts validatorCount validators, of which the first has an archive. One further validator is a newcomer.
func startReleaseFixture(t *testing.T, release build, validatorCount, walletCount int) *releaseFixture {
	f := &releaseFixture{directory: t.TempDir()}
	runner := commandRunner{t: t, binaryPath: release.binaryPath, directory: f.directory}
	var ports devnet.PortReservation
	t.Cleanup(ports.Release)
	addresses, err := ports.ChooseAddresses(2 * (validatorCount + 1))
	require.NoError(t, err)
	genesisArguments := []string{"genesis", "create", "--balances", "balances.csv"}
	for index := range validatorCount + 1 {
		arguments := []string{"node", "init", "--json", "--dir", getValidatorPath(index, ""), "--name", fmt.Sprint("validator-", index), "--address", addresses[2*index], "--api-address", addresses[2*index+1]}
		if index == validatorCount {
			arguments = append(arguments, "--join-url", "http://"+addresses[1], "--join-url", "http://"+addresses[3])
		}
		var created nodeInitResult
		require.NoError(t, json.Unmarshal([]byte(runner.requireOutput(arguments...)), &created))
		if index < validatorCount {
			genesisArguments = append(genesisArguments, created.DescriptorPath)
		}
		f.editConfig(t, index)
		f.installBinary(t, index, release)
	}
	balances := []byte("address,balance\n")
	for index := range walletCount {
		balances = fmt.Appendf(balances, "%s,%s\n", deriveWalletKey(index).GetAddress(), payment.FormatAmount(genesis.TestWalletBalance))
	}
	require.NoError(t, os.WriteFile(filepath.Join(f.directory, "balances.csv"), balances, 0o600))
	runner.requireOutput(genesisArguments...)
	f.networkFixture = startNetworkFixture(t, devnet.Options{Directory: f.directory, NewcomerCount: 1, GetCommand: func(index int, configPath string) []string {
		return []string{filepath.Join(f.directory, getValidatorPath(index, "voltra")), "node", "run", "--config", configPath}
	}})
	f.retryTimeout = testTimeout
	return f
}

// editConfig does not use config.Config, which can have keys that the release rejects.
func (f *releaseFixture) editConfig(t *testing.T, index int) {
	path := filepath.Join(f.directory, getValidatorPath(index, config.FileName))
	encoded, err := os.ReadFile(path)
	require.NoError(t, err)
	var settings map[string]any
	require.NoError(t, toml.Unmarshal(encoded, &settings))
	settings["genesis_path"] = "../genesis.json"
	if index == 0 {
		settings["storage"].(map[string]any)["archive_directory"] = "archive"
	}
	encoded, err = toml.Marshal(settings)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, encoded, 0o600))
}

// installBinary takes effect at the next start of the validator.
func (f *releaseFixture) installBinary(t *testing.T, index int, installed build) {
	path := filepath.Join(f.directory, getValidatorPath(index, "voltra"))
	require.NoError(t, os.RemoveAll(path))
	require.NoError(t, os.Symlink(installed.binaryPath, path))
}

// newRunner returns a runner for a user of the network, whose network state file is stateName.
func (f *releaseFixture) newRunner(t *testing.T, used build, stateName string) commandRunner {
	return commandRunner{t: t, binaryPath: used.binaryPath, directory: f.directory, environment: []string{
		"VOLTRA_GENESIS=genesis.json", "VOLTRA_GATEWAYS=" + strings.Join(f.getGateways(), ","), "VOLTRA_NETWORK_STATE=" + stateName,
	}}
}

// getGateways returns the URLs that every client uses.
func (f *releaseFixture) getGateways() []string { return f.urls[:4] }
