package main

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/reads"
	"voltra.dev/voltra/payment"
)

// tillFixture is a till with a printed code, and a gateway that can drop all submissions.
type tillFixture struct {
	*networkFixture
	directory, gatewayURL string
	fields                payment.Payment
	dropsSubmissions      atomic.Bool
}

// startTillFixture delays the start of each sale by startDelay.
func startTillFixture(t *testing.T, startDelay time.Duration) *tillFixture {
	f := &tillFixture{networkFixture: startNetworkFixture(t, devnet.Options{WalletCount: 10}), directory: t.TempDir(), fields: newTestPayment(0, 1, 350)}
	target, err := url.Parse(f.urls[1])
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/payments" && f.dropsSubmissions.Load() {
			writer.WriteHeader(http.StatusBadGateway)
			return
		} else if request.URL.Path == "/v1/outcomes" {
			time.Sleep(startDelay)
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	f.gatewayURL, f.fields.Reference = server.URL, payment.Reference{7}
	require.Zero(t, runVoltra(t, "key", "create", f.getPath("payer.key"), "--test-wallet", "0").exitCode)
	return f
}

func (f *tillFixture) getPath(name string) string { return filepath.Join(f.directory, name) }

// signNextPayment writes the next payment of the printed code to payment.json.
func (f *tillFixture) signNextPayment(sequence uint64) {
	f.fields.Sequence = sequence
	body, _ := f.signPayment(0, f.fields)
	require.NoError(f.t, os.WriteFile(f.getPath("payment.json"), body, 0o600))
}

func (f *tillFixture) runTillCommand(arguments ...string) commandResult {
	flags := []string{"--genesis", f.GetManifest().GenesisPath, "--gateway", f.gatewayURL, "--network-state", f.getPath("network.state")}
	return runVoltra(f.t, slices.Concat([]string{"payment"}, arguments, flags)...)
}

func (f *tillFixture) requireTillExit(expectedCode int, subcommand string, arguments ...string) commandResult {
	f.t.Helper()
	request := payment.Request{Payee: f.fields.Payee, Amount: f.fields.Amount, Reference: f.fields.Reference, IsReusable: true}
	result := f.runTillCommand(append([]string{subcommand, f.getPath("payment.json"), "--request", request.FormatURI(), "--timeout", "1m"}, arguments...)...)
	require.Equal(f.t, expectedCode, result.exitCode, "%+v", result)
	return result
}

// loseOutcome lets a submission end as unknown, and then makes its payment final.
func (f *tillFixture) loseOutcome(sequence uint64, arguments ...string) {
	f.signNextPayment(sequence)
	f.dropsSubmissions.Store(true)
	f.requireTillExit(cli.ExitUnknown, "submit", append(arguments, "--timeout", "1s")...)
	f.dropsSubmissions.Store(false)
	f.finalizePayment(1, 0, f.fields)
}

// KB1505. The start takes longer than the timeout of 1 s, and the submission follows all the same.
func TestRepeatedSubmissionResumesItsNewSaleUntilTheOutcomeIsReported(t *testing.T) {
	t.Parallel()
	f := startTillFixture(t, time.Second)
	f.loseOutcome(0, "--new-sale")
	require.NotContains(t, f.requireTillExit(cli.ExitSuccess, "submit", "--new-sale").stdout, "repeat")
	require.Contains(t, f.requireTillExit(cli.ExitVerificationFailed, "submit", "--new-sale").stderr, "before this sale began")

	f.loseOutcome(1, "--new-sale")
	f.requireTillExit(cli.ExitSuccess, "cancel", "--key", f.getPath("payer.key"))
	stored, err := filepath.Glob(f.getPath("*.sale"))
	require.NoError(t, err)
	require.Empty(t, stored)
}

// KB1505. The payment of an unknown submission pays one sale, whichever command reports it.
func TestStoredStartAcceptsNoPaymentThatAnotherCommandHasReported(t *testing.T) {
	t.Parallel()
	f := startTillFixture(t, 0)
	request := payment.Request{Payee: f.fields.Payee, Amount: f.fields.Amount, Reference: f.fields.Reference, IsReusable: true}
	for sequence, name := range []string{"wait", "lookup", "lookup in the sale", "batch"} {
		saleFile := f.getPath(name + ".json")
		wait := []string{"wait", request.FormatURI(), "--sale-file", saleFile}
		if name == "wait" {
			require.Equal(t, cli.ExitUnknown, f.runTillCommand(append(wait, "--timeout", "1ms")...).exitCode)
		}
		f.loseOutcome(uint64(sequence), "--new-sale")
		_, id := f.signPayment(0, f.fields)
		arguments := map[string][]string{
			"wait": wait, "batch": {"submit-batch", f.getPath("payment.json")},
			"lookup": {"lookup", id.String()}, "lookup in the sale": {"lookup", id.String(), "--request", request.FormatURI()},
		}[name]
		result := f.runTillCommand(append(arguments, "--timeout", "1m")...)
		require.Zero(t, result.exitCode, "%s: %+v", name, result)
		require.Contains(t, f.requireTillExit(cli.ExitVerificationFailed, "submit", "--new-sale").stderr, "before this sale began", name)
	}
}

// KB1779.
func TestWatcherLeavesTheStoredStartOfASubmission(t *testing.T) {
	t.Parallel()
	f := startTillFixture(t, 0)
	request := payment.Request{Payee: f.fields.Payee, Amount: f.fields.Amount, Reference: f.fields.Reference, IsReusable: true}
	watch := []string{"wait", request.FormatURI(), "--sale-file", f.getPath("watcher.json"), "--follow", "--timeout"}
	f.runTillCommand(append(watch, "1ms")...)
	f.loseOutcome(0, "--new-sale")
	require.Eventually(t, func() bool { return strings.Contains(f.runTillCommand(append(watch, "2s")...).stdout, "final") }, time.Minute, time.Millisecond)
	require.Contains(t, f.requireTillExit(cli.ExitSuccess, "submit", "--new-sale", "--json").stdout, `"repeat": true`)
	require.Contains(t, f.requireTillExit(cli.ExitVerificationFailed, "submit", "--new-sale").stderr, "before this sale began")
}

// KB1504.
func TestCancellationReportsOnlyAPaymentOfItsSaleAsPaid(t *testing.T) {
	t.Parallel()
	f := startTillFixture(t, 0)
	key, firstSale, secondSale := f.getPath("payer.key"), f.getPath("first.json"), f.getPath("second.json")
	f.loseOutcome(0, "--sale-file", firstSale)
	f.loseOutcome(0, "--sale-file", secondSale)
	result := f.requireTillExit(cli.ExitVerificationFailed, "cancel", "--key", key)
	require.Contains(t, result.stderr, "pass the --sale-file")
	require.Empty(t, result.stdout)
	require.Contains(t, f.requireTillExit(cli.ExitVerificationFailed, "cancel", "--key", key, "--sale-file", secondSale).stderr, "before this sale began")
	f.requireTillExit(cli.ExitSuccess, "cancel", "--key", key, "--sale-file", firstSale)
	f.requireTillExit(cli.ExitFailure, "cancel", "--key", key, "--sale-file", f.getPath("missing.json"))

	f.signNextPayment(1)
	f.requireTillExit(cli.ExitRefused, "cancel", "--key", key)
}

// KB2015
func TestSaleEndsAlthoughAWatcherHasRenamedItsFile(t *testing.T) {
	t.Parallel()
	path, command := filepath.Join(t.TempDir(), "payment.sale"), &cobra.Command{}
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	submitter, watcher := openSale{path: path, isStored: true}, openSale{path: path, isStored: true}
	watcher.markWatched(command)
	submitter.removeFile(command)
	require.NoFileExists(t, path+watchedSuffix)
}

// KB2301. The signatures of one request differ in their nonces, and only one of them moves money.
func TestPaidRequestEndsTheOpenSalesOfItsOtherSignatures(t *testing.T) {
	t.Parallel()
	f := startTillFixture(t, 0)
	f.fields.Kind, f.fields.LastEpoch = payment.KindTransfer, 256
	submitSignature := func(nonce uint16, expectedCode int, arguments ...string) commandResult {
		f.fields.Nonce = nonce
		f.signNextPayment(0)
		return f.requireTillExit(expectedCode, "submit", append(arguments, "--new-sale")...)
	}
	f.dropsSubmissions.Store(true)
	submitSignature(1, cli.ExitUnknown, "--timeout", "1s")
	f.dropsSubmissions.Store(false)
	submitSignature(2, cli.ExitSuccess)
	require.Contains(t, submitSignature(1, cli.ExitVerificationFailed).stderr, "before this sale began")
}

// KB2301. A lookup has only the ID of the paying signature, so it ends no other one's sale.
func TestDuplicateInAResumedSaleHasTheMarkOfARepeat(t *testing.T) {
	t.Parallel()
	f := startTillFixture(t, 0)
	f.fields.Kind, f.fields.LastEpoch = payment.KindTransfer, 256
	f.signNextPayment(0)
	f.dropsSubmissions.Store(true)
	f.requireTillExit(cli.ExitUnknown, "submit", "--new-sale", "--timeout", "1s")
	f.dropsSubmissions.Store(false)
	f.fields.Nonce++
	f.finalizePayment(1, 0, f.fields)
	require.Contains(t, f.requireTillExit(cli.ExitSuccess, "submit", "--new-sale", "--json").stdout, `"repeat": true`)
}

// KB2307
func TestStatementRowIsSelectedByItsPrefixedID(t *testing.T) {
	rows := []client.HistoryEntry{{PaymentID: payment.ID{1}, Amount: 1}, {PaymentID: payment.ID{2}, Amount: 2}}
	fields, err := selectStatementRow(rows, "0x"+rows[1].PaymentID.String())
	require.NoError(t, err)
	require.EqualValues(t, 2, fields.Amount)
}

// refundLostSale refunds a sale whose submission had no outcome, on the device that has the network state at statePath.
func (f *tillFixture) refundLostSale(statePath string) {
	f.loseOutcome(0, "--new-sale")
	require.Zero(f.t, runVoltra(f.t, "key", "create", f.getPath("shop.key"), "--test-wallet", "1").exitCode)
	result := runVoltra(f.t, "payment", "refund", f.getPath("payment.json"), "--id", "1", "--key", f.getPath("shop.key"), "--timeout", "1m",
		"--genesis", f.GetManifest().GenesisPath, "--gateway", f.gatewayURL, "--network-state", statePath)
	require.Zero(f.t, result.exitCode, "%+v", result)
}

// KB2304
func TestRefundEndsTheOpenSaleOfItsPayment(t *testing.T) {
	t.Parallel()
	f := startTillFixture(t, 0)
	f.refundLostSale(f.getPath("network.state"))
	require.Contains(t, f.requireTillExit(cli.ExitVerificationFailed, "submit", "--new-sale").stderr, "before this sale began")
}

// KB2304
func TestSaleThatIsResumedLateHasTheMarkOfARepeat(t *testing.T) {
	t.Parallel()
	f := startTillFixture(t, 0)
	resumeLate := func() string {
		stored, err := filepath.Glob(f.getPath("*.sale"))
		require.NoError(t, err)
		require.NoError(t, os.Chtimes(stored[0], time.Time{}, time.Now().Add(-time.Hour)))
		return f.requireTillExit(cli.ExitSuccess, "submit", "--new-sale", "--json").stdout
	}
	f.loseOutcome(0, "--new-sale")
	require.Contains(t, resumeLate(), `"repeat": true`)

	f.signNextPayment(1)
	f.dropsSubmissions.Store(true)
	f.requireTillExit(cli.ExitUnknown, "submit", "--new-sale", "--timeout", "1s")
	f.dropsSubmissions.Store(false)
	require.NotContains(t, resumeLate(), "repeat", "the late submission has moved the money")
}

func TestSaleThatAnotherDeviceHasRefundedIsNotPaid(t *testing.T) {
	t.Setenv(runMainVariable, "")
	if knownbug.ExpectFailure(t, "KB2304", "the refunded payment pays the sale") {
		return
	}
	t.Setenv(runMainVariable, "1")
	f := startTillFixture(t, 0)
	f.refundLostSale(filepath.Join(t.TempDir(), "network.state"))
	require.Contains(t, f.requireTillExit(cli.ExitSuccess, "submit", "--new-sale", "--json").stdout, `"repeat": true`, "the refunded payment pays the sale")
}

// KB2307. A statement has the prefix 0x, and an unmatched payment is the usual reason for a refund.
func TestRefundSelectsAnUnmatchedPaymentByTheIDOfAStatement(t *testing.T) {
	t.Parallel()
	f := startTillFixture(t, 0)
	_, id, _ := f.finalizePayment(1, 0, f.fields)
	require.Zero(t, runVoltra(t, "key", "create", f.getPath("shop.key"), "--test-wallet", "1").exitCode)
	request := payment.Request{Payee: f.fields.Payee, Amount: 2 * f.fields.Amount, Reference: f.fields.Reference}
	for _, arguments := range [][]string{
		{"lookup", "0x" + id.String()},
		{"refund", request.FormatURI(), "--payment", "0x" + id.String(), "--id", "1", "--key", f.getPath("shop.key")},
	} {
		result := f.runTillCommand(append(arguments, "--timeout", "1m")...)
		require.Zero(t, result.exitCode, "%+v", result)
	}
	time.Sleep(reads.MaxReadAge)
	f.expectAccount(1, 0, genesis.TestWalletBalance, 1)
}
