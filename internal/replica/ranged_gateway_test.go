package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// rangedTimeout is below an epoch, so an outcome within it has not waited for a checkpoint.
const rangedTimeout = time.Second

// signPurchase returns a ranged payment of wallet 1 for the request that has the given amount.
func (n *testNetwork) signPurchase(amount uint64, edits ...func(*payment.Payment)) *lane.Payment {
	fields := payment.Payment{
		Kind: payment.KindTransfer, Payee: getWalletKey(0).GetAddress(), Amount: amount, LastEpoch: 200,
		ExpiresAt: uint64(testStartTime.Add(time.Hour).Unix()), Reference: payment.DeriveReference(testSecret),
	}
	for _, edit := range edits {
		edit(&fields)
	}
	signed, _ := getWalletKey(1).Sign(n.genesis.NetworkID, fields)
	return new(lane.NewPayment(n.genesis.NetworkID, &signed))
}

func changeNonce(fields *payment.Payment) { fields.Nonce++ }

func (n *testNetwork) cancelPurchase(index int, purchase *lane.Payment) {
	void, err := testSecret.SignVoid(n.genesis.NetworkID, &purchase.Signed)
	require.NoError(n.t, err)
	n.submitVoid(index, void)
}

// countStatuses waits for an attested outcome of each purchase.
func (n *testNetwork) countStatuses(timeout time.Duration, purchases ...*lane.Payment) map[payment.Status]int {
	n.t.Helper()
	counts, startedAt := map[payment.Status]int{}, n.now
	for _, purchase := range purchases {
		reply := n.waitForReply(purchase)
		require.NotEmpty(n.t, reply.Attestations, "%+v", reply)
		counts[reply.Outcome.Status]++
	}
	require.LessOrEqual(n.t, n.now.Sub(startedAt), timeout)
	return counts
}

// expectDebits checks the account of wallet 1 after the checkpoints of all live entries.
func (n *testNetwork) expectDebits(coinCount, amount uint64) {
	n.t.Helper()
	n.waitForCheckpoint(0, n.replicas[0].header.Number+3)
	for _, machine := range n.replicas {
		account, _ := machine.tracker.GetAccount(new(getWalletKey(1).GetAddress()))
		require.Equal(n.t, ledger.Account{Balance: testBalance - amount, NextSequence: coinCount}, account)
	}
}

// packAtCoin hands the recipients a batch of the open epoch in which purchase has the given sequence number.
func (n *testNetwork) packAtCoin(laneIndex int, purchase *lane.Payment, sequence uint64, recipients ...int) {
	entry, machine := *purchase, n.replicas[recipients[0]]
	entry.Sequence = sequence
	batch := n.sealBatch(machine, machine.header.Number+2, laneIndex, entry)
	for _, index := range recipients {
		n.deliverBatch(index, batch)
	}
}

var fiveValidators = []int{0, 1, 2, 3, 4}

func TestSecondPhonePaysWithoutKnowingTheSequenceNumber(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	for index, purchase := range []*lane.Payment{n.signTransfer(1, 0, 0, 1), n.signPurchase(10), n.signPurchase(100)} {
		n.submitPayment(index, purchase)
		n.expectOutcome(purchase, payment.StatusFinal, rangedTimeout)
	}
	n.expectDebits(3, 111)
	last := n.signPurchase(1000)
	n.submitPayment(4, last)
	require.EqualValues(t, 3, n.waitForReply(last).Settlement.Sequence)
}

func TestRangedPaymentIsAsFastAsAnExactOne(t *testing.T) {
	t.Parallel()
	for _, validatorCount := range []int{5, 130} {
		var finalTimes [2]time.Time
		for index := range finalTimes {
			n := startTestNetwork(t, validatorCount, 1)
			purchase := [2]*lane.Payment{n.signTransfer(1, 0, 0, 1), n.signPurchase(1)}[index]
			var attestors []protocol.ValidatorIndex
			for attestor := range protocol.ValidatorIndex(validatorCount) {
				attestors = append(attestors, attestor)
			}
			n.replicas[4].Submit(n.now, gateway.Submission{Payment: purchase, Attestors: attestors, Deadline: n.now.Add(time.Minute)})
			n.drainOutput(4)
			n.expectOutcome(purchase, payment.StatusFinal, rangedTimeout)
			finalTimes[index] = n.now
		}
		require.Equal(t, finalTimes[0], finalTimes[1], "with %d validators", validatorCount)
	}
}

func TestConcurrentPurchasesOfOnePayerDoNotConflict(t *testing.T) {
	const purchaseCount = 100
	n := startTestNetwork(t, 5, 3)
	var purchases []*lane.Payment
	for index := range purchaseCount { // They span several checkpoints, and each reaches two gateways.
		purchases = append(purchases, n.signPurchase(uint64(1+index)))
		n.submitPayment(index%5, purchases[index])
		n.submitPayment((index+1)%5, purchases[index])
		if index%4 == 3 {
			n.runFor(4 * testTiming.Tick)
		}
	}
	require.Equal(t, 2*purchaseCount, n.countStatuses(rangedTimeout, slices.Repeat(purchases, 2)...)[payment.StatusFinal])
	n.expectDebits(purchaseCount, purchaseCount*(purchaseCount+1)/2)
	require.Zero(t, n.replicas[0].GetStatus().Conflicts.Contested)
}

func TestConcurrentPurchasesSurviveACensoringBatcher(t *testing.T) {
	for laneIndex := range 2 {
		n := startTestNetwork(t, 5, 3)
		faulty := n.replicas[0].header.Schedule.Batchers[1][laneIndex]
		n.isLost = func(next delivery) bool { return wire.Kind(next.payload[0]) == wire.KindForward && next.to == faulty }
		var purchases []*lane.Payment
		for index := range 10 {
			purchases = append(purchases, n.signPurchase(uint64(1+index)))
			n.submitPayment(index%5, purchases[index])
		}
		require.Equal(t, 10, n.countStatuses(rangedTimeout, purchases...)[payment.StatusFinal])
		n.expectDebits(10, 55)
	}
}

func TestTwoSignaturesOfARequestPayOnce(t *testing.T) {
	for _, delay := range []time.Duration{0, 2 * testTiming.Tick, 3 * testTiming.Tick, time.Second, 10 * time.Second} {
		n := startTestNetwork(t, 5, 3)
		first, second := n.signPurchase(testBalance), n.signPurchase(testBalance, changeNonce)
		n.submitPayment(0, first)
		n.runFor(delay)
		n.submitPayment(0, second)
		n.submitPayment(1, second)
		paid := n.waitForReply(first).Outcome
		require.Equal(t, payment.StatusFinal, paid.Status)
		for range 2 {
			reply := n.waitForReply(second)
			require.Equal(t, payment.Outcome{ID: second.ID, Status: payment.StatusDuplicate, Epoch: paid.Epoch}, reply.Outcome, "after %v", delay)
			require.Equal(t, first.ID, reply.Settlement.ID)
			require.NotEmpty(t, reply.Attestations)
		}
		n.cancelPurchase(2, second)
		n.expectOutcome(second, payment.StatusDuplicate, rangedTimeout)
		n.expectDebits(1, testBalance)
	}
}

func TestPurchaseThatLosesItsCoinTakesTheNext(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	purchases := []*lane.Payment{n.signPurchase(1), n.signPurchase(10), n.signPurchase(100)}
	n.packAtCoin(0, purchases[0], 0, fiveValidators...)
	n.packAtCoin(1, purchases[1], 0, fiveValidators...)
	for index, purchase := range purchases {
		n.submitPayment(index, purchase)
	}
	require.Equal(t, 3, n.countStatuses(rangedTimeout, purchases...)[payment.StatusFinal])
	require.Empty(t, n.replies, "interim replies")
	n.expectDebits(3, 111)
}

func TestConcurrentPurchaseWithoutFundsIsDeclinedAndThenRefused(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	first, second := n.signPurchase(testBalance), n.signPurchase(testBalance-1)
	n.submitPayment(0, first)
	n.submitPayment(1, second)
	startedAt := n.now
	n.expectOutcome(first, payment.StatusFinal, rangedTimeout)
	require.Equal(t, gateway.DeclineInsufficientFunds, n.waitForReply(second).Decline)
	require.LessOrEqual(t, n.now.Sub(startedAt), gateway.AdmissionTimeout+2*testTiming.Tick)
	n.submitVoid(1, payment.NewUnpayableVoid(&second.Signed))
	n.expectOutcome(second, payment.StatusRefused, rangedTimeout)
	n.expectDebits(2, testBalance)
}

func TestCancellationsOfRangedPaymentsShareABatchAndCoverEverySignature(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	cancelled := []*lane.Payment{n.signTransfer(1, 0, 0, 1)}
	n.cancelPurchase(0, cancelled[0])
	n.expectOutcome(cancelled[0], payment.StatusRefused, rangedTimeout)
	for index := range 8 {
		cancelled = append(cancelled, n.signPurchase(uint64(1+index)))
		n.cancelPurchase(index%5, cancelled[1+index])
	}
	require.Equal(t, 8, n.countStatuses(rangedTimeout, cancelled[1:]...)[payment.StatusRefused])
	repeated := n.signPurchase(1, changeNonce)
	n.submitPayment(3, repeated)
	require.Equal(t, payment.ReasonCancelled, n.waitForReply(repeated).Outcome.Reason)
	n.expectDebits(9, 0)
}

func TestRangedPaymentAndItsCancellationGetOneOutcome(t *testing.T) {
	seen := map[payment.Status]bool{}
	for leadTicks := range 6 {
		n := startTestNetwork(t, 5, 3)
		purchase, next := n.signPurchase(10), n.signPurchase(1)
		n.runFor(500 * time.Millisecond) // Batchers pack no void just after a checkpoint.
		n.cancelPurchase(1, purchase)
		n.runFor(time.Duration(leadTicks) * testTiming.Tick)
		n.submitPayment(0, purchase)
		n.submitPayment(2, next)
		n.expectOutcome(next, payment.StatusFinal, rangedTimeout)
		counts := n.countStatuses(rangedTimeout, purchase, purchase)
		require.Len(t, counts, 1)
		for status := range counts {
			seen[status] = true
		}
		n.expectDebits(2, 1+5*uint64(counts[payment.StatusFinal]))
	}
	require.Len(t, seen, 2, "each must win once")
}

func TestReplacedPurchaseHoldsNoCoin(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	abandoned, next := n.signPurchase(1), n.signPurchase(100)
	replacing := n.signPurchase(10, func(fields *payment.Payment) {
		fields.Replaced = payment.NewReplacedRequests(abandoned.GetRequestKey())
	})
	for index, purchase := range []*lane.Payment{replacing, abandoned, next} {
		n.submitPayment(index, purchase)
	}
	require.Equal(t, 2, n.countStatuses(rangedTimeout, replacing, abandoned, next)[payment.StatusFinal])
	n.expectDebits(2, 110)
}

// An interim step seals a payment on its arrival, so there the exact one must not arrive later. Fixed rounds seal both together.
func TestRangedPaymentLeavesAnExactOneItsCoin(t *testing.T) {
	for _, hasFixedRounds := range []bool{true, false} {
		n := startTestNetwork(t, 5, 3)
		if hasFixedRounds {
			n.fixRounds()
		}
		behindGap := n.signPurchase(100, func(fields *payment.Payment) { fields.MinSequence = 1 })
		n.submitPayment(2, behindGap)
		n.runFor(time.Second)
		require.True(t, len(n.replies) == 1 && n.replies[0].IsBehindGap, "%+v", n.replies)
		ranged, exact := n.signPurchase(10), n.signTransfer(1, 0, 0, 1)
		first, second := exact, ranged
		if hasFixedRounds {
			first, second = ranged, exact
		}
		n.submitPayment(0, first)
		n.submitPayment(1, second)
		require.Equal(t, 3, n.countStatuses(rangedTimeout, ranged, exact, behindGap)[payment.StatusFinal], "hasFixedRounds is %t", hasFixedRounds)
	}
}

func TestRangedPaymentIsRefusedOnlyAfterItsLastEpoch(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	tooFar := n.signPurchase(1, func(fields *payment.Payment) { fields.LastEpoch = 6 + payment.MaxLifetimeEpochs })
	n.submitPayment(0, tooFar)
	n.cancelPurchase(1, tooFar)
	for range 2 {
		require.Equal(t, gateway.DeclineLastEpochTooFar, n.waitForReply(tooFar).Decline)
	}
	expiring := n.signPurchase(1, func(fields *payment.Payment) {
		fields.MinSequence, fields.LastEpoch, fields.ExpiresAt = 1, 12, uint64(n.now.Unix()+2)
	})
	n.submitPayment(0, expiring)
	require.Equal(t, gateway.DeclineExpired, n.waitForReply(expiring).Decline)
	n.submitVoid(0, payment.NewUnpayableVoid(&expiring.Signed))
	reply := n.waitForReply(expiring)
	require.Equal(t, payment.Outcome{ID: expiring.ID, Status: payment.StatusRefused, Reason: payment.ReasonExpired, Epoch: 12}, reply.Outcome)
	require.NotEmpty(t, reply.Attestations)

	expired := n.signPurchase(2, func(fields *payment.Payment) { fields.ExpiresAt = 1 })
	n.cancelPurchase(0, expired)
	n.expectOutcome(expired, payment.StatusRefused, rangedTimeout)
}

// The faulty batcher packs each signed payment that it knows at the payer's following coins.
func TestReplayedPurchasesDelayNoLaterOne(t *testing.T) {
	for laneIndex := range 2 {
		n := startTestNetwork(t, 5, 3)
		faulty := n.replicas[0].header.Schedule.Batchers[1][laneIndex]
		n.isLost = func(next delivery) bool { return wire.Kind(next.payload[0]) == wire.KindForward && next.to == faulty }
		for sequence := range uint64(5) {
			purchase := n.signPurchase(1 + sequence)
			if sequence == 0 {
				n.packAtCoin(laneIndex, purchase, 1, fiveValidators...)
			}
			n.submitPayment(4, purchase)
			require.Equal(t, 1, n.countStatuses(rangedTimeout, purchase)[payment.StatusFinal])
			n.packAtCoin(laneIndex, purchase, sequence+1, fiveValidators...)
		}
		n.expectDebits(5, 15)
	}
}

// The faulty batcher gives an entry of an abandoned purchase only to the gateway and to the other batcher.
func TestWithheldEntryOfAnAbandonedPurchaseBlocksNoLaterOne(t *testing.T) {
	n := startTestNetwork(t, 20, 3)
	batchers, abandoned, purchase := n.replicas[0].header.Schedule.Batchers[1], n.signPurchase(1), n.signPurchase(10)
	gatewayIndex := slices.IndexFunc(n.replicas, func(machine *Replica) bool { return !slices.Contains(batchers, machine.config.Self) })
	n.isLost = func(next delivery) bool {
		return wire.Kind(next.payload[0]) == wire.KindForward && next.to == batchers[0]
	}
	n.runFor(500 * time.Millisecond)
	n.packAtCoin(0, abandoned, 0, int(batchers[0]), int(batchers[1]), gatewayIndex)
	n.runFor(time.Second)
	n.replicas[gatewayIndex].Submit(n.now, gateway.Submission{Payment: purchase, Deadline: n.now.Add(rangedTimeout)})
	n.drainOutput(gatewayIndex)
	require.Equal(t, payment.StatusFinal, n.waitForReply(purchase).Outcome.Status)
	n.expectDebits(1, 10)
}

// KB350. The final payments fund each of the two purchases, but not both.
func TestDecidedEntryOfAnOverdraftHoldsNoCoin(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	n.packAtCoin(0, n.signPurchase(testBalance-10), 0, fiveValidators...)
	n.packAtCoin(0, n.signPurchase(100), 1, fiveValidators...)
	purchase := n.signPurchase(1)
	n.submitPayment(4, purchase)
	n.expectOutcome(purchase, payment.StatusFinal, gateway.PromisedLatency)
}

// The entry at coin 2 follows one behind a gap. If it were decided, it could not apply once the purchase has spent coin 0.
func TestSecondDecidedEntryOfAPurchaseHoldsNoCoin(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	n.packAtCoin(0, n.signPurchase(100), 1, fiveValidators...)
	n.packAtCoin(0, n.signPurchase(1), 2, fiveValidators...)
	for amount := range uint64(3) {
		purchase := n.signPurchase(1 + amount)
		n.submitPayment(4, purchase)
		n.expectOutcome(purchase, payment.StatusFinal, gateway.PromisedLatency)
	}
}
