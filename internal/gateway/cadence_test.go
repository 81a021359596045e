package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/internal/wire"
)

// runRounds lets each of laneIndexes deliver a batch of paymentCount in each round.
func (f *fixture) runRounds(roundCount, paymentCount int, laneIndexes ...int) {
	for range roundCount {
		f.Now = f.Now.Add(validatortest.TickInterval)
		for _, laneIndex := range laneIndexes {
			f.RecordArrival(f.Now, laneIndex, protocol.ValidatorIndex(laneIndex), paymentCount)
		}
		f.Tick(f.Now, false)
	}
}

func newLargeNetworkFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.SetRoundInterval(validatortest.TickInterval)
	return f
}

func TestPausedLaneIsAvoidedWithoutALatePayment(t *testing.T) {
	f := newLargeNetworkFixture(t)
	f.runRounds(1, minLoadedPaymentCount, 0, 1, 2, 3)
	f.runRounds(pauseRounds-1, minLoadedPaymentCount, 0, 1, 3)
	require.Equal(t, []int{0, 1, 2, 3}, f.listUsedLanes())
	f.runRounds(1, minLoadedPaymentCount, 0, 1, 3)
	require.Equal(t, []int{0, 1, 3}, f.listUsedLanes())
	f.runRounds(int(pausedLaneTime/validatortest.TickInterval)-1, minLoadedPaymentCount, 0, 1, 2, 3)
	require.Equal(t, []int{0, 1, 3}, f.listUsedLanes(), "after the pause")
	f.runRounds(1, minLoadedPaymentCount, 0, 1, 2, 3)
	require.Equal(t, []int{0, 1, 2, 3}, f.listUsedLanes(), "after pausedLaneTime")
}

func TestPausedLaneIsPreferredToAnImpairedOne(t *testing.T) {
	f := newLargeNetworkFixture(t)
	f.runRounds(1, minLoadedPaymentCount, 0, 1, 2, 3)
	f.runRounds(pauseRounds, minLoadedPaymentCount, 0, 1, 3)
	f.RecordImpairment(f.Now, 0)
	f.RecordImpairment(f.Now, 1)
	require.Equal(t, []int{2, 3}, f.listUsedLanes())
}

func TestOtherGapsBetweenBatchesMarkNoLane(t *testing.T) {
	for name, runGap := range map[string]func(*fixture){
		"an idle lane": func(f *fixture) {
			f.runRounds(1, minLoadedPaymentCount-1, 2)
			f.runRounds(2*pauseRounds, minLoadedPaymentCount, 0, 1, 3)
		},
		"a pause of the gateway": func(f *fixture) {
			f.Now = f.Now.Add(time.Second)
			f.runRounds(1, minLoadedPaymentCount, 0, 1, 3)
		},
		"a lane with many batches": func(f *fixture) { f.runRounds(1, minLoadedPaymentCount, make([]int, 100)...) },
		"the last batch of a replaced batcher": func(f *fixture) {
			f.SetBatchers([]protocol.ValidatorIndex{0, 1, 4, 3})
			f.runRounds(1, minLoadedPaymentCount, 2)
			f.runRounds(2*pauseRounds, minLoadedPaymentCount, 0, 1, 3)
		},
	} {
		f := newLargeNetworkFixture(t)
		f.runRounds(1, minLoadedPaymentCount, 0, 1, 2, 3)
		runGap(f)
		require.Len(t, f.listUsedLanes(), validatortest.LaneCount, name)
	}
}

func TestLargeNetworkRepeatsNoHedgeAndFirstRetriesInOneLane(t *testing.T) {
	for isHedge, expectedCount := range map[bool]int{false: 2, true: 1} {
		f := newLargeNetworkFixture(t)
		f.Submit(f.Now, Submission{Payment: f.CreatePayment(1), Deadline: f.Now.Add(time.Minute), IsLowPriority: isHedge})
		timeout := f.router.getTimeout()
		f.runFor(timeout)
		require.Len(t, f.TakeRecipients(wire.KindForward), expectedCount, "forwards before the timeout; isHedge is %t", isHedge)
		f.runFor(validatortest.TickInterval)
		require.Len(t, f.TakeRecipients(wire.KindForward), 1, "the first retry")
		f.runFor(2*timeout + validatortest.TickInterval)
		require.Len(t, f.TakeRecipients(wire.KindForward), retryLaneCount, "the second retry")
	}
}
