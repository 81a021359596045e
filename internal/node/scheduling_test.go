package node

import (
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

func TestSchedulingWaitIsTheLongestOfTheTickTheInputAndTheRunQueue(t *testing.T) {
	now := time.Unix(1000, 0)
	var meter schedulingMeter
	require.Zero(t, meter.measureWait(now), "first tick")
	meter.tickDueAt = now.Add(-time.Millisecond)
	require.Equal(t, time.Millisecond, meter.measureWait(now))
	meter.recordIteration(now.Add(-time.Second), true)
	meter.recordIteration(now, true)
	require.Equal(t, time.Second, meter.measureWait(now))
	meter.recordIteration(now, false)
	meter.runQueue.result = make(chan time.Duration, 1)
	meter.runQueue.result <- 7 * time.Millisecond
	require.Equal(t, 7*time.Millisecond, meter.measureWait(now))
}
