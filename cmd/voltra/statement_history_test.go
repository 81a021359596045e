package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/payment"
)

// backOfficeShop has no account until its first credit.
const backOfficeShop = 1000

// backOffice is a shop that reads its history by a grant. Validator 0 is the archive.
type backOffice struct {
	*networkFixture
	directory string
	address   payment.Address
}

func startBackOffice(t *testing.T) *backOffice {
	t.Parallel()
	b := &backOffice{startArchiveFixture(t), t.TempDir(), deriveWalletKey(backOfficeShop).GetAddress()}
	require.NoError(t, os.WriteFile(b.getPath("key"), fmt.Appendf(nil, "voltra-key-1:%x\n", genesis.DeriveTestWalletSeed(backOfficeShop)), 0o600))
	b.runCommand(0, "statement", "grant", b.address.String(), "--key", b.getPath("key"), "--output", b.getPath("grant"))
	return b
}

func (b *backOffice) getPath(name string) string { return filepath.Join(b.directory, name) }

func (b *backOffice) runCommand(expectedCode int, arguments ...string) commandResult {
	b.t.Helper()
	result := runVoltra(b.t, append(arguments, "--genesis", b.GetManifest().GenesisPath)...)
	require.Equal(b.t, expectedCode, result.exitCode, "%v: %+v", arguments, result)
	return result
}

func (b *backOffice) listReadArguments(verb string, arguments ...string) []string {
	return append([]string{"statement", verb, b.address.String(), "--grant", b.getPath("grant"), "--gateway", b.urls[1], "--gateway", b.urls[0]}, arguments...)
}

func listAmounts(history *client.History) (amounts []uint64) {
	for _, entry := range history.Payments {
		amounts = append(amounts, entry.Amount)
	}
	return amounts
}

func TestFollowPrintsEachPaymentOnceAcrossAnOutage(t *testing.T) {
	b := startBackOffice(t)
	follower := newVoltraCommand(t, b.listReadArguments("follow", "--from", "1", "--json", "--genesis", b.GetManifest().GenesisPath)...)
	stdout, err := follower.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, follower.Start())
	decoder, history := json.NewDecoder(stdout), client.History{}
	expectAmounts := func(expected ...uint64) {
		var amounts []uint64
		for len(amounts) < len(expected) {
			previousNumber := history.Closing.Checkpoint
			require.NoError(t, decoder.Decode(&history))
			require.Equal(t, previousNumber, history.Opening.Checkpoint)
			amounts = append(amounts, listAmounts(&history)...)
		}
		require.Equal(t, expected, amounts)
	}
	b.finalizePayment(1, 0, newTestPayment(0, backOfficeShop, 350))
	expectAmounts(350)
	b.KillValidators(0)
	b.finalizePayment(1, 1, newTestPayment(0, backOfficeShop, 200))
	b.finalizePayment(1, backOfficeShop, newTestPayment(0, 2, 500))
	require.NoError(t, b.StartValidators(0))
	expectAmounts(200, 500)
	require.EqualValues(t, 50, history.Closing.Balance)
	require.NoError(t, follower.Process.Signal(os.Interrupt))
	require.NoError(t, follower.Wait())

	// KB1790
	history.Closing.SnapshotRoot[0]++
	resumed := runVoltra(t, b.listReadArguments("follow", "--from", fmt.Sprint(history.Closing.Checkpoint+1),
		"--snapshot-root", history.Closing.SnapshotRoot.String(), "--genesis", b.GetManifest().GenesisPath)...)
	require.NotZero(t, resumed.exitCode)
	require.Contains(t, resumed.stderr, client.ErrHistoryReplaced.Error())
}

func TestAuditorVerifiesAStatementOffline(t *testing.T) {
	b := startBackOffice(t)
	var lastID payment.ID
	for index := range uint64(3) {
		sale := newTestPayment(index, backOfficeShop, 100+index)
		sale.Reference = payment.Reference{15: byte(1 + index)}
		_, id, epoch := b.finalizePayment(1, 0, sale)
		lastID = id
		b.waitUntilArchived(epoch)
	}
	var newest, earlier client.History
	require.NoError(t, json.Unmarshal([]byte(b.runCommand(0, b.listReadArguments("list", "--count", "2", "--json")...).stdout), &newest))
	require.NoError(t, json.Unmarshal([]byte(b.runCommand(0, b.listReadArguments("list", "--to", fmt.Sprint(newest.Opening.Checkpoint), "--json")...).stdout), &earlier))
	require.Equal(t, [][]uint64{{102, 101}, {100}}, [][]uint64{listAmounts(&newest), listAmounts(&earlier)})
	require.Zero(t, earlier.Opening.Checkpoint)

	sale := []string{"--payee", b.address.String(), "--amount", "1.02", "--reference", payment.Reference{15: 3}.String()}
	b.runCommand(0, "receipt", "fetch", "0x"+lastID.String(), "--gateway", b.urls[0], "--output", b.getPath("id.json"))
	b.runCommand(0, append([]string{"receipt", "fetch", lastID.String(), "--gateway", b.urls[0], "--output", b.getPath("sale.json")}, sale...)...)
	b.runCommand(0, b.listReadArguments("export", "--output", b.getPath("csv"), "--proofs", b.getPath("proofs"))...)
	require.Contains(t, b.runCommand(cli.ExitFailure, b.listReadArguments("list", "--to", "1000000")...).stderr, "does not cover")
	require.NoError(t, b.Stop())

	require.Contains(t, b.runCommand(cli.ExitUsage, "payment", "refund", b.getPath("id.json"), "--id", "1", "--key", b.getPath("key")).stderr, "only a payment ID")
	require.Contains(t, b.runCommand(0, "receipt", "verify", b.getPath("id.json")).stdout, lastID.String())
	b.runCommand(cli.ExitVerificationFailed, append([]string{"receipt", "verify", b.getPath("id.json")}, sale...)...)
	b.runCommand(0, append([]string{"receipt", "verify", b.getPath("sale.json")}, sale...)...)
	require.Contains(t, b.runCommand(0, "statement", "verify", b.getPath("proofs"), b.getPath("csv")).stdout, "Verified 3 payments")
	editFile := func(name string, edit func(string) string) string {
		content, err := os.ReadFile(b.getPath(name))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(b.getPath("edited"), []byte(edit(string(content))), 0o600))
		return b.getPath("edited")
	}
	b.runCommand(cli.ExitVerificationFailed, "statement", "verify", b.getPath("proofs"), editFile("csv", func(text string) string { return strings.Replace(text, ",101,", ",111,", 1) }))
	for _, edit := range []func(string) string{
		func(text string) string { return text[:len(text)-1] },
		func(text string) string {
			return strings.Replace(text, string(lastID[:]), strings.Repeat("x", len(lastID)), 1)
		},
	} {
		b.runCommand(cli.ExitVerificationFailed, "statement", "verify", editFile("proofs", edit), "--output", b.getPath("rejected"))
		require.NoFileExists(t, b.getPath("rejected"))
	}
	require.Contains(t, b.runCommand(cli.ExitFailure, "statement", "verify", b.getPath("csv")).stderr, "is not one of")
}

// startEditingArchive returns the URL of a proxy of validator 0 that passes each event through editEvent.
func (b *backOffice) startEditingArchive(editEvent func(*statement.Event)) string {
	tokenPath, err := findDevnetToken(filepath.Dir(b.GetManifestPath()))
	require.NoError(b.t, err)
	token, err := statement.ReadToken(tokenPath)
	require.NoError(b.t, err)
	target, err := url.Parse(b.urls[0])
	require.NoError(b.t, err)
	mux := http.NewServeMux()
	mux.Handle("/", httputil.NewSingleHostReverseProxy(target))
	mux.HandleFunc("/v1/archive/accounts/{address}/events", func(writer http.ResponseWriter, request *http.Request) {
		upstream, _ := http.NewRequestWithContext(request.Context(), http.MethodGet, b.urls[0]+request.RequestURI, nil)
		upstream.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(upstream)
		if err != nil {
			return
		}
		defer func() { _ = response.Body.Close() }()
		lines := bufio.NewScanner(response.Body)
		for lines.Buffer(nil, 1<<20); lines.Scan(); {
			var event statement.Event
			if data, isData := strings.CutPrefix(lines.Text(), "data:"); isData && json.Unmarshal([]byte(data), &event) == nil {
				editEvent(&event)
				body, _ := statement.EncryptResponse(request.Header.Get("Authorization"), event)
				encoded, _ := json.Marshal(body)
				_, _ = fmt.Fprintf(writer, "data: %s\n\n", encoded)
				return
			}
		}
	})
	server := httptest.NewServer(mux)
	b.t.Cleanup(server.Close)
	return server.URL
}

func TestFollowPaymentsRejectsAnIncompleteStream(t *testing.T) {
	b := startBackOffice(t)
	b.finalizePayment(1, 0, newTestPayment(0, backOfficeShop, 350))
	_, _, epoch := b.finalizePayment(1, 0, newTestPayment(1, backOfficeShop, 200))
	b.waitUntilArchived(epoch)
	network, err := client.LoadNetwork(b.GetManifest().GenesisPath)
	require.NoError(t, err)
	key := deriveWalletKey(backOfficeShop)
	followOnce := func(access client.ReadAccess, gateways ...string) (amounts []uint64, err error) {
		sdk, err := client.New(client.Config{Network: network, Gateways: gateways, Timeout: testTimeout})
		require.NoError(t, err)
		defer sdk.Close()
		err = sdk.FollowPayments(newTestContext(t), access, 0, func(history *client.History) error {
			amounts = listAmounts(history)
			return context.Canceled
		})
		return amounts, err
	}
	liar := b.startEditingArchive(func(event *statement.Event) { event.Payments = slices.Delete(event.Payments, 1, 2) })
	amounts, err := followOnce(network.NewReadAccess(key), liar, b.urls[1])
	require.ErrorIs(t, err, client.ErrUnproven)
	require.Empty(t, amounts)
	amounts, _ = followOnce(network.NewReadAccess(key), liar, b.urls[0])
	require.Equal(t, []uint64{350, 200}, amounts)

	for cause, grant := range map[string]string{
		"has expired":         network.CreateReadGrant(key, time.Now().Add(-time.Minute)),
		"not the present key": network.CreateReadGrant(deriveWalletKey(0).WithAccount(b.address), time.Now().Add(time.Hour)),
	} {
		access, err := network.ParseReadGrant(grant)
		require.NoError(t, err)
		_, err = followOnce(access, b.urls[0])
		require.ErrorContains(t, err, cause)
	}
}

func TestFollowPaymentsOverHTTP2(t *testing.T) {
	b := startBackOffice(t)
	network, err := client.LoadNetwork(b.GetManifest().GenesisPath)
	require.NoError(t, err)
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	sdk, err := client.New(client.Config{Network: network, Gateways: b.urls[:1], HTTPClient: &http.Client{Transport: transport}, Timeout: testTimeout})
	require.NoError(t, err)
	defer sdk.Close()
	b.finalizePayment(1, 0, newTestPayment(0, backOfficeShop, 1))
	var amounts []uint64
	err = sdk.FollowPayments(newTestContext(t), network.NewReadAccess(deriveWalletKey(backOfficeShop)), 0, func(history *client.History) error {
		if amounts = append(amounts, listAmounts(history)...); len(amounts) == 3 {
			return context.Canceled
		} else if len(history.Payments) > 0 {
			b.finalizePayment(1, 0, newTestPayment(uint64(len(amounts)), backOfficeShop, uint64(len(amounts))+1))
		}
		return nil
	})
	require.Equal(t, []uint64{1, 2, 3}, amounts, "%v", err)
}
