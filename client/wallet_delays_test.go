package client

// Neither one gateway nor one failed payment fails a later call.

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

// KB1513
func TestOldProofsOfOneGatewayFailNoSign(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		const oldCount = 4
		wallet := f.openUsedWallet(t, f.serveHonestly)
		for range oldCount {
			f.getSnapshot("latest")
			time.Sleep(fakeEpochDuration)
		}
		oldProofCount := 0
		serveOldest := func(writer http.ResponseWriter, request *http.Request) {
			if number, _ := strconv.Atoi(request.URL.Query().Get("min_checkpoint")); number > 0 && number < fakeEpoch+oldCount {
				oldProofCount++
				f.getSnapshot(strconv.Itoa(max(number, fakeEpoch))).serveProofs(0)(writer, request)
			} else {
				f.serveHonestly(writer, request)
			}
		}
		wallet = f.reopenWallet(t, wallet, routeRequests("/proof", delayRequests(200*time.Millisecond, serveOldest), f.serveHonestly))
		request, startTime := newRangedRequest(350, 1), time.Now()
		request.LastEpoch = fakeEpoch + oldCount + payment.MaxLifetimeEpochs
		requireSign(t, wallet, request, 1)
		require.Equal(t, 1, oldProofCount)
		require.Less(t, time.Since(startTime), 2*time.Second)
	})
}

// KB1516. Gateways decline a payment from its expiry on, and the ledger refuses it only once the time floor has passed that.
func TestPurchaseJustAfterTheExpiryOfAFailedSaleIsFinal(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		f.clockOffset = -6 * time.Second
		wallet, failed := f.openUsedWallet(t, serveBadGateway), newRequest(350, 1)
		failed.ExpiresAt = uint64(time.Now().Add(DefaultTimeout).Unix())
		requireSend(t, wallet, failed, "unknown", 1)
		wallet, startTime := f.reopenWallet(t, wallet, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/payments" && isExpired(peekPayment(request).ExpiresAt) {
				writeJSON(writer, http.StatusUnprocessableEntity, payment.Problem{Code: "expired"})
			} else {
				f.serveHonestly(writer, request)
			}
		}), time.Now()
		requireSend(t, wallet, newRequest(100, 2), "final", 2)
		require.Less(t, time.Since(startTime), time.Second)
	})
}

// KB1532
func TestDeniedKeyRecordIsRefusedAndBlocksNoPurchase(t *testing.T) {
	for name, selected := range map[string]struct {
		gateways        string // d denies, u is unreachable, and h admits the payment
		expectedOutcome string
	}{"all deny": {"ddd", "refused"}, "one is down": {"ud", "refused"}, "false denials": {"ddh", "final"}} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
				request := newRangedRequest(100, 1)
				request.Payee = payment.ComputeKeyRecord(payment.RecordFirstRecovery, payerKey.GetAddress(), 0, shop)
				denyRecord := func(writer http.ResponseWriter, httpRequest *http.Request) {
					if httpRequest.URL.Path == "/v1/payments" && peekPayment(httpRequest).Payee == request.Payee {
						writeJSON(writer, http.StatusUnprocessableEntity, payment.Problem{Code: codeKeyRecordDenied})
					} else {
						f.serveHonestly(writer, httpRequest)
					}
				}
				var gateways []http.HandlerFunc
				for _, kind := range selected.gateways {
					gateways = append(gateways, map[rune]http.HandlerFunc{'d': denyRecord, 'u': serveBadGateway, 'h': f.serveHonestly}[kind])
				}
				wallet, startTime := f.openUsedWallet(t, gateways...), time.Now()
				_, _, err := wallet.Send(t.Context(), request)
				if requireOutcome(t, err, selected.expectedOutcome); err != nil {
					require.ErrorContains(t, err, codeKeyRecordDenied)
				}
				requireSend(t, wallet, newRequest(350, 2), "final", 2)
				require.Less(t, time.Since(startTime), 5*time.Second)
			})
		})
	}
}

// KB1770. The restored network lacks both payments, and has passed their epoch.
func TestFirstPurchaseAfterARestoreOfTheNetworkIsFinal(t *testing.T) {
	for _, newSale := range []func(uint64, byte) payment.Request{newRequest, newRangedRequest} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			wallet := f.openUsedWallet(t, f.serveHonestly)
			requirePaid(t, wallet, newSale(1, 1), false)
			wallet = f.reopenWallet(t, wallet, f.serveHonestly)
			time.Sleep(time.Minute)
			f.mutex.Lock()
			f.applied = nil
			f.mutex.Unlock()
			requirePaid(t, wallet, newSale(350, 2), false)
			requirePaid(t, wallet, newRequest(100, 3), false)
		})
	}
}

// KB1757. Every proof is over 13 s behind the device's clock.
func TestDistantSaleWithOutdatedProofsIsNotCharged(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, snapshot := f.openUsedWallet(t, f.serveHonestly), f.getSnapshot("latest")
		time.Sleep(20 * time.Second)
		wallet = f.reopenWallet(t, wallet, routeRequests("/proof", snapshot.serveProofs(0), f.serveHonestly))
		f.checkAbandonedDistantSale(t, wallet, newDistantRequest())
	})
}
