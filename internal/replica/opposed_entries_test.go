package replica

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const opposingLinkDelay = 150 * time.Millisecond

// opposingNetwork has a validator that has received the first payment of wallet 1 just after its expiry.
type opposingNetwork struct {
	*testNetwork
	opposingIndex int
	expired       *lane.Payment
	finalTimes    map[payment.ID]map[int]time.Time
	delayedTimes  map[payment.ID]time.Time
}

func startOpposingNetwork(t *testing.T) *opposingNetwork {
	n := &opposingNetwork{testNetwork: startTestNetwork(t, 5, 3), finalTimes: map[payment.ID]map[int]time.Time{}, delayedTimes: map[payment.ID]time.Time{}}
	for n.opposingIndex = 4; slices.Contains(n.replicas[0].getOpenEpoch().GetBatchers(), uint16(n.opposingIndex)); {
		n.opposingIndex--
	}
	n.onFinalized = func(index int, final finality.Finalized) { recordFinalTime(n.finalTimes, index, n.now, final) }
	n.onDelayed = func(index int, ids []payment.ID) {
		for _, id := range ids {
			require.Equal(t, n.opposingIndex, index)
			n.delayedTimes[id] = n.now
		}
	}
	expiry := n.now.Add(2 * testTiming.Tick).Truncate(time.Second).Add(time.Second)
	n.runFor(expiry.Sub(n.now) - 2*testTiming.Tick)
	var queued []delivery
	n.isLost = func(next delivery) bool {
		if int(next.to) == n.opposingIndex && next.from != next.to {
			queued = append(queued, next)
		}
		return int(next.to) == n.opposingIndex && next.from != next.to
	}
	n.expired = n.submitTransfer(1, 0, 2, expiry)
	n.runFor(opposingLinkDelay)
	n.isLost, n.queue = nil, queued
	n.deliverMessages()
	n.waitUntilFinal(0, n.expired)
	return n
}

func (n *opposingNetwork) submitTransfer(payer, sequence, payee uint64, expiry time.Time) *lane.Payment {
	signed, _ := payment.NewKey(genesis.DeriveTestWalletSeed(payer)).Sign(n.genesis.NetworkID, payment.Payment{
		Sequence: sequence, Payee: payment.NewKey(genesis.DeriveTestWalletSeed(payee)).GetAddress(), Amount: 1, ExpiresAt: uint64(expiry.Unix()),
	})
	spend := lane.NewPayment(n.genesis.NetworkID, &signed)
	n.submitPayment(0, &spend)
	return &spend
}

func (n *opposingNetwork) finalizeTransfer(payer, sequence, payee uint64) *lane.Payment {
	spend := n.submitTransfer(payer, sequence, payee, n.now.Add(time.Minute))
	n.waitUntilFinal(0, spend)
	n.runTick()
	return spend
}

// KB2400, KB2401. Wallet 3 can need the credit of the successor. Wallet 4 depends on neither payment.
func TestOpposedPaymentAndItsDependentsAreDatedBeforeTheirCheckpoint(t *testing.T) {
	n := startOpposingNetwork(t)
	expectedIDs := []payment.ID{n.expired.ID, n.finalizeTransfer(1, 1, 3).ID, n.finalizeTransfer(3, 0, 5).ID}
	n.finalizeTransfer(4, 0, 6)
	require.ElementsMatch(t, expectedIDs, slices.Collect(maps.Keys(n.delayedTimes)))
	for _, id := range expectedIDs {
		require.False(t, n.delayedTimes[id].After(n.finalTimes[id][0].Add(opposingLinkDelay)), "%v after validator 0", n.delayedTimes[id].Sub(n.finalTimes[id][0]))
	}

	n.waitForCheckpoint(n.opposingIndex, n.replicas[0].header.Number+2)
	require.NotContains(t, n.delayedTimes, n.finalizeTransfer(1, 2, 3).ID)
	require.Empty(t, n.replicas[n.opposingIndex].opposedAccounts)
}

func TestSuccessorOfAnOpposedPaymentNeedsNoCheckpoint(t *testing.T) {
	if !knownbug.ExpectFailure(t, "KB2400", "the successor is not final") {
		n := startOpposingNetwork(t)
		successor := n.finalizeTransfer(1, 1, 3)
		n.runFor(300 * time.Millisecond)
		require.Contains(t, n.finalTimes[successor.ID], n.opposingIndex, "the successor is not final")
	}
}

// Three validators get the entry before its expiry, and two after it, so it holds the coin without a decision.
func TestDividedVotesAtAnExpiryDelayNoLaterPayment(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB2400", "the next payment is not final") {
		return
	}
	n := startTestNetwork(t, 5, 3)
	expiry := n.now.Truncate(time.Second).Add(time.Second)
	n.runFor(expiry.Sub(n.now) - testTiming.Tick)
	expiring := n.signPurchase(1, func(fields *payment.Payment) { fields.ExpiresAt = uint64(expiry.Unix()) })
	batch := n.sealBatch(n.replicas[0], n.replicas[0].getOpenEpoch().GetNumber(), 0, *expiring)
	for index := range n.replicas {
		if index == 3 {
			n.runTick()
		}
		n.deliverBatch(index, batch)
	}
	next := n.signPurchase(2, func(fields *payment.Payment) { fields.Reference = payment.Reference{1} })
	times := n.recordFinalTimes(next)
	n.submitPayment(0, next)
	n.runFor(time.Second)
	require.NotEmpty(t, times, "the next payment is not final after 1 s")
}

// KB2532. No forward of one gateway arrives, so it takes the idle lanes for stopped, and freezes the closing epoch before the others.
func TestPaymentOfAnEpochThatOneValidatorHasFrozenIsDatedBeforeItsCheckpoint(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	const frozenIndex = 4
	frozen, delayedTimes := n.replicas[frozenIndex], map[payment.ID]time.Time{}
	n.onDelayed = func(index int, ids []payment.ID) {
		for _, id := range ids {
			require.Equal(t, frozenIndex, index)
			delayedTimes[id] = n.now
		}
	}
	n.isLost = isKind(wire.KindForward)
	n.submitPayment(frozenIndex, n.createPayment(1, 1))
	n.waitUntil("a freeze at one validator", func() bool {
		number := frozen.header.Number + 1
		return frozen.voter.IsFrozen(number) && n.replicas[0].header.Number+1 == number && !n.replicas[0].voter.IsFrozen(number)
	})
	spend, forged, arrivalTime := n.createPayment(2, 1), n.createPayment(3, 1), n.now
	forged.Signature[40] ^= 1
	n.deliverBatch(frozenIndex, n.sealBatch(frozen, frozen.header.Number+1, 1, *forged))
	n.deliverToAll(frozen.header.Number+1, 0, *spend)
	n.waitUntilFinal(0, spend)
	require.Empty(t, listConfidences(frozen, spend), "entries in the frozen epoch")
	require.Equal(t, []payment.ID{spend.ID}, slices.Collect(maps.Keys(delayedTimes)))
	require.WithinRange(t, delayedTimes[spend.ID], arrivalTime, n.now)
}

// KB2600. A validator freezes the closing epoch alone, and so lacks a batch that the others lock. It then seals a batch of its own.
func TestNewPaymentAfterAnEarlyFreezeIsNotDatedBeforeItsSubmission(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1506", "before the submission") {
		return
	}
	for frozenIndex := 1; frozenIndex < 5; frozenIndex++ {
		for step := range 50 {
			n, payer := startTestNetwork(t, 5, 3), uint64(3+step%5)
			frozen := n.replicas[frozenIndex]
			n.isLost = isKind(wire.KindForward)
			n.submitPayment(frozenIndex, n.createPayment(1, 1))
			n.waitUntil("a freeze at one validator", func() bool { return frozen.voter.IsFrozen(frozen.header.Number + 1) })
			n.isLost = nil
			n.deliverToAll(frozen.header.Number+1, 0, *n.createPayment(2, 1))
			n.runFor(time.Duration(1+step/5) * 150 * time.Millisecond)
			spend, submissionTime := n.createPayment(payer, 1), n.now
			times := n.recordFinalTimes(spend)
			n.submitPayment(frozenIndex, spend)
			n.waitUntilFinal(frozenIndex, spend)
			finalTime, isFinalByRounds := times[frozenIndex]
			require.False(t, isFinalByRounds && finalTime.Before(submissionTime), "%v before the submission", submissionTime.Sub(finalTime))
		}
	}
}
