package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
)

// KB31: the views of a long outage must not lengthen the wait for an absent leader.
func TestAbsentLeaderAfterLongOutageCostsBaseTimeout(t *testing.T) {
	for name, restartsAll := range map[string]bool{"all restart": true, "partition ends": false} {
		runWithSizes(t, name, []int{5, 10}, func(t *testing.T, n *testNetwork) {
			n.isLost = func(message delivery) bool { return message.from%2 != message.to%2 }
			n.runFor(10 * time.Minute)
			machine := n.replicas[0]
			view := machine.coordinator.GetView() + 1
			n.waitUntil("the next view", func() bool { return machine.coordinator.GetView() == view })
			for offset := range uint32(n.genesis.Parameters.FaultyCount) {
				n.replicas[checkpoint.NewLeaderOrder(n.getMembers(), machine.header).GetLeader(view-offset)] = nil
			}
			running := slices.DeleteFunc(listRange(0, len(n.replicas)), func(index int) bool { return n.replicas[index] == nil })
			if n.isLost = nil; restartsAll {
				n.restartValidators(running)
			}
			startTime := n.now
			n.waitForCheckpoint(running[0], machine.header.Number+1)
			require.Less(t, n.now.Sub(startTime), 3*testTiming.ViewTimeout)
		})
	}
}
