package client

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/internal/walletlog"
	"voltra.dev/voltra/payment"
)

// serveOldSale answers like a validator that has forgotten the sale of newRefund and its checkpoint. It leaves other requests to the caller.
func (f *fakeNetwork) serveOldSale(writer http.ResponseWriter, request *http.Request) (isServed bool) {
	switch {
	case !f.hasOldSale.Load():
	case request.URL.Path == "/v1/outcomes":
		if sale := peekPayment(request); sale.Payer == shop {
			writeJSON(writer, http.StatusAccepted, payment.Response{PaymentID: sale.ComputeID(f.GetID()), IsForgotten: true})
			return true
		}
	case request.URL.RequestURI() == fmt.Sprintf("/v1/checkpoints/%d/proof?header_only=true", fakeEpoch):
		writeJSON(writer, http.StatusNotFound, payment.Problem{Code: "checkpoint_not_found"})
		return true
	}
	return false
}

// newRefund has the receipt of an old sale of saleAmount to payerKey.
func (f *fakeNetwork) newRefund(saleAmount uint64, id string, amount uint64) payment.Refund {
	f.hasOldSale.Store(true)
	sale := payment.Payment{Payer: shop, Payee: payerKey.GetAddress(), Amount: saleAmount, ExpiresAt: 4e9, Reference: payment.Reference{7}}
	return payment.Refund{Sale: payment.Signed{Payment: sale}, ID: id, Amount: amount, Receipt: new(f.buildReceipt(sale.ComputeID(f.GetID()), f.quorum))}
}

func requireRefund(t *testing.T, wallet *Wallet, refund payment.Refund, isRepeat bool) {
	t.Helper()
	signed, result, err := wallet.Refund(t.Context(), refund)
	require.NoError(t, err)
	require.Equal(t, []any{refund.Sale.Payer, refund.Amount, isRepeat}, []any{signed.Payee, signed.Amount, result.IsRepeat})
}

func requireRefundError(t *testing.T, wallet *Wallet, refund payment.Refund, expectedText string) {
	t.Helper()
	_, _, err := wallet.Refund(t.Context(), refund)
	require.ErrorContains(t, err, expectedText)
}

func TestRefundIsPaidOnceAndAtMostTheSale(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		requireRefund(t, wallet, f.newRefund(350, "a", 100), false)
		requireRefund(t, wallet, f.newRefund(350, "b", 100), false)
		time.Sleep(2 * DefaultRetention)
		wallet = f.reopenWallet(t, wallet, f.serveHonestly)
		requireRefund(t, wallet, f.newRefund(350, "a", 100), true)
		requireRefundError(t, wallet, f.newRefund(350, "a", 101), CodeRefundIDConflict)
		requireRefundError(t, wallet, f.newRefund(351, "a", 100), CodeRefundIDConflict)
		requireRefundError(t, wallet, f.newRefund(350, "c", 151), CodeRefundExceedsSale)
		requireRefund(t, wallet, f.newRefund(350, "c", 150), false)
		f.requireDebit(t, 350)
	})
}

func TestRefundNeedsAVerifiedSaleOfTheAccount(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		enlarged, unpaid, foreign := f.newRefund(350, "a", 100), f.newRefund(350, "a", 100), f.newRefund(350, "a", 100)
		enlarged.Sale.Amount++
		unpaid.Receipt = nil
		foreign.Sale.Payee = payment.NewKey([32]byte{9}).GetAddress()
		foreign.Receipt = new(f.buildReceipt(foreign.Sale.ComputeID(f.GetID()), f.quorum))
		for _, refund := range []payment.Refund{enlarged, unpaid, foreign} {
			requireRefundError(t, wallet, refund, CodeSaleUnverified)
		}
		f.requireDebit(t, 0)
	})
}

// The duplicate of a ranged payment is verified as paid too.
func TestSignaturesOfOneRequestShareTheCapOfRefunds(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, request := f.openWallet(t, getWalletPath(t), f.serveHonestly), newRangedRequest(350, 1)
		request.Payee = payerKey.GetAddress()
		for nonce, expectedText := range []string{"", CodeRefundExceedsSale} {
			refund := payment.Refund{Sale: payment.Signed{Payment: request.NewRangedPayment()}, ID: fmt.Sprint(nonce), Amount: 350}
			refund.Sale.Payer, refund.Sale.Nonce = shop, uint16(nonce)
			f.hasOldSale.Store(true)
			refund.Receipt = new(f.buildReceipt(refund.Sale.ComputeID(f.GetID()), f.quorum))
			if expectedText == "" {
				requireRefund(t, wallet, refund, false)
			} else {
				requireRefundError(t, wallet, refund, expectedText)
			}
		}
	})
}

func TestUnknownRefundCountsUntilItIsRefused(t *testing.T) {
	for name, wasDelivered := range map[string]bool{"request lost": false, "response lost": true} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
				handler := http.HandlerFunc(serveBadGateway)
				if wasDelivered {
					handler = f.dropResponse
				}
				wallet := f.openWallet(t, getWalletPath(t), f.serveQueriesOnly(handler))
				requireRefundError(t, wallet, f.newRefund(350, "a", 350), "is unknown")
				time.Sleep(time.Hour)
				wallet = f.reopenWallet(t, wallet, f.serveHonestly)
				requireRefundError(t, wallet, f.newRefund(350, "b", 1), CodeRefundExceedsSale)
				requireRefund(t, wallet, f.newRefund(350, "a", 350), false)
				f.requireDebit(t, 350)
			})
		})
	}
}

func TestRefusedOrUnsignedRefundCountsForNothing(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), routeRequests("/v1/outcomes", f.serveHonestly, serveBadGateway))
		requireRefundError(t, wallet, f.newRefund(unfundedAmount, "a", unfundedAmount), "no payment was signed")
		wallet = f.reopenWallet(t, wallet, f.serveHonestly)
		requireRefundError(t, wallet, f.newRefund(unfundedAmount, "b", unfundedAmount), "is refused")
		f.addFunds(1)
		requireRefund(t, wallet, f.newRefund(unfundedAmount, "c", unfundedAmount), false)
	})
}

func TestRefundFromBeforeTheRetentionIsNotSignedAgain(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveQueriesOnly(f.dropResponse))
		requireRefundError(t, wallet, f.newRefund(350, "a", 100), "is unknown")
		time.Sleep(DefaultRetention + time.Hour)
		wallet = f.reopenWallet(t, wallet, f.serveHonestly)
		requireValue(wallet.Resume(t.Context()))
		require.NoError(t, wallet.rewriteLog())
		requirePaid(t, wallet, newRequest(1, 1), false)
		require.NoError(t, wallet.rewriteLog()) // It drops the payment of the refund.
		requireRefundError(t, wallet, f.newRefund(350, "a", 100), "check a statement")
		f.requireDebit(t, 101)
	})
}

// KB1754. The wallet cannot tell this delay from a clock that was slow at the first call.
func TestRefundWhosePaymentIsInTheFileEndsAfterAnyDelay(t *testing.T) {
	for _, wasDelivered := range []bool{false, true} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			wallet := f.openWallet(t, getWalletPath(t), f.serveQueriesOnly(map[bool]http.HandlerFunc{false: serveBadGateway, true: f.dropResponse}[wasDelivered]))
			requireRefundError(t, wallet, f.newRefund(350, "a", 350), "is unknown")
			time.Sleep(DefaultRetention + time.Hour)
			requireRefund(t, f.reopenWallet(t, wallet, f.serveHonestly), f.newRefund(350, "a", 350), false)
			f.requireDebit(t, 350)
		})
	}
}

func TestConcurrentRefundsStayWithinBothCaps(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		refundConcurrently := func(prefix string, till Till, expectedCode string) {
			var group sync.WaitGroup
			for index := range 40 {
				group.Go(func() {
					_, _, err := wallet.RefundAtTill(t.Context(), f.newRefund(150, fmt.Sprint(prefix, index/2), 10), till)
					if declined, isDeclined := errors.AsType[*DeclinedError](err); err != nil && (!isDeclined || declined.Code != expectedCode) {
						t.Error(err)
					}
				})
			}
			group.Wait()
		}
		refundConcurrently("a", Till{Name: "first", DailyLimit: 45}, CodeDailyLimitExceeded)
		f.requireDebit(t, 40)
		wallet = f.reopenWallet(t, wallet, f.serveHonestly)
		refundConcurrently("b", Till{Name: "first", DailyLimit: 45}, CodeDailyLimitExceeded)
		f.requireDebit(t, 40)
		time.Sleep(24 * time.Hour)
		refundConcurrently("c", Till{Name: "first", DailyLimit: 45}, CodeDailyLimitExceeded)
		f.requireDebit(t, 80)
		refundConcurrently("d", Till{Name: "second", DailyLimit: 1000}, CodeRefundExceedsSale)
		f.requireDebit(t, 150)
	})
}

// KB2512
func TestZeroLimitDeclinesOnlyNewRefunds(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet, till := f.openWallet(t, getWalletPath(t), f.serveHonestly), Till{Name: "first", HasZeroLimit: true}
		requireRefund(t, wallet, f.newRefund(350, "a", 10), false)
		_, result, err := wallet.RefundAtTill(t.Context(), f.newRefund(350, "a", 10), till)
		require.NoError(t, err)
		require.True(t, result.IsRepeat)
		_, _, err = wallet.RefundAtTill(t.Context(), f.newRefund(350, "b", 1), till)
		requireErrorText(t, err, CodeDailyLimitExceeded)
		f.requireDebit(t, 10)
	})
}

func TestDamagedRefundIsAnError(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		requireRefund(t, wallet, f.newRefund(350, "a", 123), false)
		wallet = f.reopenWallet(t, wallet, f.serveHonestly)
		path := wallet.config.Path + walletlog.RefundsSuffix
		require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(requireValue(os.ReadFile(path)), []byte("123"), []byte("103")), 0o600))
		requireRefundError(t, wallet, f.newRefund(350, "b", 240), "corrupt")
	})
}

func TestTillVerifiesTheAnswerOfTheRefundService(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		refund := f.newRefund(350, "a", 100)
		request := refund.GetRequest(f.GetID())
		requestRefund := func(amount uint64, isRepeat bool, gateway http.HandlerFunc) (Result, error) {
			signed, id := payerKey.Sign(f.GetID(), payment.Payment{Payee: request.Payee, Amount: amount, Reference: request.Reference, ExpiresAt: 4e9})
			c := f.newClient(t, routeRequests("/v1/refunds", func(writer http.ResponseWriter, _ *http.Request) {
				writeJSON(writer, http.StatusOK, payment.RefundResponse{PaymentID: id, Payment: signed, Status: payment.StatusFinal, IsRepeat: isRepeat})
			}, gateway))
			_, result, err := c.RequestRefund(t.Context(), RefundService{URL: c.config.Gateways[0]}, refund)
			return result, err
		}
		_, err := requestRefund(99, false, f.serveHonestly)
		require.ErrorContains(t, err, "not that of the refund")
		_, err = requestRefund(100, false, serveBadGateway)
		requireOutcome(t, err, "unknown")
		require.Equal(t, EvidenceTrust, requireValue(requestRefund(100, true, serveBadGateway)).Evidence)
		require.Equal(t, EvidenceAttestations, requireValue(requestRefund(100, false, f.serveHonestly)).Evidence)
	})
}

func TestMissingOrOlderFileOfRefundsIsAnError(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		path := wallet.config.Path + walletlog.RefundsSuffix
		requireRefund(t, wallet, f.newRefund(350, "a", 100), false)
		older := requireValue(os.ReadFile(path))
		requireRefund(t, wallet, f.newRefund(350, "b", 250), false)
		current := requireValue(os.ReadFile(path))
		require.NoError(t, wallet.rewriteLog())
		wallet = f.reopenWallet(t, wallet, f.serveHonestly)
		require.NoError(t, os.Remove(path))
		requireRefundError(t, wallet, f.newRefund(350, "c", 100), "missing or older")
		require.NoError(t, os.WriteFile(path, older, 0o600))
		requireRefundError(t, wallet, f.newRefund(350, "c", 100), "missing or older")
		require.NoError(t, os.WriteFile(path, current, 0o600))
		requireRefundError(t, wallet, f.newRefund(350, "c", 100), CodeRefundExceedsSale)
	})
}

// KB1528
func TestSecondFileRefundsOnlyWhatIsLeftOfASale(t *testing.T) {
	for _, delay := range []time.Duration{0, 2 * DefaultRetention} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			requireRefund(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), f.newRefund(350, "a", 300), false)
			second := f.openWallet(t, getWalletPath(t), f.serveHonestly)
			second.config.ConfirmUnpaid = confirmAnyRequest
			requireRefundError(t, second, f.newRefund(350, "b", 350), "how much of this sale")
			time.Sleep(delay)
			requireRefundError(t, second, f.newRefund(350, "b", 350), CodeConfirmationRequired)
			second.config.ConfirmRefunded = func(payment.Refund) (uint64, bool) { return 300, true }
			requireRefundError(t, second, f.newRefund(350, "b", 51), CodeRefundExceedsSale)
			requireRefund(t, second, f.newRefund(350, "b", 50), false)
			requireRefundError(t, second, f.newRefund(350, "c", 1), CodeRefundExceedsSale)
			f.requireDebit(t, 350)
		})
	}
}

func TestRefundOfASaleLongAfterASkippedCoinNeedsNoConfirmation(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		f.spendCoins(1)
		wallet, refund := f.openWallet(t, getWalletPath(t), f.serveHonestly), f.newRefund(350, "a", 100)
		requireRefundError(t, wallet, refund, CodeConfirmationRequired)
		time.Sleep(DefaultRetention)
		id := refund.Sale.ComputeID(f.GetID())
		header := &ledger.Header{NetworkID: f.GetID(), Number: fakeEpoch, PaymentCount: 1, PaymentsRoot: merkle.HashLeaf(id[:]), PreviousTimeMillis: uint64(time.Now().UnixMilli())}
		refund.Receipt = new(receipt.Build(id, header, f.buildCertificate(header, f.quorum), 0, nil))
		requireRefund(t, wallet, refund, false)
	})
}
