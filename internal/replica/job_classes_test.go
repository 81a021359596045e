package replica

import (
	"slices"
	"testing"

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
