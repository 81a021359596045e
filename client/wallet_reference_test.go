package client

// The ledger does not compare references, so these requests depend on what the wallet can find out.

import (
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/walletlog"
	"voltra.dev/voltra/payment"
)

// serveAppliedSale answers a wait for a sale from the applied payments.
func (f *fakeNetwork) serveAppliedSale(writer http.ResponseWriter, request *http.Request) {
	var response payment.SaleResponse
	query := request.URL.Query()
	attestors := requireValue(payment.DecodeAttestors(query.Get("attestors"), f.validatorCount))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, signed := range f.applied {
		if !strings.HasSuffix(request.URL.Path, signed.Reference.String()) || query.Get("amount") != strconv.FormatUint(signed.Amount, 10) {
			continue
		}
		if id := signed.ComputeID(f.GetID()); !strings.Contains(query.Get("known"), id.String()) {
			response.Payments = append(response.Payments, payment.SalePayment{
				Payer: signed.Payer, Sequence: signed.Sequence, ExpiresAt: payment.FormatTime(signed.ExpiresAt), PaymentID: id, Epoch: fakeEpoch,
				Attestations: payment.EncodeAttestations(f.attestOutcome(id, payment.StatusFinal, fakeEpoch, attestors...)),
			})
		}
	}
	writeJSON(writer, http.StatusOK, response)
}

func (f *fakeNetwork) replaceSales(response payment.SaleResponse) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/v1/sales/") {
			writeJSON(writer, http.StatusOK, response)
		} else {
			f.serveHonestly(writer, request)
		}
	}
}

func TestSecondWalletFileFindsARecentPaymentOfTheRequest(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		forged := payment.SaleResponse{Payments: []payment.SalePayment{{Payer: payerKey.GetAddress(), Sequence: 9, ExpiresAt: payment.FormatTime(4e9)}}}
		slow := delayRequests(100*time.Millisecond, f.serveHonestly)
		requireSend(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), newRequest(350, 1), "final", 0)
		second := f.openWallet(t, getWalletPath(t), f.replaceSales(forged), slow, slow)
		requireSend(t, second, newRequest(1, 2), "final", 1)
		second = f.reopenWallet(t, second, f.replaceSales(payment.SaleResponse{}), slow, slow)
		requireSend(t, second, newRequest(350, 1), "final", 0)
		f.requireDebit(t, 351)
	})
}

func TestReopenedSecondWalletFileFindsEachRecentPayment(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		for range 2 {
			wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
			for index := range byte(3) {
				wallet = f.reopenWallet(t, wallet, f.serveHonestly, f.serveHonestly)
				requireSend(t, wallet, newRequest(1, 1+index), "final", uint64(index))
			}
		}
		f.requireDebit(t, 3)
	})
}

func TestRestoredWalletFileFindsOldPaymentsNewestFirst(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		for index := range byte(3) {
			requireSend(t, wallet, newRequest(1, 1+index), "final", uint64(index))
		}
		time.Sleep(2 * foreignCheckPeriod)
		wallet = f.openWallet(t, getWalletPath(t), f.serveHonestly)
		for _, index := range []byte{2, 1, 0} {
			wallet = f.reopenWallet(t, wallet, f.serveHonestly, f.serveHonestly)
			requireSend(t, wallet, newRequest(1, 1+index), "final", uint64(index))
		}
		f.requireDebit(t, 3)
	})
}

// The offline payment takes the coin that the other file has spent, so the wallet skips no coin later.
func TestRestoredWalletFileFindsAPaymentAfterAnOfflineSign(t *testing.T) {
	for _, cancellationDelay := range []time.Duration{0, time.Millisecond, 2 * spentTimeout} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			restored := f.openWallet(t, getWalletPath(t), f.serveHonestly)
			requireSend(t, restored, newRequest(1, 1), "final", 0)
			requireSend(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), newRequest(350, 2), "final", 1)
			restored = f.reopenWallet(t, restored, serveBadGateway)
			requireSign(t, restored, newRequest(1, 3), 1)
			restored = f.reopenWallet(t, restored, func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path == "/v1/voids" {
					delayRequests(cancellationDelay, f.serveHonestly)(writer, request)
				} else {
					f.serveHonestly(writer, request)
				}
			})
			if cancellationDelay == time.Millisecond { // Another process learns of the conflict.
				requireValue(restored.Resume(t.Context()))
				restored = f.reopenWallet(t, restored, f.serveHonestly)
			}
			requireSend(t, restored, newRequest(350, 2), "final", 1)
			f.requireDebit(t, 351)
		})
	}
}

func TestSecondWalletFileFindsAListedPaymentAfterAnHour(t *testing.T) {
	for _, isReopened := range []bool{false, true} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			requireSend(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), newRequest(350, 1), "final", 0)
			second := f.openWallet(t, getWalletPath(t), f.serveHonestly)
			requireSend(t, second, newRequest(1, 2), "final", 1)
			if time.Sleep(time.Hour); isReopened {
				second = f.reopenWallet(t, second, f.serveHonestly)
			}
			requireSend(t, second, newRequest(350, 1), "final", 0)
		})
	}
}

func TestSecondWalletFileFindsAPaymentAfterRewrites(t *testing.T) {
	for _, isReopened := range []bool{false, true} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			requireSend(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), newRequest(350, 1), "final", 0)
			second := f.openWallet(t, getWalletPath(t), f.serveHonestly)
			for index := range byte(4) {
				second.rewriteThreshold = 0
				requireSend(t, second, newRequest(1, 2+index), "final", uint64(1+index))
				if time.Sleep(DefaultRetention / 5); isReopened {
					second = f.reopenWallet(t, second, f.serveHonestly)
				}
			}
			requireSend(t, second, newRequest(350, 1), "final", 0)
			require.Empty(t, second.ListPending())

			time.Sleep(DefaultRetention / 4)
			second.rewriteThreshold = 0
			requireSend(t, second, newRequest(1, 8), "final", 5)
			second = f.reopenWallet(t, second, routeRequests("/v1/sales/", serveNothing, f.serveHonestly))
			requireSend(t, second, newRequest(1, 9), "final", 6) // The wallet has stopped asking.
		})
	}
}

func TestSecondWalletFileFindsAPaymentAfterAnOutage(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		requireSend(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), newRequest(350, 1), "final", 0)
		gateway := newSwitchableGateway(f.serveHonestly)
		second := f.openWallet(t, getWalletPath(t), gateway.serveRequest)
		requireSend(t, second, newRequest(1, 2), "final", 1)
		gateway.setHandler(serveBadGateway)
		time.AfterFunc(3*time.Second, func() { gateway.setHandler(f.serveHonestly) })
		requireSend(t, second, newRequest(350, 1), "final", 0)
	})
}

func TestOneFalseClaimOfAPaymentDelaysAPurchaseByUnderASecond(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		forged := payment.SaleResponse{Payments: []payment.SalePayment{{Payer: payerKey.GetAddress(), ExpiresAt: payment.FormatTime(4e9)}}}
		honest := delayRequests(10*time.Millisecond, f.serveHonestly)
		f.spendCoins(1)
		_, _, err := f.openWallet(t, getWalletPath(t), f.replaceSales(forged), honest, honest).Send(limitTime(t, time.Second), newRequest(350, 2))
		requireOutcome(t, err, "final")
	})
}

func TestSecondWalletFilePaysOnceBeyondTheRetention(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB9", "debit is 700") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		for range 2 {
			_, _, _ = f.openWallet(t, getWalletPath(t), f.replaceSales(payment.SaleResponse{})).Send(t.Context(), newRequest(350, 1))
		}
		f.requireDebit(t, 350)
	})
}

func TestRestoredWalletFilePaysOnceLongAfterAConflict(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB9", "sequence number is 3, expected 1") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		restored := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		requireSend(t, restored, newRequest(1, 1), "final", 0)
		requireSend(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), newRequest(350, 2), "final", 1)
		restored = f.reopenWallet(t, restored, serveBadGateway)
		requireSign(t, restored, newRequest(1, 3), 1)
		restored = f.reopenWallet(t, restored, f.serveHonestly)
		requireSend(t, restored, newRequest(1, 4), "final", 2)
		time.Sleep(time.Hour)
		requireSend(t, f.reopenWallet(t, restored, f.serveHonestly), newRequest(350, 2), "final", 1)
	})
}

// A void spends a coin without a final payment, and a rewrite drops the record that shows who signed it.
func TestRewriteAfterACancellationImpliesNoSecondFile(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB262", "no gateway answered whether another wallet file has paid") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		path := getWalletPath(t)
		wallet := f.openWallet(t, path, f.serveHonestly)
		requireSend(t, wallet, newRequest(1, 1), "final", 0)
		for index := range byte(2) {
			requireSign(t, wallet, newRequest(1, 2+index), 1+uint64(index))
			requireValue(wallet.Cancel(t.Context(), wallet.ListPending()[0].ComputeID(f.GetID())))
		}
		for index := range byte(3) {
			require.NoError(t, wallet.Close())
			wallet = f.openWallet(t, path, serveBadGateway)
			wallet.rewriteThreshold = 0
			requireSend(t, wallet, newRequest(1, 4+index), "unknown", 3+uint64(index))
		}
	})
}

// KB266: the first file has signed the coins that the second one spends, but its own payments have expired.
func TestExpiredCoinsHideNoSecondFile(t *testing.T) {
	for _, hasSecondFile := range []bool{true, false} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			first := f.openWallet(t, getWalletPath(t), f.serveHonestly)
			requireSend(t, first, newRequest(1, 1), "final", 0)
			first = f.reopenWallet(t, first, serveBadGateway)
			for index := range byte(4) {
				requireSign(t, first, newRequest(1, 10+index), 1+uint64(index))
			}
			time.Sleep(time.Hour)
			first = f.reopenWallet(t, first, f.serveHonestly)
			requireSend(t, first, newRequest(1, 2), "final", 1)
			if !hasSecondFile {
				requireSend(t, f.reopenWallet(t, first, serveBadGateway), newRequest(1, 3), "unknown", 2)
				return
			}
			requireSend(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), newRequest(350, 3), "final", 2)
			first = f.reopenWallet(t, first, f.serveHonestly)
			requireSend(t, first, newRequest(1, 4), "final", 3)
			time.Sleep(time.Hour)
			requireSend(t, f.reopenWallet(t, first, f.serveHonestly), newRequest(350, 3), "final", 2)
		})
	}
}

// The wallet stores a conflict as expired if it learns of it after the expiry and no second gateway confirms the account.
func TestUnconfirmedConflictImpliesNoSecondFile(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB262", "no gateway answered whether another wallet file has paid") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly, f.serveHonestly)
		requireSend(t, wallet, newRequest(1, 1), "final", 0)
		f.cancelAsShop(requireSign(t, wallet, newRequest(1, 2), 1))
		expiredRequest := newRequest(1, 3)
		expiredRequest.ExpiresAt = uint64(time.Now().Unix()) - 5
		wallet = f.reopenWallet(t, wallet, f.serveHonestly, f.serveHonestly)
		_, _, err := wallet.Send(t.Context(), expiredRequest)
		require.ErrorContains(t, err, "expired")
		time.Sleep(time.Hour)
		wallet = f.reopenWallet(t, wallet, f.serveHonestly, serveBadGateway)
		requireSend(t, wallet, newRequest(1, 4), "final", 2)
		time.Sleep(time.Minute)
		requireSend(t, f.reopenWallet(t, wallet, serveBadGateway), newRequest(1, 5), "unknown", 3)
	})
}

// A scan of all freed coins for each payment that reuses one would make an open quadratic.
func TestExpiredCoinsDoNotSlowAnOpen(t *testing.T) {
	measureOpen := func(reason payment.Reason) time.Duration {
		var content walletlog.Content
		for _, record := range []walletlog.Record{{State: walletlog.StatePending}, {State: walletlog.StateRefused, Reason: reason}, {State: walletlog.StatePending}} {
			for record.Signed.Sequence = range uint64(2 * maxPendingCount) {
				content.Records = append(content.Records, record)
			}
		}
		minDuration := time.Hour
		for range 3 {
			startTime := time.Now()
			require.False(t, newWalletState(content).hasSkippedCoin)
			minDuration = min(minDuration, time.Since(startTime))
		}
		return minDuration
	}
	require.Less(t, measureOpen(payment.ReasonExpired), 10*measureOpen(payment.ReasonConflict)+time.Second)
}
