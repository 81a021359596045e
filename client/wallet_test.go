package client

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/walletstate"
	"voltra.dev/voltra/payment"
)

const unfundedAmount = genesis.TestWalletBalance + 1

func (f *fakeNetwork) openWallet(t *testing.T, path string, handlers ...http.HandlerFunc) *Wallet {
	t.Helper()
	wallet := requireValue(OpenWallet(WalletConfig{Client: f.newClient(t, handlers...), Key: payerKey, Path: path}))
	t.Cleanup(func() {
		if err := wallet.Close(); err != nil {
			t.Error(err)
		}
	})
	return wallet
}

// setKeepSigned replaces the machine with one of the same durable state and the present configuration.
func setKeepSigned(wallet *Wallet, keepsSigned bool) {
	wallet.running.Wait()
	wallet.config.KeepSigned = keepsSigned
	content, settled := wallet.machine.SplitSettled()
	content.Records = append(content.Records, settled...)
	config := &wallet.config.Client.config
	wallet.machine = walletstate.New(walletstate.Config{
		Network: config.Network.GetID(), Key: payerKey, Retention: DefaultRetention, KeepSigned: keepsSigned, TrustsGateways: config.TrustGateways,
	}, content)
}

// serveQueriesOnly answers account queries honestly and gives submissions to handler.
func (f *fakeNetwork) serveQueriesOnly(handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if f.serveOldSale(writer, request) {
			return
		} else if request.Method == http.MethodGet {
			f.serveQuery(writer, request)
		} else {
			handler(writer, request)
		}
	}
}

func getWalletPath(t *testing.T) string { return filepath.Join(t.TempDir(), "wallet") }

func newRequest(amount uint64, reference byte) payment.Request {
	return payment.Request{Payee: shop, Amount: amount, Reference: payment.Reference{reference}}
}

func requireSend(t *testing.T, wallet *Wallet, request payment.Request, expectedOutcome string, expectedSequence uint64) payment.Signed {
	t.Helper()
	signed, _, err := wallet.Send(t.Context(), request)
	if requireOutcome(t, err, expectedOutcome); signed.Sequence != expectedSequence {
		t.Fatalf("sequence number is %d, expected %d", signed.Sequence, expectedSequence)
	}
	return signed
}

func (f *fakeNetwork) requireDebit(t *testing.T, expected uint64) {
	t.Helper()
	if debit := genesis.TestWalletBalance - f.getAccount().Balance; debit != expected {
		t.Fatalf("debit is %d, expected %d", debit, expected)
	}
}

func TestWalletResumesFromTheFileAsItWasAtSubmission(t *testing.T) {
	for name, wasDelivered := range map[string]bool{"request lost": false, "response lost": true} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
				path, crashedPath := getWalletPath(t), getWalletPath(t)
				var once sync.Once
				first := requireSend(t, f.openWallet(t, path, f.serveQueriesOnly(func(writer http.ResponseWriter, request *http.Request) {
					once.Do(func() { requireValue(0, os.WriteFile(crashedPath, requireValue(os.ReadFile(path)), 0o600)) })
					if wasDelivered {
						f.dropResponse(writer, request)
					}
				})), newRequest(350, 1), "unknown", 0)

				wallet := f.openWallet(t, crashedPath, f.serveHonestly)
				if pending := wallet.ListPending(); len(pending) != 1 || pending[0] != first {
					t.Fatalf("pending payments are %v", pending)
				}
				requireSend(t, wallet, newRequest(100, 2), "final", 1)
				if repeated := requireSend(t, wallet, newRequest(350, 1), "final", 0); repeated != first {
					t.Error("the repeated request has another payment")
				}
				f.requireDebit(t, 450)
			})
		})
	}
}

func TestWalletPaysRequestOnceAcrossRestarts(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		path := getWalletPath(t)
		for range 3 {
			wallet := f.openWallet(t, path, f.serveHonestly)
			requireSend(t, wallet, newRequest(350, 1), "final", 0)
			requireValue(0, wallet.Close())
		}
		f.requireDebit(t, 350)
	})
}

// writeVersion1Wallet copies a fixture of the released format: sales 1, 3 and 4 are final, 2 and 5 are declined, and 6 is signed for a shop.
func (f *fakeNetwork) writeVersion1Wallet(t *testing.T) (path string, requests []payment.Request) {
	path = getWalletPath(t)
	requireValue(0, os.WriteFile(path, requireValue(os.ReadFile("testdata/version1.wallet")), 0o600))
	requests = []payment.Request{newRequest(350, 1), newRequest(100, 3), newRequest(5, 4), newRequest(7, 6)}
	for sequence, request := range requests[:3] {
		signed, _ := payerKey.Sign(f.GetID(), payment.Payment{
			Sequence: uint64(sequence), Payee: shop, Amount: request.Amount, Reference: request.Reference, ExpiresAt: uint64(time.Now().Add(DefaultLifetime).Unix()),
		})
		f.applyPayment(&signed)
	}
	return path, requests
}

// KB294
func TestVersion1WalletReturnsAFinalPaymentBeyondTheRetention(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		path, requests := f.writeVersion1Wallet(t)
		requireSend(t, f.openWallet(t, path, f.forgetSpentCoins()), requests[0], "final", 0)
	})
}

func TestWalletOpensVersion1(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		path, requests := f.writeVersion1Wallet(t)
		for expectedPendingCount := 1; expectedPendingCount >= 0; expectedPendingCount-- {
			wallet := f.openWallet(t, path, f.serveHonestly)
			if pending := wallet.ListPending(); len(pending) != expectedPendingCount {
				t.Fatalf("pending payments are %v, expected %d", pending, expectedPendingCount)
			}
			for sequence, request := range slices.Backward(requests) {
				requireSend(t, wallet, request, "final", uint64(sequence))
			}
			requireValue(0, wallet.Close())
		}
		f.requireDebit(t, 462)
	})
}

func TestSignReusesTheCoinOfAnExpiredPaymentThatNoShopSubmitted(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		requireValue(wallet.Sign(t.Context(), newRequest(50, 1)))
		time.Sleep(2 * DefaultLifetime)
		for expectedSequence := range uint64(2) {
			if signed := requireValue(wallet.Sign(t.Context(), newRequest(100, byte(2+expectedSequence)))); signed.Sequence != expectedSequence {
				t.Fatalf("sequence number is %d, expected %d", signed.Sequence, expectedSequence)
			}
		}
		f.requireDebit(t, 0)
	})
}

func TestSignFillsTheCoinOfAnExpiredPaymentBelowAPendingOne(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		setKeepSigned(wallet, true)
		requireValue(wallet.Sign(t.Context(), newRequest(50, 1)))
		time.Sleep(DefaultLifetime / 2)
		requireValue(wallet.Sign(t.Context(), newRequest(100, 2)))
		time.Sleep(3 * DefaultLifetime / 4)
		signed := requireValue(wallet.Sign(t.Context(), newRequest(200, 3)))
		if nextSequence := f.getAccount().NextSequence; signed.Sequence != 2 || nextSequence != 1 {
			t.Fatalf("sequence number is %d and next_sequence is %d, expected 2 and 1", signed.Sequence, nextSequence)
		}
		f.requireDebit(t, 0)
	})
}

func TestWalletRecoversSequenceNumbers(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly, f.serveHonestly)
		requireSend(t, wallet, newRequest(unfundedAmount, 1), "refused", 0)
		requireSend(t, wallet, newRequest(1, 2), "final", 1)

		requireValue(wallet.Sign(t.Context(), newRequest(50, 3)))
		time.Sleep(2 * DefaultLifetime)
		settlements := requireValue(wallet.Resume(t.Context()))
		requireOutcome(t, settlements[0].Err, "refused")
		requireSend(t, wallet, newRequest(1, 4), "final", 2)

		f.applyPayment(f.signPayment(3, 1)) // Another device spends the next coins.
		f.applyPayment(f.signPayment(4, 1))
		wallet.config.ConfirmUnpaid = confirmAnyRequest
		requireSend(t, wallet, newRequest(1, 5), "final", 5)
		f.requireDebit(t, 5)
	})
}

func TestUnfundedPaymentDoesNotBlockAConcurrentOne(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		var group sync.WaitGroup
		group.Go(func() { requireSend(t, wallet, newRequest(unfundedAmount, 1), "refused", 0) })
		time.Sleep(time.Millisecond)
		requireSend(t, wallet, newRequest(350, 2), "final", 1)
		group.Wait()
		f.requireDebit(t, 350)
	})
}

func TestWalletKeepsCoinOfUnknownPayment(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveQueriesOnly(serveNothing))
		first := requireSend(t, wallet, newRequest(1, 1), "unknown", 0)
		requireSend(t, wallet, newRequest(1, 2), "declined", 0)
		requireSend(t, wallet, newRequest(1, 0), "unknown", 1)
		if err := wallet.Discard(t.Context(), first.ComputeID(f.GetID())); err == nil {
			t.Error("a payment of an unspent coin was discarded")
		}
	})
}

// A gateway declines a payment and keeps it. Before the wallet cancels it, the gateway submits it.
func TestWalletPaysOnceAfterForgedDecline(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		var isHonest atomic.Bool
		wallet := f.openWallet(t, getWalletPath(t), f.serveQueriesOnly(func(writer http.ResponseWriter, request *http.Request) {
			if isHonest.Load() {
				f.serveHonestly(writer, request)
			} else {
				serveDecline(writer, request)
			}
		}))
		declined := requireSend(t, wallet, newRequest(350, 1), "unknown", 0)
		isHonest.Store(true)
		f.applyPayment(&declined)
		requireSend(t, wallet, newRequest(100, 2), "final", 1)
		requireSend(t, wallet, newRequest(350, 1), "final", 0)
		f.requireDebit(t, 450)
	})
}

func TestWalletSendsConcurrentlyAndCompactsItsFile(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		const roundCount, concurrency = 30, 100
		path := getWalletPath(t)
		wallet := f.openWallet(t, path, func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodGet {
				f.serveQuery(writer, request)
				return
			}
			signed, _ := readPayment(request)
			for status := payment.StatusPending; status == payment.StatusPending; status, _, _ = f.applyPayment(&signed) {
				time.Sleep(time.Millisecond)
			}
			writeJSON(writer, http.StatusOK, payment.Response{PaymentID: signed.ComputeID(f.GetID()), Status: payment.StatusFinal})
		})
		wallet.config.Client.config.TrustGateways = true
		for round := range roundCount {
			var group sync.WaitGroup
			for index := range concurrency {
				group.Go(func() {
					if _, _, err := wallet.Send(t.Context(), payment.Request{Payee: shop, Amount: 1, Reference: payment.Reference{1, byte(round), byte(index)}}); err != nil {
						t.Error(err)
					}
				})
			}
			group.Wait()
			time.Sleep(time.Minute)
		}
		f.requireDebit(t, roundCount*concurrency)
		requireValue(0, wallet.Close())
		if wallet.writeCount >= minRewriteWriteCount {
			t.Errorf("file holds %d records", wallet.writeCount)
		}
		if _, sales := wallet.machine.SplitSettled(); len(sales) > minRewriteWriteCount/2 {
			t.Errorf("%d sales are in memory", len(sales))
		}
		time.Sleep(30 * 24 * time.Hour)
		repeating := f.openWallet(t, path, f.serveHonestly)
		repeating.rewriteThreshold = 0                    // The next record prunes the index.
		const spentCount = roundCount * (concurrency + 1) // Each round has one fence.
		requireSend(t, repeating, newRequest(1, 2), "final", spentCount)
		for round := range roundCount {
			if _, _, err := repeating.Send(t.Context(), payment.Request{Payee: shop, Amount: 1, Reference: payment.Reference{1, byte(round)}}); err != nil {
				t.Error(err)
			}
		}
		f.requireDebit(t, roundCount*concurrency+1)
		requireValue(0, repeating.Close())
		// Without a gateway, the sequence number comes from the file.
		offline := f.openWallet(t, path, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusBadGateway) })
		if signed := requireValue(offline.Sign(t.Context(), newRequest(1, 0))); signed.Sequence != spentCount+1 {
			t.Errorf("sequence number is %d", signed.Sequence)
		}
	})
}

func TestWalletAnswersARetryThatNoGatewayRemembers(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		path := getWalletPath(t)
		wallet := f.openWallet(t, path, f.serveHonestly)
		requireSend(t, wallet, newRequest(350, 1), "final", 0)
		discarded := requireValue(wallet.Sign(t.Context(), newRequest(100, 2)))
		f.applyPayment(&discarded)
		requireValue(0, wallet.Close())
		time.Sleep(30 * 24 * time.Hour)

		wallet = f.openWallet(t, path, f.serveQueriesOnly(serveNothing))
		requireValue(0, wallet.Discard(t.Context(), discarded.ComputeID(f.GetID())))
		requireSend(t, wallet, newRequest(350, 1), "final", 0)
		requireSend(t, wallet, newRequest(100, 2), "unknown", 1)
	})
}

func TestWalletGuards(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		path := getWalletPath(t)
		wallet := f.openWallet(t, path, serveNothing)
		config := wallet.config
		if _, err := OpenWallet(config); !errors.Is(err, ErrWalletLocked) {
			t.Errorf("second open: error is %v", err)
		}
		for name, request := range map[string]payment.Request{"amount 0": newRequest(0, 1), "no sequence number": newRequest(1, 1), "last epoch without an expiry": {Amount: 1, LastEpoch: 9}} {
			if _, _, err := wallet.Send(t.Context(), request); err == nil || len(wallet.ListPending()) > 0 {
				t.Errorf("%s: error is %v", name, err)
			}
		}
		requireValue(0, wallet.Close())
		if _, _, err := wallet.Send(t.Context(), newRequest(1, 1)); !errors.Is(err, ErrWalletClosed) {
			t.Errorf("closed wallet: error is %v", err)
		}
		config.Key = payment.NewKey([32]byte{1})
		if _, err := OpenWallet(config); err == nil {
			t.Error("the file of another account was opened")
		}
	})
}

func TestPaidRequestKeepsItsOutcomeAfterAFailedCompaction(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		path := getWalletPath(t)
		wallet := requireValue(OpenWallet(WalletConfig{Client: f.newClient(t, f.serveHonestly), Key: payerKey, Path: path}))
		defer func() { requireErrorText(t, wallet.Close(), ".index") }()
		requireSend(t, wallet, newRequest(1, 1), "final", 0)
		requireValue(0, os.MkdirAll(path+".index.tmp/child", 0o700))
		wallet.rewriteThreshold = 0
		_, _, err := wallet.Send(t.Context(), newRequest(1, 2))
		requireErrorText(t, err, ".index")
		requireSend(t, wallet, newRequest(1, 1), "final", 0)
	})
}
