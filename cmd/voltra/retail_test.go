package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/payment"
)

func TestRetailCommands(t *testing.T) {
	t.Parallel()
	network := startDevnet(t, devnet.Options{WalletCount: 16, EditConfig: enableDevnetArchive})
	for walletIndex, test := range []struct {
		name string
		run  func(*payerFixture)
	}{
		{"renewal", checkRenewal},
		{"offline purchases", checkOfflinePurchases},
		{"refund with the key", checkRefundWithKey},
		{"refund service", checkRefundService},
		{"tip", checkTip},
		{"printed code with an open amount", checkReusableRequest},
		{"list of payments", checkPaymentList},
		{"offline fares", checkOfflineFares},
		{"key replacement", checkKeyReplacement},
		{"saved list", checkSavedList},
		{"refund after a key replacement", checkRefundAfterKeyReplacement},
		{"certificate of the refund service", checkRefundServiceCertificate},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(newPayerFixture(t, network, walletIndex)) })
	}
}

// requestPayment returns the URI of a request that is made with the devnet's gateways.
func (f *payerFixture) requestPayment(flags ...string) string {
	var printed struct{ URI string }
	require.NoError(f, json.Unmarshal([]byte(f.requireOutput(cli.ExitSuccess, "", append([]string{"payment", "request"}, flags...)...)), &printed))
	return printed.URI
}

func (f *payerFixture) requireFailure(expectedCode int, expectedText string, arguments ...string) {
	f.Helper()
	result := runVoltra(f.T, f.addNetworkFlags(arguments)...)
	require.Equal(f, expectedCode, result.exitCode, "%+v", result)
	require.Contains(f, result.stderr, expectedText)
}

// KB9
func checkRenewal(f *payerFixture) {
	expiring := f.requestPayment("--payee", f.shop, "--amount", "3.50", "--expires-in", "1s", "--field", "label=Tea & cake", "--field", "table=1")
	renewed := f.requestPayment("--renew", expiring, "--field", "table=2")
	require.Regexp(f, `&label=Tea%20%26%20cake&table=2$`, renewed) // KB2510
	f.requireOutput(cli.ExitSuccess, `"final"`, "payment", "send", renewed, "--key", f.key)
	request, err := payment.ParseRequest(renewed)
	require.NoError(f, err)
	request.ExpiresAt = 1
	f.requireOutput(cli.ExitSuccess, "", "payment", "wait", renewed)
	f.requireFailure(cli.ExitFailure, "the request is paid", "payment", "request", "--renew", request.FormatURI())
	f.requireFailure(cli.ExitFailure, "the request is paid", "payment", "request", "--payee", f.shop, "--amount", "3.50", "--reference", request.Reference.String())
}

// KB10
func checkOfflinePurchases(f *payerFixture) {
	first := f.signPayment("first.json", f.createRequest("80"))
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusBadGateway) }))
	defer proxy.Close()
	offline := []string{"payment", "sign", f.createRequest("3.50"), "--key", f.key, "--gateway", proxy.URL, "-o", f.getPath("second.json")}
	f.requireFailure(cli.ExitRefused, client.CodeSubmissionUnconfirmed, offline...)
	f.requireOutput(cli.ExitSuccess, "", "payment", "submit", first)
	f.requireOutput(cli.ExitSuccess, "", append(offline, "--confirm-submitted")...)
	f.requireOutput(cli.ExitSuccess, "", "payment", "submit", f.getPath("second.json"))
}

// The last row is unfunded.
func checkPaymentList(f *payerFixture) {
	content := "payee;amount;reference;name\n"
	for index := range 50 {
		content += fmt.Sprintf("%s;2,00;%d;A\n", f.shop, index)
	}
	path := f.getPath("list.csv")
	require.NoError(f, os.WriteFile(path, []byte(content+f.shop+";5000;last;B\n"), 0o600))
	send := []string{"payment", "send", "--csv", path, "--key", f.key}
	f.requireFailure(cli.ExitFailure, "--expected-total", send...)
	f.requireFailure(cli.ExitFailure, "the total is 5100.00", append(send, "--expected-total", "51")...)
	f.requireOutput(cli.ExitRefused, `"paid_count": 50`, append(send, "--expected-total", "5100")...)
	f.requireOutput(cli.ExitRefused, `"repeat_count": 50`, append(send, "--expected-total", "5100")...)
	f.requireShopBalance(10000)
}

func checkTip(f *payerFixture) {
	request := f.requestPayment("--payee", f.shop, "--amount", "3.50", "--min-amount", "3.50", "--field", "label=Cafe")
	require.True(f, strings.HasSuffix(request, "&label=Cafe"), request)
	f.requireFailure(cli.ExitUsage, "at least 3.50", "payment", "send", request, "--amount", "3.49", "--key", f.key)
	f.requireOutput(cli.ExitSuccess, `"final"`, "payment", "send", request, "--amount", "4", "--key", f.key)
	f.requireOutput(cli.ExitSuccess, `"repeat": true`, "payment", "send", request, "--key", f.key)
	require.NotContains(f, f.requireOutput(cli.ExitSuccess, `"amount": "400"`, "payment", "wait", request), "unmatched")
	f.requireOutput(cli.ExitSuccess, `"amount": "400"`, "payment", "refund", request, "--id", "1", "--key", f.getPath("shop.key"))
	f.requireShopBalance(0)
}

func checkReusableRequest(f *payerFixture) {
	request := f.requestPayment("--payee", f.shop, "--min-amount", "1", "--reusable")
	f.requireFailure(cli.ExitUsage, "--amount", "payment", "send", request, "--key", f.key)
	f.requireFailure(cli.ExitUsage, "--new-sale", "payment", "wait", request)
	first := f.signPayment("first.json", request, "--amount", "2")
	f.requireFailure(cli.ExitUsage, "--new-sale", "payment", "submit", first, "--request", request)
	f.requireOutput(cli.ExitSuccess, `"final"`, "payment", "submit", first, "--request", request, "--new-sale")
	sale := []string{"--sale-file", f.getPath("sale.json")}
	f.requireOutput(cli.ExitVerificationFailed, `"repeat"`, append([]string{"payment", "submit", first, "--request", request}, sale...)...)
	require.NotContains(f, f.requireOutput(cli.ExitSuccess, `"final"`, "payment", "send", request, "--amount", "2", "--key", f.key), "repeat")
	f.requireOutput(cli.ExitSuccess, `"sequence": "1"`, append([]string{"payment", "wait", request}, sale...)...)
	f.requireShopBalance(400)
}
