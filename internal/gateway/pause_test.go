package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseOfTheGatewayIsNoQueueDelay(t *testing.T) {
	f := newFixture(t)
	f.runFor(3 * time.Second)
	f.submitBacklog(2 * minOverdueCount)
	f.runFor(testTick)
	f.now = f.now.Add(2 * time.Second)
	f.runFor(time.Second)
	require.EqualValues(t, maxTrackedPayments, f.controller.limit, "limit 1 s after the pause")
	f.runFor(3 * time.Second)
	require.True(t, f.isNewPaymentDeclined(), "the payments still have no entry")
}

func TestEntriesOfAPauseDoNotFillTheLanes(t *testing.T) {
	const pendingCount = 100
	for _, pause := range []time.Duration{350 * time.Millisecond, 650 * time.Millisecond, 2 * time.Second} {
		f := newFixture(t)
		peakRate := peakLaneShare * float64(f.config.Genesis.LaneCount) * getLaneCapacity(f.config.Genesis) / rateWindow.Seconds()
		recordTick := func(elapsed time.Duration) {
			f.now = f.now.Add(elapsed)
			f.congestion.recentLaneEntryCount += peakRate * elapsed.Seconds()
			f.congestion.recordTick(f.now, min(elapsed, time.Second), &f.config, pendingCount, 0)
			require.False(t, f.congestion.wereLanesFull(f.now), "pause of %v", pause)
		}
		for index := range 100 {
			if recordTick(testTick); index == 50 {
				recordTick(pause)
			}
		}
	}
}

func TestShortPauseOfABusyGatewayIsNoQueueDelay(t *testing.T) {
	f := newFixture(t)
	f.runFor(3 * time.Second)
	f.router.medianDelay = minTimeout / 2
	f.submitBacklog(2 * minOverdueCount)
	f.runFor(150 * time.Millisecond)
	f.now = f.now.Add(600 * time.Millisecond)
	f.runFor(2 * testTick)
	require.EqualValues(t, maxTrackedPayments, f.controller.limit)
}
