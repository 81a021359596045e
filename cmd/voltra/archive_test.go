package main

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

func startArchiveFixture(t *testing.T) *networkFixture {
	executable, err := os.Executable()
	require.NoError(t, err)
	f := startNetworkFixture(t, devnet.Options{
		WalletCount: 10, Genesis: genesis.Options{ImageInterval: 8}, EditConfig: enableDevnetArchive,
		GetCommand: func(_ int, configPath string) []string { return []string{executable, fastNodeCommandName, configPath} },
	})
	f.retryTimeout = testTimeout
	return f
}

func (f *networkFixture) removeHistories(lastEpoch uint64, indexes ...int) {
	// A start without the history knows only the payments after its newest image.
	f.waitUntilArchived(lastEpoch + 24)
	f.KillValidators(indexes...)
	for _, validator := range f.GetManifest().Validators {
		require.NoError(f.t, os.RemoveAll(filepath.Join(validator.DataDirectory, "history")))
	}
	f.restartValidators(indexes...)
}

func TestLateRivalOfPaymentToAnotherPayeeIsRefused(t *testing.T) {
	t.Parallel()
	f := startArchiveFixture(t)
	_, _, epoch := f.finalizePayment(1, 0, newTestPayment(0, 1, 350))
	rivalBody, _ := f.signPayment(0, newTestPayment(0, 2, 350))
	f.removeHistories(epoch, 0, 1, 2, 3, 4)
	path := filepath.Join(t.TempDir(), "payment.json")
	require.NoError(t, os.WriteFile(path, rivalBody, 0o600))
	result := runVoltra(t, "payment", "submit", path, "--timeout", "5s", "--genesis", f.GetManifest().GenesisPath, "--gateway", f.urls[0])
	require.Equal(t, cli.ExitRefused, result.exitCode, "the late rival has exit code %d", result.exitCode)
}

func TestLateRivalIsRefusedIfOnlyItsGatewayRemembersTheCoin(t *testing.T) {
	t.Parallel()
	f := startArchiveFixture(t)
	_, _, epoch := f.finalizePayment(1, 0, newTestPayment(0, 1, 350))
	rivalBody, _ := f.signPayment(0, newTestPayment(0, 2, 350))
	f.removeHistories(epoch, 0, 2, 3, 4) // Validator 1 is no archive.
	path := filepath.Join(t.TempDir(), "payment.json")
	require.NoError(t, os.WriteFile(path, rivalBody, 0o600))
	result := runVoltra(t, "payment", "submit", path, "--timeout", "30s", "--genesis", f.GetManifest().GenesisPath, "--gateway", f.urls[1])
	require.Equal(t, cli.ExitRefused, result.exitCode, "%+v", result)
}

func TestArchiveProvesOutcomesBeyondTheRetention(t *testing.T) {
	t.Parallel()
	f := startArchiveFixture(t)
	finalBody, _, _ := f.finalizePayment(1, 0, newTestPayment(0, 1, 350))
	rivalBody, rivalID := f.signPayment(0, newTestPayment(0, 1, 351))
	otherPayee, _ := deriveWalletKey(0).Sign(f.Genesis.NetworkID, newTestPayment(0, 2, 350))
	voided, _ := deriveWalletKey(3).Sign(f.Genesis.NetworkID, newTestPayment(0, 1, 1<<50))
	voidBody, err := json.Marshal(payment.NewUnpayableVoid(&voided))
	require.NoError(t, err)
	var refusal paymentAnswer
	sendWithRetries(f.retryTimeout, "POST", f.urls[1]+"/v1/voids?wait_ms=30000", voidBody, &refusal)
	require.Equal(t, "refused", refusal.Status)

	f.removeHistories(refusal.Epoch, 0, 1, 2, 3, 4)
	require.Equal(t, "pending", f.postPayment(1, rivalBody, 5000).Status)

	for _, testCase := range []struct {
		body     []byte
		exitCode int
	}{{finalBody, cli.ExitSuccess}, {rivalBody, cli.ExitRefused}, {voided.AppendJSON(nil), cli.ExitRefused}} {
		path := filepath.Join(t.TempDir(), "payment.json")
		require.NoError(t, os.WriteFile(path, testCase.body, 0o600))
		result := runVoltra(t, "payment", "submit", path, "--json", "--genesis", f.GetManifest().GenesisPath, "--gateway", f.urls[1], "--gateway", f.urls[0])
		require.Equal(t, testCase.exitCode, result.exitCode, "%+v", result)
		require.Contains(t, result.stdout, `"evidence": "receipt"`)
	}
	require.Equal(t, "refused", f.getPayment(0, rivalID, 0).Status)

	// Only the payer learns of its payment to another payee.
	var response payment.Response
	for _, attestors := range [][]uint16{nil, {1, 2, 3, 4}} {
		url := f.urls[0] + "/v1/payments?wait_ms=5000&attestors=" + payment.EncodeAttestors(attestors)
		require.Equal(t, http.StatusOK, sendWithRetries(f.retryTimeout, "POST", url, otherPayee.AppendJSON(nil), &response))
		require.Equal(t, payment.StatusRefused, response.Status)
		require.Nil(t, response.Rival)
		require.Equal(t, attestors != nil, response.Attestations != nil)
	}
	path := filepath.Join(t.TempDir(), "payment.json")
	require.NoError(t, os.WriteFile(path, otherPayee.AppendJSON(nil), 0o600))
	for wallet, exitCode := range map[string]int{"0": cli.ExitRefused, "2": cli.ExitRefused} {
		keyPath := filepath.Join(t.TempDir(), "wallet.key")
		require.Zero(t, runVoltra(t, "key", "create", keyPath, "--test-wallet", wallet).exitCode)
		result := runVoltra(t, "payment", "cancel", path, "--key", keyPath, "--timeout", "3s", "--genesis", f.GetManifest().GenesisPath, "--gateway", f.urls[0])
		require.Equal(t, exitCode, result.exitCode, "wallet %s: %+v", wallet, result)
	}
}

func TestLateRepeatOfAPaidRequestIsADuplicate(t *testing.T) {
	t.Parallel()
	f := startArchiveFixture(t)
	ranged := newTestPayment(0, 1, 350)
	ranged.Kind, ranged.LastEpoch = payment.KindTransfer, 256
	_, _, epoch := f.finalizePayment(1, 0, ranged)
	ranged.Nonce++
	repeatedBody, _ := f.signPayment(0, ranged)
	f.removeHistories(epoch, 0, 1, 2, 3, 4)
	path := filepath.Join(t.TempDir(), "payment.json")
	require.NoError(t, os.WriteFile(path, repeatedBody, 0o600))
	result := runVoltra(t, "payment", "submit", path, "--timeout", "5s", "--genesis", f.GetManifest().GenesisPath, "--gateway", f.urls[0])
	require.Contains(t, result.stdout, "duplicate")
}

// KB492
func TestArchiveProvesThatAnOldPurchaseIsUnpaid(t *testing.T) {
	t.Parallel()
	f := startArchiveFixture(t)
	_, _, epoch := f.finalizePayment(1, 0, newTestPayment(0, 1, 350))
	ranged := newTestPayment(0, 1, 350)
	ranged.Kind, ranged.LastEpoch = payment.KindTransfer, epoch+1
	unpaidBody, _ := f.signPayment(0, ranged)
	f.waitUntilArchived(ranged.LastEpoch + ledger.SettledRetentionEpochs)
	f.finalizePayment(1, 0, newTestPayment(1, 2, 100))
	_, _, epoch = f.finalizePayment(1, 0, newTestPayment(2, 2, 100))
	f.removeHistories(epoch, 0, 1, 2, 3, 4)
	path := filepath.Join(t.TempDir(), "payment.json")
	require.NoError(t, os.WriteFile(path, unpaidBody, 0o600))
	result := runVoltra(t, "payment", "submit", path, "--timeout", "30s", "--genesis", f.GetManifest().GenesisPath, "--gateway", f.urls[0])
	require.Equal(t, cli.ExitRefused, result.exitCode, "%+v", result)
}

// KB2403
func TestArchiveProvesThatAnOldPurchaseWasCancelled(t *testing.T) {
	t.Parallel()
	f := startArchiveFixture(t)
	_, _, epoch := f.finalizePayment(1, 0, newTestPayment(0, 1, 350))
	ranged, directory := newTestPayment(0, 1, 350), t.TempDir()
	ranged.Kind, ranged.LastEpoch = payment.KindTransfer, epoch+40
	network, keyPath := []string{"--timeout", "30s", "--genesis", f.GetManifest().GenesisPath, "--gateway", f.urls[0]}, filepath.Join(directory, "payer.key")
	require.Zero(t, runVoltra(t, "key", "create", keyPath, "--test-wallet", "0").exitCode)
	paths := []string{filepath.Join(directory, "cancelled.json"), filepath.Join(directory, "other.json")}
	for index, path := range paths {
		ranged.Sequence, ranged.MinSequence = uint64(index), uint64(index)
		body, _ := f.signPayment(0, ranged)
		require.NoError(t, os.WriteFile(path, body, 0o600))
	}
	result := runVoltra(t, append([]string{"payment", "cancel", paths[0], "--key", keyPath}, network...)...)
	require.Equal(t, cli.ExitRefused, result.exitCode, "%+v", result)
	f.removeHistories(ranged.LastEpoch+ledger.SettledRetentionEpochs, 0, 1, 2, 3, 4)
	for _, path := range slices.Backward(paths) {
		result = runVoltra(t, append([]string{"payment", "submit", path}, network...)...)
		require.Equal(t, cli.ExitRefused, result.exitCode, "%+v", result)
	}
}

func TestLateWaitFindsAnArchivedPaymentOfAPayableRequest(t *testing.T) {
	t.Parallel()
	f := startArchiveFixture(t)
	sale := newTestPayment(0, 1, 350)
	sale.Reference = payment.Reference{7}
	_, id, epoch := f.finalizePayment(1, 0, sale)
	f.removeHistories(epoch, 0, 1, 2, 3, 4)
	result := runVoltra(t, "payment", "wait", sale.GetRequest().FormatURI(), "--timeout", "1m", "--genesis", f.GetManifest().GenesisPath, "--gateway", f.urls[0])
	require.Contains(t, result.stdout, id.String(), result.stderr)
}
