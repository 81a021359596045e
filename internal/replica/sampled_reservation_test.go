package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/wire"
)

// startSampledNetwork returns 130 validators with partial samples, whose quorum is the validators before index 79.
func startSampledNetwork(t *testing.T) *testNetwork {
	t.Parallel()
	return startTestNetwork(t, 130, 3)
}

// KB15, KB30: the outages of two groups overlap, and the first group returns from a crash in two steps.
func TestCrashedDisksCompleteAQuorumInSampledNetwork(t *testing.T) {
	const crashedCount = 26
	for _, missedCount := range []int{2, 5} {
		t.Run(fmt.Sprintf("missed=%d", missedCount), func(t *testing.T) {
			n := startSampledNetwork(t)
			clear(n.replicas[:crashedCount])
			n.runCheckpointCount(crashedCount, missedCount)
			clear(n.replicas[n.genesis.Parameters.Quorum+1:])
			n.startRange(crashedCount/2, crashedCount)
			n.runFor(2 * time.Second)
			n.startRange(0, crashedCount/2)
			n.requireResumption(len(n.disks))
		})
	}
}

// No checkpoint has a signature of validator 0, so only its reservations distinguish the image from a crashed disk.
func TestImageWithoutSignaturesIsStaleInSampledNetwork(t *testing.T) {
	n := startSampledNetwork(t)
	image := n.disks[0].copyAfterPowerLoss()
	n.isLost = func(next delivery) bool { return next.from == 0 && wire.Kind(next.payload[0]).IsCheckpoint() }
	n.runCheckpointCount(1, 2)
	n.runFor(time.Second)
	clear(n.replicas[n.genesis.Parameters.Quorum+1:])
	n.disks[0], n.isLost = image, nil
	n.startValidator(0)
	n.runFor(time.Second)
	require.True(t, n.disks[0].isStale)
}
