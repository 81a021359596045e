package gateway

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/payerchain"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

func TestPaymentsBehindAGapCauseNoRetryAndNoCongestion(t *testing.T) {
	const paymentCount = 4 * minOverdueCount
	f := newFixture(t)
	for sequence := range uint64(paymentCount) {
		f.submitPayment(f.CreatePayment(1, validatortest.SetSequence(1+sequence)))
	}
	f.runWithFullLanes(5 * time.Second)
	if count := len(f.TakeRecipients(wire.KindForward)); count != 2*paymentCount {
		t.Errorf("%d forwards, expected the first and its repetition for each of %d payments", count, paymentCount)
	}
	if f.congestion.isActive(f.Now) || len(f.listUsedLanes()) != validatortest.LaneCount || f.isNewPaymentDeclined() {
		t.Error("the gateway is congested, avoids a lane or declines a valid payment")
	}
}

func TestLeftOutPaymentsReturnOnceTheGapHasAnEntry(t *testing.T) {
	f := newFixture(t)
	first, second := f.CreatePayment(1, validatortest.SetSequence(1)), f.CreatePayment(1, validatortest.SetSequence(2))
	f.submitPayment(first)
	f.submitPayment(second)
	f.DecidePayment(0, first)
	f.DecidePayment(0, second)
	f.runFor(validatortest.TickInterval)
	f.ApplyCheckpoint()
	f.ApplyCheckpoint()
	f.TakeRecipients(wire.KindForward)
	if f.runFor(2 * time.Second); len(f.TakeRecipients(wire.KindForward)) > 0 {
		t.Fatal("a payment is forwarded although sequence 0 has no entry")
	}
	homeLane := f.router.chooseLane(f.Now, first, 0)
	otherLane := (homeLane + 1) % validatortest.LaneCount
	f.AddEntry(otherLane, f.CreatePayment(1), snow.Voted)
	f.runFor(validatortest.TickInterval)
	expected := []protocol.ValidatorIndex{protocol.ValidatorIndex(homeLane), protocol.ValidatorIndex(otherLane)}
	if batchers := f.TakeRecipients(wire.KindForward); !slices.Equal(batchers, expected) {
		t.Errorf("the forwards go to %v, expected %v: the home lane and the lane of sequence 0", batchers, expected)
	}
}

func TestBackoffBehindAGapEndsInThePayersWindow(t *testing.T) {
	const sequence = 16
	f := newFixture(t)
	spend := f.CreatePayment(1, validatortest.SetSequence(sequence))
	f.submitPayment(spend)
	for finalCount := uint64(1); finalCount <= sequence/2; finalCount++ {
		f.DecidePayment(0, f.CreatePayment(1, validatortest.SetSequence(finalCount-1)))
		f.countForwards(spend)
		f.runFor(f.router.getTimeout() + validatortest.TickInterval)
		// The backoff permits a forward after 1, 3 and 7 final payments.
		if count, IsInWindow := f.countForwards(spend), 2*finalCount >= sequence; finalCount > 1 && (count > 0) != (IsInWindow || finalCount == 3 || finalCount == 7) {
			t.Errorf("%d forwards of sequence %d after %d final payments, with IsInWindow %t", count, sequence, finalCount, IsInWindow)
		}
	}
}

func TestBackoffBehindAGapEndsNearARunOfUndecidedEntries(t *testing.T) {
	const sequence = 15
	f := newFixture(t)
	spend := f.CreatePayment(1, validatortest.SetSequence(sequence))
	f.submitPayment(spend)
	for entryCount := uint64(1); entryCount <= 6; entryCount++ {
		f.AddEntry(0, f.CreatePayment(1, validatortest.SetSequence(entryCount-1)), snow.Voted)
		f.countForwards(spend)
		f.runFor(f.router.getTimeout() + validatortest.TickInterval)
		// The backoff permits a forward after 1 and 3 entries.
		if count, isNear := f.countForwards(spend), 3*entryCount >= sequence; entryCount > 1 && (count > 0) != (isNear || entryCount == 3) {
			t.Errorf("%d forwards of sequence %d after %d entries, with isNear %t", count, sequence, entryCount, isNear)
		}
	}
}

func TestBlockedTimeRunsFromTheLatestSubmission(t *testing.T) {
	f := newFixture(t)
	spend := f.CreatePayment(1, validatortest.SetSequence(1))
	for range 2 {
		f.Submit(f.Now, Submission{Payment: spend, Deadline: f.Now})
		if f.runFor(maxBlockedTime); f.CountTracked() != 1 {
			t.Fatalf("%d payments are tracked maxBlockedTime after a submission, expected 1", f.CountTracked())
		}
	}
	if f.runFor(validatortest.TickInterval); f.CountTracked()+len(f.payers) > 0 {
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
	if reply := f.takeOnlyReply(); reply.Decline != DeclineOverloaded || reply.Overload != OverloadNone || f.CountTracked() > 2*baseBlockedCapacity {
		f.t.Fatalf("%d payments are tracked at the reply %+v, expected at most %d and a decline without an overload", f.CountTracked(), reply, 2*baseBlockedCapacity)
	}
}

func TestPaymentsThatCannotApplyLeaveCapacityForOthers(t *testing.T) {
	for name, edit := range map[string]func(*lane.Payment, int){
		"gap":            func(spend *lane.Payment, index int) { spend.Sequence = 1 + uint64(index) },
		"rivals":         func(*lane.Payment, int) {},
		"unknown payers": func(spend *lane.Payment, index int) { binary.BigEndian.PutUint32(spend.Payer[:], uint32(index)) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.submitCopies(f.CreatePayment(1), edit)
			if count := f.controller.countQueued(payerchain.PriorityBlocked + 1); count > 1 {
				t.Errorf("%d payments count against the admission limit, expected at most 1", count)
			}
			f.submitPayment(f.CreatePayment(2, validatortest.SetSequence(1)))
			f.submitPayment(f.CreatePayment(3))
			f.expectNoReply()
		})
	}
}

func TestOutdatedAccountCausesNoDecline(t *testing.T) {
	unknownPayee := payment.Address{1}
	f := newFixture(t)
	unfunded := f.CreatePayment(1, validatortest.SetAmount(genesis.TestWalletBalance+1))
	tooSmall := f.CreatePayment(1, func(fields *payment.Payment) { fields.Payee = unknownPayee })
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
	f.submitPayment(f.CreatePayment(1, validatortest.SetSequence(1)))
	f.AddEntry(0, f.CreatePayment(2), snow.Voted)
	f.submitPayment(f.CreatePayment(2, validatortest.SetSequence(1)))
	if f.runFor(gapReportDelay - validatortest.TickInterval); len(f.interims) > 0 {
		t.Fatalf("interim replies before gapReportDelay: %+v", f.interims)
	}
	f.runFor(2 * gapReportDelay)
	if f.expectNoReply(); len(f.interims) != 1 || !f.interims[0].IsBehindGap || f.interims[0].IsContested {
		t.Errorf("interim replies are %+v, expected one for the payment whose predecessor has no entry", f.interims)
	}
}

// The checkpoint of the closing epoch will leave out sequences 1 and 2, because sequence 0 is in the open epoch.
func TestMisorderedEntriesAreReplacedBeforeTheirCheckpoint(t *testing.T) {
	f := newFixture(t)
	spends := []*lane.Payment{f.CreatePayment(1), f.CreatePayment(1, validatortest.SetSequence(1)), f.CreatePayment(1, validatortest.SetSequence(2))}
	for _, spend := range spends[1:] {
		f.AddEntry(0, spend, snow.Voted)
		f.submitPayment(spend)
	}
	f.ApplyCheckpoint()
	f.AddEntry(0, spends[0], snow.Voted)
	f.runFor(validatortest.TickInterval)
	if count := f.countForwards(spends[2]); count != 1 {
		t.Errorf("%d forwards of sequence 2, expected 1", count)
	}
	if nextSequence := f.chains.GetChain(spends[0]).NextSequence; nextSequence != 1 {
		t.Errorf("the run ends before sequence %d, expected 1", nextSequence)
	}
}

func TestSkippedPaymentMovesOnInTheTickAfterItsPredecessorsEntry(t *testing.T) {
	for tick := range payerchain.RecheckTicks {
		f := newFixture(t)
		second := f.CreatePayment(1, validatortest.SetSequence(1))
		f.submitPayment(second)
		for range payerchain.RecheckTicks + tick {
			f.Now = f.Now.Add(121 * time.Millisecond)
			f.runFor(validatortest.TickInterval)
		}
		f.TakeRecipients(wire.KindForward)
		f.AddEntry(1, f.CreatePayment(1), snow.Voted)
		if f.runFor(validatortest.TickInterval); f.countForwards(second) != 1 {
			t.Errorf("no forward after %d further ticks", tick)
		}
	}
}
