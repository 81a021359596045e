package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
)

func TestAgreementAndPackingWaitForNeitherExecutionNorVerification(t *testing.T) {
	n := startSettledNetwork(t, 5)
	n.blockedJobClasses = []protocol.JobClass{protocol.JobCheckpoint, protocol.JobVoting}
	spend := n.createPayment(1, 100)
	n.submitPayment(0, spend)
	n.waitUntil("an entry at its batcher", func() bool {
		return slices.ContainsFunc(n.replicas, func(machine *Replica) bool { return len(machine.voter.ListEntries(nil, spend)) > 0 })
	})
	machine := n.replicas[0]
	n.waitUntil("the next certificate", func() bool { return machine.downloader.GetHighestNumber() > machine.header.Number })
}

// preparingLedger counts the executions of checkpoints.
type preparingLedger struct {
	ledger.Ledger
	prepareCount int
}

func (l *preparingLedger) Prepare(input ledger.Input) *ledger.Transition {
	l.prepareCount++
	return l.Ledger.Prepare(input)
}

func TestExecutionHasALowPriorityUnlessTheRoundsAreStalled(t *testing.T) {
	for _, isStalled := range []bool{false, true} {
		n := startSettledNetwork(t, 5)
		machine := n.replicas[0]
		counted := &preparingLedger{Ledger: machine.config.Ledger}
		machine.config.Ledger, n.blockedJobClasses = counted, []protocol.JobClass{protocol.JobCheckpoint}
		if isStalled {
			n.isLost = func(delivery) bool { return true }
			n.deliverBatch(0, n.sealBatch(machine, machine.getOpenEpoch().GetNumber(), 0, *n.createPayment(1, 100)))
			n.waitUntil("stalled rounds", func() bool { return machine.fastPath.GetHealth().IsStalled })
			n.isLost = isStatusMessage
		}
		n.waitUntil("the next checkpoint", func() bool { return machine.isApplying })
		require.Equal(t, isStalled, counted.prepareCount == 1)
	}
}
