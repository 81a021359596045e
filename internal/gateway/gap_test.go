package gateway

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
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

func TestBackoffBehindAGapEndsInThePayersWindow(t *testing.T) {
	const sequence = 16
	f := newFixture(t)
	spend := f.createPayment(1, setSequence(sequence))
	f.submitPayment(spend)
	for finalCount := uint64(1); finalCount <= sequence/2; finalCount++ {
		f.decidePayment(0, f.createPayment(1, setSequence(finalCount-1)))
		f.countForwards(spend)
		f.runFor(f.router.getTimeout() + testTick)
		// The backoff permits a forward after 1, 3 and 7 final payments.
		if count, isInWindow := f.countForwards(spend), 2*finalCount >= sequence; finalCount > 1 && (count > 0) != (isInWindow || finalCount == 3 || finalCount == 7) {
			t.Errorf("%d forwards of sequence %d after %d final payments, with isInWindow %t", count, sequence, finalCount, isInWindow)
		}
	}
}

func TestBackoffBehindAGapEndsNearARunOfUndecidedEntries(t *testing.T) {
	const sequence = 15
	f := newFixture(t)
	spend := f.createPayment(1, setSequence(sequence))
	f.submitPayment(spend)
	for entryCount := uint64(1); entryCount <= 6; entryCount++ {
		f.addEntry(0, f.createPayment(1, setSequence(entryCount-1)), snow.Voted)
		f.countForwards(spend)
		f.runFor(f.router.getTimeout() + testTick)
		// The backoff permits a forward after 1 and 3 entries.
		if count, isNear := f.countForwards(spend), 3*entryCount >= sequence; entryCount > 1 && (count > 0) != (isNear || entryCount == 3) {
			t.Errorf("%d forwards of sequence %d after %d entries, with isNear %t", count, sequence, entryCount, isNear)
		}
	}
}

func TestBlockedTimeRunsFromTheLatestSubmission(t *testing.T) {
	f := newFixture(t)
	spend := f.createPayment(1, setSequence(1))
	for range 2 {
		f.Submit(f.now, Submission{Payment: spend, Deadline: f.now})
		if f.runFor(maxBlockedTime); f.CountTracked() != 1 {
			t.Fatalf("%d payments are tracked maxBlockedTime after a submission, expected 1", f.CountTracked())
		}
	}
	if f.runFor(testTick); f.CountTracked()+len(f.payers) > 0 {
		t.Errorf("%d payments of %d payers are tracked after maxBlockedTime, expected none", f.CountTracked(), len(f.payers))
	}
}

// submitCopies submits variants of template until one is declined. The gateway does not verify signatures.
func (f *fixture) submitCopies(template *lane.Payment, edit func(spend *lane.Payment, index int)) {
	f.t.Helper()
	for index := 0; len(f.replies) == 0; index++ {
		spend := *template
		binary.BigEndian.PutUint32(spend.ID[:], uint32(index))
		edit(&spend, index)
		f.submitPayment(&spend)
	}
	if reply := f.takeOnlyReply(); reply.Decline != DeclineOverloaded || reply.Overload != OverloadNone || f.CountTracked() > 2*baseBlockedRoom {
		f.t.Fatalf("%d payments are tracked at the reply %+v, expected at most %d and a decline without an overload", f.CountTracked(), reply, 2*baseBlockedRoom)
	}
}

func TestPaymentsThatCannotApplyLeaveRoomForOthers(t *testing.T) {
	for name, edit := range map[string]func(*lane.Payment, int){
		"gap":            func(spend *lane.Payment, index int) { spend.Sequence = 1 + uint64(index) },
		"rivals":         func(*lane.Payment, int) {},
		"unknown payers": func(spend *lane.Payment, index int) { binary.BigEndian.PutUint32(spend.Payer[:], uint32(index)) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.submitCopies(f.createPayment(1), edit)
			if count := f.controller.countQueued(priorityBlocked + 1); count > 1 {
				t.Errorf("%d payments count against the admission limit, expected at most 1", count)
			}
			f.submitPayment(f.createPayment(2, setSequence(1)))
			f.submitPayment(f.createPayment(3))
			f.expectNoReply()
		})
	}
}

func TestOutdatedAccountCausesNoDecline(t *testing.T) {
	unknownPayee := payment.Address{1}
	f := newFixture(t)
	unfunded := f.createPayment(1, setAmount(genesis.TestWalletBalance+1))
	tooSmall := f.createPayment(1, func(fields *payment.Payment) { fields.Payee = unknownPayee })
	for spend, outdated := range map[*lane.Payment]payment.Address{unfunded: unfunded.Payer, tooSmall: unknownPayee} {
		f.outdatedAddress = outdated
		f.submitPayment(spend)
		f.runFor(AdmissionTimeout)
		if reply := f.takeOnlyReply(); reply.Decline != DeclineNotReady {
			t.Errorf("the decline is %q while %s is outdated, expected %q", reply.Decline, f.outdatedAddress, DeclineNotReady)
		}
	}
}

func TestGapIsReportedOnceWhileTheRequestWaits(t *testing.T) {
	f := newFixture(t)
	f.submitPayment(f.createPayment(1, setSequence(1)))
	f.addEntry(0, f.createPayment(2), snow.Voted)
	f.submitPayment(f.createPayment(2, setSequence(1)))
	if f.runFor(gapReportDelay - testTick); len(f.interims) > 0 {
		t.Fatalf("interim replies before gapReportDelay: %+v", f.interims)
	}
	f.runFor(2 * gapReportDelay)
	if f.expectNoReply(); len(f.interims) != 1 || !f.interims[0].IsBehindGap || f.interims[0].IsContested {
		t.Errorf("interim replies are %+v, expected one for the payment whose predecessor has no entry", f.interims)
	}
}
