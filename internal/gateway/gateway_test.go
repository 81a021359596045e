package gateway

import (
	"bytes"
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

func TestAdmissionDeclinesWithoutRefusing(t *testing.T) {
	for expected, testCase := range map[Decline]struct {
		edit   func(*payment.Payment)
		isHeld bool
	}{
		DeclineInsufficientFunds: {setAmount(genesis.TestWalletBalance + 1), true},
		DeclineDepositTooSmall:   {func(fields *payment.Payment) { fields.Payee, fields.Amount = payment.Address{1}, testFirstDeposit-1 }, true},
		DeclineAmountTooLarge:    {setAmount(testWalletCount*genesis.TestWalletBalance + 1), false},
		DeclineSequenceTooFar:    {setSequence(MaxSequenceGap + 1), false},
		DeclineExpired:           {func(fields *payment.Payment) { fields.ExpiresAt = 1001 }, false},
	} {
		t.Run(string(expected), func(t *testing.T) {
			f := newFixture(t)
			f.runFor(time.Second)
			f.submitPayment(f.createPayment(1, testCase.edit))
			if testCase.isHeld {
				f.runFor(AdmissionTimeout - testTick)
				f.expectNoReply()
				f.runFor(testTick)
			}
			if reply := f.takeOnlyReply(); reply.Decline != expected || reply.Outcome.Status != payment.StatusPending {
				t.Errorf("the reply is %+v, expected a pending payment with this decline", reply)
			}
			if len(f.actions.Messages)+f.CountTracked()+len(f.payers) > 0 {
				t.Error("a declined payment is forwarded, tracked or reserved")
			}
		})
	}
}

func TestHeldPaymentIsAdmittedByALateCredit(t *testing.T) {
	f := newFixture(t)
	f.submitPayment(f.createPayment(0, setAmount(genesis.TestWalletBalance+1)))
	f.runFor(AdmissionTimeout / 2)
	f.decidePayment(0, f.createPayment(1))
	f.runFor(testTick)
	if f.expectNoReply(); len(f.takeRecipients(wire.KindForward)) == 0 {
		t.Fatal("the funded payment is not forwarded")
	}
}

func TestPendingPaymentsReserveTheirFunds(t *testing.T) {
	f := newFixture(t)
	f.submitPayment(f.createPayment(1, setAmount(genesis.TestWalletBalance)))
	f.submitPayment(f.createPayment(1, setSequence(1)))
	f.runFor(AdmissionTimeout)
	if reply := f.takeOnlyReply(); reply.Decline != DeclineInsufficientFunds {
		t.Fatalf("the reply is %+v, expected insufficient_funds for the second payment", reply)
	}
}

// R6: a coin that is live or spent gets an outcome or stays pending, even if the payer cannot pay.
func TestLiveOrSpentCoinIsNeverDeclined(t *testing.T) {
	f := newFixture(t)
	first, unfunded := f.createPayment(1), f.createPayment(1, setAmount(genesis.TestWalletBalance+1))
	f.addEntry(0, first, snow.Voted)
	f.submitPayment(unfunded)
	f.runFor(2 * AdmissionTimeout)
	f.expectNoReply()
	f.applyCheckpoint()
	f.applyCheckpoint(first)
	f.runFor(testTick)
	if reply := f.takeOnlyReply(); reply.Outcome.Reason != payment.ReasonConflict {
		t.Fatalf("the reply is %+v, expected a conflict", reply)
	}
	f.submitPayment(f.createPayment(1, setAmount(testWalletCount*genesis.TestWalletBalance+1)))
	f.runFor(testTick)
	if reply := f.takeOnlyReply(); !reply.IsForgotten || reply.Decline != "" || reply.Outcome.Status != payment.StatusPending {
		t.Fatalf("the reply is %+v, expected a pending payment whose spender is forgotten", reply)
	}
}

func TestRequestsOfOnePaymentShareItsForward(t *testing.T) {
	f := newFixture(t)
	spend := f.createPayment(1)
	for range maxRequestsPerPayment + 1 {
		f.submitPayment(spend)
	}
	if f.expectNoReply(); len(f.takeRecipients(wire.KindForward)) != 1 {
		t.Fatal("expected one forward")
	}
	f.decidePayment(0, spend)
	f.runFor(testTick)
	if len(f.replies) != maxRequestsPerPayment+1 || f.replies[0].Outcome.Status != payment.StatusFinal || f.CountTracked()+len(f.payers) > 0 {
		t.Fatalf("%d replies and %d tracked payments, expected %d final replies and no state", len(f.replies), f.CountTracked(), maxRequestsPerPayment+1)
	}
}

func TestGatewayWithoutLanesShedsLoadAndRecovers(t *testing.T) {
	f := newFixture(t)
	var backlog []*lane.Payment
	for wallet := range uint64(testWalletCount - 1) {
		backlog = append(backlog, f.createPayment(wallet))
		f.submitPayment(backlog[wallet])
	}
	f.runFor(overdueTimeouts*maxTimeout + testTick)
	f.submitPayment(f.createPayment(testWalletCount - 1))
	if reply := f.takeOnlyReply(); reply.Decline != DeclineOverloaded {
		t.Fatalf("the reply is %+v, expected overloaded", reply)
	}
	for _, spend := range backlog {
		f.decidePayment(0, spend)
	}
	f.runFor(testTick)
	f.replies = nil
	f.submitPayment(f.createPayment(testWalletCount - 1))
	f.expectNoReply()
}

func TestRetryLeavesAndAvoidsAFailedLane(t *testing.T) {
	for name, hasStuckEntry := range map[string]bool{"censored": false, "undecided": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			spend := f.createPayment(1)
			f.submitPayment(spend)
			home := f.takeRecipients(wire.KindForward)[0]
			if hasStuckEntry {
				f.addEntry(int(home), spend, snow.Voted)
			}
			var others []protocol.ValidatorIndex
			for start := f.now; len(others) == 0 && f.now.Sub(start) < maxTimeout; {
				f.runFor(testTick)
				others = slices.DeleteFunc(f.takeRecipients(wire.KindForward), func(batcher protocol.ValidatorIndex) bool { return batcher == home })
			}
			if len(others) == 0 {
				t.Fatalf("no retry outside lane %d within %v", home, maxTimeout)
			}
			f.decidePayment(int(others[0]), spend)
			f.runFor(2 * suspectTime)
			f.takeRecipients(wire.KindForward)
			f.submitPayment(f.createPayment(1, setSequence(1)))
			if batchers := f.takeRecipients(wire.KindForward); slices.Contains(batchers, home) {
				t.Fatalf("the next payment goes to %v, expected it to avoid %d", batchers, home)
			}
			batchers := []protocol.ValidatorIndex{0, 1, 2, 3}
			batchers[home] = 9
			f.SetBatchers(batchers)
			f.submitPayment(f.createPayment(1, setSequence(2)))
			if batchers := f.takeRecipients(wire.KindForward); !slices.Contains(batchers, 9) {
				t.Fatalf("a payment goes to %v, expected the new batcher 9 of its home lane", batchers)
			}
		})
	}
}

func TestRetryThatWinsInFullLanesMarksNoBatcher(t *testing.T) {
	for _, areLanesFull := range []bool{false, true} {
		f := newFixture(t)
		spend := f.createPayment(1)
		f.submitPayment(spend)
		home := int(f.takeRecipients(wire.KindForward)[0])
		f.runFor(initialTimeout + 2*testTick)
		if areLanesFull {
			f.RecordEntries(f.now, make([]lane.Payment, 100*f.config.Members.MaxBatchPayments))
			f.runFor(testTick)
		}
		f.decidePayment((home+1)%len(f.router.lanes), spend)
		f.runFor(2 * suspectTime)
		if isAvoided := f.router.isAvoided(f.now, home); isAvoided == areLanesFull {
			t.Errorf("isAvoided is %t with areLanesFull %t", isAvoided, areLanesFull)
		}
	}
}

func TestThrottledLaneIsAvoidedForALimitedTime(t *testing.T) {
	f := newFixture(t)
	spend := f.createPayment(1)
	homeLane := f.router.chooseLane(f.now, spend, 0)
	f.RecordImpairment(f.now, homeLane)
	if during, after := f.router.chooseLane(f.now, spend, 0), f.router.chooseLane(f.now.Add(impairedTime), spend, 0); during == homeLane || after != homeLane {
		t.Fatalf("the payment goes to lane %d and later to lane %d, expected another lane and then lane %d", during, after, homeLane)
	}
}

func TestThrottlingLeavesHalfOfTheLanesInUse(t *testing.T) {
	f := newFixture(t)
	for laneIndex := range f.router.lanes {
		f.RecordImpairment(f.now, laneIndex)
		if isAvoided := f.router.isAvoided(f.now, laneIndex); isAvoided != (2*laneIndex < len(f.router.lanes)) {
			t.Errorf("lane %d of %d has isAvoided %t", laneIndex, len(f.router.lanes), isAvoided)
		}
	}
}

func TestAvoidanceLeavesEnoughLanesForTheLoad(t *testing.T) {
	for _, test := range []struct {
		loadLanes         float64 // the final payments, in capacities of one lane
		expectedUsedLanes []int
	}{{0.1, []int{0}}, {0.8, []int{0}}, {1, []int{0, 1, 2, 3}}} {
		f := newFixture(t)
		f.runFor(testTick)
		for laneIndex := 1; laneIndex < testLaneCount; laneIndex++ {
			f.router.avoidLane(laneIndex, f.now.Add(avoidTime))
		}
		for range int(test.loadLanes * getLaneCapacity(f.config.Members) / (1 - float64(testTick)/float64(rateWindow))) {
			f.RecordFinal()
		}
		f.runFor(testTick)
		var usedLanes []int
		for laneIndex := range testLaneCount {
			if !f.router.isAvoided(f.now, laneIndex) {
				usedLanes = append(usedLanes, laneIndex)
			}
		}
		if !slices.Equal(usedLanes, test.expectedUsedLanes) {
			t.Errorf("with a load of %g lanes, lanes %v are in use; expected %v", test.loadLanes, usedLanes, test.expectedUsedLanes)
		}
	}
}

// A batch has no whole signature, so the gateway cannot forward the rival.
func TestOwnPaymentIsResubmittedAfterACheckpointLeavesOutItsRivals(t *testing.T) {
	f := newFixture(t)
	rivals := []*lane.Payment{f.createPayment(1), f.createPayment(1, setAmount(2))}
	for laneIndex, rival := range rivals {
		f.addEntry(laneIndex, rival, snow.Preferred)
	}
	for _, rival := range rivals {
		f.submitPayment(rival)
	}
	f.runFor(10 * time.Second)
	if len(f.actions.Messages) > 0 {
		t.Fatalf("%d forwards of rivals with live entries, expected none", len(f.actions.Messages))
	}
	f.applyCheckpoint()
	f.applyCheckpoint()
	f.runFor(testTick)
	if len(f.actions.Messages) < len(rivals) {
		t.Fatalf("%d forwards, expected one of each rival", len(f.actions.Messages))
	}
	for index, rival := range rivals {
		message := f.actions.Messages[index]
		if !bytes.Equal(message.Payload, EncodeForward(&rival.Signed)) || !slices.Equal(message.To, f.actions.Messages[0].To) {
			t.Errorf("forward %d is %x to %v, expected rival %d to the batcher of the first forward", index, message.Payload, message.To, index)
		}
	}
}

func TestCopiesInAFaultyLaneCannotMakeABatcherPackARivalOfItsOwnEntry(t *testing.T) {
	f := newFixture(t)
	rival := f.createPayment(1, setAmount(2))
	f.addEntry(0, f.createPayment(1), snow.Preferred)
	for range 100 {
		f.addEntry(1, rival, snow.Preferred)
	}
	if NewBatcher(f.config).needsEntry(Target{Epoch: openEpoch, Lane: 0}, rival) {
		t.Fatal("the batcher of lane 0 selects a rival of an entry in its own chain")
	}
}

func TestWaitingRequestLearnsOfARivalOnce(t *testing.T) {
	f := newFixture(t)
	spend, rival := f.createPayment(1), f.createPayment(1, setAmount(2))
	f.submitPayment(spend)
	f.runFor(testTick)
	f.addEntry(0, rival, snow.Voted)
	f.runFor(testTick)
	if f.expectNoReply(); len(f.interims) != 1 || !f.interims[0].IsContested || f.interims[0].Outcome.Status != payment.StatusPending {
		t.Fatalf("the interim replies are %+v, expected one about a contested payment", f.interims)
	}
	f.runFor(2 * testTick)
	f.decidePayment(1, rival)
	f.runFor(testTick)
	if reply := f.takeOnlyReply(); len(f.interims) != 1 || reply.Outcome.Reason != payment.ReasonConflict {
		t.Fatalf("the reply is %+v after %d interim ones, expected a conflict after 1", reply, len(f.interims))
	}
}
