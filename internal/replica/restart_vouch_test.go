package replica

import (
	"slices"
	"strings"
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

// KB1419: the operator vouches for an old disk before any start has shown its rollback.
func TestVouchForACurrentDiskYieldsToAProofOfARollback(t *testing.T) {
	for name, test := range map[string]struct{ hasLostVotes, hasRegister, isStale bool }{
		"old image": {isStale: true}, "accepted lost votes": {hasLostVotes: true}, "confirmed by its register": {hasRegister: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithBothReservations(t, []int{6}, func(t *testing.T, n *testNetwork) {
				oldImage := n.disks[0].copyAfterPowerLoss()
				n.runCheckpointCount(1, 4)
				n.stopValidator(0)
				clear(n.replicas[n.genesis.Parameters.Quorum:])
				n.disks[0], oldImage.hasLostVotes = oldImage, test.hasLostVotes
				n.startValidator(0, markVouched, func(config *Config) { config.HasRegister = test.hasRegister })
				n.runFor(15 * time.Second)
				require.Equal(t, test.isStale, n.disks[0].isStale)
				require.Equal(t, !test.isStale, n.replicas[0].isVoting())
			})
		})
	}
}

// KB1
func TestRecoveryKeepsTheFinalPaymentOfASurvivorThatStartsLate(t *testing.T) {
	runWithSizes(t, "offline for 40 s", []int{5, 10}, func(t *testing.T, n *testNetwork) {
		spend := n.loseAllOtherDisks(4, n.genesis.Parameters.Beta)
		n.stopValidator(0)
		for index := 1; index < len(n.replicas); index++ {
			n.startValidator(index, markVouched, func(config *Config) { config.AwaitsOffline = true })
		}
		n.runFor(40 * time.Second)
		require.True(t, slices.ContainsFunc(n.replicas[1:], func(machine *Replica) bool {
			return strings.Contains(machine.GetStatus().BlockReason, "--skip-offline")
		}), "a diagnosis names the flag")
		n.startValidator(0)
		n.requireSpender(listRange(0, len(n.replicas)), 5, spend)
	})
}

// KB1774: every copy is stale from its first start on.
func TestStaleCopyStoresAProofOfItsRollbackBeforeItCatchesUp(t *testing.T) {
	for _, isOld := range []bool{true, false} {
		runWithBothReservations(t, []int{6}, func(t *testing.T, n *testNetwork) {
			oldCopy := n.disks[0].copyAfterPowerLoss()
			n.runCheckpointCount(1, 4)
			if n.stopValidator(0); isOld {
				n.disks[0] = oldCopy
			}
			n.runCheckpointCount(1, 2)
			n.disks[0].isStale = true
			storedCount := len(n.disks[0].bundles)
			n.waitUntil("a vote", n.startValidator(0).isVoting)
			require.Equal(t, isOld, n.disks[0].staleMarkNumber > 0)
			require.LessOrEqual(t, n.disks[0].staleMarkNumber, storedCount+1)
		})
	}
}
