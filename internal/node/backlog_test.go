package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/transport"
)

func TestBacklogIsALateTickAnOldJobOrQueuedInput(t *testing.T) {
	now, received := time.Unix(1000, 0), make(chan []transport.Received, maxIterationBatches)
	detector, input := &backlogDetector{}, &loopInput{received: received}
	require.False(t, detector.hasBacklog(now, input), "the first tick")
	detector.tickDueAt = now
	require.False(t, detector.hasBacklog(now.Add(maxTickDelay), input))
	require.True(t, detector.hasBacklog(now.Add(maxTickDelay+1), input))

	detector.trackJob(now.Add(-maxVotingJobDelay), func() {
		require.False(t, detector.hasBacklog(now, input))
		require.True(t, detector.hasBacklog(now.Add(1), input))
	})()
	require.False(t, detector.hasBacklog(now.Add(1), input), "the job has ended")

	for range maxIterationBatches {
		received <- nil
	}
	require.True(t, detector.hasBacklog(now, input))
}
