package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/wire"
)

// KB1760: the procedure waits only for the stale validators.
func TestVouchResumesANetworkWhoseSurvivorLags(t *testing.T) {
	const laggingID = 4
	n := newSupervisedNetwork(t, 5)
	n.runUntilCheckpoint(3)
	n.isolateHost(laggingID)
	n.runUntilCheckpoint(7)
	n.eraseHost(2)
	n.eraseHost(3)
	n.isLost = nil
	n.runHostsFor(2 * recovery.StalledNetworkTimeout)
	highestNumber, lagging := n.hosts[0].GetStatus().Checkpoint, n.hosts[laggingID].GetStatus()
	require.Equal(t, highestNumber, n.hosts[2].GetStatus().Checkpoint)
	require.Less(t, lagging.Checkpoint, highestNumber)
	require.True(t, lagging.LacksReservation)

	n.restartHostWithConfig(2, func(config *Config) { config.IsStale, config.IsVouched, config.HasLostVotes = false, true, true })
	n.runUntilCheckpoint(highestNumber + recovery.BindingEpochCount)
}

// KB1760: the first checkpoint that the survivor lacks has its own report, which proves no rollback.
func TestLaggingSurvivorDoesNotBecomeStale(t *testing.T) {
	const laggingID = 4
	n := newSupervisedNetwork(t, 5)
	n.runUntilCheckpoint(3)
	n.hosts[3].Supervisor = nil // The quorum needs the survivor's reports.
	n.isLost = func(next delivery) bool {
		return next.to == laggingID && getInnerKind(next.payload) == wire.KindReservationAck
	}
	n.runUntil("a checkpoint without a reservation", func() bool { return n.hosts[laggingID].GetStatus().LacksReservation })
	n.eraseHost(2)
	n.eraseHost(3)
	n.runHostsFor(3 * recovery.StalledNetworkTimeout)
	require.False(t, n.hosts[laggingID].GetStatus().IsStale)
}
