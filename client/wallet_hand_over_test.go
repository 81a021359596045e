package client

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

// The gateway is honest. No shop has submitted the kept ranged payment, and another file has paid the request on coin 1.
func TestKeptRangedSaleHidesNoPaymentOfAnotherFile(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, request := f.openUsedWallet(t, f.serveHonestly), newLastingRequest(350, 2)
		setKeepSigned(wallet, true)
		requireSign(t, wallet, newRangedRequest(50, 1), 1)
		other := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		other.config.ConfirmUnpaid = confirmAnyRequest
		requireSend(t, other, request, "final", 1)
		time.Sleep(10 * time.Second)
		if second, err := wallet.Sign(t.Context(), request); err == nil {
			f.applyPayment(&second)
		}
		f.requireDebit(t, 351)
	})
}

func TestKeptRangedSaleBlocksNoSignOfTheOnlyFile(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openUsedWallet(t, f.serveHonestly)
		setKeepSigned(wallet, true)
		requireSign(t, wallet, newRangedRequest(50, 1), 1)
		submitted := requireSign(t, wallet, newRangedRequest(60, 2), 1)
		f.applyPayment(&submitted)
		time.Sleep(10 * time.Second)
		requireSign(t, wallet, newLastingRequest(350, 3), 3)
	})
}

// checkAbandonedDistantSale makes a purchase after Sign of distant, whose shop submits it two minutes later.
func (f *fakeNetwork) checkAbandonedDistantSale(t *testing.T, wallet *Wallet, distant payment.Request) {
	abandoned, signError := wallet.Sign(t.Context(), distant)
	// Validators apply no void earlier than payment.MaxLifetimeEpochs before its last epoch.
	requirePaid(t, f.reopenWallet(t, wallet, routeRequests("/voids", serveNothing, f.serveHonestly)), newRequest(1, 2), false)
	if time.Sleep(2 * time.Minute); signError == nil {
		f.applyPayment(&abandoned)
	}
	f.requireDebit(t, 2)
}

func newDistantRequest() payment.Request {
	request := newRangedRequest(8000, 1)
	request.LastEpoch = fakeEpoch + payment.MaxLifetimeEpochs + 60
	return request
}

func TestDistantSaleWithASlowAccountProofIsNotCharged(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openUsedWallet(t, routeRequests("/proof", delayRequests(2100*time.Millisecond, f.serveHonestly), f.serveHonestly))
		f.checkAbandonedDistantSale(t, wallet, newDistantRequest())
	})
}

func TestDistantSaleAfterADeclinedSendIsNotCharged(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, distant := f.openUsedWallet(t, f.serveQueriesOnly(serveDecline)), newDistantRequest()
		_, _, err := wallet.Send(t.Context(), distant)
		requireOutcome(t, err, "unknown")
		f.checkAbandonedDistantSale(t, f.reopenWallet(t, wallet, f.serveHonestly), distant)
	})
}

func TestRangedSignSucceedsWithASilentGatewayOrWithoutAccountRoutes(t *testing.T) {
	for _, hasHonestGateway := range []bool{true, false} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			wallet, request := f.openUsedWallet(t, f.serveHonestly), newRangedRequest(50, 1)
			request.LastEpoch = payment.MaxLifetimeEpochs + 1 // The file has no checkpoint, so Sign asks for one.
			if hasHonestGateway {
				wallet = f.reopenWallet(t, wallet, serveNothing, f.serveHonestly)
			} else {
				wallet = f.reopenWallet(t, wallet, serveDecline)
			}
			startTime := time.Now()
			requireSign(t, wallet, request, 1)
			require.Less(t, time.Since(startTime), 5*time.Second)
		})
	}
}

func TestRangedSignSucceedsWithASlowAccountProof(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openUsedWallet(t, routeRequests("/proof", delayRequests(2100*time.Millisecond, f.serveHonestly), f.serveHonestly))
		request := newRangedRequest(50, 1)
		request.LastEpoch = payment.MaxLifetimeEpochs + 1 // The file has no checkpoint, so Sign asks for one.
		_, err := wallet.Sign(t.Context(), request)
		require.NoError(t, err)
	})
}

func TestFalseClaimAboutAKeptRangedSaleHidesNoPaymentOfAnotherFile(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		serveFalseClaim := routeRequests("/outcomes", delayRequests(700*time.Millisecond, f.claimForgotten), f.serveHonestly)
		wallet, request := f.openUsedWallet(t, delayRequests(50*time.Millisecond, f.serveHonestly), serveFalseClaim), newLastingRequest(350, 2)
		setKeepSigned(wallet, true)
		requireSign(t, wallet, newRangedRequest(50, 1), 1)
		other := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		other.config.ConfirmUnpaid = confirmAnyRequest
		requireSend(t, other, request, "final", 1)
		time.Sleep(10 * time.Second)
		if second, err := wallet.Sign(t.Context(), request); err == nil {
			f.applyPayment(&second)
		}
		f.requireDebit(t, 351)
	})
}

// KB10
func TestOfflineSignNeedsAConfirmationBehindASaleThatItCannotCancel(t *testing.T) {
	type newSale = func(uint64, byte) payment.Request
	for name, selected := range map[string]struct {
		earlier          []newSale
		next             newSale
		uncancelledIndex int
	}{
		"exact behind exact":        {[]newSale{newLastingRequest}, newLastingRequest, 0},
		"exact behind ranged":       {[]newSale{newRangedRequest}, newLastingRequest, 0},
		"ranged behind two exact":   {slices.Repeat([]newSale{newLastingRequest}, 2), newRangedRequest, 1},
		"ranged behind five ranged": {slices.Repeat([]newSale{newRangedRequest}, 5), newRangedRequest, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
				wallet := confirmSubmissions(f.openUsedWallet(t, serveBadGateway))
				var earlier, named []payment.Signed
				for index, newEarlier := range selected.earlier {
					earlier = append(earlier, requireValue(wallet.Sign(t.Context(), newEarlier(8000, byte(1+index)))))
				}
				wallet.config.ConfirmSubmitted = func(payments []payment.Signed) bool { named = payments; return false }
				_, err := wallet.Sign(t.Context(), selected.next(350, 9))
				requireErrorText(t, err, CodeSubmissionUnconfirmed)
				require.Equal(t, earlier[selected.uncancelledIndex:][:1], named)
				require.Equal(t, earlier, wallet.ListPending())

				wallet = f.reopenWallet(t, wallet, f.serveHonestly)
				requireSubmit(t, wallet.config.Client, requireValue(wallet.Sign(t.Context(), selected.next(350, 9))), "final")
				for _, signed := range earlier {
					requireSubmit(t, wallet.config.Client, signed, "refused")
				}
			})
		})
	}
}

// KB9. The read shows the coin of the kept fare as spent, and the gateway gives neither its outcome nor an account proof.
func TestUnprovenAccountHidesNoPaymentOfAnotherFile(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, request := f.openUsedWallet(t, routeRequests("/proof", serveNothing, routeRequests("/outcomes", serveNothing, f.serveHonestly))), newLastingRequest(350, 2)
		setKeepSigned(wallet, true)
		requireSign(t, wallet, newLastingRequest(50, 1), 1)
		other := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		other.config.ConfirmUnpaid = confirmAnyRequest
		requireSend(t, other, request, "final", 1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		wallet.config.Client.config.Timeout = time.Minute
		if second, err := wallet.Sign(ctx, request); err == nil {
			f.applyPayment(&second)
		}
		f.requireDebit(t, 351)
	})
}

func TestFalseClaimOfASpendBlocksNoKeptSeries(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openUsedWallet(t, f.serveHonestly)
		setKeepSigned(wallet, true)
		requireSign(t, wallet, newLastingRequest(50, 1), 1)
		wallet = f.reopenWallet(t, wallet, f.forgeSequence(2))
		setKeepSigned(wallet, true)
		requireSign(t, wallet, newLastingRequest(350, 2), 2)
	})
}
