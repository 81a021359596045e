package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/wire"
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

// Each message of a checkpoint takes a quarter of the base timeout, and a view needs six in a row.
func TestSlowViewsDoNotTimeOutInEveryEpoch(t *testing.T) {
	n := startSettledNetwork(t, 5)
	delayed := map[time.Time][]delivery{}
	n.isLost = func(message delivery) bool {
		kind := wire.Kind(message.payload[0])
		if !kind.IsCheckpoint() && kind != wire.KindShard {
			return false
		}
		arrivalTime := n.now.Add((testTiming.ViewTimeout / 4).Round(testTiming.Tick))
		delayed[arrivalTime] = append(delayed[arrivalTime], message)
		return true
	}
	machine := n.replicas[0]
	firstNumber, deadline := machine.header.Number, n.now.Add(time.Minute)
	for machine.header.Number < firstNumber+5 {
		require.True(t, n.now.Before(deadline), "checkpoint %d", machine.header.Number)
		n.runTick()
		for _, message := range delayed[n.now] {
			n.replicas[message.to].HandleMessage(n.now, message.from, message.payload)
			n.drainOutput(int(message.to))
		}
		n.deliverMessages()
		if machine.header.Number > firstNumber {
			require.Zero(t, machine.coordinator.GetView(), "view of checkpoint %d", machine.header.Number+1)
		}
	}
}
