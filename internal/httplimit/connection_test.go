package httplimit

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/payment"
)

func newHTTP2Pipe() (*bufferedConnection, net.Conn) {
	local, remote := net.Pipe()
	connection := newBufferedConnection(local, newTurnQueue())
	connection.isHTTP2.Store(true)
	return connection, remote
}

// pipeListener lets an http.Server run in virtual time.
type pipeListener chan net.Conn

func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{} }
func (l pipeListener) Close() error   { close(l); return nil }

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) dialPipe(string, string) (net.Conn, error) {
	local, remote := net.Pipe()
	l <- remote
	return local, nil
}

// startPipeServer returns a client of the fixture's HTTP server.
func (f *fixture) startPipeServer(t *testing.T, usesHTTP2 bool) *http.Client {
	listener, server := make(pipeListener), f.NewHTTPServer(f)
	var running sync.WaitGroup
	running.Go(func() { _ = server.Serve(f.LimitConnections(listener, 8)) })
	t.Cleanup(func() {
		time.Sleep(time.Minute)
		require.NoError(t, server.Close())
		running.Wait()
	})
	transport := &http.Transport{Dial: listener.dialPipe, Protocols: new(http.Protocols)} //nolint:staticcheck // A pipe needs no context.
	transport.Protocols.SetHTTP1(!usesHTTP2)
	transport.Protocols.SetUnencryptedHTTP2(usesHTTP2)
	return &http.Client{Transport: transport}
}

func TestReadTimeoutLimitsTheBodyAndNotTheWait(t *testing.T) {
	for _, usesHTTP2 := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(nil)
			client := f.startPipeServer(t, usesHTTP2)
			expectStatus := func(body io.Reader, expected int) {
				response, err := client.Post("http://validator/v1/payments?wait_ms=30000", jsonContentType, body)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				require.Equal(t, expected, response.StatusCode)
			}

			time.AfterFunc(2*readTimeout, func() {
				f.answerSubmission(gateway.Reply{Outcome: payment.Outcome{Status: payment.StatusFinal}})
			})
			body := encodePayment(0)
			expectStatus(bytes.NewReader(body), http.StatusOK)

			stalledBody, bodyWriter := io.Pipe()
			time.AfterFunc(readTimeout+time.Second, func() { _ = bodyWriter.Close() })
			expectStatus(stalledBody, http.StatusRequestTimeout)
		})
	}
}

func TestOnlyABusyConnectionIsReadAtIntervals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		f.submissions = make(chan gateway.Submission, busySubmissionCount)
		connection, remote := newHTTP2Pipe()
		measureRead := func() time.Duration {
			go func() { _, _ = remote.Write([]byte("ab")) }()
			start := time.Now()
			_, err := io.ReadFull(iotest.OneByteReader(connection), make([]byte, 2))
			require.NoError(t, err)
			return time.Since(start)
		}
		for sequence := range uint64(busySubmissionCount) {
			require.Zero(t, measureRead()+measureRead(), "with %d waiting submissions", sequence)
			body := encodePayment(sequence)
			go f.submitOver(connection, 2, body)
			time.Sleep(2 * readInterval) // This also covers the wait for the verification of the signature.
		}
		require.Zero(t, measureRead(), "the last read is older than readInterval")
		require.Equal(t, readInterval, measureRead())
		f.AbandonSubmissions()
		synctest.Wait()
		require.Zero(t, measureRead())
	})
}

func TestSlowReaderGetsAllOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const totalBytes, chunkBytes = 256 << 10, 1024
		connection, remote := newHTTP2Pipe()
		go func() { _, _ = connection.Write(make([]byte, totalBytes)) }()
		for index := range totalBytes / chunkBytes {
			time.Sleep(readTimeout / 3)
			_, err := io.ReadFull(remote, make([]byte, chunkBytes))
			require.NoError(t, err, "chunk %d", index)
		}
	})
}
