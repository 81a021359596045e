package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// KB147: the views that fail for lack of an approval must not lengthen the recovery. The downtimes end in views with different leaders.
func TestRecoveryTimeDoesNotGrowWithDowntimeOfStaleHolder(t *testing.T) {
	for _, seconds := range []int{10, 20, 30, 240, 255, 285, 300, 315} {
		downtime := time.Duration(seconds) * time.Second
		runWithSizes(t, downtime.String(), []int{5, 10}, func(t *testing.T, n *testNetwork) {
			n.disks[0].isStale = true
			spend := n.loseAllOtherDisks(4, n.genesis.Parameters.Beta)
			n.runFor(20 * time.Second)
			n.replicas[0], n.disks[0].hasLostVotes = nil, true
			n.runFor(downtime)
			n.restartAsVouched(0)
			startTime, number, view := n.now, n.replicas[1].header.Number, n.replicas[1].coordinator.GetView()
			// A partial sample can lack the holder, so the start itself must reset the timeout.
			n.runFor(3 * testTiming.ViewTimeout)
			if downtime > time.Minute && n.replicas[1].header.Number == number {
				require.Greater(t, n.replicas[1].coordinator.GetView(), view+1)
			}
			n.requireSpender([]int{1}, 5, spend)
			require.Less(t, n.now.Sub(startTime), 30*time.Second)
		})
	}
}

func TestRecoveryTimeDoesNotGrowWithPartitionOfSurvivor(t *testing.T) {
	for _, duration := range []time.Duration{15 * time.Minute, 16 * time.Minute} {
		runWithSizes(t, duration.String(), []int{5}, func(t *testing.T, n *testNetwork) {
			spend := n.loseAllOtherDisks(4, n.genesis.Parameters.Beta)
			n.runFor(500 * time.Millisecond)
			n.isLost = func(message delivery) bool { return (message.from == 0) != (message.to == 0) }
			n.runFor(duration)
			n.isLost = nil
			startTime := n.now
			n.requireSpender([]int{1}, 5, spend)
			require.Less(t, n.now.Sub(startTime), 15*time.Second)
		})
	}
}

// KB171: one validator with lost votes cannot pull the others through the views, so their own timeouts must be reset.
func TestRecoveryTimeDoesNotGrowWithOneVouchedValidator(t *testing.T) {
	for name, returnsStale := range map[string]bool{"partition": false, "restored disk": true} {
		for _, minutes := range []time.Duration{25, 26, 27} {
			runWithSizes(t, name+"/"+(minutes*time.Minute).String(), []int{5, 10}, func(t *testing.T, n *testNetwork) {
				quorum, spend := n.genesis.Parameters.Quorum, n.signTransfer(1, 0, 0, 10)
				n.logConfidence(listRange(0, quorum), n.sealBatch(n.replicas[0], 4, 0, *spend), n.genesis.Parameters.Beta)
				n.restartValidators(listRange(0, quorum))
				n.vouchWithLostVotes([]int{quorum})
				n.waitUntil("an answer of validator 0", func() bool { return n.replicas[quorum].recovery.GetApproval(0).IsRequired })
				n.isLost = func(message delivery) bool { return (message.from == 0) != (message.to == 0) }
				n.runFor(minutes * time.Minute)
				require.Contains(t, n.replicas[quorum].GetStatus().BlockReason, "validators [0], which can hold final payments")
				if n.isLost = nil; returnsStale {
					n.disks[0].isStale = true
					n.startValidator(0)
				}
				n.requireResumption(0)
				n.requireSpender(listRange(0, quorum+1), 5, spend)
			})
		}
	}
}
