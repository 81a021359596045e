package fastpath

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/batcher"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
)

// takeStatusCount empties the output, returns each status to its sender, and counts them.
func (f *fixture) takeStatusCount() (count int) {
	messages := f.Actions.SyncedMessages
	f.Actions.SyncedMessages, f.Actions.Records = nil, nil
	for _, message := range messages {
		if wire.Kind(message.Payload[0]) == wire.KindStatus {
			f.HandleMessage(f.Now, 0, message.Payload)
			count++
		}
	}
	return count
}

// startInterimSteps runs a round, and lets a tick pass.
func (f *fixture) startInterimSteps() {
	f.runRound(f.Now)
	f.takeStatusCount()
	f.Now = f.Now.Add(testTiming.Tick)
}

func TestInterimStepLogsAndSendsAVoteOnlyWithSpareCapacity(t *testing.T) {
	for name, test := range map[string]struct {
		beforeRound, afterRound func(*fixture)
		expected                snow.Confidence
	}{
		"spare capacity": {expected: snow.Voted},
		"queue delay":    {beforeRound: func(f *fixture) { f.hasQueueDelay = true }},
		"stalled rounds": {beforeRound: func(f *fixture) { f.rounds.isStalled = true }},
		"following":      {afterRound: func(f *fixture) { f.isFollowing = true }},
		"unsent status":  {afterRound: func(f *fixture) { f.interim.awaitsOwnStatus = true }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			if test.beforeRound != nil {
				test.beforeRound(f)
			}
			if f.startInterimSteps(); test.afterRound != nil {
				test.afterRound(f)
			}
			candidate := f.CreatePayment(1)
			batch := f.sealNextBatch(1, *candidate)
			f.AddVerifiedBatch(batch)
			f.nameChain(batch.Sealed, 1, 1+f.Members.Parameters.Alpha, false)
			f.RunInterimStep(f.Now)
			require.Equal(t, test.expected, f.Voter.ListEntries(nil, candidate)[0].Confidence)
			if test.expected == snow.Voted {
				require.Equal(t, []wire.RecordKind{wire.RecordBatch, wire.RecordConfidence}, listKinds(f.Actions.Records))
			}
			require.Equal(t, int(test.expected), f.takeStatusCount())
		})
	}
}

func listKinds(records []protocol.Record) (kinds []wire.RecordKind) {
	for _, record := range records {
		kinds = append(kinds, record.Kind)
	}
	return kinds
}

func TestInterimStatusesStayWithinTheirBudget(t *testing.T) {
	const duration, batchCount = 100 * time.Millisecond, 100
	f := newFixture(t)
	f.startInterimSteps()
	statusCount := 0
	for range batchCount {
		f.Now = f.Now.Add(duration / batchCount)
		f.AddVerifiedBatch(f.sealNextBatch(1))
		f.RunInterimStep(f.Now)
		statusCount += f.takeStatusCount()
	}
	require.InDelta(t, int(duration/minStepInterval)+stepBurstCount, statusCount, 1)
}

func TestForwardIsSealedOnArrivalOnceInHalfATick(t *testing.T) {
	f := newFixture(t)
	f.startInterimSteps()
	countEntries := func(wallet uint64) int {
		candidate := f.CreatePayment(wallet)
		f.HandleMessage(f.Now, 0, batcher.EncodeForward(&candidate.Signed))
		f.RunInterimStep(f.Now)
		f.RunJobs()
		return len(f.Voter.ListEntries(nil, candidate))
	}
	require.Equal(t, 1, countEntries(1))
	f.Now = f.Now.Add(testTiming.Tick/2 - time.Millisecond)
	require.Zero(t, countEntries(2))
	f.Now = f.Now.Add(time.Millisecond)
	require.Equal(t, 1, countEntries(3))
}

func TestLargeNetworkSealsOnceAheadOfEachRound(t *testing.T) {
	const roundInterval = 200 * time.Millisecond
	f := newFixture(t)
	f.sampleRoute, f.hasQueueDelay = f.buildSampleRoute(), true
	f.Now = f.Now.Add(time.Second)
	f.runRound(f.Now)
	f.rounds.meanInterval = roundInterval
	countEntriesAfter := func(wait time.Duration, wallet uint64, run func(time.Time)) int {
		candidate := f.CreatePayment(wallet)
		f.Now = f.Now.Add(wait)
		f.HandleMessage(f.Now, 0, batcher.EncodeForward(&candidate.Signed))
		run(f.Now)
		f.RunJobs()
		return len(f.Voter.ListEntries(nil, candidate))
	}
	require.Zero(t, countEntriesAfter(roundInterval/2, 1, f.sealAheadOfRound))
	require.Equal(t, 1, countEntriesAfter(roundInterval/2-testTiming.Tick/sealLeadDivisor, 2, f.sealAheadOfRound))
	require.Zero(t, countEntriesAfter(testTiming.Tick, 3, f.runRound))
}

func TestRoundOfALargeNetworkDecidesAfterItsStatusHasLeft(t *testing.T) {
	f := newFixture(t)
	f.sampleRoute, f.hasQueueDelay = f.buildSampleRoute(), true
	candidate, lastRound := f.CreatePayment(1), snow.Confidence(f.Members.Parameters.Beta-1)
	batch := f.sealNextBatch(1, slices.Repeat([]lane.Payment{*candidate}, minSplitEntryCount)...)
	f.Voter.RestoreBatch(batch, snow.Claim{Confidence: lastRound})
	status := snow.Status{Lanes: []snow.LaneStatus{{Epoch: batch.Epoch, Lane: 1, ChainHash: snow.Salt{}.HashChain(batch.Hash), Claims: []snow.Claim{{Confidence: lastRound}}}}}
	for member := range protocol.ValidatorIndex(f.Members.Parameters.Alpha) {
		f.Voter.CountStatus(member, status.Encode())
	}
	f.runRound(f.Now)
	require.False(t, f.Voter.ListEntries(nil, candidate)[0].IsDecided)
	require.Equal(t, 1, f.takeStatusCount())
	require.True(t, f.Voter.ListEntries(nil, candidate)[0].IsDecided)
	require.Equal(t, []wire.RecordKind{wire.RecordConfidence}, listKinds(f.Actions.Records))
}

func TestStatusesThatChangeNothingCauseFewSteps(t *testing.T) {
	f := newFixture(t)
	f.startInterimSteps()
	stepCount := 0
	for range 1000 {
		f.HandleMessage(f.Now, 1, (&snow.Status{}).Encode())
		if f.RunInterimStep(f.Now); !f.interim.isDue {
			stepCount++
		}
	}
	require.Equal(t, stepBurstCount*f.Members.Parameters.SampleSize+1, stepCount)
}
