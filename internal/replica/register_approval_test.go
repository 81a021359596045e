package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/wire"
)

// KB146. The survivor has decided a payment with standbys of the others, whose registers exist twice. It is paused after its first answer.
func TestRecoveryKeepsThePaymentOfAPausedSurvivorThatApproversWithRegistersLack(t *testing.T) {
	runWithSizes(t, "standbys", []int{5, 10}, func(t *testing.T, n *testNetwork) {
		p, spend := n.genesis.Parameters, n.signTransfer(1, 0, 0, 10)
		vouched, holder := p.Quorum-1, p.Quorum
		n.logConfidence([]int{holder}, n.sealBatch(n.replicas[0], 4, 0, *spend), p.Beta)
		n.hasRegisters = true
		n.restartValidators(listRange(0, holder+1))
		n.vouchWithLostVotes([]int{vouched})
		n.isLost = func(message delivery) bool {
			return wire.Kind(message.payload[0]) == checkpoint.KindReport || isStatusMessage(message)
		}
		n.runFor(2 * time.Second)
		for _, machine := range n.replicas[:vouched] {
			assumeAllLiveVotes(machine)
		}
		n.isLost = func(message delivery) bool { return int(message.from) == holder || int(message.to) == holder }
		n.runFor(30 * time.Second)
		require.EqualValues(t, 3, n.replicas[0].header.Number, "a checkpoint lacks the payment")
		n.isLost = nil
		n.requireSpender(listRange(0, holder+1), 4, spend)
	})
}
