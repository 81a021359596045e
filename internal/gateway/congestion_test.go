package gateway

import (
	"bytes"
	"testing"
	"time"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/wire"
)

// submitBacklog submits payments that no lane takes.
func (f *fixture) submitBacklog(count int) (backlog []*lane.Payment) {
	for index := range uint64(count) {
		backlog = append(backlog, f.createPayment(index%(testWalletCount-1), setSequence(index/(testWalletCount-1))))
		f.submitPayment(backlog[index])
	}
	return backlog
}

func (f *fixture) isNewPaymentDeclined() bool {
	f.replies = nil
	f.submitPayment(f.createPayment(testWalletCount - 1))
	return len(f.replies) == 1 && f.replies[0].Decline == DeclineOverloaded
}

func TestBacklogIsRetriedWithoutBackoff(t *testing.T) {
	const backlogCount = 12
	f := newFixture(t)
	backlog := f.submitBacklog(backlogCount)
	f.runFor(20 * time.Second)
	f.takeRecipients(wire.KindForward)
	f.runFor(congestedRetryInterval + testTick)
	if count := len(f.takeRecipients(wire.KindForward)); count < backlogCount || !f.isNewPaymentDeclined() {
		t.Fatalf("%d forwards in one retry interval, expected at least %d and no admission", count, backlogCount)
	}
	for _, spend := range backlog {
		f.decidePayment(0, spend)
	}
	f.runFor(testTick)
	if f.isNewPaymentDeclined() {
		t.Error("a payment is declined although the backlog is final")
	}
}

func TestFullLanesStartCongestionAfterOneTimeout(t *testing.T) {
	for _, areLanesFull := range []bool{false, true} {
		f := newFixture(t)
		f.submitBacklog(4 * minOverdueCount)
		for range initialTimeout/testTick + 2 {
			if areLanesFull {
				f.RecordEntries(testLaneCount * f.config.Genesis.MaxBatchPayments)
			}
			f.runFor(testTick)
		}
		if isDeclined := f.isNewPaymentDeclined(); isDeclined != areLanesFull {
			t.Errorf("areLanesFull is %t, and isDeclined is %t", areLanesFull, isDeclined)
		}
	}
}

// runWithFullLanes is runFor while other gateways' payments fill the lanes.
func (f *fixture) runWithFullLanes(duration time.Duration) {
	for range duration / testTick {
		f.RecordEntries(testLaneCount * f.config.Genesis.MaxBatchPayments)
		f.runFor(testTick)
	}
}

// countForwards returns the forwards of one payment since the last call, and drops all messages.
func (f *fixture) countForwards(spend *lane.Payment) (count int) {
	for _, message := range f.actions.Messages {
		if bytes.Equal(message.Payload, EncodeForward(&spend.Signed)) {
			count++
		}
	}
	f.actions.Messages = nil
	return count
}

func TestPaymentThatWaitsForFundsGetsNoLateOverloadDecline(t *testing.T) {
	f := newFixture(t)
	f.submitBacklog(16 * minOverdueCount)
	f.runWithFullLanes(initialTimeout / 2)
	unfunded := f.createPayment(testWalletCount-2, setAmount(genesis.TestWalletBalance+1))
	f.submitPayment(unfunded)
	f.runWithFullLanes(AdmissionTimeout + testTick)
	if reply := f.takeOnlyReply(); reply.Decline != DeclineInsufficientFunds {
		t.Errorf("the decline is %q, expected %q", reply.Decline, DeclineInsufficientFunds)
	}
	if !f.isNewPaymentDeclined() {
		t.Error("a new payment is admitted, so the gateway was not congested")
	}
}
