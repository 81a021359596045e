package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
)

// The cut-off minority and the liars are all in the reader's sample. The liars vote with the majority and hide that from the reader.
func TestCutChosenFromASampleServesNoOldAccount(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB7", "the reader serves the account without the payment") {
		return
	}
	n := startTestNetwork(t, sampledValidatorCount, 2)
	n.runFor(2 * refreshInterval) // The batchers seal their empty batches.
	reader, parameters := n.replicas[4], n.genesis.Parameters
	members := slices.DeleteFunc(slices.Clone(reader.leases.GetSample(reader.epochs[0].number).Members), func(member protocol.ValidatorIndex) bool {
		return member == 0 || member == 4 || slices.Contains(reader.epochs[1].batchers, member) ||
			!slices.Contains(reader.leases.GetSample(reader.epochs[1].number).Members, member)
	})
	liars, isCutOff := members[:parameters.FaultyCount], map[protocol.ValidatorIndex]bool{4: true}
	for _, member := range members[len(liars):][:parameters.Alpha-len(liars)] {
		isCutOff[member] = true
	}
	n.isLost = func(next delivery) bool { return isCutOff[next.from] != isCutOff[next.to] }
	sendFalseStatuses := func() {
		for _, liar := range liars {
			reader.HandleMessage(n.now, liar, (&snow.Status{StatusHeader: snow.StatusHeader{
				Applied: reader.header.Number, HighestCertificate: reader.header.Number, IsConfirmed: true, IsRefresh: true, ClockMillis: n.replicas[liar].getClockMillis(n.now),
			}}).Encode())
		}
	}
	spend := n.createPayment(1, 100)
	batch := n.sealBatch(n.replicas[0], reader.epochs[0].number, 0, *spend)
	for index := range n.replicas {
		if !isCutOff[protocol.ValidatorIndex(index)] {
			n.deliverBatch(index, batch)
		}
	}
	n.waitUntil("a final payment", func() bool { sendFalseStatuses(); return hasSpent(n.replicas[0], spend.Payer) })
	finalAt := n.now
	n.waitUntil("the end of MaxReadAge", func() bool { sendFalseStatuses(); return n.now.Sub(finalAt) > MaxReadAge+100*time.Millisecond })
	if reader.isReady() && reader.IsAccountCurrent(n.now, spend.Payer) {
		require.True(t, hasSpent(reader, spend.Payer), "the reader serves the account without the payment")
	}
}
