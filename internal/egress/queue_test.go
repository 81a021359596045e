package egress

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
)

const faultyCount, honestPeer = 400, 400

var startTime = time.Unix(1000, 0)

// Faulty peers ask for large answers without pause, each also as its first request. The honest peer asks once a second.
func TestSmallAnswerPassesAFloodOfLargeOnes(t *testing.T) {
	const largeBytes, smallBytes, tick, seconds = 200_000, 1000, 50 * time.Millisecond, 10
	limits := QueueLimits{Class: ClassAgreement, SharedQuota: SharedQuota{BytesPerSecond: 4 << 20, BurstBytes: 1 << 20}, RequestBytes: 512, MaxPeerRequests: 4, Lifetime: time.Second}
	queue, servedBytes := NewQueue[int](NewScheduler(), limits), 0
	var requestedAt time.Time
	var delays []time.Duration
	for offset := time.Duration(0); offset < seconds*time.Second; offset += tick {
		now := startTime.Add(offset)
		if offset%time.Second == 10*tick {
			requestedAt = now
			queue.AddRequest(now, honestPeer, smallBytes, smallBytes)
		}
		for peer := range protocol.ValidatorIndex(faultyCount) {
			queue.AddRequest(now, peer, largeBytes, largeBytes)
		}
		for peer, size, isFound := queue.TakeRequest(now); isFound; peer, size, isFound = queue.TakeRequest(now) {
			if servedBytes += queue.ChargeAnswer(now, size); peer == honestPeer {
				delays = append(delays, now.Sub(requestedAt))
			}
		}
	}
	require.Equal(t, make([]time.Duration, seconds), delays)
	require.LessOrEqual(t, servedBytes, seconds*limits.SharedQuota.BytesPerSecond+limits.SharedQuota.BurstBytes+2*largeBytes)
}

func TestQueueServesAfterTheClockStepsBack(t *testing.T) {
	queue := NewQueue[int](NewScheduler(), QueueLimits{Class: ClassAgreement, SharedQuota: SharedQuota{BytesPerSecond: 1000, BurstBytes: 1000}, RequestBytes: 1, MaxPeerRequests: 1, Lifetime: time.Second})
	for _, now := range []time.Time{startTime, startTime.Add(-time.Hour)} {
		queue.AddRequest(now, 1, 0, 0)
		_, _, isFound := queue.TakeRequest(now)
		require.True(t, isFound, "at %v", now)
		queue.ChargeAnswer(now, 10)
	}
}

func TestQueueDropsRepeatedExcessAndExpiredRequests(t *testing.T) {
	queue := NewQueue[int](NewScheduler(), QueueLimits{Class: ClassAgreement, SharedQuota: SharedQuota{BytesPerSecond: 1000, BurstBytes: 1000}, RequestBytes: 1, MaxPeerRequests: 2, Lifetime: time.Second})
	queue.AddRequest(startTime, 1, 9, 0)
	now := startTime.Add(2 * time.Second)
	for _, request := range []int{1, 1, 2, 3} {
		queue.AddRequest(now, 2, request, 0)
	}
	var requests []int
	for _, request, isFound := queue.TakeRequest(now); isFound; _, request, isFound = queue.TakeRequest(now) {
		_, _, isSecondFound := queue.TakeRequest(now)
		require.False(t, isSecondFound, "a request was returned before ChargeAnswer")
		requests = append(requests, request)
		queue.ChargeAnswer(now, 0)
	}
	require.Equal(t, []int{1, 2}, requests)
	require.Zero(t, queue.CountWaiting())
}
