package client

// Two wallet files of one account work on the same requests.

import (
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/payment"
)

// KB1500. Both files sign an identical first payment, and each one signs the other rows in its own order.
func TestListOfTwoFilesThatStartTogetherIsPaidOnce(t *testing.T) {
	const rowCount = 30
	for seed := range uint64(10) {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			random := rand.New(rand.NewPCG(seed, 0))
			delays := random.Perm(rowCount + 1)
			var group sync.WaitGroup
			for fileIndex := range 2 {
				wallet := f.openWallet(t, getWalletPath(t), func(writer http.ResponseWriter, request *http.Request) {
					if request.URL.Path == "/v1/payments" { // The files take turns at winning a coin.
						signed := peekPayment(request)
						time.Sleep(time.Duration((delays[signed.Sequence%rowCount]+fileIndex)%2) * 30 * time.Millisecond)
					}
					f.serveHonestly(writer, request)
				})
				requests := []payment.Request{newLastingRequest(10, 1)}
				for _, index := range random.Perm(rowCount - 1) {
					requests = append(requests, newLastingRequest(10, byte(2+index)))
				}
				group.Go(func() { _, _, _ = wallet.Send(t.Context(), requests[0]) })
				group.Go(func() { time.Sleep(time.Millisecond); sendConcurrently(t, wallet, requests[1:]...) })
			}
			group.Wait()
			paidCounts := map[payment.Reference]int{}
			for _, signed := range f.applied {
				paidCounts[signed.Reference]++
				require.Equal(t, 1, paidCounts[signed.Reference], "seed %d: payments of reference %s", seed, signed.Reference)
			}
			f.requireDebit(t, 10*rowCount)
		})
	}
}

func newTipRequest(amount uint64) payment.Request {
	request := newRangedRequest(amount, 1)
	request.MinAmount = 350
	return request
}

func withAmount(request payment.Request, amount uint64) payment.Request {
	request.Amount = amount
	return request
}

// KB1502
func TestEarlierAttemptHidesNoChosenAmountOfAnotherFile(t *testing.T) {
	attempts := map[string]func(*testing.T, *fakeNetwork, payment.Request) *Wallet{
		"refused": func(t *testing.T, f *fakeNetwork, request payment.Request) *Wallet {
			wallet := f.openUsedWallet(t, f.serveHonestly)
			requireSend(t, wallet, withAmount(request, unfundedAmount), "refused", 1)
			return wallet
		},
		"unknown": func(t *testing.T, f *fakeNetwork, request payment.Request) *Wallet {
			wallet := f.openUsedWallet(t, f.serveQueriesOnly(serveBadGateway))
			requireSend(t, wallet, request, "unknown", 1)
			return wallet
		},
		"signed": func(t *testing.T, f *fakeNetwork, request payment.Request) *Wallet {
			wallet := f.openUsedWallet(t, f.serveHonestly)
			requireSign(t, wallet, request, 1)
			return wallet
		},
	}
	calls := map[string]func(*testing.T, *Wallet, payment.Request){
		"Send": func(t *testing.T, wallet *Wallet, request payment.Request) {
			require.Equal(t, payment.StatusDuplicate, requirePaid(t, wallet, request, true).Status)
		},
		"Sign": func(t *testing.T, wallet *Wallet, request payment.Request) {
			signed := requireValue(wallet.Sign(t.Context(), request))
			require.Equal(t, payment.StatusDuplicate, requireValue(wallet.config.Client.Submit(t.Context(), &signed, ExpectAnySale())).Status)
		},
		"Resume": func(t *testing.T, wallet *Wallet, _ payment.Request) { requireValue(wallet.Resume(t.Context())) },
		"next purchase": func(t *testing.T, wallet *Wallet, _ payment.Request) {
			requirePaid(t, wallet, payment.Request{Payee: wallet.GetAddress(), Amount: 1}, false)
		},
	}
	for attemptName, makeAttempt := range attempts {
		for callName, makeCall := range calls {
			t.Run(attemptName+", "+callName, func(t *testing.T) {
				runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
					request := newTipRequest(400)
					wallet := makeAttempt(t, f, request)
					requirePaid(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), withAmount(request, 350), false)
					time.Sleep(3 * time.Second)
					wallet = f.reopenWallet(t, wallet, f.serveHonestly)
					makeCall(t, wallet, request)
					wallet.WaitUntilIdle(t.Context())
					f.requireDebit(t, 351)
				})
			})
		}
	}
}

// KB9
func TestChosenAmountWithoutASearchNeedsAConfirmation(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, request := f.openUsedWallet(t, routeRequests("/sales/", serveNothing, f.serveHonestly)), newTipRequest(400)
		requirePaid(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), withAmount(request, 350), false)
		_, _, err := wallet.Send(t.Context(), request)
		requireErrorText(t, err, CodeConfirmationRequired)
		wallet = f.reopenWallet(t, wallet, serveBadGateway)
		_, err = wallet.Sign(t.Context(), request)
		requireErrorText(t, err, CodeConfirmationRequired)
		wallet.config.ConfirmUnpaid, request.Reference = confirmAnyRequest, payment.Reference{2}
		requireSign(t, wallet, request, 1)
		f.requireDebit(t, 351)
	})
}

// Each search precedes both payments, and the ledger settles each amount separately.
func TestTwoAmountsThatAreChosenAtOnceArePaidOnce(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB9", "debit is 750") {
		return
	}
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		var group sync.WaitGroup
		for _, amount := range []uint64{350, 400} {
			wallet := f.openWallet(t, getWalletPath(t), routeRequests("/payments", delayRequests(100*time.Millisecond, f.serveHonestly), f.serveHonestly))
			group.Go(func() { _, _, _ = wallet.Send(t.Context(), newTipRequest(amount)) })
		}
		group.Wait()
		require.Len(t, f.applied, 1, "debit is %d", genesis.TestWalletBalance-f.getAccount().Balance)
	})
}

// peekPayment is readPayment, and leaves the body readable.
func peekPayment(request *http.Request) payment.Signed {
	signed, _ := readPayment(request)
	request.Body = requireValue(request.GetBody())
	return signed
}
