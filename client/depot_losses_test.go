package client

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/statefile"
	"voltra.dev/voltra/payment"
)

// serveReserve returns a gateway that proves riderReserve after the captures of vouchers, from a balance of 300. It lists no sale.
func (f *fakeNetwork) serveReserve(vouchers ...payment.Voucher) http.HandlerFunc {
	state := ledger.NewState(f.genesis, requireValue(ledger.NewGenesisAccounts([]payment.Address{riderReserve.ComputeAddress(), transportKey.GetAddress()}, []uint64{300, 1})))
	state.Commit(state.Prepare(ledger.Input{TimeMillis: uint64(time.Now().UnixMilli())})) // Its time is the cutoff of the next one.
	var captures []*lane.Payment
	for index, voucher := range vouchers {
		signed := transportKey.SignCapture(f.GetID(), &voucher, voucher.Amount, fakeEpoch)
		signed.Sequence = uint64(index)
		captures = append(captures, new(lane.NewPayment(f.GetID(), &signed)))
	}
	state.Commit(state.Prepare(ledger.Input{TimeMillis: uint64(time.Now().UnixMilli()), Eligible: captures}))
	var mutex sync.Mutex
	var snapshot *fakeSnapshot
	return routeRequests("/proof", func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		// A loss needs a current checkpoint.
		if snapshot == nil || strings.Contains(request.URL.Path, "/accounts/") && measureAge(snapshot.header.TimeMillis) > time.Second {
			snapshot = &fakeSnapshot{state: state, header: *state.GetHeader()}
			snapshot.header.Number, snapshot.header.TimeMillis, snapshot.header.PreviousTimeMillis = fakeEpoch, uint64(time.Now().UnixMilli()), uint64(time.Now().UnixMilli())
			snapshot.certificate = f.buildCertificate(&snapshot.header, f.quorum)
		}
		snapshot.serveProofs(0)(writer, request)
	}, f.serveHonestly)
}

func (f *fakeNetwork) signFare(number uint16, amount uint64, lifetime time.Duration) Fare {
	voucher := payment.Voucher{Reserve: riderReserve, Number: number, Amount: amount, ExpiresAt: uint64(time.Now().Add(lifetime).Unix()), Reference: newFareRequest(amount).Reference}
	riderKey.SignVoucher(f.GetID(), &voucher)
	return Fare{Type: FareSingle, Amount: amount, Voucher: payment.EndorsedVoucher{Voucher: voucher, Endorsement: transportKey.SignEndorsement(f.GetID(), riderReserve, 300, voucher.ExpiresAt)}}
}

// captureRefusedFares returns the results for fares whose captures are refused in a journal that has a final capture of each of journaled.
func (f *fakeNetwork) captureRefusedFares(t *testing.T, journaled, fares []Fare, gateways ...http.HandlerFunc) string {
	config := DepotConfig{Key: transportKey, JournalPath: filepath.Join(t.TempDir(), "journal")}
	journal, _, err := statefile.OpenLog(config.JournalPath, maxJournalLineBytes, (*journalRecord).checkFields)
	require.NoError(t, err)
	for status, listed := range map[payment.Status][]Fare{payment.StatusFinal: journaled, payment.StatusRefused: fares} {
		for _, fare := range listed {
			signed := transportKey.SignCapture(f.GetID(), &fare.Voucher.Voucher, fare.Amount, fakeEpoch)
			require.NoError(t, journal.Append(&journalRecord{Status: status, Payment: signed, Type: fare.Type, Epoch: fakeEpoch}))
		}
	}
	require.NoError(t, journal.Close())
	var results []string
	for _, capture := range requireValue(f.newClient(t, gateways...).CaptureFares(limitTime(t, time.Minute), config, fares)) {
		results = append(results, fmt.Sprintf("%s/%s/%t", capture.Status, capture.Loss, capture.IsOwnerDishonest))
	}
	return strings.Join(results, " ")
}

func TestDepotReportsLossesAndDishonestyOnlyWithProof(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		fare, rival, overdraft := f.signFare(0, 200, time.Hour), f.signFare(0, 50, time.Hour), f.signFare(1, 200, time.Hour)
		otherRegister, expired := f.signFare(32, 200, time.Hour), f.signFare(2, 10, -time.Hour)
		captured := f.serveReserve(fare.Voucher.Voucher)
		hidingRegister := routeRequests(fare.Voucher.Voucher.ComputeAddress().String(), captured, routeRequests("/v1/accounts/", f.serveAbsence(captured), captured))
		for name, test := range map[string]struct {
			journaled, fares []Fare
			gateways         []http.HandlerFunc
			expected         string
		}{
			"captured with another journal":    {nil, []Fare{fare}, []http.HandlerFunc{captured}, "unattributed//false"},
			"two vouchers with one number":     {nil, []Fare{fare, rival}, []http.HandlerFunc{captured}, "unattributed//true unattributed//true"},
			"the other voucher is captured":    {[]Fare{fare}, []Fare{rival}, []http.HandlerFunc{captured}, "lost/number_used/true"},
			"overdraft":                        {nil, []Fare{overdraft, otherRegister}, []http.HandlerFunc{captured}, "lost/unfunded/true lost/unfunded/true"},
			"register reused after the expiry": {nil, []Fare{expired}, []http.HandlerFunc{captured}, "unattributed/expired/false"},
			"register reused too early":        {nil, []Fare{f.signFare(2, 10, time.Hour/2)}, []http.HandlerFunc{captured}, "unattributed//true"},
			"expired":                          {nil, []Fare{expired}, []http.HandlerFunc{f.serveReserve()}, "lost/expired/false"},
			"a gateway hides the register":     {nil, []Fare{fare}, []http.HandlerFunc{hidingRegister, serveNothing}, "unknown//false"},
			"another one proves it late":       {nil, []Fare{fare}, []http.HandlerFunc{hidingRegister, delayRequests(7*time.Second, captured)}, "unattributed//false"},
		} {
			require.Equal(t, test.expected, f.captureRefusedFares(t, test.journaled, test.fares, test.gateways...), name)
		}
	})
}

// serveAbsence answers each request for an account with the proof that gateway has for an address without one.
func (f *fakeNetwork) serveAbsence(gateway http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		request = request.Clone(request.Context())
		request.URL.Path = "/v1/accounts/" + shop.String() + "/proof"
		gateway(writer, request)
	}
}

// A crash or an outage has left a capture pending, and the call is repeated after the retention of the validators.
func TestDepotResolvesAForgottenCaptureByItsRegister(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		for name, test := range map[string]struct {
			isApplied bool
			lastEpoch uint64
			expected  CaptureStatus
		}{
			"it has not applied":              {false, fakeEpoch, CaptureFinal},
			"it has applied":                  {true, fakeEpoch, CaptureUnattributed},
			"its last epoch is not certified": {false, fakeEpoch + 1, CaptureUnknown},
		} {
			fare, config := f.signFare(0, 200, time.Hour), DepotConfig{Key: transportKey, JournalPath: filepath.Join(t.TempDir(), "journal")}
			pending := transportKey.SignCapture(f.GetID(), &fare.Voucher.Voucher, fare.Amount, test.lastEpoch)
			journal, _, err := statefile.OpenLog(config.JournalPath, maxJournalLineBytes, (*journalRecord).checkFields)
			require.NoError(t, errors.Join(err, journal.Append(&journalRecord{Payment: pending, Type: fare.Type}), journal.Close()))
			gateway, initialCount := f.serveReserve(), f.getAccount().NextSequence
			if test.isApplied {
				gateway = f.serveReserve(fare.Voucher.Voucher)
			}
			gateway = serveForgotten(f.GetID(), &pending, gateway)
			captures := requireValue(f.newClient(t, gateway, gateway, gateway).CaptureFares(limitTime(t, time.Minute), config, []Fare{fare}))
			require.Equal(t, test.expected, captures[0].Status, "%s: %s", name, captures[0].Detail)
			require.Equal(t, test.expected == CaptureFinal, f.getAccount().NextSequence > initialCount, name)
		}
	})
}

// serveForgotten is gateway, except that it no longer knows the outcome of forgotten.
func serveForgotten(network payment.NetworkID, forgotten *payment.Signed, gateway http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			signed, _ := readPayment(request)
			if signed.Payment == forgotten.Payment {
				writeJSON(writer, http.StatusAccepted, payment.Response{PaymentID: signed.ComputeID(network), IsForgotten: true})
				return
			}
			request.Body = io.NopCloser(bytes.NewReader(signed.AppendJSON(nil)))
		}
		gateway(writer, request)
	}
}
