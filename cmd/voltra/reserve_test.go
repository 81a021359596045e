package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/statefile"
	"voltra.dev/voltra/payment"
)

func (f *payerFixture) openReserve(keyPath, reserveName, amount, deadline string) (status client.ReserveStatus) {
	output := f.requireOutput(cli.ExitSuccess, "", "reserve", "open", "--key", keyPath, "--reserve", f.getPath(reserveName), "--operator", f.shop, "--amount", amount, "--deadline", deadline)
	require.NoError(f, json.Unmarshal([]byte(output), &status))
	return status
}

// endorseReserve returns the endorsement of the reserve of owner, which must hold 20.00.
func (f *payerFixture) endorseReserve(owner payment.Address) string {
	var printed struct{ Endorsement string }
	require.NoError(f, json.Unmarshal([]byte(f.requireOutput(cli.ExitSuccess, `"2000"`, "reserve", "endorse", "--key", f.getPath("shop.key"), "--owner", owner.String())), &printed))
	return printed.Endorsement
}

// tapReader signs a voucher for a new request, and verifies it with the given log. Neither command gets a gateway.
func (f *payerFixture) tapReader(reserveName, logName, amount string, signFlags []string, verifyFlags ...string) (voucher string) {
	f.Helper()
	request := strings.TrimSpace(f.requireExit(cli.ExitSuccess, "payment", "request", "--offline", "--payee", f.shop, "--amount", amount))
	voucher = f.requireExit(cli.ExitSuccess, append([]string{"reserve", "sign", request, "--key", f.key, "--reserve", f.getPath(reserveName)}, signFlags...)...)
	output := f.verifyVoucher(cli.ExitSuccess, voucher, logName, append(verifyFlags, "--request", request)...)
	require.Contains(f, output, "pending capture")
	require.NotContains(f, output, "final")
	return voucher
}

func (f *payerFixture) verifyVoucher(expectedCode int, voucher, logName string, flags ...string) string {
	f.Helper()
	return f.requireExit(expectedCode, append([]string{"reserve", "verify", voucher, "--genesis", f.network.GetManifest().GenesisPath, "--log", f.getPath(logName)}, flags...)...)
}

// captureLogs returns the status or the loss of each voucher.
func (f *payerFixture) captureLogs(expectedCode int, logNames ...string) (results []string) {
	f.Helper()
	arguments := []string{"reserve", "capture", "--key", f.getPath("shop.key"), "--journal", f.getPath("journal"), "--deny-list", f.getPath("denied"), "--timeout", "3m"}
	for _, name := range logNames {
		arguments = append(arguments, f.getPath(name))
	}
	var printed struct{ Captures []client.Capture }
	require.NoError(f, json.Unmarshal([]byte(f.requireOutput(expectedCode, "", arguments...)), &printed))
	for _, capture := range printed.Captures {
		results = append(results, strings.TrimSpace(string(capture.Status)+" "+string(capture.Loss)))
	}
	return results
}

func checkOfflineFares(f *payerFixture) {
	status := f.openReserve(f.key, "rider.reserve", "20", "720h")
	f.tapReader("rider.reserve", "bus1", "2.00", []string{"--endorsement", f.endorseReserve(status.Owner)})
	copied, err := os.ReadFile(f.getPath("rider.reserve"))
	require.NoError(f, err)
	var fields map[string]json.RawMessage
	require.NoError(f, json.Unmarshal(copied, &fields))
	delete(fields, "seal") // A dishonest rider removes it.
	delete(fields, "checksum")
	copied, err = statefile.EncodeObject(fields)
	require.NoError(f, err)
	require.NoError(f, os.WriteFile(f.getPath("copy.reserve"), copied, 0o600))
	f.requireOutput(cli.ExitSuccess, `"final"`, "payment", "send", f.createRequest("3.50"), "--key", f.key)
	second := f.tapReader("rider.reserve", "bus2", "3.00", nil)
	hold := f.tapReader("rider.reserve", "entry", "8.00", nil, "--hold")
	f.verifyVoucher(cli.ExitSuccess, hold, "exit", "--complete-hold", "--payee", f.shop, "--amount", "2.75")
	f.verifyVoucher(cli.ExitVerificationFailed, second, "bus1", "--request", f.createRequest("3.00"))
	f.requireFailure(cli.ExitFailure, "deadline of the reserve has not passed", "reserve", "release", "--key", f.key, "--reserve", f.getPath("rider.reserve"))
	f.requireFailure(cli.ExitFailure, "another reserve file", "reserve", "open", "--key", f.key, "--reserve", f.getPath("second.reserve"), "--operator", f.shop, "--amount", "5")

	require.Equal(f, []string{"captured", "open"}, f.captureLogs(cli.ExitSuccess, "bus2", "entry"))
	// The rider restores a copy of the reserve file, and signs the number of the second fare again, and then more than is left.
	f.tapReader("copy.reserve", "bus3", "1.00", nil)
	f.tapReader("copy.reserve", "bus3", "0.50", nil, "--hold")
	f.tapReader("copy.reserve", "bus3", "16.00", nil)
	require.Equal(f, []string{"captured", "captured", "captured_earlier"}, f.captureLogs(cli.ExitSuccess, "exit", "entry", "bus1", "bus2", "bus1"))
	require.Equal(f, []string{"lost number_used", "open", "lost unfunded"}, f.captureLogs(cli.ExitRefused, "bus3"))
	f.requireShopBalance(350 + 200 + 300 + 275)
	request := f.createRequest("1.00")
	f.verifyVoucher(cli.ExitVerificationFailed, f.requireExit(cli.ExitSuccess, "reserve", "sign", request, "--key", f.key, "--reserve", f.getPath("rider.reserve")),
		"bus4", "--request", request, "--deny-list", f.getPath("denied"))

	// A top-up makes the unused part of the hold available again, and pays the unfunded fare.
	require.EqualValues(f, 2000, f.openReserve(f.key, "rider.reserve", "20", "1h").Available)
	require.Equal(f, []string{"lost number_used", "open", "captured"}, f.captureLogs(cli.ExitRefused, "bus3"))

	// The archive rebuilds the proofs from its own rows, which must include the registers.
	f.exportStatement(status.Address.String())
	f.exportStatement(f.shop, "--key", f.getPath("shop.key"))
}

func TestCaptureWithAnotherJournalReportsNoLoss(t *testing.T) {
	t.Setenv(runMainVariable, "1")
	network := startDevnet(t, devnet.Options{WalletCount: 16})
	f := newSerialPayerFixture(t, network, 0)
	status := f.openReserve(f.key, "rider.reserve", "20", "720h")
	f.tapReader("rider.reserve", "bus", "2.00", []string{"--endorsement", f.endorseReserve(status.Owner)})
	require.Equal(f, []string{"captured"}, f.captureLogs(cli.ExitSuccess, "bus"))
	// The proven balance waits for a later checkpoint, so the second capture has another last epoch, and is another payment.
	f.requireShopBalance(200)
	require.NoError(f, os.Remove(f.getPath("journal")))
	for range 2 {
		require.Equal(f, []string{"captured_earlier"}, f.captureLogs(cli.ExitSuccess, "bus"))
	}
	denied, err := readDenyList(f.getPath("denied"))
	require.NoError(f, err)
	require.Empty(f, denied)

	// A damaged line stops the capture of no other fare.
	f.tapReader("rider.reserve", "bus", "3.00", nil)
	content, err := os.ReadFile(f.getPath("bus"))
	require.NoError(f, err)
	require.NoError(f, os.WriteFile(f.getPath("bus"), []byte(strings.Replace(string(content), `"amount":"200"`, `"amount":"100"`, 1)), 0o600))
	f.requireFailure(cli.ExitFailure, "line 1: its checksum", "reserve", "capture", f.getPath("bus"), "--key", f.getPath("shop.key"), "--journal", f.getPath("journal"))
	f.requireShopBalance(500)
}

func (f *payerFixture) exportStatement(address string, flags ...string) {
	f.Helper()
	f.requireExit(cli.ExitSuccess, append([]string{"statement", "export", address, "--devnet", filepath.Dir(f.network.GetManifestPath())}, flags...)...)
}

func checkKeyReplacement(f *payerFixture) {
	address := strings.TrimSpace(f.requireExit(cli.ExitSuccess, "key", "show", f.key))
	recoveryPath, newKeyPath := f.getPath("recovery.key"), f.getPath("new.key")
	deadline := f.openReserve(f.key, "lost.reserve", "7", "45s").Deadline
	f.requireOutput(cli.ExitSuccess, address, "account", "set-recovery-key", strings.TrimSpace(f.requireExit(cli.ExitSuccess, "key", "create", recoveryPath)), "--key", f.key)
	f.requireFailure(cli.ExitFailure, "never overwritten", "account", "rotate-key", address, "--key", recoveryPath, "--new-key", f.key)
	f.requireOutput(cli.ExitSuccess, address, "account", "rotate-key", address, "--key", recoveryPath, "--new-key", newKeyPath)
	f.requireOutput(cli.ExitSuccess, address, "account", "rotate-key", address, "--key", recoveryPath, "--new-key", newKeyPath)
	f.requireFailure(cli.ExitFailure, "already recorded", "account", "rotate-key", address, "--key", recoveryPath, "--new-key", newKeyPath, "--wallet", f.getPath("other.wallet"))
	require.Equal(f, address, strings.TrimSpace(f.requireExit(cli.ExitSuccess, "key", "show", newKeyPath)))

	f.requireOutput(cli.ExitUnknown, "unknown", "payment", "send", f.createRequest("9"), "--key", f.key, "--timeout", "3s")
	f.requireOutput(cli.ExitSuccess, `"final"`, "payment", "send", f.requestPayment("--payee", f.shop, "--amount", "3.50"), "--key", newKeyPath)
	// The wallet file keeps the signer of a pending payment, and the new key cancels it.
	signedPath := f.getPath("signed.json")
	f.requireOutput(cli.ExitSuccess, `"signer"`, "payment", "sign", f.requestPayment("--payee", f.shop, "--amount", "1"), "--key", newKeyPath, "-o", signedPath)
	f.requireOutput(cli.ExitSuccess, `"signer"`, "wallet", "list", "--key", newKeyPath)
	f.requireOutput(cli.ExitRefused, `"refused"`, "payment", "cancel", signedPath, "--key", newKeyPath)
	f.requireShopBalance(350)
	f.exportStatement(address, "--key", newKeyPath)

	time.Sleep(time.Until(deadline))
	var printed struct{ Payment payment.Signed }
	require.NoError(f, json.Unmarshal([]byte(f.requireOutput(cli.ExitSuccess, `"final"`, "reserve", "release", "--key", newKeyPath, "--operator", f.shop, "--voucher-key", address)), &printed))
	require.Equal(f, "7.00 to "+address, describePayment(&printed.Payment.Payment))
}
