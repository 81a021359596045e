package httplimit

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/gateway"
)

const testTick = 50 * time.Millisecond

// runThrottledLoad offers rate submissions per second for 10 s, of which the gateway admits up to admittedRate.
func runThrottledLoad(throttle *connectionThrottle, now *time.Time, rate, admittedRate int) (passedRate int) {
	const seconds, ticksPerSecond = 10, int(time.Second / testTick)
	for range seconds * ticksPerSecond {
		passedCount := 0
		for range rate / ticksPerSecond {
			if *now = now.Add(time.Second / time.Duration(rate)); throttle.rejectSubmission(*now, false) {
				continue
			}
			if passedCount++; passedCount > admittedRate/ticksPerSecond {
				throttle.recordDecline()
			}
		}
		passedRate += passedCount
	}
	return passedRate / seconds
}

func TestThrottlePassesALittleMoreThanIsAdmitted(t *testing.T) {
	const admittedRate = 1000
	for _, rate := range []int{2000, 10_000, 50_000} {
		throttle, now := &connectionThrottle{}, time.Unix(1000, 0)
		runThrottledLoad(throttle, &now, rate, admittedRate)
		require.InDelta(t, passFactor*admittedRate, runThrottledLoad(throttle, &now, rate, admittedRate), admittedRate/10, "at %d/s", rate)
		now = now.Add(4 * time.Second)
		require.Equal(t, rate, runThrottledLoad(throttle, &now, rate, 2*rate), "after the overload")
	}
}

// setBlocked makes the throttle reject every submission, or none.
func setBlocked(connection *bufferedConnection, isBlocked bool) {
	connection.throttle.mutex.Lock()
	defer connection.throttle.mutex.Unlock()
	connection.throttle.rejectedShare, connection.throttle.startedAt = 0, time.Now().Add(time.Hour)
	if isBlocked {
		connection.throttle.rejectedShare = 1
	}
}

func (f *fixture) declineOver(connection *bufferedConnection, overload gateway.Overload) *httptest.ResponseRecorder {
	body := encodePayment(0)
	go f.answerSubmission(gateway.Reply{Decline: gateway.DeclineOverloaded, Overload: overload})
	return f.submitOver(connection, 2, body)
}

func TestOnlyDeclinesForTheProcessorsThrottleTheirConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		saturated, _ := newCoalescingPipe()
		other, _ := newCoalescingPipe()
		require.Equal(t, "1", f.declineOver(other, gateway.OverloadLanes).Header().Get("Retry-After"))
		require.Equal(t, "4", f.declineOver(saturated, gateway.OverloadProcessors).Header().Get("Retry-After"))
		time.Sleep(throttleInterval)
		for range 2 {
			expectProblem(t, f.submitOver(other, 2, []byte("{")), http.StatusBadRequest, "malformed_payment")
		}
		f.submitOver(saturated, 2, []byte("{"))
		recorder := f.submitOver(saturated, 2, []byte("{"))
		expectProblem(t, recorder, http.StatusTooManyRequests, "overloaded")
		require.Equal(t, "4", recorder.Header().Get("Retry-After"))
	})
}

func TestInvalidSubmissionsThrottleTheirConnectionDuringABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		connection, _ := newCoalescingPipe()
		f.RecordTick(time.Now(), true)
		f.submitOver(connection, 1, []byte("{"))
		time.Sleep(throttleInterval)
		f.submitOver(connection, 1, []byte("{"))
		expectProblem(t, f.submitOver(connection, 1, []byte("{")), http.StatusTooManyRequests, "overloaded")
	})
}

func TestBacklogOfAnOutageIsNotReportedAsOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		connection, _ := newCoalescingPipe()
		setBlocked(connection, true)
		f.isReady.Store(false)
		expectProblem(t, f.submitOver(connection, 2, []byte("{")), http.StatusServiceUnavailable, "not_ready")
		f.isReady.Store(true)
		time.Sleep(outageBacklogTime - time.Nanosecond)
		recorder := f.submitOver(connection, 2, []byte("{"))
		expectProblem(t, recorder, http.StatusServiceUnavailable, "not_ready")
		require.Equal(t, "1", recorder.Header().Get("Retry-After"))
		time.Sleep(time.Nanosecond)
		expectProblem(t, f.submitOver(connection, 2, []byte("{")), http.StatusTooManyRequests, "overloaded")
	})
}

func TestRunQueueDelayIsABacklogOfTheNextSubmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		body := encodePayment(0)
		for delay, hasBacklog := range map[time.Duration]bool{maxRunQueueDelay: false, maxRunQueueDelay + 1: true} {
			f.saturation.runQueue.result = make(chan time.Duration, 1)
			f.saturation.runQueue.result <- delay // Virtual time does not pass in a run queue.
			f.RecordTick(time.Now(), false)
			response := f.startRequest("POST", submitPath, body)
			require.Equal(t, hasBacklog, f.answerSubmission(gateway.Reply{Decline: gateway.DeclineExpired}).HasBacklog)
			<-response
		}
	})
}
