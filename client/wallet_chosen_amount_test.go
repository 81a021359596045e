package client

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/payment"
)

// KB1830. The searches fail for the first 2.5 s of the call.
func TestPendingAmountIsResubmittedOnlyAfterAnAnsweredSearch(t *testing.T) {
	for name, makeCall := range map[string]func(*testing.T, *Wallet, payment.Request){
		"Send": func(t *testing.T, wallet *Wallet, request payment.Request) {
			_, _, _ = wallet.Send(t.Context(), request)
		},
		"Resume": func(t *testing.T, wallet *Wallet, _ payment.Request) { requireValue(wallet.Resume(t.Context())) },
		"next purchase": func(t *testing.T, wallet *Wallet, _ payment.Request) {
			requirePaid(t, wallet, payment.Request{Payee: wallet.GetAddress(), Amount: 1}, false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
				wallet, request := f.openUsedWallet(t, f.serveQueriesOnly(serveBadGateway)), newTipRequest(400)
				requireSend(t, wallet, request, "unknown", 1)
				requirePaid(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), withAmount(request, 350), false)
				time.Sleep(5 * time.Second)
				recoveryTime := time.Now().Add(2500 * time.Millisecond)
				wallet = f.reopenWallet(t, wallet, routeRequests("/sales/", func(writer http.ResponseWriter, request *http.Request) {
					if time.Now().Before(recoveryTime) {
						serveBadGateway(writer, request)
					} else {
						f.serveHonestly(writer, request)
					}
				}, f.serveHonestly))
				makeCall(t, wallet, request)
				time.Sleep(10 * time.Second)
				f.requireDebit(t, 351)
				require.Empty(t, wallet.ListPending())
			})
		})
	}
}

// The only gateway claims a payment that it cannot prove, which is no answer to the search.
func TestUnprovenPaymentOfTheOnlyGatewayChangesNoChosenAmount(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		forged := requireValue(f.openWallet(t, getWalletPath(t), f.serveHonestly).Sign(t.Context(), newTipRequest(9000)))
		claim := payment.SalePayment{Payer: forged.Payer, Amount: forged.Amount, ExpiresAt: payment.FormatTime(forged.ExpiresAt), Epoch: fakeEpoch, RangedFields: forged.GetRangedFields()}
		request := newTipRequest(400)
		request.ExpiresAt, request.LastEpoch = forged.ExpiresAt, forged.LastEpoch
		wallet := f.openWallet(t, getWalletPath(t), routeRequests("/sales/", func(writer http.ResponseWriter, _ *http.Request) {
			writeJSON(writer, http.StatusOK, payment.SaleResponse{Payments: []payment.SalePayment{claim}})
		}, f.serveHonestly))
		_, _, err := wallet.Send(t.Context(), request)
		requireErrorText(t, err, CodeConfirmationRequired)
		f.requireDebit(t, 0)
		wallet.config.ConfirmUnpaid = confirmAnyRequest
		requirePaid(t, wallet, request, false)
		f.requireDebit(t, 400)
	})
}

// KB9. The first gateway omits the payment of the other file.
func TestOmittedPaymentAllowsNoSecondAmount(t *testing.T) {
	for _, name := range []string{"slow", "down", "restarted"} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			serveEmptyList := func(firstEpoch uint64) http.HandlerFunc {
				return routeRequests("/sales/", func(writer http.ResponseWriter, _ *http.Request) {
					writeJSON(writer, http.StatusOK, payment.SaleResponse{IndexedEpochs: payment.EpochRange{First: firstEpoch, Last: fakeEpoch}})
				}, f.serveHonestly)
			}
			request := newTipRequest(400)
			requirePaid(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), request, false)
			second := map[string]http.HandlerFunc{
				"slow": routeRequests("/sales/", delayRequests(time.Second, f.serveHonestly), f.serveHonestly), "down": serveBadGateway, "restarted": serveEmptyList(fakeEpoch),
			}[name]
			_, result, err := f.openWallet(t, getWalletPath(t), serveEmptyList(1), second).Send(t.Context(), withAmount(request, 500))
			if name == "slow" {
				require.Equal(t, payment.StatusDuplicate, result.Status)
			} else {
				requireErrorText(t, err, CodeConfirmationRequired)
			}
			f.requireDebit(t, 400)
		})
	}
}

// KB9
func TestSecondFileAsksBeforeItPaysARequestWithAnotherExpiry(t *testing.T) {
	for _, request := range []payment.Request{newRangedRequest(400, 1), newTipRequest(400)} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			request.ExpiresAt = uint64(time.Now().Add(time.Minute).Unix())
			requirePaid(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), request, false)
			request.ExpiresAt++
			wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
			_, _, err := wallet.Send(t.Context(), request)
			requireErrorText(t, err, CodeConfirmationRequired)
			f.requireDebit(t, 400)
			requirePaid(t, wallet, newRangedRequest(1, 2), false)
			wallet.config.ConfirmUnpaid = confirmAnyRequest
			requirePaid(t, wallet, request, false)
			f.requireDebit(t, 801)
		})
	}
}

// A used file reads no account before a request with a last epoch, so it does not notice the other file.
func TestUsedFilePaysNoRequestWithAnotherExpiry(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB9", "debit is 801") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, request := f.openUsedWallet(t, f.serveHonestly), newRangedRequest(400, 1)
		requirePaid(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), request, false)
		request.ExpiresAt++
		_, _, _ = wallet.Send(t.Context(), request)
		f.requireDebit(t, 401)
	})
}

// KB2180
func TestOnlyFilePaysAChosenAmountWhileAGatewayIsDown(t *testing.T) {
	for _, isSignedFirst := range []bool{false, true} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			wallet, request := f.openWallet(t, getWalletPath(t), f.serveHonestly, serveBadGateway), newTipRequest(400)
			if isSignedFirst {
				_, err := wallet.Sign(t.Context(), request)
				require.NoError(t, err)
			}
			requirePaid(t, wallet, request, false)
			f.requireDebit(t, 400)
			request.Reference[0]++
			requirePaid(t, wallet, request, false)
			f.requireDebit(t, 800)
		})
	}
}

// A used file does not notice the other file, so one empty list is an answer to its search.
func TestUsedFilePaysNoSecondAmountAfterAnOmittedPayment(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB9", "debit is 901") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		serveEmptyList := func(writer http.ResponseWriter, _ *http.Request) {
			writeJSON(writer, http.StatusOK, payment.SaleResponse{})
		}
		wallet, request := f.openWallet(t, getWalletPath(t), routeRequests("/sales/", serveEmptyList, f.serveHonestly), serveBadGateway), newTipRequest(400)
		requirePaid(t, wallet, newRangedRequest(1, 77), false)
		requirePaid(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), request, false)
		_, _, _ = wallet.Send(t.Context(), withAmount(request, 500))
		f.requireDebit(t, 401)
	})
}

// KB2262. The shop chooses a reference like those of the key commands.
func TestReferenceOfAKeyCommandDisablesNoSearch(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		request := newRangedRequest(400, 1)
		copy(request.Reference[:], keyReferencePrefix)
		requirePaid(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), request, false)
		request.ExpiresAt++
		_, _, err := f.openWallet(t, getWalletPath(t), f.serveHonestly).Send(t.Context(), request)
		f.requireDebit(t, 400)
		requireErrorText(t, err, CodeConfirmationRequired)
	})
}
