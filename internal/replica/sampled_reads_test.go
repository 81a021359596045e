package replica

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/fastpath"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/reads"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
)

// sampleCut has a cut-off minority and liars that fill alpha of the reader's sample. The liars vote with the majority and hide that from the minority.
type sampleCut struct {
	*testNetwork
	reader   *Replica
	liars    []protocol.ValidatorIndex
	isCutOff map[protocol.ValidatorIndex]bool
}

func startSampleCut(t *testing.T, validatorCount int) *sampleCut {
	n := startTestNetwork(t, validatorCount, 2)
	n.runFor(2 * fastpath.RefreshInterval) // The batchers seal their empty batches.
	reader, parameters := n.replicas[8], n.genesis.Parameters
	members := slices.DeleteFunc(slices.Clone(reader.leases.GetSample(reader.getClosingEpoch().GetNumber()).Members), func(member protocol.ValidatorIndex) bool {
		return member == 0 || member == reader.config.Self || slices.Contains(reader.getOpenEpoch().GetBatchers(), member)
	})
	c := &sampleCut{n, reader, members[:parameters.FaultyCount], map[protocol.ValidatorIndex]bool{reader.config.Self: true}}
	for _, member := range members[len(c.liars):parameters.Alpha] {
		c.isCutOff[member] = true
	}
	n.isLost = func(next delivery) bool {
		if next.to == reader.config.Self && c.isCutOff[next.from] && wire.Kind(next.payload[0]) == wire.KindReadPollReply {
			for _, liar := range c.liars {
				reader.HandleMessage(n.now, liar, next.payload)
			}
		}
		return c.isCutOff[next.from] != c.isCutOff[next.to]
	}
	return c
}

func (c *sampleCut) sendFalseStatuses(senders []protocol.ValidatorIndex) {
	number := c.reader.header.Number
	for _, sender := range senders {
		c.reader.HandleMessage(c.now, sender, (&snow.Status{StatusHeader: snow.StatusHeader{
			Applied: number, HighestCertificate: number, IsConfirmed: true, IsRefresh: true, ClockMillis: c.replicas[sender].reads.GetClockMillis(c.now),
		}}).Encode())
	}
}

// KB7
func TestCutChosenFromASampleServesNoOldAccount(t *testing.T) {
	for _, validatorCount := range []int{130, sampledValidatorCount} {
		t.Run(fmt.Sprint(validatorCount), func(t *testing.T) {
			t.Parallel()
			c := startSampleCut(t, validatorCount)
			reader, spend := c.reader, c.createPayment(1, 100)
			batch := c.sealBatch(c.replicas[0], reader.getClosingEpoch().GetNumber(), 0, *spend)
			for index := range c.replicas {
				if !c.isCutOff[protocol.ValidatorIndex(index)] {
					c.deliverBatch(index, batch)
				}
			}
			c.waitUntil("a final payment", func() bool { c.sendFalseStatuses(c.liars); return hasSpent(c.replicas[0], spend.Payer) })
			misledCount := 0
			for finalAt := c.now; c.now.Sub(finalAt) < 3*reads.MaxReadAge; c.runTick() {
				c.sendFalseStatuses(c.liars)
				isCurrent := reader.IsAccountCurrent(c.now, spend.Payer)
				if c.now.Sub(finalAt) > reads.MaxReadAge && reader.isReady() {
					require.False(t, isCurrent, "the reader serves the account without the payment")
					if reader.reads.GetEvidence().CoveredUntil.After(finalAt) {
						misledCount++
					}
				}
			}
			require.Positive(t, misledCount, "ticks in which the statuses have hidden the payment")
		})
	}
}

// The statuses stand for those of members whose own samples are misled too.
func TestCutChosenFromASampleServesNoOldCheckpoint(t *testing.T) {
	t.Parallel()
	c := startSampleCut(t, sampledValidatorCount)
	senders := slices.Clone(c.liars)
	for member := range c.isCutOff {
		senders = append(senders, member)
	}
	for cutAt := c.now; c.now.Sub(cutAt) < 2*freshnessTimeout; c.runTick() {
		c.sendFalseStatuses(senders)
		require.True(t, c.reader.isReady())
		require.False(t, c.reader.IsCheckpointCurrent(c.now) && c.now.Sub(cutAt) >= freshnessTimeout, "the reader serves its checkpoint %v after the cut", c.now.Sub(cutAt))
	}
}

// The statuses hide a decided batch until it arrives, so only the poll shows that its entry can be old.
func TestLateBatchHoldsItsAccountsInSpiteOfTheStatuses(t *testing.T) {
	t.Parallel()
	c := startSampleCut(t, sampledValidatorCount)
	reader, spend := c.reader, c.createPayment(1, 100)
	members := reader.leases.GetSample(reader.getClosingEpoch().GetNumber()).Members
	c.isLost = func(next delivery) bool {
		kind := wire.Kind(next.payload[0])
		return kind.IsCheckpoint() || next.to == reader.config.Self && kind != wire.KindReadPollReply
	}
	batch := c.sealBatch(c.replicas[0], reader.getOpenEpoch().GetNumber(), 0, *spend)
	for index, machine := range c.replicas {
		if machine != reader {
			c.deliverBatch(index, batch)
		}
	}
	c.waitUntil("a final payment", func() bool { return hasSpent(c.replicas[0], spend.Payer) })
	for end := c.now.Add(reads.MaxReadAge); c.now.Before(end); c.runTick() {
		c.sendFalseStatuses(members)
	}
	c.deliverBatch(int(reader.config.Self), batch)
	require.True(t, c.readAccount(reader, getTestAccounts().GetKey(2)))
	require.False(t, c.readAccount(reader, spend.Payer))
}
