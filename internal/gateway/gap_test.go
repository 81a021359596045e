package gateway

import (
	"slices"
	"testing"
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
)

func TestPaymentsBehindAGapCauseNoRetryAndNoCongestion(t *testing.T) {
	const paymentCount = 4 * minOverdueCount
	f := newFixture(t)
	for sequence := range uint64(paymentCount) {
		f.submitPayment(f.createPayment(1, setSequence(1+sequence)))
	}
	f.runWithFullLanes(5 * time.Second)
	if count := len(f.takeRecipients(wire.KindForward)); count != 2*paymentCount {
		t.Errorf("%d forwards, expected the first and its repetition for each of %d payments", count, paymentCount)
	}
	if f.congestion.isActive(f.now) || f.router.countUsedLanes(f.now) != testLaneCount || f.isNewPaymentDeclined() {
		t.Error("the gateway is congested, avoids a lane or declines a valid payment")
	}
}

func TestLeftOutPaymentsReturnOnceTheGapHasAnEntry(t *testing.T) {
	f := newFixture(t)
	first, second := f.createPayment(1, setSequence(1)), f.createPayment(1, setSequence(2))
	f.submitPayment(first)
	f.submitPayment(second)
	f.decidePayment(0, first)
	f.decidePayment(0, second)
	f.runFor(testTick)
	f.applyCheckpoint()
	f.applyCheckpoint()
	f.takeRecipients(wire.KindForward)
	if f.runFor(2 * time.Second); len(f.takeRecipients(wire.KindForward)) > 0 {
		t.Fatal("a payment is forwarded although sequence 0 has no entry")
	}
	homeLane := f.router.chooseLane(f.now, first, 0)
	otherLane := (homeLane + 1) % testLaneCount
	f.addEntry(otherLane, f.createPayment(1), snow.Voted)
	f.runFor(testTick)
	expected := []protocol.ValidatorIndex{protocol.ValidatorIndex(homeLane), protocol.ValidatorIndex(otherLane)}
	if batchers := f.takeRecipients(wire.KindForward); !slices.Equal(batchers, expected) {
		t.Errorf("the forwards go to %v, expected %v: the home lane and the lane of sequence 0", batchers, expected)
	}
}

func TestSubmissionDoesNotRestartTheBlockedTime(t *testing.T) {
	f := newFixture(t)
	spend := f.createPayment(1, setSequence(1))
	for range maxBlockedTime / time.Second {
		f.Submit(f.now, Submission{Payment: spend, Deadline: f.now})
		f.runFor(time.Second)
	}
	if f.runFor(testTick); f.CountTracked()+len(f.payers) > 0 {
		t.Errorf("%d payments of %d payers are tracked after maxBlockedTime, expected none", f.CountTracked(), len(f.payers))
	}
}

func TestBlockedPaymentsOfOnePayerLeaveRoomForOthers(t *testing.T) {
	f := newFixture(t)
	template := f.createPayment(1)
	for sequence := range uint64(maxBlockedPayments) {
		spend := *template // The gateway does not verify signatures.
		spend.Sequence, spend.ID[0], spend.ID[1] = 1+sequence, byte(sequence), byte(sequence>>8)
		f.submitPayment(&spend)
	}
	if f.CountTracked() != maxBlockedPayments/2 || f.replies[0].Decline != DeclineOverloaded || f.replies[0].Overload != OverloadNone {
		t.Fatalf("%d payments are tracked and the first reply is %+v, expected %d and a decline without an overload", f.CountTracked(), f.replies[0], maxBlockedPayments/2)
	}
	f.replies = nil
	f.submitPayment(f.createPayment(2, setSequence(1)))
	f.submitPayment(f.createPayment(1))
	f.expectNoReply()
}
