package main

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/payment"
)

var creationRecordPattern = regexp.MustCompile(`creation record (\S+) of a new`)

// payCreationRecord runs a command that must fail, and pays the first creation record that its output names.
func (f *payerFixture) payCreationRecord(expectedCode int, arguments ...string) {
	f.Helper()
	result := runVoltra(f.T, f.addNetworkFlags(arguments)...)
	match := creationRecordPattern.FindStringSubmatch(result.stdout + result.stderr)
	require.NotNil(f, match, "%+v", result)
	require.Equal(f, expectedCode, result.exitCode, "%+v", result)
	f.requireOutput(cli.ExitSuccess, `"final"`, "payment", "send", f.requestPayment("--payee", match[1], "--amount", "1.00"), "--key", f.key)
}

// KB740, KB1423
func TestCommandsNameTheCreationRecordsOfANetworkWithoutFreeAccounts(t *testing.T) {
	f := newPayerFixture(t, startDevnet(t, devnet.Options{WalletCount: 2, Genesis: genesis.Options{MinFirstDeposit: 100, FreeAccountCount: 1}}), 0)
	f.requireOutput(cli.ExitSuccess, `"final"`, "payment", "send", f.createRequest("1.00"), "--key", f.key)
	f.requireShopBalance(100) // The certificate of its checkpoint is that of the next one, so both live epochs need records.
	payee := payment.NewKey([32]byte{1}).GetAddress().String()
	f.payCreationRecord(cli.ExitRefused, "payment", "send", f.requestPayment("--payee", payee, "--amount", "5.00"), "--key", f.key)
	f.requireOutput(cli.ExitSuccess, `"final"`, "payment", "send", f.requestPayment("--payee", payee, "--amount", "5.00"), "--key", f.key)

	open := []string{"reserve", "open", "--key", f.key, "--reserve", f.getPath("rider.reserve"), "--operator", f.shop, "--amount", "20", "--deadline", "720h"}
	f.payCreationRecord(cli.ExitRefused, open...) // of the reserve
	f.payCreationRecord(cli.ExitRefused, open...) // of its deadline
	status := f.openReserve(f.key, "rider.reserve", "20", "720h")
	f.tapReader("rider.reserve", "bus", "20.00", []string{"--endorsement", f.endorseReserve(status.Owner)})
	f.payCreationRecord(cli.ExitUnknown, "reserve", "capture", "--key", f.getPath("shop.key"), "--journal", f.getPath("journal"), f.getPath("bus"))
	require.Equal(f, []string{"captured"}, f.captureLogs(cli.ExitSuccess, "bus"))
	f.requireShopBalance(2100)
}
