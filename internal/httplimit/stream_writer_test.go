package httplimit

import (
	"context"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// The write scheduler's work for each frame is linear in the count of bodies that wait for the window.
func TestFewBodiesOfAConnectionWaitInTheWriteScheduler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 1000
		f, windowOpened := newFixture(nil), make(chan struct{})
		connection, _ := newCoalescingPipe()
		var scheduledCount atomic.Int64
		for range requestCount {
			request, recorder := httptest.NewRequestWithContext(context.WithValue(t.Context(), connectionKey{}, connection), "GET", "/livez", nil), httptest.NewRecorder()
			request.ProtoMajor = 2
			go f.ServeHTTP(slowWriter{recorder, func() {
				if recorder.Body.Len() > 0 {
					scheduledCount.Add(1)
					<-windowOpened
				}
			}}, request)
		}
		synctest.Wait()
		waitingCount := scheduledCount.Load()
		close(windowOpened)
		synctest.Wait()
		require.EqualValues(t, maxConcurrentWrites, waitingCount)
		require.EqualValues(t, requestCount, scheduledCount.Load())
	})
}
