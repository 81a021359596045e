package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
)

func checkRefundWithKey(f *payerFixture) {
	request, signedPath, receiptPath := f.requestPayment("--payee", f.shop, "--amount", "3.50"), f.getPath("sale.json"), f.getPath("receipt.json")
	f.requireOutput(cli.ExitSuccess, `"final"`, "payment", "send", request, "--key", f.key, "-o", signedPath)
	f.requireOutput(cli.ExitSuccess, "", "receipt", "fetch", signedPath, "-o", receiptPath)
	refund := func(expectedCode int, expectedText, sale string, flags ...string) {
		f.Helper()
		f.requireOutput(expectedCode, expectedText, append([]string{"payment", "refund", sale, "--key", f.getPath("shop.key")}, flags...)...)
	}
	refund(cli.ExitSuccess, `"attestations"`, request, "--id", "1", "--amount", "1")
	refund(cli.ExitSuccess, `"attestations"`, signedPath, "--id", "2", "--amount", "1")
	refund(cli.ExitSuccess, `"repeat": true`, receiptPath, "--id", "1", "--amount", "1")
	refund(cli.ExitRefused, client.CodeRefundExceedsSale, receiptPath, "--id", "3")
	f.requireShopBalance(150)

	// The list has the two refunds, and then the sale.
	var history client.History
	listPath, rowPath := f.getPath("list.json"), f.getPath("row.json")
	for len(history.Payments) < 3 {
		list := f.requireExit(cli.ExitSuccess, "statement", "list", f.shop, "--json", "--key", f.getPath("shop.key"), "--devnet", filepath.Dir(f.network.GetManifestPath()))
		require.NoError(f, json.Unmarshal([]byte(list), &history))
		require.NoError(f, os.WriteFile(listPath, []byte(list), 0o600))
	}
	row, err := json.Marshal(history.Payments[2])
	require.NoError(f, err)
	require.NoError(f, os.WriteFile(rowPath, row, 0o600))
	f.requireFailure(cli.ExitUsage, "select one with --payment", "payment", "refund", listPath, "--key", f.getPath("shop.key"), "--id", "4")
	// KB2511. The error is that of the decoder for the file's format.
	for path, expectedText := range map[string]string{receiptPath: "is not a valid receipt: ", listPath: "is not a valid statement: ", rowPath: "is not a valid statement: "} {
		content, err := os.ReadFile(path)
		require.NoError(f, err)
		damagedPath := f.getPath("damaged.json")
		require.NoError(f, os.WriteFile(damagedPath, regexp.MustCompile(`("payment_id": ?")`).ReplaceAll(content, []byte("${1}z")), 0o600))
		f.requireFailure(cli.ExitFailure, expectedText, "payment", "refund", damagedPath, "--key", f.getPath("shop.key"), "--id", "4")
	}
	// KB2264. The refund cancels no payment that the shop's key has signed for a later submission.
	keptPath := f.getPath("kept.json")
	f.requireExit(cli.ExitSuccess, f.addNetworkFlags([]string{"payment", "sign", "--payee", f.shop, "--amount", "0.01", "--key", f.getPath("shop.key"), "-o", keptPath})...)
	refund(cli.ExitRefused, "earlier_payment_pending", listPath, "--id", "4", "--amount", "1", "--payment", history.Payments[2].PaymentID.String(), "--keep-signed")
	f.requireOutput(cli.ExitSuccess, `"final"`, "payment", "submit", keptPath)
	refund(cli.ExitSuccess, `"final"`, listPath, "--id", "4", "--amount", "1", "--payment", history.Payments[2].PaymentID.String())
	refund(cli.ExitRefused, client.CodeRefundExceedsSale, rowPath, "--id", "5", "--amount", "0.51")
	f.requireShopBalance(50)
}

// startRefundService returns the process and its URL.
func (f *payerFixture) startRefundService(flags ...string) (*exec.Cmd, string) {
	command := newVoltraCommand(f.T, f.addNetworkFlags(append([]string{"refund-service", "run", "--key", f.getPath("shop.key"), "--tills", f.getPath("tills"), "--listen", "127.0.0.1:0"}, flags...))...)
	output, err := command.StdoutPipe()
	require.NoError(f, err)
	require.NoError(f, command.Start())
	var started struct{ URL string }
	require.NoError(f, json.NewDecoder(output).Decode(&started))
	return command, started.URL
}

// Each of the tills asks for an eighth of the sale, before and after a crash of the service.
func checkRefundService(f *payerFixture) {
	const tillCount = 10
	f.requireOutput(cli.ExitSuccess, `"final"`, "payment", "send", "--payee", f.shop, "--amount", "100", "--key", f.key)
	f.requireOutput(cli.ExitSuccess, `"final"`, "payment", "send", "--payee", f.shop, "--amount", "8", "--key", f.key, "-o", f.getPath("sale.json"))
	getTokenPath := func(index int) string { return f.getPath(fmt.Sprint("token", index)) }
	for index := range tillCount {
		f.requireExit(cli.ExitSuccess, "refund-service", "add-till", fmt.Sprint("till-", index), "--tills", f.getPath("tills"), "--daily-limit", "5", "-o", getTokenPath(index))
	}
	for _, expectedRepeatCount := range []int{0, 8} {
		service, url := f.startRefundService()
		outputs := make([]string, tillCount)
		var group sync.WaitGroup
		for index := range outputs {
			group.Go(func() {
				outputs[index] = runVoltra(f.T, f.addNetworkFlags([]string{
					"payment", "refund", f.getPath("sale.json"), "--id", fmt.Sprint(index), "--amount", "1", "--service", url, "--token", getTokenPath(index),
				})...).stdout
			})
		}
		group.Wait()
		require.NoError(f, service.Process.Kill())
		require.Error(f, service.Wait())
		output := strings.Join(outputs, "")
		require.Equal(f, []int{8, 2, expectedRepeatCount}, []int{
			strings.Count(output, `"status": "final"`), strings.Count(output, client.CodeRefundExceedsSale), strings.Count(output, `"repeat": true`),
		}, output)
	}
	f.requireShopBalance(10000)
}

// KB1528
func checkRefundAfterKeyReplacement(f *payerFixture) {
	salePath, shopKey, recoveryKey, newKey := f.getPath("sale.json"), f.getPath("shop.key"), f.getPath("recovery.key"), f.getPath("new.key")
	f.requireOutput(cli.ExitSuccess, `"final"`, "payment", "send", "--payee", f.shop, "--amount", "100", "--key", f.key)
	f.requireOutput(cli.ExitSuccess, `"final"`, "payment", "send", "--payee", f.shop, "--amount", "10", "--key", f.key, "-o", salePath)
	f.requireOutput(cli.ExitSuccess, `"final"`, "payment", "refund", salePath, "--id", "1", "--amount", "8", "--key", shopKey)
	f.requireOutput(cli.ExitSuccess, "", "account", "set-recovery-key", strings.TrimSpace(f.requireExit(cli.ExitSuccess, "key", "create", recoveryKey)), "--key", shopKey)
	f.requireOutput(cli.ExitSuccess, "", "account", "rotate-key", f.shop, "--key", recoveryKey, "--new-key", newKey)
	refund := []string{"payment", "refund", salePath, "--id", "2", "--key", newKey}
	f.requireOutput(cli.ExitRefused, client.CodeRefundExceedsSale, refund...)
	refund = append(refund, "--wallet", f.getPath("other-file"))
	f.requireFailure(cli.ExitRefused, "--refunded-elsewhere", refund...)
	f.requireOutput(cli.ExitRefused, client.CodeRefundExceedsSale, append(refund, "--refunded-elsewhere", "8")...)
	f.requireOutput(cli.ExitSuccess, `"final"`, append(refund, "--refunded-elsewhere", "8", "--amount", "2")...)
	// KB2261.
	salePath = f.getPath("second-sale.json")
	f.requireOutput(cli.ExitSuccess, `"final"`, "payment", "send", "--payee", f.shop, "--amount", "10", "--key", f.key, "-o", salePath)
	f.requireOutput(cli.ExitSuccess, `"final"`, "payment", "refund", salePath, "--id", "3", "--key", newKey, "--wallet", f.getPath("other-file"), "--refunded-elsewhere", "0.00")
}
