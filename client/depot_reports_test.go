package client

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

func TestForgottenCapturesEndAndBlockNoNewFare(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, testTerm)
		var fares []Fare
		for range maxConcurrentCaptures {
			fares = append(fares, f.takeFare("reserve", 10))
		}
		f.runDepot("journal", time.Second, fares, f.losePayments(payment.KindCapture, false))
		f.exceedRetention()
		startTime := time.Now()
		require.Equal(t, strings.Repeat("captured 10; ", len(fares))+"captured 200", f.captureFares("journal", append(fares, f.takeFare("reserve", 200))))
		require.Less(t, time.Since(startTime), time.Minute)
	})
}

func TestSilentGatewayDelaysNoAttribution(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, testTerm)
		fares := []Fare{f.takeFare("reserve", 200)}
		f.captureFares("north", fares)
		f.exceedRetention()
		startTime := time.Now()
		require.Equal(t, "unattributed 200", f.captureFares("south", fares, f.serveGateway, f.serveGateway, serveNothing))
		require.Less(t, time.Since(startTime), time.Minute)
	})
}

func TestExpiredFareIsReportedAfterItsRegisterIsReused(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, time.Minute)
		late, captured := []Fare{f.takeFare("reserve", 200)}, []Fare{f.takeFare("reserve", 100)}
		f.captureFares("other", captured)
		time.Sleep(3 * time.Minute)
		f.requireReserve("reserve", 2000, testTerm)
		require.Equal(t, "captured 300", f.captureFares("journal", []Fare{f.takeFare("reserve", 300)}))
		require.Equal(t, "lost expired 200; captured_earlier 100", f.captureFares("journal", append(late, captured...)))
		hiding := routeRequests("/sales/", func(writer http.ResponseWriter, _ *http.Request) {
			writeJSON(writer, http.StatusOK, payment.SaleResponse{IndexedEpochs: payment.EpochRange{First: 1, Last: 1e6}})
		}, f.serveGateway)
		require.Equal(t, "unattributed expired 100", f.captureFares("third", captured, hiding, routeRequests("/sales/", serveNothing, f.serveGateway)), "one gateway's claim")
		f.exceedRetention()
		require.Equal(t, "unattributed expired 200", f.captureFares("journal", late))
	})
}

func TestOldProofsDenyNoRider(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 200, testTerm)
		oldNumber := f.getCertifiedNumber()
		f.captureFares("journal", []Fare{f.takeFare("reserve", 200)})
		time.Sleep(time.Minute)
		emptyNumber := f.getCertifiedNumber()
		f.requireReserve("reserve", 2000, time.Hour) // The deadline stays, so the old checkpoint has the register of the next voucher.
		fares := []Fare{f.takeFare("reserve", 200)}
		f.runDepot("journal", time.Second, fares, f.serveReplay(oldNumber))
		config := DepotConfig{Key: transportKey, JournalPath: filepath.Join(f.directory, "journal")}
		capture := requireValue(f.newClient(t, f.serveReplay(emptyNumber), serveNothing).CaptureFares(limitTime(t, 10*time.Minute), config, fares))[0]
		require.Equal(t, CaptureUnknown, capture.Status)
		require.False(t, capture.IsOwnerDishonest)
		require.Contains(t, capture.Detail, "recent checkpoint")
		require.Equal(t, "captured 200", f.captureFares("journal", fares))
	})
}

func TestSecondJournalReportsTheSamePaymentAsEarlier(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, testTerm)
		for range 3 { // Some pair is within one epoch, and so signs one payment.
			fares := []Fare{f.takeFare("reserve", 200)}
			require.Equal(t, "captured 200", f.captureFares("north", fares))
			require.Equal(t, "captured_earlier 200", f.captureFares("south", fares))
		}
	})
}

// KB1871. The gateway lists payment.MaxSalePayments other payments of the reference.
func TestSecondJournalFindsACaptureBeyondTheNewestOfItsReference(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, testTerm)
		gateway := func(writer http.ResponseWriter, request *http.Request) {
			if strings.Contains(request.URL.Path, "/sales/") {
				other := payment.SalePayment{Payer: shop, Amount: 200, ExpiresAt: payment.FormatTime(1), Epoch: 1}
				writeJSON(writer, http.StatusOK, payment.SaleResponse{Payments: slices.Repeat([]payment.SalePayment{other}, payment.MaxSalePayments)})
			} else if id, err := payment.ParseID(strings.TrimPrefix(request.URL.Path, "/v1/payments/")); err == nil {
				f.stateMutex.Lock()
				defer f.stateMutex.Unlock()
				response := payment.Response{PaymentID: id}
				if final, isFinal := f.outcomes[id]; isFinal {
					response.Status, response.Epoch = payment.StatusFinal, final.epoch
				}
				writeJSON(writer, http.StatusOK, response)
			} else {
				f.serveGateway(writer, request)
			}
		}
		for range 3 { // Some pair is within one epoch, and so signs one payment.
			fares := []Fare{f.takeFare("reserve", 200)}
			require.Equal(t, "captured 200", f.captureFares("north", fares))
			require.Regexp(t, "^(captured_earlier|unattributed) 200", f.captureFares("south", fares, gateway))
		}
	})
}

// KB1824. After a silence, a gateway dates a new payment before its submission.
func TestRepeatClaimHidesNoFirstCapture(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, testTerm)
		gateway := f.interceptPayments(payment.KindCapture, func(signed payment.Signed, writer http.ResponseWriter, request *http.Request) {
			f.executePayment(signed.Payment)
			f.stateMutex.Lock()
			final := f.outcomes[signed.ComputeID(f.GetID())]
			final.finalAt = final.finalAt.Add(-2 * time.Second)
			f.outcomes[signed.ComputeID(f.GetID())] = final
			f.stateMutex.Unlock()
			f.serveGateway(writer, request)
		})
		require.Equal(t, "captured 200", f.captureFares("journal", []Fare{f.takeFare("reserve", 200)}, gateway))
	})
}

func TestTwoVouchersOfOnePaymentAreCountedOnce(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, testTerm)
		fare := f.takeFare("reserve", 200)
		rival := fare
		rival.Voucher.Voucher.Amount++
		payerKey.SignVoucher(f.GetID(), &rival.Voucher.Voucher)
		require.ElementsMatch(t, []string{"captured 200", "lost number_used 200 dishonest"}, strings.Split(f.captureFares("journal", []Fare{fare, rival}), "; "))
	})
}

func TestSingleFareIsListedAfterTheCaptureOfACheaperExit(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, testTerm)
		single := f.takeFare("reserve", 500)
		exit := Fare{Type: FareCompletion, Amount: 10, Voucher: single.Voucher, TapID: payment.Reference{1}}
		require.Equal(t, "captured 10", f.captureFares("journal", []Fare{exit}))
		for _, journalName := range []string{"journal", "other", "other"} {
			require.Equal(t, "captured_earlier 10; lost second_exit 500", f.captureFares(journalName, []Fare{single}))
		}
	})
}

func TestDepotCapturesTwoVouchersWithOneReference(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, testTerm)
		fare := f.takeFare("reserve", 200)
		second := fare
		second.Voucher.Voucher.Number++
		payerKey.SignVoucher(f.GetID(), &second.Voucher.Voucher)
		require.Equal(t, "captured 200; captured 200", f.captureFares("journal", []Fare{fare, second}))
		require.EqualValues(t, 400, f.readRevenue())
		require.Equal(t, 6, strings.Count(string(requireValue(os.ReadFile(filepath.Join(f.directory, "journal")))), "\n"), "three captures, each with its outcome")
	})
}

func TestDuplicateOfACaptureIsNotPaid(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, testTerm)
		c, voucher, lastEpoch := f.newClient(t, f.serveGateway), f.takeFare("reserve", 200).Voucher.Voucher, f.getOpenEpoch()+10
		requireValue(c.Submit(t.Context(), new(transportKey.SignCapture(f.GetID(), &voucher, 200, lastEpoch)), ExpectAnySale()))
		voucher.Number++
		payerKey.SignVoucher(f.GetID(), &voucher)
		_, err := c.Submit(t.Context(), new(transportKey.SignCapture(f.GetID(), &voucher, 200, lastEpoch)), ExpectAnySale())
		require.ErrorAs(t, err, new(*RefusedError))
		require.ErrorContains(t, err, payment.CodeCaptureCollision)
	})
}

func TestZeroedTailStopsNeitherReaderNorDepot(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, testTerm)
		logPath := filepath.Join(f.directory, "log")
		for round := range 2 {
			reader := requireValue(OpenFareReader(FareReaderConfig{NetworkID: f.GetID(), Operator: f.reserve.Operator, Path: logPath, Limit: 2000}))
			fare := f.takeFare("reserve", 200)
			require.NoError(t, reader.AcceptVoucher(fare, fare.Voucher.Voucher.Reference))
			require.NoError(t, reader.Close())
			for _, path := range []string{logPath, filepath.Join(f.directory, "journal")} {
				content, _ := os.ReadFile(path) // The first round has no journal.
				require.NoError(t, os.WriteFile(path, append(content, make([]byte, 500)...), 0o600))
			}
			require.Equal(t, strings.Repeat("captured_earlier 200; ", round)+"captured 200", f.captureFares("journal", requireValue(ReadFares(logPath))))
		}
	})
}

func TestCompletionsCountTowardTheLimitsOfAReader(t *testing.T) {
	acceptFares := func(config FareReaderConfig, endorsedAmount uint64, types ...FareType) (results string) {
		config.NetworkID, config.Operator, config.Path = fareNetwork, transportKey.GetAddress(), filepath.Join(t.TempDir(), "log")
		for number := range 3 {
			fare := signFare(uint16(number), 500, endorsedAmount)
			for _, fare.Type = range types {
				reader := requireValue(OpenFareReader(config))
				results += fmt.Sprint(reader.AcceptVoucher(fare, fare.Voucher.Voucher.Reference) == nil, " ")
				require.NoError(t, reader.Close())
			}
		}
		return strings.TrimSpace(results)
	}
	require.Equal(t, "true true false", acceptFares(FareReaderConfig{Limit: 1000}, 5000, FareCompletion))
	require.Equal(t, "true false false", acceptFares(FareReaderConfig{Limit: 5000}, 500, FareCompletion))
	require.Equal(t, "true true true true false false", acceptFares(FareReaderConfig{Limit: 1000}, 5000, FareHold, FareCompletion))
	require.Equal(t, "false false false", acceptFares(FareReaderConfig{Limit: 5000, Denied: map[payment.Address]bool{riderReserve.ComputeAddress(): true}}, 5000, FareCompletion))
}
