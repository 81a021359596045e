package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/keyring/keyringtest"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
)

// A faulty batcher supplies a large batch. A fifth of the lessees pull it in every tick, and an honest one pulls a usual batch every second.
func TestLiarsThatPullALargeBatchDrawLittleAndDelayNoOtherLessee(t *testing.T) {
	const validatorCount, epochNumber, seconds, tick = 2000, 2, 60, 50 * time.Millisecond
	const largeBytes, usualBytes, maxBytesPerSecond = 100_000, 9000, 350_000
	n := newTestNetwork(t, validatorCount)
	server := n.startValidator(0)
	for laneIndex, size := range []int{largeBytes, usualBytes} {
		sealed := &lane.Sealed{Encoded: make([]byte, size)}
		sealed.Epoch, sealed.Lane = epochNumber, laneIndex
		server.fastPath.AddVerifiedBatch(&lane.Batch{Sealed: sealed})
	}
	for peer := protocol.ValidatorIndex(1); peer < validatorCount; peer++ {
		period := snow.GetPeriod(peer, epochNumber)
		proof, _ := keyringtest.PlainKeyring(peer).ProveVRF(snow.ComputeSampleInput(n.genesis.NetworkID, period))
		server.HandleMessage(n.now, peer, wire.AppendUvarint(append(wire.NewMessage(wire.KindLease, period), proof[:]...), 0))
	}
	lessees := slices.DeleteFunc(slices.Clone(server.leases.GetLessees(epochNumber, epochNumber)), func(peer protocol.ValidatorIndex) bool { return peer == 0 })
	liars, honest := lessees[:len(lessees)/5], lessees[len(lessees)/5:]
	require.Greater(t, len(liars), 30)
	servedBytes := map[protocol.ValidatorIndex]int{}
	for second := range seconds {
		server.HandleMessage(n.now, honest[second], wire.NewMessage(wire.KindBatchRequest, epochNumber, 1, 0, 1))
		for offset := time.Duration(0); offset < time.Second; offset += tick {
			for _, liar := range liars {
				server.HandleMessage(n.now, liar, wire.NewMessage(wire.KindBatchRequest, epochNumber, 0, 0, 1))
			}
			n.now = n.now.Add(tick)
			server.fastPath.ServePulls(n.now)
			server.server.Tick(n.now)
			n.drainOutput(0)
			for _, sent := range slices.DeleteFunc(n.queue, func(sent delivery) bool { return !isKind(wire.KindBatch)(sent) }) {
				servedBytes[sent.to] += len(sent.payload)
			}
			if n.queue = nil; offset == 2*tick {
				require.Positive(t, servedBytes[honest[second]], "honest pull in second %d", second)
			}
		}
	}
	faultyBytes := 0
	for _, liar := range liars {
		faultyBytes += servedBytes[liar]
	}
	t.Logf("%d liars draw %d B/s", len(liars), faultyBytes/seconds)
	require.Less(t, faultyBytes/seconds, maxBytesPerSecond)
}

// A pulled batch is exempt from its lane's budget, so a faulty holder must not be able to answer with batches that no honest validator has.
func TestPullAcceptsOnlyTheHeightsThatAnHonestMemberClaims(t *testing.T) {
	const victim, honest, liar, honestLength, chainLength = 0, 1, 2, 2, 8
	n := startTestNetwork(t, 5, 2)
	machine := n.replicas[victim]
	epoch := machine.getOpenEpoch()
	laneIndex := slices.IndexFunc(epoch.GetBatchers(), func(batcher protocol.ValidatorIndex) bool { return batcher != victim })
	require.Empty(t, epoch.GetBatches(laneIndex))
	for member, length := range map[protocol.ValidatorIndex]int{honest: honestLength, liar: chainLength} {
		status := snow.Status{StatusHeader: snow.StatusHeader{Applied: 2, HighestCertificate: 2}, Lanes: []snow.LaneStatus{{
			Epoch: epoch.GetNumber(), Lane: laneIndex, OmitsHash: true, Claims: slices.Repeat([]snow.Claim{{Confidence: snow.None}}, length),
		}}}
		machine.HandleMessage(n.now, member, status.Encode())
	}
	for range 10 {
		machine.fastPath.TickRequests(n.now)
	}
	for range chainLength {
		machine.HandleMessage(n.now, liar, append([]byte{byte(wire.KindBatch)}, n.sealBatch(machine, epoch.GetNumber(), laneIndex).Encoded...))
		n.drainOutput(victim)
	}
	require.Equal(t, honestLength, len(epoch.GetBatches(laneIndex)))
}
