package gateway

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/payment"
)

// batcherFixture is the batcher of lane 0.
type batcherFixture struct {
	*fixture
	batcher   *Batcher
	isStalled bool
	fitCount  func(int) int
}

func newBatcherFixture(t *testing.T) batcherFixture {
	f := newFixture(t)
	return batcherFixture{fixture: f, batcher: NewBatcher(f.config)}
}

func (f batcherFixture) forwardPayments(gateway protocol.ValidatorIndex, spends ...*lane.Payment) {
	for _, spend := range spends {
		f.batcher.HandleForward(f.now, gateway, EncodeForward(&spend.Signed))
	}
}

// expectBatch packs up to limit payments after the reordering time, and gives them entries.
func (f batcherFixture) expectBatch(limit int, expected ...*lane.Payment) {
	f.t.Helper()
	f.now = f.now.Add(maxReorderTime + time.Millisecond)
	var packed []lane.Payment
	target := Target{Epoch: f.state.GetHeader().Number + openEpoch, IsStalled: f.isStalled, FitCount: f.fitCount, Rules: lane.Rules{MaxBatchPayments: 100, TimeMillis: uint64(f.now.UnixMilli())}}
	f.batcher.Pack(f.now, target, limit, func(_ time.Time, payments []lane.Payment) { packed = payments })
	f.runJobs()
	if !slices.EqualFunc(packed, expected, func(actual lane.Payment, expected *lane.Payment) bool { return actual.ID == expected.ID }) {
		f.t.Fatalf("the batch has the %d payments %+v, expected %d other ones", len(packed), packed, len(expected))
	}
	for index := range packed {
		f.addEntry(0, &packed[index], snow.Voted)
	}
}

func TestBatcherPacksOnlyValidPayments(t *testing.T) {
	f := newBatcherFixture(t)
	first, second, forged := f.createPayment(1), f.createPayment(3), f.createPayment(9)
	forged.Signature[0] ^= 1
	f.addEntry(1, f.createPayment(8), snow.Preferred)
	f.forwardPayments(1, first, second, f.createPayment(3, setAmount(2)), f.createPayment(8, setAmount(2)),
		f.createPayment(4, setAmount(genesis.TestWalletBalance+1)), f.createPayment(5, func(fields *payment.Payment) { fields.ExpiresAt = 1000 }))
	f.forwardPayments(3, forged)
	f.expectBatch(100, first, second)
	f.forwardPayments(3, f.createPayment(10))
	f.expectBatch(100)
}

func TestBatcherPacksNoPaymentBehindAGap(t *testing.T) {
	f := newBatcherFixture(t)
	first, second, third := f.createPayment(1), f.createPayment(1, setSequence(1)), f.createPayment(1, setSequence(2))
	f.addEntry(1, f.createPayment(2, setSequence(5)), snow.Voted) // from a faulty batcher
	f.forwardPayments(1, third, second, f.createPayment(2, setSequence(6)))
	f.expectBatch(100)
	f.forwardPayments(2, first)
	f.expectBatch(100, first, second, third)
}

func TestBatcherPacksNoPaymentThatEarlierEntriesLeaveUnfunded(t *testing.T) {
	f := newBatcherFixture(t)
	first := f.createPayment(1, setAmount(genesis.TestWalletBalance))
	f.forwardPayments(1, first, f.createPayment(1, setSequence(1)), f.createPayment(1, setSequence(2)))
	f.expectBatch(100, first)
	f.expectBatch(100)
}

func TestBatcherPacksNoPaymentBehindOpenRivals(t *testing.T) {
	f := newBatcherFixture(t)
	f.addEntry(1, f.createPayment(1), snow.Preferred)
	f.addEntry(2, f.createPayment(1, setAmount(2)), snow.Preferred)
	f.forwardPayments(1, f.createPayment(1, setSequence(1)))
	f.expectBatch(100)
}

func TestBatcherPacksNoSecondEntryWhileTheRoundsStall(t *testing.T) {
	f := newBatcherFixture(t)
	retried, other := f.createPayment(1), f.createPayment(2)
	f.addEntry(1, retried, snow.Preferred)
	f.isStalled = true
	f.forwardPayments(1, retried, other)
	f.expectBatch(100, other)
	f.isStalled = false
	f.forwardPayments(1, retried)
	f.expectBatch(100, retried)
}

func TestEachRecentFinalPaymentPermitsOneEntryBehindAGap(t *testing.T) {
	f := newBatcherFixture(t)
	f.decidePayment(1, f.createPayment(1))
	f.decidePayment(1, f.createPayment(1, setSequence(1)))
	first, second := f.createPayment(1, setSequence(3)), f.createPayment(1, setSequence(4))
	f.forwardPayments(1, first, second, f.createPayment(1, setSequence(5)))
	f.expectBatch(100, first, second)
	f.expectBatch(100)
}

func TestBatcherPrefersBalancePerRecentPayment(t *testing.T) {
	f := newBatcherFixture(t)
	f.decidePayment(1, f.createPayment(1, setAmount(genesis.TestWalletBalance-100)))
	for sequence := range uint64(3) {
		f.decidePayment(1, f.createPayment(2, setSequence(sequence)))
	}
	poor, busy, idle := f.createPayment(1, setSequence(1)), f.createPayment(2, setSequence(3)), f.createPayment(3)
	f.forwardPayments(1, poor, busy, idle)
	f.expectBatch(2, idle, busy)
	f.expectBatch(2, poor)
}

func TestFullQueueKeepsOtherGatewaysAndHighPriorities(t *testing.T) {
	f := newBatcherFixture(t)
	limit, behindGap := maxQueuedBatches*f.config.Members.MaxBatchPayments, f.createPayment(1, setSequence(1))
	for range 4 * limit {
		f.forwardPayments(1, behindGap)
	}
	first, second := f.createPayment(2), f.createPayment(3)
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
	f := newBatcherFixture(t)
	spends := []*lane.Payment{f.createPayment(1), f.createPayment(2, setSequence(1)), f.createPayment(2)}
	for _, spend := range spends {
		f.now = f.now.Add(time.Millisecond)
		f.forwardPayments(1, spend)
	}
	f.fitCount = func(availableCount int) int { return availableCount - 1 }
	f.expectBatch(100, spends[0]) // The second oldest follows the newest in its payer's sequence.
	f.fitCount = nil
	f.expectBatch(100, spends[2], spends[1])
}

// Validators end a lane that holds a payment and its void.
func TestVoidsSkipExactlyTheCoinsOfAShortenedBatch(t *testing.T) {
	const paymentCount = 6
	for keptCount := 1; keptCount < paymentCount; keptCount++ {
		for _, isOldestFirst := range []bool{true, false} {
			f := newBatcherFixture(t)
			voids := NewVoidBatcher(f.config, f.batcher, nil)
			for index := range uint64(paymentCount) {
				balanceBits := 2 + index // The balance sets the order of the batch.
				if isOldestFirst {
					balanceBits = 2 + paymentCount - index
				}
				f.decidePayment(1, f.createPayment(1+index, setAmount(genesis.TestWalletBalance-1<<balanceBits)))
				spend := f.createPayment(1+index, setSequence(1))
				void := f.signPayerVoid(1+index, spend)
				f.now = f.now.Add(time.Millisecond)
				f.forwardPayments(1, spend)
				voids.HandleForward(f.now, 1, EncodeVoidForward(&void))
			}
			target := Target{Epoch: openEpoch, Rules: lane.Rules{MaxBatchPayments: 100}, FitCount: func(int) int { return keptCount }}
			entryCounts := map[payment.Address]int{}
			f.batcher.Pack(f.now, target, paymentCount, func(_ time.Time, packed []lane.Payment) {
				require.Len(t, packed, keptCount)
				for index := range packed {
					entryCounts[packed[index].Payer]++
				}
			})
			voids.Pack(target, func(_ time.Time, packed []payment.Void) {
				for index := range packed {
					entryCounts[packed[index].Target.Payer]++
				}
			})
			slices.Reverse(f.actions.Jobs) // The job of the voids ends first.
			f.runJobs()
			require.Equal(t, slices.Repeat([]int{1}, paymentCount), slices.Collect(maps.Values(entryCounts)))
		}
	}
}

// The batcher's own voter does not list a void that it opposes, but other validators can.
func TestBatcherPacksNoRivalOfAnOpposedVoidInItsChain(t *testing.T) {
	f := newBatcherFixture(t)
	voids, spend := NewVoidBatcher(f.config, f.batcher, nil), f.createPayment(1)
	void, voidCount := f.signPayerVoid(1, spend), 0
	voids.HandleForward(f.now, 1, EncodeVoidForward(&void))
	voids.Pack(Target{Epoch: openEpoch, Rules: lane.Rules{MaxBatchPayments: 100}}, func(_ time.Time, packed []payment.Void) { voidCount = len(packed) })
	f.runJobs()
	require.Equal(t, 1, voidCount)
	f.forwardPayments(1, spend)
	f.expectBatch(100)
	f.applyCheckpoint()
	f.forwardPayments(1, spend)
	f.expectBatch(100, spend)
}

// Such a payment would make the batch invalid, and get its batcher banned.
func TestBatcherPacksNoPaymentBeyondTheLatestExpiry(t *testing.T) {
	f := newBatcherFixture(t)
	latest := f.createPayment(1, func(fields *payment.Payment) { fields.ExpiresAt = payment.MaxExpiresAt })
	f.forwardPayments(1, latest, f.createPayment(2, func(fields *payment.Payment) { fields.ExpiresAt = payment.MaxExpiresAt + 1 }))
	f.expectBatch(100, latest)
}
