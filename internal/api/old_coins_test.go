package api

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

// ReadSpend implements a checkpoint log without bundles.
func (*fixture) ReadSpend(payment.Coin) (spend payment.Payment, epoch uint64, isKnown bool) {
	return spend, 0, false
}

func (*fixture) ReadPayment(payment.ID) (fields payment.Payment, isKnown bool) { return fields, false }

func TestAbandonedRequestsCannotExceedTheRateOfCheckpointReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, readCount := &Server{spendProofs: newSpendProofQueue()}, 0
		for range 1000 {
			ctx, cancel := context.WithCancel(t.Context())
			time.AfterFunc(time.Millisecond, cancel)
			server.buildSpendProof(ctx, &lane.Payment{}, 1, func(payment.Coin) (spend payment.Payment, epoch uint64, isKnown bool) {
				readCount++
				return spend, 0, false
			})
			<-ctx.Done()
		}
		require.InDelta(t, (maxSpendProofCostKiB+spendProofKiBPerSecond)/minSpendProofCostKiB, readCount, 1)
	})
}

// KB12. The validator knows the ID that has spent the coin. Without its bundle, it has no proof for the silent attestors.
func TestUnattestedRefusalOfAPrunedCheckpointIsMarkedAsForgotten(t *testing.T) {
	for epoch, isPruned := range map[uint64]bool{1: true, 2: false} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(nil)
			f.headers[1] = &ledger.Header{} // Checkpoint 2 is not certified yet.
			body, _ := signPayment(0)
			result := f.startRequest("POST", "/v1/payments?wait_ms=3000&attestors="+payment.EncodeAttestors([]uint16{0, 1}), body)
			f.answerSubmission(gateway.Reply{Outcome: payment.Outcome{Status: payment.StatusRefused, Reason: payment.ReasonConflict, Epoch: epoch}})
			response := decodeBody[payment.Response](t, <-result, http.StatusOK)
			require.Equal(t, []any{payment.StatusRefused, isPruned}, []any{response.Status, response.IsForgotten})
		})
	}
}
