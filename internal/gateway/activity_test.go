package gateway

import (
	"testing"

	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
)

func TestOnlyPaymentsOfInactivePayersAreSkipped(t *testing.T) {
	f := newFixture(t)
	spend, activity, blockedAt := f.createPayment(1, setSequence(1)), f.config.Activity, f.now
	countChecks := func() (count int) {
		for tick := range recheckTicks {
			if !activity.canSkip(f.now, tick, spend, blockedAt) {
				count++
			}
		}
		return count
	}
	counts := [4]int{countChecks()}
	f.runFor(2 * activeTime)
	counts[1] = countChecks()
	activity.recordEntry(f.now, f.createPayment(2))
	counts[2] = countChecks()
	activity.recordEntry(f.now, f.createPayment(1))
	if counts[3] = countChecks(); counts != [4]int{recheckTicks, 1, 1, recheckTicks} {
		t.Errorf("checks of a new payment, an old one, after another payer's entry and after its payer's: %v", counts)
	}
}

func TestSkippedPaymentMovesOnInTheTickAfterItsPredecessorsEntry(t *testing.T) {
	for tick := range recheckTicks {
		f := newBatcherFixture(t)
		second := f.createPayment(1, setSequence(1))
		f.submitPayment(second)
		f.forwardPayments(1, second)
		for range recheckTicks + tick {
			f.expectBatch(100)
			f.runFor(testTick)
		}
		f.takeRecipients(wire.KindForward)
		f.addEntry(1, f.createPayment(1), snow.Voted)
		if f.runFor(testTick); f.countForwards(second) != 1 {
			t.Errorf("no forward after %d further ticks", tick)
		}
		f.expectBatch(100, second)
	}
}
