package batcher

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/payment"
)

const testBatchRecords = 3

func (f fixture) createRanged(wallet, amount uint64, edits ...func(*payment.Payment)) *lane.Payment {
	return f.CreatePayment(wallet, append([]func(*payment.Payment){validatortest.SetRanged, validatortest.SetAmount(amount)}, edits...)...)
}

func changeNonce(fields *payment.Payment) { fields.Nonce++ }

func TestBatcherPacksNoSecondPaymentOfARequest(t *testing.T) {
	f := newFixture(t)
	f.ApplyCheckpoint(f.createRanged(1, 1))
	f.DecidePayment(1, f.createRanged(2, 1))
	f.AddEntry(1, f.createRanged(3, 1), snow.Voted)
	queued := f.createRanged(4, 1)
	f.forwardPayments(1, queued)
	for wallet := range uint64(4) {
		f.forwardPayments(2, f.createRanged(1+wallet, 1, changeNonce))
	}
	f.expectBatch(100, queued)
}

func TestRetryOfARangedPaymentKeepsItsCoin(t *testing.T) {
	f := newFixture(t)
	retried := f.createRanged(1, 1)
	f.AddEntry(1, retried, snow.Preferred)
	f.forwardPayments(1, f.createRanged(1, 1, validatortest.SetSequence(1)))
	f.expectBatch(100, retried)
	require.Len(t, f.Voter.ListEntries(nil, retried), 2)
}

// A batch beyond these limits is invalid, and gets its batcher banned.
func TestBatchersKeepTheLimitsOfRangedEntries(t *testing.T) {
	f := newFixture(t)
	candidates := []*lane.Payment{
		f.createRanged(1, 1, func(fields *payment.Payment) { fields.LastEpoch = validatortest.OpenEpoch - 1 }),
		f.createRanged(2, 1, func(fields *payment.Payment) {
			fields.LastEpoch = validatortest.OpenEpoch + payment.MaxLifetimeEpochs + 1
		}),
		f.createRanged(3, 1, func(fields *payment.Payment) {
			fields.Replaced = payment.NewReplacedRequests(payment.RequestKey{LastEpoch: 100})
		}),
		f.createRanged(4, 1), f.createRanged(5, 1), f.createRanged(6, 1),
	}
	f.forwardPayments(1, candidates...)
	f.expectBatch(100, candidates[2:4]...)
	f.expectBatch(100, candidates[4:]...)

	f = newFixture(t)
	voids := NewVoidBatcher(f.batcher, nil)
	for index, candidate := range candidates {
		voids.HandleForward(f.Now, 1, EncodeVoidForward(new(f.SignPayerVoid(uint64(1+index), candidate))))
	}
	var voidCounts []int
	for range 3 {
		target := Target{Epoch: validatortest.OpenEpoch, Rules: lane.Rules{MaxBatchPayments: 100, MaxBatchRecords: testBatchRecords}}
		voids.PackVoids(target, func(_ time.Time, packed []payment.Void) {
			voidCounts = append(voidCounts, len(packed))
			for index := range packed {
				f.AddEntry(0, new(lane.NewVoidEntry(f.Members.NetworkID, &packed[index].Target.Payment)), snow.Voted)
			}
		})
		f.RunJobs()
	}
	require.Equal(t, []int{testBatchRecords, 1}, voidCounts)
}

func TestRangedPaymentsOfOnePayerHaveFallingPriorities(t *testing.T) {
	f := newFixture(t)
	first, other := f.createRanged(1, 1), f.createRanged(2, 1)
	f.forwardPayments(1, first, f.createRanged(1, 2), f.createRanged(1, 3), other)
	f.expectBatch(2, first, other)
}

// Validators end a lane that holds two rivals, and the batcher's own voter does not list an entry that it opposes.
func TestBatchersPackNoRivalOfAnOpposedRangedEntryInTheirChain(t *testing.T) {
	f, entryCount := newFixture(t), 0
	voids := NewVoidBatcher(f.batcher, nil)
	target := Target{Epoch: validatortest.OpenEpoch, Rules: lane.Rules{MaxBatchPayments: 100, MaxBatchRecords: testBatchRecords}}
	for amount := range uint64(2) {
		f.forwardPayments(1, f.createRanged(1, 1+amount))
		f.batcher.PackPayments(f.Now, target, 100, func(_ time.Time, packed []lane.Payment) { entryCount += len(packed) })
		f.RunJobs()
	}
	voids.HandleForward(f.Now, 1, EncodeVoidForward(new(f.SignPayerVoid(1, f.createRanged(1, 3)))))
	voids.PackVoids(target, func(_ time.Time, packed []payment.Void) { entryCount += len(packed) })
	f.RunJobs()
	require.Equal(t, 1, entryCount)
}

func TestExactAndRangedVoidsOfOneBatchHaveDifferentCoins(t *testing.T) {
	f := newFixture(t)
	voids := NewVoidBatcher(f.batcher, nil)
	for _, candidate := range []*lane.Payment{f.createRanged(1, 1), f.createRanged(1, 2), f.CreatePayment(1, validatortest.SetSequence(1))} {
		voids.HandleForward(f.Now, 1, EncodeVoidForward(new(f.SignPayerVoid(1, candidate))))
	}
	var sequences []uint64
	voids.PackVoids(Target{Epoch: validatortest.OpenEpoch, Rules: lane.Rules{MaxBatchPayments: 100, MaxBatchRecords: 100}}, func(_ time.Time, packed []payment.Void) {
		for index := range packed {
			sequences = append(sequences, packed[index].Target.Sequence)
		}
	})
	f.RunJobs()
	require.Equal(t, []uint64{0, 1}, sequences)
}
