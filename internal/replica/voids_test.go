package replica

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/batcher"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/fastpath"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/keyring/keyringtest"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const testBalance = genesis.TestWalletBalance

var testSecret = payment.Secret([]byte(payment.KeySecretPrefix + "secret of all references"))

func getWalletKey(wallet uint64) *payment.Key {
	return payment.NewKey(genesis.DeriveTestWalletSeed(wallet))
}

// signTransfer returns a payment whose reference is derived from testSecret.
func (n *testNetwork) signTransfer(payer, sequence, payee, amount uint64) *lane.Payment {
	signed, _ := getWalletKey(payer).Sign(n.genesis.NetworkID, payment.Payment{
		Sequence: sequence, Payee: getWalletKey(payee).GetAddress(), Amount: amount,
		ExpiresAt: uint64(n.now.Add(10 * time.Minute).Unix()), Reference: payment.DeriveReference(testSecret),
	})
	spend := lane.NewPayment(n.genesis.NetworkID, &signed)
	return &spend
}

func (n *testNetwork) submitVoid(index int, void payment.Void) {
	target := lane.NewPayment(n.genesis.NetworkID, &void.Target)
	n.replicas[index].Submit(n.now, gateway.Submission{
		Payment: &target, Void: &void, Attestors: []protocol.ValidatorIndex{0, 1, 2, 3}, Deadline: n.now.Add(time.Minute),
	})
	n.drainOutput(index)
}

// waitForReply removes and returns the next reply about spend that is not interim.
func (n *testNetwork) waitForReply(spend *lane.Payment) gateway.Reply {
	n.t.Helper()
	position := -1
	n.waitUntil("a reply", func() bool {
		position = slices.IndexFunc(n.replies, func(reply gateway.Reply) bool { return reply.Outcome.ID == spend.ID && !reply.IsInterim })
		return position >= 0
	})
	reply := n.replies[position]
	n.replies = slices.Delete(n.replies, position, position+1)
	return reply
}

func (n *testNetwork) expectOutcome(spend *lane.Payment, expected payment.Status, timeout time.Duration) {
	n.t.Helper()
	startedAt := n.now
	reply := n.waitForReply(spend)
	require.Equal(n.t, expected, reply.Outcome.Status, "%+v", reply)
	require.NotEmpty(n.t, reply.Attestations)
	require.LessOrEqual(n.t, n.now.Sub(startedAt), timeout)
}

// deliverVoids hands every validator a batch of voids, as a faulty batcher can, and returns the confidences of validator 0 in the first.
func (n *testNetwork) deliverVoids(epoch *fastpath.Epoch, laneIndex int, voids ...payment.Void) []snow.Confidence {
	batch := lane.SealVoids(n.genesis.NetworkID, keyringtest.PlainKeyring(epoch.GetBatchers()[laneIndex]), epoch.GetNextHeader(laneIndex), voids)
	for index := range n.replicas {
		n.deliverBatch(index, batch)
	}
	return listConfidences(n.replicas[0], &batch.Payments[0])
}

func TestUnfundedPaymentIsRefusedDespiteALaterCredit(t *testing.T) {
	for delay := time.Duration(0); delay < testTiming.EpochInterval; delay += 5 * testTiming.Tick {
		n := startTestNetwork(t, 5, 2)
		n.runFor(delay)
		earlier, unfunded := n.signTransfer(1, 0, 0, testBalance/2), n.signTransfer(1, 1, 0, testBalance/2+1)
		n.submitPayment(0, earlier)
		n.expectOutcome(earlier, payment.StatusFinal, time.Second)
		n.submitPayment(0, unfunded)
		require.Equal(t, gateway.DeclineInsufficientFunds, n.waitForReply(unfunded).Decline)
		n.submitVoid(0, payment.NewUnpayableVoid(&unfunded.Signed))
		n.expectOutcome(unfunded, payment.StatusRefused, 2500*time.Millisecond)

		credit, next := n.signTransfer(2, 0, 1, testBalance), n.signTransfer(1, 2, 0, 5)
		for _, spend := range []*lane.Payment{credit, next} {
			n.submitPayment(1, spend)
			n.expectOutcome(spend, payment.StatusFinal, time.Second)
		}
		n.submitPayment(2, unfunded)
		n.deliverToAll(n.replicas[0].getOpenEpoch().GetNumber(), 0, *unfunded)
		n.waitForCheckpoint(0, n.replicas[0].header.Number+3)
		state := n.restoreReplica(0, n.disks[0]).config.Ledger // It replays the stored bundles.
		require.EqualValues(t, testBalance+testBalance/2-5, state.GetAccount(1).Balance)
		require.EqualValues(t, 3, state.GetAccount(1).NextSequence)
	}
}

func TestPaymentIsCancelledWithEachProof(t *testing.T) {
	n := startTestNetwork(t, 5, 2)
	targets := []*lane.Payment{n.signTransfer(1, 0, 2, 5), n.signTransfer(1, 1, 2, 5), n.signTransfer(1, 2, 2, 5)}
	byPayer, payerErr := getWalletKey(1).SignVoid(n.genesis.NetworkID, &targets[0].Signed)
	byPayee, payeeErr := getWalletKey(2).SignVoid(n.genesis.NetworkID, &targets[1].Signed)
	bySecret, secretErr := testSecret.SignVoid(n.genesis.NetworkID, &targets[2].Signed)
	require.Equal(t, []error{nil, nil, nil}, []error{payerErr, payeeErr, secretErr})
	for index, void := range []payment.Void{byPayer, byPayee, bySecret} {
		n.submitVoid(index, void)
	}
	for _, target := range targets {
		n.expectOutcome(target, payment.StatusRefused, 2500*time.Millisecond)
	}
	paid := n.signTransfer(1, 3, 2, 5)
	n.submitPayment(0, paid)
	n.expectOutcome(paid, payment.StatusFinal, time.Second)
	late, err := testSecret.SignVoid(n.genesis.NetworkID, &paid.Signed)
	require.NoError(t, err)
	n.submitVoid(1, late)
	n.expectOutcome(paid, payment.StatusFinal, time.Second)
}

func TestVoidWithoutAProofSubmitsAFundedPayment(t *testing.T) {
	n := startTestNetwork(t, 5, 2)
	funded := n.signTransfer(1, 0, 2, testBalance)
	n.submitVoid(0, payment.NewUnpayableVoid(&funded.Signed))
	n.expectOutcome(funded, payment.StatusFinal, time.Second)
}

func TestVoidCreatesNoAccount(t *testing.T) {
	n := startTestNetwork(t, 5, 2)
	unfunded := n.signTransfer(testWalletCount, 0, 2, 1)
	void := payment.NewUnpayableVoid(&unfunded.Signed)
	n.submitVoid(0, void)
	require.Equal(t, gateway.DeclineUnknownPayer, n.waitForReply(unfunded).Decline)
	n.runFor(300 * time.Millisecond)
	n.deliverVoids(n.replicas[0].getClosingEpoch(), 0, void)
	n.waitForCheckpoint(0, n.replicas[0].header.Number+2)
	require.EqualValues(t, testWalletCount, n.replicas[0].header.AccountCount)
}

// R14: the void of a faulty batcher gets no vote, and does not delay the payment.
func TestFaultyBatcherCannotVoidAFundedPayment(t *testing.T) {
	for _, amount := range []uint64{testBalance, testBalance + 1} {
		n := startTestNetwork(t, 5, 2)
		n.runFor(300 * time.Millisecond)
		credit, funded := n.signTransfer(2, 0, 1, 1), n.signTransfer(1, 0, 0, amount)
		n.deliverToAll(n.replicas[0].getOpenEpoch().GetNumber(), 0, *credit) // Other validators can have decided it.
		require.Empty(t, n.deliverVoids(n.replicas[0].getClosingEpoch(), 1, payment.NewUnpayableVoid(&funded.Signed)))
		n.submitPayment(0, funded)
		n.expectOutcome(funded, payment.StatusFinal, time.Second)
	}
}

// The votes on each entry of the payment last until its checkpoint, and the epochs overlap.
func TestFaultyBatcherCannotKeepAnUnfundedPaymentAlive(t *testing.T) {
	n := startTestNetwork(t, 5, 2)
	unfunded := n.signTransfer(1, 0, 0, testBalance+1)
	n.submitVoid(0, payment.NewUnpayableVoid(&unfunded.Signed))
	for last := n.replicas[0].header.Number + 4; len(n.replies) == 0; {
		require.Less(t, n.replicas[0].header.Number, last)
		n.deliverToAll(n.replicas[0].getOpenEpoch().GetNumber(), 0, *unfunded)
		n.waitForCheckpoint(0, n.replicas[0].header.Number+1)
	}
	n.expectOutcome(unfunded, payment.StatusRefused, 0)
}

func TestVoidWithAForgedProofIsInvalid(t *testing.T) {
	n := startTestNetwork(t, 5, 2)
	n.runFor(300 * time.Millisecond)
	forged := payment.Void{Target: n.signTransfer(1, 0, 2, 5).Signed, Authority: payment.AuthorityPayee}
	for _, recipient := range n.replicas[0].getClosingEpoch().GetBatchers() {
		n.replicas[recipient].HandleMessage(n.now, 4, batcher.EncodeVoidForward(&forged))
	}
	n.runFor(300 * time.Millisecond)
	for index := range n.replicas[0].getClosingEpoch().GetBatchers() {
		require.False(t, slices.ContainsFunc(n.replicas[n.replicas[0].getClosingEpoch().GetBatchers()[index]].getClosingEpoch().GetBatches(index),
			func(batch *lane.Batch) bool { return len(batch.Voids) > 0 }), "an honest batcher packed it")
	}
	require.Empty(t, n.deliverVoids(n.replicas[0].getClosingEpoch(), 0, forged))
}

// R14: a restored validator keeps its vote for a void, and casts no new one, because the log does not order the credits before it.
func TestRestartCastsNoNewVoteForAVoid(t *testing.T) {
	n := startTestNetwork(t, 5, 2)
	n.runFor(300 * time.Millisecond)
	voted, unvoted := n.signTransfer(1, 0, 0, testBalance+1), n.signTransfer(2, 0, 0, testBalance+1)
	n.deliverVoids(n.replicas[0].getClosingEpoch(), 0, payment.NewUnpayableVoid(&voted.Signed))
	n.runFor(300 * time.Millisecond)
	require.Equal(t, []snow.Confidence{snow.Preferred}, n.deliverVoids(n.replicas[0].getClosingEpoch(), 0, payment.NewUnpayableVoid(&unvoted.Signed)))
	n.replicas[0].fastPath.LogVotes()
	n.drainOutput(0)
	restored := n.restoreReplica(0, n.disks[0])
	require.Equal(t, []snow.Confidence{snow.Confidence(n.genesis.Parameters.Beta)}, listConfidences(restored, voted))
	require.Empty(t, listConfidences(restored, unvoted))
}

// A shop cancels while the payment, and a credit that funds it, go through other gateways over a lossy network.
func TestRaceOfPaymentAndVoidHasOneOutcome(t *testing.T) {
	statusCounts := map[payment.Status]int{}
	for seed := range uint64(8) {
		n, random := startTestNetwork(t, 5, 2), rand.New(rand.NewPCG(seed, 0))
		n.isLost = func(delivery) bool { return random.IntN(20) == 0 }
		n.runFor(time.Duration(random.IntN(40)) * testTiming.Tick)
		target, credit := n.signTransfer(1, 0, 2, testBalance+seed%2), n.signTransfer(3, 0, 1, 1)
		void, err := testSecret.SignVoid(n.genesis.NetworkID, &target.Signed)
		require.NoError(t, err)
		n.submitVoid(0, void)
		n.submitVoid(1, payment.NewUnpayableVoid(&target.Signed))
		n.runFor(time.Duration(random.IntN(6)) * testTiming.Tick)
		n.submitPayment(2, credit)
		first, second := n.waitForReply(target), n.waitForReply(target)
		require.Equal(t, first.Outcome.Status, second.Outcome.Status, "seed %d", seed)
		n.waitForCheckpoint(0, first.Outcome.Epoch+1)
		isPaid := n.replicas[0].config.Ledger.GetAccount(2).Balance > testBalance
		require.Equal(t, first.Outcome.Status == payment.StatusFinal, isPaid, "seed %d", seed)
		statusCounts[first.Outcome.Status]++
	}
	require.Equal(t, 8, statusCounts[payment.StatusFinal]+statusCounts[payment.StatusRefused])
	require.Len(t, statusCounts, 2)
}

// blockCheckpoints drops every report, as a series of faulty leaders does, and waits for the freeze.
func (n *testNetwork) blockCheckpoints() {
	n.isLost = func(next delivery) bool { return wire.Kind(next.payload[0]) == checkpoint.KindReport }
	n.runFor(testTiming.EpochInterval)
}

func TestRefusalNeedsNoCheckpoint(t *testing.T) {
	n := startTestNetwork(t, 5, 2)
	n.blockCheckpoints()
	for _, spend := range []*lane.Payment{n.signTransfer(2, 0, 1, 7), n.signTransfer(1, 0, 2, 5)} {
		n.submitPayment(0, spend)
		n.expectOutcome(spend, payment.StatusFinal, time.Second)
	}
	cancelled, unfunded := n.signTransfer(1, 1, 2, 5), n.signTransfer(1, 2, 2, testBalance+3)
	void, err := testSecret.SignVoid(n.genesis.NetworkID, &cancelled.Signed)
	require.NoError(t, err)
	n.submitVoid(0, void)
	n.expectOutcome(cancelled, payment.StatusRefused, time.Second)
	n.submitVoid(1, payment.NewUnpayableVoid(&unfunded.Signed))
	n.expectOutcome(unfunded, payment.StatusRefused, time.Second)
	require.EqualValues(t, 2, n.replicas[0].header.Number)
}

func TestVoidInAStalledLaneIsRetried(t *testing.T) {
	n := startTestNetwork(t, 5, 2)
	n.blockCheckpoints()
	cancelled, open := n.signTransfer(1, 0, 2, 5), n.replicas[0].getOpenEpoch()
	void, err := testSecret.SignVoid(n.genesis.NetworkID, &cancelled.Signed)
	require.NoError(t, err)
	n.isLost = func(next delivery) bool {
		kind := wire.Kind(next.payload[0])
		return kind == checkpoint.KindReport || kind == wire.KindBatch || kind == wire.KindShard && next.from == open.GetBatchers()[0]
	}
	batch := lane.SealVoids(n.genesis.NetworkID, keyringtest.PlainKeyring(open.GetBatchers()[0]), open.GetNextHeader(0), []payment.Void{void})
	gatewayIndex := int(open.GetBatchers()[1])
	n.deliverBatch(gatewayIndex, batch)
	n.submitVoid(gatewayIndex, void)
	n.expectOutcome(cancelled, payment.StatusRefused, 2*time.Second)
}

// R14: a validator that signs a checkpoint with a fetched batch has a credit that its witness would not cover.
func TestLockOnAFetchedBatchOpposesAWitnessedVoid(t *testing.T) {
	n := startQuietNetwork(t)
	closing, credit := n.replicas[0].getClosingEpoch(), n.signTransfer(2, 0, 1, 1)
	target, signer := n.signTransfer(1, 0, 0, testBalance+1), n.replicas[4]
	void := payment.NewUnpayableVoid(&target.Signed)
	require.True(t, signer.voidGuard.AddWitness(&void))
	batch := n.sealBatch(signer, closing.GetNumber(), 0, *credit)
	for index := range 3 {
		n.deliverBatch(index, batch)
	}
	n.isLost = func(next delivery) bool {
		kind := wire.Kind(next.payload[0])
		return kind == wire.KindBatch || kind == checkpoint.KindVote && n.replicas[next.from].coordinator.GetLockRank() > 0
	}
	n.waitUntil("a checkpoint lock", func() bool { return signer.coordinator.GetLockRank() > 0 })
	require.Same(t, closing, n.replicas[0].getClosingEpoch())
	require.Len(t, signer.getClosingEpoch().GetBatches(0), batch.Height)
	n.deliverVoids(signer.getOpenEpoch(), 0, void)
	require.Empty(t, listConfidences(signer, target))
}

func TestPartialSampleTakesNoWitnessedVoid(t *testing.T) {
	for validatorCount, expected := range map[int]bool{128: true, 129: false} {
		n := newTestNetwork(t, validatorCount)
		void := payment.NewUnpayableVoid(&n.signTransfer(1, 0, 0, testBalance+1).Signed)
		require.Equal(t, expected, n.startValidator(0).voidGuard.AddWitness(&void), "%d validators", validatorCount)
	}
}

// A wallet that takes a decline for a refusal signs a rival of the declined payment. A faulty batcher voids the declined one.
func TestFundedRivalOfAVoidedPaymentIsPaidOrRefused(t *testing.T) {
	statuses := map[payment.Status]bool{}
	for delayTicks := range 6 {
		n := startTestNetwork(t, 5, 2)
		n.runFor(300 * time.Millisecond)
		declined, rival, next := n.signTransfer(1, 0, 2, testBalance+1), n.signTransfer(1, 0, 3, 5), n.signTransfer(1, 1, 3, 7)
		n.submitPayment(0, rival)
		n.runFor(time.Duration(delayTicks) * testTiming.Tick)
		n.deliverVoids(n.replicas[0].getClosingEpoch(), 0, payment.NewUnpayableVoid(&declined.Signed))
		reply := n.waitForReply(rival)
		require.NotEmpty(t, reply.Attestations)
		statuses[reply.Outcome.Status] = true
		n.submitPayment(0, next)
		n.expectOutcome(next, payment.StatusFinal, 5*time.Second)
		n.waitForCheckpoint(0, n.replicas[0].header.Number+2)
		expectedDebit := map[payment.Status]uint64{payment.StatusFinal: 12, payment.StatusRefused: 7}[reply.Outcome.Status]
		require.Equal(t, testBalance-expectedDebit, n.replicas[0].config.Ledger.GetAccount(1).Balance)
	}
	require.Equal(t, map[payment.Status]bool{payment.StatusFinal: true, payment.StatusRefused: true}, statuses)
}
