package statement

import (
	"crypto/ed25519"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

func TestOnlyTheAccountAndTheOperatorAreAuthorized(t *testing.T) {
	const token, target = "OPERATORTOKEN0123456789", "/v1/archive/accounts/a/payments"
	network, seed, now := payment.NetworkID{1}, [32]byte{2}, time.Unix(1_800_000_000, 0)
	getHeader := func(credential Credential, now time.Time, target string) string {
		authorization, err := credential(now, target)
		require.NoError(t, err)
		return authorization.Header
	}
	address := payment.NewKey(seed).GetAddress()
	sign := func(now time.Time) string {
		return getHeader(NewAccountCredential(network, address, seed), now, target)
	}
	withoutKey := sign(now)[:len(sign(now))-65]
	// signText follows docs/reference/archive.md.
	signText := func(version int, suffix string) string {
		text := fmt.Appendf(nil, "voltra/history/%d %s %s 1800000100%s", version, network, address, suffix)
		return fmt.Sprintf("Voltra 1800000100.%x", ed25519.Sign(ed25519.NewKeyFromSeed(seed[:]), text))
	}
	validKey, zeroKey := strings.Repeat("09", 32), strings.Repeat("00", 32)
	for _, header := range []string{
		sign(now), sign(now.Add(-4 * time.Minute)), sign(now.Add(4 * time.Minute)), getHeader(NewOperatorCredential(token), now, target),
		signText(2, " "+validKey+" "+target) + "." + validKey,
	} {
		require.NoError(t, VerifyAuthorization(header, target, newAccount(network, address, address), token, now), header)
	}
	for header, cause := range map[string]string{
		"":                               "Authorization header",
		"Voltra 1800000100.zz":           "Authorization header",
		"Voltra 1800000100.." + validKey: "not by account",
		"Bearer " + token[1:]:            "operator token",
		sign(now.Add(-6 * time.Minute)):  "clock",
		sign(now.Add(6 * time.Minute)):   "clock",
		"Voltra 1800000301" + sign(now)[len("Voltra 1800000300"):]:                  "not by account",
		getHeader(NewAccountCredential(network, address, [32]byte{3}), now, target): "not the present key",
		withoutKey:                  "RESPONSE_KEY",
		withoutKey + ".":            "RESPONSE_KEY",
		withoutKey + "." + validKey: "not by account",
		signText(2, " "+zeroKey+" "+target) + "." + zeroKey:                               "X25519",
		getHeader(NewAccountCredential(network, address, seed), now, target+"?to=1"):      "not by account",
		getHeader(NewAccountCredential(payment.NetworkID{9}, address, seed), now, target): "not by account",
	} {
		require.ErrorContains(t, VerifyAuthorization(header, target, newAccount(network, address, address), token, now), cause, header)
	}
	require.Error(t, VerifyAuthorization("Bearer ", target, newAccount(network, address, address), "", now), "an archive without a token")
}

// KB22: whoever received such a header could read the history with it.
func TestAuthorizationWithoutAResponseKeyReadsNothing(t *testing.T) {
	const target = "/v1/archive/accounts/a/payments"
	network, seed, now := payment.NetworkID{1}, [32]byte{2}, time.Unix(1_800_000_000, 0)
	address := payment.NewKey(seed).GetAddress()
	for _, format := range []string{"voltra/history/1 %s %s 1800000100", "voltra/history/2 %s %s 1800000100  " + target} {
		header := fmt.Sprintf("Voltra 1800000100.%x", ed25519.Sign(ed25519.NewKeyFromSeed(seed[:]), fmt.Appendf(nil, format, network, address)))
		require.ErrorContains(t, VerifyAuthorization(header, target, newAccount(network, address, address), "", now), "RESPONSE_KEY")
		_, err := EncryptResponse(header, "history")
		require.Error(t, err)
	}
}

func TestGrantReadsOnlyItsAccountWithItsSigner(t *testing.T) {
	const target = "/v1/archive/accounts/x/events"
	seed, now := [32]byte{1}, time.Unix(1_800_000_000, 0)
	account := newAccount(payment.NetworkID{2}, payment.Address{3}, payment.NewKey(seed).GetAddress())
	text := NewGrant(account.Network, account.Address, seed, now).Encode()
	grant, err := ParseGrant(account.Network, " "+text+"\r\n")
	require.NoError(t, err)
	authorization, err := grant.NewCredential()(now, target)
	require.NoError(t, err)
	require.NoError(t, VerifyAuthorization(authorization.Header, target, account, "", now))
	require.ErrorContains(t, VerifyAuthorization(authorization.Header, target, account, "", now.Add(time.Second)), "has expired")
	require.ErrorContains(t, VerifyAuthorization(authorization.Header, target+"?from=2", account, "", now), "this request")
	for _, other := range []Account{{payment.NetworkID{9}, account.Address, account.IsSigner}, {account.Network, payment.Address{9}, account.IsSigner}} {
		require.ErrorContains(t, VerifyAuthorization(authorization.Header, target, other, "", now), "is not signed for")
	}
	require.ErrorContains(t, VerifyAuthorization(authorization.Header, target, newAccount(account.Network, account.Address, payment.Address{9}), "", now), "not the present key")
	authorization, err = NewAccountCredential(account.Network, account.Address, seed)(now, target)
	require.NoError(t, err)
	require.NoError(t, VerifyAuthorization(authorization.Header, target, account, "", now), "a replaced key")
	for _, damaged := range []string{"", text[:len(text)-2], "voltra-key-1:00", strings.Replace(text, "02", "03", 1)} {
		_, err := ParseGrant(account.Network, damaged)
		require.ErrorContains(t, err, "read grant")
	}
}

func newAccount(network payment.NetworkID, address, signer payment.Address) Account {
	return Account{network, address, func(key payment.Address) bool { return key == signer }}
}
