package httplimit

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/admission"
	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

func TestWindowPassesALittleMoreThanIsAdmitted(t *testing.T) {
	const latency, admittedOpenCount, seconds = 250 * time.Millisecond, 250, 10
	for _, rate := range []int{2000, 10_000, 50_000} {
		window, now := &submissionWindow{}, time.Unix(1000, 0)
		var endTimes []time.Time
		admittedCount, declinedCount := 0, 0
		for range seconds * rate {
			for now = now.Add(time.Second / time.Duration(rate)); len(endTimes) > 0 && endTimes[0].Before(now); {
				endTimes = endTimes[1:]
			}
			switch openCount := len(endTimes) + 1; {
			case float64(openCount) > window.getSize(now):
			case openCount > admittedOpenCount:
				declinedCount++
				window.recordDecline(now, int64(openCount))
			default:
				admittedCount, endTimes = admittedCount+1, append(endTimes, now.Add(latency))
			}
		}
		require.InEpsilon(t, seconds*admittedOpenCount/latency.Seconds(), admittedCount, 0.05, "at %d/s", rate)
		require.Less(t, declinedCount, admittedCount/20, "at %d/s", rate)
		require.Greater(t, window.getSize(now.Add(2*time.Second)), float64(rate)*latency.Seconds(), "after the overload")
	}
}

// setBlocked makes the window reject every submission, or none.
func setBlocked(connection *bufferedConnection, isBlocked bool) {
	connection.window.mutex.Lock()
	defer connection.window.mutex.Unlock()
	if connection.window.size, connection.window.declinedAt = 0, (time.Time{}); isBlocked {
		connection.window.declinedAt = time.Now().Add(time.Hour)
	}
}

func (f *fixture) declineOver(connection *bufferedConnection, reply gateway.Reply) *httptest.ResponseRecorder {
	body := encodePayment(0)
	reply.Decline = gateway.DeclineOverloaded
	go f.answerSubmission(reply)
	return f.submitOver(connection, 2, body)
}

func TestOnlyDeclinesAtALimitForTheProcessorsCloseTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for index, reply := range []gateway.Reply{
			{Overload: gateway.OverloadProcessors, IsAtLimit: true}, {Overload: gateway.OverloadProcessors}, {Overload: gateway.OverloadLanes, IsAtLimit: true},
		} {
			f := newFixture(nil)
			connection, _ := newHTTP2Pipe()
			for range windowSlack + 1 {
				require.Equal(t, "100", f.declineOver(connection, reply).Header().Get("Retry-After-Ms"))
			}
			f.SetAdmission(admission.State{RetryAfter: admission.MaxRetryAfter}, false)
			if index == 0 {
				recorder := f.submitOver(connection, 2, []byte("{"))
				expectProblem(t, recorder, http.StatusTooManyRequests, "overloaded")
				require.Equal(t, []string{"2", "1600"}, []string{recorder.Header().Get("Retry-After"), recorder.Header().Get("Retry-After-Ms")})
				time.Sleep(admission.TargetDelay)
			}
			expectProblem(t, f.submitOver(connection, 2, []byte("{")), http.StatusBadRequest, "malformed_payment")
		}
	})
}

func TestInvalidSubmissionsCloseTheirWindowDuringABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		connection, _ := newHTTP2Pipe()
		f.SetAdmission(admission.State{}, true)
		for range windowSlack + 1 {
			f.submitOver(connection, 1, []byte("{"))
		}
		expectProblem(t, f.submitOver(connection, 1, []byte("{")), http.StatusTooManyRequests, "overloaded")
		f.isReady.Store(false)
		expectProblem(t, f.submitOver(connection, 1, []byte("{")), http.StatusServiceUnavailable, "not_ready")
	})
}

func TestBacklogOfOneTickRejectsOnlyTheHedgesOfABusyConnection(t *testing.T) {
	f := newFixture(nil)
	connection, _ := newHTTP2Pipe()
	f.SetAdmission(admission.State{}, true)
	require.False(t, connection.rejectSubmission(&f.saturation, "wait_ms=1&priority=low"))
	connection.submissionCount.Store(busySubmissionCount)
	require.True(t, connection.rejectSubmission(&f.saturation, "wait_ms=1&priority=low"))
	require.False(t, connection.rejectSubmission(&f.saturation, "wait_ms=1"))
}

func TestSaturatedGatewayHoldsNoWaitForAnUnpaidSale(t *testing.T) {
	f := newFixture(nil)
	server := f.startHTTP2Server(t, f, false)
	paid := lane.NewPayment(payment.NetworkID{}, &payment.Signed{Payment: payment.Payment{Payee: payment.NewKey([32]byte{1}).GetAddress(), Reference: payment.Reference{1}, Amount: 5}})
	f.PublishFinalized([]finality.Finalized{{Payment: &paid}})
	fetchStatus := func(reference payment.Reference) int {
		return fetchAnswer(t, server, http.MethodGet, fmt.Sprintf("/v1/sales/%s/%s?amount=5", paid.Payee, reference), http.Header{}, nil).status
	}
	f.SetAdmission(admission.State{HasDeclined: true}, false)
	require.Equal(t, http.StatusOK, fetchStatus(payment.Reference{2}), "full lanes")
	f.SetAdmission(admission.State{IsOverloaded: true, IsSaturated: true}, false)
	require.Equal(t, http.StatusOK, fetchStatus(payment.Reference{2}), "a slow host that declines nothing")
	f.SetAdmission(admission.State{HasDeclined: true, IsSaturated: true}, false)
	require.Equal(t, http.StatusTooManyRequests, fetchStatus(payment.Reference{2}))
	require.Equal(t, http.StatusOK, fetchStatus(paid.Reference))
}
