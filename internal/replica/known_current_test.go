package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/recovery"
)

func markKnownCurrent(config *Config) { config.IsKnownCurrent = true }

// KB16
func TestBareQuorumOfKnownCurrentDisksResumes(t *testing.T) {
	runWithBothReservations(t, []int{6, 8}, func(_ *testing.T, n *testNetwork) {
		clear(n.replicas)
		for index := range n.genesis.Parameters.Quorum {
			n.startValidator(index, markKnownCurrent)
		}
		n.requireResumption(len(n.disks))
		n.startValidator(0, markKnownCurrent)
		n.requireResumption(len(n.disks))
	})
}

// KB15
func TestKnownCurrentDisksCompleteAQuorumBeforeTheirLongReservationsEnd(t *testing.T) {
	n := startLongTestNetwork(t, 3)
	clear(n.replicas[:2])
	n.runCheckpointCount(2, 4)
	clear(n.replicas[n.genesis.Parameters.Quorum:])
	n.startValidator(0, markKnownCurrent)
	n.startValidator(1, markKnownCurrent)
	n.requireResumption(len(n.disks))
}

// KB30: validator 1 has just returned from a crash, so it claims the latest reservation for everybody.
func TestKnownCurrentDiskResumesDespiteAClaim(t *testing.T) {
	n := returnAfterCrashedPeer(t, 2*time.Second)
	n.startValidator(0, markKnownCurrent)
	n.requireResumption(len(n.disks))
}

// The register was rolled back with the disk, so only the peers can show the lost votes.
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
	require.False(t, machine.GetStatus().IsKnownCurrent)
}
