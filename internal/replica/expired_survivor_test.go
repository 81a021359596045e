package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// isKeptAfterRollback restarts all validators after downtime. One has a final payment, and the others run on undetected images without it.
func isKeptAfterRollback(t *testing.T, downtime time.Duration) bool {
	n := startSettledNetwork(t, 5)
	spend, leader := n.createPayment(1, 10), int(n.replicas[0].header.Schedule.Leaders[0])
	n.logConfidence([]int{(leader + 1) % 5}, n.sealBatch(n.replicas[0], 4, 0, *spend), n.genesis.Parameters.Beta)
	n.stopValidators()
	n.restartWithOffsets(downtime, 5, 0, 0)
	n.runCheckpointCount(leader, 3)
	return n.replicas[leader].tracker.IsSpent(spend)
}

func TestRunningSurvivorKeepsAFinalPaymentAfterRollbacks(t *testing.T) {
	require.True(t, isKeptAfterRollback(t, time.Second))
}

func TestRunningSurvivorKeepsAnExpiredFinalPaymentAfterRollbacks(t *testing.T) {
	require.True(t, isKeptAfterRollback(t, time.Hour), "the final payment is reversed")
}
