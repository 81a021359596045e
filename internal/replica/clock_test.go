package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/fastpath"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/reads"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
)

// Validator 4 loses every status about a payment, and then gets only statuses about another lane.
func TestReaderWithALongerTickServesNoOldAccount(t *testing.T) {
	for _, test := range []struct {
		validatorCount int
		hasFixedRounds bool
	}{{5, false}, {10, false}, {5, true}, {10, true}} {
		n := startTestNetwork(t, test.validatorCount, 3)
		if test.hasFixedRounds {
			n.fixRounds()
		}
		n.runFor(fastpath.RefreshInterval)
		n.waitUntil("a refresh", func() bool { return n.now.Equal(n.now.Truncate(fastpath.RefreshInterval)) })
		reader, spend, start := n.replicas[4], n.createPayment(1, 100), n.now
		reader.SetTiming(testTiming.WithIntervals(time.Second, 0))
		isCut := true
		n.isLost = func(next delivery) bool {
			status, err := snow.DecodeStatus(next.payload)
			return wire.Kind(next.payload[0]).IsCheckpoint() || next.to == 4 && (isCut || err != nil || status.IsRefresh)
		}
		deliverToOthers := func(laneIndex int, wallet uint64) {
			batch := n.sealBatch(n.replicas[0], reader.getOpenEpoch().GetNumber(), laneIndex, *n.createPayment(wallet, 100))
			for index := range n.replicas {
				if index != 4 {
					n.deliverBatch(index, batch)
				}
			}
		}
		deliverToOthers(0, 1)
		n.waitUntil("a final payment", func() bool { return hasSpent(n.replicas[0], spend.Payer) })
		finalAt := n.now
		n.runFor((snow.RepeatTicks + 2) * testTiming.Tick)
		isCut = false
		deliverToOthers(1, 2)
		n.runTick()
		require.True(t, reader.IsAccountCurrent(start, spend.Payer))
		require.False(t, hasSpent(reader, spend.Payer))
		require.False(t, reader.IsAccountCurrent(finalAt.Add(reads.MaxReadAge), spend.Payer))
	}
}

// requireNoLateDate delivers a refresh of member to reader after a delay of 5 s.
func (n *testNetwork) requireNoLateDate(reader, member *Replica) {
	n.t.Helper()
	number := reader.header.Number
	status := snow.Status{StatusHeader: snow.StatusHeader{Applied: number, HighestCertificate: number, IsRefresh: true, ClockMillis: member.reads.GetClockMillis(member.now)}}
	reader.HandleMessage(n.now.Add(5*time.Second), member.config.Self, status.Encode())
	require.LessOrEqual(n.t, reader.reads.GetEvidence().KnownUntil[member.config.Self], n.now)
}

func TestLeaseAckOfAnEarlierStartDatesNoStatus(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	var ack []byte
	n.isLost = func(next delivery) bool {
		isAck := next.from == 0 && next.to == 4 && wire.Kind(next.payload[0]) == wire.KindLeaseAck
		if isAck && ack == nil {
			ack = next.payload
		}
		return isAck
	}
	n.startValidator(4)
	n.runFor(3 * time.Second)
	reader := n.startValidator(4)
	n.runFor(time.Second)
	require.NotNil(t, ack)
	reader.HandleMessage(n.now, 0, ack)
	n.requireNoLateDate(reader, n.replicas[0])
}

func TestClockStepOfARestartedMemberDatesNoStatusTooLate(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	const step = 3 * time.Second
	n.now = n.now.Add(step)
	restarted := n.restoreReplica(0, n.disks[0].copyAfterPowerLoss())
	n.now = n.now.Add(-step)
	n.requireNoLateDate(n.replicas[4], restarted)
}

// The replica's time does not advance during a suspend, so a message from before it looks new.
func TestSuspendEndsReadsUntilNewStatusesArrive(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	reader, address := n.replicas[4], getTestAccounts().GetKey(1)
	var buffered []delivery
	n.isLost = func(next delivery) bool {
		if next.to == 4 {
			buffered = append(buffered, next)
		}
		return false
	}
	for member := range protocol.ValidatorIndex(5) {
		reader.leases.Renew(n.now, member)
	}
	n.runFor(fastpath.RefreshInterval)
	require.True(t, reader.GetStatus().IsReady && reader.IsAccountCurrent(n.now, address))

	reader.HandleSuspend()
	for _, next := range buffered {
		reader.HandleMessage(n.now, next.from, next.payload)
	}
	reader.Tick(n.now)
	require.False(t, reader.GetStatus().IsReady)
	require.False(t, reader.IsAccountCurrent(n.now, address))

	n.replicas[3].HandleSuspend() // Validator 0 then needs the new clock of a suspended member.
	n.runFor(2 * time.Second)
	for index, machine := range n.replicas {
		require.True(t, machine.GetStatus().IsReady && machine.IsAccountCurrent(n.now, address), "validator %d", index)
	}
}

func TestOutageIsNoClockOffset(t *testing.T) {
	for _, pausedCount := range []int{2, 3} {
		n := startTestNetwork(t, 5, 3)
		paused := slices.Clone(n.replicas[:pausedCount])
		clear(n.replicas[:pausedCount])
		n.runFor(25 * time.Second)
		copy(n.replicas, paused)
		n.waitUntil("checkpoint 8", func() bool {
			for index, machine := range n.replicas {
				require.Less(t, machine.GetStatus().ClockOffset.Abs(), 5*time.Second, "validator %d", index)
			}
			return n.replicas[0].header.Number >= 8
		})
	}
}
