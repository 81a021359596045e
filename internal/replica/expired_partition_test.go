package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/wire"
)

// KB330: all validators pause for an hour, so their reports lack no vote. The faulty leader lists an expired payment that it has packed since.
func TestFaultyLeaderChargesNoExpiredPaymentAfterAPause(t *testing.T) {
	runWithSizes(t, "one liar", []int{5, 10}, func(t *testing.T, n *testNetwork) {
		const liar = 1
		machine, expired := n.replicas[0], n.createPayment(1, 10)
		n.logConfidence([]int{liar}, n.sealBatch(machine, 4, 0, *expired), n.genesis.Parameters.LockConfidence)
		n.disks[liar].syncedCount = len(n.disks[liar].records)
		n.now = n.now.Add(time.Hour)
		n.isLost = func(message delivery) bool {
			return wire.Kind(message.payload[0]) == checkpoint.KindReport && message.to != liar
		}
		n.startValidator(liar) // Its stalled path makes it retain its lock.
		n.waitUntil("the proposal of the liar", func() bool { return machine.coordinator.GetProposal() != nil })
		require.True(t, machine.coordinator.GetProposal().HasProvisionalEntries())
		n.runFor(time.Second)
		n.isLost = nil
		n.waitForCheckpoint(0, 6)
		require.False(t, machine.tracker.IsSpent(expired), "the expired payment is final")
	})
}

func TestOnlyAFirstStartCannotBeAnImageInTheFirstEpochs(t *testing.T) {
	n := startTestNetwork(t, 5, 1)
	require.False(t, n.replicas[0].canBeImage(), "after the first start")
	n.restartValidators(listRange(0, 5))
	n.waitUntil("validator 0 to vote", n.replicas[0].isVoting)
	require.True(t, n.replicas[0].canBeImage(), "after a restart")
}

// KB2362: no honest validator restarts, but one lags when the pause begins.
func TestFaultyLeaderChargesNoExpiredPaymentAfterALagAndAPause(t *testing.T) {
	const liar, laggingIndex = 1, 3
	n := startSettledNetwork(t, 5)
	n.isLost = func(next delivery) bool { return (next.from == laggingIndex) != (next.to == laggingIndex) }
	n.runCheckpointCount(0, 3)
	n.runFor(500 * time.Millisecond)
	machine, expired := n.replicas[0], n.createPayment(1, 10)
	number := machine.header.Number
	n.logConfidence([]int{liar}, n.sealBatch(machine, number+1, 0, *expired), n.genesis.Parameters.LockConfidence)
	n.disks[liar].syncedCount = len(n.disks[liar].records)
	n.now = n.now.Add(time.Hour)
	n.isLost = func(message delivery) bool {
		return wire.Kind(message.payload[0]) == checkpoint.KindReport && message.to != liar
	}
	n.startValidator(liar) // Its stalled path makes it retain its lock.
	n.waitUntil("the proposal of the liar", func() bool { return machine.coordinator.GetProposal() != nil || machine.header.Number > number })
	require.False(t, n.replicas[laggingIndex].recovery.GetPermissions().HasAllLiveVotes)
	n.runFor(time.Second)
	n.isLost = nil
	n.waitForCheckpoint(0, number+3)
	require.False(t, machine.tracker.IsSpent(expired), "the expired payment is final")
}
