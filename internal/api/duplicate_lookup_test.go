package api

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/payment"
)

func TestDuplicateEndsAWaitingLookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, startedAt := newFixture(nil), time.Now()
		body, id := signRangedPayment(2)
		lookup := f.startRequest("GET", "/v1/payments/"+id.String()+"?wait_ms=5000", nil)
		synctest.Wait()
		f.exchangeReply(t, body, gateway.Reply{Outcome: payment.Outcome{Status: payment.StatusDuplicate, Epoch: 1}}, http.StatusOK)
		require.Equal(t, payment.StatusDuplicate, decodeBody[payment.Response](t, <-lookup, http.StatusOK).Status)
		require.Zero(t, time.Since(startedAt), "the lookup has waited beyond the outcome")
	})
}
