package api

import (
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/payment"
)

func TestOutcomeRouteObservesAndSubmitsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		signed, _ := payment.NewKey([32]byte{1}).Sign(testNetwork, payment.Payment{Amount: 350, ExpiresAt: 4e9})
		for query, expected := range map[string]payment.Payment{"": signed.Payment, "?subject=void": signed.GetVoidEntry()} {
			for status, reply := range map[int]gateway.Reply{http.StatusAccepted: {IsForgotten: true}, http.StatusOK: {Outcome: payment.Outcome{Status: payment.StatusRefused}}} {
				result := f.startRequest("POST", outcomePath+query, signed.AppendJSON(nil))
				submission := f.answerSubmission(reply)
				require.True(t, submission.IsObservation)
				require.Equal(t, payment.Signed{Payment: expected}, submission.Payment.Signed)
				expectedResponse := payment.Response{PaymentID: expected.ComputeID(testNetwork), Status: reply.Outcome.Status, IsForgotten: reply.IsForgotten}
				require.Equal(t, expectedResponse, decodeBody[payment.Response](t, <-result, status))
				require.Empty(t, f.submissions)
			}
		}
		expectProblem(t, f.sendRequest("POST", outcomePath+"?subject=rival", signed.AppendJSON(nil)), http.StatusBadRequest, codeMalformed)
		expectProblem(t, f.sendRequest("POST", outcomePath, []byte("{}")), http.StatusBadRequest, "malformed_payment")
	})
}
