package httplimit

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// KB68: a client with the default window returns half of it at a time, as nghttp2 does.
func TestBacklogOfBodiesDrainsWithoutAReadPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const responseCount, incrementBytes = 1000, 32 << 10
		client := newSmallClientFixture().servePipes(t, 100).connectFrameClient(1, 1<<20)
		client.sendRequest(t, "GET", genesisPath) // It takes the whole window.
		for range responseCount {
			client.sendRequest(t, "GET", "/v1/unknown")
		}
		for range busySubmissionCount {
			client.sendHeldSubmission(t)
		}
		time.Sleep(2 * readInterval)
		require.Equal(t, 1+responseCount+busySubmissionCount, client.countOpenStreams())

		start := time.Now()
		for client.countOpenStreams() > busySubmissionCount {
			require.NoError(t, client.framer.WriteWindowUpdate(0, incrementBytes))
			synctest.Wait()
			require.Zero(t, time.Since(start), "time until the server has read the WINDOW_UPDATE frames")
		}

		for range 2 {
			require.NoError(t, client.framer.WritePing(false, [8]byte{}))
		}
		require.Positive(t, time.Since(start), "without a backlog, the pause applies again")
	})
}
