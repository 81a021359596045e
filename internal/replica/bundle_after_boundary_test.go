package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/membership"
)

// readBundle returns a checkpoint of validator 0.
func (n *supervisedNetwork) readBundle(number uint64) *checkpoint.Bundle {
	bundle, err := checkpoint.DecodeBundle(n.hosts[0].history.GetConfiguration(number), nil, n.hosts[0].disk.bundles[number-1])
	require.NoError(n.t, err)
	return bundle
}

// R20: the downloader of an ended replica verifies with the keys of its own configuration.
func TestEndedReplicaAppliesNoCheckpointAfterItsBoundary(t *testing.T) {
	n := startSupervisedNetwork(t)
	n.runUntilCheckpoint(n.boundary - 1)
	ended := n.hosts[1].GetReplica()
	n.isLost = func(next delivery) bool { return next.to == 1 && ended.hasEnded }
	n.runUntilCheckpoint(n.boundary + 1)
	require.Equal(t, n.boundary, n.hosts[1].GetStatus().Checkpoint)
	ended.downloader.AddBundle(n.now, n.readBundle(n.boundary+1))
	require.Empty(t, ended.TakeOutput().Jobs)
}

// R20: the observer has verified the later bundle before it knew of the change, and so with the previous keys.
func TestObserverAppliesNoBundleThatItHeldBeforeAChange(t *testing.T) {
	n := startSupervisedNetwork(t)
	n.runUntilCheckpoint(n.boundary + 1)
	observerID := len(n.hosts)
	n.hosts = append(n.hosts, supervisedHost{disk: &testDisk{}, history: membership.NewHistory(n.genesis)})
	n.startHost(observerID)
	host := &n.hosts[observerID]
	for number := n.boundary + 1; number > 0; number-- {
		host.observer.downloader.AddBundle(n.now, n.readBundle(number))
	}
	n.drainHost(observerID)
	require.Equal(t, n.boundary, host.GetStatus().Checkpoint)
}

// R20: the ledger is in a configuration whose change file is missing, so the observer verifies with the previous keys.
func TestObserverAppliesNoBundleWhileItLacksTheChange(t *testing.T) {
	const retiredID = 2
	n := startSupervisedNetwork(t)
	n.runUntil("the retired validator to follow", func() bool { return n.hosts[retiredID].GetStatus().Checkpoint == n.boundary+1 })
	n.isLost = func(next delivery) bool { return next.to == retiredID }
	n.runUntilCheckpoint(n.boundary + 3)
	host := &n.hosts[retiredID]
	host.history = membership.NewHistory(n.genesis)
	n.startHost(retiredID)
	host.observer.downloader.AddBundle(n.now, n.readBundle(host.GetStatus().Checkpoint+1))
	require.Empty(t, host.TakeOutput().Jobs)
}
