package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/validatortest"
)

func TestPauseOfTheGatewayIsNoQueueDelay(t *testing.T) {
	f := newFixture(t)
	f.runFor(3 * time.Second)
	f.submitBacklog(2 * minOverdueCount)
	f.runFor(validatortest.TickInterval)
	f.Now = f.Now.Add(2 * time.Second)
	f.runFor(time.Second)
	require.EqualValues(t, maxTrackedPayments, f.controller.limit, "limit 1 s after the pause")
	f.runFor(3 * time.Second)
	require.True(t, f.isNewPaymentDeclined(), "the payments still have no entry")
}

func TestEntriesOfAPauseDoNotFillTheLanes(t *testing.T) {
	const pendingCount = 100
	for _, pause := range []time.Duration{350 * time.Millisecond, 650 * time.Millisecond, 2 * time.Second} {
		f := newFixture(t)
		peakRate := peakLaneShare * float64(f.config.Members.LaneCount) * getLaneCapacity(f.config.Members) / rateWindow.Seconds()
		recordTick := func(elapsed time.Duration) {
			f.Now = f.Now.Add(elapsed)
			f.congestion.recentLaneEntryCount += peakRate * elapsed.Seconds()
			f.congestion.recordTick(f.Now, min(elapsed, time.Second), &f.config, pendingCount, 0)
			require.False(t, f.congestion.wereLanesFull(f.Now), "pause of %v", pause)
		}
		for index := range 100 {
			if recordTick(validatortest.TickInterval); index == 50 {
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
	f.Now = f.Now.Add(600 * time.Millisecond)
	f.runFor(2 * validatortest.TickInterval)
	require.EqualValues(t, maxTrackedPayments, f.controller.limit)
}

// runPacedRounds calls Tick only every 400 ms, as a replica does at its longest interval between rounds.
// Every fourth round is late by lateness.
func (f *fixture) runPacedRounds(roundCount int, lateness time.Duration) {
	for index := range roundCount {
		roundTime := f.Now.Add(400 * time.Millisecond)
		for f.Now = f.Now.Add(validatortest.TickInterval); f.Now.Before(roundTime); f.Now = f.Now.Add(validatortest.TickInterval) {
			f.RecordPacedTick(f.Now)
		}
		if f.Now = roundTime; index%4 == 0 {
			f.Now = f.Now.Add(lateness)
		}
		f.RunJobs()
		f.Tick(f.Now, false)
	}
}

// KB230.
func TestLatePacedRoundIsNoPause(t *testing.T) {
	for _, lateness := range []time.Duration{0, 60 * time.Millisecond, 300 * time.Millisecond} {
		f := newFixture(t)
		f.runFor(3 * time.Second)
		f.submitBacklog(2 * minOverdueCount)
		f.runFor(validatortest.TickInterval)
		f.runPacedRounds(20, lateness)
		require.True(t, f.congestion.isActive(f.Now), "congestion with a lateness of %v", lateness)
		require.True(t, f.isNewPaymentDeclined(), "decline with a lateness of %v", lateness)
	}
}

func TestPauseBetweenPacedRoundsIsNoQueueDelay(t *testing.T) {
	f := newFixture(t)
	f.runFor(3 * time.Second)
	f.router.medianDelay = minTimeout / 2
	f.submitBacklog(2 * minOverdueCount)
	f.runFor(validatortest.TickInterval)
	f.runPacedRounds(3, minBusyPauseDuration)
	require.EqualValues(t, maxTrackedPayments, f.controller.limit)
}
