package client

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/payment"
)

// KB2426
func TestOpenEndsWhileAVoucherIsSignedDuringEachDeposit(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, time.Hour)
		fares := []Fare{f.takeFare("reserve", 300)}
		var depositReferences sync.Map
		gateway := f.interceptPayments(payment.KindTransfer, func(signed payment.Signed, writer http.ResponseWriter, request *http.Request) {
			if _, isRepeat := depositReferences.LoadOrStore(signed.Reference, true); !isRepeat {
				fares = append(fares, f.takeFare("reserve", 20))
			}
			f.serveGateway(writer, request)
		})
		deadline := time.Now().Add(testTerm)
		status, err := f.openReserve("reserve", 2000, deadline, gateway)
		require.NoError(t, err)
		require.Equal(t, deadline.Unix(), status.Deadline.Unix())
		require.Equal(t, []uint64{1980, 2300}, []uint64{status.Available, f.readAccount(status.Address).Balance})

		fares = append(fares, f.takeFare("reserve", 1980))
		_, _, err = f.getFile("reserve").SignVoucher(newFareRequest(1))
		require.ErrorIs(t, err, ErrReserveExhausted)
		require.Equal(t, "captured 300; captured 20; captured 1980", f.captureFares("journal", fares))
	})
}

// The voucher is signed during the deposit, and captured between the next reads of the registers and of the account.
func TestOpenSendsOneDepositWhileAVoucherIsCaptured(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB2571", "the deposit is repeated") {
		return
	}
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, time.Hour)
		require.Equal(t, "captured 300", f.captureFares("journal", []Fare{f.takeFare("reserve", 300)}))
		var depositAmounts []uint64
		var depositReferences sync.Map
		uncapturedFares := make(chan Fare, 1)
		gateway := f.interceptPayments(payment.KindTransfer, func(signed payment.Signed, writer http.ResponseWriter, request *http.Request) {
			if _, isRepeat := depositReferences.LoadOrStore(signed.Reference, true); !isRepeat {
				if depositAmounts = append(depositAmounts, signed.Amount); len(depositAmounts) == 1 {
					uncapturedFares <- f.takeFare("reserve", 20)
				}
			}
			f.serveGateway(writer, request)
		})
		_, err := f.openReserve("reserve", 2000, time.Now().Add(testTerm), func(writer http.ResponseWriter, request *http.Request) {
			if strings.Contains(request.URL.Path, f.reserve.ComputeAddress().String()) && len(uncapturedFares) > 0 {
				require.Equal(t, "captured 20", f.captureFares("journal", []Fare{<-uncapturedFares}))
			}
			gateway(writer, request)
		})
		require.NoError(t, err)
		require.Equal(t, []uint64{300}, depositAmounts, "the deposit is repeated")
	})
}
