package client

import (
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

func (f *fakeNetwork) buildSalePayment(fields payment.Payment, epoch uint64) payment.SalePayment {
	id := fields.ComputeID(f.GetID())
	return payment.SalePayment{
		Payer: fields.Payer, Sequence: fields.Sequence, Amount: fields.Amount, ExpiresAt: payment.FormatTime(fields.ExpiresAt), RangedFields: fields.GetRangedFields(),
		PaymentID: id, Epoch: epoch, Attestations: payment.EncodeAttestations(f.attestOutcome(id, payment.StatusFinal, epoch, 0, 1, 2, 3)),
	}
}

// serveListedSale returns a gateway that has the payments of listed, newest first. It answers a submission with the first.
func (f *fakeNetwork) serveListedSale(listed ...payment.SalePayment) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		switch query := request.URL.Query(); {
		case request.Method == http.MethodPost:
			writeJSON(writer, http.StatusOK, payment.Response{PaymentID: listed[0].PaymentID, Status: payment.StatusFinal, Epoch: listed[0].Epoch, Attestations: listed[0].Attestations})
		case strings.HasPrefix(request.URL.Path, "/v1/sales/"):
			selected := slices.DeleteFunc(slices.Clone(listed), func(claim payment.SalePayment) bool {
				return claim.Epoch < requireValue(strconv.ParseUint(query.Get("min_epoch"), 10, 64)) ||
					strings.Contains(query.Get("known"), claim.PaymentID.String()) || claim.Amount != 350 && query.Get("other_amounts") != "true"
			})
			writeJSON(writer, http.StatusOK, payment.SaleResponse{Payments: selected[:min(len(selected), requireValue(strconv.Atoi(query.Get("limit"))))]})
		default:
			f.serveQuery(writer, request)
		}
	}
}

func TestPaymentsOfOtherAmountsAreReportedAndPayNoSale(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		var listed []payment.SalePayment
		for sequence := range 2 * payment.MaxKnownPayments {
			listed = append(listed, f.buildSalePayment(getSalePayment(sequence, 400), fakeEpoch))
		}
		_, err := f.newClient(t, f.serveListedSale(listed[0])).WaitForPayments(t.Context(), waitedSale)
		require.ErrorIs(t, err, ErrNoPayment)
		require.ErrorContains(t, err, "a payment of 4.00 with its reference is final")

		c, unmatchedCount := f.newClient(t, f.serveListedSale(append(listed, f.buildSalePayment(getSalePayment(0, 350), fakeEpoch))...)), 0
		c.config.OnUnmatched = func(ReceivedPayment) { unmatchedCount++ }
		require.Equal(t, getSalePayment(0, 350), requireValue(c.WaitForPayments(t.Context(), waitedSale))[0].Payment)
		require.Equal(t, payment.MaxSalePayments, unmatchedCount)
	})
}

func TestPaymentBeforeTheStartIsARepeatAndAResumedSaleGetsItsOwn(t *testing.T) {
	for epoch, timeCheckpoint := range map[uint64]int{3: 2, fakeEpoch + 1: fakeEpoch, fakeEpoch + 4: fakeEpoch + 3} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			signed, _ := payerKey.Sign(f.GetID(), getSalePayment(0, 350))
			earlier, expectedTime := f.buildSalePayment(signed.Payment, epoch), f.getSnapshot(strconv.Itoa(timeCheckpoint)).header.TimeMillis
			time.Sleep(time.Second)
			c := f.newClient(t, routeRequests("/v1/payments", serveBadGateway, f.serveListedSale()), delayRequests(100*time.Millisecond, f.serveListedSale(earlier)))
			var start SaleStart
			require.NoError(t, json.Unmarshal(requireValue(json.Marshal(requireValue(f.newClient(t, f.serveSaleStart).BeginSale(t.Context())))), &start))

			result, err := c.Submit(t.Context(), &signed, waitedSale.WithStart(start))
			require.ErrorIs(t, err, ErrRepeat)
			repeats := []Result{result}
			c.config.OnUnmatched = func(other ReceivedPayment) { repeats = append(repeats, other.Result) }
			_, err = c.WaitForPayments(t.Context(), waitedSale.WithStart(start))
			require.ErrorIs(t, err, ErrNoPayment)
			require.Len(t, repeats, 2)
			for _, repeat := range repeats {
				require.True(t, repeat.IsRepeat && repeat.IsRepeatVerified)
				require.EqualValues(t, expectedTime, repeat.PaidAt.UnixMilli())
			}

			fields := getSalePayment(0, 350)
			fields.Kind, fields.LastEpoch = payment.KindTransfer, 99
			own := f.buildSalePayment(fields, fakeEpoch+5)
			own.AgeMillis, own.Sequence = 5000, 8
			received := requireValue(f.newClient(t, f.serveListedSale(earlier, own)).WaitForPayments(t.Context(), waitedSale.WithStart(start)))
			require.Len(t, received, 1)
			require.Equal(t, fields, received[0].Payment)
			require.False(t, received[0].IsRepeat)
		})
	}
}

func TestNoGatewayMovesAPaymentAcrossTheStart(t *testing.T) {
	for epoch, claimedEpoch := range map[uint64]uint64{fakeEpoch + 1: fakeEpoch + 2, fakeEpoch + 2: fakeEpoch + 1, 2: fakeEpoch} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			signed, _ := payerKey.Sign(f.GetID(), getSalePayment(0, 350))
			moved, sale := f.buildSalePayment(signed.Payment, epoch), waitedSale.WithStart(SaleStart{Checkpoint: fakeEpoch})
			moved.Epoch = claimedEpoch
			c := f.newClient(t, f.serveListedSale(moved))
			_, err := c.WaitForPayments(t.Context(), sale)
			require.ErrorIs(t, err, ErrUnproven)
			_, err = c.Submit(t.Context(), &signed, sale)
			require.ErrorIs(t, err, ErrUnproven)
		})
	}
}

// A gateway replays a checkpoint that formed an hour ago, while the validators' clocks were a day ahead. The second gateway is honest.
func TestCheckpointOfAClockFaultIsNotRecent(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		replayed := f.getSnapshot("latest")
		replayed.header.UpgradeNumber, replayed.header.TimeFloorMillis = 1, replayed.header.TimeMillis
		replayed.header.TimeMillis = uint64(time.Now().Add(24 * time.Hour).UnixMilli())
		replayed.certificate = f.buildCertificate(&replayed.header, f.quorum)
		replay := routeRequests("/v1/checkpoints/", replayed.serveProofs(0), f.serveListedSale())
		time.Sleep(time.Hour)
		require.False(t, isRecent(&replayed.header))
		for _, delay := range []time.Duration{0, 23 * time.Hour} { // After the second delay, the replayed time equals the real time.
			time.Sleep(delay)
			c := f.newClient(t, replay, f.serveListedSale())
			require.Greater(t, requireValue(c.GetLatestCheckpoint(t.Context())).Number, replayed.header.Number)
		}
	})
}

func TestLateWaitMarksAnUnverifiedRepeat(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		claim := f.buildSalePayment(getSalePayment(0, 350), fakeEpoch)
		claim.AgeMillis = 60_000
		received := requireValue(f.newClient(t, f.serveListedSale(claim)).WaitForPayments(t.Context(), waitedSale))[0]
		require.True(t, received.IsRepeat && !received.IsRepeatVerified)
		require.Equal(t, time.Minute, time.Since(received.PaidAt))
	})
}

func TestPresentedPaymentWithoutAReferencePaysOneSale(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		fare, _ := payerKey.Sign(f.GetID(), payment.Payment{Payee: shop, Amount: 200, ExpiresAt: 4e9})
		firstStart := SaleStart{Checkpoint: fakeEpoch - 2}
		secondStart := requireValue(f.newClient(t, f.serveSaleStart).BeginSale(t.Context()))
		for start, expected := range map[SaleStart]error{firstStart: nil, secondStart: ErrRepeat} {
			_, err := f.newClient(t, f.serveHonestly).Submit(t.Context(), &fare, ExpectRequest(fare.GetRequest()).WithStart(start))
			require.ErrorIs(t, err, expected)
		}
	})
}

func TestSilentGatewayDelaysACheckpointBrieflyAfterAnOutage(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		latest, startTime := f.getSnapshot("latest"), time.Now()
		latest.header.UpgradeNumber, latest.header.TimeFloorMillis = 1, uint64(startTime.Add(-time.Hour).UnixMilli())
		latest.certificate = f.buildCertificate(&latest.header, f.quorum)
		c := f.newClient(t, routeRequests("/v1/checkpoints/", latest.serveProofs(0), f.serveListedSale()),
			func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
		require.Equal(t, latest.header.Number, requireValue(c.GetLatestCheckpoint(t.Context())).Number)
		require.Equal(t, recentFallbackWait, time.Since(startTime))
	})
}
