package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/governance/governancetest"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/wire"
)

// requestReplacement starts a successor for seatID on disk, and returns its peer ID once the ledger has it as a candidate.
func (n *supervisedNetwork) requestReplacement(seatID membership.SeatID, disk *testDisk) (successorID int) {
	successorID = len(n.hosts)
	n.hosts = append(n.hosts, supervisedHost{disk: disk, history: membership.NewHistory(n.genesis)})
	n.startHost(successorID)
	state := n.hosts[0].config.Ledger
	descriptor := governancetest.NewReplacement(n.genesis.NetworkID, getTestSeed(membership.PeerID(successorID)), "host:1", seatID)
	n.hosts[0].AddOperation(testOperators.SignOperation(state.GetGovernance(), int(seatID), governance.KindReplaceKeys, descriptor.AppendTo(nil)))
	n.runUntil("a candidate", func() bool { return len(state.GetGovernance().Candidates) > 0 })
	return successorID
}

func (n *supervisedNetwork) runUntilScheduled() {
	n.t.Helper()
	n.runUntil("a pending configuration", func() bool {
		n.boundary = n.hosts[0].config.Ledger.GetHeader().BoundaryNumber
		return n.boundary != 0
	})
}

// KB1401.
func TestStaleSuccessorCompletesAQuorumAtItsBoundary(t *testing.T) {
	n := newSupervisedNetwork(t, 5)
	successorID := n.requestReplacement(2, &testDisk{isStale: true})
	n.runUntilScheduled()
	require.False(t, n.hosts[successorID].disk.isStale, "a stale candidate has declared itself ready")
	n.runUntilCheckpoint(n.boundary - 2)
	n.hosts[4].Supervisor = nil
	n.runUntilCheckpoint(n.boundary + 3)
}

func TestSuccessorClearsAStaleMarkAfterItsDeclaration(t *testing.T) {
	n := newSupervisedNetwork(t, 5)
	successorID := n.requestReplacement(2, &testDisk{})
	n.runUntilScheduled()
	n.eraseHost(successorID)
	n.hosts[4].Supervisor = nil
	n.runUntilCheckpoint(n.boundary + 3)
}

func TestCandidateNeedsTheRepliesOfAQuorum(t *testing.T) {
	n := newSupervisedNetwork(t, 5)
	var earlierReplies []delivery
	n.isLost = func(next delivery) bool {
		isLost := next.to == 5 && next.from >= 3 && getInnerKind(next.payload) == wire.KindProgress
		if isLost {
			earlierReplies = append(earlierReplies, next)
		}
		return isLost
	}
	successorID := n.requestReplacement(2, &testDisk{isStale: true})
	n.runHostsFor(10 * time.Second)
	n.startHost(successorID)
	n.runHostsFor(10 * time.Second)
	for _, reply := range earlierReplies[:4] { // They have the nonce of the first start.
		n.hosts[successorID].HandleMessage(n.now, reply.from, reply.payload)
	}
	n.runHostsFor(10 * time.Second)
	status := n.hosts[successorID].GetStatus()
	require.True(t, status.IsStale)
	require.Equal(t, StateSyncing, status.State)
	require.Contains(t, status.Detail, "3 of the 4")
	require.Zero(t, n.hosts[0].config.Ledger.GetGovernance().Candidates[0].ReadySince)
	n.isLost = nil
	n.runUntilScheduled()
}

// The successor can have voted after a boundary whose certificate the repliers are about to get.
func TestCandidateKeepsAStaleMarkNearItsBoundary(t *testing.T) {
	n := newSupervisedNetwork(t, 5)
	successorID := n.requestReplacement(2, &testDisk{})
	n.runUntilScheduled()
	n.runUntilCheckpoint(n.boundary - 2)
	n.hosts[3].Supervisor = nil
	n.isLost = func(next delivery) bool { return int(next.from) != successorID && int(next.to) != successorID }
	n.eraseHost(successorID)
	n.runHostsFor(10 * time.Second)
	require.Equal(t, n.boundary-2, n.hosts[successorID].GetStatus().Checkpoint)
	require.True(t, n.hosts[successorID].disk.isStale)
}

func TestCandidateKeepsAStaleMarkUntilTheLastEpochOfItsRegister(t *testing.T) {
	const lastEpoch = 12
	n := newSupervisedNetwork(t, 5)
	successorID := n.requestReplacement(2, &testDisk{isStale: true})
	n.hosts[successorID].disk = &testDisk{isStale: true}
	n.restartHostWithConfig(successorID, func(config *Config) { config.MissingVoteEpoch, config.FirstStampNumber = lastEpoch, lastEpoch })
	n.runUntil("the end of the mark", func() bool { return !n.hosts[successorID].disk.isStale })
	require.GreaterOrEqual(t, n.hosts[successorID].GetStatus().Checkpoint, uint64(lastEpoch))
}

// KB1403.
func TestSingleValidatorReplacesItsKey(t *testing.T) {
	n := newSupervisedNetwork(t, 1)
	successorID := n.requestReplacement(0, &testDisk{})
	n.runUntilScheduled()
	n.runUntilCheckpoint(n.boundary)
	require.NotContains(t, n.hosts[0].GetStatus().Detail, "no seat", "the manual lets the operator erase the only copy of the boundary")
	n.startHost(0)
	n.runUntil("the successor to vote", func() bool { return n.isVotingInNext(successorID) })
	n.runUntilCheckpoint(n.boundary + 2)
	require.Contains(t, n.hosts[0].GetStatus().Detail, "no seat in configuration 1")
}

func TestMembersCatchUpFromARetiredValidator(t *testing.T) {
	const retiredID = 2
	n := startSupervisedNetwork(t)
	n.runUntil("the retired validator to follow", func() bool { return n.hosts[retiredID].GetStatus().Checkpoint == n.boundary+3 })
	n.queue = nil
	for _, index := range []int{0, 1, 3, 4, 5} {
		n.eraseHost(index)
	}
	n.runUntilCheckpoint(n.boundary + 3)
}

func TestObserverServesTheCheckpointsBeforeAnUnreachableBoundary(t *testing.T) {
	n := startSupervisedNetwork(t)
	n.runUntilCheckpoint(n.boundary - 3)
	disk := n.hosts[1].disk.copyAfterPowerLoss()
	n.runUntilCheckpoint(n.boundary + 1)
	n.hosts[1].disk, n.queue = disk, nil
	n.startHost(1)
	for _, index := range []int{0, 2, 3, 4, 5} {
		n.eraseHost(index)
	}
	n.isLost = func(next delivery) bool {
		if _, content, _ := unwrapMessage(next.payload); next.from == 1 && wire.Kind(content[0]) == wire.KindProgress {
			progress, err := recovery.DecodeProgress(content)
			require.NoError(t, err)
			require.True(t, progress.Disk == recovery.DiskStale && !progress.IsVoting, "an observer's reply must not count in a stale test")
		}
		return false
	}
	n.runUntilCheckpoint(uint64(len(disk.bundles)))
}
