package main

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// KB1434.
func TestNewcomerIsObservingBeforeItsAdmission(t *testing.T) {
	t.Parallel()
	f := newMembershipFixture(startFastNetwork(t, 1))
	created := f.createNewcomer("", "--operator-key", deriveWalletKey(9).GetAddress().String())
	waitUntil(t, "node status exits with 0", func() bool { return runVoltra(t, "node", "status", "--config", created.configPath).exitCode == 0 })
	require.Contains(t, fetchText(t, http.DefaultClient, created.url+"/metrics"), `voltra_diagnosis{code="observing",fault="none"} 1`)
	require.Equal(t, http.StatusOK, sendRequest("GET", created.url+"/livez", nil, new(any)))
	require.Equal(t, http.StatusServiceUnavailable, sendRequest("GET", created.url+"/readyz", nil, new(any)))
	body, _ := f.signPayment(0, newTestPayment(0, 1, 1))
	require.Equal(t, http.StatusServiceUnavailable, sendRequest("POST", created.url+"/v1/payments", body, new(any)))

	f.passMotion(f.keyPaths, "admit", created.requestPath)
	f.waitUntilVoting(1)
}
