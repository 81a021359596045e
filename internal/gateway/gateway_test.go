package gateway

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/batcher"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/payerchain"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

func TestAdmissionDeclinesWithoutRefusing(t *testing.T) {
	for expected, testCase := range map[Decline]struct {
		edit   func(*payment.Payment)
		isHeld bool
	}{
		DeclineInsufficientFunds: {validatortest.SetAmount(genesis.TestWalletBalance + 1), true},
		DeclineDepositTooSmall: {func(fields *payment.Payment) {
			fields.Payee, fields.Amount = payment.Address{1}, validatortest.MinFirstDeposit-1
		}, true},
		DeclineAmountTooLarge: {validatortest.SetAmount(validatortest.WalletCount*genesis.TestWalletBalance + 1), false},
		DeclineSequenceTooFar: {validatortest.SetSequence(payerchain.MaxSequenceGap + 1), false},
		DeclineExpired:        {func(fields *payment.Payment) { fields.ExpiresAt = 1001 }, false},
	} {
		t.Run(string(expected), func(t *testing.T) {
			f := newFixture(t)
			f.runFor(time.Second)
			f.submitPayment(f.CreatePayment(1, testCase.edit))
			if testCase.isHeld {
				f.runFor(AdmissionTimeout - validatortest.TickInterval)
				f.expectNoReply()
				f.runFor(validatortest.TickInterval)
			}
			if reply := f.takeOnlyReply(); reply.Decline != expected || reply.Outcome.Status != payment.StatusPending {
				t.Errorf("the reply is %+v, expected a pending payment with this decline", reply)
			}
			if len(f.Actions.Messages)+f.CountTracked()+len(f.payers) > 0 {
				t.Error("a declined payment is forwarded, tracked or reserved")
			}
		})
	}
}

func TestHeldPaymentIsAdmittedByALateCredit(t *testing.T) {
	f := newFixture(t)
	f.submitPayment(f.CreatePayment(0, validatortest.SetAmount(genesis.TestWalletBalance+1)))
	f.runFor(AdmissionTimeout / 2)
	f.DecidePayment(0, f.CreatePayment(1))
	f.runFor(validatortest.TickInterval)
	if f.expectNoReply(); len(f.TakeRecipients(wire.KindForward)) == 0 {
		t.Fatal("the funded payment is not forwarded")
	}
}

func TestPendingPaymentsReserveTheirFunds(t *testing.T) {
	f := newFixture(t)
	f.submitPayment(f.CreatePayment(1, validatortest.SetAmount(genesis.TestWalletBalance)))
	f.submitPayment(f.CreatePayment(1, validatortest.SetSequence(1)))
	f.runFor(AdmissionTimeout)
	if reply := f.takeOnlyReply(); reply.Decline != DeclineInsufficientFunds {
		t.Fatalf("the reply is %+v, expected insufficient_funds for the second payment", reply)
	}
}

// R6: a coin that is live or spent gets an outcome or stays pending, even if the payer cannot pay.
func TestLiveOrSpentCoinIsNeverDeclined(t *testing.T) {
	f := newFixture(t)
	first, unfunded := f.CreatePayment(1), f.CreatePayment(1, validatortest.SetAmount(genesis.TestWalletBalance+1))
	f.AddEntry(0, first, snow.Voted)
	f.submitPayment(unfunded)
	f.runFor(2 * AdmissionTimeout)
	f.expectNoReply()
	f.ApplyCheckpoint()
	f.ApplyCheckpoint(first)
	f.runFor(validatortest.TickInterval)
	if reply := f.takeOnlyReply(); reply.Outcome.Reason != payment.ReasonConflict {
		t.Fatalf("the reply is %+v, expected a conflict", reply)
	}
	f.submitPayment(f.CreatePayment(1, validatortest.SetAmount(validatortest.WalletCount*genesis.TestWalletBalance+1)))
	f.runFor(validatortest.TickInterval)
	if reply := f.takeOnlyReply(); !reply.IsForgotten || reply.Decline != "" || reply.Outcome.Status != payment.StatusPending {
		t.Fatalf("the reply is %+v, expected a pending payment whose spender is forgotten", reply)
	}
}

func TestRequestsOfOnePaymentShareItsForward(t *testing.T) {
	f := newFixture(t)
	spend := f.CreatePayment(1)
	for range maxRequestsPerPayment + 1 {
		f.submitPayment(spend)
	}
	if f.expectNoReply(); len(f.TakeRecipients(wire.KindForward)) != 1 {
		t.Fatal("expected one forward")
	}
	f.DecidePayment(0, spend)
	f.runFor(validatortest.TickInterval)
	if len(f.replies) != maxRequestsPerPayment+1 || f.replies[0].Outcome.Status != payment.StatusFinal || f.CountTracked()+len(f.payers) > 0 {
		t.Fatalf("%d replies and %d tracked payments, expected %d final replies and no state", len(f.replies), f.CountTracked(), maxRequestsPerPayment+1)
	}
}

func TestGatewayWithoutLanesShedsLoadAndRecovers(t *testing.T) {
	f := newFixture(t)
	var backlog []*lane.Payment
	for wallet := range uint64(validatortest.WalletCount - 1) {
		backlog = append(backlog, f.CreatePayment(wallet))
		f.submitPayment(backlog[wallet])
	}
	f.runFor(overdueTimeouts*maxTimeout + validatortest.TickInterval)
	f.submitPayment(f.CreatePayment(validatortest.WalletCount - 1))
	if reply := f.takeOnlyReply(); reply.Decline != DeclineOverloaded {
		t.Fatalf("the reply is %+v, expected overloaded", reply)
	}
	for _, spend := range backlog {
		f.DecidePayment(0, spend)
	}
	f.runFor(validatortest.TickInterval)
	f.replies = nil
	f.submitPayment(f.CreatePayment(validatortest.WalletCount - 1))
	f.expectNoReply()
}

func TestRetryLeavesAndAvoidsAFailedLane(t *testing.T) {
	for name, hasStuckEntry := range map[string]bool{"censored": false, "undecided": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			spend := f.CreatePayment(1)
			f.submitPayment(spend)
			home := f.TakeRecipients(wire.KindForward)[0]
			if hasStuckEntry {
				f.AddEntry(int(home), spend, snow.Voted)
			}
			var others []protocol.ValidatorIndex
			for start := f.Now; len(others) == 0 && f.Now.Sub(start) < maxTimeout; {
				f.runFor(validatortest.TickInterval)
				others = slices.DeleteFunc(f.TakeRecipients(wire.KindForward), func(batcher protocol.ValidatorIndex) bool { return batcher == home })
			}
			if len(others) == 0 {
				t.Fatalf("no retry outside lane %d within %v", home, maxTimeout)
			}
			f.DecidePayment(int(others[0]), spend)
			f.runFor(2 * suspectTime)
			f.TakeRecipients(wire.KindForward)
			f.submitPayment(f.CreatePayment(1, validatortest.SetSequence(1)))
			if batchers := f.TakeRecipients(wire.KindForward); slices.Contains(batchers, home) {
				t.Fatalf("the next payment goes to %v, expected it to avoid %d", batchers, home)
			}
			batchers := []protocol.ValidatorIndex{0, 1, 2, 3}
			batchers[home] = 9
			f.SetBatchers(batchers)
			f.submitPayment(f.CreatePayment(1, validatortest.SetSequence(2)))
			if batchers := f.TakeRecipients(wire.KindForward); !slices.Contains(batchers, 9) {
				t.Fatalf("a payment goes to %v, expected the new batcher 9 of its home lane", batchers)
			}
		})
	}
}

func TestRetryThatWinsInFullLanesMarksNoBatcher(t *testing.T) {
	for _, areLanesFull := range []bool{false, true} {
		f := newFixture(t)
		spend := f.CreatePayment(1)
		f.submitPayment(spend)
		home := int(f.TakeRecipients(wire.KindForward)[0])
		f.runFor(initialTimeout + 2*validatortest.TickInterval)
		if areLanesFull {
			f.RecordEntries(f.Now, make([]lane.Payment, 100*f.config.Members.MaxBatchPayments))
			f.runFor(validatortest.TickInterval)
		}
		f.DecidePayment((home+1)%len(f.router.lanes), spend)
		f.runFor(2 * suspectTime)
		if isAvoided := f.router.isAvoided(f.Now, home); isAvoided == areLanesFull {
			t.Errorf("isAvoided is %t with areLanesFull %t", isAvoided, areLanesFull)
		}
	}
}

func TestThrottledLaneIsAvoidedForALimitedTime(t *testing.T) {
	f := newFixture(t)
	spend := f.CreatePayment(1)
	homeLane := f.router.chooseLane(f.Now, spend, 0)
	f.RecordImpairment(f.Now, homeLane)
	if during, after := f.router.chooseLane(f.Now, spend, 0), f.router.chooseLane(f.Now.Add(impairedTime), spend, 0); during == homeLane || after != homeLane {
		t.Fatalf("the payment goes to lane %d and later to lane %d, expected another lane and then lane %d", during, after, homeLane)
	}
}

func TestThrottlingLeavesHalfOfTheLanesInUse(t *testing.T) {
	f := newFixture(t)
	for laneIndex, expected := range [][]int{{1, 2, 3}, {2, 3}, {0, 1, 2, 3}, {0, 1, 2, 3}} {
		f.RecordImpairment(f.Now, laneIndex)
		require.Equal(t, expected, f.listUsedLanes())
	}
}

func TestAnyNumberOfUnresponsiveBatchersIsAvoided(t *testing.T) {
	f := newFixture(t)
	f.RecordImpairment(f.Now, 0)
	f.AvoidBatchers(f.Now.Add(time.Second), func(batcher protocol.ValidatorIndex) bool { return batcher != 0 })
	require.Equal(t, []int{0}, f.listUsedLanes())
}

// Lane 0 has no record, like that of a new batcher.
func TestAvoidanceLeavesHalfOfTheLanesAndEnoughForTheLoad(t *testing.T) {
	// The keys are the final payments, in capacities of one lane.
	for loadLanes, expected := range map[float64][]int{0.1: {0, 1}, 1.6: {0, 1}, 2: {0, 1, 2}, 3: {0, 1, 2, 3}} {
		f := newFixture(t)
		f.runFor(validatortest.TickInterval)
		for index, duration := range []time.Duration{suspectTime, impairedTime, avoidTime} {
			f.router.avoidLane(1+index, f.Now.Add(duration))
		}
		for range int(loadLanes * getLaneCapacity(f.config.Members) / (1 - float64(validatortest.TickInterval)/float64(rateWindow))) {
			f.RecordFinal()
		}
		f.runFor(validatortest.TickInterval)
		require.Equal(t, expected, f.listUsedLanes(), "with a load of %g lanes", loadLanes)
	}
}

// A batch has no whole signature, so the gateway cannot forward the rival.
func TestOwnPaymentIsResubmittedAfterACheckpointLeavesOutItsRivals(t *testing.T) {
	f := newFixture(t)
	rivals := []*lane.Payment{f.CreatePayment(1), f.CreatePayment(1, validatortest.SetAmount(2))}
	for laneIndex, rival := range rivals {
		f.AddEntry(laneIndex, rival, snow.Preferred)
	}
	for _, rival := range rivals {
		f.submitPayment(rival)
	}
	f.runFor(10 * time.Second)
	if len(f.Actions.Messages) > 0 {
		t.Fatalf("%d forwards of rivals with live entries, expected none", len(f.Actions.Messages))
	}
	f.ApplyCheckpoint()
	f.ApplyCheckpoint()
	f.runFor(validatortest.TickInterval)
	if len(f.Actions.Messages) < len(rivals) {
		t.Fatalf("%d forwards, expected one of each rival", len(f.Actions.Messages))
	}
	for index, rival := range rivals {
		message := f.Actions.Messages[index]
		if !bytes.Equal(message.Payload, batcher.EncodeForward(&rival.Signed)) || !slices.Equal(message.To, f.Actions.Messages[0].To) {
			t.Errorf("forward %d is %x to %v, expected rival %d to the batcher of the first forward", index, message.Payload, message.To, index)
		}
	}
}

func TestWaitingRequestLearnsOfARivalOnce(t *testing.T) {
	f := newFixture(t)
	spend, rival := f.CreatePayment(1), f.CreatePayment(1, validatortest.SetAmount(2))
	f.submitPayment(spend)
	f.runFor(validatortest.TickInterval)
	f.AddEntry(0, rival, snow.Voted)
	f.runFor(validatortest.TickInterval)
	if f.expectNoReply(); len(f.interims) != 1 || !f.interims[0].IsContested || f.interims[0].Outcome.Status != payment.StatusPending {
		t.Fatalf("the interim replies are %+v, expected one about a contested payment", f.interims)
	}
	f.runFor(2 * validatortest.TickInterval)
	f.DecidePayment(1, rival)
	f.runFor(validatortest.TickInterval)
	if reply := f.takeOnlyReply(); len(f.interims) != 1 || reply.Outcome.Reason != payment.ReasonConflict {
		t.Fatalf("the reply is %+v after %d interim ones, expected a conflict after 1", reply, len(f.interims))
	}
}
