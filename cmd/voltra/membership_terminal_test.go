package main

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/payment"
)

const terminalWallet = 4

// membershipTerminal is an SDK client that starts with only the genesis.
type membershipTerminal struct {
	*client.Client
	fixture *membershipFixture
	network *client.Network
	paid    []payment.Signed
}

func (f *membershipFixture) newTerminal(gateways ...string) *membershipTerminal {
	network, err := client.LoadNetwork(f.GetManifest().GenesisPath)
	require.NoError(f.t, err)
	sdk, err := client.New(client.Config{Network: network, Gateways: gateways, Timeout: f.retryTimeout})
	require.NoError(f.t, err)
	f.t.Cleanup(sdk.Close)
	return &membershipTerminal{Client: sdk, fixture: f, network: network}
}

// submitPayments pays until ctx ends.
func (m *membershipTerminal) submitPayments(ctx context.Context, t *testing.T) {
	for ctx.Err() == nil {
		signed, _ := payment.NewKey(genesis.DeriveTestWalletSeed(terminalWallet)).Sign(m.network.GetID(), newTestPayment(uint64(len(m.paid)), 1, 1))
		if _, err := m.Submit(t.Context(), &signed, client.ExpectAnySale()); err != nil {
			t.Errorf("payment %d of the terminal, in configuration %d: %v", len(m.paid), m.network.GetConfigurationNumber(), err)
			return
		}
		m.paid = append(m.paid, signed)
	}
}

// verifyHistory checks the proofs of the first and the last payment, and a statement over all configurations.
func (m *membershipTerminal) verifyHistory(t *testing.T, archiveURL string) {
	require.EqualValues(t, 3, m.network.GetConfigurationNumber())
	payer, directory := m.paid[0].Payer, t.TempDir()
	account, err := m.GetAccount(t.Context(), payer)
	require.NoError(t, err)
	require.EqualValues(t, len(m.paid), account.NextSequence)

	runCommand := func(stateName string, arguments ...string) string {
		result := runVoltra(t, append(arguments, "--genesis", m.fixture.GetManifest().GenesisPath, "--network-state", filepath.Join(directory, stateName))...)
		require.Zero(t, result.exitCode, result.stderr)
		return result.stdout
	}
	path := filepath.Join(directory, "input.json")
	for _, signed := range []payment.Signed{m.paid[0], m.paid[len(m.paid)-1]} {
		require.NoError(t, os.WriteFile(path, signed.AppendJSON(nil), 0o600))
		require.NoError(t, os.WriteFile(path, []byte(runCommand("stored", "receipt", "fetch", path, "--gateway", archiveURL)), 0o600))
		require.Contains(t, runCommand("absent", "receipt", "verify", path), "final")
	}
	require.FileExists(t, filepath.Join(directory, "stored"))
	keyPath := filepath.Join(directory, "key")
	require.Zero(t, runVoltra(t, "key", "create", keyPath, "--test-wallet", "4").exitCode)
	for _, stateName := range []string{"absent", "stored"} {
		rows := runCommand(stateName, "statement", "export", payer.String(), "--key", keyPath, "--gateway", archiveURL)
		require.Equal(t, len(m.paid)+3, strings.Count(rows, "\n"), "the heading, two balances and the payments")
	}
}
