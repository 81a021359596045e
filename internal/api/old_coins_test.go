package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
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
