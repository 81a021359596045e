package httplimit

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"voltra.dev/voltra/internal/admission"
	"voltra.dev/voltra/internal/httplimit/h2server"
)

func TestHTTP2ResponseHasAContentLength(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		response, err := newFixture(nil).startPipeServer(t, true).Post("http://validator"+submitPath, jsonContentType, bytes.NewReader([]byte("{")))
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Contains(t, string(body), "malformed_payment")
		require.EqualValues(t, len(body), response.ContentLength)
	})
}

func TestClientThatDoesNotReadItsResponsesIsDisconnected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, err := newFixture(nil).startPipeServer(t, true).Transport.(*http.Transport).Dial("", "") //nolint:staticcheck // A pipe needs no context.
		require.NoError(t, err)
		var block bytes.Buffer
		encoder, framer := hpack.NewEncoder(&block), http2.NewFramer(socket, nil)
		_, err = io.WriteString(socket, http2.ClientPreface)
		require.NoError(t, errors.Join(err, framer.WriteSettings()))
		start, requestCount := time.Now(), uint32(0)
		for ; err == nil; requestCount++ {
			block.Reset()
			for name, value := range map[string]string{":method": "POST", ":scheme": "http", ":path": submitPath} {
				require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: name, Value: value}))
			}
			err = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*requestCount + 1, BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true})
			synctest.Wait()
		}
		require.ErrorIs(t, err, io.ErrClosedPipe)
		require.LessOrEqual(t, time.Since(start), readTimeout)
		require.Less(t, requestCount, uint32(h2server.MaxStreamCount/4))
	})
}

func TestInputBacklogRejectsOnlyItsHTTP2ConnectionUntilItDrains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		connection, remote := newHTTP2Pipe()
		const stepCount = int(admission.TargetDelay / maxStepTime)
		go func() { _, _ = remote.Write(make([]byte, (stepCount+2)*connection.reader.Size()+1)) }()
		readBuffer := func(byteCount int) {
			_, err := io.ReadFull(connection, make([]byte, byteCount))
			require.NoError(t, err)
		}

		readBuffer(connection.reader.Size())
		for range stepCount {
			time.Sleep(maxStepTime)
			readBuffer(connection.reader.Size())
		}
		expectProblem(t, f.submitOver(connection, 2, []byte("{")), http.StatusBadRequest, "malformed_payment")
		time.Sleep(time.Nanosecond)
		readBuffer(connection.reader.Size())
		expectProblem(t, f.submitOver(connection, 2, []byte("{")), http.StatusTooManyRequests, "overloaded")
		connection.isHTTP2.Store(false)
		expectProblem(t, f.submitOver(connection, 1, []byte("{")), http.StatusBadRequest, "malformed_payment")
		other, _ := newHTTP2Pipe()
		expectProblem(t, f.submitOver(other, 2, []byte("{")), http.StatusBadRequest, "malformed_payment")
		readBuffer(1)
		expectProblem(t, f.submitOver(connection, 2, []byte("{")), http.StatusBadRequest, "malformed_payment")
	})
}

func TestBacklogOfAPauseIsNoSaturation(t *testing.T) {
	for _, pause := range []time.Duration{200 * time.Millisecond, 650 * time.Millisecond, 2100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(nil)
			connection, remote := newHTTP2Pipe()
			go func() { _, _ = remote.Write(make([]byte, 12*connection.reader.Size())) }()
			var meter admission.Meter
			for index := range 10 {
				var waits admission.Waits
				if index == 3 {
					time.Sleep(pause)
					waits.Scheduling = pause
				}
				meter.RecordTick(time.Now(), waits, nil)
				f.SetAdmission(admission.State{}, meter.HasBacklog())
				_, err := io.ReadFull(connection, make([]byte, connection.reader.Size()))
				require.NoError(t, err)
				for range 2 * windowSlack {
					expectProblem(t, f.submitOver(connection, 2, []byte("{")), http.StatusBadRequest, "malformed_payment")
				}
			}
			for range 2 {
				time.Sleep(pause)
				_, err := io.ReadFull(connection, make([]byte, connection.reader.Size()))
				require.NoError(t, err)
				meter.RecordTick(time.Now(), admission.Waits{Scheduling: pause}, nil)
			}
			require.True(t, meter.HasBacklog(), "backlog that does not drain")
			expectProblem(t, f.submitOver(connection, 2, []byte("{")), http.StatusTooManyRequests, "overloaded")
		})
	}
}

func TestWaitForATurnIsReportedAndRejectsSubmissions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waitTime = admission.TargetDelay + 1
		f := newFixture(nil)
		connection, remote := newHTTP2Pipe()
		connection.turns = f.turns
		f.turns.holder <- struct{}{}
		go func() { _, _ = remote.Write([]byte{1}) }()
		go func() { _, _ = connection.Read(make([]byte, 1)) }()
		synctest.Wait()
		f.turns.clock.Add(int64(waitTime))
		<-f.turns.holder
		synctest.Wait()
		expectProblem(t, f.submitOver(connection, 2, []byte("{")), http.StatusTooManyRequests, "overloaded")
		require.Equal(t, admission.HostLoad{SchedulingWait: waitTime, HasRejected: true}, f.TakeLoad())
		require.Zero(t, f.TakeLoad())

		go func() { _, _ = remote.Write([]byte{1}) }()
		_, err := connection.Read(make([]byte, 1))
		require.NoError(t, err)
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
