package api

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProbeReportsItsAgeWhileItWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		probe := runQueueProbe{startedAt: time.Now(), result: make(chan time.Duration, 1)}
		time.Sleep(time.Second)
		probe.startProbe()
		require.Equal(t, time.Second, probe.takeDelay())
		probe.result <- 2 * time.Second
		require.Equal(t, 2*time.Second, probe.takeDelay())
		require.Zero(t, probe.takeDelay(), "the result was taken")
	})
}

func TestInputBacklogRejectsOnlyItsHTTP2ConnectionUntilItDrains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		connection, remote := newCoalescingPipe()
		submitOver := func(connection *bufferedConnection, protocolMajor int) *httptest.ResponseRecorder {
			ctx := context.WithValue(t.Context(), connectionKey{}, connection)
			request, recorder := httptest.NewRequestWithContext(ctx, "POST", submitPath, bytes.NewReader([]byte("{"))), httptest.NewRecorder()
			request.ProtoMajor = protocolMajor
			f.ServeHTTP(recorder, request)
			return recorder
		}
		go func() { _, _ = remote.Write(make([]byte, 3*connection.reader.Size()+1)) }()
		readBuffer := func(byteCount int) {
			_, err := io.ReadFull(connection, make([]byte, byteCount))
			require.NoError(t, err)
		}

		readBuffer(connection.reader.Size())
		time.Sleep(maxInputBacklogTime)
		readBuffer(connection.reader.Size())
		expectProblem(t, submitOver(connection, 2), http.StatusBadRequest, "malformed_payment")
		time.Sleep(1)
		readBuffer(connection.reader.Size())
		expectProblem(t, submitOver(connection, 2), http.StatusTooManyRequests, "overloaded")
		expectProblem(t, submitOver(connection, 1), http.StatusBadRequest, "malformed_payment")
		other, _ := newCoalescingPipe()
		expectProblem(t, submitOver(other, 2), http.StatusBadRequest, "malformed_payment")
		readBuffer(1)
		expectProblem(t, submitOver(connection, 2), http.StatusBadRequest, "malformed_payment")
	})
}

func TestSlowInputThatFillsEachReadIsNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount = 1000
		local, remote := net.Pipe()
		go func() {
			for range readCount {
				time.Sleep(3 * time.Millisecond)
				_, _ = remote.Write(make([]byte, 16))
			}
		}()
		reader := backlogReader{socket: local}
		for range readCount {
			_, err := reader.Read(make([]byte, 16))
			require.NoError(t, err)
			require.Zero(t, reader.getBacklogTime())
			time.Sleep(time.Millisecond)
		}
	})
}
