package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/payment"
)

// payerFixture is a funded key and a new shop on a running devnet.
type payerFixture struct {
	*testing.T
	network        *devnet.Devnet
	directory      string
	key, shop, url string
	walletIndex    int // of key
}

func newPayerFixture(t *testing.T, network *devnet.Devnet, walletIndex int) *payerFixture {
	t.Parallel()
	return newSerialPayerFixture(t, network, walletIndex)
}

// newSerialPayerFixture is for a test that sets an environment variable, and so cannot be parallel.
func newSerialPayerFixture(t *testing.T, network *devnet.Devnet, walletIndex int) *payerFixture {
	f := &payerFixture{T: t, network: network, directory: t.TempDir(), url: network.GetAPIURLs()[0], walletIndex: walletIndex}
	f.key = f.getPath("payer.key")
	f.requireExit(cli.ExitSuccess, "key", "create", f.key, "--test-wallet", strconv.Itoa(walletIndex))
	f.shop = strings.TrimSpace(f.requireExit(cli.ExitSuccess, "key", "create", f.getPath("shop.key")))
	return f
}

func (f *payerFixture) getPath(name string) string { return filepath.Join(f.directory, name) }

func (f *payerFixture) requireExit(expectedCode int, arguments ...string) string {
	f.Helper()
	result := runVoltra(f.T, arguments...)
	if result.exitCode != expectedCode {
		f.Fatalf("%v: result is %+v, expected exit code %d", arguments, result, expectedCode)
	}
	return result.stdout
}

// addNetworkFlags selects the devnet, and a long timeout unless arguments has its own.
func (f *payerFixture) addNetworkFlags(arguments []string) []string {
	return append([]string{arguments[0], arguments[1], "--json", "--timeout", "60s", "--devnet", filepath.Dir(f.network.GetManifestPath())}, arguments[2:]...)
}

func (f *payerFixture) requireOutput(expectedCode int, expectedText string, arguments ...string) string {
	f.Helper()
	output := f.requireExit(expectedCode, f.addNetworkFlags(arguments)...)
	if !strings.Contains(output, expectedText) {
		f.Fatalf("%v: output is %s, expected it to contain %s", arguments, output, expectedText)
	}
	return output
}

func (f *payerFixture) requireShopBalance(expected uint64) {
	f.Helper()
	startTime := time.Now()
	waitUntil(f.T, fmt.Sprintf("the shop's balance is %d", expected), func() bool {
		result := runVoltra(f.T, f.addNetworkFlags([]string{"account", "balance", f.shop})...)
		isBusy := strings.Contains(result.stderr, "HTTP 503")
		if result.exitCode != cli.ExitSuccess && (result.exitCode != cli.ExitFailure || !isBusy || time.Since(startTime) > maxRejectionTime) {
			f.Fatalf("account balance: result is %+v, expected exit code 0", result)
		}
		return result.exitCode == cli.ExitSuccess && strings.Contains(result.stdout, fmt.Sprintf(`"balance": "%d"`, expected))
	})
}

func (f *payerFixture) createRequest(amount string) string {
	return strings.TrimSpace(f.requireExit(cli.ExitSuccess, "payment", "request", "--payee", f.shop, "--amount", amount))
}

// retryingTransport repeats a query after status 503, which a busy machine causes. A new wallet with one gateway would fail on it.
type retryingTransport struct{}

func (retryingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	for deadline := time.Now().Add(maxRejectionTime); ; time.Sleep(20 * time.Millisecond) {
		response, err := http.DefaultTransport.RoundTrip(request)
		if err != nil || request.Method != http.MethodGet || response.StatusCode != http.StatusServiceUnavailable || time.Now().After(deadline) {
			return response, err
		}
		_ = response.Body.Close()
	}
}

// startGateway forwards queries to a validator, and gives submissions to handle.
func (f *payerFixture) startGateway(handle func(http.ResponseWriter, *http.Request, http.Handler)) string {
	target, err := url.Parse(f.url)
	if err != nil {
		f.Fatal(err)
	}
	validator := httputil.NewSingleHostReverseProxy(target)
	validator.Transport = retryingTransport{}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			handle(writer, request, validator)
		} else {
			validator.ServeHTTP(writer, request)
		}
	}))
	f.Cleanup(server.Close)
	return server.URL
}

func TestPaymentCommands(t *testing.T) {
	t.Parallel()
	network := startDevnet(t, devnet.Options{WalletCount: 16})
	for walletIndex, test := range []struct {
		name string
		run  func(*payerFixture)
	}{
		{"request to receipt", checkRequestToReceipt},
		{"wait for a request", checkWait},
		{"decline and conflict", checkDeclineAndConflict},
		{"decline, top-up and next purchase", checkDeclineIsIrrevocable},
		{"cancellation", checkCancellation},
		{"series for shops", checkSeries},
		{"expiry", checkExpiry},
		{"killed payer", checkKilledPayer},
		{"forging gateway", checkForgingGateway},
		{"wrong genesis", checkWrongGenesis},
		{"invalid input", checkInvalidInput},
		{"concurrent wallet", checkConcurrentWallet},
		{"two devices", checkTwoDevices},
		{"shuffled batch", checkShuffledBatch},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(newPayerFixture(t, network, walletIndex)) })
	}
}

func checkRequestToReceipt(f *payerFixture) {
	request, signedPath, receiptPath := f.createRequest("3.50"), f.getPath("payment.json"), f.getPath("receipt.json")
	var result client.Result
	if err := json.Unmarshal([]byte(f.requireOutput(cli.ExitSuccess, `"verified": true`, "payment", "send", request, "--key", f.key, "-o", signedPath)), &result); err != nil {
		f.Fatal(err)
	}
	f.requireOutput(cli.ExitSuccess, result.PaymentID.String(), "payment", "send", request, "--key", f.key)
	f.requireOutput(cli.ExitSuccess, `"final"`, "payment", "submit", signedPath, "--request", request)
	f.requireOutput(cli.ExitVerificationFailed, "", "payment", "submit", signedPath, "--request", f.createRequest("3.50"))
	f.requireOutput(cli.ExitSuccess, `"evidence": "receipt"`, "payment", "lookup", result.PaymentID.String())
	f.requireOutput(cli.ExitUnknown, `"unknown"`, "payment", "lookup", payment.ID{}.String())
	f.requireOutput(cli.ExitSuccess, "", "receipt", "fetch", signedPath, "-o", receiptPath)
	genesisPath := f.network.GetManifest().GenesisPath
	f.requireExit(cli.ExitSuccess, "receipt", "verify", receiptPath, "--genesis", genesisPath, "--request", request)
	f.requireExit(cli.ExitVerificationFailed, "receipt", "verify", receiptPath, "--genesis", genesisPath, "--request", f.createRequest("3.50"))
	f.requireShopBalance(350)
}

func checkDeclineAndConflict(f *payerFixture) {
	f.requireOutput(cli.ExitRefused, "insufficient_funds", "payment", "send", f.createRequest("5000"), "--key", f.key)
	f.requireOutput(cli.ExitRefused, client.CodeConfirmationRequired, "payment", "send", f.createRequest("7"), "--key", f.key, "--wallet", f.getPath("other.wallet"))
	f.requireOutput(cli.ExitSuccess, "", "payment", "sign", f.createRequest("7"), "--confirm-unpaid", "--key", f.key, "--wallet", f.getPath("other.wallet"), "-o", f.getPath("rival.json"))
	f.requireOutput(cli.ExitSuccess, `"sequence": "1"`, "payment", "send", f.createRequest("1"), "--key", f.key)
	f.requireOutput(cli.ExitRefused, `"conflict"`, "payment", "submit", f.getPath("rival.json"))
	f.requireShopBalance(100)
}

func checkTwoDevices(f *payerFixture) {
	createRangedRequest := func() string {
		return strings.TrimSpace(f.requireExit(cli.ExitSuccess,
			"payment", "request", "--payee", f.shop, "--amount", "1", "--timeout", "60s", "--devnet", filepath.Dir(f.network.GetManifestPath())))
	}
	request, otherWallet := createRangedRequest(), "--wallet="+f.getPath("other.wallet")
	f.requireOutput(cli.ExitSuccess, `"last_epoch"`, "payment", "send", request, "--key", f.key, "-o", f.getPath("first.json"))
	f.requireOutput(cli.ExitSuccess, `"paid_at"`, "payment", "send", request, "--key", f.key)
	f.requireOutput(cli.ExitSuccess, `"duplicate"`, "payment", "send", request, "--key", f.key, otherWallet, "-o", f.getPath("second.json"))
	f.requireOutput(cli.ExitSuccess, `"final"`, "payment", "send", createRangedRequest(), "--key", f.key, otherWallet)

	offline := "--gateway=" + f.startGateway(func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		writer.WriteHeader(http.StatusBadGateway)
	})
	abandoned := f.signPayment("abandoned.json", createRangedRequest(), offline)
	f.requireOutput(cli.ExitSuccess, `"final"`, "payment", "submit", f.signPayment("offline.json", createRangedRequest(), offline))
	f.requireOutput(cli.ExitRefused, `"refused"`, "payment", "submit", abandoned)
	f.requireOutput(cli.ExitSuccess, "", "receipt", "fetch", f.getPath("first.json"), "--request", request)
	f.requireExit(cli.ExitSuccess, "receipt", "fetch", f.getPath("second.json"), "-o", f.getPath("receipt.json"), "--devnet", filepath.Dir(f.network.GetManifestPath()))
	f.requireExit(cli.ExitSuccess, "receipt", "verify", f.getPath("receipt.json"), "--request", request, "--devnet", filepath.Dir(f.network.GetManifestPath()))
	f.requireOutput(cli.ExitSuccess, `"repeat": true`, "payment", "submit", f.getPath("first.json"))
	f.requireShopBalance(300)
}

// signPayment returns the path of a new signed payment.
func (f *payerFixture) signPayment(name, request string, flags ...string) string {
	f.requireOutput(cli.ExitSuccess, "", append([]string{"payment", "sign", request, "--key", f.key, "-o", f.getPath(name)}, flags...)...)
	return f.getPath(name)
}

func checkDeclineIsIrrevocable(f *payerFixture) {
	declined := f.signPayment("declined.json", f.createRequest("1200"))
	result := runVoltra(f.T, f.addNetworkFlags([]string{"payment", "submit", declined})...)
	if result.exitCode != cli.ExitRefused || !strings.Contains(result.stdout, `"verified": true`) || !strings.Contains(result.stderr, `"provisional":"insufficient_funds"`) {
		f.Fatalf("result is %+v, expected a provisional decline and a verified refusal", result)
	}
	funder, payer := f.getPath("funder.key"), strings.TrimSpace(f.requireExit(cli.ExitSuccess, "key", "show", f.key))
	f.requireExit(cli.ExitSuccess, "key", "create", funder, "--test-wallet", "14")
	f.requireOutput(cli.ExitSuccess, "", "payment", "send", "--key", funder, "--payee", payer, "--amount", "500")
	f.requireOutput(cli.ExitSuccess, "", "payment", "send", f.createRequest("3.50"), "--key", f.key)
	f.requireOutput(cli.ExitRefused, `"refused"`, "payment", "submit", declined)
	f.requireShopBalance(350)

	f.requireExit(cli.ExitSuccess, "key", "create", f.getPath("empty.key"))
	f.requireOutput(cli.ExitRefused, `"declined"`, "payment", "send", f.createRequest("1"), "--key", f.getPath("empty.key"))
}

func checkCancellation(f *payerFixture) {
	secret, shopKey := f.getPath("secret"), f.getPath("shop.key")
	request := strings.TrimSpace(f.requireExit(cli.ExitSuccess, "payment", "request", "--payee", f.shop, "--amount", "1", "--secret", secret))
	bySecret := f.signPayment("secret.json", request)
	f.requireOutput(cli.ExitRefused, `"verified": true`, "payment", "cancel", bySecret, "--secret", secret)
	byPayee := f.signPayment("payee.json", f.createRequest("2"))
	f.requireOutput(cli.ExitFailure, "", "payment", "cancel", byPayee, "--secret", secret)
	f.requireOutput(cli.ExitRefused, `"verified": true`, "payment", "cancel", byPayee, "--key", shopKey)
	byPayer := f.signPayment("payer.json", f.createRequest("4"))
	f.requireOutput(cli.ExitRefused, `"verified": true`, "wallet", "cancel", "--key", f.key)
	byNextPurchase, final := f.signPayment("abandoned.json", f.createRequest("8")), f.getPath("final.json")
	f.requireOutput(cli.ExitSuccess, "", "payment", "send", f.createRequest("16"), "--key", f.key, "-o", final)
	f.requireOutput(cli.ExitSuccess, `"final"`, "payment", "cancel", final, "--key", shopKey)
	for _, path := range []string{bySecret, byPayee, byPayer, byNextPurchase} {
		f.requireOutput(cli.ExitRefused, `"refused"`, "payment", "submit", path)
	}
	f.requireShopBalance(1600)
}

func checkSeries(f *payerFixture) {
	var paths []string
	for index := range 3 {
		paths = append(paths, f.signPayment(strconv.Itoa(index), f.createRequest("1"), "--keep-signed"))
	}
	f.requireOutput(cli.ExitRefused, "earlier_payment_pending", "payment", "send", f.createRequest("8"), "--key", f.key, "--keep-signed")
	expectFailure(f.T, runVoltra(f.T, "payment", "submit", paths[1], "--timeout", "2s", "--genesis", f.network.GetManifest().GenesisPath, "--gateway", f.url), cli.ExitUnknown, "provisional (earlier_payment_pending)")
	for _, path := range paths {
		f.requireOutput(cli.ExitSuccess, `"final"`, "payment", "submit", path)
	}
	f.requireShopBalance(300)
}

func checkExpiry(f *payerFixture) {
	path := f.getPath("payment.json")
	waitUntil(f.T, "the payment is signed before it expires", func() bool {
		result := runVoltra(f.T, f.addNetworkFlags([]string{"payment", "sign", "--payee", f.shop, "--amount", "5000", "--expires-in", "1s", "--key", f.key, "-o", path})...)
		if result.exitCode != cli.ExitSuccess {
			expectFailure(f.T, result, cli.ExitFailure, "the request expired")
		}
		return result.exitCode == cli.ExitSuccess
	})
	var signed payment.Signed
	if err := readJSONFile(nil, path, &signed); err != nil {
		f.Fatal(err)
	}
	waitUntil(f.T, "the payment has expired", func() bool { return uint64(time.Now().Unix()) > signed.ExpiresAt })
	f.requireOutput(cli.ExitRefused, `"reason": "expired"`, "wallet", "resume", "--key", f.key)
	f.requireOutput(cli.ExitSuccess, `"sequence": "0"`, "payment", "send", f.createRequest("1"), "--key", f.key)
}

func checkKilledPayer(f *payerFixture) {
	forwarded := make(chan struct{}, 16)
	gateway := f.startGateway(func(_ http.ResponseWriter, request *http.Request, validator http.Handler) {
		validator.ServeHTTP(httptest.NewRecorder(), request)
		forwarded <- struct{}{}
		<-request.Context().Done()
	})
	send := []string{"payment", "send", "--payee", f.shop, "--amount", "2", "--key", f.key}
	payer := newVoltraCommand(f.T, append(f.addNetworkFlags(send), "--gateway", gateway)...)
	payer.Stderr = f.Output()
	if err := payer.Start(); err != nil {
		f.Fatal(err)
	}
	waitUntil(f.T, "the gateway has forwarded the payment", func() bool { return len(forwarded) > 0 })
	f.requireOutput(cli.ExitFailure, "", "wallet", "list", "--key", f.key) // The wallet is locked.
	if err := payer.Process.Kill(); err != nil || payer.Wait() == nil {
		f.Fatalf("the payer was not killed: %v", err)
	}
	f.requireOutput(cli.ExitUnknown, "", send...)
	f.requireOutput(cli.ExitSuccess, `"final"`, "wallet", "resume", "--key", f.key)
	f.requireOutput(cli.ExitSuccess, `"sequence": "1"`, send...)
	f.requireShopBalance(400)
}

func checkForgingGateway(f *payerFixture) {
	forger := f.startGateway(func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		var signed payment.Signed
		if json.NewDecoder(request.Body).Decode(&signed) == nil {
			_ = json.NewEncoder(writer).Encode(payment.Response{PaymentID: signed.ComputeID(f.network.Genesis.NetworkID), Status: payment.StatusFinal, Epoch: 1})
		}
	})
	withoutAttestors := f.startGateway(func(writer http.ResponseWriter, request *http.Request, validator http.Handler) {
		request.URL.RawQuery = "wait_ms=1000"
		validator.ServeHTTP(writer, request)
	})
	path := f.getPath("payment.json")
	f.requireOutput(cli.ExitSuccess, "", "payment", "sign", f.createRequest("1"), "--key", f.key, "-o", path)
	f.requireOutput(cli.ExitVerificationFailed, `"unknown"`, "payment", "submit", path, "--gateway", forger, "--timeout", "3s")
	f.requireOutput(cli.ExitSuccess, `"evidence": "receipt"`, "payment", "submit", path, "--gateway", withoutAttestors)
	f.requireOutput(cli.ExitSuccess, `"verified": true`, "payment", "submit", path, "--gateway", forger, "--gateway", f.url)
}

func checkWrongGenesis(f *payerFixture) {
	genesisPath := f.getPath("genesis.json")
	saveTestGenesis(f.T, genesisPath, 1, initializeNode(f.T).Descriptor)
	result := runVoltra(f.T, "payment", "send", f.createRequest("1"), "--key", f.key, "--genesis", genesisPath, "--gateway", f.url)
	expectFailure(f.T, result, cli.ExitFailure, "serves another network")
	expectFailure(f.T, runVoltra(f.T, "account", "balance", f.shop, "--genesis", genesisPath, "--gateway", f.url), cli.ExitFailure, "serves another network")
}

func checkInvalidInput(f *payerFixture) {
	f.requireExit(cli.ExitFailure, "key", "create", f.key)
	f.requireExit(cli.ExitFailure, "payment", "request", "--payee", f.shop, "--amount", "1", "--png", f.key)
	f.requireOutput(cli.ExitFailure, "", "payment", "send", f.createRequest("1"), "--key", f.key, "-o", f.key)
	f.requireOutput(cli.ExitFailure, "", "payment", "submit", f.key)
	f.requireOutput(cli.ExitUsage, "", "payment", "send", "--key", f.key, "--payee", f.shop, "--amount", "3,50")
	f.requireOutput(cli.ExitUsage, "", "payment", "send", "--key", f.key, "--payee", f.shop[:61], "--amount", "1")
	f.requireOutput(cli.ExitUsage, "", "account", "balance", f.shop, "--gateway", "127.0.0.1")
	if err := os.Chmod(f.key, 0o644); err != nil {
		f.Fatal(err)
	}
	f.requireOutput(cli.ExitFailure, "", "payment", "send", f.createRequest("1"), "--key", f.key)
	f.requireShopBalance(0)
}

func checkConcurrentWallet(f *payerFixture) {
	const paymentCount = 300
	network, err := client.LoadNetwork(f.network.GetManifest().GenesisPath)
	if err != nil {
		f.Fatal(err)
	}
	sdk, err := client.New(client.Config{Network: network, Gateways: f.network.GetAPIURLs(), Timeout: testTimeout})
	if err != nil {
		f.Fatal(err)
	}
	defer sdk.Close()
	wallet, err := client.OpenWallet(client.WalletConfig{Client: sdk, Key: deriveWalletKey(f.walletIndex), Path: f.getPath("wallet")})
	if err != nil {
		f.Fatal(err)
	}
	shop, _ := payment.ParseAddress(f.shop)
	var group sync.WaitGroup
	for range paymentCount {
		group.Go(func() {
			if _, _, err := wallet.Send(f.Context(), payment.Request{Payee: shop, Amount: 2}); err != nil {
				f.Error(err)
			}
		})
	}
	group.Wait()
	if err := wallet.Close(); err != nil {
		f.Error(err)
	}
	f.requireShopBalance(2 * paymentCount)
}
