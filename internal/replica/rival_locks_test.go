package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// startWithRivalLocks starts a bare quorum, as after the normal path, that cannot exclude the returned payment.
// Its first rivalLockCount members have locked a rival in the open epoch.
func (n *testNetwork) startWithRivalLocks(rivalLockCount int) *lane.Payment {
	p := n.genesis.Parameters
	spend, rival := n.createRivals()
	n.logConfidence(listRange(0, rivalLockCount), n.sealBatch(n.replicas[0], 5, 1, *rival), p.LockConfidence)
	n.logConfidence(listRange(p.ExcludeReports-1, p.Quorum), n.sealBatch(n.replicas[0], 4, 0, *spend), p.LockConfidence)
	n.restartValidators(listRange(0, p.Quorum))
	for _, machine := range n.replicas[:p.Quorum] {
		n.waitUntil("all to vote", func() bool { return machine.isVoting() })
		assumeAllLiveVotes(machine)
	}
	return spend
}

// KB17: the open epoch has no reports yet, so only the prepare votes can exclude the rival.
func TestBareQuorumSettlesEntryDespiteLockOnRivalInOpenEpoch(t *testing.T) {
	runWithSizes(t, "excludable rival", []int{130, sampledValidatorCount}, func(t *testing.T, n *testNetwork) {
		p := n.genesis.Parameters
		startTime := n.now
		spend := n.startWithRivalLocks(p.Quorum - p.ExcludeReports)
		n.requireSpender(listRange(0, p.Quorum), 5, spend)
		require.Less(t, n.now.Sub(startTime), 30*time.Second)
	})
}

func TestTooFewPrepareVotesExcludeNoRival(t *testing.T) {
	runWithSizes(t, "one vote too few", []int{130}, func(t *testing.T, n *testNetwork) {
		p := n.genesis.Parameters
		n.startWithRivalLocks(p.Quorum - p.ExcludeReports + 1)
		machine := n.replicas[0]
		state := &machine.reviewer.rivalLocks
		n.waitUntil("the votes of all others", func() bool { return len(state.signers) >= p.ExcludeReports-1 })
		otherHash := protocol.Hash{1}
		machine.HandleMessage(n.now, 1, append(append(wire.NewMessage(checkpoint.KindSignedVotes, 4, machine.recovery.GetNonce(), 0), otherHash[:]...), otherHash[:]...))
		n.runFor(500 * time.Millisecond)
		require.EqualValues(t, 3, machine.header.Number)
		require.Zero(t, machine.coordinator.GetSignedVotes().PreparedHash)
	})
}

func TestPrepareVotesExcludeTheRivalsOfOneProposal(t *testing.T) {
	n := newTestNetwork(t, 130)
	reviewer := n.startValidator(0).reviewer
	reviewer.recordRivalLock(protocol.Hash{1})
	for signer := range protocol.ValidatorIndex(n.genesis.Parameters.ExcludeReports) {
		reviewer.recordPrepareVote(signer+1, protocol.Hash{1})
	}
	require.True(t, reviewer.areRivalsExcluded())
	reviewer.recordRivalLock(protocol.Hash{2})
	require.False(t, reviewer.areRivalsExcluded())
}
