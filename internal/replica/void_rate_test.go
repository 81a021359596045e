package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

func TestPaymentsBetweenManyRefusalsAreFinalInTime(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB2421", "the last payment took") {
		return
	}
	const paymentCount, refusalInterval = 600, 20
	n := startTestNetwork(t, 5, 2)
	startedAt, spends := n.now, make([]*lane.Payment, paymentCount)
	for sequence := range spends {
		amount := uint64(1)
		if sequence%refusalInterval == 0 {
			amount = testBalance + 1
		}
		spends[sequence] = n.signTransfer(1, uint64(sequence), 0, amount)
		n.submitPayment(0, spends[sequence])
	}
	for sequence := 0; sequence < paymentCount; sequence += refusalInterval {
		require.Equal(t, gateway.DeclineInsufficientFunds, n.waitForReply(spends[sequence]).Decline)
		void, err := getWalletKey(1).SignVoid(n.genesis.NetworkID, &spends[sequence].Signed)
		require.NoError(t, err)
		n.submitVoid(0, void)
	}
	require.Equal(t, payment.StatusFinal, n.waitForReply(spends[paymentCount-1]).Outcome.Status)
	require.LessOrEqual(t, n.now.Sub(startedAt), 2*time.Second, "the last payment took too long")
}
