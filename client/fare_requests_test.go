package client

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/statefile"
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

func takeRidesWithOneReference(t *testing.T, f *reserveFixture, fareType FareType) []Fare {
	f.requireReserve("reserve", 2000, testTerm)
	request := newFareRequest(200)
	var fares []Fare
	for _, logName := range []string{"bus1", "bus2"} {
		path := filepath.Join(f.directory, logName)
		reader := requireValue(OpenFareReader(FareReaderConfig{NetworkID: f.GetID(), Operator: f.reserve.Operator, Path: path, Limit: 2000}))
		voucher, _, err := f.getFile("reserve").SignVoucher(request)
		require.NoError(t, err)
		require.NoError(t, reader.AcceptVoucher(Fare{Type: fareType, Amount: 200, Voucher: voucher}, request.Reference))
		require.NoError(t, reader.Close())
		fares = append(fares, requireValue(ReadFares(path))...)
	}
	return fares
}

// KB2423. A reader cannot tell that another one has shown the same reference.
func TestDepotReportsASecondRideWithOneReference(t *testing.T) {
	for _, fareType := range []FareType{FareSingle, FareHold} {
		runWithReserve(t, func(t *testing.T, f *reserveFixture) {
			fares := takeRidesWithOneReference(t, f, fareType)
			require.Equal(t, "captured 200; lost second_exit 200", f.captureFares("journal", append(fares, fares...)))
			require.Equal(t, "captured_earlier 200", f.captureFares("journal", fares[:1]))
			require.Equal(t, "captured_earlier 200; lost second_exit 200", f.captureFares("journal", fares[1:]))
		})
	}
}

func TestSecondRideWithOneReferenceIsCharged(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB2423", "the second ride is free") {
		return
	}
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.captureFares("journal", takeRidesWithOneReference(t, f, FareSingle))
		require.EqualValues(t, 400, f.readRevenue(), "the second ride is free")
	})
}

// KB2570
func TestDepotReportsASecondRideBesideAnotherKindOfFare(t *testing.T) {
	for name, editFares := range map[string]func([]Fare) []Fare{
		"first fare without a tap ID": func(fares []Fare) []Fare {
			return append([]Fare{{Type: FareSingle, Amount: fares[0].Amount, Voucher: fares[0].Voucher}}, fares...)
		},
		"hold and single fare": func(fares []Fare) []Fare {
			fares[1].Type = FareHold
			return fares
		},
	} {
		t.Run(name, func(t *testing.T) {
			if knownbug.ExpectFailure(t, "KB2423", `"captured 200" does not contain "lost second_exit 200"`) {
				return
			}
			runWithReserve(t, func(t *testing.T, f *reserveFixture) {
				require.Contains(t, f.captureFares("journal", editFares(takeRidesWithOneReference(t, f, FareSingle))), "lost second_exit 200")
			})
		})
	}
}

// KB2521
func TestOversizedJournalIsReplacedWithoutALoss(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, testTerm)
		fares, path := []Fare{f.takeFare("reserve", 200), f.takeFare("reserve", 300)}, filepath.Join(f.directory, "journal")
		require.Equal(t, "captured 200", f.captureFares("journal", fares[:1]))
		require.NoError(t, os.Truncate(path, statefile.MaxLogBytes+1)) // The file is sparse.
		f.runCall(time.Minute, nil, func(c *Client) {
			_, err := c.CaptureFares(t.Context(), DepotConfig{Key: transportKey, JournalPath: path}, fares)
			require.ErrorContains(t, err, "exceeds its size limit of 2147483648 bytes; keep it, and repeat the capture with a new journal")
		})
		time.Sleep(time.Minute)
		require.Equal(t, "captured_earlier 200; captured 300", f.captureFares("next.journal", fares))
		require.EqualValues(t, 500, f.readRevenue())
	})
}
