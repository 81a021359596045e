package gateway

import (
	"testing"
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/snow"
)

func TestBatcherKeepsAPaymentBehindAGapForMaxGapTime(t *testing.T) {
	for waitTime, isKept := range map[time.Duration]bool{maxGapTime - time.Second: true, maxGapTime: false} {
		f := newBatcherFixture(t)
		first, second := f.createPayment(1), f.createPayment(1, setSequence(1))
		f.forwardPayments(1, second)
		f.expectBatch(100)
		f.now = f.now.Add(waitTime)
		f.batcher.DropExpired(f.now)
		if f.forwardPayments(2, first); isKept {
			f.expectBatch(100, first, second)
		} else {
			f.expectBatch(100, first)
		}
	}
}

func TestBatcherDropsAPaymentThatGotAnEntryBehindAGap(t *testing.T) {
	f := newBatcherFixture(t)
	second := f.createPayment(1, setSequence(1))
	f.forwardPayments(1, second)
	f.expectBatch(100)
	f.addEntry(1, f.createPayment(1), snow.Voted)
	f.addEntry(1, second, snow.Voted)
	f.expectBatch(100)
}

func TestEachEntryOfTheRunPermitsTwoBehindAGap(t *testing.T) {
	f := newBatcherFixture(t)
	f.addEntry(1, f.createPayment(1), snow.Voted)
	first, second := f.createPayment(1, setSequence(2)), f.createPayment(1, setSequence(3))
	f.forwardPayments(1, first, second, f.createPayment(1, setSequence(4)))
	f.expectBatch(100, first, second)
	f.expectBatch(100)
}

// The checkpoint of the closing epoch will leave out sequences 1 and 2, because sequence 0 is in the open epoch.
func TestMisorderedEntriesAreReplacedBeforeTheirCheckpoint(t *testing.T) {
	f := newBatcherFixture(t)
	spends := []*lane.Payment{f.createPayment(1), f.createPayment(1, setSequence(1)), f.createPayment(1, setSequence(2))}
	for _, spend := range spends[1:] {
		f.addEntry(0, spend, snow.Voted)
		f.submitPayment(spend)
	}
	f.applyCheckpoint()
	f.addEntry(0, spends[0], snow.Voted)
	f.runFor(testTick)
	if count := f.countForwards(spends[2]); count != 1 {
		t.Errorf("%d forwards of sequence 2, expected 1", count)
	}
	if nextSequence := f.chains.getChain(spends[0]).nextSequence; nextSequence != 1 {
		t.Errorf("the run ends before sequence %d, expected 1", nextSequence)
	}
	f.forwardPayments(1, spends[1:]...)
	f.expectBatch(100, spends[1:]...)
}
