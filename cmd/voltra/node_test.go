package main

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/genesis"
)

// initializeNode runs "node init" with free ports.
func initializeNode(t *testing.T) (files nodeInitResult) {
	t.Helper()
	var ports devnet.PortReservation
	t.Cleanup(ports.Release)
	addresses, err := ports.ChooseAddresses(2)
	require.NoError(t, err)
	result := runVoltra(t, "node", "init", "--json", "--dir", t.TempDir(), "--address", addresses[0], "--api-address", addresses[1])
	if err := json.Unmarshal([]byte(result.stdout), &files); err != nil {
		t.Fatalf("node init returned %+v (%v)", result, err)
	}
	return files
}

func saveTestGenesis(t *testing.T, path string, timeMillis uint64, validators ...genesis.Validator) {
	t.Helper()
	created, err := genesis.NewWithTestWallets(genesis.Options{Validators: validators, TimeMillis: timeMillis}, 2)
	require.NoError(t, err)
	require.NoError(t, created.Save(path))
}

// runNodeUntil runs a validator until "node status" has the diagnosis code, calls inspect, and stops the validator.
func runNodeUntil(t *testing.T, configPath, code string, inspect func()) {
	t.Helper()
	command := newVoltraCommand(t, "node", "run", "--config", configPath)
	require.NoError(t, command.Start())
	waitUntil(t, "the diagnosis is "+code, func() bool {
		var status nodeStatusResult
		result := runVoltra(t, "node", "status", "--json", "--config", configPath)
		return json.Unmarshal([]byte(result.stdout), &status) == nil && status.Diagnosis.Code == code && (result.exitCode == 0) == (code == "healthy")
	})
	inspect()
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, command.Wait())
}

func TestNodeReportsOperatorErrors(t *testing.T) {
	t.Parallel()
	own, other := initializeNode(t), initializeNode(t)
	runNode := func() commandResult { return runVoltra(t, "node", "run", "--config", own.ConfigPath) }
	expectFailure(t, runVoltra(t, "node", "init", "--dir", filepath.Dir(own.KeyPath), "--address", own.Descriptor.Address), 1, "is not overwritten")
	expectFailure(t, runVoltra(t, "node", "init", "--dir", t.TempDir()), 2, "--address")
	expectFailure(t, runVoltra(t, "node", "status", "--config", own.ConfigPath), 1, "validator (unreachable)")
	expectFailure(t, runNode(), 1, "genesis_path")

	saveTestGenesis(t, own.GenesisPath, 1, other.Descriptor)
	expectFailure(t, runNode(), 1, "wrong genesis or key")

	saveTestGenesis(t, own.GenesisPath, 1, own.Descriptor, other.Descriptor)
	require.NoError(t, os.Chmod(own.KeyPath, 0o644))
	expectFailure(t, runNode(), 1, "chmod 600")
	require.NoError(t, os.Chmod(own.KeyPath, 0o600))

	vouchArguments := []string{"node", "vouch", "--config", own.ConfigPath, "--disk-is-current"}
	runNodeUntil(t, own.ConfigPath, "isolated", func() { expectFailure(t, runVoltra(t, vouchArguments...), 1, "in use") })
	expectFailure(t, runVoltra(t, vouchArguments[:4]...), 2, "--disk-is-current or --accept-lost-votes is required")
	if result := runVoltra(t, vouchArguments...); result.exitCode != 0 {
		t.Errorf("node vouch returned %+v", result)
	}

	saveTestGenesis(t, own.GenesisPath, 2, own.Descriptor, other.Descriptor)
	expectFailure(t, runNode(), 1, "belongs to another network")

	require.NoError(t, os.WriteFile(own.ConfigPath, []byte("[api]\nport = 80\n"), 0o644))
	expectFailure(t, runNode(), 1, "line 2: unknown key api.port")
}

func TestNodeStatusNamesAnotherWireVersion(t *testing.T) {
	t.Parallel()
	own, other := initializeNode(t), initializeNode(t)
	saveTestGenesis(t, own.GenesisPath, 1, own.Descriptor, other.Descriptor)
	runNodeUntil(t, own.ConfigPath, "isolated", func() {
		var status nodeStatusResult
		require.NoError(t, json.Unmarshal([]byte(runVoltra(t, "node", "status", "--json", "--config", own.ConfigPath).stdout), &status))
		var version versionResult
		require.NoError(t, json.Unmarshal([]byte(runVoltra(t, "version", "--json").stdout), &version))
		require.EqualValues(t, version.WireVersion, status.WireVersion)

		// The status of wire version 1 has no wire_version field.
		peer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(writer).Encode(status.ValidatorStatus) // A failed write fails the assertion below.
		}))
		defer peer.Close()
		expectFailure(t, runVoltra(t, "node", "status", "--config", own.ConfigPath, "--peer", peer.URL), 1, "a peer has 1, so they cannot connect")
	})
}

func TestNodeServesHTTP2OverTLS(t *testing.T) {
	t.Parallel()
	files := initializeNode(t)
	saveTestGenesis(t, files.GenesisPath, 1, files.Descriptor)
	configuration, err := config.Load(files.ConfigPath)
	require.NoError(t, err)
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	privateKey, err := x509.MarshalPKCS8PrivateKey(certificateSource.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	pemPath := filepath.Join(t.TempDir(), "tls.pem")
	require.NoError(t, os.WriteFile(pemPath, append(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateSource.Certificate().Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: privateKey})...), 0o600))
	configuration.API.TLSCertificatePath, configuration.API.TLSKeyPath = pemPath, pemPath
	encoded, err := configuration.Encode()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(files.ConfigPath, encoded, 0o644))

	runNodeUntil(t, files.ConfigPath, "healthy", func() {
		roots := x509.NewCertPool()
		roots.AddCert(certificateSource.Certificate())
		httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}}
		response, err := httpClient.Get(configuration.API.GetLocalURL() + "/readyz")
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		if response.StatusCode != http.StatusOK || response.ProtoMajor != 2 {
			t.Errorf("GET /readyz returned %s over %s", response.Status, response.Proto)
		}
	})
}
