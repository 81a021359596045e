package replica

import (
	"fmt"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const longClockFault = 15 * time.Minute

// restartWithOffsets stops all validators for downtime, and starts the first runningCount. The first offsetCount have a clock offset.
func (n *testNetwork) restartWithOffsets(downtime time.Duration, runningCount, offsetCount int, offset time.Duration) {
	clear(n.replicas)
	n.now, n.clockOffsets = n.now.Add(downtime), map[int]time.Duration{}
	for index := range offsetCount {
		n.clockOffsets[index] = offset
	}
	for index := range runningCount {
		n.startValidator(index)
	}
}

// getCheckpointLead returns the time of validator 0's checkpoint less reference.
func (n *testNetwork) getCheckpointLead(reference time.Time) time.Duration {
	return time.UnixMilli(int64(n.replicas[0].header.TimeMillis)).Sub(reference)
}

func (n *testNetwork) requireCheckpointLead(expected time.Duration) {
	n.t.Helper()
	n.waitForCheckpoint(0, n.replicas[0].header.Number+3)
	require.InDelta(n.t, expected.Seconds(), n.getCheckpointLead(n.now).Seconds(), 30, "seconds by which the checkpoint time is ahead")
}

// KB34
func TestPaymentIsFinalAfterMostClocksWereAhead(t *testing.T) {
	for _, test := range []struct{ validatorCount, firstCount, aheadCount int }{{5, 5, 3}, {5, 3, 3}, {10, 10, 7}, {10, 6, 6}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			n := startSettledNetwork(t, test.validatorCount)
			n.restartWithOffsets(0, test.firstCount, test.aheadCount, 24*time.Hour)
			n.runFor(30 * time.Second)
			for index := test.firstCount; index < test.validatorCount; index++ {
				n.startValidator(index)
			}
			n.waitForCheckpoint(0, n.replicas[0].header.Number+5)
			n.restartWithOffsets(0, test.validatorCount, 0, 0)
			n.requireCheckpointLead(0)
			spend := n.createPayment(1, 10)
			n.submitPayment(4, spend)
			require.Equal(t, payment.StatusFinal, n.waitForReply(spend).Outcome.Status)
		})
	}
}

func TestCheckpointTimeReturnsAfterAllValidatorsStartedAhead(t *testing.T) {
	n := startSettledNetwork(t, 5)
	n.restartWithOffsets(0, 5, 5, 24*time.Hour)
	n.waitForCheckpoint(0, n.replicas[0].header.Number+3)
	n.restartWithOffsets(0, 5, 0, 0)
	n.requireCheckpointLead(0)
}

// stepWallClock adds step to the wall clock reading of now, and keeps its monotonic reading. Package time has no such function.
func stepWallClock(t *testing.T, now time.Time, step time.Duration) time.Time {
	t.Helper()
	stepped := now.Add(step)
	(*struct{ wall, monotonicNanos int64 })(unsafe.Pointer(&stepped)).monotonicNanos -= int64(step)
	require.Zero(t, stepped.Sub(now))
	require.Equal(t, step, stepped.Round(0).Sub(now))
	return stepped
}

func startNetworkWithMonotonicClock(t *testing.T, validatorCount int) *testNetwork {
	n, realTime := newTestNetwork(t, validatorCount), time.Now()
	n.now = realTime.Add(testStartTime.Sub(realTime))
	n.restartWithOffsets(0, validatorCount, 0, 0)
	n.waitForCheckpoint(0, 3)
	return n
}

func TestShortStepOfAllClocksMovesNoCheckpointTime(t *testing.T) {
	n := startNetworkWithMonotonicClock(t, 5)
	n.now = stepWallClock(t, n.now, 24*time.Hour)
	n.runFor(time.Minute)
	n.now = stepWallClock(t, n.now, -24*time.Hour)
	n.requireCheckpointLead(0)
}

func TestCheckpointTimeFollowsACorrectionOfAllClocks(t *testing.T) {
	for _, test := range []struct{ validatorCount, runningCount int }{{1, 1}, {5, 5}, {10, 7}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			n := startNetworkWithMonotonicClock(t, test.validatorCount)
			clear(n.replicas[test.runningCount:])
			n.now = stepWallClock(t, n.now, time.Hour)
			n.requireCheckpointLead(0)
		})
	}
}

func TestCheckpointTimeFollowsASuspendOfAllHosts(t *testing.T) {
	n := startNetworkWithMonotonicClock(t, 5)
	n.now = stepWallClock(t, n.now, time.Hour)
	for _, machine := range n.replicas {
		machine.HandleSuspend()
	}
	n.requireCheckpointLead(0)
}

func TestCheckpointTimeFollowsAnOutage(t *testing.T) {
	for _, test := range []struct{ validatorCount, runningCount, behindCount int }{{4, 4, 1}, {5, 5, 1}, {5, 4, 0}, {5, 4, 1}, {10, 10, 2}, {10, 9, 1}, {10, 7, 0}, {10, 7, 2}, {15, 12, 1}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			for _, offset := range []time.Duration{-24 * time.Hour, -48 * time.Hour} {
				n := startSettledNetwork(t, test.validatorCount)
				n.restartWithOffsets(24*time.Hour, test.runningCount, test.behindCount, offset)
				n.requireCheckpointLead(0)
			}
		})
	}
}

func TestWithheldLeaseAcksDelayNoJump(t *testing.T) {
	n := startSettledNetwork(t, 5)
	n.isLost = func(message delivery) bool {
		return message.from == 3 && message.to != 3 && wire.Kind(message.payload[0]) == wire.KindLeaseAck
	}
	n.restartWithOffsets(time.Hour, 4, 0, 0)
	n.requireCheckpointLead(0)
}

func TestClocksBehindTheCheckpointTimeDelayNoJump(t *testing.T) {
	n := startSettledNetwork(t, 10)
	n.restartWithOffsets(time.Hour, 10, 3, -48*time.Hour)
	n.requireCheckpointLead(0)
}

func TestSlowFifthDelaysNoJumpInSampledNetwork(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, sampledValidatorCount)
	n.restartWithOffsets(time.Hour, sampledValidatorCount-sampledValidatorCount/5, sampledValidatorCount/5, -time.Hour)
	n.requireCheckpointLead(0)
}

func TestCheckpointTimeFollowsAnOutageWithMostClocksRight(t *testing.T) {
	n := startSettledNetwork(t, 10)
	n.restartWithOffsets(time.Hour, 10, 3, -time.Hour)
	n.requireCheckpointLead(0)
}

func TestClocksAheadOfMostOthersOpposeNoPayment(t *testing.T) {
	n := startSettledNetwork(t, 10)
	n.restartWithOffsets(0, 7, 3, 24*time.Hour)
	n.requireCheckpointLead(0)
	spend := n.createPayment(1, 10)
	n.submitPayment(6, spend)
	n.expectOutcome(spend, payment.StatusFinal, 2*time.Second)
}

func TestReplacedReportHasTheNetworkClock(t *testing.T) {
	n := startSettledNetwork(t, 10)
	n.restartWithOffsets(0, 10, 4, 24*time.Hour)
	n.requireCheckpointLead(0)
	n.isLost = isKind(checkpoint.KindReport)
	n.runFor(5 * time.Second)
	for index, machine := range n.replicas {
		require.True(t, machine.coordinator.HasReport())
		machine.reviewer.vetoedViewCount = 1
		machine.reviewer.replaceReportAfterVeto(n.getClock(index))
		n.drainOutput(index)
	}
	n.isLost = nil
	clear(n.replicas[7:])
	n.runCheckpointCount(0, 1)
	require.Less(t, n.getCheckpointLead(n.now).Abs(), time.Minute)
}
