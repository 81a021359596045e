package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/payment"
)

// measureBusyPayerUnderLoss returns the longest time to finality of a payer that makes a ranged payment in each tick, through all gateways.
func measureBusyPayerUnderLoss(t *testing.T, seed uint64) (maxLatency time.Duration) {
	const validatorCount, paymentCount, lossPercent = 10, 200, 10
	n, random, startTimes := startTestNetwork(t, validatorCount, 2), rand.New(rand.NewPCG(seed, 0)), map[payment.ID]time.Time{}
	n.isLost = func(delivery) bool { return random.IntN(100) < lossPercent }
	for tick := 0; tick < paymentCount || len(startTimes) > 0 && maxLatency < 10*time.Second; tick++ {
		if tick < paymentCount {
			purchase := n.signPurchase(1, func(fields *payment.Payment) { fields.ExpiresAt += uint64(tick) })
			startTimes[purchase.ID] = n.now
			n.submitPayment(tick%validatorCount, purchase)
		}
		n.runTick()
		for _, reply := range n.replies {
			if reply.Outcome.Status == payment.StatusFinal {
				delete(startTimes, reply.Outcome.ID)
			}
		}
		for _, startTime := range startTimes {
			maxLatency = max(maxLatency, n.now.Sub(startTime))
		}
	}
	return maxLatency
}

// Retries make two lanes number the payments at once, and only a checkpoint settles a coin with divided votes.
func TestBusyPayerIsFinalInTimeUnderLoss(t *testing.T) {
	const lateOutcome = "a payment takes over 2 s"
	if knownbug.ExpectFailure(t, "KB350", lateOutcome) {
		return
	}
	for seed := range uint64(16) {
		require.LessOrEqual(t, measureBusyPayerUnderLoss(t, seed), gateway.PromisedLatency, lateOutcome)
	}
}
