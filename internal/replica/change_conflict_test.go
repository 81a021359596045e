package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/recovery"
)

// returnWithLostChange restores six validators to a checkpoint from before a change, and runs them past its boundary.
// The validators returningIDs then start on their disks of the lost chain.
func returnWithLostChange(t *testing.T, returningIDs ...int) *supervisedNetwork {
	n := newSupervisedNetwork(t, 6)
	n.permitsConflicts = true
	n.runUntilCheckpoint(2)
	backup := n.hosts[0].disk.copyAfterPowerLoss()
	n.scheduleRemoval()
	n.runUntilCheckpoint(n.boundary + 2)
	lostHosts := append([]supervisedHost{}, n.hosts...)
	n.queue = nil
	for index := range n.hosts {
		n.hosts[index] = supervisedHost{disk: &testDisk{bundles: backup.bundles, certificate: backup.certificate}, history: membership.NewHistory(n.genesis)}
		n.startHost(index, func(config *Config) { config.IsVouched, config.HasLostVotes = true, true })
	}
	n.runUntilCheckpoint(n.boundary + 4)
	for _, index := range returningIDs {
		n.hosts[index] = lostHosts[index]
		n.startHost(index)
	}
	n.runHostsFor(2 * recovery.StalledNetworkTimeout)
	return n
}

// KB2243
func TestOneValidatorWithALostChangeStopsNoOther(t *testing.T) {
	n := returnWithLostChange(t, 1)
	n.runUntilCheckpoint(n.hosts[0].GetStatus().Checkpoint + 2)
	require.Zero(t, n.hosts[0].history.GetLatest().Number)
}

// KB2243. The change file would stop the validator again after the procedure for conflicting checkpoints.
func TestChangeThatOverAFifthShowIsAConflictAndIsNotStored(t *testing.T) {
	n := returnWithLostChange(t, 1, 3)
	status := n.hosts[0].GetStatus()
	require.NotNil(t, status.Conflict)
	require.Equal(t, []any{n.boundary, uint64(1), false}, []any{status.Conflict.Checkpoint, status.Conflict.Configuration, status.IsReady})
	require.Zero(t, n.hosts[0].history.GetLatest().Number)
}

// KB2243. Each holder of the change is repaired before the next one returns.
func TestLostChangeOfOneValidatorAtATimeStopsNoOther(t *testing.T) {
	n := returnWithLostChange(t, 1)
	change := n.hosts[1].history.GetChange(1)
	n.eraseHost(1)
	n.runHostsFor(2 * recovery.StalledNetworkTimeout)
	n.hosts[0].recordContradiction(3, change)
	require.Nil(t, n.hosts[0].GetStatus().Conflict)
}

// The erased validator cannot tell the lost change from one that it has missed, and becomes its second holder.
func TestErasedValidatorBesideALostChangeStopsNoOther(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB2243", "conflict of a validator that has only run") {
		return
	}
	n := returnWithLostChange(t, 1)
	n.eraseHost(3)
	n.hosts[3].verifyChange(1, n.hosts[1].history.GetChange(1).Encode())
	n.drainHost(3)
	n.runHostsFor(2 * recovery.StalledNetworkTimeout)
	require.Nil(t, n.hosts[0].GetStatus().Conflict, "conflict of a validator that has only run")
}

// KB2243. A join URL has supplied the change to two validators.
func TestStoredChangeOfAnotherHistoryIsAConflictAndIsNotPassedOn(t *testing.T) {
	n := returnWithLostChange(t, 1)
	change := n.hosts[1].history.GetChange(1)
	for _, index := range []int{3, 4} {
		require.NoError(t, n.hosts[index].history.AppendChange(change, func(*membership.Change) error { return nil }))
	}
	n.startHost(4)
	n.runHostsFor(recovery.StalledNetworkTimeout)
	for _, index := range []int{3, 4} {
		require.ErrorContains(t, n.hosts[index].GetStatus().Conflict, "membership/1.change")
	}
	require.Nil(t, n.hosts[0].GetStatus().Conflict)
}

func TestValidatorWithALostChangeReportsTheFork(t *testing.T) {
	if !knownbug.ExpectFailure(t, "KB2243", "conflict of the returning validator") {
		require.NotNil(t, returnWithLostChange(t, 1).hosts[1].GetStatus().Conflict, "conflict of the returning validator")
	}
}

// KB2243
func TestObserverStatusOmitsAStaleMarkThatHasBeenCleared(t *testing.T) {
	n := newSupervisedNetwork(t, 6)
	n.runUntilCheckpoint(2)
	n.eraseHost(1)
	n.runUntil("the erased validator to vote", func() bool { return n.hosts[1].GetStatus().IsReady })
	n.isolateHost(1)
	n.scheduleRemoval()
	n.runUntilCheckpoint(n.boundary)
	require.NoError(t, n.hosts[1].history.AppendChange(n.hosts[0].history.GetChange(1), func(*membership.Change) error { return nil }))
	n.runUntil("an observer", func() bool { return n.hosts[1].GetStatus().IsObserver })
	require.False(t, n.hosts[1].GetStatus().IsStale)
}
