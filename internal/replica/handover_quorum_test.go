package replica

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/wire"
)

const handoverHaltFailure = "checkpoint 30 s after the old key has stopped answering"

// keepQuorumUntilRetirement stops all seats but a quorum and spareCount more, and runs until the old key stops answering. Both keys keep running.
func (n *supervisedNetwork) keepQuorumUntilRetirement(spareCount int) {
	for index := n.genesis.Parameters.Quorum + spareCount; index < handoverSeatCount; index++ {
		n.hosts[index].Supervisor = nil
	}
	n.runUntilCheckpoint(n.boundary - membership.RetirementLeadEpochs)
}

func (n *supervisedNetwork) requireCheckpointInTime(number uint64) {
	deadline := n.now.Add(resumptionTimeout)
	n.runUntil("the checkpoint or the deadline", func() bool { return n.hosts[0].GetStatus().Checkpoint >= number || n.now.After(deadline) })
	require.GreaterOrEqual(n.t, n.hosts[0].GetStatus().Checkpoint, number, handoverHaltFailure)
}

func TestQuorumOfOtherSeatsReachesTheBoundaryOfAHandover(t *testing.T) {
	runWithHandoverNetworks(t, func(*supervisedNetwork) {}, func(_ *testing.T, n *supervisedNetwork) {
		n.keepQuorumUntilRetirement(1)
		n.requireCheckpointInTime(n.boundary)
	})
}

// KB1060
func TestQuorumThatNeedsTheSeatOfAHandoverReachesItsBoundary(t *testing.T) {
	t.Parallel()
	runWithGaplessHandovers(t, func(*supervisedNetwork) {}, func(t *testing.T, n *supervisedNetwork) {
		n.keepQuorumUntilRetirement(0)
		startTime := n.now
		n.runUntilVoting(0)
		require.Less(t, n.now.Sub(startTime), resumptionTimeout, "time until the gateways are ready after the boundary")
		n.runUntilCheckpoint(n.boundary + 2*recovery.BindingEpochCount)
	})
}

// requireBoundaryAfterRestart restarts a validator at the checkpoint that precedes the boundary by lead.
// One further validator only answers the stale test, which still needs the reply of the old key.
func (n *supervisedNetwork) requireBoundaryAfterRestart(lead uint64) {
	n.keepQuorumUntilRetirement(1)
	n.runUntilCheckpoint(n.boundary - lead)
	n.isLost = func(next delivery) bool {
		return int(next.from) == n.genesis.Parameters.Quorum && getInnerKind(next.payload) != wire.KindProgress
	}
	n.startHost(1)
	n.requireCheckpointInTime(n.boundary)
}

// KB1060
func TestRestartInAQuorumThatNeedsTheSeatOfAHandover(t *testing.T) {
	t.Parallel()
	for _, lead := range []uint64{membership.RetirementLeadEpochs, 2} {
		t.Run(fmt.Sprintf("lead=%d", lead), func(t *testing.T) {
			startHandoverNetwork(t, wire.Version10, false, func(*supervisedNetwork) {}).requireBoundaryAfterRestart(lead)
		})
	}
}

func TestRestartInTheLastEpochOfAQuorumThatNeedsTheSeatOfAHandover(t *testing.T) {
	if !knownbug.ExpectFailure(t, "KB1060", handoverHaltFailure) {
		startHandoverNetwork(t, wire.Version10, false, func(*supervisedNetwork) {}).requireBoundaryAfterRestart(1)
	}
}

func TestGaplessHandoverHasNoEpochWithBothKeys(t *testing.T) {
	t.Parallel()
	runWithGaplessHandovers(t, func(*supervisedNetwork) {}, func(t *testing.T, n *supervisedNetwork) {
		running, lastOldNumber, firstNewNumber := n.hosts[0].GetReplica(), uint64(0), uint64(math.MaxUint64)
		n.isLost = func(next delivery) bool {
			switch number := n.hosts[next.from].config.Ledger.GetHeader().Number; {
			case next.from == oldKeyID && isBinding(next.payload):
				lastOldNumber = number
			case next.from == newKeyID && isBinding(next.payload):
				firstNewNumber = min(firstNewNumber, number)
			}
			require.True(t, running.isReady(), "another validator is ready throughout")
			if header := running.header; header.Number+membership.RetirementLeadEpochs >= n.boundary && header.Number <= n.boundary {
				require.NotContains(t, slices.Concat(header.Schedule.Batchers[0], header.Schedule.Batchers[1], header.Schedule.Leaders), protocol.ValidatorIndex(oldKeyID))
			}
			return false
		}
		for number := n.boundary - membership.RetirementLeadEpochs - 1; number < n.boundary; number++ {
			n.runUntil("a checkpoint of the old key", func() bool { return n.hosts[oldKeyID].GetStatus().Checkpoint == number })
			old, isAnswering := n.hosts[oldKeyID].GetReplica(), number+membership.RetirementLeadEpochs < n.boundary
			require.Equal(t, isAnswering, n.hosts[oldKeyID].GetStatus().IsReady)
			messageCount, nonce := len(old.output.Messages), old.peers[laggingID].nonce
			old.HandleMessage(n.now, laggingID, wire.NewMessage(wire.KindReadPoll, nonce))
			require.Equal(t, isAnswering, len(old.output.Messages) > messageCount, "answer to a read poll at checkpoint %d", number)
			messageCount = len(old.output.Messages)
			old.HandleMessage(n.now, laggingID, wire.NewMessage(wire.KindProgressRequest, nonce))
			progress, err := recovery.DecodeProgress(old.output.Messages[messageCount].Payload)
			require.NoError(t, err)
			require.Equal(t, isAnswering, progress.IsVoting, "confirmation at checkpoint %d", number)
			require.Less(t, progress.AppliedNumber+membership.MaxReplierLag, n.boundary-1, "the reply at checkpoint %d counts beside certificate B-1", number)
			require.Equal(t, old.downloader.GetHighestNumber(), progress.HighestNumber)
		}
		require.True(t, running.getOpenEpoch().AcceptsHeight(0, 0))
		require.False(t, n.hosts[oldKeyID].GetReplica().getOpenEpoch().AcceptsHeight(0, 0), "the old key takes a batch after its boundary")
		n.runUntil("a vote of the old key in the epoch of its boundary", func() bool { return lastOldNumber == n.boundary-1 })
		n.startHost(oldKeyID)
		require.False(t, n.hosts[oldKeyID].GetReplica().getOpenEpoch().AcceptsHeight(0, 0), "the same after a restart")

		n.runUntilVoting(newKeyID)
		n.runUntilCheckpoint(n.hosts[0].GetStatus().Checkpoint + 1)
		require.Nil(t, n.hosts[oldKeyID].GetReplica())
		require.Same(t, running, n.hosts[0].GetReplica())
		require.Equal(t, n.boundary-1, lastOldNumber)
		require.GreaterOrEqual(t, firstNewNumber, n.boundary+2, "the new key has left the normal path in a running network")
		require.Zero(t, n.hosts[newKeyID].disk.staleMarkNumber)
		require.False(t, n.hosts[newKeyID].config.isConfirmedCandidate, "the confirmation covers a later Replica")
	})
}

// KB1060: the replies to the new start show that the seat has not begun.
func TestNewKeyThatRestartsEarlyCompletesAQuorum(t *testing.T) {
	t.Parallel()
	runWithGaplessHandovers(t, func(*supervisedNetwork) {}, func(t *testing.T, n *supervisedNetwork) {
		n.keepQuorumUntilRetirement(0)
		n.startHost(newKeyID)
		n.runUntilCheckpoint(n.boundary)
		n.requireCheckpointInTime(n.boundary + 1)
		require.Zero(t, n.hosts[newKeyID].disk.staleMarkNumber)
	})
}

// No reply is early enough, so the disk can be an image from before the boundary, of a key that has voted since.
func TestNewKeyThatRestartsAfterItsDeclarationIsStale(t *testing.T) {
	t.Parallel()
	runWithGaplessHandovers(t, func(*supervisedNetwork) {}, func(t *testing.T, n *supervisedNetwork) {
		n.runUntilCheckpoint(n.boundary - recovery.BindingEpochCount + 1)
		n.startHost(newKeyID)
		n.runUntil("the Replica of the new key", func() bool { return n.hosts[newKeyID].GetReplica() != nil })
		require.True(t, n.hosts[newKeyID].disk.isStale)
		n.runUntilVoting(newKeyID)
	})
}
