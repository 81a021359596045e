package client

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/payment"
)

func requireSubmit(t *testing.T, c *Client, signed payment.Signed, expectedOutcome string) {
	t.Helper()
	_, err := c.Submit(t.Context(), &signed, ExpectAnySale())
	requireOutcome(t, err, expectedOutcome)
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected it to contain %q", err, expected)
	}
}

func TestDeclineIsProvisionalAndTheRefusalSurvivesATopUp(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		c, signed := f.newClient(t, f.serveHonestly, f.serveHonestly), f.signPayment(0, unfundedAmount)
		var codes []string
		c.config.OnDeclined = func(decline Decline) { codes = append(codes, decline.Code) }
		_, err := c.Submit(t.Context(), signed, ExpectAnySale())
		if refusal, isRefused := errors.AsType[*RefusedError](err); !isRefused || !slices.Equal(codes, []string{refusal.Code}) || refusal.Code != "insufficient_funds" {
			t.Fatalf("error is %v after the declines %v", err, codes)
		}
		f.addFunds(1)
		requireSubmit(t, c, *signed, "refused")
	})
}

// The liars pass on every void that they receive.
func TestForgedDeclinesDoNotCancelAFundedPayment(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		liar := f.serveQueriesOnly(func(writer http.ResponseWriter, request *http.Request) {
			if _, void := readPayment(request); void != nil {
				f.applyVoid(void)
			}
			serveDecline(writer, request)
		})
		requireSend(t, f.openWallet(t, getWalletPath(t), liar, liar, liar, f.serveHonestly), newRequest(350, 1), "final", 0)
	})
}

func TestContestedPaymentIsReportedBeforeItsOutcome(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		start := time.Now()
		c := f.newClient(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodGet {
				writeJSON(writer, http.StatusOK, payment.Response{IsContested: time.Since(start) > 250*time.Millisecond})
				return
			}
			time.Sleep(time.Second)
			f.serveHonestly(writer, request)
		})
		var delays []time.Duration
		c.config.OnContested = func(payment.ID) { delays = append(delays, time.Since(start)) }
		if requireSubmit(t, c, *f.signPayment(0, 1), "final"); !slices.Equal(delays, []time.Duration{300 * time.Millisecond}) {
			t.Errorf("OnContested is called after %v, expected once after 300 ms", delays)
		}
	})
}

func TestCancelEndsAsRefusedOrFinal(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.listGateways("decline stall honest")...)
		c, shopKey := wallet.config.Client, payment.NewKey(genesis.DeriveTestWalletSeed(1))
		var secret payment.Secret
		for _, cancelPayment := range []func(*payment.Signed) (Result, error){
			func(signed *payment.Signed) (Result, error) { return c.CancelWithKey(t.Context(), signed, shopKey) },
			func(signed *payment.Signed) (Result, error) { return c.CancelWithSecret(t.Context(), signed, secret) },
			func(signed *payment.Signed) (Result, error) {
				settlement := requireValue(wallet.Cancel(t.Context(), signed.ComputeID(f.GetID())))[0]
				return settlement.Result, settlement.Err
			},
		} {
			for _, expected := range []string{"refused", "final"} {
				request := newRequest(1, 0)
				request.Reference, secret = NewReference()
				signed := requireValue(wallet.Sign(t.Context(), request))
				if expected == "final" {
					f.applyPayment(&signed)
				}
				_, err := cancelPayment(&signed)
				requireOutcome(t, err, expected)
				requireSubmit(t, c, signed, expected)
			}
		}
		f.requireDebit(t, 3)
		_, err := c.CancelWithKey(t.Context(), f.signPayment(9, 1), payment.NewKey([32]byte{1}))
		requireErrorText(t, err, "neither the payer nor the payee")
	})
}

func TestNextPurchaseNeverChargesAnEarlierSale(t *testing.T) {
	for name, failSale := range map[string]func(*testing.T, *fakeNetwork, *Wallet) payment.Signed{
		"never submitted": func(t *testing.T, _ *fakeNetwork, wallet *Wallet) payment.Signed {
			setKeepSigned(wallet, true)
			requireValue(wallet.Sign(t.Context(), newRequest(50, 1)))
			return requireValue(wallet.Sign(t.Context(), newRequest(60, 2)))
		},
		"declined at the shop": func(t *testing.T, f *fakeNetwork, wallet *Wallet) payment.Signed {
			signed := requireValue(wallet.Sign(t.Context(), newRequest(unfundedAmount, 1)))
			requireSubmit(t, f.newClient(t, f.serveHonestly), signed, "refused")
			return signed
		},
	} {
		for _, method := range []string{"Send", "Sign"} {
			t.Run(name+"/"+method, func(t *testing.T) {
				runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
					path := getWalletPath(t)
					wallet := f.openWallet(t, path, f.serveQueriesOnly(serveDecline))
					failed := failSale(t, f, wallet)
					requireValue(0, wallet.Close())
					f.addFunds(350)

					wallet = f.openWallet(t, path, f.serveHonestly)
					start := time.Now()
					if method == "Sign" {
						requireSubmit(t, wallet.config.Client, requireValue(wallet.Sign(t.Context(), newRequest(350, 9))), "final")
					} else {
						requireSend(t, wallet, newRequest(350, 9), "final", failed.Sequence+1)
					}
					if latency := time.Since(start); latency > 2*time.Second {
						t.Errorf("the next purchase took %v", latency)
					}
					requireSubmit(t, wallet.config.Client, failed, "refused")
					f.requireDebit(t, 0)
				})
			})
		}
	}
}

func TestSeriesOfSignedPaymentsBecomesFinal(t *testing.T) {
	for _, gap := range []time.Duration{0, 10 * time.Second} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
			setKeepSigned(wallet, true)
			var series []payment.Signed
			for index := range byte(5) {
				series = append(series, requireValue(wallet.Sign(t.Context(), newRequest(1, 1+index))))
				time.Sleep(gap)
			}
			for _, signed := range series {
				requireSubmit(t, wallet.config.Client, signed, "final")
			}
		})
	}
}

func TestSignReplacesThePaymentOfARequestThatTheShopHadRefused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, request := f.openWallet(t, getWalletPath(t), f.serveHonestly), newRequest(unfundedAmount, 1)
		requireSubmit(t, wallet.config.Client, requireValue(wallet.Sign(t.Context(), request)), "refused")
		f.addFunds(1)
		for range 2 {
			requireSubmit(t, wallet.config.Client, requireValue(wallet.Sign(t.Context(), request)), "final")
		}
		f.requireDebit(t, genesis.TestWalletBalance)
	})
}

func TestPurchaseFailsUnsignedIfItCannotBecomeFinal(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveQueriesOnly(serveNothing))
		requireDecline := func(expectedCode string, expectedPendingCount int) {
			start := time.Now()
			_, _, sendError := wallet.Send(t.Context(), newRequest(1, 2))
			_, signError := wallet.Sign(t.Context(), newRequest(1, 3))
			for _, err := range []error{sendError, signError} {
				requireOutcome(t, err, "declined")
				requireErrorText(t, err, expectedCode)
			}
			if pending := wallet.ListPending(); len(pending) != expectedPendingCount || time.Since(start) > 6*time.Second {
				t.Errorf("pending payments are %v after %v", pending, time.Since(start))
			}
		}
		f.balance = 0
		requireDecline("insufficient_funds", 0)
		f.addFunds(100)
		requireValue(wallet.Sign(t.Context(), newRequest(50, 1)))
		time.Sleep(2 * DefaultLifetime)
		requireDecline("earlier_payment_pending", 1)
	})
}

func TestWalletSkipsARefusedCoinThatAnAccountQueryMisses(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		path, oldAccount := getWalletPath(t), f.getAccount()
		serveOldAccount := func(writer http.ResponseWriter, request *http.Request) {
			if strings.Contains(request.URL.Path, "accounts") {
				writeJSON(writer, http.StatusOK, oldAccount)
			} else {
				f.serveHonestly(writer, request)
			}
		}
		wallet := f.openWallet(t, path, serveOldAccount)
		requireSend(t, wallet, newRequest(unfundedAmount, 1), "refused", 0)
		requireValue(0, wallet.Close())
		requireSend(t, f.openWallet(t, path, serveOldAccount), newRequest(1, 2), "final", 1)
	})
}

func TestErrorsNameAWrongClock(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		request := newRequest(1, 1)
		request.ExpiresAt = uint64(time.Now().Unix() - 60)
		expired, _ := payerKey.Sign(f.GetID(), payment.Payment{Payee: shop, Amount: 1, ExpiresAt: request.ExpiresAt})
		for offset, expected := range map[time.Duration]string{2 * time.Minute: "is 2m0s behind", -6 * time.Minute: "is 6m0s ahead of", 0: ""} {
			wallet := f.openWallet(t, getWalletPath(t), func(writer http.ResponseWriter, request *http.Request) {
				writer.Header().Set("Date", time.Now().Add(offset).UTC().Format(http.TimeFormat))
				f.serveHonestly(writer, request)
			})
			_, _, err := wallet.Send(t.Context(), request)
			requireErrorText(t, err, expected)
			_, err = wallet.config.Client.Submit(t.Context(), &expired, ExpectAnySale())
			if requireErrorText(t, err, expected); strings.Contains(err.Error(), "clock") != (offset != 0) {
				t.Errorf("error is %v with an offset of %v", err, offset)
			}
		}
	})
}

func TestGatewaysOfAnotherNetworkAreIgnored(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		other := newFakeNetwork(t, 6)
		other.addFunds(1)
		c := f.newClient(t, other.serveHonestly)
		_, accountError := c.GetAccount(t.Context(), shop)
		_, submitError := c.Submit(t.Context(), f.signPayment(0, 1), ExpectAnySale())
		if !errors.Is(accountError, ErrWrongNetwork) || !errors.Is(submitError, ErrWrongNetwork) {
			t.Errorf("errors are %v and %v", accountError, submitError)
		}
		if account, err := f.newClient(t, other.serveHonestly, other.serveHonestly, f.serveHonestly).GetAccount(t.Context(), shop); account.Account != f.getAccount() {
			t.Errorf("account is %+v with error %v", account, err)
		}
	})
}

// The refusal of the expired payment arrives after that of the cancelled one.
func TestExpiryDoesNotFreeTheCoinOfACancelledPayment(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), func(writer http.ResponseWriter, request *http.Request) {
			recorder := httptest.NewRecorder()
			if f.serveHonestly(recorder, request); strings.Contains(recorder.Body.String(), `"expired"`) {
				time.Sleep(100 * time.Millisecond)
			}
			writer.WriteHeader(recorder.Code)
			_, _ = recorder.Body.WriteTo(writer)
		})
		lasting := newRequest(50, 1)
		lasting.ExpiresAt = uint64(time.Now().Add(time.Hour).Unix())
		setKeepSigned(wallet, true)
		requireValue(wallet.Sign(t.Context(), lasting))
		requireValue(wallet.Sign(t.Context(), newRequest(60, 2)))
		setKeepSigned(wallet, false)
		time.Sleep(2 * DefaultLifetime)
		requireSend(t, wallet, newRequest(1, 3), "final", 1)
	})
}

func TestSequenceGapIsReportedAndIsNoRefusal(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		c, signed := f.newClient(t, f.serveHonestly), f.signPayment(1, 1)
		var codes []string
		c.config.OnDeclined = func(decline Decline) { codes = append(codes, decline.Code) }
		_, err := c.Submit(t.Context(), signed, ExpectAnySale())
		requireOutcome(t, err, "unknown")
		if requireErrorText(t, err, "waits for an earlier payment of the payer"); !slices.Equal(codes, []string{"earlier_payment_pending"}) {
			t.Errorf("OnDeclined has received %v, expected earlier_payment_pending once", codes)
		}
		requireSubmit(t, c, *f.signPayment(0, 1), "final")
		requireSubmit(t, c, *signed, "final")
	})
}

// The clock of the validators is behind the device's, so the void is in time for them.
func TestFalseExpiryJustAfterTheExpiryDoesNotFailTheNextPurchase(t *testing.T) {
	requirePurchaseAfterFalseExpiry(t, 0, 450*time.Millisecond, maxClockOffset)
}

// KB263
func TestFalseExpiryWithALateCheckpointTimeDoesNotFailTheNextPurchase(t *testing.T) {
	requirePurchaseAfterFalseExpiry(t, 5*time.Minute)
}

// requirePurchaseAfterFalseExpiry makes a purchase at each delay after the expiry of an abandoned sale, whose void spends the coin.
func requirePurchaseAfterFalseExpiry(t *testing.T, delays ...time.Duration) {
	for _, delay := range delays {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			var abandoned payment.Signed
			liar := f.replaceInResponses(`"conflict"`, `"expired"`)
			wallet := f.openWallet(t, getWalletPath(t), routeRequests("/v1/voids", func(writer http.ResponseWriter, request *http.Request) {
				f.mutex.Lock()
				f.applied = []payment.Signed{{Payment: abandoned.GetVoidEntry()}}
				f.mutex.Unlock()
				liar(writer, request)
			}, liar))
			abandoned = requireSign(t, wallet, newRequest(50, 1), 0)
			time.Sleep(DefaultLifetime + delay)
			requireSend(t, wallet, newRequest(1, 2), "final", 1)
		})
	}
}

func TestCoinOfAJustExpiredPaymentIsReused(t *testing.T) {
	for index := range 2 {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly, []http.HandlerFunc{f.serveHonestly, serveNothing}[index])
			requireSign(t, wallet, newRequest(50, 1), 0)
			time.Sleep(DefaultLifetime)
			requireSend(t, wallet, newRequest(1, 2), "final", 0)
		})
	}
}

// The void of an unfunded payment spends the coin before the expiry, and the refusal arrives after it.
func TestFalseExpiryOfAnUnfundedPaymentDoesNotFailTheNextPurchase(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		request, liar := newRequest(unfundedAmount, 1), f.replaceInResponses(`"conflict"`, `"expired"`)
		request.ExpiresAt = uint64(time.Now().Unix() + 1)
		time.Sleep(maxAccountAge / 2)
		currentTime := time.Now().Add(maxAccountAge)
		serveAccount := func(writer http.ResponseWriter, request *http.Request) {
			if time.Now().Before(currentTime) {
				f.forgeSequence(0)(writer, request)
			} else {
				f.serveHonestly(writer, request)
			}
		}
		wallet := f.openWallet(t, getWalletPath(t), routeRequests("/v1/voids", func(writer http.ResponseWriter, request *http.Request) {
			liar(writer, request)
			sleepFor(request.Context(), maxAccountAge/2)
		}, routeRequests("/v1/accounts/", serveAccount, liar)))
		requireSend(t, wallet, request, "refused", 0)
		requireSend(t, wallet, newRequest(1, 2), "final", 1)
	})
}
