package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/fastpath"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// startVersion9Network returns five validators of the previous release.
func startVersion9Network(t *testing.T) *supervisedNetwork {
	t.Parallel()
	n, realTime := &supervisedNetwork{testNetwork: newTestNetwork(t, 5)}, time.Now()
	n.now = realTime.Add(testStartTime.Sub(realTime)) // stepWallClock needs a monotonic reading.
	n.genesis.WireVersion = wire.Version9
	for index := range n.genesis.Validators {
		n.genesis.Validators[index].PublicKey = keyring.DerivePublicKey(getTestSeed(membership.PeerID(index)))
	}
	n.hosts = make([]supervisedHost, 5)
	for index := range n.hosts {
		n.eraseHost(index)
	}
	n.runUntilCheckpoint(3)
	return n
}

// packInOpenEpoch acts as a faulty batcher of lane 0, which gives signed the coin of sequence.
func (n *supervisedNetwork) packInOpenEpoch(signed payment.Signed, sequence uint64) {
	first, spend := n.hosts[0].GetReplica(), lane.NewPayment(n.genesis.NetworkID, &signed)
	spend.Sequence = sequence
	open := first.getOpenEpoch()
	batch := n.sealBatch(first, open.GetNumber(), 0, spend)
	for index, host := range n.hosts {
		host.GetReplica().deliverBroadcast(n.now, open.GetBatchers()[0], fastpath.GetBatchTopic(&batch.Header), batch.Encoded)
		n.drainHost(index)
	}
}

// requireOnlyLastEpochOfVersion9Applies packs the payment of coin 0 in the last epoch of wire version 9, and that of coin 1 in the first open one of 10.
func (n *supervisedNetwork) requireOnlyLastEpochOfVersion9Applies(payer payment.Address, signPayment func(sequence uint64) payment.Signed) {
	for index := range n.hosts {
		n.restartWithVersions(index, wire.Version9, wire.Version10)
		n.waitUntilVotingWith(index, wire.Version9)
	}
	n.runUntil("a pending configuration", func() bool {
		n.boundary = n.hosts[0].config.Ledger.GetHeader().BoundaryNumber
		return n.boundary != 0
	})
	n.runUntilCheckpoint(n.boundary - 2)
	n.packInOpenEpoch(signPayment(0), 0)
	for index := range n.hosts {
		n.waitUntilVotingWith(index, wire.Version10)
	}
	require.Empty(n.t, n.hosts[0].config.Ledger.GetHeader().Schedule.Banned, "bans for the batch of wire version 9")
	n.packInOpenEpoch(signPayment(1), 1)
	n.runUntilCheckpoint(n.boundary + 4)
	require.Len(n.t, n.hosts[0].config.Ledger.GetHeader().Schedule.Banned, 1, "bans for the batch of wire version 10")
	n.startHost(0) // It replays both sides of the boundary.
	for index, host := range n.hosts {
		account, _ := host.GetReplica().GetAccount(payer)
		require.EqualValues(n.t, 1, account.NextSequence, "applied payments at validator %d", index)
	}
}

// KB34: the correction of clocks that were ahead leaves the floor after the time.
func TestReleaseNeedsTheTimeFromTheBoundaryOfWireVersion10On(t *testing.T) {
	n, owner := startVersion9Network(t), getWalletKey(1)
	reserve := payment.Reserve{Owner: owner.GetAddress(), Operator: getWalletKey(0).GetAddress(), VoucherKey: owner.GetAddress()}
	n.packInOpenEpoch(n.signPayment(owner, reserve.ComputeAddress(), 10), 0)
	n.runUntilCheckpoint(6)
	floorSeconds := n.hosts[0].config.Ledger.GetHeader().TimeFloorMillis / 1000
	n.now = stepWallClock(t, n.now, -time.Hour)
	n.requireOnlyLastEpochOfVersion9Applies(reserve.ComputeAddress(), func(sequence uint64) payment.Signed {
		require.Less(t, n.hosts[0].config.Ledger.GetHeader().TimeMillis/1000, floorSeconds)
		return owner.SignRelease(n.genesis.NetworkID, reserve, 1+sequence, floorSeconds, floorSeconds+3600, 200)
	})
}
