package batcher

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/payerchain"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/payment"
)

// fixture is the batcher of lane 0.
type fixture struct {
	*validatortest.Fixture
	t             *testing.T
	batcher       *Batcher
	isStalled     bool
	fitCount      func(int) int
	impairedLanes []int
}

func newFixture(t *testing.T) fixture {
	f, activity := validatortest.New(t), &payerchain.Activity{}
	f.OnEntry = activity.RecordEntry
	config := Config{Members: f.Members, Actions: &f.Actions, Ledger: f.Ledger, Entries: f.Voter, Accounts: f.Tracker, Activity: activity}
	return fixture{Fixture: f, t: t, batcher: New(config)}
}

func (f fixture) forwardPayments(gateway protocol.ValidatorIndex, candidates ...*lane.Payment) {
	for _, candidate := range candidates {
		f.batcher.HandleForward(f.Now, gateway, EncodeForward(&candidate.Signed))
	}
}

// expectBatch packs up to limit payments after the reordering time, and gives them entries.
func (f fixture) expectBatch(limit int, expected ...*lane.Payment) {
	f.t.Helper()
	f.Now = f.Now.Add(maxReorderTime + time.Millisecond)
	var packed []lane.Payment
	target := Target{Epoch: f.Ledger.GetHeader().Number + validatortest.OpenEpoch, IsStalled: f.isStalled, FitCount: f.fitCount, Rules: lane.Rules{MaxBatchPayments: 100, MaxBatchRecords: testBatchRecords, TimeMillis: uint64(f.Now.UnixMilli())}}
	target.ImpairedLanes = f.impairedLanes
	f.batcher.PackPayments(f.Now, target, limit, func(_ time.Time, payments []lane.Payment) { packed = payments })
	f.RunJobs()
	if !slices.EqualFunc(packed, expected, func(actual lane.Payment, expected *lane.Payment) bool { return actual.ID == expected.ID }) {
		f.t.Fatalf("the batch has the %d payments %+v, expected %d other ones", len(packed), packed, len(expected))
	}
	for index := range packed {
		f.AddEntry(0, &packed[index], snow.Voted)
	}
}

func TestBatcherPacksOnlyValidPayments(t *testing.T) {
	f := newFixture(t)
	first, second, forged := f.CreatePayment(1), f.CreatePayment(3), f.CreatePayment(9)
	forged.Signature[0] ^= 1
	f.AddEntry(1, f.CreatePayment(8), snow.Preferred)
	f.forwardPayments(1, first, second, f.CreatePayment(3, validatortest.SetAmount(2)), f.CreatePayment(8, validatortest.SetAmount(2)),
		f.CreatePayment(4, validatortest.SetAmount(genesis.TestWalletBalance+1)), f.CreatePayment(5, func(fields *payment.Payment) { fields.ExpiresAt = 1000 }))
	f.forwardPayments(3, forged)
	f.expectBatch(100, first, second)
	f.forwardPayments(3, f.CreatePayment(10))
	f.expectBatch(100)
}

func TestBatcherPacksNoPaymentBehindAGap(t *testing.T) {
	f := newFixture(t)
	first, second, third := f.CreatePayment(1), f.CreatePayment(1, validatortest.SetSequence(1)), f.CreatePayment(1, validatortest.SetSequence(2))
	f.AddEntry(1, f.CreatePayment(2, validatortest.SetSequence(5)), snow.Voted) // from a faulty batcher
	f.forwardPayments(1, third, second, f.CreatePayment(2, validatortest.SetSequence(6)))
	f.expectBatch(100)
	f.forwardPayments(2, first)
	f.expectBatch(100, first, second, third)
}

func TestBatcherPacksNoPaymentThatEarlierEntriesLeaveUnfunded(t *testing.T) {
	f := newFixture(t)
	first := f.CreatePayment(1, validatortest.SetAmount(genesis.TestWalletBalance))
	f.forwardPayments(1, first, f.CreatePayment(1, validatortest.SetSequence(1)), f.CreatePayment(1, validatortest.SetSequence(2)))
	f.expectBatch(100, first)
	f.expectBatch(100)
}

func TestBatcherPacksNoPaymentBehindOpenRivals(t *testing.T) {
	f := newFixture(t)
	f.AddEntry(1, f.CreatePayment(1), snow.Preferred)
	f.AddEntry(2, f.CreatePayment(1, validatortest.SetAmount(2)), snow.Preferred)
	f.forwardPayments(1, f.CreatePayment(1, validatortest.SetSequence(1)))
	f.expectBatch(100)
}

func TestBatcherPacksNoSecondEntryWhileAllLanesAreSlow(t *testing.T) {
	f := newFixture(t)
	retried := f.CreatePayment(1)
	f.AddEntry(1, retried, snow.Voted)
	f.DelayAllLanes()
	f.forwardPayments(1, retried)
	f.expectBatch(100)
	for laneIndex := range validatortest.LaneCount {
		f.DecidePayment(laneIndex, f.CreatePayment(uint64(2+laneIndex)))
	}
	f.Voter.Step()
	f.forwardPayments(1, retried)
	f.expectBatch(100, retried)
}

func TestOnlyAnUnimpairedLanePacksAnEntryOfAnImpairedOneBeforeItLags(t *testing.T) {
	f := newFixture(t)
	retried := f.CreatePayment(1)
	f.AddEntry(1, retried, snow.Voted)
	f.DelayAllLanes()
	for _, f.impairedLanes = range [][]int{{2}, {0, 1}} {
		f.forwardPayments(1, retried)
		f.expectBatch(100)
	}
	f.impairedLanes = []int{1}
	f.forwardPayments(1, retried)
	f.expectBatch(100, retried)
}

func TestBatcherPacksNoSecondEntryWhileTheRoundsStall(t *testing.T) {
	f := newFixture(t)
	retried, other := f.CreatePayment(1), f.CreatePayment(2)
	f.AddEntry(1, retried, snow.Preferred)
	f.isStalled = true
	f.forwardPayments(1, retried, other)
	f.expectBatch(100, other)
	f.isStalled = false
	f.forwardPayments(1, retried)
	f.expectBatch(100, retried)
}

func TestEachRecentFinalPaymentPermitsOneEntryBehindAGap(t *testing.T) {
	f := newFixture(t)
	f.DecidePayment(1, f.CreatePayment(1))
	f.DecidePayment(1, f.CreatePayment(1, validatortest.SetSequence(1)))
	first, second := f.CreatePayment(1, validatortest.SetSequence(3)), f.CreatePayment(1, validatortest.SetSequence(4))
	f.forwardPayments(1, first, second, f.CreatePayment(1, validatortest.SetSequence(5)))
	f.expectBatch(100, first, second)
	f.expectBatch(100)
}

func TestBatcherPrefersBalancePerRecentPayment(t *testing.T) {
	f := newFixture(t)
	f.DecidePayment(1, f.CreatePayment(1, validatortest.SetAmount(genesis.TestWalletBalance-100)))
	for sequence := range uint64(3) {
		f.DecidePayment(1, f.CreatePayment(2, validatortest.SetSequence(sequence)))
	}
	poor, busy, idle := f.CreatePayment(1, validatortest.SetSequence(1)), f.CreatePayment(2, validatortest.SetSequence(3)), f.CreatePayment(3)
	f.forwardPayments(1, poor, busy, idle)
	f.expectBatch(2, idle, busy)
	f.expectBatch(2, poor)
}

func TestFullQueueKeepsOtherGatewaysAndHighPriorities(t *testing.T) {
	f := newFixture(t)
	limit, behindGap := maxQueuedBatches*f.Members.MaxBatchPayments, f.CreatePayment(1, validatortest.SetSequence(1))
	for range 4 * limit {
		f.forwardPayments(1, behindGap)
	}
	first, second := f.CreatePayment(2), f.CreatePayment(3)
	f.forwardPayments(2, first)
	if length := len(f.batcher.queue); length != 2*limit+1 {
		t.Fatalf("%d payments are queued, expected %d", length, 2*limit+1)
	}
	f.expectBatch(100, first)
	f.forwardPayments(1, second)
	f.expectBatch(100, second)
	if length := len(f.batcher.queue); length > limit {
		t.Fatalf("%d payments are queued after a batch, expected at most %d", length, limit)
	}
}

func TestBatcherDefersTheNewestPaymentsThatDoNotFit(t *testing.T) {
	f := newFixture(t)
	candidates := []*lane.Payment{f.CreatePayment(1), f.CreatePayment(2, validatortest.SetSequence(1)), f.CreatePayment(2)}
	for _, candidate := range candidates {
		f.Now = f.Now.Add(time.Millisecond)
		f.forwardPayments(1, candidate)
	}
	f.fitCount = func(availableCount int) int { return availableCount - 1 }
	f.expectBatch(100, candidates[0]) // The second oldest follows the newest in its payer's sequence.
	f.fitCount = nil
	f.expectBatch(100, candidates[2], candidates[1])
}

// Validators end a lane that holds a payment and its void.
func TestVoidsSkipExactlyTheCoinsOfAShortenedBatch(t *testing.T) {
	const paymentCount = 6
	for keptCount := 1; keptCount < paymentCount; keptCount++ {
		for _, isOldestFirst := range []bool{true, false} {
			f := newFixture(t)
			voids := NewVoidBatcher(f.batcher, nil)
			for index := range uint64(paymentCount) {
				balanceBits := 2 + index // The balance sets the order of the batch.
				if isOldestFirst {
					balanceBits = 2 + paymentCount - index
				}
				f.DecidePayment(1, f.CreatePayment(1+index, validatortest.SetAmount(genesis.TestWalletBalance-1<<balanceBits)))
				candidate := f.CreatePayment(1+index, validatortest.SetSequence(1))
				void := f.SignPayerVoid(1+index, candidate)
				f.Now = f.Now.Add(time.Millisecond)
				f.forwardPayments(1, candidate)
				voids.HandleForward(f.Now, 1, EncodeVoidForward(&void))
			}
			target := Target{Epoch: validatortest.OpenEpoch, Rules: lane.Rules{MaxBatchPayments: 100}, FitCount: func(int) int { return keptCount }}
			entryCounts := map[payment.Address]int{}
			f.batcher.PackPayments(f.Now, target, paymentCount, func(_ time.Time, packed []lane.Payment) {
				require.Len(t, packed, keptCount)
				for index := range packed {
					entryCounts[packed[index].Payer]++
				}
			})
			voids.PackVoids(target, func(_ time.Time, packed []payment.Void) {
				for index := range packed {
					entryCounts[packed[index].Target.Payer]++
				}
			})
			slices.Reverse(f.Actions.Jobs) // The job of the voids ends first.
			f.RunJobs()
			require.Equal(t, slices.Repeat([]int{1}, paymentCount), slices.Collect(maps.Values(entryCounts)))
		}
	}
}

// The batcher's own voter does not list a void that it opposes, but other validators can.
func TestBatcherPacksNoRivalOfAnOpposedVoidInItsChain(t *testing.T) {
	f := newFixture(t)
	voids, candidate := NewVoidBatcher(f.batcher, nil), f.CreatePayment(1)
	void, voidCount := f.SignPayerVoid(1, candidate), 0
	voids.HandleForward(f.Now, 1, EncodeVoidForward(&void))
	voids.PackVoids(Target{Epoch: validatortest.OpenEpoch, Rules: lane.Rules{MaxBatchPayments: 100}}, func(_ time.Time, packed []payment.Void) { voidCount = len(packed) })
	f.RunJobs()
	require.Equal(t, 1, voidCount)
	f.forwardPayments(1, candidate)
	f.expectBatch(100)
	f.ApplyCheckpoint()
	f.forwardPayments(1, candidate)
	f.expectBatch(100, candidate)
}

// Such a payment would make the batch invalid, and get its batcher banned.
func TestBatcherPacksNoPaymentBeyondTheLatestExpiry(t *testing.T) {
	f := newFixture(t)
	latest := f.CreatePayment(1, func(fields *payment.Payment) { fields.ExpiresAt = payment.MaxExpiresAt })
	f.forwardPayments(1, latest, f.CreatePayment(2, func(fields *payment.Payment) { fields.ExpiresAt = payment.MaxExpiresAt + 1 }))
	f.expectBatch(100, latest)
}

func TestCopiesInAFaultyLaneCannotMakeABatcherPackARivalOfItsOwnEntry(t *testing.T) {
	f := newFixture(t)
	rival := f.CreatePayment(1, validatortest.SetAmount(2))
	f.AddEntry(0, f.CreatePayment(1), snow.Preferred)
	for range 100 {
		f.AddEntry(1, rival, snow.Preferred)
	}
	if f.batcher.needsEntry(Target{Epoch: validatortest.OpenEpoch, Lane: 0}, rival, false) {
		t.Fatal("the batcher of lane 0 selects a rival of an entry in its own chain")
	}
}
