package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/gateway"
)

func TestSubmissionQueueLimitsCountAndDelay(t *testing.T) {
	queue, now := newSubmissionQueue(), time.Unix(1000, 0)
	for range submissionQueueLength {
		require.True(t, queue.offerSubmission(now, gateway.Submission{}))
	}
	require.False(t, queue.offerSubmission(now, gateway.Submission{}), "the queue is full")

	drainChannel(queue.channel, submissionQueueLength-1, func(gateway.Submission) {})
	now = now.Add(maxSubmissionDelay)
	require.True(t, queue.offerSubmission(now, gateway.Submission{}))
	now = now.Add(time.Millisecond)
	require.False(t, queue.offerSubmission(now, gateway.Submission{}), "the oldest submission is over maxSubmissionDelay")
	<-queue.channel
	require.True(t, queue.offerSubmission(now, gateway.Submission{}), "the oldest submission is 1 ms old")
}
