package api

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

func signRangedPayment(nonce uint16) (body []byte, id payment.ID) {
	key := payment.NewKey([32]byte{1})
	signed, id := key.Sign(testNetwork, payment.Payment{Kind: payment.KindTransfer, Payee: key.GetAddress(), Amount: 350, LastEpoch: 100, Nonce: nonce})
	return signed.AppendJSON(nil), id
}

func (f *fixture) exchangeReply(t *testing.T, body []byte, reply gateway.Reply, expectedStatus int) payment.Response {
	t.Helper()
	result := f.startRequest("POST", submitPath, body)
	f.answerSubmission(reply)
	return decodeBody[payment.Response](t, <-result, expectedStatus)
}

func TestDuplicateNamesTheFirstPaymentAndItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		_, firstID := signRangedPayment(1)
		body, id := signRangedPayment(2)
		time.Sleep(time.Second)
		f.PublishFinalized([]finality.Finalized{{Payment: &lane.Payment{ID: firstID}, Epoch: 1}})
		time.Sleep(time.Second)
		reply := gateway.Reply{
			Outcome:    payment.Outcome{Status: payment.StatusDuplicate, Epoch: 1},
			Settlement: ledger.Settlement{State: ledger.RequestPaid, ID: firstID, Epoch: 1},
		}
		expected := payment.Response{PaymentID: id, Status: payment.StatusDuplicate, Epoch: 1, Sequence: new(uint64(0)), FirstPaymentID: &firstID, AgeMillis: 1000}
		require.Equal(t, expected, f.exchangeReply(t, body, reply, http.StatusOK), "before the checkpoint")

		header := &ledger.Header{Number: 1, TimeMillis: uint64(time.Now().UnixMilli())}
		f.PublishApplied(&ledger.Transition{Header: header})
		expected.Sequence, expected.FinalAt = nil, time.Now().UTC()
		lookUpPayment := func() payment.Response {
			return decodeBody[payment.Response](t, f.sendRequest("GET", "/v1/payments/"+id.String(), nil), http.StatusOK)
		}
		require.Equal(t, expected, lookUpPayment(), "before the certificate")

		f.headers[1] = header
		for number := range uint64(2 * finalRetention) {
			f.PublishApplied(&ledger.Transition{Header: &ledger.Header{Number: 2 + number}})
		}
		time.Sleep(time.Minute)
		expected.AgeMillis = 60_000
		require.Equal(t, expected, lookUpPayment(), "after the payment has left the recent outcomes")
	})
}

func TestOnlyARepeatedSubmissionHasATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		f.headers[1] = &ledger.Header{Number: 1, TimeMillis: uint64(time.Now().UnixMilli())}
		time.Sleep(time.Minute)
		body, id := signPayment(0)
		reply := gateway.Reply{Outcome: newFinalOutcome(id, 1)}
		require.EqualValues(t, 60_000, f.exchangeReply(t, body, reply, http.StatusOK).AgeMillis)
		reply.IsNewOutcome = true
		require.Equal(t, newResponse(reply.Outcome), f.exchangeReply(t, body, reply, http.StatusOK))
	})
}

func TestBothPaymentVersionsMatchTheOpenAPIDocument(t *testing.T) {
	document := newFixture(nil).routes.OpenAPI()
	exact, _ := signPayment(0)
	ranged, _ := signRangedPayment(1)
	for _, body := range [][]byte{exact, ranged} {
		require.Empty(t, validateBody(t, document, document.Components.Schemas.Map()["SignedPayment"], body), "%s", body)
	}
}
