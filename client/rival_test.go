package client

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/payment"
)

func TestRefusalNeedsTheReceiptOfARival(t *testing.T) {
	f := newFakeNetwork(t, 10)
	signed, otherCoin := f.signPayment(0, 350), f.signPayment(1, 200)
	for name, testCase := range map[string]struct {
		rival       payment.Payment
		signerCount int
		isRefused   bool
	}{
		"rival":              {f.signPayment(0, 200).Payment, f.quorum, true},
		"void":               {signed.GetVoidEntry(), f.quorum, true},
		"no quorum":          {signed.GetVoidEntry(), f.quorum - 1, false},
		"the payment itself": {signed.Payment, f.quorum, false},
		"another coin":       {otherCoin.Payment, f.quorum, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				rival := payment.NewRival(f.GetID(), &testCase.rival)
				c := f.newClient(t, func(writer http.ResponseWriter, request *http.Request) {
					if strings.HasSuffix(request.URL.Path, "/receipt") {
						writeJSON(writer, http.StatusOK, f.buildReceipt(rival.PaymentID, testCase.signerCount))
						return
					}
					writeJSON(writer, http.StatusOK, payment.Response{PaymentID: signed.ComputeID(f.GetID()), Status: payment.StatusRefused, Reason: payment.ReasonExpired, Rival: rival})
				})
				result, err := c.Submit(t.Context(), signed, ExpectAnySale())
				if !testCase.isRefused {
					require.ErrorAs(t, err, new(*OutcomeUnknownError))
					return
				}
				require.ErrorAs(t, err, new(*RefusedError))
				require.Equal(t, []any{payment.ReasonConflict, EvidenceReceipt, uint64(fakeEpoch)}, []any{result.Reason, result.Evidence, result.Epoch})
			})
		})
	}
}

func TestRangedRivalRefusesOnlyThePaymentOfItsCoin(t *testing.T) {
	for sequence, expected := range []string{"refused", "unproven"} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			signed, spend := f.signPayment(0, 350), newRangedRequest(200, 2).NewRangedPayment()
			spend.Payer, spend.Sequence = signed.Payer, uint64(sequence)
			rival := payment.NewRival(f.GetID(), &spend)
			header := &ledger.Header{NetworkID: f.GetID(), Number: fakeEpoch, PaymentCount: 1, PaymentsRoot: spend.HashLeaf(rival.PaymentID)}
			proof := receipt.Build(rival.PaymentID, header, f.buildCertificate(header, f.quorum), 0, nil)
			proof.Sequence = &spend.Sequence
			requireSubmit(t, f.newClient(t, routeRequests("/receipt", func(writer http.ResponseWriter, _ *http.Request) {
				writeJSON(writer, http.StatusOK, proof)
			}, func(writer http.ResponseWriter, _ *http.Request) {
				writeJSON(writer, http.StatusOK, payment.Response{PaymentID: signed.ComputeID(f.GetID()), Status: payment.StatusRefused, Rival: rival})
			})), *signed, expected)
		})
	}
}

// buildRivalVectors returns payments of one coin with their receipts. All but the last prove that signed is refused.
func buildRivalVectors(f *fakeNetwork, signed *payment.Signed) (vectors []object) {
	for _, fields := range []payment.Payment{f.signPayment(0, 200).Payment, signed.GetVoidEntry(), signed.Payment} {
		rival := payment.NewRival(f.GetID(), &fields)
		vectors = append(vectors, object{"rival": rival, "receipt": f.buildReceipt(rival.PaymentID, f.quorum), "refuses": fields != signed.Payment})
	}
	return vectors
}

// KB12. Only false evidence is a failed verification, and no mark makes a claim an outcome.
func TestRefusalWithAForgottenProofIsUnknown(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		signed := f.signPayment(0, 350)
		for _, response := range []payment.Response{{Status: payment.StatusRefused, IsForgotten: true}, {Status: payment.StatusRefused}, {Status: payment.StatusFinal, IsForgotten: true}} {
			response.PaymentID = signed.ComputeID(f.GetID())
			_, err := f.newClient(t, func(writer http.ResponseWriter, _ *http.Request) { writeJSON(writer, http.StatusOK, response) }).Submit(t.Context(), signed, ExpectAnySale())
			require.ErrorAs(t, err, new(*OutcomeUnknownError))
			require.Equal(t, response.Status == payment.StatusRefused && response.IsForgotten, !errors.Is(err, ErrUnproven), "%+v: %v", response, err)
		}
	})
}
