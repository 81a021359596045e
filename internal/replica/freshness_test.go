package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/fastpath"
	"voltra.dev/voltra/internal/keyring/keyringtest"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/reads"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// runAndCheckReads submits a payment to validator 0. It requires that validator 4 never calls the payer's
// account current while that lacks the payment and the payment has been final for reads.MaxReadAge.
func (n *testNetwork) runAndCheckReads(duration time.Duration, beforeTick func()) *lane.Payment {
	n.t.Helper()
	spend := n.createPayment(1, 100)
	n.submitPayment(0, spend)
	n.waitUntil("a final payment", func() bool { beforeTick(); return hasSpent(n.replicas[0], spend.Payer) })
	for finalAt := n.now; n.now.Sub(finalAt) < duration; n.runTick() {
		beforeTick()
		if reader := n.replicas[4]; reader != nil && n.now.Sub(finalAt) >= reads.MaxReadAge && reader.IsAccountCurrent(n.now, spend.Payer) {
			require.True(n.t, hasSpent(reader, spend.Payer), "the account is current %v after finality, without the payment", n.now.Sub(finalAt))
		}
	}
	return spend
}

func hasSpent(machine *Replica, payer payment.Address) bool {
	account, _ := machine.GetAccount(payer)
	return account.NextSequence > 0
}

func TestAccountIsCurrentOnlyWithEveryFinalPayment(t *testing.T) {
	isBatch := func(kind wire.Kind) bool { return kind == wire.KindShard || kind == wire.KindBatch }
	for name, isLost := range map[string]func(delivery) bool{
		"cut off":          func(next delivery) bool { return (next.from == 4) != (next.to == 4) },
		"no batch arrives": func(next delivery) bool { return next.to == 4 && isBatch(wire.Kind(next.payload[0])) },
	} {
		t.Run(name, func(t *testing.T) {
			for delay := range 8 {
				n := startTestNetwork(t, 5, 3)
				n.runFor(time.Duration(delay) * 4 * testTiming.Tick)
				n.isLost = isLost
				spend := n.runAndCheckReads(3*time.Second, func() {})
				n.isLost = nil
				n.waitUntil("a current account", func() bool { return n.replicas[4].IsAccountCurrent(n.now, spend.Payer) })
				require.True(t, hasSpent(n.replicas[4], spend.Payer))
			}
		})
	}
}

func TestDelayedStatusesDoNotMakeAnAccountCurrent(t *testing.T) {
	const delayTicks = 40
	for name, test := range map[string]struct {
		isRestarted bool
		leadTicks   int
	}{"a new delay": {false, 2 * delayTicks}, "a lasting delay": {false, 10 * delayTicks}, "a delay since the start": {true, 10 * delayTicks}} {
		t.Run(name, func(t *testing.T) {
			n := startTestNetwork(t, 5, 3)
			queues := make([][]delivery, delayTicks)
			n.isLost = func(next delivery) bool {
				isDelayed := next.to == 4 && next.from != 4
				if isDelayed {
					queues[len(queues)-1] = append(queues[len(queues)-1], next)
				}
				return isDelayed
			}
			deliverDue := func() {
				for _, next := range queues[0] {
					n.replicas[4].HandleMessage(n.now, next.from, next.payload)
					n.drainOutput(4)
				}
				queues = append(queues[1:], nil)
			}
			if test.isRestarted {
				n.startValidator(4)
			}
			for range test.leadTicks {
				deliverDue()
				n.runTick()
			}
			n.runAndCheckReads(4*time.Second, deliverDue)
		})
	}
}

func TestOpenEntryHoldsOnlyItsOwnAccounts(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	n.runFor(fastpath.RefreshInterval) // The batcher seals its empty batch, so that the next one is no fork.
	reader, spend := n.replicas[4], n.createPayment(1, 100)
	n.deliverBatch(4, n.sealBatch(reader, reader.getOpenEpoch().GetNumber(), 0, *spend))
	n.runFor(reads.MaxReadAge + fastpath.RefreshInterval)
	require.False(t, reader.IsAccountCurrent(n.now, spend.Payer))
	require.False(t, reader.IsAccountCurrent(n.now, spend.Payee))
	require.True(t, reader.IsAccountCurrent(n.now, getTestAccounts().GetKey(2)))
}

func TestAccountsStayCurrentWithAFifthDown(t *testing.T) {
	n := startTestNetwork(t, 10, 3)
	n.replicas[8], n.replicas[9] = nil, nil
	n.waitForCheckpoint(0, 8)
	for range 200 {
		n.runTick()
		require.True(t, n.replicas[0].IsAccountCurrent(n.now, getTestAccounts().GetKey(1)))
	}
}

// expectNoOldAccount waits until isFinal holds at validator 0. From reads.MaxReadAge later, validator 4 must agree or not call
// address current. It delays the checkpoint, which would remove the difference.
func (n *testNetwork) expectNoOldAccount(address payment.Address, isFinal func(*Replica) bool) {
	n.t.Helper()
	n.isLost = func(next delivery) bool { return wire.Kind(next.payload[0]) == checkpoint.KindReport }
	n.waitUntil("a final payment", func() bool { return isFinal(n.replicas[0]) })
	for finalAt := n.now; n.now.Sub(finalAt) < 2*reads.MaxReadAge; n.runTick() {
		if n.now.Sub(finalAt) >= reads.MaxReadAge && n.replicas[4].IsAccountCurrent(n.now, address) {
			require.True(n.t, isFinal(n.replicas[4]), "the account is current %v after finality, without the payment", n.now.Sub(finalAt))
		}
	}
	n.isLost = nil
	n.waitUntil("a current account", func() bool { return n.replicas[4].IsAccountCurrent(n.now, address) })
	require.True(n.t, isFinal(n.replicas[4]))
}

// startQuietNetwork returns a network with a minimum first deposit, whose closing epoch gets no further batch.
func startQuietNetwork(t *testing.T) *testNetwork {
	n := newTestNetwork(t, 5)
	n.genesis.MinFirstDeposit = 2
	for index := range n.replicas {
		n.startValidator(index)
	}
	n.waitForCheckpoint(0, 3)
	n.runFor(300 * time.Millisecond)
	return n
}

func (n *testNetwork) deliverToMajority(batch *lane.Batch) {
	for index := range 4 {
		n.deliverBatch(index, batch)
	}
}

// R14: validator 4 gets a credit before the void and opposes it, while the others decide it.
func TestOpposedVoidHoldsItsAccount(t *testing.T) {
	n := startQuietNetwork(t)
	unfunded, closing := n.signTransfer(1, 0, 0, 2*testBalance), n.replicas[0].getClosingEpoch()
	batch := lane.SealVoids(n.genesis.NetworkID, keyringtest.PlainKeyring(closing.GetBatchers()[0]), closing.GetNextHeader(0), []payment.Void{payment.NewUnpayableVoid(&unfunded.Signed)})
	n.deliverToMajority(batch)
	n.deliverToAll(closing.GetNumber(), 1, *n.signTransfer(2, 0, 1, 1))
	n.deliverBatch(4, batch)
	n.expectNoOldAccount(unfunded.Payer, func(machine *Replica) bool { return hasSpent(machine, unfunded.Payer) })
}

// R5: validator 4 decides two entries in the opposite order, which leaves a payment blocked there that is final elsewhere.
func TestPayableDecidedEntryHoldsItsAccounts(t *testing.T) {
	for name, sealBatches := range map[string]func(n *testNetwork, closing uint64) (first, second *lane.Batch, spend *lane.Payment){
		"a deposit before the creation of its payee": func(n *testNetwork, closing uint64) (first, second *lane.Batch, spend *lane.Payment) {
			creation, spend := n.signTransfer(2, 0, testWalletCount, testBalance), n.signTransfer(1, 0, testWalletCount, 1)
			return n.sealBatch(n.replicas[0], closing, 0, *creation), n.sealBatch(n.replicas[0], closing, 1, *spend), spend
		},
		"a predecessor with an entry in each epoch": func(n *testNetwork, closing uint64) (first, second *lane.Batch, spend *lane.Payment) {
			predecessor, spend := n.signTransfer(1, 0, 2, 1), n.signTransfer(1, 1, 3, 1)
			return n.sealBatch(n.replicas[0], closing, 0, *predecessor, *spend), n.sealBatch(n.replicas[0], closing+1, 1, *predecessor), spend
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := startQuietNetwork(t)
			n.waitUntil("the empty batch that starts a lane", func() bool { return len(n.replicas[0].getOpenEpoch().GetBatches(1)) > 0 })
			first, second, spend := sealBatches(n, n.replicas[0].getClosingEpoch().GetNumber())
			n.isLost = func(next delivery) bool {
				kind := wire.Kind(next.payload[0])
				return next.to == 4 && (kind == wire.KindShard || kind == wire.KindBatch)
			}
			n.deliverToMajority(first)
			n.runFor(3 * testTiming.Tick)
			n.deliverToMajority(second)
			n.deliverBatch(4, second)
			n.runFor(5 * testTiming.Tick)
			require.Less(t, len(n.replicas[4].getClosingEpoch().GetBatches(0)), first.Height+1)
			n.deliverBatch(4, first)
			n.expectNoOldAccount(spend.Payer, func(machine *Replica) bool {
				account, _ := machine.GetAccount(spend.Payer)
				return account.NextSequence > spend.Sequence
			})
		})
	}
}

// A faulty batcher can give one validator another entry of any recent payment.
func TestOpenEntryOfAFinalPaymentHoldsNoAccount(t *testing.T) {
	n := startQuietNetwork(t)
	reader, spend := n.replicas[4], n.createPayment(1, 100)
	open := reader.getOpenEpoch().GetNumber()
	n.deliverToAll(open, 0, *spend)
	n.runFor(fastpath.RefreshInterval)
	n.deliverBatch(4, n.sealBatch(reader, open, 1, *spend))
	n.runFor(reads.MaxReadAge + fastpath.RefreshInterval)
	require.Less(t, reader.header.Number, open)
	require.True(t, reader.IsAccountCurrent(n.now, spend.Payee))
}

// Three votes make an entry eligible without any lock. The leader applies the checkpoint, and its certificate reaches nobody.
func TestPaymentThatOnlyACheckpointFinalizesIsInEveryCurrentAccount(t *testing.T) {
	n := startQuietNetwork(t)
	closing, spend := n.replicas[0].getClosingEpoch(), n.createPayment(1, 100)
	leader := int(checkpoint.NewLeaderOrder(n.getMembers(), n.replicas[0].header).GetLeader(0))
	reader, batch := n.replicas[(leader+4)%5], n.sealBatch(n.replicas[0], closing.GetNumber(), 0, *spend)
	for offset := range 3 {
		n.deliverBatch((leader+offset)%5, batch)
	}
	n.isLost = func(next delivery) bool {
		kind, isCertified := wire.Kind(next.payload[0]), n.replicas[leader].downloader.GetHighestNumber() >= closing.GetNumber()
		return kind == wire.KindBatch || kind == checkpoint.KindEligible && next.to == reader.config.Self ||
			isCertified && int(next.from) == leader && next.to != next.from
	}
	n.waitUntil("a final payment", func() bool { return hasSpent(n.replicas[leader], spend.Payer) })
	for finalAt := n.now; n.now.Sub(finalAt) < 3*reads.MaxReadAge; n.runTick() {
		if n.now.Sub(finalAt) >= reads.MaxReadAge && reader.IsAccountCurrent(n.now, spend.Payer) {
			require.True(t, hasSpent(reader, spend.Payer), "the account is current %v after finality, without the payment", n.now.Sub(finalAt))
		}
	}
	n.isLost = nil
	n.waitUntil("a current account", func() bool { return reader.IsAccountCurrent(n.now, spend.Payer) })
	require.True(t, hasSpent(reader, spend.Payer))
}

func TestLeaderThatWithholdsACertificateStopsNoRead(t *testing.T) {
	n := startQuietNetwork(t)
	reader, spend := n.replicas[4], n.createPayment(1, 100)
	n.deliverToAll(reader.getClosingEpoch().GetNumber(), 0, *spend)
	n.isLost = func(next delivery) bool {
		return wire.Kind(next.payload[0]) == checkpoint.KindVote && reader.coordinator.GetLockRank() > 0
	}
	n.waitUntil("a checkpoint lock", func() bool { return reader.coordinator.GetLockRank() > 0 })
	for end := n.now.Add(3 * reads.MaxReadAge); n.now.Before(end); n.runTick() {
		require.True(t, reader.IsAccountCurrent(n.now, spend.Payer))
	}
	require.NotZero(t, reader.coordinator.GetLockRank())
}

// The reader has an empty fork of the batch, and loses every status whose chain hash would show that.
func TestLocksWithoutAChainHashDoNotMakeAnAccountCurrent(t *testing.T) {
	n := startQuietNetwork(t)
	n.runFor(fastpath.RefreshInterval)
	reader, spend := n.replicas[4], n.createPayment(1, 100)
	closing := reader.getClosingEpoch().GetNumber()
	require.NotEqual(t, reader.config.Self, reader.getClosingEpoch().GetBatchers()[0])
	n.deliverToMajority(n.sealBatch(reader, closing, 0, *spend))
	n.deliverBatch(4, n.sealBatch(reader, closing, 0))
	n.isLost = func(next delivery) bool {
		status, err := snow.DecodeStatus(next.payload)
		return wire.Kind(next.payload[0]) == checkpoint.KindReport || err == nil && next.to == 4 && next.from != 4 &&
			slices.ContainsFunc(status.Lanes, func(section snow.LaneStatus) bool {
				return section.Epoch == closing && section.Lane == 0 && !section.OmitsHash
			})
	}
	n.waitUntil("a final payment", func() bool { return hasSpent(n.replicas[0], spend.Payer) })
	n.runFor(reads.MaxReadAge)
	for end := n.now.Add(2 * reads.MaxReadAge); n.now.Before(end); n.runTick() {
		require.False(t, reader.IsAccountCurrent(n.now, spend.Payer))
	}
}
