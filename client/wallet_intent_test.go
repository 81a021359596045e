package client

// A charge needs the payer's present intent.

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/payment"
)

func serveBadGateway(writer http.ResponseWriter, _ *http.Request) {
	writer.WriteHeader(http.StatusBadGateway)
}

// switchableGateway is a gateway whose behavior a test can replace.
type switchableGateway struct {
	handler atomic.Pointer[http.HandlerFunc]
}

func newSwitchableGateway(handler http.HandlerFunc) *switchableGateway {
	gateway := &switchableGateway{}
	gateway.setHandler(handler)
	return gateway
}

func (g *switchableGateway) setHandler(handler http.HandlerFunc) { g.handler.Store(&handler) }

func (g *switchableGateway) serveRequest(writer http.ResponseWriter, request *http.Request) {
	(*g.handler.Load())(writer, request)
}

func (f *fakeNetwork) cancelAsShop(signed payment.Signed) {
	f.applyVoid(new(requireValue(payment.NewKey(genesis.DeriveTestWalletSeed(1)).SignVoid(f.GetID(), &signed))))
}

func requireSign(t *testing.T, wallet *Wallet, request payment.Request, expectedSequence uint64) payment.Signed {
	t.Helper()
	signed, err := wallet.Sign(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, expectedSequence, signed.Sequence, "sequence number")
	return signed
}

func TestWaitingSendReturnsTheCancellation(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		gateway := newSwitchableGateway(f.serveQueriesOnly(serveBadGateway))
		wallet := f.openWallet(t, getWalletPath(t), gateway.serveRequest)
		signed := requireSend(t, wallet, newRequest(350, 1), "unknown", 0)
		time.AfterFunc(2*time.Second, func() {
			f.cancelAsShop(signed)
			gateway.setHandler(f.serveHonestly)
		})
		requireSend(t, wallet, newRequest(350, 1), "refused", 0)
		f.requireDebit(t, 0)
		requireSend(t, wallet, newRequest(350, 1), "final", 1) // This call follows the refusal.
	})
}

func TestConcurrentSendsOfOneRequestShareItsRefusal(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		var group sync.WaitGroup
		for range 4 {
			group.Go(func() { requireSend(t, wallet, newRequest(unfundedAmount, 1), "refused", 0) })
		}
		group.Wait()
	})
}

func TestSendReplacesAPaymentThatExpiredBeforeTheCall(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		requireSign(t, wallet, newRequest(350, 1), 0)
		time.Sleep(2 * DefaultLifetime)
		requireSend(t, wallet, newRequest(350, 1), "final", 0)
		f.requireDebit(t, 350)
	})
}

func TestCancelledRequestIsNeverSignedAgain(t *testing.T) {
	for _, outcome := range []string{"refused", "unknown"} {
		t.Run(outcome, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
				path, handler := getWalletPath(t), f.serveHonestly
				if outcome == "unknown" {
					handler = f.serveQueriesOnly(serveBadGateway)
				}
				wallet := f.openWallet(t, path, handler)
				signed := requireSign(t, wallet, newRequest(350, 1), 0)
				requireOutcome(t, requireValue(wallet.Cancel(t.Context(), signed.ComputeID(f.GetID())))[0].Err, outcome)
				for round := range byte(2) {
					require.NoError(t, wallet.Close())
					wallet = f.openWallet(t, path, f.serveHonestly)
					requireSend(t, wallet, newRequest(350, 1), "refused", 0)
					_, err := wallet.Sign(t.Context(), newRequest(350, 1))
					requireOutcome(t, err, "refused")
					wallet.rewriteThreshold = 0 // The next record moves the sale to the index.
					requireSend(t, wallet, newRequest(1, 2+round), "final", 1+uint64(round))
				}
				f.requireDebit(t, 2)
			})
		})
	}
}

func TestSignOfARefusedRequestCancelsLaterPayments(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		setKeepSigned(wallet, true)
		refused, abandoned := requireSign(t, wallet, newRequest(350, 1), 0), requireSign(t, wallet, newRequest(50, 2), 1)
		setKeepSigned(wallet, false)
		f.cancelAsShop(refused)
		time.Sleep(8 * time.Second)
		requireSubmit(t, wallet.config.Client, requireSign(t, wallet, newRequest(350, 1), 2), "final")
		requireSubmit(t, wallet.config.Client, abandoned, "refused")
	})
}

func TestCancelledContextSignsNothing(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		requireSend(t, wallet, newRequest(1, 1), "final", 0)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		for reference := range byte(32) {
			_, _, err := wallet.Send(ctx, newRequest(1, 2+reference))
			require.ErrorIs(t, err, context.Canceled)
		}
		require.Empty(t, wallet.ListPending())
	})
}

// checkAbandonedSale signs a sale that no shop submits, and at once another one, with getHandler's result as the gateway.
func checkAbandonedSale(t *testing.T, getHandler func(*fakeNetwork) http.HandlerFunc) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		gateway := newSwitchableGateway(f.serveHonestly)
		wallet, till := f.openWallet(t, getWalletPath(t), gateway.serveRequest), f.newClient(t, f.serveHonestly)
		abandoned := requireSign(t, wallet, newRequest(8000, 1), 0)
		gateway.setHandler(getHandler(f))
		signed := requireSign(t, wallet, newRequest(350, 2), 1)
		requireSubmit(t, till, abandoned, "refused")
		requireSubmit(t, till, signed, "final")
	})
}

func TestSignCancelsAnAbandonedSale(t *testing.T) {
	checkAbandonedSale(t, func(f *fakeNetwork) http.HandlerFunc { return f.serveHonestly })
}

func TestSignCancelsAnAbandonedSaleWhileAccountQueriesAreRejected(t *testing.T) {
	checkAbandonedSale(t, func(f *fakeNetwork) http.HandlerFunc {
		return func(writer http.ResponseWriter, request *http.Request) {
			if strings.Contains(request.URL.Path, "accounts") {
				writeJSON(writer, http.StatusTooManyRequests, payment.Problem{Code: "rate_limited"})
			} else {
				f.serveHonestly(writer, request)
			}
		}
	})
}

func TestKeepSignedCancelsNothingByADeviceClockThatIsAhead(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		gatewayTime := time.Now().UTC().Format(http.TimeFormat)
		wallet := f.openWallet(t, getWalletPath(t), func(writer http.ResponseWriter, request *http.Request) {
			if writer.Header().Set("Date", gatewayTime); request.URL.Path == "/v1/voids" {
				t.Error("the wallet sent a void")
			}
			f.serveHonestly(writer, request)
		})
		setKeepSigned(wallet, true)
		requireSign(t, wallet, newRequest(1, 1), 0)
		time.Sleep(time.Hour)
		f.clockOffset = -time.Hour
		requireSign(t, wallet, newRequest(1, 2), 1)
	})
}

func TestOpenWalletSettlesEarlierPaymentsAfterAnOutage(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		gateway := newSwitchableGateway(f.serveHonestly)
		wallet, till := f.openWallet(t, getWalletPath(t), gateway.serveRequest), f.newClient(t, f.serveHonestly)
		setKeepSigned(wallet, true)
		requireSend(t, wallet, newRequest(1, 1), "final", 0)
		gateway.setHandler(serveBadGateway)
		requireSend(t, wallet, newLastingRequest(1, 2), "unknown", 1)
		offline := requireSign(t, wallet, newLastingRequest(1, 3), 2)
		gateway.setHandler(f.serveHonestly)
		time.Sleep(time.Second)
		connected := requireSign(t, wallet, newLastingRequest(1, 4), 3)
		requireSubmit(t, till, offline, "final")
		requireSubmit(t, till, connected, "final")
	})
}

func TestWalletThatOnlySignsLearnsOfSubmittedPayments(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, till := f.openWallet(t, getWalletPath(t), f.serveHonestly), f.newClient(t, f.serveHonestly)
		setKeepSigned(wallet, true)
		for sequence := range uint64(257) {
			requireSubmit(t, till, requireSign(t, wallet, newLastingRequest(1, 0), sequence), "final")
		}
		require.Len(t, wallet.ListPending(), 1)
	})
}

// Behind it, the purchase would wait for the refusal and then for a filler.
func TestPurchaseCancelsAnUndeliveredPaymentThatHasExpired(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		requireSend(t, wallet, newRequest(1, 1), "final", 0)
		wallet = f.reopenWallet(t, wallet, serveBadGateway)
		requireSend(t, wallet, newRequest(1, 2), "unknown", 1)
		time.Sleep(2 * DefaultLifetime)
		_, _, err := f.reopenWallet(t, wallet, f.serveHonestly).Send(t.Context(), newRequest(1, 3))
		require.NoError(t, err)
		require.Len(t, f.applied, 2)
	})
}

func TestConcurrentOfflineSignsCancelNothing(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		requireSign(t, wallet, newRequest(1, 1), 0)
		time.Sleep(6 * time.Second)
		wallet = confirmSubmissions(f.reopenWallet(t, wallet, serveNothing))
		var group sync.WaitGroup
		for index := range byte(16) {
			group.Go(func() {
				_, err := wallet.Sign(t.Context(), newRequest(1, 2+index))
				requireOutcome(t, err, "final")
			})
			time.Sleep(time.Millisecond)
		}
		group.Wait()
		for _, settlement := range requireValue(f.reopenWallet(t, wallet, f.serveHonestly).Resume(t.Context())) {
			requireOutcome(t, settlement.Err, "final")
		}
	})
}

func TestSendOutlastsTheResubmissionOfAnEarlierPayment(t *testing.T) {
	for _, outage := range []time.Duration{DefaultTimeout + 3*time.Second, 2 * DefaultLifetime} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			gateway := newSwitchableGateway(f.serveHonestly)
			wallet := f.openWallet(t, getWalletPath(t), gateway.serveRequest)
			requireSend(t, wallet, newRequest(1, 1), "final", 0)
			gateway.setHandler(serveBadGateway)
			requireSend(t, wallet, newRequest(1, 2), "unknown", 1)
			time.AfterFunc(outage, func() { gateway.setHandler(f.serveHonestly) })
			_, _, err := wallet.Send(limitTime(t, outage+3*time.Second), newLastingRequest(1, 3))
			require.NoError(t, err)
		})
	}
}

func TestOfflineSendCancelsNothingByADeviceClockThatIsAhead(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		gatewayTime := time.Now().UTC().Format(http.TimeFormat)
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		requireSign(t, wallet, newRequest(1, 1), 0)
		time.Sleep(time.Hour)
		f.clockOffset = -time.Hour
		wallet = f.reopenWallet(t, wallet, serveNothing)
		setKeepSigned(wallet, true)
		_, _, err := wallet.Send(t.Context(), newRequest(1, 2))
		requireOutcome(t, err, "declined")
		wallet = f.reopenWallet(t, wallet, func(writer http.ResponseWriter, request *http.Request) {
			if writer.Header().Set("Date", gatewayTime); request.URL.Path == "/v1/voids" {
				t.Error("the wallet sent a void")
			}
			f.serveHonestly(writer, request)
		})
		setKeepSigned(wallet, true)
		requireSign(t, wallet, newRequest(1, 3), 1)
	})
}

func TestReportedBalanceSelectsNoCancellation(t *testing.T) {
	for keepsSigned, expected := range map[bool]string{false: "refused", true: "final"} {
		for _, balance := range []string{"1", "1000"} {
			runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
				wallet := f.openWallet(t, getWalletPath(t), f.replaceInResponses(`"balance":"\d+"`, `"balance":"`+balance+`"`))
				setKeepSigned(wallet, keepsSigned)
				first := requireValue(wallet.Sign(t.Context(), newRequest(350, 1)))
				requireValue(wallet.Sign(t.Context(), newRequest(350, 2)))
				requireSubmit(t, wallet.config.Client, first, expected)
			})
		}
	}
}

func TestDateHeadersThatAreAheadCancelNoKeptPayment(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		proxy := func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Date", time.Now().Add(time.Hour).UTC().Format(http.TimeFormat))
			f.serveHonestly(writer, request)
		}
		wallet := f.openWallet(t, getWalletPath(t), proxy, proxy)
		setKeepSigned(wallet, true)
		held := requireSign(t, wallet, newRequest(1, 1), 0)
		_, _, err := wallet.Send(t.Context(), newLastingRequest(1, 2))
		require.ErrorContains(t, err, "behind the gateways' clocks")
		requireSubmit(t, wallet.config.Client, held, "final")
	})
}
