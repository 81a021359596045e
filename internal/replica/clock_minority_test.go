package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// dropReports keeps the reports of the validators from start up to, but not including, end from the other leaders.
func (n *testNetwork) dropReports(start, end int) {
	n.isLost = func(message delivery) bool {
		return int(message.from) >= start && int(message.from) < end && message.from != message.to && isKind(checkpoint.KindReport)(message)
	}
}

// KB255
func TestMinorityOfClocksNeverMovesTheCheckpointTime(t *testing.T) {
	t.Parallel()
	n := startNetworkWithMinorityOfReports(t)
	n.restartWithOffsets(0, 10, 4, 24*time.Hour)
	n.runFor(longClockFault + time.Minute)
	n.requireCheckpointLead(0)
}

func TestCosignerLetsNoMinorityOfClocksMoveTheCheckpointTime(t *testing.T) {
	t.Parallel()
	requireNoJumpWithACosigner(t, 0)
}

func TestHalfOfTheRunningClocksNeverMoveTheCheckpointTime(t *testing.T) {
	requireNoJumpWithACosigner(t, longClockFault+time.Minute)
}

// requireNoJumpWithACosigner restarts a validator after another has been down for downtime.
// The cosigner sends no report, so two of the three reports are from the validators whose clocks are ahead.
func requireNoJumpWithACosigner(t *testing.T, downtime time.Duration) {
	n := startSettledNetwork(t, 5)
	n.restartWithOffsets(0, 5, 2, 24*time.Hour)
	n.runFor(longClockFault + time.Minute)
	n.replicas[4] = nil
	n.runFor(downtime)
	n.requireCheckpointLead(0)
	n.startValidator(3)
	n.requireCheckpointLead(0)
}

// submitExpiredPayment gives validator 0 a payment that was signed age ago, with a lifetime of one minute.
func (n *testNetwork) submitExpiredPayment(age time.Duration) *lane.Payment {
	n.now = n.now.Add(-age)
	expired := n.createPayment(1, 10)
	n.now = n.now.Add(age)
	n.replicas[0].Submit(n.getClock(0), gateway.Submission{Payment: expired, Deadline: n.getClock(0).Add(time.Minute)})
	n.drainOutput(0)
	return expired
}

func TestCutLinkBetweenRightClocksAdmitsNoExpiredPayment(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 5)
	n.restartWithOffsets(time.Hour, 5, 2, -time.Hour)
	n.runFor(3 * time.Minute)
	n.isLost = func(message delivery) bool { return message.from+message.to == 7 }
	n.runFor(time.Minute)
	expired := n.submitExpiredPayment(time.Hour)
	n.runFor(longClockFault - 3*time.Minute)
	require.False(t, n.replicas[0].tracker.IsSpent(expired))
	n.requireCheckpointLead(0)
}

// startNetworkWithMinorityOfReports has ten validators. The first four sign most reports of each proposal.
func startNetworkWithMinorityOfReports(t *testing.T) *testNetwork {
	n := startSettledNetwork(t, 10)
	n.dropReports(7, len(n.replicas))
	return n
}

// driftClocks lets the first count clocks gain 2 s in each checkpoint, which is no jump.
func (n *testNetwork) driftClocks(count int, offset time.Duration) {
	for drift := 2 * time.Second; drift <= offset; drift += 2 * time.Second {
		n.clockOffsets = map[int]time.Duration{}
		for index := range count {
			n.clockOffsets[index] = drift
		}
		n.waitForCheckpoint(0, n.replicas[0].header.Number+2)
	}
}

func TestMinorityOfClocksMakesNoJumpAfterADrift(t *testing.T) {
	n := startNetworkWithMinorityOfReports(t)
	n.driftClocks(4, 12*time.Second)
	n.restartWithOffsets(0, 10, 4, 24*time.Hour)
	n.requireCheckpointLead(0)
}

func TestDriftOfAMinorityOfClocksMovesNoCheckpointTime(t *testing.T) {
	n := startNetworkWithMinorityOfReports(t)
	n.driftClocks(4, time.Minute)
	n.requireCheckpointLead(0)
}

func TestClocksOfStoppedValidatorsSupportNoJump(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB255", "seconds by which the checkpoint time is ahead") {
		return
	}
	n := startSettledNetwork(t, 11)
	n.restartWithOffsets(0, 11, 6, 24*time.Hour)
	n.runFor(20 * time.Second)
	clear(n.replicas[4:6])
	n.dropReports(9, len(n.replicas))
	n.runFor(longClockFault + time.Minute)
	n.requireCheckpointLead(0)
	spend := n.createPayment(1, 10)
	n.submitPayment(6, spend)
	n.expectOutcome(spend, payment.StatusFinal, 2*time.Second)
}

func TestBriefMajorityOfClocksMovesNoCheckpointTime(t *testing.T) {
	t.Parallel()
	n := startSettledNetwork(t, 11)
	n.restartWithOffsets(0, 11, 5, 24*time.Hour)
	n.runFor(longClockFault + time.Minute)
	clear(n.replicas[9:])
	n.runFor(time.Minute)
	n.requireCheckpointLead(0)
}

// The four right clocks can be most of a quorum's seven reports.
func TestHalfOfMoreThanAQuorumOfClocksOnlyDelayAJump(t *testing.T) {
	t.Parallel()
	n := startSettledNetwork(t, 10)
	n.restartWithOffsets(time.Hour, 8, 4, -time.Hour)
	n.dropReports(0, 1)
	n.runFor(longClockFault + time.Minute)
	n.requireCheckpointLead(0)
}

// Two clocks miss an outage, and the three that have it differ by 7 s.
func TestSpreadOfRightClocksAdmitsNoExpiredPayment(t *testing.T) {
	for _, slowOffset := range []time.Duration{-time.Hour, -25 * time.Hour} {
		t.Run(slowOffset.String(), func(t *testing.T) {
			t.Parallel()
			n := startSettledNetwork(t, 5)
			n.restartWithOffsets(time.Hour, 3, 2, slowOffset)
			for index := 3; index < 5; index++ {
				n.clockOffsets[index] = 7 * time.Second
				n.startValidator(index)
			}
			n.runFor(3 * time.Minute)
			expired := n.submitExpiredPayment(time.Hour)
			n.runFor(time.Minute)
			require.False(t, n.replicas[0].tracker.IsSpent(expired))
			n.runFor(longClockFault - 3*time.Minute)
			n.requireCheckpointLead(0)
		})
	}
}

// startWithOffsets restarts all validators after downtime, each with its clock offset.
func (n *testNetwork) startWithOffsets(downtime time.Duration, offsets ...time.Duration) {
	n.restartWithOffsets(downtime, 0, 0, 0)
	for index, offset := range offsets {
		n.clockOffsets[index] = offset
		n.startValidator(index)
	}
}

func TestMinorityOfClocksReportsOnlyTheJumpOfTheMedian(t *testing.T) {
	t.Parallel()
	n := startSettledNetwork(t, 5)
	n.startWithOffsets(0, 24*time.Hour, 24*time.Hour, 0, 0, 7*time.Second)
	for range longClockFault/time.Second + 60 {
		n.runFor(time.Second)
		require.WithinDuration(t, n.now, time.UnixMilli(int64(n.replicas[0].buildTimedReport(n.getClock(0)).ClockMillis)), time.Minute)
	}
}

func TestBriefTieAfterAJumpOfTheMedianMovesNoCheckpointTime(t *testing.T) {
	n := startSettledNetwork(t, 5)
	n.startWithOffsets(0, 24*time.Hour, 24*time.Hour, 0, 0, 7*time.Second)
	n.runFor(longClockFault - 20*time.Second)
	n.replicas[4] = nil
	n.runFor(35 * time.Second)
	n.startValidator(3)
	n.requireCheckpointLead(0)
}

func TestRightClocksWithoutALinkAdmitNoExpiredPayment(t *testing.T) {
	n := startSettledNetwork(t, 5)
	n.isLost = func(message delivery) bool { return message.from+message.to == 7 }
	n.restartWithOffsets(time.Hour, 5, 2, -time.Hour)
	n.runFor(time.Minute)
	expired := n.submitExpiredPayment(time.Hour)
	n.runFor(time.Minute)
	require.False(t, n.replicas[0].tracker.IsSpent(expired), "the expired payment is final")
}
