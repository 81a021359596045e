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
	indexedEpochs            payment.EpochRange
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
		response := payment.SaleResponse{IndexedEpochs: f.indexedEpochs}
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
					setCollector(c, collector)
					received, err := c.WaitForPayments(t.Context(), waitedSale)
					require.NoError(t, err, name)
					if name == "hides the second" {
						f.requirePayments(t, received[:1], 1)
					} else {
						f.requirePayments(t, received, 2)
					}
					require.Less(t, time.Since(f.finalTimes[0]), 300*time.Millisecond, name)
				})
			}
		}
	}
}

func (f *saleFixture) serveSlowAttestations(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Query().Has("attestors") {
		sleepFor(request.Context(), time.Second)
	}
	f.serveSale(2, 350)(writer, request)
}

func TestNoGatewayHidesAPaymentFromAWatch(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 250 * time.Millisecond, 800 * time.Millisecond} {
		for _, roles := range []string{"hiding honest", "honest hiding", "honest hiding silent", "hiding honest honest", "hiding hiding honest", "hiding late"} {
			for _, collector := range []*int{nil, new(0), new(1)} {
				synctest.Test(t, func(t *testing.T) {
					f := newSaleFixture(t, 0, 0)
					serveLateProofs := func(writer http.ResponseWriter, request *http.Request) {
						if request.URL.Query().Has("attestors") {
							sleepFor(request.Context(), time.Until(f.finalTimes[0].Add(6*time.Second)))
						}
						f.serveSale(2, 350)(writer, request)
					}
					handlers := map[string]http.HandlerFunc{"hiding": f.serveSale(1, 350), "honest": delayRequests(roundTrip, f.serveSlowAttestations), "silent": serveNothing, "late": serveLateProofs}
					var gateways []http.HandlerFunc
					for role := range strings.FieldsSeq(roles) {
						gateways = append(gateways, handlers[role])
					}
					c := f.newClient(t, gateways...)
					setCollector(c, collector)
					ctx, cancel := context.WithTimeout(t.Context(), DefaultTimeout)
					defer cancel()
					var received []ReceivedPayment
					require.NoError(t, c.WatchPayments(ctx, waitedSale, func(added ReceivedPayment) {
						if received = append(received, added); len(received) == 2 {
							cancel()
						}
					}))
					f.requirePayments(t, received, 2)
				})
			}
		}
	}
}

func TestWaitEndsSoonWithOneHonestGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSaleFixture(t, 0, 0)
		c := f.newClient(t, f.serveSale(1, 350), serveNothing, f.serveSale(2, 1))
		setCollector(c, new(0))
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
		setCollector(c, new(3))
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

func TestUnprovenClaimDelaysNoWait(t *testing.T) {
	for _, collector := range []*int{nil, new(0), new(2)} {
		synctest.Test(t, func(t *testing.T) {
			f := newSaleFixture(t, 0, 0)
			c := f.newClient(t, f.serveSale(1, 350), f.serveSale(1, 350), func(writer http.ResponseWriter, request *http.Request) {
				if f.serveSale(2, 1)(writer, request); request.URL.Query().Has("attestors") {
					serveNothing(writer, request)
				}
			})
			setCollector(c, collector)
			f.requirePayments(t, requireValue(c.WaitForPayments(t.Context(), waitedSale)), 1)
			require.Less(t, time.Since(f.finalTimes[0]), 250*time.Millisecond)
		})
	}
}

func TestWithheldReceiptOfASecondClaimDelaysNoWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSaleFixture(t)
		forged := f.buildSalePayment(getSalePayment(1, 350), fakeEpoch)
		forged.Attestations = nil
		listed := []payment.SalePayment{f.buildSalePayment(getSalePayment(0, 350), fakeEpoch), forged}
		startTime := time.Now()
		f.requirePayments(t, requireValue(f.newClient(t, routeRequests("/v1/payments/", serveNothing, f.serveListedSale(listed...))).WaitForPayments(t.Context(), waitedSale)), 1)
		require.Zero(t, time.Since(startTime))
	})
}

func TestShortWaitsDoNotAllGoToTheSameSilentGateways(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSaleFixture(t, 0)
		c := f.newClient(t, serveNothing, serveNothing, serveNothing, serveNothing, serveNothing, f.serveSale(1, 350))
		var received []ReceivedPayment
		for count := 0; count < 64 && len(received) == 0; count++ {
			received, _ = c.WaitForPayments(limitTime(t, time.Second), waitedSale)
		}
		f.requirePayments(t, received, 1)
	})
}

func TestFirstWaitPassesFourSilentGatewaysWithinASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSaleFixture(t, 0)
		c := f.newClient(t, serveNothing, serveNothing, serveNothing, serveNothing, f.serveSale(1, 350))
		received, err := c.WaitForPayments(limitTime(t, time.Second), waitedSale)
		require.NoError(t, err)
		f.requirePayments(t, received, 1)
	})
}

// KB1700
func TestWaitKeepsARequestAtAnOverloadedGatewayBesideSilentOnes(t *testing.T) {
	for _, isRejectionKnown := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newSaleFixture(t, 400*time.Millisecond)
			rejectUnpaid := func(writer http.ResponseWriter, request *http.Request) {
				if time.Now().Before(f.finalTimes[0]) {
					writeJSON(writer, http.StatusTooManyRequests, payment.Problem{Code: codeOverloaded})
				} else {
					f.serveSale(1, 350)(writer, request)
				}
			}
			c := f.newClient(t, rejectUnpaid, serveNothing, serveNothing, serveNothing)
			if setCollector(c, new(0)); isRejectionKnown {
				c.waitRejections.Store(0, waitRejection{time.Now(), 100 * time.Millisecond})
			}
			received, err := c.WaitForPayments(limitTime(t, 2*time.Second), waitedSale)
			require.NoError(t, err)
			f.requirePayments(t, received, 1)
		})
	}
}

// setCollector leaves the collector unknown if gateway is nil.
func setCollector(c *Client, gateway *int) {
	if gateway != nil {
		c.collector.Gateway, c.collector.IsKnown = *gateway, true
	}
}

func TestCompleteWaitSendsNoFurtherRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSaleFixture(t, time.Second)
		c := f.newClient(t, f.serveSale(1, 350))
		w := c.startWait(t.Context(), waitedSale, 1) // Its context outlasts the result.
		<-w.changed
		synctest.Wait()
		require.EqualValues(t, 1, f.requestCount.Load())
	})
}
