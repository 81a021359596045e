package client

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

// takeHold returns a hold of 800 and its completion of 275.
func (f *reserveFixture) takeHold() (hold, completion Fare) {
	hold = f.takeFare("reserve", 800)
	hold.Type = FareHold
	return hold, Fare{Type: FareCompletion, Amount: 275, Voucher: hold.Voucher, TapID: payment.Reference{1}}
}

// captureWithoutOpenHolds returns the status and the loss of the only result for fare.
func (f *reserveFixture) captureWithoutOpenHolds(fare Fare) (result string) {
	f.runCall(time.Minute, nil, func(c *Client) {
		config := DepotConfig{Key: transportKey, JournalPath: filepath.Join(f.directory, "journal")}
		captures := requireValue(c.CaptureFares(limitTime(f.t, 10*time.Minute), config, []Fare{fare}))
		require.Len(f.t, captures, 1)
		require.False(f.t, captures[0].IsOwnerDishonest)
		result = string(captures[0].Status) + "/" + string(captures[0].Loss)
	})
	return result
}

// KB2340
func TestOpenHoldIsLostAfterItsDeadline(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, 5*time.Minute)
		hold, completion := f.takeHold()
		captured, _ := f.takeHold()
		require.Equal(t, "captured 800", f.captureFares("other", []Fare{captured}))
		require.Equal(t, "open/", f.captureWithoutOpenHolds(hold))
		time.Sleep(6 * time.Minute)
		require.Equal(t, "lost/expired", f.captureWithoutOpenHolds(hold))
		require.Equal(t, "lost/expired", f.captureWithoutOpenHolds(completion))
		require.Equal(t, "captured_earlier/", f.captureWithoutOpenHolds(captured))
	})
}

// KB2340. The balance is below the second hold, which is no loss before its completion is known.
func TestHoldStaysOpenDuringTheCaptureGrace(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, time.Hour)
		hold, completion := f.takeHold()
		f.passOutage(2 * time.Hour)
		require.Equal(t, "open/", f.captureWithoutOpenHolds(hold))
		require.Equal(t, "captured 1500", f.captureFares("other", []Fare{createExcessFare(f, hold, 1500)}))
		require.Equal(t, "open/", f.captureWithoutOpenHolds(hold))
		require.Equal(t, "captured 275", f.captureFares("journal", []Fare{hold, completion}))
	})
}

// createExcessFare signs the voucher that follows that of previous, without the reserve file.
func createExcessFare(f *reserveFixture, previous Fare, amount uint64) Fare {
	fare := Fare{Type: FareSingle, Amount: amount, Voucher: previous.Voucher}
	fare.Voucher.Voucher.Number++
	fare.Voucher.Voucher.Reference[0]++
	fare.Voucher.Voucher.Amount = amount
	payerKey.SignVoucher(f.GetID(), &fare.Voucher.Voucher)
	return fare
}

// KB2342
func TestCompletionReplacesARefusedCaptureOfItsHold(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, testTerm)
		hold, completion := f.takeHold()
		require.Equal(t, "captured 1500", f.captureFares("journal", []Fare{createExcessFare(f, hold, 1500)}))
		require.Equal(t, "lost unfunded 800 dishonest", f.captureFares("journal", []Fare{hold}))
		require.Equal(t, "captured 275", f.captureFares("journal", []Fare{completion}))
		require.EqualValues(t, 1775, f.readRevenue())
	})
}

// KB2342
func TestCompletionReplacesAPendingCaptureOfItsHoldUnlessThatHasApplied(t *testing.T) {
	for isApplied, expected := range map[bool]string{false: "captured 275", true: "captured 800"} {
		runWithReserve(t, func(t *testing.T, f *reserveFixture) {
			f.requireReserve("reserve", 2000, testTerm)
			hold, completion := f.takeHold()
			f.runDepot("journal", time.Second, []Fare{hold}, f.losePayments(payment.KindCapture, isApplied))
			time.Sleep(2 * time.Minute)
			require.Equal(t, expected, f.captureFares("journal", []Fare{hold, completion}))
		})
	}
}

// KB2341
func TestCaptureWithAFastClockExcusesNoOverdraft(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, time.Hour)
		fare := f.takeFare("reserve", 1000)
		time.Sleep(2 * time.Hour)
		f.clockOffset = -2 * time.Hour
		require.Equal(t, "captured 1000", f.captureFares("journal", []Fare{fare}))
		f.clockOffset = 0
		f.requireReserve("reserve", 1000, testTerm)
		require.Equal(t, "lost unfunded 1500 dishonest", f.captureFares("journal", []Fare{createExcessFare(f, f.takeFare("reserve", 1), 1500)}))
	})
}

// serveWithoutAccounts is a gateway that never answers a request for an account.
func (f *reserveFixture) serveWithoutAccounts(writer http.ResponseWriter, request *http.Request) {
	if strings.Contains(request.URL.Path, "/accounts/") {
		serveNothing(writer, request)
	} else {
		f.serveGateway(writer, request)
	}
}

// createFareSeries returns fareCount fares with the type and the amount of first, and consecutive numbers.
func createFareSeries(f *reserveFixture, first Fare, fareCount int) []Fare {
	fares := []Fare{first}
	for len(fares) < fareCount {
		next := createExcessFare(f, fares[len(fares)-1], first.Amount)
		next.Type = first.Type
		fares = append(fares, next)
	}
	return fares
}

// KB2340
func TestExpiredHoldsDelayNoDueCapture(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, 5*time.Minute)
		hold, _ := f.takeHold()
		time.Sleep(6 * time.Minute)
		f.requireReserve("reserve", 2000, testTerm)
		fares := append(createFareSeries(f, hold, maxConcurrentCaptures), f.takeFare("reserve", 20))
		f.runCall(time.Minute, []http.HandlerFunc{f.serveWithoutAccounts}, func(c *Client) {
			config := DepotConfig{Key: transportKey, JournalPath: filepath.Join(f.directory, "journal")}
			captures := requireValue(c.CaptureFares(limitTime(t, explanationTimeout/2), config, fares))
			require.Equal(t, CaptureUnknown, captures[0].Status)
			require.Equal(t, CaptureFinal, captures[maxConcurrentCaptures].Status)
		})
		require.EqualValues(t, 20, f.readRevenue())
	})
}

// KB2341
func TestRegisterReadsDelayNoCaptureDuringTheGrace(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, time.Hour)
		fares := createFareSeries(f, f.takeFare("reserve", 10), maxConcurrentCaptures+1)
		f.passOutage(2 * time.Hour)
		f.runDepot("journal", forgottenOutcomeTimeout/2, fares, f.serveWithoutAccounts)
		require.EqualValues(t, 10*len(fares), f.readRevenue())
	})
}

// KB2311
func TestExpiredFaresDelayNoDueCapture(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 20_000, 5*time.Minute)
		fares := createFareSeries(f, f.takeFare("reserve", 100), maxConcurrentCaptures)
		time.Sleep(6 * time.Minute)
		f.requireReserve("reserve", 20_000, testTerm)
		fares = append(fares, f.takeFare("reserve", 20))
		f.runCall(time.Minute, []http.HandlerFunc{f.serveWithoutAccounts}, func(c *Client) {
			config := DepotConfig{Key: transportKey, JournalPath: filepath.Join(f.directory, "journal")}
			captures := requireValue(c.CaptureFares(limitTime(t, explanationTimeout), config, fares))
			require.Equal(t, CaptureFinal, captures[maxConcurrentCaptures].Status, "status of the due fare")
		})
	})
}
