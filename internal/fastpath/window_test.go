package fastpath

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/broadcast"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/validatortest"
)

const testMinWindow = minWindowEntryCount / validatortest.LaneCount

// addUndecidedBatch adds entryCount entries to a lane of epoch.
func (f *fixture) addUndecidedBatch(epoch *Epoch, laneIndex, entryCount int) {
	payments := slices.Repeat([]lane.Payment{*f.CreatePayment(uint64(2 + laneIndex))}, entryCount)
	f.AddVerifiedBatch(lane.Seal(f.Members.NetworkID, f.Keyrings[laneIndex], epoch.GetNextHeader(laneIndex), payments))
}

// addDecidedBatch adds entryCount entries to a lane of the open epoch, which the next updateWindows finds decided.
func (f *fixture) addDecidedBatch(laneIndex, entryCount int) {
	batch := f.sealNextBatch(laneIndex, slices.Repeat([]lane.Payment{*f.CreatePayment(uint64(8 + laneIndex))}, entryCount)...)
	f.epochs[1].lanes[laneIndex].chain.Add(batch)
	f.Voter.RestoreBatch(batch, snow.Claim{Confidence: snow.Confidence(f.Members.Parameters.Beta)})
	f.windows.addBatch(f.Now, batch)
}

func (f *fixture) advanceWindows(elapsed time.Duration) {
	f.Now = f.Now.Add(elapsed)
	f.updateWindows(f.Now)
}

func TestBatcherWaitsForItsUnsettledEntriesAtAnySizeAndInAStall(t *testing.T) {
	for _, isLarge := range []bool{false, true} {
		for _, isStalled := range []bool{false, true} {
			for creditCount := range 2 {
				f := newFixture(t)
				if f.rounds.isStalled = isStalled; isLarge {
					f.sampleRoute = f.buildSampleRoute()
				}
				f.addUndecidedBatch(f.epochs[1], 0, testMinWindow-creditCount)
				f.advanceWindows(maxWindowDuration)
				candidates := []*lane.Payment{f.CreatePayment(0), f.CreatePayment(1)}
				for _, candidate := range candidates {
					f.forwardPayment(candidate)
				}
				f.sealBatch(f.Now)
				f.RunJobs()
				entryCount := len(f.Voter.ListEntries(f.Voter.ListEntries(nil, candidates[0]), candidates[1]))
				require.Equal(t, creditCount, entryCount, "isLarge %t, isStalled %t", isLarge, isStalled)
			}
		}
	}
}

func TestWindowIsWhatTheLaneHasSettledInItsDuration(t *testing.T) {
	const settledCount = 3 * testMinWindow
	for _, hasSaturatedMembers := range []bool{false, true} {
		f := newFixture(t)
		f.hasSaturatedMembers = hasSaturatedMembers
		duration := f.getWindowDuration()
		require.Equal(t, hasSaturatedMembers, duration < maxWindowDuration)
		f.addDecidedBatch(0, settledCount)
		f.addUndecidedBatch(f.epochs[1], 0, testMinWindow)
		f.advanceWindows(0)
		require.Equal(t, math.MaxInt, f.countCredits(f.Now, 0), "credits while the entries are recent")
		f.advanceWindows(duration)
		require.Equal(t, settledCount-testMinWindow, f.countCredits(f.Now, 0))
		f.advanceWindows(time.Millisecond)
		require.Zero(t, f.countCredits(f.Now, 0))
	}
}

func TestWindowsReopenGradually(t *testing.T) {
	f := newFixture(t)
	f.addUndecidedBatch(f.epochs[1], 0, 2*testMinWindow)
	f.advanceWindows(maxWindowDuration)
	require.True(t, f.windows.areFull)
	f.addDecidedBatch(0, 1)
	f.advanceWindows(testTiming.Tick)
	require.Equal(t, 2*testMinWindow+1, f.countCredits(f.Now, 0))
	f.advanceWindows(maxWindowDuration)
	require.Equal(t, math.MaxInt, f.countCredits(f.Now, 0))
}

func TestFrozenEpochLeavesTheLeastWindowToTheOpenOne(t *testing.T) {
	f := newFixture(t)
	f.addUndecidedBatch(f.epochs[0], 0, 2*testMinWindow)
	f.advanceWindows(maxWindowDuration)
	require.Zero(t, f.countCredits(f.Now, 0))
	f.Voter.Freeze()
	require.Equal(t, testMinWindow, f.countCredits(f.Now, 0))
}

func TestBacklogOfAReplacedBatcherLeavesTheWindow(t *testing.T) {
	f := newFixture(t)
	f.addUndecidedBatch(f.epochs[0], 0, 2*testMinWindow)
	f.epochs[0].batchers[0], f.epochs[1].isBatching = 4, true
	f.advanceWindows(maxWindowDuration)
	require.Positive(t, f.countCredits(f.Now, 0))
}

func TestHalfOfTheBatchersCannotMakeTheWindowsFull(t *testing.T) {
	for fullCount := range validatortest.LaneCount + 1 {
		f := newFixture(t)
		for laneIndex := range validatortest.LaneCount {
			if f.addUndecidedBatch(f.epochs[1], laneIndex, testMinWindow-1); laneIndex < fullCount {
				f.addUndecidedBatch(f.epochs[1], laneIndex, 1)
			}
		}
		f.advanceWindows(maxWindowDuration)
		require.Equal(t, fullCount > validatortest.LaneCount/2, f.windows.areFull, "fullCount %d", fullCount)
	}
}

func TestReceiverRejectsOnlyALaneThatIsFarAboveTheOthers(t *testing.T) {
	f := newFixture(t)
	authorizeNextBatch := func() broadcast.Verdict {
		f.advanceWindows(testTiming.Tick)
		return f.AuthorizeBatch(1, GetBatchTopic(new(f.epochs[1].GetNextHeader(1))), 1)
	}
	limit := max(floodFactor*testMinWindow, floodBatchCount*f.Members.MaxBatchPayments)
	f.addUndecidedBatch(f.epochs[1], 1, limit)
	require.Equal(t, broadcast.Accept, authorizeNextBatch())
	f.addUndecidedBatch(f.epochs[1], 1, 1)
	require.Equal(t, broadcast.Reject, authorizeNextBatch())
	f.addUndecidedBatch(f.epochs[1], 2, limit/2)
	f.addUndecidedBatch(f.epochs[1], 3, limit/2)
	require.Equal(t, broadcast.Accept, authorizeNextBatch())
}

// KB2470.
func TestBurstOfAPromptLaneStaysBelowTheLimitOfItsReceivers(t *testing.T) {
	for creditCount := range 2 {
		f := newFixture(t)
		candidates := []*lane.Payment{f.CreatePayment(0), f.CreatePayment(1)}
		for _, candidate := range candidates {
			f.forwardPayment(candidate)
		}
		f.addUndecidedBatch(f.epochs[1], 0, f.getFloodLimit()-f.Members.MaxBatchPayments-creditCount)
		f.advanceWindows(0)
		require.Equal(t, math.MaxInt, f.countCredits(f.Now, 0))
		f.sealBatch(f.Now)
		f.RunJobs()
		require.Len(t, f.Voter.ListEntries(f.Voter.ListEntries(nil, candidates[0]), candidates[1]), creditCount)
	}
}

// laneWindowRecorder holds the arguments isLagging of SetLaneWindow.
type laneWindowRecorder struct {
	Gateway
	isLagging [validatortest.LaneCount]bool
}

func (r *laneWindowRecorder) SetLaneWindow(laneIndex int, _, isLagging bool) {
	r.isLagging[laneIndex] = isLagging
}

func TestOnlyALaneFarOlderOrFullerThanTheOthersLags(t *testing.T) {
	f := newFixture(t)
	recorder := &laneWindowRecorder{Gateway: f.gateway}
	f.gateway = recorder
	f.addUndecidedBatch(f.epochs[1], 0, 1)
	f.advanceWindows(2 * maxWindowDuration)
	require.Zero(t, recorder.isLagging, "the only busy lane")
	for laneIndex, entryCount := range map[int]int{1: lagFactor*testMinWindow + 1, 2: lagFactor * testMinWindow, 3: 1} {
		f.addUndecidedBatch(f.epochs[1], laneIndex, entryCount)
	}
	f.advanceWindows(maxWindowDuration)
	require.Equal(t, [...]bool{true, true, false, false}, recorder.isLagging)
}

func TestBatcherSealsFewerBatchesWhileDecisionsAreLate(t *testing.T) {
	f := newFixture(t)
	open := f.epochs[1]
	for laneIndex := range validatortest.LaneCount {
		f.addUndecidedBatch(open, laneIndex, 1)
	}
	isEarlyAfter := func(elapsed time.Duration) bool {
		f.lanes.packedAt = f.Now
		return f.isBatchEarly(f.Now.Add(elapsed), open, 0)
	}
	f.advanceWindows(windowBatchCount * testTiming.Tick)
	require.False(t, isEarlyAfter(testTiming.Tick))
	f.advanceWindows(time.Minute)
	require.True(t, isEarlyAfter(testTiming.Tick))
	require.False(t, isEarlyAfter(maxBatchInterval))
	f.lanes.wasBatchFull = true
	require.False(t, isEarlyAfter(testTiming.Tick))
}

// KB1902.
func TestFullWindowTakesOneBatchOfVoids(t *testing.T) {
	f := newFixture(t)
	f.addUndecidedBatch(f.epochs[1], 0, testMinWindow)
	f.advanceWindows(maxWindowDuration)
	require.True(t, f.hasVoidCredit(f.Now, 0))
	voids := f.sealNextBatch(0, *f.CreatePayment(1))
	voids.Voids = make([]lane.Void, 1)
	f.windows.addBatch(f.Now, voids)
	require.False(t, f.hasVoidCredit(f.Now, 0))
}

// KB1902.
func TestLateBatchOfAnAppliedEpochSettlesNoneOfTheOpenEpoch(t *testing.T) {
	f := newFixture(t)
	f.addUndecidedBatch(f.epochs[1], 0, testMinWindow)
	f.windows.addBatch(f.Now, lane.Seal(f.Members.NetworkID, f.Keyrings[0], lane.Header{Epoch: f.epochs[0].number - 1}, []lane.Payment{*f.CreatePayment(1)}))
	f.advanceWindows(maxWindowDuration)
	require.Equal(t, testMinWindow, f.windows.lanes[0].unsettledCount)
}
