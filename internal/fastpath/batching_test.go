package fastpath

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/validatortest"
)

func TestRelayedBatchWaitsForARoundUnlessTheLastWasFull(t *testing.T) {
	for _, wasBatchFull := range []bool{false, true} {
		f := newFixture(t)
		candidate := f.CreatePayment(1)
		f.sampleRoute, f.lanes.wasBatchFull = f.buildSampleRoute(), wasBatchFull
		f.forwardPayment(candidate)
		f.tickBatcher(f.Now)
		f.RunJobs()
		require.Equal(t, wasBatchFull, len(f.Voter.ListEntries(nil, candidate)) == 1)
		f.runRound(f.Now)
		f.RunJobs()
		require.Len(t, f.Voter.ListEntries(nil, candidate), 1)
	}
}

func TestBatcherStaysInTheClosingEpochWhileItsSampleIsBehind(t *testing.T) {
	for name, test := range map[string]struct {
		age           time.Duration
		editFixture   func(*fixture)
		expectsSwitch bool
	}{
		"behind":                      {2 * switchDelay, func(*fixture) {}, false},
		"current, before the delay":   {switchDelay / 2, func(f *fixture) { f.memberLag = 0 }, false},
		"current":                     {switchDelay, func(f *fixture) { f.memberLag = 0 }, true},
		"silent for two checkpoints":  {switchDelay, func(f *fixture) { f.memberLag = 2 }, true},
		"behind for half of a period": {testTiming.EpochInterval * 3 / 8, func(*fixture) {}, true},
		"behind, with stalled rounds": {switchDelay, func(f *fixture) { f.rounds.isStalled = true }, true},
		"behind, after the freeze":    {switchDelay, func(f *fixture) { f.Voter.Freeze() }, true},
		"behind, without an old lane": {switchDelay, func(f *fixture) { f.epochs[0].batchers = nil }, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			closing, open := f.epochs[0], f.epochs[1]
			f.memberLag = 1
			test.editFixture(f)
			now, expected := open.openedAt.Add(test.age), closing.number
			if test.expectsSwitch {
				expected = open.number
			}
			require.Equal(t, expected, f.selectBatchEpoch(now).number)
			f.memberLag = 1
			require.Equal(t, expected, f.selectBatchEpoch(now).number, "a batcher never returns to the closing epoch")
		})
	}
}

func TestLargeNetworkHandsOverALaneOnceTheSampleHasOpenedTheEpoch(t *testing.T) {
	f := newFixture(t)
	closing, open := f.epochs[0], f.epochs[1]
	f.sampleRoute, closing.batchers = f.buildSampleRoute(), nil
	for _, f.memberLag = range []uint64{1, 0} {
		require.Equal(t, open.number-f.memberLag, f.selectBatchEpoch(open.openedAt.Add(switchDelay)).number)
	}
}

// An ended chain takes no batch, so each further one would have the same height: a fork proof against an honest batcher.
func TestBatcherSignsNoBatchAfterItsLaneHasEnded(t *testing.T) {
	for _, hasEnded := range []bool{false, true} {
		f := newFixture(t)
		if hasEnded {
			f.AddVerifiedBatch(f.sealNextBatch(0, *f.CreatePayment(1), *f.CreatePayment(1, validatortest.SetAmount(2))))
		}
		for wallet := uint64(2); wallet < 4; wallet++ {
			f.forwardPayment(f.CreatePayment(wallet))
			f.tickBatcher(f.Now)
			f.RunJobs()
		}
		require.Equal(t, !hasEnded, len(f.Actions.Messages) > 0, "the batcher broadcasts a batch")
	}
}

func TestBothLiveEpochsShareTheBudgetOfABatcher(t *testing.T) {
	f := newFixture(t)
	batch := f.sealNextBatch(1)
	for !f.epochs[1].lanes[1].budget.IsOverdrawn(f.Now) {
		f.admitBatch(f.Now, 1, batch.Sealed)
	}
	require.True(t, f.epochs[0].lanes[1].budget.IsOverdrawn(f.Now))
	next := f.newEpoch(f.Now, 1)
	next.batchers = []protocol.ValidatorIndex{0, 4, 2, 3}
	f.setEpochs(f.epochs[1], next)
	require.False(t, next.lanes[1].budget.IsOverdrawn(f.Now), "the budget of a successor")
}
