package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/membership"
)

// requireBoundaryWithSpareSeats stops all seats but a quorum and spareCount more. Both keys of the handover keep running.
func requireBoundaryWithSpareSeats(t *testing.T, spareCount int) {
	runWithHandoverNetworks(t, func(*supervisedNetwork) {}, func(t *testing.T, n *supervisedNetwork) {
		for index := n.genesis.Parameters.Quorum + spareCount; index < handoverSeatCount; index++ {
			n.hosts[index].Supervisor = nil
		}
		n.runUntilCheckpoint(n.boundary - membership.RetirementLeadEpochs)
		deadline := n.now.Add(resumptionTimeout)
		n.runUntil("the boundary or the deadline", func() bool { return n.hosts[0].GetStatus().Checkpoint >= n.boundary || n.now.After(deadline) })
		require.GreaterOrEqual(t, n.hosts[0].GetStatus().Checkpoint, n.boundary, "checkpoint 30 s after the old key has stopped")
	})
}

func TestQuorumOfOtherSeatsReachesTheBoundaryOfAHandover(t *testing.T) {
	requireBoundaryWithSpareSeats(t, 1)
}

func TestQuorumThatNeedsTheSeatOfAHandoverReachesItsBoundary(t *testing.T) {
	if !knownbug.ExpectFailure(t, "KB1060", "checkpoint 30 s after the old key has stopped") {
		requireBoundaryWithSpareSeats(t, 0)
	}
}
