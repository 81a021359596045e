package replica

import (
	"fmt"
	"testing"
	"time"
)

// The documented procedure vouches for exactly as many validators as the quorum lacks, so the quorum needs each survivor.
func TestLeastVouchKeepsAnExpiredFinalPaymentWithRegisters(t *testing.T) {
	for _, test := range []struct{ validatorCount, lostCount int }{{5, 3}, {10, 5}} {
		for _, hasRegisters := range []bool{false, true} {
			t.Run(fmt.Sprint(test, hasRegisters), func(t *testing.T) {
				n := startSettledNetwork(t, test.validatorCount)
				n.hasRegisters = hasRegisters
				p, spend, survivorCount := n.genesis.Parameters, n.createPayment(1, 10), test.validatorCount-test.lostCount
				// The lost validators and these survivors were the quorum that decided spend.
				n.logConfidence(listRange(0, p.Quorum-test.lostCount), n.sealBatch(n.replicas[0], 4, 0, *spend), p.Beta)
				n.stopValidators()
				n.restartWithOffsets(time.Hour, survivorCount, 0, 0)
				n.vouchWithLostVotes(listRange(survivorCount, p.Quorum))
				n.requireSpender(listRange(0, p.Quorum), 5, spend)
			})
		}
	}
}
