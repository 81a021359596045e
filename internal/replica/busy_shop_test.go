package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/payment"
)

// measureBusyShopRefusal returns the longest time to the refusal of an unfunded payment of wallet 1, which pays and is paid in each tick.
// The voids start at different times of an epoch.
func measureBusyShopRefusal(t *testing.T, amount uint64) (maxLatency time.Duration) {
	// The live credits exceed those that a witness can name.
	const creditsPerTick, timeout = 4, 20 * time.Second
	for delay := time.Duration(0); delay < testTiming.EpochInterval; delay += testTiming.EpochInterval / 8 {
		n := startTestNetwork(t, 10, 2)
		unfunded := n.signPurchase(amount)
		voidTick := uint64((testTiming.EpochInterval + delay) / testTiming.Tick)
		isRefusal := func(reply gateway.Reply) bool {
			return reply.Outcome.ID == unfunded.ID && reply.Outcome.Status == payment.StatusRefused
		}
		var latency time.Duration
		for tick := uint64(0); latency < timeout && !slices.ContainsFunc(n.replies, isRefusal); tick++ {
			n.submitPayment(0, n.signPurchase(1, func(fields *payment.Payment) { fields.ExpiresAt += 1 + tick }))
			for index := range uint64(creditsPerTick) {
				n.submitPayment(1, n.signTransfer(2, tick*creditsPerTick+index, 1, 1))
			}
			if tick == voidTick {
				n.submitVoid(2, payment.NewUnpayableVoid(&unfunded.Signed))
			}
			if n.runTick(); tick >= voidTick {
				latency += testTiming.Tick
			}
		}
		maxLatency = max(maxLatency, latency)
	}
	return maxLatency
}

const lateRefusal = "the refusal takes over 5 s"

// KB1429
func TestUnfundedPaymentOfABusyShopIsRefusedInTime(t *testing.T) {
	require.LessOrEqual(t, measureBusyShopRefusal(t, 2*testBalance), 5*time.Second, lateRefusal)
}

// Without a margin, R14 makes the void wait for a closing epoch, and then for the checkpoints of the credits that were live at its first entry.
func TestNearlyFundedPaymentOfABusyShopIsRefusedInTime(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1429", lateRefusal) {
		return
	}
	require.LessOrEqual(t, measureBusyShopRefusal(t, testBalance+700), 5*time.Second, lateRefusal)
}
