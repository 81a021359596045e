package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/networktime"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// All ten validators run, and six have right clocks. The lease acks of two of those do not reach the other four, which sign most reports of each proposal.
func TestMinorityOfClocksWithoutSomeLeaseAcksMovesNoTimeFloor(t *testing.T) {
	n := startSettledNetwork(t, 10)
	n.isLost = func(message delivery) bool {
		return message.from >= 8 && message.to < 4 && isKind(wire.KindLeaseAck)(message) ||
			message.from >= 7 && message.from != message.to && isKind(checkpoint.KindReport)(message)
	}
	n.restartWithOffsets(0, 10, 4, time.Hour)
	n.runCheckpointCount(0, 3)
	n.completeConfirmationPeriod()
	require.False(t, n.replicas[0].header.HasExpired(n.createPayment(1, 10)), "a new payment is past its deadline")
}

// All clocks are right. After an outage, the validators restart one at a time every 23 hours.
func TestTimeFloorRecoversFromAnOutageDespiteRestarts(t *testing.T) {
	n := startSettledNetwork(t, 5)
	n.restartWithOffsets(time.Hour, 5, 0, 0)
	for range 3 {
		n.requireCheckpointLead(0)
		n.skipObservedTime(networktime.ConfirmationPeriod - time.Hour)
		for index := range n.replicas {
			n.startValidator(index)
			n.runFor(10 * time.Second)
		}
	}
	require.Less(t, -n.getFloorLead(), time.Minute, "lag of the time floor")
}

// KB425: faulty seats can cause one change of the validators a day.
func TestSteadyClockOutlastsAChangeOfTheValidators(t *testing.T) {
	n := startSupervisedNetwork(t)
	previous := n.hosts[0].GetReplica()
	n.runUntil("a vote after the boundary", func() bool { return n.isVotingInNext(0) })
	require.NotSame(t, previous, n.hosts[0].GetReplica())
	require.Same(t, previous.steadyClock, n.hosts[0].GetReplica().steadyClock)
}

// A hypervisor stops the monotonic clocks of all validators for an hour, and sets their wall clocks before they continue.
func TestFaultyBatcherChargesNoExpiredPaymentAfterAPauseOfAllGuests(t *testing.T) {
	n := startNetworkWithMonotonicClock(t, 5)
	n.runFor(500 * time.Millisecond)
	expired := n.createPayment(1, 10)
	n.now = stepWallClock(t, n.now, time.Hour)
	n.runsEveryTick = true // packInLiveEpochs bypasses HandleMessage, so only a tick gives an idle replica the time.
	n.runTick()
	require.Positive(t, n.packInLiveEpochs(expired))
	n.runCheckpointCount(0, 3)
	require.False(t, n.replicas[0].tracker.IsSpent(expired), "the expired payment is final")
}

func TestForwardStepHoldsUntilLaterClocksContradictIt(t *testing.T) {
	before, peers := time.Now(), []protocol.ValidatorIndex{1, 2, 3, 4}
	clock, stepped := networktime.NewClock(before, &params.Parameters{SampleSize: 5, Alpha: 4}), stepWallClock(t, before.Add(time.Second), time.Hour)
	compareClocks := func(now time.Time) {
		for _, peer := range peers {
			clock.RecordPeerClock(now, peer, now, before.Add(now.Sub(before)).UnixMilli())
		}
		clock.CompareWithPeers(now, peers)
	}
	compareClocks(before)
	require.EqualValues(t, stepped.UnixMilli(), clock.ReadLatestMillis(stepped))
	clock.CompareWithPeers(stepped, peers)
	require.EqualValues(t, stepped.UnixMilli(), clock.ReadLatestMillis(stepped))
	compareClocks(stepped)
	require.EqualValues(t, before.Add(time.Second).UnixMilli(), clock.ReadLatestMillis(stepped))
}
