package client

// Several devices, restored files and lying gateways cause neither a second payment nor a failed purchase.

import (
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/payment"
)

func confirmAnyRequest(payment.Request) bool { return true }

func confirmAnySubmission([]payment.Signed) bool { return true }

// confirmSubmissions makes wallet state that the shops have submitted its earlier payments.
func confirmSubmissions(wallet *Wallet) *Wallet {
	wallet.config.ConfirmSubmitted = confirmAnySubmission
	return wallet
}

func newRangedRequest(amount uint64, reference byte) payment.Request {
	request := newRequest(amount, reference)
	request.ExpiresAt, request.LastEpoch = uint64(time.Now().Add(5*time.Minute).Unix()), fakeEpoch+200
	return request
}

// openUsedWallet returns a wallet whose file has spent coin 0 on 1 minor unit.
func (f *fakeNetwork) openUsedWallet(t *testing.T, handlers ...http.HandlerFunc) *Wallet {
	wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
	requireSend(t, wallet, newRequest(1, 0), "final", 0)
	return f.reopenWallet(t, wallet, handlers...)
}

func requirePaid(t *testing.T, wallet *Wallet, request payment.Request, isRepeat bool) Result {
	t.Helper()
	_, result, err := wallet.Send(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, isRepeat, result.IsRepeat, "IsRepeat")
	return result
}

// KB9
func TestRangedRequestIsPaidOnceByAnyFile(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		first, restoredPath := f.openWallet(t, getWalletPath(t), f.serveHonestly), getWalletPath(t)
		requirePaid(t, first, newRangedRequest(1, 1), false)
		require.NoError(t, os.WriteFile(restoredPath, requireValue(os.ReadFile(first.config.Path)), 0o600))
		request := newRangedRequest(350, 2)
		requirePaid(t, first, request, false)
		for _, path := range []string{restoredPath, getWalletPath(t)} {
			other := f.openWallet(t, path, f.serveHonestly)
			for range 2 {
				require.Equal(t, payment.StatusDuplicate, requirePaid(t, other, request, true).Status)
				other = f.reopenWallet(t, other, serveBadGateway)
			}
		}
		f.requireDebit(t, 351)
	})
}

// KB240
func TestRangedPurchaseOfASecondPhoneMakesNoQuery(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		requirePaid(t, wallet, newRangedRequest(1, 1), false)
		for round := range byte(5) {
			f.spendCoins(3)
			wallet = f.reopenWallet(t, wallet, serveNothing, func(writer http.ResponseWriter, request *http.Request) {
				require.Equal(t, http.MethodPost, request.Method, request.URL.Path)
				f.serveHonestly(writer, request)
			})
			start := time.Now()
			requirePaid(t, wallet, newRangedRequest(350, 10+round), false)
			require.Less(t, time.Since(start), time.Second)
			f.spendCoins(1)
			requireSubmit(t, wallet.config.Client, requireValue(wallet.Sign(t.Context(), newRangedRequest(350, 20+round))), "final")
		}
	})
}

func TestNewFilePaysARangedRequestWithoutAnAccountAnswer(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		f.spendCoins(3)
		requirePaid(t, f.openWallet(t, getWalletPath(t), routeRequests("/v1/accounts/", serveNothing, f.serveHonestly)), newRangedRequest(350, 2), false)
	})
}

func TestExactPurchaseNeedsNoAccountAnswer(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openUsedWallet(t, serveNothing, routeRequests("/v1/accounts/", serveNothing, f.serveHonestly))
		requireSign(t, wallet, newRequest(50, 1), 1)
		start := time.Now()
		requireSend(t, wallet, newRequest(350, 2), "final", 2)
		require.Less(t, time.Since(start), 5*time.Second)
	})
}

// KB9
func TestExactRequestNeedsAConfirmationAfterASkippedCoin(t *testing.T) {
	for name, getGateway := range map[string]func(*fakeNetwork) http.HandlerFunc{
		"honest":             func(f *fakeNetwork) http.HandlerFunc { return f.serveHonestly },
		"beyond the history": (*fakeNetwork).forgetSpentCoins,
		"busy for reads": func(f *fakeNetwork) http.HandlerFunc {
			return routeRequests("/proof", f.serveHonestly, routeRequests("/v1/accounts/", func(writer http.ResponseWriter, _ *http.Request) {
				writeJSON(writer, http.StatusServiceUnavailable, payment.Problem{Code: "not_ready"})
			}, f.forgetSpentCoins()))
		},
		"low sequence number": func(f *fakeNetwork) http.HandlerFunc { return f.forgeSequence(0) },
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
				requirePaid(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), newRequest(350, 1), false)
				second := f.openWallet(t, getWalletPath(t), getGateway(f))
				for _, delay := range []time.Duration{time.Hour, 30 * 24 * time.Hour} {
					time.Sleep(delay)
					_, _, err := second.Send(t.Context(), newRequest(350, 1))
					requireErrorText(t, err, CodeConfirmationRequired)
					second.rewriteThreshold = 0
					requirePaid(t, second, newRequest(1, 0), false)
					second = f.reopenWallet(t, second, f.serveHonestly)
				}
				second.config.ConfirmUnpaid = func(request payment.Request) bool { return request.Amount == 10 }
				requirePaid(t, second, newRequest(10, 2), false)
				time.Sleep(24 * time.Hour)
				requirePaid(t, second, newRequest(20, 3), false)
				f.requireDebit(t, 382)
			})
		})
	}
}

// The cancellation of the first sale is refused by the other file's payment, and not by a void.
func TestRefusedSaleHidesNoPaymentOfAnotherFile(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		requireSign(t, wallet, newRequest(50, 1), 0)
		requirePaid(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), newRequest(350, 2), false)
		_, _, err := wallet.Send(t.Context(), newRequest(350, 2))
		requireErrorText(t, err, CodeConfirmationRequired)
	})
}

// KB262
func TestCancellationsImplyNoSecondFile(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly, serveBadGateway)
		requireValue(wallet.Cancel(t.Context(), new(requireSign(t, wallet, newRequest(50, 1), 0)).ComputeID(f.GetID())))
		f.cancelAsShop(requireSign(t, wallet, newRequest(50, 2), 1))
		time.Sleep(2 * DefaultLifetime)
		requireValue(wallet.Resume(t.Context()))
		require.NoError(t, wallet.rewriteLog())
		requireSend(t, f.reopenWallet(t, wallet, serveBadGateway), newRequest(1, 3), "unknown", 2)
	})
}

// KB10
func TestOfflinePurchaseReplacesAbandonedSales(t *testing.T) {
	for name, newAbandoned := range map[string][]func(uint64, byte) payment.Request{
		"ranged": {newRangedRequest, newRangedRequest}, "exact": {newLastingRequest},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
				wallet, till := f.openUsedWallet(t, serveBadGateway), f.newClient(t, f.serveHonestly)
				var abandoned []payment.Signed
				for index, newSale := range newAbandoned {
					abandoned = append(abandoned, requireValue(wallet.Sign(t.Context(), newSale(8000, byte(1+index)))))
				}
				requireSubmit(t, till, requireValue(wallet.Sign(t.Context(), newRangedRequest(350, 9))), "final")
				for _, signed := range abandoned {
					requireSubmit(t, till, signed, "refused")
				}
			})
		})
	}
}

func TestKeptRangedPaymentsBecomeFinalInAnyOrder(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		setKeepSigned(wallet, true)
		first, second := requireSign(t, wallet, newRangedRequest(1, 1), 0), requireSign(t, wallet, newRangedRequest(1, 2), 0)
		requirePaid(t, wallet, newRangedRequest(1, 3), false)
		requireSubmit(t, wallet.config.Client, second, "final")
		requireSubmit(t, wallet.config.Client, first, "final")
	})
}

func TestRangedPaymentLeavesAKeptFareItsCoin(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, till := f.openUsedWallet(t, serveBadGateway), f.newClient(t, f.serveHonestly)
		setKeepSigned(wallet, true)
		fare, coffee := requireSign(t, wallet, newLastingRequest(275, 1), 1), requireValue(wallet.Sign(t.Context(), newRangedRequest(350, 2)))
		requireSubmit(t, till, coffee, "unknown")
		requireSubmit(t, till, fare, "final")
		requireSubmit(t, till, coffee, "final")
	})
}

func TestOfflineExactPaymentFollowsVerifiedRangedOnes(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		var group sync.WaitGroup
		for index := range byte(20) {
			group.Go(func() { requirePaid(t, wallet, newRangedRequest(1, 1+index), false) })
		}
		group.Wait()
		requireSend(t, wallet, newRangedRequest(unfundedAmount, 30), "refused", 20)
		requireSign(t, f.reopenWallet(t, wallet, serveBadGateway), newLastingRequest(275, 31), 21)
	})
}

func TestExactPaymentLeavesNoCoinToAReplacedSale(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), routeRequests("/v1/outcomes", serveBadGateway, f.serveHonestly))
		requireSign(t, wallet, newRangedRequest(50, 1), 0)
		time.Sleep(time.Second)
		requirePaid(t, wallet, newRangedRequest(1, 2), false)
		requireSend(t, wallet, newRequest(1, 3), "final", 1)
	})
}

// KB180
func TestClaimedSequenceNumberSelectsNoCoin(t *testing.T) {
	for _, forged := range []uint64{0, 2, 5000, 1<<64 - 1} {
		for gatewayCount := 1; gatewayCount <= 3; gatewayCount++ {
			runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
				wallet := f.openWallet(t, getWalletPath(t), []http.HandlerFunc{f.forgeSequence(forged), f.serveHonestly, f.forgeSequence(forged)}[:gatewayCount]...)
				requireSend(t, wallet, newRequest(350, 1), "final", 0)
				requireSign(t, wallet, newRequest(1, 2), 1)
				requireSign(t, confirmSubmissions(f.reopenWallet(t, wallet, serveBadGateway)), newRequest(1, 3), 2)
				require.Len(t, f.applied, 1)
			})
		}
	}
}

// KB264
func TestLowSequenceNumberDoesNotBlockSendAfterAKeptSeries(t *testing.T) {
	for _, isForgotten := range []bool{false, true} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
			setKeepSigned(wallet, true)
			f.applyPayment(new(requireSign(t, wallet, newLastingRequest(1, 1), 0)))
			f.cancelAsShop(requireSign(t, wallet, newLastingRequest(1, 2), 1))
			honest := f.serveHonestly
			if isForgotten {
				honest = f.forgetSpentCoins()
			}
			wallet = f.reopenWallet(t, wallet, routeRequests("/v1/accounts/", f.forgeSequence(0), honest), honest)
			setKeepSigned(wallet, true)
			requireSend(t, wallet, newRequest(1, 3), "final", 2)
		})
	}
}

func TestExpiredPaymentLeavesNoFillerBeforeAnOfflineSign(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, request := f.openUsedWallet(t, serveBadGateway), newRequest(350, 1)
		request.ExpiresAt = uint64(time.Now().Unix() + 2)
		requireSend(t, wallet, request, "unknown", 1)
		wallet = f.reopenWallet(t, wallet, f.serveHonestly, serveBadGateway)
		requireSend(t, wallet, request, "refused", 1)
		requireSubmit(t, f.newClient(t, f.serveHonestly), requireSign(t, f.reopenWallet(t, wallet, serveBadGateway), newRequest(1, 2), 1), "final")
	})
}

func TestRepeatedRequestShowsTheTimeOfTheFirstPayment(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		require.Zero(t, requirePaid(t, wallet, newRequest(100, 1), false).PaidAt)
		paidAt := time.Now()
		time.Sleep(time.Hour)
		require.NoError(t, wallet.rewriteLog())
		wallet = f.reopenWallet(t, wallet, serveBadGateway)
		require.WithinDuration(t, paidAt, requirePaid(t, wallet, newRequest(100, 1), true).PaidAt, time.Millisecond)
		paid, isFound, err := wallet.FindPaid(newRequest(100, 1))
		require.True(t, isFound, err)
		require.WithinDuration(t, paidAt, paid.Result.PaidAt, time.Millisecond)
	})
}

func TestSubmitMarksAPaymentThatPrecedesTheCall(t *testing.T) {
	for age, isRepeat := range map[string]bool{"5": false, "60000": true} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			c := f.newClient(t, f.replaceInResponses(`"}`, `","age_ms":`+age+`}`))
			result := requireValue(c.Submit(t.Context(), f.signPayment(0, 1), ExpectAnySale()))
			if require.Equal(t, isRepeat, result.IsRepeat); isRepeat {
				require.WithinDuration(t, time.Now().Add(-time.Minute), result.PaidAt, time.Millisecond)
			}
		})
	}
}

func TestForgedDuplicateIsNoPayment(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		signed, _ := payerKey.Sign(f.GetID(), newRangedRequest(350, 1).NewRangedPayment())
		_, err := f.newClient(t, f.forgeOutcome(payment.StatusDuplicate)).Submit(t.Context(), &signed, ExpectAnySale())
		require.ErrorIs(t, err, ErrUnproven)
	})
}

// The file cannot tell the other file's payment from its own, which a shop may have submitted.
func TestForgottenSaleHidesNoExactPaymentOfAnotherFile(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB9", "debit is 700") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		requireSign(t, wallet, newRequest(50, 1), 0)
		requirePaid(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), newRequest(350, 2), false)
		time.Sleep(time.Hour)
		_, _, _ = f.reopenWallet(t, wallet, f.forgetSpentCoins()).Send(t.Context(), newRequest(350, 2))
		f.requireDebit(t, 350)
	})
}

// KB50
func TestNextPurchaseDoesNotChargeADeclinedPaymentWithoutAnOutcome(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveQueriesOnly(serveDecline))
		declined := requireSend(t, wallet, newRequest(unfundedAmount, 1), "unknown", 0)
		f.addFunds(350)
		wallet = f.reopenWallet(t, wallet, f.serveHonestly)
		requireSend(t, wallet, newRequest(1, 2), "declined", 0)
		require.Empty(t, f.applied)
		requireValue(wallet.Cancel(t.Context(), declined.ComputeID(f.GetID())))
		requireSend(t, wallet, newRequest(1, 2), "final", 1)
		requireSubmit(t, wallet.config.Client, declined, "refused")
	})
}
