package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"voltra.dev/voltra/payment"
)

// classifyError returns the name of the outcome that err stands for.
func classifyError(err error) string {
	_, isRefused := errors.AsType[*RefusedError](err)
	_, isDeclined := errors.AsType[*DeclinedError](err)
	_, isUnknown := errors.AsType[*OutcomeUnknownError](err)
	switch {
	case err == nil:
		return "final"
	case isRefused:
		return "refused"
	case isDeclined:
		return "declined"
	case isUnknown && errors.Is(err, ErrUnproven):
		return "unproven"
	case isUnknown:
		return "unknown"
	}
	return err.Error()
}

func requireOutcome(t *testing.T, err error, expected string) {
	t.Helper()
	if actual := classifyError(err); actual != expected {
		t.Fatalf("outcome is %s (%v), expected %s", actual, err, expected)
	}
}

func runInVirtualTime(t *testing.T, test func(*testing.T, *fakeNetwork)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) { test(t, newFakeNetwork(t, 10)) })
}

func (f *fakeNetwork) listGateways(names string) []http.HandlerFunc {
	behaviors := map[string]http.HandlerFunc{
		"honest": f.serveHonestly, "stall": serveNothing, "decline": serveDecline, "drop": f.dropResponse,
		"forge-final": f.forgeOutcome(payment.StatusFinal), "forge-refused": f.forgeOutcome(payment.StatusRefused),
		"garbage": func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write([]byte("<html>")) },
		"oversized": func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = writer.Write(make([]byte, maxResponseBytes+1))
		},
		"busy": func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Retry-After", "1")
			writeJSON(writer, http.StatusTooManyRequests, payment.Problem{Code: "overloaded"})
		},
		"redirect": func(writer http.ResponseWriter, request *http.Request) {
			http.Redirect(writer, request, "http://unlisted.invalid/", http.StatusTemporaryRedirect)
		},
		"no-attestors": func(writer http.ResponseWriter, request *http.Request) {
			request.URL.RawQuery, _, _ = strings.Cut(request.URL.RawQuery, "&")
			f.serveHonestly(writer, request)
		},
	}
	var handlers []http.HandlerFunc
	for name := range strings.FieldsSeq(names) {
		handlers = append(handlers, behaviors[name])
	}
	return handlers
}

func TestSubmitThroughFaultyGateways(t *testing.T) {
	const funded, unfunded = 350, 1 << 40
	for _, test := range []struct {
		gateways string
		amount   uint64
		expected string
	}{
		{"honest", funded, "final"},
		{"no-attestors", funded, "final"},
		{"stall stall stall honest", funded, "final"},
		{"forge-refused decline garbage oversized busy redirect drop honest", funded, "final"},
		{"forge-final", funded, "unproven"},
		{"forge-refused", funded, "unproven"},
		{"stall", funded, "unknown"},
		{"busy", funded, "unknown"},
		{"redirect", funded, "unknown"},
		{"drop decline decline", funded, "unknown"},
		{"decline", funded, "unknown"},
		{"decline decline honest", funded, "final"},
		{"decline decline decline decline honest", funded, "final"},
		{"decline decline", unfunded, "unknown"},
		{"honest", unfunded, "refused"},
		{"honest honest honest honest", unfunded, "refused"},
		{"busy honest", unfunded, "refused"},
		{"stall honest honest", unfunded, "refused"},
		{"forge-final decline honest", unfunded, "refused"},
	} {
		t.Run(test.gateways+"/"+test.expected, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
				signed := f.signPayment(0, test.amount)
				result, err := f.newClient(t, f.listGateways(test.gateways)...).Submit(t.Context(), signed, ExpectSale(shop, test.amount, signed.Reference))
				requireOutcome(t, err, test.expected)
				if result.PaymentID != signed.ComputeID(f.GetID()) || (result.Status == payment.StatusFinal) != (err == nil) {
					t.Errorf("result is %+v with error %v", result, err)
				}
				if isFallback := test.gateways == "no-attestors"; isFallback != (result.Evidence == EvidenceReceipt) {
					t.Errorf("evidence is %q", result.Evidence)
				}
				f.mutex.Lock()
				defer f.mutex.Unlock()
				if len(f.bodies) > 1 {
					t.Errorf("gateways received %d different bodies", len(f.bodies))
				}
			})
		})
	}
}

func TestSubmitVerifiesRefusal(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		f.applyPayment(f.signPayment(0, 1))
		result, err := f.newClient(t, f.listGateways("forge-final honest")...).Submit(t.Context(), f.signPayment(0, 2), ExpectAnySale())
		requireOutcome(t, err, "refused")
		if result.Reason != payment.ReasonConflict || result.Evidence != EvidenceAttestations {
			t.Errorf("result is %+v", result)
		}
	})
}

func TestSubmitRejectsInvalidPayments(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		c, signed := f.newClient(t, f.serveHonestly), f.signPayment(0, 350)
		for _, sale := range []Sale{{}, ExpectSale(signed.Payer, 350, signed.Reference), ExpectSale(shop, 351, signed.Reference), ExpectSale(shop, 350, payment.Reference{2})} {
			if _, err := c.Submit(t.Context(), signed, sale); !errors.Is(err, ErrSaleMismatch) || len(f.bodies) > 0 {
				t.Errorf("sale %+v: error is %v after %d requests", sale, err, len(f.bodies))
			}
		}
		signed.Signature[0]++
		if _, err := c.Submit(t.Context(), signed, ExpectAnySale()); !errors.Is(err, payment.ErrInvalidSignature) {
			t.Errorf("error is %v, expected an invalid signature", err)
		}
	})
}

func TestCancellationIsUnknown(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Second, cancel)
		_, err := f.newClient(t, serveNothing).Submit(ctx, f.signPayment(0, 1), ExpectAnySale())
		if requireOutcome(t, err, "unknown"); !errors.Is(err, context.Canceled) {
			t.Errorf("error is %v, expected context.Canceled as its cause", err)
		}
	})
}

func TestTrustedGatewayNeedsNoEvidence(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		c := f.newClient(t, f.forgeOutcome(payment.StatusFinal))
		c.config.TrustGateways = true
		if result, err := c.Submit(t.Context(), f.signPayment(0, 1), ExpectAnySale()); err != nil || result.Evidence != EvidenceTrust {
			t.Errorf("result is %+v with error %v", result, err)
		}
	})
}

func TestAttestorOrderIsStableForAnHour(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		var attestors atomic.Value
		c := f.newClient(t, func(writer http.ResponseWriter, request *http.Request) {
			attestors.Store(request.URL.Query().Get("attestors"))
			f.serveHonestly(writer, request)
		})
		submitAfter := func(delay time.Duration) any {
			time.Sleep(delay)
			_, err := c.Submit(t.Context(), f.signPayment(0, 1), ExpectAnySale())
			requireOutcome(t, err, "final")
			return attestors.Load()
		}
		first := submitAfter(0)
		if second := submitAfter(59 * time.Minute); second != first {
			t.Errorf("attestors changed from %s to %s within an hour", first, second)
		}
		if submitAfter(time.Minute) == first && submitAfter(time.Hour) == first {
			t.Error("attestors did not change in two hours")
		}
	})
}

func TestQueriesTolerateOneFaultyGateway(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		signed := f.signPayment(0, 350)
		id := signed.ComputeID(f.GetID())
		c := f.newClient(t, f.listGateways("forge-final stall garbage honest")...)
		_, err := c.LookUp(t.Context(), id)
		requireOutcome(t, err, "unproven")
		f.applyPayment(signed)
		if result, err := c.LookUp(t.Context(), id); err != nil || result.Evidence != EvidenceReceipt || result.Epoch != fakeEpoch {
			t.Errorf("result is %+v with error %v", result, err)
		}
		proof := requireValue(c.FetchReceipt(t.Context(), id))
		if _, err := f.VerifyReceipt(&signed.Payment, &proof, ExpectSale(shop, 350, signed.Reference)); err != nil {
			t.Error(err)
		}
		_, err = f.newClient(t, f.forgeOutcome(payment.StatusRefused)).LookUp(t.Context(), id)
		requireOutcome(t, err, "unknown")

		inflateAccount := func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/status" {
				f.serveQuery(writer, request)
				return
			}
			writeJSON(writer, http.StatusOK, payment.Account{Balance: 1e9, NextSequence: 99})
		}
		for _, faulty := range []http.HandlerFunc{inflateAccount, serveNothing} {
			if account, err := f.newClient(t, faulty, f.serveHonestly, f.serveHonestly).GetAccount(t.Context(), signed.Payer); account.Account != f.getAccount() {
				t.Errorf("account is %+v with error %v", account, err)
			}
		}
	})
}

func TestVerifyReceiptRejectsEveryChange(t *testing.T) {
	f := newFakeNetwork(t, 5)
	signed, other := f.signPayment(0, 350), f.signPayment(0, 351)
	id := signed.ComputeID(f.GetID())
	requireRejection := func(description string, fields *payment.Payment, proof payment.Receipt) {
		if _, err := f.VerifyReceipt(fields, &proof, ExpectAnySale()); !errors.Is(err, ErrUnproven) {
			t.Errorf("%s: error is %v", description, err)
		}
	}
	valid := f.buildReceipt(id, f.quorum)
	if _, err := f.VerifyReceipt(&signed.Payment, &valid, ExpectSale(shop, 350, payment.Reference{2})); !errors.Is(err, ErrSaleMismatch) {
		t.Errorf("receipt of another sale: error is %v", err)
	}
	requireRejection("no quorum", &signed.Payment, f.buildReceipt(id, f.quorum-1))
	requireRejection("other network", &signed.Payment, newFakeNetwork(t, 6).buildReceipt(id, 6))
	for description, edit := range map[string]func(*payment.Receipt){
		"epoch":      func(proof *payment.Receipt) { proof.Epoch++ },
		"leaf index": func(proof *payment.Receipt) { proof.LeafIndex = 0 },
		"path":       func(proof *payment.Receipt) { proof.Path = proof.Path[1:] },
	} {
		changed := valid
		edit(&changed)
		requireRejection(description, &signed.Payment, changed)
	}
	relabeled := valid
	relabeled.PaymentID = other.ComputeID(f.GetID())
	requireRejection("other payment", &other.Payment, relabeled)
	for _, encoded := range [][]byte{valid.Header, valid.Certificate} {
		for index := range encoded {
			encoded[index] ^= 1
			requireRejection("flipped bit", &signed.Payment, valid)
			encoded[index] ^= 1
		}
	}
}

func FuzzDecodeResponse(f *testing.F) {
	f.Add(requireValue(json.Marshal(payment.Response{Status: payment.StatusFinal, Epoch: 3, Attestations: []byte{1, 2, 3, 4}})))
	f.Add([]byte(`{"status":"pending","attestations":"\/A=="}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		response, err := decodeResponse(bytes.Clone(content))
		var expected payment.Response
		if json.Unmarshal(content, &expected) != nil {
			return
		}
		// Only the form that an honest gateway writes must decode identically.
		if canonical, _ := json.Marshal(expected); bytes.Equal(canonical, content) && (err != nil || !reflect.DeepEqual(response, expected)) {
			t.Errorf("response is %+v with error %v, expected %+v", response, err, expected)
		}
	})
}

func FuzzVerifyReceipt(f *testing.F) {
	network := newFakeNetwork(f, 5)
	signed := network.signPayment(0, 1)
	valid := network.buildReceipt(signed.ComputeID(network.GetID()), network.quorum)
	f.Add(valid.Header, valid.Certificate, valid.LeafIndex)
	f.Fuzz(func(t *testing.T, header, certificate []byte, leafIndex uint32) {
		proof := valid
		proof.Header, proof.Certificate, proof.LeafIndex = header, certificate, leafIndex
		if _, err := network.VerifyReceipt(&signed.Payment, &proof, ExpectAnySale()); err == nil && !bytes.Equal(header, valid.Header) {
			t.Errorf("header %x is accepted", header)
		}
	})
}

// BenchmarkSubmit measures the client alone: the gateway replays one response of 96 attestations.
func BenchmarkSubmit(b *testing.B) {
	f := newFakeNetwork(b, 2000)
	signed := f.signPayment(0, 1)
	var recorded []byte
	c := f.newClient(b, func(writer http.ResponseWriter, request *http.Request) {
		if recorded == nil {
			recorder := httptest.NewRecorder()
			f.serveHonestly(recorder, request)
			recorded = recorder.Body.Bytes()
		}
		_, _ = writer.Write(recorded)
	})
	submitRepeatedly := func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			requireValue(c.Submit(b.Context(), signed, ExpectAnySale()))
		}
	}
	b.Run("cached", submitRepeatedly)
	f.state.Load().verifier.Cache = nil
	b.Run("uncached", submitRepeatedly)
}
