package httplimit

import (
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
)

// Other programs take the cores at the start of a surge. That counts as a pause, so the rejections start only after a further backlog.
func TestSurgeOnABusyMachineIsRejectedWithinASecond(t *testing.T) {
	const lateRejection = "the input has waited for 1 s without a rejection"
	if knownbug.ExpectFailure(t, "KB670", lateRejection) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		connection, remote := newHTTP2Pipe()
		stepTimes := []time.Duration{0, time.Second - 2*maxStepTime, maxStepTime, maxStepTime}
		go func() { _, _ = remote.Write(make([]byte, len(stepTimes)*connection.reader.Size())) }()
		for _, stepTime := range stepTimes {
			time.Sleep(stepTime)
			_, err := io.ReadFull(connection, make([]byte, connection.reader.Size()))
			require.NoError(t, err)
		}
		require.Equal(t, http.StatusTooManyRequests, f.submitOver(connection, 2, []byte("{")).Code, lateRejection)
	})
}
