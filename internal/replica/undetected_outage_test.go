package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// requireCheckpointAfterUndetectedOutage runs a bare quorum with a faulty member for 10 minutes, and then starts one more validator.
// Absent validators lead the view of that return and the next one.
func (n *testNetwork) requireCheckpointAfterUndetectedOutage(isLost func(message delivery, faulty protocol.ValidatorIndex) bool) {
	const firstView = 3
	order, absentCount := checkpoint.NewLeaderOrder(n.getMembers(), n.replicas[0].header), uint32(len(n.replicas)-n.genesis.Parameters.Quorum)
	faulty, survivor := order.GetLeader(firstView), n.replicas[order.GetLeader(firstView+absentCount+1)]
	n.isLost = func(message delivery) bool { return isLost(message, faulty) }
	for offset := range absentCount {
		n.replicas[order.GetLeader(firstView+1+offset)] = nil
	}
	n.runFor(10 * time.Minute)
	for order.GetLeader(survivor.coordinator.GetView()-1) != faulty {
		n.runTick()
	}
	require.EqualValues(n.t, 3, survivor.header.Number)
	returned := n.startValidator(int(order.GetLeader(firstView + absentCount)))
	n.runFor(20 * time.Second)
	require.Greater(n.t, survivor.header.Number, uint64(3), "checkpoint 20 s after the return: %s", returned.GetStatus().Detail)
}

// KB210: the faulty member sends statuses, and receives nothing.
func TestViewTimeoutIsResetAfterOutageWithOneWayCut(t *testing.T) {
	runWithSizes(t, "bare quorum", []int{10, 12}, func(_ *testing.T, n *testNetwork) {
		n.requireCheckpointAfterUndetectedOutage(func(message delivery, faulty protocol.ValidatorIndex) bool { return message.to == faulty })
	})
}

func TestViewTimeoutIsResetAfterOutageWithLiar(t *testing.T) {
	startSettledNetwork(t, 10).requireCheckpointAfterUndetectedOutage(func(message delivery, faulty protocol.ValidatorIndex) bool {
		return message.from == faulty && (wire.Kind(message.payload[0]).IsCheckpoint() || wire.Kind(message.payload[0]) == wire.KindShard)
	})
}

// KB210. The statuses of every leader arrive, so they say as little as about a leader outside the sample.
func TestLongViewEndsEarlyOnlyIfItsLeaderSendsNoEcho(t *testing.T) {
	t.Parallel()
	n, areEchoesLost := startSettledNetwork(t, 5), false
	n.isLost = func(message delivery) bool {
		kind := wire.Kind(message.payload[0])
		return kind == checkpoint.KindReport || kind == wire.KindEcho && areEchoesLost
	}
	measureView := func() time.Duration {
		startTime := n.now
		for view := n.replicas[0].coordinator.GetView(); n.replicas[0].coordinator.GetView() == view; {
			n.runTick()
		}
		return n.now.Sub(startTime)
	}
	n.runFor(10 * time.Minute)
	measureView()
	require.Greater(t, measureView(), 20*time.Second)
	areEchoesLost = true
	measureView()
	require.Less(t, measureView(), 4*time.Second)
}

const lateAfterReturnFailure = "time from the return of an honest quorum to a checkpoint"

// measureReturnUnderFaultyLeader returns the time from the return of an honest quorum to a checkpoint. A liar signs no vote for another leader,
// and sends a proposal but no lock in its own views, the last of which begins with the return. isCut selects the messages that the absent
// validator loses until then. If it is nil, that validator is down.
func measureReturnUnderFaultyLeader(t *testing.T, hasReturnedBefore bool, isCut func(message delivery, absent protocol.ValidatorIndex) bool) time.Duration {
	const liar, absent = 3, 4
	n := startSettledNetwork(t, 5)
	survivor, order := n.replicas[0], checkpoint.NewLeaderOrder(n.getMembers(), n.replicas[0].header)
	isWithheld := func(message delivery) bool {
		if message.to == liar {
			return isVoteMessage(message, agreement.PhasePrepare)
		}
		return message.from == liar && wire.Kind(message.payload[0]).IsCheckpoint()
	}
	if n.isLost = func(message delivery) bool { return isWithheld(message) || isCut != nil && isCut(message, absent) }; isCut == nil {
		n.replicas[absent] = nil
	}
	outage := 30 * time.Minute
	if hasReturnedBefore {
		outage = 24 * time.Minute // The timeout is then below the 40 s that a second notice shortens.
		n.runFor(10 * time.Minute)
		for _, machine := range n.replicas[:absent] {
			machine.HandleMessage(n.now, absent, wire.NewMessage(wire.KindReturnNotice))
		}
	}
	n.runFor(outage)
	for _, isLiarLeading := range []bool{false, true} {
		for (order.GetLeader(survivor.coordinator.GetView()) == liar) != isLiarLeading {
			n.runTick()
		}
	}
	if n.isLost = isWithheld; isCut == nil {
		n.startValidator(absent)
	}
	startTime := n.now
	n.waitForCheckpoint(0, survivor.header.Number+1)
	return n.now.Sub(startTime)
}

// KB210
func TestFaultyLeaderDelaysNoCheckpointBy30SecondsAfterAnUndetectedOutage(t *testing.T) {
	t.Parallel()
	for name, isCut := range map[string]func(delivery, protocol.ValidatorIndex) bool{
		"restart": nil,
		"partition": func(message delivery, absent protocol.ValidatorIndex) bool {
			return message.from == absent || message.to == absent
		},
		"receives nothing": func(message delivery, absent protocol.ValidatorIndex) bool { return message.to == absent },
		"sends nothing":    func(message delivery, absent protocol.ValidatorIndex) bool { return message.from == absent },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.LessOrEqual(t, measureReturnUnderFaultyLeader(t, false, isCut), resumptionTimeout, lateAfterReturnFailure)
		})
	}
}

func TestFaultyLeaderDelaysNoCheckpointBy30SecondsAfterASecondReturn(t *testing.T) {
	t.Parallel()
	if !knownbug.ExpectFailure(t, "KB210", lateAfterReturnFailure) {
		require.LessOrEqual(t, measureReturnUnderFaultyLeader(t, true, nil), resumptionTimeout, lateAfterReturnFailure)
	}
}

// KB210: a validator outside the sample shows its return only by a notice.
func TestValidatorAnnouncesEachReturnOnceInALateView(t *testing.T) {
	t.Parallel()
	n, isCutOff, noticeCount := startSettledNetwork(t, 5), false, 0
	n.isLost = func(message delivery) bool {
		kind := wire.Kind(message.payload[0])
		if kind == wire.KindReturnNotice && message.from == 4 && message.to == 0 {
			noticeCount++
		}
		return kind == checkpoint.KindReport || isCutOff && message.to == 4
	}
	n.runFor(time.Minute)
	require.Zero(t, noticeCount, "notices in early views")
	n.runFor(10 * time.Minute)
	noticeCount, isCutOff = 0, true
	n.runFor(20 * time.Second)
	isCutOff = false
	n.runFor(20 * time.Second)
	require.Equal(t, 1, noticeCount, "notices after a partition")
	n.startValidator(4)
	n.runFor(20 * time.Second)
	require.Equal(t, 2, noticeCount, "notices after a restart")

	n.runFor(10 * time.Minute)
	machine := n.replicas[0]
	view := machine.coordinator.GetView() + 1
	n.waitUntil("the next view", func() bool { return machine.coordinator.GetView() == view })
	machine.HandleMessage(n.now, 3, wire.NewMessage(wire.KindReturnNotice))
	n.runFor(11 * time.Second)
	require.Greater(t, machine.coordinator.GetView(), view, "view 11 s after a notice")
}
