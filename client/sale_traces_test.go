package client

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

// saleTrace is an element of testdata/sale_traces.json, which the TypeScript SDK replays too.
type saleTrace struct {
	Name string
	Sale struct {
		Amount, Start   uint64
		MinAmount       uint64 `json:"min_amount"`
		ClockLeadMillis int64  `json:"clock_lead_ms"`
		IsReusable      bool   `json:"reusable"`
	}
	IgnoresMinAmount bool `json:"ignores_min_amount"`
	Payments         []struct {
		Amount, Epoch uint64
		Count         int
		AgeMillis     uint64 `json:"age_ms"`
		IsRepeat      bool   `json:"repeat"`
	}
	Expected map[string]string
}

// buildGateway returns the gateway of the trace, and its oldest payment.
func (trace *saleTrace) buildGateway(f *fakeNetwork) (gateway http.HandlerFunc, signed payment.Signed) {
	var claims []payment.SalePayment
	for _, listed := range trace.Payments {
		for range max(listed.Count, 1) {
			signed, _ = payerKey.Sign(f.GetID(), getSalePayment(len(claims), listed.Amount))
			claim := f.buildSalePayment(signed.Payment, listed.Epoch)
			claim.AgeMillis, claim.IsRepeat = listed.AgeMillis, listed.IsRepeat
			claims = append(claims, claim)
		}
	}
	return func(writer http.ResponseWriter, request *http.Request) {
		if last := claims[len(claims)-1]; request.Method == http.MethodPost {
			writeJSON(writer, http.StatusOK, payment.Response{
				PaymentID: last.PaymentID, Status: payment.StatusFinal, Epoch: last.Epoch, Attestations: last.Attestations, AgeMillis: last.AgeMillis, IsRepeat: last.IsRepeat,
			})
			return
		} else if !strings.HasPrefix(request.URL.Path, "/v1/sales/") {
			f.serveQuery(writer, request)
			return
		}
		query := request.URL.Query()
		getNumber := func(name string) uint64 { return requireValue(strconv.ParseUint(cmp.Or(query.Get(name), "0"), 10, 64)) }
		matches := slices.DeleteFunc(slices.Clone(claims), func(claim payment.SalePayment) bool {
			return claim.Amount != getNumber("amount") && (query.Get("other_amounts") != "true" || claim.Amount < getNumber("min_amount") && !trace.IgnoresMinAmount)
		})
		matches = slices.DeleteFunc(matches[:min(len(matches), 32)], func(claim payment.SalePayment) bool {
			return claim.Epoch < getNumber("min_epoch") || strings.Contains(query.Get("known"), claim.PaymentID.String())
		})
		writeJSON(writer, http.StatusOK, payment.SaleResponse{Payments: matches[:min(len(matches), int(getNumber("limit")))]})
	}, signed
}

func nameSaleResult(result Result, err error) string {
	for name, named := range map[string]error{
		"mismatch": ErrSaleMismatch, "repeat": ErrRepeat, "not_begun": ErrSaleNotBegun, "no_payment": ErrNoPayment, "request_paid": ErrRequestPaid,
	} {
		if errors.Is(err, named) {
			return name
		}
	}
	switch {
	case err != nil && strings.Contains(err.Error(), "has not listed"):
		return "not_listed"
	case err != nil:
		return err.Error()
	case result.Status != payment.StatusFinal:
		return "renewed"
	case result.IsRepeat || !result.PaidAt.IsZero():
		return "claimed_repeat"
	default:
		return "paid"
	}
}

func TestEveryCallDecidesASaleAsTheSharedTracesDo(t *testing.T) {
	var file struct{ Traces []saleTrace }
	require.NoError(t, json.Unmarshal(requireValue(os.ReadFile("../testdata/sale_traces.json")), &file))
	require.NotEmpty(t, file.Traces)
	for _, trace := range file.Traces {
		t.Run(trace.Name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
				gateway, signed := trace.buildGateway(f)
				request := payment.Request{
					Payee: shop, Amount: trace.Sale.Amount, MinAmount: trace.Sale.MinAmount, Reference: waitedSale.reference, IsReusable: trace.Sale.IsReusable, ExpiresAt: 1,
				}
				sale, actual := ExpectRequest(request), map[string]string{}
				if trace.Sale.Start != 0 {
					sale = sale.WithStart(SaleStart{Checkpoint: trace.Sale.Start, BeganAt: time.Now().Add(time.Duration(trace.Sale.ClockLeadMillis) * time.Millisecond)})
				}
				for call := range trace.Expected {
					switch c := f.newClient(t, gateway); call {
					case "submit":
						actual[call] = nameSaleResult(c.Submit(t.Context(), &signed, sale))
					case "cancel":
						actual[call] = nameSaleResult(c.CancelWithKey(t.Context(), &signed, payerKey, sale))
					case "wait":
						received, err := c.WaitForPayments(t.Context(), sale)
						actual[call] = nameSaleResult(append(received, ReceivedPayment{})[0].Result, err)
					case "renew":
						_, err := c.RenewRequest(t.Context(), request, time.Minute)
						actual[call] = nameSaleResult(Result{}, err)
					}
				}
				require.Equal(t, trace.Expected, actual)
			})
		})
	}
}

func TestCancellationOfAnUnpaidPaymentNeedsNoStart(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		signed := f.signPayment(0, 350)
		request := signed.GetRequest()
		request.IsReusable = true
		_, err := f.newClient(t, f.serveHonestly).CancelWithKey(t.Context(), signed, payerKey, ExpectRequest(request))
		require.ErrorAs(t, err, new(*RefusedError))
	})
}

func TestReceiptFromBeforeTheStartPaysNoSale(t *testing.T) {
	f := newFakeNetwork(t, 10)
	signed := f.signPayment(0, 350)
	proof := f.buildReceipt(signed.ComputeID(f.GetID()), f.quorum)
	for checkpoint, expected := range map[uint64]error{fakeEpoch - 2: nil, fakeEpoch - 1: ErrRepeat} {
		_, err := f.VerifyReceipt(&signed.Payment, &proof, ExpectRequest(signed.GetRequest()).WithStart(SaleStart{Checkpoint: checkpoint}))
		require.ErrorIs(t, err, expected)
	}
}

// The claimed age counts from the response, and not from the arrival of the receipt that proves it.
func TestSlowReceiptHidesNoRepeat(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		signed := f.signPayment(0, 350)
		f.applyPayment(signed)
		gateway := routeRequests("/receipt", delayRequests(2*time.Second, f.serveQuery), func(writer http.ResponseWriter, _ *http.Request) {
			writeJSON(writer, http.StatusOK, payment.Response{PaymentID: signed.ComputeID(f.GetID()), Status: payment.StatusFinal, Epoch: fakeEpoch, AgeMillis: 1000})
		})
		require.True(t, requireValue(f.newClient(t, gateway).Submit(t.Context(), signed, ExpectAnySale())).IsRepeat)
	})
}
