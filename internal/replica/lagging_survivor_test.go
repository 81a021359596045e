package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/recovery"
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
