package fastpath

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
)

func TestGracePeriodEndsEarlyOnlyIfACheckpointIsNeeded(t *testing.T) {
	f := newFixture(t)
	const gracePeriod = 1500 * time.Millisecond
	split := snow.Progress{HasSplitVote: true, IsClosingDecided: true, ClosingIdleTicks: splitSettleTicks}
	for name, test := range map[string]struct {
		progress    snow.Progress
		isStalled   bool
		expectedAge time.Duration
	}{
		"settled":                       {snow.Progress{IsClosingSettled: true, IsClosingDecided: true, ClosingIdleTicks: 100}, false, gracePeriod},
		"split vote":                    {split, false, gracePeriod / 2},
		"split vote, undecided batch":   {snow.Progress{HasSplitVote: true, ClosingIdleTicks: 100}, false, gracePeriod},
		"split vote, rising confidence": {snow.Progress{HasSplitVote: true, IsClosingDecided: true}, false, 4 * time.Second},
		"stalled":                       {snow.Progress{PendingEntryCount: 1}, true, stalledGracePeriod},
		"stalled, no payment":           {snow.Progress{IsClosingSettled: true}, true, gracePeriod},
	} {
		f.rounds.isStalled = test.isStalled
		end := f.epochs[1].openedAt.Add(test.expectedAge)
		require.False(t, f.isGracePeriodOver(end.Add(-time.Millisecond), test.progress), name)
		require.True(t, f.isGracePeriodOver(end, test.progress), name)
	}
}

func TestOnlyALargeCheckpointOfALargeNetworkWaitsForItsExecution(t *testing.T) {
	f := newFixture(t)
	drawLongestDelay := func(paymentCount int) (longest time.Duration) {
		bundle := &checkpoint.Bundle{Batches: []*lane.Sealed{{SignedHeader: lane.SignedHeader{Header: lane.Header{PaymentCount: paymentCount}}}}}
		for range 100 {
			longest = max(longest, f.DrawApplyDelay(bundle))
		}
		return longest
	}
	require.Zero(t, drawLongestDelay(30_000))
	f.sampleRoute = f.buildSampleRoute()
	require.Zero(t, drawLongestDelay(1000))
	require.InDelta(t, maxApplyDelay, drawLongestDelay(100_000), float64(maxApplyDelay/10))
	f.rounds.isStalled = true
	require.Zero(t, drawLongestDelay(30_000))
}

func TestStalledEpochEndsAtTheLockOfThePreviousCheckpoint(t *testing.T) {
	for name, test := range map[string]struct {
		epochNumber               uint64
		hasPreviousEnded, isEnded bool
	}{
		"ordinary epoch":                    {voidEpochInterval - 1, true, true},
		"epoch for voids":                   {voidEpochInterval, true, false},
		"the previous had its grace period": {voidEpochInterval, false, true},
	} {
		f := newFixture(t)
		candidate := f.CreatePayment(1)
		f.forwardPayment(candidate)
		f.detectFailures(f.Now) // No member has sent a status.
		f.rounds.isStalled = true
		require.Zero(t, f.getOpenEpochEnd(), "without a lock")
		f.lockTime = f.Now
		f.sealBatch(f.Now)
		require.Empty(t, f.Actions.Jobs, "packing jobs after the lock")
		if f.epochs[1].number = test.epochNumber; test.hasPreviousEnded {
			f.epochs[0].endedAt = f.Now
		}

		f.AdvanceEpoch(f.Now.Add(stalledGracePeriod), 0)
		require.Equal(t, test.isEnded, f.isGracePeriodOver(f.Now.Add(stalledGracePeriod), snow.Progress{PendingEntryCount: 1}), name)
	}
}

func TestBatcherRepeatsThePaymentsThatAStalledCheckpointOmits(t *testing.T) {
	f := newFixture(t)
	eligible, omitted := f.CreatePayment(1), f.CreatePayment(2)
	sealPayment := func(candidate *lane.Payment) {
		f.forwardPayment(candidate)
		f.sealBatch(f.Now)
		f.RunJobs()
	}
	sealPayment(eligible)
	sealPayment(omitted)
	f.AdvanceEpoch(f.Now, 0)
	f.epochs[1].number = f.epochs[0].number + 1
	f.rounds.isStalled, f.proposal = true, &checkpoint.Proposal{}
	f.proposal.Eligible = []checkpoint.EligibleBatch{{ChainHeader: checkpoint.ChainHeader{Hash: f.epochs[0].GetBatches(0)[0].Hash}}}
	sealPayment(eligible)
	sealPayment(omitted)
	require.Len(t, f.Voter.ListEntries(nil, eligible), 1)
	require.Len(t, f.Voter.ListEntries(nil, omitted), 2)
	require.True(t, f.epochs[1].GetBatches(0)[0].VerifySignatures())
}

func TestFrozenEpochRetainsALateBatchOutsideItsChain(t *testing.T) {
	f := newFixture(t)
	f.Voter.Freeze()
	batch := lane.Seal(f.Members.NetworkID, f.Keyrings[1], f.epochs[0].GetNextHeader(1), []lane.Payment{*f.CreatePayment(1)})
	f.DeliverBatch(f.Now, 1, GetBatchTopic(&batch.Header), batch.Encoded)
	f.RunJobs()
	require.Empty(t, f.GetClosingLanes().GetChain(1))
	require.Equal(t, batch.Hash, f.GetClosingLanes().FindReceivedBatch(1, 0).Hash)
}

func TestStartingOutageEndsOnlyADecidedEpoch(t *testing.T) {
	f := newFixture(t)
	halfway := f.epochs[1].openedAt.Add(f.getGracePeriod() / 2)
	decided := snow.Progress{IsClosingDecided: true, PendingEntryCount: 1}
	require.False(t, f.isGracePeriodOver(halfway, decided), "without an outage")
	f.detector.SetMembers([]protocol.ValidatorIndex{0, 1, 2, 3}, []protocol.ValidatorIndex{0, 1, 2, 3})
	for member, age := range []time.Duration{0, 0, 0, RefreshInterval} {
		f.detector.RecordStatus(halfway.Add(-age), protocol.ValidatorIndex(member), false)
	}
	f.detectFailures(halfway)
	require.False(t, f.isGracePeriodOver(halfway.Add(-time.Millisecond), decided))
	require.False(t, f.isGracePeriodOver(halfway, snow.Progress{PendingEntryCount: 1}))
	require.True(t, f.isGracePeriodOver(halfway, decided))
}
