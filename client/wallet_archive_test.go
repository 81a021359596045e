package client

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/payment"
)

// serveArchive is an archive whose validator no longer lists any sale.
func (f *fakeNetwork) serveArchive(writer http.ResponseWriter, request *http.Request) {
	if !strings.HasPrefix(request.URL.Path, "/v1/archive") {
		f.replaceSales(payment.SaleResponse{})(writer, request)
		return
	} else if request.URL.Path == "/v1/archive" {
		writeJSON(writer, http.StatusOK, statement.Coverage{Ranges: []statement.Range{{FirstCheckpoint: 1, LastCheckpoint: fakeEpoch}}})
		return
	}
	header := request.Header.Get("Authorization")
	requireValue(0, statement.VerifyAuthorization(header, request.URL.RequestURI(), f.GetID(), payerKey.GetAddress(), "", time.Now()))
	var page statement.Page
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, signed := range f.applied {
		if signed.Reference.String() == request.URL.Query().Get("reference") {
			page.Payments = append(page.Payments, statement.Entry{
				Payer: signed.Payer, Sequence: signed.Sequence, Payee: signed.Payee, Amount: signed.Amount, ExpiresAtSeconds: signed.ExpiresAt, Reference: signed.Reference,
			})
		}
	}
	writeJSON(writer, http.StatusOK, requireValue(statement.EncryptResponse(header, page)))
}

func TestSecondWalletFileFindsAPaymentInAnArchive(t *testing.T) {
	for age, expectedSequence := range map[time.Duration]uint64{DefaultRetention: 0, DefaultRetention + time.Hour: 2} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			requireSend(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), newRequest(350, 1), "final", 0)
			time.Sleep(age)
			validator := f.replaceSales(payment.SaleResponse{})
			second := f.openWallet(t, getWalletPath(t), validator, validator, validator, serveNothing, f.serveArchive)
			requireSend(t, second, newRequest(100, 1), "final", 1)
			requireSend(t, second, newRequest(350, 1), "final", expectedSequence)
		})
	}
}

func TestArchiveCannotInventAPayment(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		forged := newFakeNetwork(t, 10)
		forged.quorum = 2
		forged.applyPayment(f.signPayment(0, 350))
		f.spendCoins(1)
		requireSend(t, f.openWallet(t, getWalletPath(t), f.serveHonestly, f.serveHonestly, f.serveHonestly, forged.serveArchive), newRequest(350, 1), "final", 1)
	})
}

func TestSecondWalletFileFindsAPaymentInADistantArchive(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		requireSend(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), newRequest(350, 1), "final", 0)
		validator := f.replaceSales(payment.SaleResponse{})
		requireSend(t, f.openWallet(t, getWalletPath(t), validator, validator, delayRequests(300*time.Millisecond, f.serveArchive)), newRequest(350, 1), "final", 0)
	})
}

func TestSilentGatewayDelaysOneSearchOfArchives(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		f.spendCoins(1)
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly, f.serveHonestly, serveNothing)
		requireSend(t, wallet, newRequest(1, 2), "final", 1)
		_, _, err := wallet.Send(limitTime(t, disputedProofTimeout/2), newRequest(1, 3))
		requireOutcome(t, err, "final")
	})
}

func TestArchiveIsSearchedAgainAfterAnError(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		requireSend(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), newRequest(350, 1), "final", 0)
		var hasFailed atomic.Bool
		validator := f.replaceSales(payment.SaleResponse{})
		second := f.openWallet(t, getWalletPath(t), validator, validator, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/archive" && !hasFailed.Swap(true) {
				serveBadGateway(writer, request)
			} else {
				f.serveArchive(writer, request)
			}
		})
		requireSend(t, second, newRequest(1, 2), "final", 1)
		requireSend(t, second, newRequest(350, 1), "final", 0)
	})
}
