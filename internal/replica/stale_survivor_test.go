package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// KB2001
func TestRecoveryAwaitsAStaleSurvivorThatStopsBeforeItsVeto(t *testing.T) {
	runWithSizes(t, "offline for 40 s", []int{5, 10}, func(t *testing.T, n *testNetwork) {
		n.disks[0].isStale = true
		spend := n.loseAllOtherDisks(4, n.genesis.Parameters.Beta)
		for index := 1; index < len(n.replicas); index++ {
			n.startValidator(index, markVouched, func(config *Config) { config.AwaitsOffline = true })
		}
		n.waitUntil("the survivor has answered all others", func() bool {
			return !slices.ContainsFunc(n.replicas[1:], func(machine *Replica) bool { return !machine.recovery.GetApproval(0).CanExpire })
		})
		n.stopValidator(0)
		n.runFor(40 * time.Second)
		require.True(t, slices.ContainsFunc(n.replicas[1:], func(machine *Replica) bool {
			return strings.Contains(machine.GetStatus().BlockReason, "--skip-offline")
		}), "a diagnosis names the flag")
		n.startValidator(0)
		n.runFor(30 * time.Second)
		n.disks[0].hasLostVotes = true
		n.restartAsVouched(0)
		n.requireSpender(listRange(0, len(n.replicas)), 6, spend)
	})
}
