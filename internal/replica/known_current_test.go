package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/recovery"
)

func markKnownCurrent(config *Config) { config.IsKnownCurrent = true }

func TestVoterIsNotKnownCurrentIfThePeersHavePrunedTheirLogs(t *testing.T) {
	n := cutOffBeyondAnImage(t, 6)
	for index := 1; index < len(n.replicas); index++ {
		n.replicas[index].config.Store = prunedStore{n.disks[index]}
	}
	n.waitUntil("a request for an image", func() bool { return n.replicas[0].downloader.IsAwaitingImage() })
	require.True(t, n.replicas[0].isVoting())
	require.False(t, n.replicas[0].GetStatus().IsKnownCurrent)
}

// A standby with the same key has voted meanwhile, which only the peers can show.
func TestKnownCurrentDiskAwaitsAProofOfARollback(t *testing.T) {
	n := startTestNetwork(t, 6, 3)
	image := n.disks[0].copyAfterPowerLoss()
	clear(n.replicas[1:3])
	n.runCheckpointCount(0, 4)
	clear(n.replicas)
	n.disks[0] = image
	n.startRange(1, 3)
	machine := n.startValidator(0, markKnownCurrent)
	n.runFor(2 * recovery.StalledNetworkTimeout)
	require.True(t, machine.recovery.GetPhase().IsTestOpen(), "phase without a quorum")
	n.startValidator(3)
	n.runFor(3 * time.Second)
	require.True(t, n.disks[0].isStale)
}
