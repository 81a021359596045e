package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/wire"
)

// KB2003: all other seats lose their votes while the handover is pending. Both of its keys keep running.
func TestVouchResumesBeforeTheBoundaryOfAHandover(t *testing.T) {
	runWithHandoverNetworks(t, func(*supervisedNetwork) {}, func(_ *testing.T, n *supervisedNetwork) {
		n.runUntilCheckpoint(n.boundary - 3)
		for index := range handoverSeatCount {
			if host := &n.hosts[index]; index != oldKeyID {
				host.disk = &testDisk{bundles: host.disk.bundles, certificate: host.disk.certificate}
				n.startHost(index, func(config *Config) { config.IsVouched, config.HasLostVotes, config.AwaitsOffline = true, true, true })
			}
		}
		n.requireCheckpointInTime(n.boundary - 1)
	})
}

func TestRetiredKeyWaivesNoApprovalThatItsStateCanContradict(t *testing.T) {
	n := startHandoverNetwork(t, wire.Version9, true, func(*supervisedNetwork) {})
	old := &n.hosts[oldKeyID]
	isWaived := func(epoch uint64) bool {
		messageCount := len(old.observer.actions.Messages)
		old.HandleMessage(n.now, 0, wire.NewMessage(checkpoint.KindApprovalRequest, epoch))
		return len(old.observer.actions.Messages) > messageCount
	}
	lastVotedEpoch := n.boundary - membership.RetirementLeadEpochs + 1
	n.runUntil("the retirement of the old key", func() bool { return old.GetReplica() == nil })
	require.False(t, isWaived(lastVotedEpoch))
	require.True(t, isWaived(lastVotedEpoch+1))

	n.runUntil("a later certificate", func() bool { return old.GetStatus().HighestCertificate == lastVotedEpoch+1 })
	require.False(t, isWaived(lastVotedEpoch+1))
	old.config.GetArchivedNumber = func() uint64 { return lastVotedEpoch + 2 }
	require.False(t, isWaived(lastVotedEpoch+2))
	require.True(t, isWaived(lastVotedEpoch+3))
}

// KB2241
func TestMembersCatchUpFromTheOnlyDiskOfARetiringKey(t *testing.T) {
	runWithHandoverNetworks(t, func(*supervisedNetwork) {}, func(t *testing.T, n *supervisedNetwork) {
		survivingNumber := n.boundary - 3
		n.runUntil("a checkpoint of the old key", func() bool { return n.hosts[oldKeyID].GetStatus().Checkpoint >= survivingNumber })
		n.queue = nil
		for index := range n.hosts {
			if index != oldKeyID {
				n.eraseHost(index)
			}
		}
		end := n.now.Add(resumptionTimeout)
		n.runUntil("a catch-up or its timeout", func() bool { return n.hosts[0].GetStatus().Checkpoint >= survivingNumber || n.now.After(end) })
		require.GreaterOrEqual(t, n.hosts[0].GetStatus().Checkpoint, survivingNumber, "checkpoint of an erased member")
	})
}

func TestRetiringKeyLimitsItsReplyInAStalledNetwork(t *testing.T) {
	n := startHandoverNetwork(t, wire.Version10, false, func(*supervisedNetwork) {})
	n.runUntil("a retiring key", n.hosts[oldKeyID].GetReplica().isRetiring)
	n.isolateHost(oldKeyID)
	n.runHostsFor(recovery.StalledNetworkTimeout + time.Second)
	n.hosts[oldKeyID].HandleMessage(n.now, 0, wire.NewMessage(wire.KindProgressRequest, 1))
	n.drainHost(oldKeyID)
	progress, err := recovery.DecodeProgress(n.queue[0].payload)
	require.NoError(t, err)
	require.False(t, progress.IsVoting)
	require.Less(t, progress.AppliedNumber+membership.MaxReplierLag, n.boundary-1, "the reply counts beside certificate B-1")
}
