package client

// The wallet knows its next coin, and one gateway's unproven answer causes nothing lasting.

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/walletstate"
	"voltra.dev/voltra/payment"
)

// replaceInResponses returns a gateway that replaces each match of pattern in the honest response.
func (f *fakeNetwork) replaceInResponses(pattern, replacement string) http.HandlerFunc {
	expression := regexp.MustCompile(pattern)
	return func(writer http.ResponseWriter, request *http.Request) {
		recorder := httptest.NewRecorder()
		f.serveHonestly(recorder, request)
		writer.WriteHeader(recorder.Code)
		_, _ = writer.Write(expression.ReplaceAll(recorder.Body.Bytes(), []byte(replacement)))
	}
}

func (f *fakeNetwork) forgeSequence(sequence uint64) http.HandlerFunc {
	return f.replaceInResponses(`"next_sequence":"\d+"`, `"next_sequence":"`+strconv.FormatUint(sequence, 10)+`"`)
}

func delayRequests(delay time.Duration, handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		select {
		case <-time.After(delay):
			handler(writer, request)
		case <-request.Context().Done():
		}
	}
}

// forgetSpentCoins returns an honest gateway whose retention excludes the coins that are spent by now.
func (f *fakeNetwork) forgetSpentCoins() http.HandlerFunc {
	forgottenCount := f.getAccount().NextSequence
	return f.serveQueriesOnly(func(writer http.ResponseWriter, request *http.Request) {
		var body bytes.Buffer
		request.Body = io.NopCloser(io.TeeReader(request.Body, &body))
		if signed, _ := readPayment(request); signed.Sequence < forgottenCount {
			writeJSON(writer, http.StatusAccepted, payment.Response{PaymentID: signed.ComputeID(f.GetID()), IsForgotten: true})
			return
		}
		request.Body = io.NopCloser(&body)
		f.serveHonestly(writer, request)
	})
}

func (f *fakeNetwork) reopenWallet(t *testing.T, wallet *Wallet, handlers ...http.HandlerFunc) *Wallet {
	t.Helper()
	require.NoError(t, wallet.Close())
	reopened := f.openWallet(t, wallet.config.Path, handlers...)
	reopened.config.ConfirmUnpaid = wallet.config.ConfirmUnpaid
	return reopened
}

// spendCoins makes payments of 1 from another device.
func (f *fakeNetwork) spendCoins(count int) {
	for range count {
		f.applyPayment(f.signPayment(f.getAccount().NextSequence, 1))
	}
}

func newLastingRequest(amount uint64, reference byte) payment.Request {
	request := newRequest(amount, reference)
	request.ExpiresAt = uint64(time.Now().Add(24 * time.Hour).Unix())
	return request
}

func TestOfflineSignUsesTheNextCoin(t *testing.T) {
	for name, runHistory := range map[string]func(*testing.T, *fakeNetwork, *Wallet) *Wallet{
		"refused sale": func(t *testing.T, f *fakeNetwork, wallet *Wallet) *Wallet {
			f.cancelAsShop(requireSign(t, wallet, newRequest(1, 2), 0))
			time.Sleep(6 * time.Second)
			f.applyPayment(new(requireSign(t, wallet, newRequest(1, 3), 1)))
			return wallet
		},
		"new file": func(t *testing.T, f *fakeNetwork, wallet *Wallet) *Wallet {
			f.spendCoins(3)
			wallet.config.ConfirmUnpaid = confirmAnyRequest
			f.applyPayment(new(requireSign(t, wallet, newRequest(1, 2), 3)))
			return wallet
		},
		"new file, expired sale and compaction": func(t *testing.T, f *fakeNetwork, wallet *Wallet) *Wallet {
			f.spendCoins(3)
			wallet.config.ConfirmUnpaid = confirmAnyRequest
			requireSign(t, wallet, newRequest(1, 2), 3)
			time.Sleep(2 * DefaultLifetime)
			wallet.rewriteThreshold = 0
			requireValue(wallet.Resume(t.Context()))
			return wallet
		},
		"conflict after the expiry, without an account answer": func(t *testing.T, f *fakeNetwork, wallet *Wallet) *Wallet {
			f.cancelAsShop(requireSign(t, wallet, newRequest(1, 2), 0))
			time.Sleep(2 * DefaultLifetime)
			wallet = f.reopenWallet(t, wallet, f.serveHonestly, serveBadGateway)
			requireValue(wallet.Resume(t.Context()))
			return wallet
		},
		"beyond the retention": func(t *testing.T, f *fakeNetwork, wallet *Wallet) *Wallet {
			f.applyPayment(new(requireSign(t, wallet, newRequest(1, 2), 0)))
			time.Sleep(time.Hour)
			wallet = f.reopenWallet(t, wallet, f.forgetSpentCoins())
			f.applyPayment(new(requireSign(t, wallet, newRequest(1, 3), 1)))
			return wallet
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
				wallet := runHistory(t, f, f.openWallet(t, getWalletPath(t), f.serveHonestly))
				requireSign(t, confirmSubmissions(f.reopenWallet(t, wallet, serveBadGateway)), newRequest(1, 9), f.getAccount().NextSequence)
			})
		})
	}
}

func TestResumeSignsNoSpentCoin(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		f.spendCoins(5)
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		wallet.config.ConfirmUnpaid = confirmAnyRequest
		requireSign(t, wallet, newRequest(1, 2), 5)
		wallet = f.reopenWallet(t, wallet, f.forgetSpentCoins())
		requireOutcome(t, requireValue(wallet.Resume(t.Context()))[0].Err, "final")
		require.Empty(t, wallet.ListPending())
	})
}

func TestSignReplacesOnlyAfterItsRefusalAPaymentThatVersion1ListsAsDeclined(t *testing.T) {
	for _, references := range [][]byte{{1, 2}, {2, 1}} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
			require.NoError(t, wallet.log.Append(&walletstate.Write{Record: walletstate.Record{State: walletstate.StateDeclined, Signed: *f.signPayment(0, 350)}}))
			wallet = f.reopenWallet(t, wallet, f.serveHonestly)
			setKeepSigned(wallet, true)
			var series []payment.Signed
			for _, reference := range references {
				series = append(series, requireValue(wallet.Sign(t.Context(), newRequest(350, reference))))
				requireSubmit(t, wallet.config.Client, series[len(series)-1], "final")
			}
			requireSubmit(t, wallet.config.Client, *f.signPayment(0, 350), "refused")
			f.requireDebit(t, 700)
		})
	}
}

// The file has no final payment, so only its stored count shows that the earlier coins are spent.
func TestUnconfirmedLowSequenceNumberSelectsNoSpentCoin(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		f.spendCoins(3)
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		wallet.config.ConfirmUnpaid = confirmAnyRequest
		requireSign(t, wallet, newRequest(1, 2), 3)
		time.Sleep(2 * DefaultLifetime)
		requireOutcome(t, requireValue(wallet.Resume(t.Context()))[0].Err, "refused")
		requireSign(t, f.reopenWallet(t, wallet, f.forgeSequence(1), serveBadGateway), newRequest(1, 3), 3)
	})
}

func TestOneDeclineDoesNotMakeResumeCancel(t *testing.T) {
	checkResumeAfterFalseDecline(t, serveBadGateway)
}

func checkSignBehindRateLimit(t *testing.T, problem payment.Problem) {
	t.Helper()
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		limited := delayRequests(50*time.Millisecond, func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasPrefix(request.URL.Path, "/v1/accounts/") {
				writeJSON(writer, http.StatusTooManyRequests, problem)
			} else {
				f.serveHonestly(writer, request)
			}
		})
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		abandoned := requireSign(t, wallet, newRequest(350, 1), 0)
		requireSign(t, f.reopenWallet(t, wallet, serveBadGateway, limited, limited), newRequest(1, 2), 1)
		requireSubmit(t, f.newClient(t, f.serveHonestly), abandoned, "refused")
	})
}

func TestErrorOfOneProxyDoesNotMakeSignOffline(t *testing.T) {
	checkSignBehindRateLimit(t, payment.Problem{Code: "rate_limited"})
}

func TestRateLimitOfProxiesDoesNotMakeSignOffline(t *testing.T) {
	checkSignBehindRateLimit(t, payment.Problem{})
}

func TestOneFalseBalanceDoesNotMakeAnUnfundedWalletSign(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		empty := f.replaceInResponses(`"balance":"\d+"`, `"balance":"0"`)
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly, empty, empty)
		_, err := wallet.Sign(t.Context(), newRequest(1, 1))
		requireOutcome(t, err, "declined")
	})
}

func checkResumeAfterFalseDecline(t *testing.T, secondGateway http.HandlerFunc) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveQueriesOnly(serveDecline), secondGateway, serveBadGateway)
		requireSend(t, wallet, newRequest(350, 1), "unknown", 0)
		requireOutcome(t, requireValue(f.reopenWallet(t, wallet, f.serveHonestly).Resume(t.Context()))[0].Err, "final")
	})
}

func TestFalseRefusalReasonDoesNotFailTheNextPurchase(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.replaceInResponses(`"expired"`, `"conflict"`))
		requireSign(t, wallet, newRequest(50, 1), 0)
		time.Sleep(2 * DefaultLifetime)
		requireSend(t, wallet, newRequest(1, 2), "final", 0)

		wallet = f.reopenWallet(t, wallet, f.replaceInResponses(`"conflict"`, `"expired"`))
		requireSign(t, wallet, newRequest(50, 3), 1)
		requireSend(t, wallet, newRequest(1, 4), "final", 2)
	})
}

func TestFalseExpiryOfACancelledPaymentDoesNotFailTheNextPurchase(t *testing.T) {
	for _, responseDelay := range []time.Duration{0, 1500 * time.Millisecond} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			wallet := f.openWallet(t, getWalletPath(t), func(writer http.ResponseWriter, request *http.Request) {
				if f.replaceInResponses(`"conflict"`, `"expired"`)(writer, request); request.URL.Path == "/v1/voids" {
					sleepFor(request.Context(), responseDelay)
				}
			})
			requireSign(t, wallet, newRequest(50, 1), 0)
			time.Sleep(DefaultLifetime - time.Second)
			requireSend(t, wallet, newRequest(1, 2), "final", 1)
		})
	}
}

func TestKeepSignedAllowsSendAfterTheShopHasSubmitted(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		setKeepSigned(wallet, true)
		f.applyPayment(new(requireSign(t, wallet, newRequest(1, 1), 0)))
		requireSend(t, wallet, newRequest(1, 2), "final", 1)
	})
}

func TestCancelSpendsTheCoinOfAnExpiredPaymentBeforeItReturns(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		expired := requireSign(t, wallet, newRequest(1, 1), 0)
		time.Sleep(2 * DefaultLifetime)
		wallet = confirmSubmissions(f.reopenWallet(t, wallet, serveBadGateway))
		signed := requireSign(t, wallet, newRequest(1, 2), 1)
		wallet = f.reopenWallet(t, wallet, delayRequests(50*time.Millisecond, f.serveHonestly))
		requireValue(wallet.Cancel(t.Context(), expired.ComputeID(f.GetID())))
		require.NoError(t, wallet.Close())
		wallet.config.Client.Close()
		requireSubmit(t, f.newClient(t, f.serveHonestly), signed, "final")
	})
}

func TestGapIsFilledAfterALongOutage(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		gateway := newSwitchableGateway(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != "/v1/payments" {
				f.serveHonestly(writer, request)
			}
		})
		wallet, request := f.openWallet(t, getWalletPath(t), gateway.serveRequest), newLastingRequest(350, 2)
		setKeepSigned(wallet, true)
		requireSign(t, wallet, newRequest(1, 1), 0)
		requireSign(t, wallet, request, 1)
		time.Sleep(2 * DefaultLifetime)
		requireSend(t, wallet, request, "unknown", 1)
		time.Sleep(time.Hour)
		gateway.setHandler(f.serveHonestly)
		requireSend(t, wallet, request, "final", 1)
	})
}

func TestOutcomesOfASubmittedSeriesAreLearnedFromSlowGateways(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveQueriesOnly(delayRequests(1500*time.Millisecond, f.serveHonestly)))
		for index := range byte(5) {
			f.applyPayment(new(requireSign(t, wallet, newRequest(1, 1+index), uint64(index))))
		}
		requireSend(t, wallet, newRequest(1, 9), "final", 5)
		require.Empty(t, wallet.ListPending())
	})
}

func TestSignDoesNotReturnADiscardedPayment(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		f.cancelAsShop(requireSign(t, wallet, newRequest(1, 1), 0))
		time.Sleep(time.Hour)
		wallet = f.reopenWallet(t, wallet, f.forgetSpentCoins())
		_, err := wallet.Sign(t.Context(), newRequest(1, 1))
		requireOutcome(t, err, "unknown")
		require.Empty(t, f.reopenWallet(t, wallet, serveBadGateway).ListPending())
	})
}

func TestTrustingWalletRepeatsAnOutcomeBeyondTheRetention(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		gateway := newSwitchableGateway(f.serveHonestly)
		wallet := f.openWallet(t, getWalletPath(t), gateway.serveRequest)
		wallet.config.Client.config.TrustGateways = true
		requireSend(t, wallet, newRequest(1, 1), "final", 0)
		gateway.setHandler(f.forgetSpentCoins())
		requireSend(t, wallet, newRequest(1, 1), "final", 0)
	})
}

func TestRequestIsPayableAfterAFalseSequenceNumberOfTheOnlyGateway(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, request := f.openWallet(t, getWalletPath(t), f.forgeSequence(5000)), newLastingRequest(350, 1)
		_, _, _ = wallet.Send(t.Context(), request)
		_, _, err := f.reopenWallet(t, wallet, f.serveHonestly).Send(t.Context(), request)
		requireOutcome(t, err, "final")
	})
}

// KB50
func TestTwoFalseDeclinesDoNotMakeResumeCancel(t *testing.T) {
	checkResumeAfterFalseDecline(t, serveDecline)
}

// KB50
func TestOneFalseDeclineDoesNotMakeTheNextPurchaseCancel(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveQueriesOnly(serveDecline), serveBadGateway, serveBadGateway)
		requireSend(t, wallet, newRequest(350, 1), "unknown", 0)
		wallet = f.reopenWallet(t, wallet, f.serveHonestly)
		requireSend(t, wallet, newRequest(1, 2), "declined", 0)
		requireOutcome(t, requireValue(wallet.Resume(t.Context()))[0].Err, "final")
		requireSend(t, wallet, newRequest(1, 2), "final", 1)
		f.requireDebit(t, 351)
	})
}

// The refusal arrives first, so the wallet signs a filler. The later payment then shows that its coin is spent.
func TestResumeLeavesNoFillerOfASpentCoin(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		setKeepSigned(wallet, true)
		cancelled := requireSign(t, wallet, newRequest(1, 1), 0)
		requireSign(t, wallet, newLastingRequest(1, 2), 1)
		f.cancelAsShop(cancelled)
		time.Sleep(2 * DefaultLifetime)
		wallet = f.reopenWallet(t, wallet, serveBadGateway)
		requireValue(wallet.Cancel(t.Context(), cancelled.ComputeID(f.GetID())))
		wallet = f.reopenWallet(t, wallet, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/voids" {
				f.serveHonestly(writer, request)
			} else {
				delayRequests(400*time.Millisecond, f.serveHonestly)(writer, request)
			}
		})
		requireOutcome(t, requireValue(wallet.Resume(t.Context()))[1].Err, "final")
		require.Empty(t, wallet.ListPending())
	})
}
