package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// In each epoch, the faulty batcher gives a batch with the payment only to its gateway and to the other batcher.
func TestFaultyBatcherCannotKeepAPaymentUnpackedInAnOutage(t *testing.T) {
	n := startTestNetwork(t, 20, 3)
	batchers := n.replicas[0].epochs[1].batchers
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
			if open := batcher.epochs[1]; open.number > packedEpoch && len(open.lanes[0].chain.GetBatches()) > 0 {
				require.Equal(t, batchers, open.batchers)
				batch := n.sealBatch(batcher, open.number, 0, *spend)
				n.deliverBatch(honest, batch)
				n.deliverBatch(gatewayIndex, batch)
				n.deliverBatch(int(faulty), batch)
				packedEpoch = open.number
			}
		}
	}
	runWithheld(2 * time.Second)
	require.True(t, batcher.rounds.isStalled && batcher.coordinator.IsOutage())
	n.submitPayment(gatewayIndex, spend)
	runWithheld(3 * time.Second)
	require.True(t, hasSpent(batcher, spend.Payer))
}

func TestBatchThatOnlyTheReaderHoldsDelaysNoRead(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB21", "the payee's account is not current") {
		return
	}
	n := startQuietNetwork(t)
	reader, spend := n.replicas[4], n.createPayment(1, 100)
	open := reader.epochs[1].number
	n.deliverBatch(4, n.sealBatch(reader, open, 1, *spend))
	n.runFor(MaxReadAge + refreshInterval)
	require.Less(t, reader.header.Number, open)
	require.True(t, reader.IsAccountCurrent(n.now, spend.Payee), "the payee's account is not current")
}
