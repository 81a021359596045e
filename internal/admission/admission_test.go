package admission

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
)

const testTick, ticksPerSecond, testMaxLimit = 50 * time.Millisecond, 20, 1 << 16

// queueModel is a server with a FIFO queue in front of its processors, whose entries appear after a fixed latency.
type queueModel struct {
	Controller
	meter           Meter
	capacityPerTick int
	waitingCount    int
	queuedCount     int    // includes inLatency
	inLatency       [6]int // by remaining ticks
}

func newQueueModel(capacity int) *queueModel {
	return &queueModel{Controller: NewController(testMaxLimit, 5, 1), capacityPerTick: capacity / ticksPerSecond}
}

func (m *queueModel) recordWait(elapsed, wait time.Duration) {
	m.meter.RecordTick(time.Time{}, Waits{Scheduling: wait}, nil)
	m.AdjustLimit(elapsed, m.queuedCount, m.meter.GetDelays())
}

func (m *queueModel) runLoad(rate int, duration time.Duration) (finalRate, declinedCount, maxWaitingCount int) {
	for range duration / testTick {
		for range rate / ticksPerSecond {
			if float64(m.queuedCount) >= m.Limit {
				declinedCount++
				m.RecordDecline()
			} else {
				m.queuedCount, m.waitingCount = m.queuedCount+1, m.waitingCount+1
			}
		}
		servedCount, finalCount := min(m.waitingCount, m.capacityPerTick), m.inLatency[0]
		copy(m.inLatency[:], m.inLatency[1:])
		m.inLatency[len(m.inLatency)-1], m.waitingCount = servedCount, m.waitingCount-servedCount
		m.recordWait(testTick, testTick*time.Duration(m.waitingCount)/time.Duration(m.capacityPerTick))
		m.queuedCount, finalRate, maxWaitingCount = m.queuedCount-finalCount, finalRate+finalCount, max(maxWaitingCount, m.waitingCount)
	}
	return int(float64(finalRate) / duration.Seconds()), declinedCount, maxWaitingCount
}

func TestControllerKeepsGoodputAtCapacityAndRecovers(t *testing.T) {
	const capacity = 2000
	for _, factor := range []int{2, 3, 10} {
		m := newQueueModel(capacity)
		m.runLoad(factor*capacity, 10*time.Second)
		finalRate, _, waitingCount := m.runLoad(factor*capacity, 10*time.Minute)
		require.GreaterOrEqual(t, finalRate, capacity*95/100, "factor %d", factor)
		require.LessOrEqual(t, waitingCount, capacity/4, "factor %d", factor)
		require.Equal(t, []any{true, true, MaxRetryAfter}, []any{m.IsOverloaded, m.IsSaturated, m.RetryAfter})
		m.runLoad(capacity*9/10, 2*time.Second)
		_, declinedCount, _ := m.runLoad(capacity*9/10, time.Minute)
		require.Equal(t, []any{0, false, MinRetryAfter}, []any{declinedCount, m.IsOverloaded, m.RetryAfter}, "after an overload of factor %d", factor)
	}
}

func TestDivisionOfTheLimitEndsWithTheDelayInALargeNetwork(t *testing.T) {
	const usage, delayTime = 100, 3 * time.Second
	controller := NewController(testMaxLimit, 2000, 1)
	for range delayTime / testTick {
		controller.AdjustLimit(testTick, min(usage, int(controller.Limit)), Delays{ResourceSample: 2 * TargetDelay})
	}
	controller.AdjustLimit(testTick, int(controller.Limit), Delays{ResourceSample: TargetDelay})
	require.InDelta(t, usage*math.Exp(-gain*delayTime.Seconds()), controller.Limit, 2)
}

func TestPausesAndScatteredWaitsLowerNoLimit(t *testing.T) {
	m := newQueueModel(2000)
	m.recordWait(time.Minute, time.Minute)
	for tick := range 1000 {
		m.recordWait(testTick, time.Duration(tick%4/3)*time.Second)
		require.EqualValues(t, testMaxLimit, m.Limit, "tick %d", tick)
	}
}

func TestLightLoadPassesOnSaturatedProcessors(t *testing.T) {
	m := newQueueModel(2000)
	for range 1000 {
		m.recordWait(testTick, time.Second)
	}
	require.EqualValues(t, minProcessorLimit, m.Limit)
}

func TestLeastLimitOfSaturatedProcessorsFallsWithTheValidatorCount(t *testing.T) {
	for validatorCount, expectedLimit := range map[int]float64{25: minProcessorLimit, 100: 4, 2000: minLimit} {
		controller := NewController(testMaxLimit, validatorCount, 1)
		for range 100 {
			controller.AdjustLimit(maxStep, 20, Delays{ResourceProcessors: 3 * TargetDelay})
		}
		require.Equal(t, expectedLimit, controller.Limit)
	}
}

func TestOnlyOverAThirdOfTheSampleCanStateADelay(t *testing.T) {
	now := time.Unix(1000, 0)
	for _, sampleSize := range []int{1, 4, 5, 6, 80} {
		var meter Meter
		var sample []protocol.ValidatorIndex
		for member := range protocol.ValidatorIndex(sampleSize) {
			sample = append(sample, member)
		}
		for index, member := range sample {
			meter.RecordStatement(now, member, time.Second, 2*time.Second)
			meter.RecordTick(now, Waits{}, sample)
			require.Equal(t, 3*(index+1) > sampleSize, meter.GetDelays() == Delays{ResourceSample: time.Second, ResourceLinks: 2 * time.Second}, "%d of %d members", index+1, sampleSize)
		}
		meter.RecordTick(now.Add(statementLifetime), Waits{}, sample)
		require.Zero(t, meter.GetDelays(), "silent members")
	}
}

func TestATenthOfTheSampleStatesASaturationButNoDelay(t *testing.T) {
	const sampleSize = 100
	now := time.Unix(1000, 0)
	for slowCount, isSaturated := range map[int]bool{10: false, 11: true, 20: true} {
		var meter Meter
		var sample []protocol.ValidatorIndex
		for member := range protocol.ValidatorIndex(sampleSize) {
			if sample = append(sample, member); int(member) < slowCount {
				meter.RecordStatement(now, member, 2*time.Second, 0)
			}
		}
		for range windowTickCount {
			meter.RecordTick(now, Waits{}, sample)
		}
		require.Zero(t, meter.GetDelays(), "slowCount %d", slowCount)
		require.Equal(t, isSaturated, meter.HasSaturatedMembers(now), "slowCount %d", slowCount)
		require.False(t, meter.HasSaturatedMembers(now.Add(saturationHoldTime)), "slowCount %d", slowCount)
	}
}

func TestStandingQueueAboveTheLimitKeepsTheBaseLimit(t *testing.T) {
	const queuedCount = 100
	controller := NewController(testMaxLimit, 5, 1)
	for range 10 * ticksPerSecond {
		controller.AdjustLimit(testTick, queuedCount, Delays{ResourceLanes: 10 * TargetDelay})
	}
	require.LessOrEqual(t, controller.Limit, queuedCount/10.0)
	controller.AdjustLimit(testTick, 0, Delays{})
	require.InEpsilon(t, queuedCount, controller.Limit, 0.1)
}
