package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/payment"
)

func TestPaymentIsFinalAfterMostClocksWereAhead(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB34", "the checkpoint time is 23h.* ahead") {
		return
	}
	n := startSettledNetwork(t, 5)
	for _, machine := range n.replicas[:3] {
		machine.voter.Freeze()
		machine.coordinator.SubmitReport(n.now, machine.BuildReport(n.now.Add(24*time.Hour)))
	}
	n.runFor(time.Minute)
	spend := n.createPayment(1, 10)
	n.submitPayment(4, spend)
	require.Equal(t, payment.StatusFinal, n.waitForReply(spend).Outcome.Status,
		"the checkpoint time is %v ahead", time.UnixMilli(int64(n.replicas[4].header.TimeMillis)).Sub(n.now))
}
