package gateway

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/admission"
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
	f.runWithFullLanes(overdueTime + (standingTickCount-1)*validatortest.TickInterval)
	if limit := f.controller.Limit; limit != maxTrackedPayments {
		t.Fatalf("the limit is %g before a payment is overdue for standingTickCount ticks, expected %d", limit, maxTrackedPayments)
	}
	if f.runWithFullLanes(validatortest.TickInterval); !f.isNewPaymentDeclined() {
		t.Error("a payment is admitted behind overdue ones")
	}
}

func TestFullWindowsLimitTheAdmissionBehindAnyNumberOfEntries(t *testing.T) {
	for _, areWindowsFull := range []bool{false, true} {
		f := newFixture(t)
		for _, entered := range f.submitBacklog(20 * minOverdueCount)[:17*minOverdueCount] {
			f.AddEntry(0, entered, snow.Voted)
		}
		f.SetWindowsFull(areWindowsFull)
		f.runFor(overdueTime + (standingTickCount+1)*validatortest.TickInterval)
		require.Equal(t, areWindowsFull, f.controller.IsOverloaded)
	}
}

func TestFullLanesHalveTheShareOfLowPriorities(t *testing.T) {
	for _, areWindowsFull := range []bool{false, true} {
		f := newFixture(t)
		backlog := f.submitBacklog(minOverdueCount)
		f.SetWindowsFull(areWindowsFull)
		f.runFor(validatortest.TickInterval)
		f.controller.Limit = 2 * float64(len(backlog))
		f.Submit(f.Now, Submission{Payment: f.CreatePayment(validatortest.WalletCount - 2), Deadline: f.Now.Add(time.Minute), IsLowPriority: true})
		require.Equal(t, areWindowsFull, len(f.replies) == 1 && f.replies[0].Decline == DeclineOverloaded)
		require.False(t, f.isNewPaymentDeclined())
	}
}

func TestSlowEntriesBelowThePeakLoadCauseNoDecline(t *testing.T) {
	f := newFixture(t)
	f.submitBacklog(2 * minOverdueCount)
	if f.runFor(2 * overdueTime); f.isNewPaymentDeclined() {
		t.Errorf("a payment is declined although the lanes have capacity and the others have waited for only %v", 2*overdueTime)
	}
}

func TestQueueDelayOfTheLinksLowersTheLimitAndPostponesRetries(t *testing.T) {
	f := newFixture(t)
	backlog := f.submitBacklog(minOverdueCount)
	f.SetQueueDelays(admission.Delays{admission.ResourceLinks: admission.TargetDelay})
	f.runFor(2 * validatortest.TickInterval)
	require.EqualValues(t, maxTrackedPayments, f.controller.Limit)
	f.SetQueueDelays(admission.Delays{admission.ResourceLinks: 3 * time.Second})
	f.countForwards(backlog[0])
	f.runFor(validatortest.TickInterval)
	require.EqualValues(t, maxTrackedPayments, f.controller.Limit, "limit in an idle network")
	f.RecordEntries(f.Now, make([]lane.Payment, minCongestingRate))
	f.runFor(3 * time.Second)
	require.Zero(t, f.countForwards(backlog[0]))
	require.True(t, f.isNewPaymentDeclined())
}

func TestPauseOfTheGatewayIsNoQueueDelay(t *testing.T) {
	for _, pause := range []time.Duration{350 * time.Millisecond, 650 * time.Millisecond, 2 * time.Second} {
		f := newFixture(t)
		peakRate := float64(f.config.Members.LaneCount) * getLaneCapacity(f.config.Members) / 2 / rateWindow.Seconds()
		runTick := func(elapsed time.Duration) {
			f.Now = f.Now.Add(elapsed)
			f.congestion.recentLaneEntryCount += peakRate * elapsed.Seconds()
			f.Tick(f.Now, false)
			require.False(t, f.congestion.wereLanesFull(f.Now), "pause of %v", pause)
			require.EqualValues(t, maxTrackedPayments, f.controller.Limit, "pause of %v", pause)
		}
		for range 50 {
			runTick(validatortest.TickInterval)
		}
		f.submitBacklog(2 * minOverdueCount)
		for _, elapsed := range []time.Duration{pause, validatortest.TickInterval, validatortest.TickInterval} {
			runTick(elapsed)
		}
		for range 20 { // Paced rounds are no pauses (KB230).
			f.Now = f.Now.Add(700 * time.Millisecond)
			f.Tick(f.Now, false)
		}
		require.True(t, f.isNewPaymentDeclined(), "the payments still have no entry")
	}
}

func TestEntryFreesItsShareOfTheLimit(t *testing.T) {
	f := newFixture(t)
	backlog := f.submitBacklog(2 * minOverdueCount)
	f.runFor(overdueTimeouts*initialTimeout + (1+standingTickCount)*validatortest.TickInterval)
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
	f.controller.Limit = maxTrackedPayments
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
