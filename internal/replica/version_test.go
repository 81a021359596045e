package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/wire"
)

// currentVersion is that of a new genesis.
const currentVersion = wire.Version10

func (n *supervisedNetwork) restartWithVersions(index int, minVersion, maxVersion uint8) {
	n.hosts[index].versions = wire.VersionRange{Min: minVersion, Max: maxVersion}
	n.startHost(index)
}

func (n *supervisedNetwork) waitUntilVotingWith(index, version int) {
	n.t.Helper()
	n.runUntil("a voting validator", func() bool {
		machine := n.hosts[index].GetReplica()
		return machine != nil && machine.isVoting() && machine.members.ProtocolVersion == version
	})
}

func TestRollingUpgradeActivatesTheNextVersion(t *testing.T) {
	n := newSupervisedNetwork(t, 5)
	for index := range n.hosts {
		n.runHostsFor(2 * time.Second)
		require.Nil(t, n.hosts[0].config.Ledger.GetGovernance().Pending, "validator %d is not upgraded", index)
		n.restartWithVersions(index, currentVersion, currentVersion+1)
		n.waitUntilVotingWith(index, currentVersion)
	}
	for index := range n.hosts {
		n.waitUntilVotingWith(index, currentVersion+1)
	}

	config := n.hosts[4].config
	config.Versions = wire.VersionRange{Min: currentVersion, Max: currentVersion}
	_, err := NewSupervisor(n.now, config)
	require.ErrorContains(t, err, "the network uses wire version 11 from epoch")

	// An erased disk knows only the genesis, whose version the next binary lacks.
	n.hosts[4] = supervisedHost{disk: &testDisk{isStale: true}, history: membership.NewHistory(n.genesis)}
	n.restartWithVersions(4, currentVersion+1, currentVersion+2)
	n.waitUntilVotingWith(4, currentVersion+1)
}

// R13: an earlier binary must still find the disk as it was.
func TestBinaryWithoutTheActiveVersionStoresNoCheckpoint(t *testing.T) {
	n := newSupervisedNetwork(t, 5)
	n.runUntilCheckpoint(2)
	n.restartWithVersions(4, currentVersion+1, currentVersion+2)
	storedCount := len(n.hosts[4].disk.bundles)
	n.runUntilCheckpoint(8)
	require.Nil(t, n.hosts[4].GetReplica())
	require.Len(t, n.hosts[4].disk.bundles, storedCount)
	require.Contains(t, n.hosts[4].GetStatus().Detail, "configuration 0 uses wire version 10, and this binary supports wire versions 11 to 12")
}
