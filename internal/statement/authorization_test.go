package statement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/payment"
)

func TestOnlyTheAccountAndTheOperatorAreAuthorized(t *testing.T) {
	const token = "OPERATORTOKEN0123456789"
	network, seed, now := payment.NetworkID{1}, [32]byte{2}, time.Unix(1_800_000_000, 0)
	address, sign := payment.NewKey(seed).GetAddress(), NewAccountCredential(network, seed)
	for _, header := range []string{sign(now), sign(now.Add(-4 * time.Minute)), sign(now.Add(4 * time.Minute)), NewOperatorCredential(token)(now)} {
		require.NoError(t, VerifyAuthorization(header, network, address, token, now), header)
	}
	for header, cause := range map[string]string{
		"":                              "Authorization header",
		"Voltra 1800000100.zz":          "Authorization header",
		"Voltra 1800000100.":            "not by account",
		"Bearer " + token[1:]:           "operator token",
		sign(now.Add(-6 * time.Minute)): "clock",
		sign(now.Add(6 * time.Minute)):  "clock",
		"Voltra 1800000301" + sign(now)[len("Voltra 1800000300"):]: "not by account",
		NewAccountCredential(network, [32]byte{3})(now):            "not by account",
		NewAccountCredential(payment.NetworkID{9}, seed)(now):      "not by account",
	} {
		require.ErrorContains(t, VerifyAuthorization(header, network, address, token, now), cause, header)
	}
	require.Error(t, VerifyAuthorization("Bearer ", network, address, "", now), "an archive without a token")
}

func TestAuthorizationCannotBeReplayedAtAnotherArchive(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB22", "the second archive accepts the header") {
		return
	}
	network, seed, now := payment.NetworkID{1}, [32]byte{2}, time.Unix(1_800_000_000, 0)
	address, header := payment.NewKey(seed).GetAddress(), NewAccountCredential(network, seed)(now)
	require.NoError(t, VerifyAuthorization(header, network, address, "FIRSTARCHIVETOKEN", now))
	require.Error(t, VerifyAuthorization(header, network, address, "SECONDARCHIVETOKEN", now.Add(time.Minute)), "the second archive accepts the header")
}
