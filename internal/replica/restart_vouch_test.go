package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// KB256
func TestVouchAfterAStateSyncYieldsToAProofOfARollback(t *testing.T) {
	for name, test := range map[string]struct{ isRolledBack, hasLostVotes, isStale bool }{
		"intact disk":         {},
		"old copy":            {isRolledBack: true, isStale: true},
		"accepted lost votes": {isRolledBack: true, hasLostVotes: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithBothReservations(t, []int{6}, func(t *testing.T, n *testNetwork) {
				oldCopy := n.disks[0].copyAfterPowerLoss()
				n.runCheckpointCount(1, 4)
				n.stopValidator(0)
				if test.isRolledBack {
					n.disks[0] = oldCopy
				}
				clear(n.replicas[n.genesis.Parameters.Quorum:])
				n.disks[0].hasLostVotes = test.hasLostVotes
				n.startValidator(0, markVouched, func(config *Config) { config.FollowsStateSync = true })
				n.runFor(15 * time.Second)
				require.Equal(t, test.isStale, n.disks[0].isStale)
				require.Equal(t, !test.isStale, n.replicas[0].isVoting())
			})
		})
	}
}
