package httplimit

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testTickInterval = 50 * time.Millisecond

// recordBusyTicks records count ticks that each follow a submission, and returns the backlog that the gateway would get.
func (f *fixture) recordBusyTicks(count int, interval time.Duration, hasBacklog bool) bool {
	for range count {
		f.RecordSubmission(true)
		time.Sleep(interval)
		f.RecordTick(time.Now(), hasBacklog)
	}
	return f.saturation.hasBacklog.Load()
}

func TestBacklogOfAPauseIsNoSaturation(t *testing.T) {
	for _, pause := range []time.Duration{200 * time.Millisecond, 650 * time.Millisecond, 2100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(nil)
			connection, _ := newCoalescingPipe()
			f.recordBusyTicks(3, testTickInterval, false)
			time.Sleep(pause)
			connection.input.backlogTime.Store(int64(pause))
			for range min(pause, maxDrainDuration) / testTickInterval {
				expectProblem(t, f.submitOver(connection, 2, []byte("{")), http.StatusBadRequest, "malformed_payment")
				require.False(t, f.recordBusyTicks(1, testTickInterval, true), "backlog after a pause of %v", pause)
			}
			require.True(t, f.recordBusyTicks(2, testTickInterval, true), "backlog that does not drain")
			expectProblem(t, f.submitOver(connection, 2, []byte("{")), http.StatusTooManyRequests, "overloaded")
		})
	}
}

func TestLateTicksOfAnOverloadAreNoPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		f.recordBusyTicks(3, testTickInterval, false)
		require.True(t, f.recordBusyTicks(2, time.Second, true), "second late tick")
		f.RecordRejection()
		f.recordBusyTicks(3, testTickInterval, false)
		require.True(t, f.recordBusyTicks(1, time.Second, true), "late tick after a rejection")
	})
}

func TestSkippedTicksOfAnIdleReplicaAreNoPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		f.RecordTick(time.Now(), false)
		require.True(t, f.recordBusyTicks(1, 400*time.Millisecond, true))
	})
}
