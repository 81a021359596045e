package main

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/payment"
)

func TestEmptyFlagIsAUsageErrorInEveryCommand(t *testing.T) {
	var checkCommand func(*cobra.Command)
	checkCommand = func(command *cobra.Command) {
		path := strings.Fields(command.CommandPath())[1:]
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			var stderr strings.Builder
			root := newRootCommand()
			target, _, err := root.Find(path)
			require.NoError(t, err)
			target.Args, target.RunE = cobra.ArbitraryArgs, func(*cobra.Command, []string) error { return nil }
			root.SetErr(&stderr)
			root.SetArgs(append(path, "--"+flag.Name+"="))
			require.Equal(t, cli.ExitUsage, cli.Execute(root), "%v --%s", path, flag.Name)
			require.Regexp(t, `--`+flag.Name+` is empty|invalid argument "" for .*--`+flag.Name, stderr.String())
		})
		for _, child := range command.Commands() {
			checkCommand(child)
		}
	}
	checkCommand(newRootCommand())
	expectFailure(t, runVoltra(t, "payment", "send", ""), cli.ExitUsage, "argument 1 is empty")
	expectFailure(t, runVoltra(t, "wallet", "list", "--gateway", "", "--gateway", "http://gateway.invalid"), cli.ExitUsage, "--gateway")
}

func TestExitCodeStatesTheOutcomeOfTheSale(t *testing.T) {
	t.Parallel()
	network := startDevnet(t, devnet.Options{WalletCount: 4})
	t.Run("repeated command", func(t *testing.T) { checkRepeatedCommand(newPayerFixture(t, network, 3)) })
	t.Run("another sale", func(t *testing.T) { checkAnotherSale(newPayerFixture(t, network, 0)) })
	t.Run("closed stdout", func(t *testing.T) { checkClosedStdout(newPayerFixture(t, network, 1)) })
	t.Run("scanned request", func(t *testing.T) { checkScannedRequest(newPayerFixture(t, network, 2)) })
}

// The customer pays 1.00 with the reference of a sale of 3.50.
func checkAnotherSale(f *payerFixture) {
	secretPath, paymentPath := f.getPath("secret"), f.getPath("payment.json")
	request := strings.TrimSpace(f.requireExit(cli.ExitSuccess, "payment", "request", "--payee", f.shop, "--amount", "3.50", "--secret", secretPath))
	paidRequest := strings.Replace(request, "amount=3.50", "amount=1.00", 1)
	var result client.Result
	require.NoError(f, json.Unmarshal([]byte(f.requireOutput(cli.ExitSuccess, "", "payment", "send", paidRequest, "--key", f.key, "-o", paymentPath)), &result))
	f.requireOutput(cli.ExitVerificationFailed, "", "payment", "cancel", paymentPath, "--secret", secretPath)

	content, err := os.ReadFile(secretPath)
	require.NoError(f, err)
	require.NoError(f, os.WriteFile(secretPath, content[:65], 0o600)) // Earlier releases wrote only the first line.
	f.requireOutput(cli.ExitVerificationFailed, "", "payment", "cancel", paymentPath, "--secret", secretPath)
	for _, arguments := range [][]string{
		{"payment", "cancel", paymentPath, "--secret", secretPath},
		{"payment", "cancel", paymentPath, "--key", f.getPath("shop.key")},
		{"receipt", "fetch", paymentPath},
	} {
		f.requireOutput(cli.ExitVerificationFailed, "", append(arguments, "--request", request)...)
		f.requireOutput(cli.ExitSuccess, `"amount": "100"`, append(arguments, "--request", paidRequest)...)
	}
	f.requireOutput(cli.ExitSuccess, `"amount": "100"`, "payment", "lookup", result.PaymentID.String(), "--request", paidRequest)
	f.requireOutput(cli.ExitUnknown, `"unknown"`, "payment", "lookup", result.PaymentID.String(), "--request", request, "--timeout", "2s")
	f.requireOutput(cli.ExitUsage, "", "payment", "lookup", result.PaymentID.String(), "--payee", f.shop, "--amount", "1.00")
}

func checkClosedStdout(f *payerFixture) {
	reader, writer, err := os.Pipe()
	require.NoError(f, err)
	require.NoError(f, reader.Close())
	f.signPayment("payment.json", f.createRequest("1"))
	for _, arguments := range [][]string{{"wallet", "resume"}, {"payment", "send", f.createRequest("2")}} {
		command := newVoltraCommand(f.T, f.addNetworkFlags(append(arguments, "--key", f.key))...)
		command.Stdout = writer
		require.NoError(f, command.Run(), arguments)
	}
	require.NoError(f, writer.Close())
	f.requireShopBalance(300)
}

func checkScannedRequest(f *payerFixture) {
	f.requireOutput(cli.ExitSuccess, `"final"`, "payment", "send", " "+f.createRequest("1")+"\r", "--key", f.key)
	prefix, _, _ := strings.Cut(f.createRequest("2"), "expires_at=")
	f.requireOutput(cli.ExitFailure, "", "payment", "send", prefix+"expires_at=1970-01-01T00:00:00Z", "--key", f.key)
	f.requireShopBalance(100)
}

func checkRepeatedCommand(f *payerFixture) {
	request, path := f.createRequest("1"), f.getPath("payment.json")
	f.requireOutput(cli.ExitSuccess, "", "payment", "sign", request, "--key", f.key, "-o", path)
	f.requireOutput(cli.ExitSuccess, `"final"`, "payment", "send", request, "--key", f.key, "-o", path)
	refusedRequest, refusedPath := f.createRequest("1"), f.getPath("refused.json")
	f.requireOutput(cli.ExitSuccess, "", "payment", "sign", refusedRequest, "--key", f.key, "-o", refusedPath)
	f.requireOutput(cli.ExitRefused, "", "payment", "cancel", refusedPath, "--key", f.getPath("shop.key"))
	for _, code := range []int{cli.ExitRefused, cli.ExitFailure} { // The file could not hold a replacement.
		f.requireOutput(code, "", "payment", "send", refusedRequest, "--key", f.key, "-o", refusedPath)
	}
	f.requireOutput(cli.ExitSuccess, "[]", "wallet", "list", "--key", f.key, "--wallet", f.getPath("mistyped.wallet"))
	f.requireOutput(cli.ExitFailure, "", "payment", "send", f.createRequest("1"), "--key", f.key, "-o", path)
	f.requireOutput(cli.ExitFailure, "", "wallet", "cancel", "--key", f.key, "--wallet", f.getPath("mistyped.wallet"))
	require.NoFileExists(f, f.getPath("mistyped.wallet"))

	signedPath, damagedPath := f.getPath("signed.json"), f.getPath("damaged.json")
	f.requireOutput(cli.ExitSuccess, "", "payment", "sign", "--payee", f.shop, "--amount", "2", "--key", f.key, "-o", signedPath)
	f.requireOutput(cli.ExitSuccess, "", "payment", "submit", signedPath)
	f.requireOutput(cli.ExitSuccess, "", "payment", "send", "--payee", f.shop, "--amount", "2", "--key", f.key)
	f.requireShopBalance(500)

	var damaged payment.Signed
	require.NoError(f, readJSONFile(nil, signedPath, &damaged))
	damaged.Signature[0] ^= 1
	require.NoError(f, writeJSONFile(damagedPath, damaged))
	f.requireOutput(cli.ExitVerificationFailed, "", "receipt", "fetch", damagedPath)
}
