package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// backlogFixture is a receiver on a virtual clock. Handling a datagram takes a millisecond, and discarding one a twentieth of that.
type backlogFixture struct {
	*receiver
	// nextArrivalTime is that of the first datagram in the socket.
	nextArrivalTime time.Duration
}

func newBacklogFixture(pauseDuration time.Duration) *backlogFixture {
	f := &backlogFixture{receiver: newReceiver(createOfflineTransport(0, 2))}
	f.now = pauseDuration
	return f
}

// runFor returns the time for which the last handled datagram has waited, and the number of handled ones.
func (f *backlogFixture) runFor(duration, arrivalInterval time.Duration) (delay time.Duration, handledCount int) {
	startTime := time.Unix(1_800_000_000, 0)
	for endTime := f.now + duration; f.now < endTime; f.nextArrivalTime += arrivalInterval {
		f.now = max(f.now, f.nextArrivalTime)
		invalidCount := f.counters.invalidPacketCount.Load()
		f.handleRead(startTime.Add(f.now), [][]byte{{0}}, startTime.Add(f.nextArrivalTime).UnixNano())
		if f.counters.invalidPacketCount.Load() == invalidCount {
			f.now += time.Millisecond / 20
			continue
		}
		delay, handledCount = f.now-f.nextArrivalTime, handledCount+1
		f.now += time.Millisecond
	}
	return delay, handledCount
}

// KB2320. Datagrams arrive as fast as the receiver handles them, or faster.
func TestStandingBacklogDelaysNoAnswerBeyondACheck(t *testing.T) {
	for _, arrivalInterval := range []time.Duration{time.Millisecond, time.Millisecond / 2} {
		f := newBacklogFixture(20 * time.Second)
		f.runFor(5*time.Second, arrivalInterval)
		for range 300 {
			delay, _ := f.runFor(probeTickInterval, arrivalInterval)
			require.Less(t, 2*delay, maxSilentCount*probeTimeout, "round trip at %v", f.now)
		}
		require.Positive(t, f.counters.receiveDropCount.Load())
	}
}

// KB2320.
func TestCheckDuringADiscardedBacklogFindsNoFailure(t *testing.T) {
	f := newProbeFixture(5, limitProbes(DefaultDatagramBytes))
	f.isPassed = limitProbes(0)
	inbound := &backlogFixture{receiver: newReceiver(f.Transport)}
	for f.now < time.Minute {
		inbound.runFor(f.now+probeTickInterval-inbound.now, time.Millisecond/2)
		f.runFor(probeTickInterval)
		require.True(t, f.peers[1].isAnswering(), "at %v", f.now)
	}
	f.runFor(10 * time.Second)
	require.False(t, f.peers[1].isAnswering(), "after the backlog")
}

func TestBacklogOfAPauseIsHandled(t *testing.T) {
	f := newBacklogFixture(10 * time.Second)
	delay, _ := f.runFor(5*time.Second, 20*time.Millisecond)
	require.Zero(t, delay)
	require.Zero(t, f.counters.receiveDropCount.Load())
}

func TestFloodLeavesTimeToHandleDatagrams(t *testing.T) {
	_, handledCount := newBacklogFixture(0).runFor(time.Minute, time.Millisecond/10)
	require.Greater(t, handledCount, 60_000/3)
}

func TestClockStepDiscardsNothing(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		var limiter backlogLimiter
		for now := time.Second; now < time.Minute; now += 100 * time.Millisecond {
			require.False(t, limiter.shouldDiscard(now, step), "datagram from before the step")
			require.False(t, limiter.shouldDiscard(now, 0))
		}
	}
}
