package batcher

import (
	"testing"
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/payerchain"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/validatortest"
)

func TestBatcherKeepsAPaymentBehindAGapForMaxGapTime(t *testing.T) {
	for waitTime, isKept := range map[time.Duration]bool{maxGapTime - time.Second: true, maxGapTime: false} {
		f := newFixture(t)
		first, second := f.CreatePayment(1), f.CreatePayment(1, validatortest.SetSequence(1))
		f.forwardPayments(1, second)
		f.expectBatch(100)
		f.Now = f.Now.Add(waitTime)
		f.batcher.DropExpired(f.Now)
		if f.forwardPayments(2, first); isKept {
			f.expectBatch(100, first, second)
		} else {
			f.expectBatch(100, first)
		}
	}
}

func TestBatcherDropsAPaymentThatGotAnEntryBehindAGap(t *testing.T) {
	f := newFixture(t)
	second := f.CreatePayment(1, validatortest.SetSequence(1))
	f.forwardPayments(1, second)
	f.expectBatch(100)
	f.AddEntry(1, f.CreatePayment(1), snow.Voted)
	f.AddEntry(1, second, snow.Voted)
	f.expectBatch(100)
}

func TestEachEntryOfTheRunPermitsTwoBehindAGap(t *testing.T) {
	f := newFixture(t)
	f.AddEntry(1, f.CreatePayment(1), snow.Voted)
	first, second := f.CreatePayment(1, validatortest.SetSequence(2)), f.CreatePayment(1, validatortest.SetSequence(3))
	f.forwardPayments(1, first, second, f.CreatePayment(1, validatortest.SetSequence(4)))
	f.expectBatch(100, first, second)
	f.expectBatch(100)
}

// The checkpoint of the closing epoch will leave out sequences 1 and 2, because sequence 0 is in the open epoch.
func TestMisorderedEntriesAreReplacedBeforeTheirCheckpoint(t *testing.T) {
	f := newFixture(t)
	candidates := []*lane.Payment{f.CreatePayment(1), f.CreatePayment(1, validatortest.SetSequence(1)), f.CreatePayment(1, validatortest.SetSequence(2))}
	for _, candidate := range candidates[1:] {
		f.AddEntry(0, candidate, snow.Voted)
	}
	f.ApplyCheckpoint()
	f.AddEntry(0, candidates[0], snow.Voted)
	f.Now = f.Now.Add(validatortest.TickInterval)
	f.forwardPayments(1, candidates[1:]...)
	f.expectBatch(100, candidates[1:]...)
}

func TestSkippedPaymentMovesOnInTheTickAfterItsPredecessorsEntry(t *testing.T) {
	for tick := range payerchain.RecheckTicks {
		f := newFixture(t)
		second := f.CreatePayment(1, validatortest.SetSequence(1))
		f.forwardPayments(1, second)
		for range payerchain.RecheckTicks + tick {
			f.expectBatch(100)
			f.Now = f.Now.Add(validatortest.TickInterval)
		}
		f.AddEntry(1, f.CreatePayment(1), snow.Voted)
		f.expectBatch(100, second)
	}
}
