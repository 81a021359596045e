package client

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/walletstate"
	"voltra.dev/voltra/payment"
)

// replayProofToSlowClock lets the first gateway claim a gap, and replay an account that lacks a payment. The chain passes 40 epochs
// while the device's clock stands still, so that checkpoint is current by the clock. It also requires that the payment is not made again.
// A gateway has added epochExcess to the epoch of that payment.
func replayProofToSlowClock(t *testing.T, hasHonestGateway bool, epochExcess uint64) (assumesRestore bool) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		createRequest := func(reference byte) payment.Request {
			return payment.Request{
				Payee: transportKey.GetAddress(), Amount: 100, Reference: payment.Reference{reference},
				ExpiresAt: uint64(time.Now().Add(time.Hour).Unix()), LastEpoch: f.getOpenEpoch() + 100,
			}
		}
		wallet := f.openWallet(t, getWalletPath(t), f.serveGateway)
		requirePaid(t, wallet, createRequest(1), false)
		time.Sleep(3 * fakeEpochDuration)
		replayedNumber := requireValue(wallet.config.Client.GetCertifiedAccount(t.Context(), wallet.GetAddress(), 0)).Checkpoint.Number
		f.startTime = f.startTime.Add(-40 * fakeEpochDuration)
		wallet.endTask(wallet.proveAccount(t.Context(), &walletstate.Task{}))
		paid := createRequest(2)
		wallet = f.reopenWallet(t, wallet, routeRequests("/v1/payments", func(writer http.ResponseWriter, request *http.Request) {
			recorder, response := httptest.NewRecorder(), payment.Response{}
			f.serveGateway(recorder, request)
			requireValue(0, json.Unmarshal(recorder.Body.Bytes(), &response))
			response.Epoch += epochExcess
			writeJSON(writer, recorder.Code, response)
		}, f.serveGateway))
		requirePaid(t, wallet, paid, false)
		if epochExcess == 0 { // This proof would lower a raised epoch.
			wallet.endTask(wallet.proveAccount(t.Context(), &walletstate.Task{}))
		}

		gateways := []http.HandlerFunc{routeRequests("/v1/payments", func(writer http.ResponseWriter, request *http.Request) {
			writeJSON(writer, http.StatusAccepted, payment.Response{PaymentID: new(peekPayment(request)).ComputeID(f.GetID()), IsBehindGap: true})
		}, routeRequests("/proof", f.serveReplay(replayedNumber), f.serveGateway))}
		if hasHonestGateway {
			gateways = append(gateways, delayRequests(100*time.Millisecond, f.serveGateway))
		}
		wallet = f.reopenWallet(t, wallet, gateways...)
		_, _, _ = wallet.Send(t.Context(), createRequest(3))
		wallet.running.Wait()
		assumesRestore = !wallet.machine.GetSkippedTime().IsZero()

		wallet = f.reopenWallet(t, wallet, f.serveGateway)
		paid.ExpiresAt++ // To the ledger, a renewal is another request.
		signed, _, err := wallet.Send(t.Context(), paid)
		require.NoError(t, err)
		require.Equal(t, paid.ExpiresAt-1, signed.ExpiresAt, "the request is paid again")
	})
	return assumesRestore
}

// KB2080
func TestReplayedProofFakesNoRestore(t *testing.T) {
	require.False(t, replayProofToSlowClock(t, true, 0))
}

// KB2143
func TestReplayedProofAfterARaisedEpochFakesNoRestore(t *testing.T) {
	require.False(t, replayProofToSlowClock(t, true, 1000))
}

// KB2080
func TestReplayedProofOfTheOnlyGatewayFakesNoRestore(t *testing.T) {
	require.False(t, replayProofToSlowClock(t, false, 0))
}

// KB2263. The proof arrives 100 ms before the timeout of its task.
func TestLateReplayLeavesTheRefutationItsTime(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, start := f.openWallet(t, getWalletPath(t), f.serveHonestly), time.Now()
		wallet.proveAccount(limitTime(t, 100*time.Millisecond), &walletstate.Task{ExpectedCheckpoint: 100})
		require.GreaterOrEqual(t, time.Since(start), walletstate.QueryTimeout)
	})
}
