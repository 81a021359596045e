package main

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/payment"
)

func checkShuffledBatch(f *payerFixture) {
	const fareCount = 300
	key := payment.NewKey(genesis.DeriveTestWalletSeed(uint64(f.walletIndex)))
	shop, err := payment.ParseAddress(f.shop)
	require.NoError(f, err)
	var lines []byte
	var ids []payment.ID
	for _, sequence := range rand.New(rand.NewPCG(1, 2)).Perm(fareCount + 1) {
		fields := payment.Payment{Sequence: uint64(sequence), Payee: shop, Amount: 1, ExpiresAt: uint64(time.Now().Add(time.Hour).Unix())}
		if sequence == fareCount {
			fields.Amount = genesis.TestWalletBalance
		}
		signed, id := key.Sign(f.network.Genesis.NetworkID, fields)
		lines, ids = append(signed.AppendJSON(lines), '\n'), append(ids, id)
	}
	require.NoError(f, os.WriteFile(f.getPath("fares.jsonl"), lines, 0o600))
	for range 2 {
		var report struct {
			Counts  map[string]int
			Results []struct {
				ID         payment.ID `json:"payment_id"`
				IsVerified bool       `json:"verified"`
			}
		}
		output := f.requireOutput(cli.ExitRefused, "refused", "payment", "submit-batch", f.getPath("fares.jsonl"))
		require.NoError(f, json.Unmarshal([]byte(output), &report))
		require.Equal(f, map[string]int{"final": fareCount, "refused": 1}, report.Counts)
		for index, result := range report.Results {
			require.True(f, result.ID == ids[index] && result.IsVerified, "result %d is %+v", index, result)
		}
	}
}

func TestBatchFilesHoldPaymentsOrOneArray(t *testing.T) {
	signed, _ := payment.NewKey([32]byte{1}).Sign(payment.NetworkID{}, payment.Payment{Amount: 1, ExpiresAt: 2_000_000_000})
	indented, err := json.MarshalIndent(signed, "", "  ")
	require.NoError(t, err)
	for pattern, expectedError := range map[string]string{
		"P\nP\n": "", "\uFEFFP\r\n\r\nP": "", "PP": "", " [P, P]\n": "",
		"": "no payment", "[]": "no payment", "P {}": "payment 2: ", "[P, P": "after payment 2", "[P] P": "after payment 1", "P]": "after payment 1", "P, P": "payment 2: ",
	} {
		entries, err := readBatchEntries(strings.NewReader(strings.ReplaceAll(pattern, "P", string(indented))), []string{"-"})
		if expectedError != "" {
			require.ErrorContains(t, err, expectedError, pattern)
			continue
		}
		require.NoError(t, err, pattern)
		require.True(t, len(entries) == 2 && *entries[1].Signed == signed, pattern)
	}
}
