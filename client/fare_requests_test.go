package client

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

// KB2423
func TestReserveFileSignsNoReusableRequest(t *testing.T) {
	file, request := createReserveFile(t, 400), newFareRequest(100)
	request.IsReusable = true
	_, _, err := file.SignVoucher(request)
	require.ErrorContains(t, err, "the request is reusable")
	require.EqualValues(t, 400, requireValue(file.GetStatus()).Available)
}

// KB2520
func TestReaderRejectsTheReservesOfADeniedOwner(t *testing.T) {
	for address, expectedError := range map[payment.Address]error{riderReserve.Owner: ErrVoucherRejected, riderReserve.Operator: nil} {
		reader := requireValue(OpenFareReader(FareReaderConfig{
			NetworkID: fareNetwork, Operator: riderReserve.Operator, Path: filepath.Join(t.TempDir(), "log"), Limit: 2000, Denied: map[payment.Address]bool{address: true},
		}))
		fare := signFare(0, 100, 2000)
		err := reader.AcceptVoucher(fare, fare.Voucher.Voucher.Reference)
		require.NoError(t, reader.Close())
		require.ErrorIs(t, err, expectedError)
	}
}
