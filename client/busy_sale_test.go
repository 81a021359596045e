package client

import (
	"math"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

// servePosition refuses a probe with attestations of attestedEpoch by attestors.
func (f *fakeNetwork) servePosition(attestedEpoch, claimedEpoch uint64, attestors ...uint16) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		probe, _ := readPayment(request)
		id := probe.ComputeID(f.GetID())
		attestations := payment.EncodeAttestations(f.attestOutcome(id, payment.StatusRefused, attestedEpoch, attestors...))
		writeJSON(writer, http.StatusOK, payment.Response{PaymentID: id, Status: payment.StatusRefused, Reason: payment.ReasonExpired, Epoch: claimedEpoch, Attestations: attestations})
	}
}

// serveSaleStart is a correct gateway for the requests of BeginSale. Its applied checkpoint is the one after the newest certified one.
func (f *fakeNetwork) serveSaleStart(writer http.ResponseWriter, request *http.Request) {
	latest := f.getSnapshot("latest").header.Number
	if request.Method == http.MethodPost {
		f.servePosition(latest+1, latest+1, 0, 1, 2, 3)(writer, request)
	} else if number, err := strconv.ParseUint(strings.Split(request.URL.Path, "/")[3], 10, 64); err == nil && number > latest {
		writeJSON(writer, http.StatusNotFound, payment.Problem{Code: "checkpoint_not_found"})
	} else {
		f.serveProof(writer, request)
	}
}

// No gateway knows the earlier payment at the start. It is in the open epoch, and attestors can name the next one for a second entry.
func TestLaggingGatewayHidesNoEarlierPaymentFromAStart(t *testing.T) {
	for _, epoch := range []uint64{fakeEpoch + 2, fakeEpoch + 3, fakeEpoch + 4} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			revealing := f.serveListedSale(f.buildSalePayment(getSalePayment(0, 350), epoch))
			start := requireValue(f.newClient(t, f.serveSaleStart, f.serveSaleStart).BeginSale(t.Context()))
			received, err := f.newClient(t, revealing, f.serveListedSale()).WaitForPayments(t.Context(), waitedSale.WithStart(start))
			require.Empty(t, received, "an earlier payment pays the sale")
			require.ErrorIs(t, err, ErrNoPayment)
		})
	}
}

// Every checkpoint has the time of the device's clock, so that clock cannot tell which ones precede the call.
func TestLyingGatewaysNeitherAdvanceNorDelayAStart(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		recordedID := new(payment.NewPositionProbe(payment.Reference{})).ComputeID(f.GetID())
		for name, liar := range map[string]http.HandlerFunc{
			"a recorded answer": func(writer http.ResponseWriter, _ *http.Request) {
				attestations := payment.EncodeAttestations(f.attestOutcome(recordedID, payment.StatusRefused, 1, 0, 1, 2, 3))
				writeJSON(writer, http.StatusOK, payment.Response{PaymentID: recordedID, Status: payment.StatusRefused, Epoch: 1, Attestations: attestations})
			},
			"too few attestors":  f.servePosition(1, 1, 0, 1, 2),
			"no attestors":       f.servePosition(1, 1),
			"an earlier claim":   f.servePosition(fakeEpoch+1, 1, 0, 1, 2, 3),
			"a far later claim":  f.servePosition(fakeEpoch+1, 1000, 0, 1, 2, 3),
			"an overflowing one": f.servePosition(fakeEpoch+1, math.MaxUint64, 0, 1, 2, 3),
		} {
			lying, expected := routeRequests("/v1/outcomes", liar, f.serveSaleStart), f.getSnapshot("latest").header.Number+3
			require.Equal(t, expected, requireValue(f.newClient(t, lying, f.serveSaleStart).BeginSale(t.Context())).Checkpoint, name)
			_, err := f.newClient(t, lying).BeginSale(t.Context())
			require.Error(t, err, name)
			time.Sleep(fakeEpochDuration - time.Since(f.snapshots.startTime)%fakeEpochDuration)
		}
	})
}

func TestSaleBeginsOnlyAtTheCertificateOfItsCheckpoint(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		for _, snapshot := range []*fakeSnapshot{f.getSnapshot("latest"), f.buildSnapshot(fakeEpoch+3, f.getAccount(), f.quorum-1)} {
			_, err := f.newClient(t, routeRequests("/v1/checkpoints/", snapshot.serveProofs(0), f.serveSaleStart)).BeginSale(t.Context())
			require.ErrorIs(t, err, ErrUnproven)
		}
	})
}
