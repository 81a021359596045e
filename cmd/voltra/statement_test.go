package main

import (
	"crypto/ed25519"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/payment"
)

func (f *networkFixture) waitUntilArchived(number uint64) {
	f.t.Helper()
	waitUntil(f.t, fmt.Sprintf("the archive covers checkpoints 1 to %d", number), func() bool {
		var coverage statement.Coverage
		sendRequest("GET", f.urls[0]+"/v1/archive", nil, &coverage)
		_, err := coverage.ResolvePeriod(statement.Range{FirstCheckpoint: 1, LastCheckpoint: number})
		return err == nil
	})
}

func TestStatementOfShopBalancesAcrossRestart(t *testing.T) {
	t.Parallel()
	const shop = 1000 // no account until its first credit
	f := startNetworkFixture(t, devnet.Options{WalletCount: 10, EditConfig: enableDevnetArchive})
	address := deriveWalletKey(shop).GetAddress().String()
	sale := newTestPayment(0, shop, 350)
	sale.Reference = payment.Reference{15: 7}
	_, saleID, firstEpoch := f.finalizePayment(1, 0, sale)
	f.waitUntilArchived(firstEpoch)
	f.KillValidators(0)
	f.finalizePayment(1, 1, newTestPayment(0, shop, 200))
	_, _, lastEpoch := f.finalizePayment(1, shop, newTestPayment(0, 2, 500))
	if err := f.StartValidators(0); err != nil {
		t.Fatal(err)
	}
	f.waitUntilArchived(lastEpoch)

	keyPath := filepath.Join(t.TempDir(), "shop.key")
	seed := genesis.DeriveTestWalletSeed(shop)
	require.NoError(t, os.WriteFile(keyPath, fmt.Appendf(nil, "voltra-key-1:%x\n", seed), 0o600))
	runExport := func(arguments ...string) commandResult {
		return runVoltra(t, append([]string{"statement", "export", address, "--key", keyPath,
			"--genesis", f.GetManifest().GenesisPath, "--gateway", f.urls[1], "--gateway", f.urls[0]}, arguments...)...)
	}
	result := runExport("--from", "2020-01-01", "--to", time.Now().UTC().AddDate(0, 0, 1).Format(time.DateOnly))
	rows, err := csv.NewReader(strings.NewReader(result.stdout)).ReadAll()
	var amounts []string
	for _, row := range rows {
		amounts = append(amounts, row[0]+":"+strings.Join(row[3:6], ","))
	}
	// Within one checkpoint the order is by the payer's account index, so the credit precedes the debit.
	expected := []string{"type:credit_minor,debit_minor,balance_minor", "opening:,,0", "credit:350,,", "credit:200,,", "debit:,500,", "closing:,,50"}
	if result.exitCode != 0 || err != nil || !slices.Equal(amounts, expected) {
		t.Fatalf("the export gave %+v and %v, expected the rows %q", result, err, expected)
	}

	path := filepath.Join(t.TempDir(), "statement.csv")
	result = runExport("--from", fmt.Sprint(firstEpoch+1), "--output", path, "--json")
	var summary statement.Summary
	if err := json.Unmarshal([]byte(result.stdout), &summary); err != nil || summary.Opening.Balance != 350 || summary.Credits != 200 ||
		summary.Debits != 500 || summary.Closing.Balance != 50 {
		t.Errorf("the export from checkpoint %d gave %+v, expected 350 + 200 - 500 = 50", firstEpoch+1, result)
	}
	if content, err := os.ReadFile(path); err != nil || strings.Count(string(content), "\r\n") != 5 {
		t.Errorf("the output file holds %q (%v), expected 5 rows", content, err)
	}
	for arguments, exitCode := range map[string]int{"--to 1000000": cli.ExitFailure, "--from yesterday": cli.ExitUsage, "--json": cli.ExitUsage, "--output " + keyPath: cli.ExitFailure} {
		if result := runExport(strings.Fields(arguments)...); result.exitCode != exitCode || result.stdout != "" {
			t.Errorf("the export with %s gave %+v, expected exit code %d and no output", arguments, result, exitCode)
		}
	}

	configuration, err := config.Load(f.GetManifest().Validators[0].ConfigPath)
	require.NoError(t, err)
	tokenPath := filepath.Join(configuration.Storage.ArchiveDirectory, statement.TokenFileName)
	for arguments, exitCode := range map[string]int{
		"--token-file " + tokenPath: 0, "": cli.ExitUsage, "--token-file " + tokenPath + " --gateway " + f.urls[1]: cli.ExitUsage,
	} {
		command := []string{"statement", "export", address, "--genesis", f.GetManifest().GenesisPath, "--gateway", f.urls[0]}
		require.Equal(t, exitCode, runVoltra(t, append(command, strings.Fields(arguments)...)...).exitCode, arguments)
	}

	accountURL := f.urls[0] + "/v1/archive/accounts/" + address
	fetch := func(path, authorization string, body any) int {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, accountURL+path, nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", authorization)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		content, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		if raw, isRaw := body.(*[]byte); isRaw {
			*raw = content
		} else {
			require.NoError(t, json.Unmarshal(content, body))
		}
		return response.StatusCode
	}
	page, err := statement.NewClient(f.urls[0], statement.NewAccountCredential(f.Genesis.NetworkID, payment.NewKey(seed).GetAddress(), seed)).
		FindPayments(t.Context(), payment.NewKey(seed).GetAddress(), statement.Range{}, sale.Reference)
	require.NoError(t, err)
	require.Len(t, page.Payments, 1)
	require.Equal(t, saleID, page.Payments[0].PaymentID)
	signHeader := func(signer [32]byte, path string) string {
		authorization, err := statement.NewAccountCredential(f.Genesis.NetworkID, payment.NewKey(signer).GetAddress(), signer)(time.Now(), "/v1/archive/accounts/"+address+path)
		require.NoError(t, err)
		return authorization.Header
	}
	expiresAt := time.Now().Add(5 * time.Minute).Unix()
	withoutResponseKey := fmt.Sprintf("Voltra %d.%x", expiresAt,
		ed25519.Sign(ed25519.NewKeyFromSeed(seed[:]), fmt.Appendf(nil, "voltra/history/1 %s %s %d", f.Genesis.NetworkID, address, expiresAt)))
	for _, query := range []string{"reference=xyz", "cursor=abc", "limit=1001", "from=3&to=2", "from=-1"} {
		if status := fetch("/payments?"+query, signHeader(seed, "/payments?"+query), new(payment.Problem)); status != http.StatusBadRequest {
			t.Errorf("the query %s gave status %d, expected 400", query, status)
		}
	}
	for _, path := range []string{"/payments", "/statement", "/balances/1"} {
		for _, authorization := range []string{"", "Bearer guess", signHeader([32]byte{1}, path), withoutResponseKey} {
			require.Equal(t, http.StatusUnauthorized, fetch(path, authorization, new(payment.Problem)), "%s with %q", path, authorization)
		}
	}

	t.Run("a gateway cannot read the history with the headers that it receives", func(t *testing.T) {
		var replayCount atomic.Int32
		relay := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			header := request.Header.Get("Authorization")
			if header == "" {
				http.Redirect(writer, request, f.urls[0]+request.RequestURI, http.StatusFound)
				return
			}
			replayCount.Add(1)
			var body []byte
			status := fetch(strings.TrimPrefix(f.urls[0]+request.RequestURI, accountURL), header, &body)
			if strings.HasSuffix(request.URL.Path, "/statement") {
				_, err := statement.DecodeBinaryPage(body)
				assert.Error(t, err)
				assert.NotContains(t, string(body), string(saleID[:]))
			} else if status == http.StatusOK {
				var fields map[string]json.RawMessage
				assert.NoError(t, json.Unmarshal(body, &fields))
				assert.Equal(t, []string{"ciphertext"}, slices.Collect(maps.Keys(fields)))
			}
			assert.Equal(t, http.StatusUnauthorized, fetch("/payments?limit=1", header, new(payment.Problem)))
			writer.WriteHeader(status)
			_, err := writer.Write(body)
			assert.NoError(t, err)
		}))
		defer relay.Close()
		result := runVoltra(t, "statement", "export", address, "--key", keyPath, "--genesis", f.GetManifest().GenesisPath, "--gateway", relay.URL)
		require.Contains(t, result.stdout, saleID.String(), result.stderr)
		require.Positive(t, replayCount.Load())
	})
}
