package client

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

// takeExpiredFares returns fareCount expired fares of 100, and opens the next term.
func (f *reserveFixture) takeExpiredFares(fareCount int) []Fare {
	f.requireReserve("reserve", 2000, 5*time.Minute)
	fares := createFareSeries(f, f.takeFare("reserve", 100), fareCount)
	time.Sleep(6 * time.Minute)
	f.requireReserve("reserve", 2000, testTerm)
	return fares
}

// KB2311. The timeout ends before the last epoch of any capture.
func TestDeclinedCapturesDelayNoFirstCapture(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		fares := append(f.takeExpiredFares(2*maxConcurrentCaptures), f.takeFare("reserve", 20))
		captures := f.runDepot("journal", 10*time.Second, fares)
		require.Contains(t, captures[0].Detail, "a gateway claims expired")
		require.Equal(t, CaptureFinal, captures[len(fares)-1].Status)
	})
}

// KB2311. The register of the due fare is absent, which the silent gateway never confirms.
func TestSilentGatewayAndRefusedFaresDelayNoSecondCapture(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		fares, dueFare := f.takeExpiredFares(2*maxConcurrentCaptures), f.takeFare("reserve", 20)
		f.runDepot("journal", time.Minute, fares)
		f.runDepot("journal", time.Second, []Fare{dueFare}, f.losePayments(payment.KindCapture, false))
		time.Sleep(time.Minute)
		captures := f.runDepot("journal", explanationTimeout/2, append(fares, dueFare), f.serveGateway, serveNothing)
		require.Equal(t, CaptureFinal, captures[len(fares)].Status)
	})
}

// KB2311
func TestReadsForEarlierCapturesDelayNoFirstCapture(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, testTerm)
		fares := createFareSeries(f, f.takeFare("reserve", 10), maxConcurrentCaptures)
		f.runDepot("journal", time.Minute, fares)
		captures := f.runDepot("journal", explanationTimeout/2, append(fares, createExcessFare(f, fares[len(fares)-1], 5)), f.serveWithoutAccounts)
		require.Equal(t, CaptureFinal, captures[len(fares)].Status)
	})
}

// The gateway applies the capture, but declines it for longer than declinedCaptureTimeout.
func TestFalselyDeclinedCaptureIsReportedAsCaptured(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, testTerm)
		declineEndTime := time.Now().Add(2 * declinedCaptureTimeout)
		gateway := func(writer http.ResponseWriter, request *http.Request) {
			if request.Method != http.MethodPost || time.Now().After(declineEndTime) {
				f.serveGateway(writer, request)
				return
			}
			signed, _ := readPayment(request)
			f.executePayment(signed.Payment)
			writeJSON(writer, http.StatusUnprocessableEntity, payment.Problem{Code: "insufficient_funds"})
		}
		require.Equal(t, "captured 200", f.captureFares("journal", []Fare{f.takeFare("reserve", 200)}, gateway))
	})
}
