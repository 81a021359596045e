package main

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/payment"
)

// KB1523, KB1524: the archive has an open stream of the key, and its payments name their rivals.
func TestReplacedKeyReadsNoLaterPayment(t *testing.T) {
	b := startBackOffice(t)
	b.finalizePayment(1, 0, newTestPayment(0, backOfficeShop, 5000))
	runClient := func(arguments ...string) string {
		return b.runCommand(0, append(arguments, "--gateway", strings.Join(b.urls, ","), "--timeout", testTimeout.String(), "--json")...).stdout
	}
	// payAndReadRival pays wallet 1 with keyName, and returns what the archive tells the first key about that payment.
	payAndReadRival := func(keyName string) *payment.Rival {
		var sent, response payment.Response
		require.NoError(t, json.Unmarshal([]byte(runClient("payment", "send", "--key", b.getPath(keyName), "--payee", deriveWalletKey(1).GetAddress().String(), "--amount", "12.34")), &sent))
		b.waitUntilArchived(sent.Epoch)
		var account payment.Account
		require.NoError(t, json.Unmarshal([]byte(runClient("account", "balance", b.address.String())), &account))
		body, _ := b.signPayment(backOfficeShop, newTestPayment(account.NextSequence-1, 1, 1))
		answer, err := http.Post(b.urls[0]+"/v1/payments?attestors=AAAAAQACAAMABA", "application/json", bytes.NewReader(body))
		require.NoError(t, err)
		defer func() { _ = answer.Body.Close() }()
		require.NoError(t, json.NewDecoder(answer.Body).Decode(&response))
		require.Equal(t, payment.StatusRefused, response.Status)
		return response.Rival
	}
	require.NotNil(t, payAndReadRival("key"))
	runClient("account", "set-recovery-key", strings.TrimSpace(runVoltra(t, "key", "create", b.getPath("recovery")).stdout), "--key", b.getPath("key"))

	network, err := client.LoadNetwork(b.GetManifest().GenesisPath)
	require.NoError(t, err)
	sdk, err := client.New(client.Config{Network: network, Gateways: b.urls[:1], Timeout: testTimeout})
	require.NoError(t, err)
	defer sdk.Close()
	isReplaced := false
	err = sdk.FollowPayments(t.Context(), network.NewReadAccess(deriveWalletKey(backOfficeShop)), 0, func(history *client.History) error {
		if !isReplaced {
			isReplaced = true
			runClient("account", "rotate-key", b.address.String(), "--key", b.getPath("recovery"), "--new-key", b.getPath("new"))
			b.finalizePayment(1, 0, newTestPayment(1, backOfficeShop, 777))
			require.Nil(t, payAndReadRival("new"))
		} else if slices.Contains(listAmounts(history), 777) {
			return context.Canceled
		}
		return nil
	})
	require.ErrorContains(t, err, "not the present key")
}
