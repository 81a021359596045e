package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/fastpath"
	"voltra.dev/voltra/internal/keyring/keyringtest"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/reads"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// In each epoch, the faulty batcher gives a batch with the payment only to its gateway and to the other batcher.
func TestFaultyBatcherCannotKeepAPaymentUnpackedInAnOutage(t *testing.T) {
	n := startTestNetwork(t, 20, 3)
	batchers := n.replicas[0].getOpenEpoch().GetBatchers()
	faulty, honest := batchers[0], int(batchers[1])
	var others []int
	for index := range n.replicas {
		if !slices.Contains(batchers, protocol.ValidatorIndex(index)) {
			others = append(others, index)
		}
	}
	gatewayIndex, silent, spend := others[0], others[1:9], n.createPayment(1, 100)
	n.isLost = func(next delivery) bool {
		kind := wire.Kind(next.payload[0])
		return kind == wire.KindStatus && slices.Contains(silent, int(next.from)) || kind == wire.KindForward && next.to == faulty
	}
	batcher := n.replicas[honest]
	var packedEpoch uint64
	runWithheld := func(duration time.Duration) {
		for end := n.now.Add(duration); n.now.Before(end) && !hasSpent(batcher, spend.Payer); n.runTick() {
			if open := batcher.getOpenEpoch(); open.GetNumber() > packedEpoch && len(open.GetBatches(0)) > 0 {
				require.Equal(t, batchers, open.GetBatchers())
				batch := n.sealBatch(batcher, open.GetNumber(), 0, *spend)
				n.deliverBatch(honest, batch)
				n.deliverBatch(gatewayIndex, batch)
				n.deliverBatch(int(faulty), batch)
				packedEpoch = open.GetNumber()
			}
		}
	}
	runWithheld(2 * time.Second)
	require.True(t, batcher.fastPath.GetHealth().IsStalled && batcher.detector.IsOutage())
	n.submitPayment(gatewayIndex, spend)
	runWithheld(3 * time.Second)
	require.True(t, hasSpent(batcher, spend.Payer))
}

// KB21: the liars claim a lock on the batch.
func TestBatchThatOnlyTheReaderHoldsFailsNoRead(t *testing.T) {
	t.Parallel()
	for _, validatorCount := range []int{5, 20, 130} {
		n := startTestNetwork(t, validatorCount, 2)
		n.runFor(2 * fastpath.RefreshInterval)
		reader, spend := n.replicas[4], n.createPayment(1, 100)
		open := reader.getOpenEpoch().GetNumber()
		batch := n.sealBatch(reader, open, 1, *spend)
		n.isLost = func(next delivery) bool {
			if wire.Kind(next.payload[0]) != wire.KindReadPollReply || int(next.from) >= n.genesis.Parameters.FaultyCount {
				return false
			}
			// The reply ends with one section for each live epoch: two sets of two lengths of one byte, and a digest.
			const sectionSize = 4 + len(protocol.Hash{})
			epochsFromEnd := int(n.replicas[next.from].getOpenEpoch().GetNumber()-open) + 1
			section := next.payload[len(next.payload)-epochsFromEnd*sectionSize:]
			section[1], section[3] = byte(batch.Height+1), byte(batch.Height+1)
			digest, _ := reader.voter.HashPrefixes(open, []int{int(section[0]), batch.Height + 1})
			copy(section[4:], digest[:])
			reader.HandleMessage(n.now, next.from, next.payload)
			return true
		}
		n.deliverBatch(4, batch)
		n.runFor(reads.MaxReadAge + fastpath.RefreshInterval)
		require.True(t, n.readAccount(reader, spend.Payee), "the payee's account is not current with %d validators", validatorCount)
		require.Less(t, reader.header.Number, open)
		require.False(t, hasSpent(reader, spend.Payer))
	}
}

// KB206. In each epoch, the faulty batcher gives an entry of the target only to the void's gateway and to the other batcher.
func TestWithheldEntryDelaysNoCancellation(t *testing.T) {
	t.Parallel()
	for _, validatorCount := range []int{20, 130} {
		n := startTestNetwork(t, validatorCount, 3)
		batchers, spend := n.replicas[0].getOpenEpoch().GetBatchers(), n.signTransfer(1, 0, 0, 100)
		gatewayIndex := slices.IndexFunc(n.replicas, func(machine *Replica) bool { return !slices.Contains(batchers, machine.config.Self) })
		batcher, packedEpoch := n.replicas[batchers[1]], uint64(0)
		n.isLost = func(next delivery) bool {
			return wire.Kind(next.payload[0]) == wire.KindForward && next.to == batchers[0]
		}
		runWithheld := func(duration time.Duration) {
			for end := n.now.Add(duration); n.now.Before(end) && !hasSpent(batcher, spend.Payer); n.runTick() {
				if open := batcher.getOpenEpoch(); open.GetNumber() > packedEpoch && len(open.GetBatches(0)) > 0 {
					batch := n.sealBatch(batcher, open.GetNumber(), 0, *spend)
					for _, index := range []int{int(batchers[0]), int(batchers[1]), gatewayIndex} {
						n.deliverBatch(index, batch)
					}
					packedEpoch = open.GetNumber()
				}
			}
		}
		runWithheld(2 * time.Second)
		void, err := testSecret.SignVoid(n.genesis.NetworkID, &spend.Signed)
		require.NoError(t, err)
		n.submitVoid(gatewayIndex, void)
		runWithheld(2 * time.Second)
		require.True(t, hasSpent(batcher, spend.Payer), "the coin is unspent with %d validators", validatorCount)
		require.Equal(t, payment.StatusRefused, n.waitForReply(spend).Outcome.Status)
	}
}

// Above 128 validators, a void without a proof needs the closing epoch. The faulty batcher gives its entry only to the other batcher.
func TestWithheldVoidDelaysNoRefusal(t *testing.T) {
	t.Parallel()
	n := startTestNetwork(t, 130, 3)
	batchers, unfunded := n.replicas[0].getOpenEpoch().GetBatchers(), n.signTransfer(1, 0, 0, 2*testBalance)
	batcher, void, packedEpoch := n.replicas[batchers[1]], payment.NewUnpayableVoid(&unfunded.Signed), uint64(0)
	n.isLost = func(next delivery) bool {
		return wire.Kind(next.payload[0]) == wire.KindForward && next.to == batchers[0]
	}
	n.submitVoid(slices.IndexFunc(n.replicas, func(machine *Replica) bool { return !slices.Contains(batchers, machine.config.Self) }), void)
	for end := n.now.Add(5 * time.Second); n.now.Before(end) && !hasSpent(batcher, unfunded.Payer); n.runTick() {
		if closing := batcher.getClosingEpoch(); closing.GetNumber() > packedEpoch {
			batch := lane.SealVoids(n.genesis.NetworkID, keyringtest.PlainKeyring(batchers[0]), closing.GetNextHeader(0), []payment.Void{void})
			n.deliverBatch(int(batchers[0]), batch)
			n.deliverBatch(int(batchers[1]), batch)
			packedEpoch = closing.GetNumber()
		}
	}
	require.True(t, hasSpent(batcher, unfunded.Payer), "the coin is unspent")
}
