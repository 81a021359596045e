package api

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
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

func TestTimedResponseEqualsAnUntimedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		client := f.startPipeServer(t, true)
		fetchResponse := func() string {
			response, err := client.Post("http://validator"+submitPath, jsonContentType, bytes.NewReader([]byte("{")))
			require.NoError(t, err)
			defer func() { _ = response.Body.Close() }()
			text, err := httputil.DumpResponse(response, true)
			require.NoError(t, err)
			return string(text)
		}
		expected := fetchResponse()
		f.responses.renewProbe()
		require.Equal(t, expected, fetchResponse())
		require.False(t, f.responses.isDue.Load(), "the second response was timed")
	})
}

// slowWriter calls flush instead of sending the headers.
type slowWriter struct {
	http.ResponseWriter
	flush func()
}

func (w slowWriter) Flush() { w.flush() }

func TestSlowResponsesStartALimitUnlessTheClientStallsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		connection, _ := newCoalescingPipe()
		runTicks := func(delay time.Duration, stallCount uint64) {
			for range 2 * overloadBacklogTime / testTick {
				f.RecordTick(time.Now(), time.Now().Add(testTick), false)
				writer := slowWriter{httptest.NewRecorder(), func() {
					time.Sleep(delay)
					connection.stallCount.Add(stallCount)
				}}
				f.responses.wrapWriter(writer, connection).WriteHeader(http.StatusOK)
				time.Sleep(testTick - delay)
			}
		}
		runTicks(maxResponseDelay, 0)
		runTicks(maxResponseDelay+1, 1)
		require.Zero(t, f.shedder.getLimit())
		runTicks(maxResponseDelay+1, 0)
		require.Positive(t, f.shedder.getLimit())
		require.Positive(t, f.responses.renewProbe())
		require.Zero(t, f.responses.renewProbe(), "no request has arrived since the last tick")
	})
}

func TestInputBacklogRejectsOnlyItsHTTP2ConnectionUntilItDrains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		connection, remote := newCoalescingPipe()
		go func() { _, _ = remote.Write(make([]byte, 3*connection.reader.Size()+1)) }()
		readBuffer := func(byteCount int) {
			_, err := io.ReadFull(connection, make([]byte, byteCount))
			require.NoError(t, err)
		}

		readBuffer(connection.reader.Size())
		time.Sleep(maxInputBacklogTime)
		readBuffer(connection.reader.Size())
		expectProblem(t, f.submitOver(connection, 2, []byte("{")), http.StatusBadRequest, "malformed_payment")
		time.Sleep(1)
		readBuffer(connection.reader.Size())
		expectProblem(t, f.submitOver(connection, 2, []byte("{")), http.StatusTooManyRequests, "overloaded")
		expectProblem(t, f.submitOver(connection, 1, []byte("{")), http.StatusBadRequest, "malformed_payment")
		other, _ := newCoalescingPipe()
		expectProblem(t, f.submitOver(other, 2, []byte("{")), http.StatusBadRequest, "malformed_payment")
		readBuffer(1)
		expectProblem(t, f.submitOver(connection, 2, []byte("{")), http.StatusBadRequest, "malformed_payment")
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
