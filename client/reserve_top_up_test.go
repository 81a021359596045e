package client

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
