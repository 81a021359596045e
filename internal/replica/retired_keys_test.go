package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/wire"
)

// startAmongLeakedKeys starts the honest validators 1 and 5 on intact disks from before a boundary. Three old disk images stand for quorum-1 keys that leak after it.
// Unless n has scheduled a change, it does so after their stop.
func (n *supervisedNetwork) startAmongLeakedKeys() {
	leakedHosts := map[int]supervisedHost{}
	for _, index := range []int{2, 3, 4} {
		leakedHosts[index] = supervisedHost{disk: n.hosts[index].disk.copyAfterPowerLoss(), history: n.hosts[index].history.Clone()}
	}
	require.Less(n.t, len(leakedHosts), n.genesis.Parameters.Quorum)
	n.hosts[1].Supervisor, n.hosts[5].Supervisor = nil, nil
	if n.boundary == 0 {
		n.scheduleRemoval()
	}
	n.runUntilCheckpoint(n.boundary)

	n.hosts[0].Supervisor = nil
	for _, index := range []int{2, 3, 4} {
		n.hosts[index] = leakedHosts[index]
		n.startHost(index)
	}
	n.startHost(1)
	n.startHost(5)
	n.runHostsFor(2 * recovery.StalledNetworkTimeout)
}

func TestLeakedKeysBelowAQuorumCannotForkAStoppedValidator(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB801", "has stored another checkpoint") {
		return
	}
	n := startSupervisedNetwork(t)
	n.startAmongLeakedKeys()
	transitions := n.hosts[1].disk.transitions
	header := transitions[min(len(transitions), int(n.boundary))-1].Header
	require.True(t, header.ComputeRoot() == n.hosts[0].disk.transitions[header.Number-1].Header.ComputeRoot(),
		"validator 1 has stored another checkpoint %d; IsReady is %t", header.Number, n.hosts[1].GetStatus().IsReady)
}

// A join URL supplies the change only after the fork.
func TestForkedValidatorStopsAnsweringWhenItGetsTheChange(t *testing.T) {
	n := newSupervisedNetwork(t, 6)
	n.runUntilCheckpoint(2)
	n.startAmongLeakedKeys()
	forked := &n.hosts[1]
	n.runUntil("a fork beyond the boundary", func() bool { return forked.GetStatus().Checkpoint > n.boundary && forked.GetStatus().IsReady })
	n.permitsConflicts = true
	require.NoError(t, forked.history.AppendChange(n.hosts[0].history.GetChange(1), func(*membership.Change) error { return nil }))
	n.runHostsFor(testTiming.Tick)
	require.False(t, forked.GetStatus().IsReady)
	require.NotNil(t, forked.GetStatus().Conflict)
	n.runHostsFor(2 * recovery.StalledNetworkTimeout)
	require.False(t, forked.GetStatus().IsReady)
}

func TestValidatorWithAChangeSignsNoEarlierCheckpoint(t *testing.T) {
	n := startSupervisedNetwork(t)
	var delayed []delivery
	n.isLost = func(next delivery) bool {
		kind := getInnerKind(next.payload)
		isDelayed := next.to == 1 && (kind.IsCheckpoint() || kind == wire.KindShard)
		if isDelayed {
			delayed = append(delayed, next)
		}
		return isDelayed
	}
	n.runUntil("a report of validator 1", n.hosts[1].GetReplica().coordinator.HasReport)
	paused := n.hosts[1].Supervisor
	n.hosts[1].Supervisor = nil
	n.runUntilCheckpoint(n.boundary)
	n.hosts[1].Supervisor = paused
	paused.requestChange(3)
	paused.HandleMessage(n.now, 3, append(wire.NewMessage(wire.KindChange, 1), n.hosts[0].history.GetChange(1).Encode()...))
	n.drainHost(1)
	require.EqualValues(t, 1, n.hosts[1].history.GetLatest().Number)

	voteCount := 0
	for _, next := range delayed {
		n.queue = nil
		paused.HandleMessage(n.now, next.from, next.payload)
		paused.Tick(n.now)
		n.drainHost(1)
		for _, sent := range n.queue {
			if getInnerKind(sent.payload) == checkpoint.KindVote {
				voteCount++
			}
		}
	}
	require.Zero(t, voteCount, "checkpoint votes after the change was stored")
}
