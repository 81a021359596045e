package api

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testTick = 50 * time.Millisecond

// processorModel is a validator that completes capacity submissions a second. Its ticks have a
// backlog while over a tick of work waits.
type processorModel struct {
	shedder     *loadShedder
	now         time.Time
	capacity    float64
	queuedCount float64
}

type modelResult struct {
	goodput       float64
	rejectedCount int
	maxDelay      time.Duration
}

func newProcessorModel(capacity float64) *processorModel {
	return &processorModel{shedder: &loadShedder{}, now: time.Unix(1000, 0), capacity: capacity}
}

func (m *processorModel) runLoad(rate float64, duration time.Duration) (result modelResult) {
	tickCapacity := m.capacity * testTick.Seconds()
	for range duration / testTick {
		for range int(rate * testTick.Seconds()) {
			if m.shedder.admitSubmission(false) {
				m.queuedCount++
			} else {
				result.rejectedCount++
			}
		}
		completedCount := min(m.queuedCount, tickCapacity)
		m.queuedCount -= completedCount
		result.goodput += completedCount / duration.Seconds()
		result.maxDelay = max(result.maxDelay, time.Duration(m.queuedCount/m.capacity*float64(time.Second)))
		m.recordTick(testTick, m.queuedCount > tickCapacity)
	}
	return result
}

func (m *processorModel) recordTick(elapsed time.Duration, hasBacklog bool) {
	m.now = m.now.Add(elapsed)
	m.shedder.recordTick(m.now, m.now.Add(testTick), hasBacklog)
}

func TestShedderKeepsGoodputNearCapacityAndRecovers(t *testing.T) {
	const capacity = 2000
	for _, factor := range []float64{1.2, 2, 10} {
		m := newProcessorModel(capacity)
		require.Zero(t, m.runLoad(0.95*capacity, 10*time.Second).rejectedCount)
		m.runLoad(factor*capacity, 15*time.Second)
		steady := m.runLoad(factor*capacity, time.Minute)
		require.Greater(t, steady.goodput, 0.85*capacity, "factor %g", factor)
		require.Less(t, steady.maxDelay, 300*time.Millisecond, "factor %g", factor)

		m.runLoad(0.6*capacity, time.Second)
		require.Zero(t, m.runLoad(0.6*capacity, 5*time.Second).rejectedCount, "factor %g", factor)
		require.Zero(t, m.shedder.getLimit(), "factor %g", factor)
	}
}

func TestPausesAndScatteredLateTicksStartNoLimit(t *testing.T) {
	m := newProcessorModel(2000)
	for range 10 {
		m.runLoad(1000, time.Second)
		m.recordTick(10*time.Second, true)
		m.recordTick(testTick, true)
		require.Zero(t, m.shedder.getLimit(), "after a pause")
	}
	m.runLoad(1000, time.Second)
	for range 1000 {
		m.recordTick(testTick, true)
		require.Zero(t, m.shedder.getLimit(), "with one late tick in three")
		m.runLoad(1000, 2*testTick)
	}
}

func TestLightLoadPassesOnSaturatedProcessors(t *testing.T) {
	m := newProcessorModel(0)
	for range 1000 {
		m.recordTick(testTick, true)
		for range minLimit * testTick / time.Second {
			require.True(t, m.shedder.admitSubmission(false))
		}
	}
}

// newSaturatedFixture returns a server whose limit has no token left. It needs a synctest bubble.
func newSaturatedFixture() *fixture {
	f := newFixture(nil)
	for f.shedder.getLimit() == 0 {
		time.Sleep(testTick)
		f.RecordTick(time.Now(), time.Now().Add(testTick), true)
	}
	for f.shedder.admitSubmission(false) {
	}
	return f
}

func TestBacklogOfAnOutageIsNotReportedAsOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSaturatedFixture()
		f.isReady.Store(false)
		expectProblem(t, f.sendRequest("POST", "/v1/payments", []byte("{")), http.StatusServiceUnavailable, "not_ready")
		f.isReady.Store(true)
		time.Sleep(outageBacklogTime - time.Nanosecond)
		recorder := f.sendRequest("POST", "/v1/payments", []byte("{"))
		expectProblem(t, recorder, http.StatusServiceUnavailable, "not_ready")
		require.Equal(t, "1", recorder.Header().Get("Retry-After"))
		time.Sleep(time.Nanosecond)
		expectProblem(t, f.sendRequest("POST", "/v1/payments", []byte("{")), http.StatusTooManyRequests, "overloaded")
	})
}

func TestSaturatedValidatorRejectsBeforeParsing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSaturatedFixture()
		recorder := f.sendRequest("POST", "/v1/payments", []byte("{"))
		expectProblem(t, recorder, http.StatusTooManyRequests, "overloaded")
		require.Equal(t, "4", recorder.Header().Get("Retry-After"))
		decodeBody[Status](t, f.sendRequest("GET", "/v1/status", nil), http.StatusOK)

		f.AbandonSubmissions()
		expectProblem(t, f.sendRequest("POST", "/v1/payments", []byte("{")), http.StatusBadRequest, "malformed_payment")
	})
}

func TestRunQueueDelayStartsALimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		runTicks := func(delay time.Duration) {
			for range 2 * overloadBacklogTime / testTick {
				for range 100 {
					f.shedder.admitSubmission(false)
				}
				f.RecordTick(time.Now(), time.Now().Add(testTick), false)
				time.Sleep(testTick)
				<-f.runQueue.result
				f.runQueue.result <- delay // Virtual time does not pass in a run queue.
			}
		}
		runTicks(maxRunQueueDelay)
		require.Zero(t, f.shedder.getLimit())
		runTicks(maxRunQueueDelay + 1)
		require.Positive(t, f.shedder.getLimit())
	})
}

func TestLimitOutlastsTheRejectionsOfAnInputBacklog(t *testing.T) {
	m := newProcessorModel(2000)
	m.runLoad(20_000, 15*time.Second)
	limit := m.shedder.getLimit()
	for range 10 * time.Second / testTick {
		require.False(t, m.shedder.admitSubmission(true))
		m.recordTick(testTick, false)
	}
	require.InDelta(t, limit, m.shedder.getLimit(), limit/2)
	m.recordTick(testTick, false)
	require.Zero(t, m.shedder.getLimit())
}
