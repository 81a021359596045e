package client

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		liar := f.replaceInResponses(`"balance":"\d+"`, `"balance":"1"`)
		for _, gateways := range [][]http.HandlerFunc{{serveBadGateway, serveNothing, liar}, {liar, f.serveHonestly}} {
			_, err := f.newClient(t, gateways...).GetAccount(t.Context(), shop)
			var unconfirmed *UnconfirmedAccountError
			require.ErrorAs(t, err, &unconfirmed)
			require.EqualValues(t, 1, unconfirmed.Account.Balance)
		}
	})
}

func TestTwoGatewaysConfirmABalanceThatChangesBetweenTheirAnswers(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		var balance atomic.Uint64
		serveRisingBalance := func(writer http.ResponseWriter, request *http.Request) {
			f.replaceInResponses(`"balance":"\d+"`, fmt.Sprintf(`"balance":"%d"`, balance.Add(1)))(writer, request)
		}
		account := requireValue(f.newClient(t, serveRisingBalance, delayRequests(time.Millisecond, serveRisingBalance), serveNothing).GetAccount(t.Context(), shop))
		require.Positive(t, account.Balance)
		require.Less(t, account.Balance, balance.Load())
	})
}

func TestSilentGatewaysDoNotLetALiarChooseTheBalance(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		f.requireBalanceBesideLiar(t, f.serveHonestly, serveNothing, serveNothing, f.serveHonestly, serveNothing)
	})
}

func TestTwoFastestOfFiveGatewaysCannotChooseTheBalance(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		honest, liar := delayRequests(400*time.Millisecond, f.serveHonestly), f.replaceInResponses(`"balance":"\d+"`, `"balance":"1"`)
		account := requireValue(f.newClient(t, liar, liar, honest, honest, honest).GetAccount(t.Context(), shop))
		require.EqualValues(t, genesis.TestWalletBalance, account.Balance)
	})
}

func TestTwoGatewaysCannotChooseTheBalance(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB13", "balance is 1,") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		f.requireBalanceBesideLiar(t, delayRequests(time.Second, f.serveHonestly), f.replaceInResponses(`"balance":"\d+"`, `"balance":"1"`))
	})
}
