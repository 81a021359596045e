package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/payment"
)

func checkWait(f *payerFixture) {
	request := f.createRequest("3.50")
	f.requireOutput(cli.ExitSuccess, "final", "payment", "send", "--key", f.key, strings.Replace(request, "amount=3.50", "amount=3.49", 1))
	waitUntil(f.T, "a wait reports the other amount", func() bool {
		result := runVoltra(f.T, f.addNetworkFlags([]string{"payment", "wait", request, "--timeout", "500ms"})...)
		require.Equal(f, cli.ExitUnknown, result.exitCode, result)
		return strings.Contains(result.stderr, `"amount":"349"`)
	})

	early := make(chan commandResult, 1)
	go func() { early <- runVoltra(f.T, f.addNetworkFlags([]string{"payment", "wait", request})...) }()
	paidIDs := map[string]bool{}
	secondKey := f.getPath("second.key")
	f.requireExit(cli.ExitSuccess, "key", "create", secondKey, "--test-wallet", "15")
	for index, key := range []string{f.key, secondKey} {
		var sent struct {
			PaymentID string `json:"payment_id"`
		}
		require.NoError(f, json.Unmarshal([]byte(f.requireOutput(cli.ExitSuccess, "final", "payment", "send", "--key", key, request)), &sent))
		if paidIDs[sent.PaymentID] = true; index == 0 {
			result := <-early
			require.Equal(f, cli.ExitSuccess, result.exitCode, result)
			require.Contains(f, result.stdout, sent.PaymentID)
		}
	}
	waitUntil(f.T, "a late wait shows both payments", func() bool {
		var late struct{ Payments []receivedReport }
		require.NoError(f, json.Unmarshal([]byte(f.requireOutput(cli.ExitSuccess, "", "payment", "wait", request)), &late))
		for _, received := range late.Payments {
			require.True(f, paidIDs[received.PaymentID.String()] && received.IsVerified, received)
		}
		return len(late.Payments) == 2
	})
}

func TestLateWaitFindsAPaymentAtARestartedValidator(t *testing.T) {
	t.Parallel()
	f := startNetworkFixture(t, devnet.Options{WalletCount: 10})
	sale := newTestPayment(0, 1, 350)
	sale.Reference = payment.Reference{7}
	_, id, epoch := f.finalizePayment(1, 0, sale)
	waitUntil(t, "validator 0 has applied the payment", func() bool { return f.getStatus(0).Checkpoint >= epoch })
	f.KillValidators(0)
	f.restartValidators(0)
	request := payment.Request{Payee: sale.Payee, Amount: sale.Amount, Reference: sale.Reference, ExpiresAt: sale.ExpiresAt}
	result := runVoltra(t, "payment", "wait", request.FormatURI(), "--timeout", "5s", "--genesis", f.GetManifest().GenesisPath, "--gateway", f.urls[0])
	require.Zero(t, result.exitCode, "%+v", result)
	require.Contains(t, result.stdout, id.String())
}

func TestPrintedRequestSellsOnceForEachPayment(t *testing.T) {
	t.Parallel()
	f := startNetworkFixture(t, devnet.Options{WalletCount: 10})
	sale := newTestPayment(0, 1, 350)
	sale.Reference = payment.Reference{7}
	arguments := []string{"--genesis", f.GetManifest().GenesisPath, "--gateway", f.urls[1], "--json", "--sale-file", filepath.Join(t.TempDir(), "sale.json")}
	waitForSale := func(timeout string) commandResult {
		return runVoltra(t, append([]string{"payment", "wait", sale.GetRequest().FormatURI(), "--timeout", timeout}, arguments...)...)
	}
	body, firstID, _ := f.finalizePayment(1, 0, sale)
	paymentPath := filepath.Join(t.TempDir(), "payment.json")
	require.NoError(t, os.WriteFile(paymentPath, body, 0o600))
	submitted := runVoltra(t, append([]string{"payment", "submit", paymentPath, "--timeout", "1m"}, arguments...)...)
	require.Equal(t, cli.ExitVerificationFailed, submitted.exitCode, "%+v", submitted)
	require.Contains(t, submitted.stderr, "before this sale began")
	waitUntil(t, "the second sale shows the first payment as a repeat", func() bool {
		result := waitForSale("1s")
		require.NotZero(t, result.exitCode, "%+v", result)
		return strings.Contains(result.stderr, `"repeat_verified":true,"paid_at"`)
	})

	sale.Sequence++
	_, secondID, _ := f.finalizePayment(1, 0, sale)
	resumed := waitForSale("1m")
	require.Zero(t, resumed.exitCode, "%+v", resumed)
	var result struct{ Payments []receivedReport }
	require.NoError(t, json.Unmarshal([]byte(resumed.stdout), &result))
	require.Len(t, result.Payments, 1, "the first payment is %s", firstID)
	require.True(t, result.Payments[0].PaymentID == secondID && !result.Payments[0].IsRepeat, "%+v", result)
	require.Contains(t, resumed.stdout, `"complete": false`)
}
