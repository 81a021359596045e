package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/recovery"
)

// KB192: validator 0 has lost its votes, and its archive has checkpoints that no data directory has.
func TestRecoveryDoesNotReplaceArchivedCheckpoints(t *testing.T) {
	for name, firstVouched := range map[string]int{"vouched archive": 0, "stale archive": 1} {
		runWithSizes(t, name, []int{5, 10}, func(t *testing.T, n *testNetwork) {
			n.disks[0] = &testDisk{bundles: n.disks[0].bundles, certificate: n.disks[0].certificate, isStale: true}
			n.restartValidators([]int{0})
			n.vouchWithLostVotes(listRange(firstVouched, firstVouched+n.genesis.Parameters.Quorum))
			clear(n.replicas[firstVouched+n.genesis.Parameters.Quorum:])
			number := n.replicas[1].header.Number
			archivedNumber := number + 2
			n.replicas[0].config.GetArchivedNumber = func() uint64 { return archivedNumber }
			n.runFor(30 * time.Second)
			require.Equal(t, number, n.replicas[1].header.Number)

			archivedNumber = number + 1 // The survivors' locks can form this one again.
			n.waitForCheckpoint(1, number+recovery.BindingEpochCount)
		})
	}
}

// The others have their votes, so none asks for an approval.
func TestOnlyVouchedValidatorDoesNotReplaceArchivedCheckpoints(t *testing.T) {
	runWithSizes(t, "bare quorum", []int{5, 10}, func(t *testing.T, n *testNetwork) {
		clear(n.replicas[n.genesis.Parameters.Quorum:])
		n.vouchWithLostVotes([]int{0})
		number := n.replicas[1].header.Number
		archivedNumber := number + 2
		n.replicas[0].config.GetArchivedNumber = func() uint64 { return archivedNumber }
		n.runFor(40 * time.Second)
		require.Equal(t, number, n.replicas[1].header.Number)

		archivedNumber = 0
		n.waitForCheckpoint(1, number+recovery.BindingEpochCount)
	})
}

// No validator has a lock on the archived checkpoint, so the recovery forms another one.
func TestRecoveryDoesNotReplaceOneArchivedCheckpoint(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB192", "the archived checkpoint is replaced") {
		return
	}
	n := startSettledNetwork(t, 5)
	n.vouchWithLostVotes(listRange(0, 5))
	number := n.replicas[1].header.Number
	n.replicas[0].config.GetArchivedNumber = func() uint64 { return number + 1 }
	n.runFor(40 * time.Second)
	require.Equal(t, number, n.replicas[1].header.Number, "the archived checkpoint is replaced")
}
