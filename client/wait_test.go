package client

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

const attestationRoundTrip = 100 * time.Millisecond

var waitedSale = ExpectSale(shop, 350, payment.Reference{9})

// saleFixture has payments of waitedSale that become final at the given times.
type saleFixture struct {
	*fakeNetwork
	finalTimes               []time.Time
	requestCount, proofCount atomic.Int64
}

func newSaleFixture(t *testing.T, finalDelays ...time.Duration) *saleFixture {
	f := &saleFixture{fakeNetwork: newFakeNetwork(t, 10)}
	for _, delay := range finalDelays {
		f.finalTimes = append(f.finalTimes, time.Now().Add(delay))
	}
	return f
}

func getSalePayment(sequence int, amount uint64) payment.Payment {
	return payment.Payment{Payer: payerKey.GetAddress(), Sequence: uint64(sequence), Payee: shop, Amount: amount, ExpiresAt: 4e9, Reference: waitedSale.reference}
}

// serveSale knows the first paymentCount payments, and gives them the amount.
func (f *saleFixture) serveSale(paymentCount int, amount uint64) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasPrefix(request.URL.Path, "/v1/sales/") {
			f.serveQuery(writer, request)
			return
		}
		f.requestCount.Add(1)
		query, start := request.URL.Query(), time.Now()
		attestors, waitMillis := requireValue(payment.DecodeAttestors(query.Get("attestors"), 10)), requireValue(strconv.Atoi(query.Get("wait_ms")))
		var response payment.SaleResponse
		for ; len(response.Payments) == 0 && time.Since(start).Milliseconds() < int64(waitMillis) && request.Context().Err() == nil; time.Sleep(time.Millisecond) {
			for sequence, finalTime := range f.finalTimes[:paymentCount] {
				fields := getSalePayment(sequence, amount)
				if id := fields.ComputeID(f.GetID()); !time.Now().Before(finalTime) && !strings.Contains(query.Get("known"), id.String()) {
					response.Payments = append(response.Payments, payment.SalePayment{
						Payer: fields.Payer, Sequence: fields.Sequence, ExpiresAt: payment.FormatTime(fields.ExpiresAt), PaymentID: id, Epoch: fakeEpoch,
						Attestations: payment.EncodeAttestations(f.attestOutcome(id, payment.StatusFinal, fakeEpoch, attestors...)),
					})
				}
			}
		}
		if len(attestors) > 0 && len(response.Payments) > 0 {
			f.proofCount.Add(1)
			sleepFor(request.Context(), attestationRoundTrip)
		}
		writeJSON(writer, http.StatusOK, response)
	}
}

func (f *saleFixture) requirePayments(t *testing.T, received []ReceivedPayment, count int) {
	t.Helper()
	require.Len(t, received, count)
	for sequence := range count {
		require.Equal(t, getSalePayment(sequence, 350), received[sequence].Payment)
		require.Equal(t, EvidenceAttestations, received[sequence].Evidence)
	}
}

func TestShortWaitNamesAGatewayOfAnotherNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		other := &saleFixture{fakeNetwork: newFakeNetwork(t, 11)}
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err := newSaleFixture(t).newClient(t, other.serveSale(0, 350)).WaitForPayments(ctx, waitedSale)
		require.ErrorIs(t, err, ErrNoPayment)
		require.ErrorIs(t, err, ErrWrongNetwork)
	})
}

func TestWaitIsQuickThroughFaultyGateways(t *testing.T) {
	for name, getFaulty := range map[string]func(*saleFixture) http.HandlerFunc{
		"stalls":                   func(*saleFixture) http.HandlerFunc { return serveNothing },
		"fails":                    func(*saleFixture) http.HandlerFunc { return serveDecline },
		"hides both":               func(f *saleFixture) http.HandlerFunc { return f.serveSale(0, 350) },
		"hides the second":         func(f *saleFixture) http.HandlerFunc { return f.serveSale(1, 350) },
		"attests payments of 0.01": func(f *saleFixture) http.HandlerFunc { return f.serveSale(2, 1) },
	} {
		for _, finalDelay := range []time.Duration{0, 7 * time.Second} {
			for _, collector := range []*int{nil, new(0), new(1)} {
				synctest.Test(t, func(t *testing.T) {
					f := newSaleFixture(t, finalDelay, finalDelay)
					c := f.newClient(t, getFaulty(f), f.serveSale(2, 350), f.serveSale(2, 350), f.serveSale(2, 350))
					c.collectingGateway.Store(collector)
					received, err := c.WaitForPayments(t.Context(), waitedSale)
					require.NoError(t, err, name)
					f.requirePayments(t, received, 2)
					require.Less(t, time.Since(f.finalTimes[0]), 300*time.Millisecond, name)
				})
			}
		}
	}
}

func TestWaitProvesASecondPaymentThatADistantGatewayReports(t *testing.T) {
	for _, roundTrip := range []time.Duration{50 * time.Millisecond, 250 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			f := newSaleFixture(t, 0, 0)
			serveDistant := func(writer http.ResponseWriter, request *http.Request) {
				sleepFor(request.Context(), roundTrip)
				f.serveSale(2, 350)(writer, request)
			}
			c := f.newClient(t, f.serveSale(1, 350), serveDistant, serveDistant)
			c.collectingGateway.Store(new(0))
			received, err := c.WaitForPayments(t.Context(), waitedSale)
			require.NoError(t, err)
			f.requirePayments(t, received, 2)
		})
	}
}

func (f *saleFixture) serveSlowAttestations(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Query().Has("attestors") {
		sleepFor(request.Context(), time.Second)
	}
	f.serveSale(2, 350)(writer, request)
}

func TestWaitProvesASecondPaymentWhoseAttestationsAreSlow(t *testing.T) {
	for _, collector := range []*int{nil, new(1)} {
		synctest.Test(t, func(t *testing.T) {
			f := newSaleFixture(t, 0, 0)
			c := f.newClient(t, f.serveSale(1, 350), f.serveSlowAttestations)
			c.collectingGateway.Store(collector)
			f.requirePayments(t, requireValue(c.WaitForPayments(t.Context(), waitedSale)), 2)
		})
	}
}

func TestNewClientOnASlowLinkProvesASecondPayment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSaleFixture(t, 0, 0)
		honest := delayRequests(2*confirmationTimeout, f.serveSlowAttestations)
		c := f.newClient(t, delayRequests(2*confirmationTimeout, f.serveSale(1, 350)), honest, honest)
		f.requirePayments(t, requireValue(c.WaitForPayments(t.Context(), waitedSale)), 2)
	})
}

func TestWaitEndsSoonWithOneHonestGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSaleFixture(t, 0, 0)
		c := f.newClient(t, f.serveSale(1, 350), serveNothing, f.serveSale(2, 1))
		c.collectingGateway.Store(new(0))
		received, err := c.WaitForPayments(t.Context(), waitedSale)
		require.NoError(t, err)
		f.requirePayments(t, received, 1)
		require.Less(t, time.Since(f.finalTimes[0]), 400*time.Millisecond)
	})
}

func TestWatchDeliversEachPaymentOnceWithOneCollection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSaleFixture(t, time.Second, 20*time.Second)
		c := f.newClient(t, slices.Repeat([]http.HandlerFunc{f.serveSale(2, 350)}, 5)...)
		c.collectingGateway.Store(new(3))
		var received []ReceivedPayment
		require.NoError(t, c.WatchPayments(limitTime(t, 30*time.Second), waitedSale, func(added ReceivedPayment) { received = append(received, added) }))
		f.requirePayments(t, received, 2)
		require.EqualValues(t, 2, f.proofCount.Load())
		require.Less(t, f.requestCount.Load(), int64(40))
	})
}

func TestWaitAcceptsNoForgeryAndPacesItsRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSaleFixture(t, 0)
		c := f.newClient(t, f.serveSale(1, 1))
		_, err := c.WaitForPayments(t.Context(), waitedSale)
		require.ErrorIs(t, err, ErrNoPayment)
		require.ErrorIs(t, err, ErrUnproven)
		require.Less(t, f.requestCount.Load(), int64(45))

		_, err = c.WaitForPayments(t.Context(), ExpectAnySale())
		require.ErrorContains(t, err, "requires a sale")
	})
}

func TestSecondGatewayHidesNoPaymentFromTheCollectingOneOnASlowLink(t *testing.T) {
	for _, others := range [][]http.HandlerFunc{nil, {serveNothing}} {
		synctest.Test(t, func(t *testing.T) {
			f := newSaleFixture(t, 0, 0)
			gateways := []http.HandlerFunc{delayRequests(2*confirmationTimeout, f.serveSlowAttestations), delayRequests(2*confirmationTimeout, f.serveSale(1, 350))}
			f.requirePayments(t, requireValue(f.newClient(t, append(gateways, others...)...).WaitForPayments(t.Context(), waitedSale)), 2)
		})
	}
}

func TestNearerOfTwoGatewaysHidesNoPayment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSaleFixture(t, time.Second, time.Second)
		c := f.newClient(t, delayRequests(2*confirmationTimeout, f.serveSlowAttestations), f.serveSale(1, 350))
		f.requirePayments(t, requireValue(c.WaitForPayments(t.Context(), waitedSale)), 2)
	})
}

func TestWaitProvesAPaymentThatOnlyTheThirdGatewayReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSaleFixture(t, 0, 0)
		c := f.newClient(t, f.serveSale(1, 350), f.serveSale(1, 350), f.serveSlowAttestations)
		for range 2 {
			f.requirePayments(t, requireValue(c.WaitForPayments(t.Context(), waitedSale)), 2)
		}
	})
}

func TestGatewayThatWithholdsAProofDelaysOneWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSaleFixture(t, 0, 0)
		c := f.newClient(t, f.serveSale(1, 350), f.serveSale(1, 350), func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Has("attestors") {
				serveNothing(writer, request)
			}
			f.serveSale(2, 1)(writer, request)
		})
		for _, maxDuration := range []time.Duration{5200 * time.Millisecond, 200 * time.Millisecond} {
			startTime := time.Now()
			f.requirePayments(t, requireValue(c.WaitForPayments(t.Context(), waitedSale)), 1)
			require.Less(t, time.Since(startTime), maxDuration)
		}
	})
}

func TestShortWaitsDoNotAllGoToTheSameSilentGateways(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSaleFixture(t, 0)
		c := f.newClient(t, serveNothing, serveNothing, serveNothing, f.serveSale(1, 350))
		var received []ReceivedPayment
		for count := 0; count < 64 && len(received) == 0; count++ {
			received, _ = c.WaitForPayments(limitTime(t, time.Second), waitedSale)
		}
		f.requirePayments(t, received, 1)
	})
}

func TestGatewayThatRetractsAReportDelaysOneWait(t *testing.T) {
	for _, collector := range []*int{nil, new(2)} {
		synctest.Test(t, func(t *testing.T) {
			f := newSaleFixture(t, 0, 0)
			c := f.newClient(t, f.serveSale(1, 350), f.serveSale(1, 350), func(writer http.ResponseWriter, request *http.Request) {
				if !request.URL.Query().Has("attestors") {
					f.serveSale(2, 1)(writer, request)
					return
				}
				sleepFor(request.Context(), 4500*time.Millisecond)
				f.serveSale(1, 350)(writer, request)
			})
			for _, maxDuration := range []time.Duration{5400 * time.Millisecond, 400 * time.Millisecond} {
				c.collectingGateway.Store(collector)
				startTime := time.Now()
				f.requirePayments(t, requireValue(c.WaitForPayments(t.Context(), waitedSale)), 1)
				require.Less(t, time.Since(startTime), maxDuration)
			}
		})
	}
}

func TestEarlierProofDoesNotRetractALaterReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSaleFixture(t, 0, attestationRoundTrip/4)
		c := f.newClient(t, func(writer http.ResponseWriter, request *http.Request) {
			if !request.URL.Query().Has("attestors") {
				sleepFor(request.Context(), attestationRoundTrip/2)
			}
			f.serveSale(2, 350)(writer, request)
		}, f.serveSale(1, 350))
		f.requirePayments(t, requireValue(c.WaitForPayments(t.Context(), waitedSale)), 2)
	})
}
