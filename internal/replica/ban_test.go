package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// KB38: every validator has a lane, so none can replace the batcher.
func TestForkingBatcherWithoutReplacementLosesItsLane(t *testing.T) {
	for _, validatorCount := range []int{5, 8} {
		n := newTestNetwork(t, validatorCount)
		n.genesis.LaneCount = validatorCount
		n.genesis.Seal()
		n.restartValidators(listRange(0, validatorCount))
		n.waitForCheckpoint(0, 3)
		n.runFor(500 * time.Millisecond)
		batcher := n.replicas[0].getOpenEpoch().GetBatchers()[0]
		honest := (int(batcher) + 1) % validatorCount
		first, second := n.sealBatch(n.replicas[honest], 5, 0), n.sealBatch(n.replicas[honest], 5, 0, *n.createPayment(1, 1))
		for index := range validatorCount {
			n.deliverBatch(index, first)
			n.deliverBatch(index, second)
		}
		n.waitForCheckpoint(honest, 6)
		require.Equal(t, []protocol.ValidatorIndex{batcher}, n.replicas[honest].header.Schedule.Banned)

		for _, machine := range []*Replica{n.replicas[honest], n.restoreReplica(honest, n.disks[honest])} {
			for _, epoch := range machine.fastPath.GetEpochs() {
				for laneIndex := range epoch.GetBatchers() {
					require.Equal(t, epoch.GetBatchers()[laneIndex] != batcher, epoch.AcceptsHeight(laneIndex, 0), "epoch %d, lane %d", epoch.GetNumber(), laneIndex)
				}
			}
		}
		for wallet := range uint64(testWalletCount) {
			spend := n.createPayment(wallet, 1)
			n.submitPayment(honest, spend)
			n.expectOutcome(spend, payment.StatusFinal, 2*time.Second)
		}
	}
}
