package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// KB201: the other four form checkpoints, so the stalled path never applies.
func TestIntactDiskVotesWithoutReplyOfOnePeer(t *testing.T) {
	runWithSizes(t, "cut link", []int{5, 6, 7}, func(t *testing.T, n *testNetwork) {
		n.isLost = func(message delivery) bool { return message.from == 4 && message.to == 0 }
		n.stopValidator(0)
		machine := n.startValidator(0)
		n.runFor(20 * time.Second)
		require.True(t, machine.isReady(), machine.GetStatus().Detail)
	})
}

// Three voting validators of five begin the normal path, but cannot complete it.
func TestTwoRestartsOfFiveResumeWithoutTimeout(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second} {
		n := startSettledNetwork(t, 5)
		clear(n.replicas[:2])
		n.startValidator(0)
		n.runFor(delay)
		n.startValidator(1)
		n.runFor(time.Second)
		require.True(t, n.replicas[0].isVoting() && n.replicas[1].isVoting(), "delay %v", delay)
	}
}
