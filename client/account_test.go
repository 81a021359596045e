package client

import (
	"net/http"
	"testing"
	"time"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/knownbug"
)

func (f *fakeNetwork) requireBalanceBesideLiar(t *testing.T, others ...http.HandlerFunc) {
	t.Helper()
	c := f.newClient(t, append(others, f.replaceInResponses(`"balance":"\d+"`, `"balance":"1"`))...)
	if account := requireValue(c.GetAccount(t.Context(), shop)); account.Balance != genesis.TestWalletBalance {
		t.Fatalf("balance is %d, expected %d", account.Balance, genesis.TestWalletBalance)
	}
}

func TestFastestGatewayCannotChooseTheBalance(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		f.requireBalanceBesideLiar(t, delayRequests(time.Second, f.serveHonestly), delayRequests(3*time.Second, f.serveHonestly))
	})
}

func TestOnlyReachableGatewayCannotChooseTheBalance(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB13", "balance is 1,") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) { f.requireBalanceBesideLiar(t, serveBadGateway, serveNothing) })
}
