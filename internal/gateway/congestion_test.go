package gateway

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"voltra.dev/voltra/internal/batcher"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/internal/wire"
)

// submitBacklog submits payments that no lane takes.
func (f *fixture) submitBacklog(count int) (backlog []*lane.Payment) {
	for index := range uint64(count) {
		backlog = append(backlog, f.CreatePayment(index%(validatortest.WalletCount-1), validatortest.SetSequence(index/(validatortest.WalletCount-1))))
		f.submitPayment(backlog[index])
	}
	return backlog
}

func (f *fixture) isNewPaymentDeclined() bool {
	f.replies = nil
	f.submitPayment(f.CreatePayment(validatortest.WalletCount - 1))
	return len(f.replies) == 1 && f.replies[0].Decline == DeclineOverloaded
}

func TestBacklogIsRetriedWithoutBackoff(t *testing.T) {
	const backlogCount = 12
	f := newFixture(t)
	backlog := f.submitBacklog(backlogCount)
	f.runFor(20 * time.Second)
	f.TakeRecipients(wire.KindForward)
	f.runFor(congestedRetryInterval + validatortest.TickInterval)
	if count := len(f.TakeRecipients(wire.KindForward)); count < backlogCount || !f.isNewPaymentDeclined() {
		t.Fatalf("%d forwards in one retry interval, expected at least %d and no admission", count, backlogCount)
	}
	for _, spend := range backlog {
		f.DecidePayment(0, spend)
	}
	f.runFor(validatortest.TickInterval)
	if f.isNewPaymentDeclined() {
		t.Error("a payment is declined although the backlog is final")
	}
}

func TestOverdueTimeOfFullLanesDoesNotFollowTheMeasuredDelay(t *testing.T) {
	f := newFixture(t)
	f.router.medianDelay = maxTimeout / 2
	f.submitBacklog(2 * minOverdueCount)
	f.runWithFullLanes(overdueTime)
	if limit := f.controller.limit; limit != maxTrackedPayments {
		t.Fatalf("the limit is %g before a payment is overdue, expected %d", limit, maxTrackedPayments)
	}
	if f.runWithFullLanes(validatortest.TickInterval); !f.isNewPaymentDeclined() {
		t.Error("a payment is admitted behind overdue ones")
	}
}

func TestSlowEntriesBelowThePeakLoadCauseNoDecline(t *testing.T) {
	f := newFixture(t)
	f.submitBacklog(2 * minOverdueCount)
	if f.runFor(2 * overdueTime); f.isNewPaymentDeclined() {
		t.Errorf("a payment is declined although the lanes have room and the others have waited for only %v", 2*overdueTime)
	}
}

func TestLateStatusesLowerTheLimitOnlyUnderLoad(t *testing.T) {
	for _, test := range []struct {
		entryShare, finalShare, lateShare float64 // the first two are of the peak rate
		isDeclined                        bool
	}{{0.4, 0.4, 1, false}, {0.9, 0.9, 0.3, false}, {0.9, 0.9, 0.4, true}, {1.2, 1.2, 0.1, false}, {1.2, 1.2, 0.2, true}, {1.2, 0.9, 0.2, false}} {
		f := newFixture(t)
		f.submitBacklog(minOverdueCount)
		f.lateShare = test.lateShare
		peakCount := peakLaneShare * validatortest.LaneCount * getLaneCapacity(f.config.Members)
		f.congestion.recentLaneEntryCount, f.congestion.recentFinalCount = test.entryShare*peakCount, test.finalShare*peakCount
		if f.runFor(validatortest.TickInterval); f.isNewPaymentDeclined() != test.isDeclined {
			t.Errorf("isDeclined is %t in the case %+v", !test.isDeclined, test)
		}
	}
}

func TestEntryFreesItsShareOfTheLimit(t *testing.T) {
	f := newFixture(t)
	backlog := f.submitBacklog(2 * minOverdueCount)
	f.runFor(overdueTimeouts*initialTimeout + 2*validatortest.TickInterval)
	hedged := f.CreatePayment(validatortest.WalletCount - 2)
	f.AddEntry(1, hedged, snow.Voted)
	if f.submitPayment(hedged); f.takeOnlyReply().Decline != DeclineOverloaded {
		t.Error("a payment that has an entry through another gateway is admitted beyond the limit")
	}
	for _, spend := range backlog {
		f.AddEntry(0, spend, snow.Voted)
	}
	if f.runFor(validatortest.TickInterval); f.isNewPaymentDeclined() {
		t.Error("a payment is declined although all others have entries")
	}
}

func TestFullLanesGetNoSecondEntryOfASlowPayment(t *testing.T) {
	f := newFixture(t)
	f.submitBacklog(2 * minOverdueCount)
	f.runWithFullLanes(time.Second)
	f.controller.limit = maxTrackedPayments
	f.TakeRecipients(wire.KindForward)
	spend := f.CreatePayment(validatortest.WalletCount - 1)
	f.submitPayment(spend)
	listBatchers := func(duration time.Duration) (batchers []protocol.ValidatorIndex) {
		f.runWithFullLanes(duration)
		for _, message := range f.Actions.Messages {
			if bytes.Equal(message.Payload, batcher.EncodeForward(&spend.Signed)) {
				batchers = append(batchers, message.To...)
			}
		}
		return batchers
	}
	if batchers := listBatchers(maxTimeout); len(batchers) < 2 || len(slices.Compact(batchers)) != 1 {
		t.Fatalf("the payment went to the batchers %v, expected one batcher repeatedly", batchers)
	}
	if batchers := listBatchers(congestedRetryInterval); len(slices.Compact(batchers)) != 2 {
		t.Errorf("the payment went to the batchers %v, expected a second one in case the first censors it", batchers)
	}
}

// runWithFullLanes is runFor while other gateways' payments fill the lanes.
func (f *fixture) runWithFullLanes(duration time.Duration) {
	for range duration / validatortest.TickInterval {
		f.RecordEntries(f.Now, make([]lane.Payment, validatortest.LaneCount*f.config.Members.MaxBatchPayments))
		f.runFor(validatortest.TickInterval)
	}
}

// countForwards returns the forwards of one payment since the last call, and drops all messages.
func (f *fixture) countForwards(spend *lane.Payment) (count int) {
	for _, message := range f.Actions.Messages {
		if bytes.Equal(message.Payload, batcher.EncodeForward(&spend.Signed)) {
			count++
		}
	}
	f.Actions.Messages = nil
	return count
}

func TestPaymentThatWaitsForFundsGetsNoLateOverloadDecline(t *testing.T) {
	f := newFixture(t)
	f.submitBacklog(validatortest.WalletCount - 2)
	f.runWithFullLanes(initialTimeout / 2)
	unfunded := f.CreatePayment(validatortest.WalletCount-2, validatortest.SetAmount(genesis.TestWalletBalance+1))
	f.submitPayment(unfunded)
	f.runWithFullLanes(AdmissionTimeout + validatortest.TickInterval)
	if reply := f.takeOnlyReply(); reply.Decline != DeclineInsufficientFunds {
		t.Errorf("the decline is %q, expected %q", reply.Decline, DeclineInsufficientFunds)
	}
	if !f.isNewPaymentDeclined() {
		t.Error("a new payment is admitted, so the gateway was not congested")
	}
}

func TestSmallBalanceIsAdmittedDuringASurgeOfRicherPayers(t *testing.T) {
	f := newFixture(t)
	f.DecidePayment(0, f.CreatePayment(validatortest.WalletCount-1, validatortest.SetAmount(genesis.TestWalletBalance-2)))
	f.submitBacklog(2 * minOverdueCount)
	f.runWithFullLanes(time.Second)
	f.submitPayment(f.CreatePayment(validatortest.WalletCount-1, validatortest.SetSequence(1)))
	f.expectNoReply()
}
