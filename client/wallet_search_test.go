package client

// A transient failure of a gateway is no evidence that a request is unpaid.

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/payment"
)

// failOnce passes the first request whose path ends with pathSuffix to failure, and all others to handler.
func failOnce(pathSuffix string, failure, handler http.HandlerFunc) http.HandlerFunc {
	var hasFailed atomic.Bool
	return func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, pathSuffix) && !hasFailed.Swap(true) {
			failure(writer, request)
		} else {
			handler(writer, request)
		}
	}
}

// routeRequests passes each request whose path contains pathPart to selected, and all others to handler.
func routeRequests(pathPart string, selected, handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.URL.Path, pathPart) {
			selected(writer, request)
		} else {
			handler(writer, request)
		}
	}
}

func serveProblem(status int, code string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writeJSON(writer, status, payment.Problem{Code: code})
	}
}

// openSecondFile returns a new wallet file whose validators do not list the payment of newRequest(350, 1) by another file.
func (f *fakeNetwork) openSecondFile(t *testing.T, archives ...http.HandlerFunc) *Wallet {
	t.Helper()
	requireSend(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), newRequest(350, 1), "final", 0)
	validator := f.replaceSales(payment.SaleResponse{})
	return f.openWallet(t, getWalletPath(t), append([]http.HandlerFunc{validator, validator}, archives...)...)
}

func TestArchiveIsSearchedAfterAFailureInAnEarlierPurchase(t *testing.T) {
	for name, failure := range map[string]struct {
		pathPart string
		handler  http.HandlerFunc
	}{
		"coverage timeout": {"/v1/archive", serveNothing},
		"page timeout":     {"/v1/archive/accounts", serveNothing},
		"proxy's 404":      {"/v1/archive", http.NotFound},
		"starting archive": {"/v1/archive", serveProblem(http.StatusNotFound, "archive_disabled")},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
				archive := newSwitchableGateway(routeRequests(failure.pathPart, failure.handler, f.serveArchive))
				second := f.openSecondFile(t, archive.serveRequest)
				requireSend(t, second, newRequest(1, 2), "final", 1)
				archive.setHandler(f.serveArchive)
				time.Sleep(time.Second)
				requireSend(t, second, newRequest(350, 1), "final", 0)
			})
		})
	}
}

func TestFailedArchiveRequestIsRepeated(t *testing.T) {
	for _, pathSuffix := range []string{"/v1/archive", "/payments", "/receipt"} {
		for _, status := range []int{http.StatusBadGateway, http.StatusTooManyRequests, http.StatusServiceUnavailable} {
			t.Run(fmt.Sprint(pathSuffix, " ", status), func(t *testing.T) {
				runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
					failure := serveProblem(status, "")
					archive := failOnce(pathSuffix, failure, failOnce(pathSuffix, failure, f.serveArchive))
					requireSend(t, f.openSecondFile(t, archive), newRequest(350, 1), "final", 0)
				})
			})
		}
	}
}

func TestFailingArchivePagesDelayOnePurchase(t *testing.T) {
	for _, failure := range []http.HandlerFunc{serveNothing, serveBadGateway} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			second := f.openSecondFile(t, routeRequests("/v1/archive/accounts", failure, f.serveArchive))
			requireSend(t, second, newRequest(1, 2), "final", 1)
			time.Sleep(10 * time.Second)
			_, _, err := second.Send(limitTime(t, 100*time.Millisecond), newRequest(1, 3))
			requireOutcome(t, err, "final")
		})
	}
}

func TestFailingGatewayDelaysASearchByUnderHalfASecond(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		f.spendCoins(1)
		_, _, err := f.openWallet(t, getWalletPath(t), f.serveHonestly, serveBadGateway).Send(limitTime(t, 500*time.Millisecond), newRequest(1, 2))
		requireOutcome(t, err, "final")
	})
}

func TestFailedSaleQueryIsRepeated(t *testing.T) {
	for _, status := range []int{http.StatusBadGateway, http.StatusTooManyRequests} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
				request := newRequest(350, 1)
				requireSend(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), request, "final", 0)
				honest := failOnce(request.Reference.String(), serveProblem(status, ""), f.serveHonestly)
				requireSend(t, f.openWallet(t, getWalletPath(t), f.replaceSales(payment.SaleResponse{}), honest), request, "final", 0)
			})
		})
	}
}

func TestRateLimitOfSaleQueriesCausesNoSecondCharge(t *testing.T) {
	for _, isHandOver := range []bool{false, true} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			request := newRequest(350, 1)
			requireSend(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), request, "final", 0)
			gateway := newSwitchableGateway(routeRequests("/v1/sales/", serveProblem(http.StatusTooManyRequests, "rate_limited"), f.serveHonestly))
			time.AfterFunc(3*time.Second, func() { gateway.setHandler(f.serveHonestly) })
			if second := f.openWallet(t, getWalletPath(t), gateway.serveRequest); isHandOver {
				requireSign(t, second, request, 0)
			} else {
				requireSend(t, second, request, "final", 0)
			}
		})
	}
}

func TestTwoArchivesWithoutAReceiptPreventASecondCharge(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		archive := routeRequests("/receipt", serveBadGateway, f.serveArchive)
		_, _, _ = f.openSecondFile(t, archive, archive).Send(t.Context(), newRequest(350, 1))
		f.requireDebit(t, 350)
	})
}

func TestOneGatewayThatClaimsAPaymentTwiceBlocksNoPurchase(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		forged := newFakeNetwork(t, 10)
		forged.applyPayment(f.signPayment(0, 350))
		claim := payment.SaleResponse{Payments: []payment.SalePayment{{Payer: payerKey.GetAddress(), ExpiresAt: payment.FormatTime(4e9)}}}
		liar := routeRequests("/v1/archive", forged.serveArchive, routeRequests("/receipt", serveBadGateway, f.replaceSales(claim)))
		f.spendCoins(1)
		_, _, err := f.openWallet(t, getWalletPath(t), liar, f.serveHonestly).Send(limitTime(t, 3*time.Second), newRequest(350, 1))
		requireOutcome(t, err, "final")
	})
}

// The restored file signs the coin of the other file's payment without a connection, so it skips none.
func TestArchiveIsSearchedWithoutASkippedCoin(t *testing.T) {
	for _, keepsSigned := range []bool{false, true} {
		t.Run(fmt.Sprintf("KeepSigned %v", keepsSigned), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
				restored := f.openWallet(t, getWalletPath(t), f.serveHonestly)
				f.applyPayment(new(requireSign(t, restored, newRequest(1, 1), 0)))
				requireSend(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), newRequest(350, 2), "final", 1)
				restored = f.reopenWallet(t, restored, serveBadGateway)
				requireSign(t, restored, newRequest(1, 3), 1)
				validator := f.replaceSales(payment.SaleResponse{})
				if keepsSigned {
					validator = routeRequests("/v1/accounts/", f.forgeSequence(0), validator)
				}
				restored = f.reopenWallet(t, restored, validator, f.serveArchive)
				restored.config.KeepSigned = keepsSigned
				requireSign(t, restored, newRequest(350, 2), 1)
			})
		})
	}
}

func TestSearchThatAnotherGatewayEndsExcludesNoArchive(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		first, recent := f.openWallet(t, getWalletPath(t), f.serveHonestly), newRequest(1, 2)
		requireSend(t, first, newRequest(350, 1), "final", 0)
		requireSend(t, first, recent, "final", 1)
		validator := routeRequests(recent.Reference.String(), f.serveHonestly, f.replaceSales(payment.SaleResponse{}))
		second := f.openWallet(t, getWalletPath(t), validator, validator, delayRequests(300*time.Millisecond, f.serveArchive))
		requireSend(t, second, recent, "final", 1)
		requireSend(t, second, newRequest(350, 1), "final", 0)
	})
}

// The first file reserves a coin that the second one spends, so the account's sequence number equals the one that it expects.
func TestPendingPaymentHidesNoPaymentOfAnotherFile(t *testing.T) {
	sendUnknown := func(t *testing.T, f *fakeNetwork) *Wallet {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		requireSend(t, wallet, newRequest(1, 1), "final", 0)
		wallet = f.reopenWallet(t, wallet, serveBadGateway)
		requireSend(t, wallet, newRequest(1, 2), "unknown", 1)
		return wallet
	}
	for name, reserveCoin := range map[string]func(*testing.T, *fakeNetwork) *Wallet{
		"unknown outcome": sendUnknown,
		"expired": func(t *testing.T, f *fakeNetwork) *Wallet {
			defer time.Sleep(2 * DefaultLifetime)
			return sendUnknown(t, f)
		},
		"KeepSigned": func(t *testing.T, f *fakeNetwork) *Wallet {
			wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
			requireSend(t, wallet, newRequest(1, 1), "final", 0)
			requireSign(t, wallet, newRequest(1, 2), 1)
			return wallet
		},
		"probe": func(t *testing.T, f *fakeNetwork) *Wallet {
			return f.interruptProbe(t, 2, 100*time.Millisecond, serveNothing)
		},
	} {
		for _, isHandOver := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, Sign %v", name, isHandOver), func(t *testing.T) {
				runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
					first, request := reserveCoin(t, f), newRequest(350, 3)
					requireSend(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), request, "final", 1)
					gateway := f.serveHonestly
					if name == "expired" {
						gateway = f.replaceInResponses(`"conflict"`, `"expired"`)
					}
					first = f.reopenWallet(t, first, gateway)
					if first.config.KeepSigned = name == "KeepSigned"; isHandOver {
						requireSign(t, first, request, 1)
					} else {
						requireSend(t, first, request, "final", 1)
					}
				})
			})
		}
	}
}

func TestVerifiedOutcomeOfAnEarlierPaymentEndsTheSaleQueries(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		gateway := newSwitchableGateway(f.serveQueriesOnly(f.dropResponse))
		wallet := f.openWallet(t, getWalletPath(t), gateway.serveRequest)
		requireSend(t, wallet, newRequest(1, 1), "unknown", 0)
		gateway.setHandler(f.serveHonestly)
		requireSend(t, wallet, newRequest(1, 2), "final", 1)
		time.Sleep(time.Second)
		gateway.setHandler(routeRequests("/v1/sales/", func(http.ResponseWriter, *http.Request) { t.Error("unexpected sale query") }, f.serveHonestly))
		requireSend(t, wallet, newRequest(1, 3), "final", 2)
	})
}

func TestFaultyArchiveDelaysAPurchaseAfterACancellationByAboutASecond(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		requireSign(t, wallet, newRequest(1, 1), 0)
		requireSend(t, wallet, newRequest(1, 2), "final", 1)
		wallet = f.reopenWallet(t, wallet, routeRequests("/v1/archive/accounts", serveNothing, f.serveArchive), f.serveHonestly, f.serveHonestly)
		_, _, err := wallet.Send(limitTime(t, 1200*time.Millisecond), newRequest(1, 3))
		requireOutcome(t, err, "final")
	})
}

func TestDistantArchiveProvesAPaymentAfterAConflict(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		restored := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		requireSend(t, restored, newRequest(1, 1), "final", 0)
		requireSend(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), newRequest(350, 2), "final", 1)
		restored = f.reopenWallet(t, restored, serveBadGateway)
		requireSign(t, restored, newRequest(1, 3), 1)
		validator := f.replaceSales(payment.SaleResponse{})
		requireSend(t, f.reopenWallet(t, restored, validator, validator, delayRequests(450*time.Millisecond, f.serveArchive)), newRequest(350, 2), "final", 1)
	})
}

func TestLyingArchiveDelaysNoSendByTwoSeconds(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB240", "Send took .*, expected at most 2s") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		forged := newFakeNetwork(t, 10)
		forged.applyPayment(f.signPayment(0, 350))
		pages := delayRequests(1900*time.Millisecond, forged.serveArchive)
		liar := routeRequests("/v1/archive/accounts", pages, routeRequests("/receipt", serveNothing, f.serveArchive))
		f.spendCoins(1)
		startTime := time.Now()
		requireSend(t, f.openWallet(t, getWalletPath(t), f.serveHonestly, f.serveHonestly, liar), newRequest(350, 1), "final", 1)
		if duration := time.Since(startTime); duration > 2*time.Second {
			t.Errorf("Send took %v, expected at most 2s", duration)
		}
	})
}
