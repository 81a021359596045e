package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// KB1429, KB1960
func TestVoidWithAMarginGetsVotesInBothEpochsFromWireVersion10On(t *testing.T) {
	var void payment.Void
	for _, version := range []int{wire.Version10, wire.Version9} {
		n := newTestNetwork(t, 5)
		n.genesis.WireVersion = version
		for index := range 5 {
			n.startValidator(index)
		}
		n.waitForCheckpoint(0, 3)
		machine := n.replicas[0]
		if version == wire.Version10 {
			void = payment.NewUnpayableVoid(&n.createPayment(1, 2*genesis.TestWalletBalance).Signed)
			require.True(t, machine.voidGuard.AddWitness(&void))
		}
		for epoch := machine.header.Number + 1; epoch <= machine.header.Number+2; epoch++ {
			batch := n.sealBatch(machine, epoch, 0)
			batch.Payments, batch.Voids = []lane.Payment{lane.NewVoidEntry(n.genesis.NetworkID, &void.Target.Payment)}, []lane.Void{{Void: void}}
			require.Equal(t, version == wire.Version10, len(machine.voidGuard.AddBatch(batch, true)) == 0, "wire version %d, epoch %d", version, epoch)
		}
	}
}
