package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

			archivedNumber = number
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

		archivedNumber = recovery.ArchiveFailed
		n.runFor(40 * time.Second)
		require.Equal(t, number, n.replicas[1].header.Number)

		archivedNumber = 0
		n.waitForCheckpoint(1, number+recovery.BindingEpochCount)
	})
}

// No validator has a lock on the archived checkpoint, so the recovery would form another one.
func TestRecoveryDoesNotReplaceOneArchivedCheckpoint(t *testing.T) {
	n := startSettledNetwork(t, 5)
	n.vouchWithLostVotes(listRange(0, 5))
	number := n.replicas[1].header.Number
	n.replicas[0].config.GetArchivedNumber = func() uint64 { return number + 1 }
	n.runFor(40 * time.Second)
	require.Equal(t, number, n.replicas[1].header.Number, "the archived checkpoint is replaced")
}

// Validator 0 has restored an image, and has no earlier bundle. Validator 1 already votes, because its operator has vouched early.
func TestVouchedValidatorRequestsTheImageOfARestoredPeer(t *testing.T) {
	for name, imageInterval := range map[string]int{"image at the interval": 4, "image between the intervals": 128} {
		runWithSizes(t, name, []int{5}, func(t *testing.T, n *testNetwork) {
			n.genesis.ImageInterval = imageInterval
			var backups []*testDisk
			for _, disk := range n.disks[1:] {
				backups = append(backups, disk.copyAfterPowerLoss())
			}
			n.waitForCheckpoint(0, 10)
			clear(n.replicas)
			copy(n.disks[1:], backups)
			n.vouchWithLostVotes(listRange(1, 5))
			n.replicas[2].config.GetArchivedNumber = func() uint64 { return 10 }
			n.waitUntil("validator 1 votes", n.replicas[1].isVoting)
			n.startValidator(0).config.Store = prunedStore{n.disks[0]}
			n.runFor(30 * time.Second)
			require.True(t, n.replicas[1].downloader.IsAwaitingImage())
		})
	}
}

// All data directories are rolled back undetected, and every quorum needs validator 0, whose archive is not.
// The test ends before the 10 s after which the host restores a data directory.
func TestValidatorBehindItsArchiveSignsNoOtherCheckpoint(t *testing.T) {
	n := startSettledNetwork(t, 5)
	var images []*testDisk
	for _, disk := range n.disks {
		images = append(images, disk.copyAfterPowerLoss())
	}
	number := n.replicas[0].header.Number
	n.waitForCheckpoint(0, number+10)
	clear(n.replicas)
	copy(n.disks, images)
	n.startValidator(0, func(config *Config) { config.GetArchivedNumber = func() uint64 { return number + 10 } })
	for index := 1; index < n.genesis.Parameters.Quorum; index++ {
		n.startValidator(index)
	}
	n.runFor(5 * time.Second)
	require.Equal(t, number, n.replicas[0].header.Number, "an archived checkpoint is replaced")
}

func TestVouchSkipsNoRestoreFromAnArchive(t *testing.T) {
	n := startSettledNetwork(t, 5)
	clear(n.replicas[n.genesis.Parameters.Quorum:])
	archivedNumber := recovery.ArchiveOpening
	n.startValidator(0, markVouched, func(config *Config) { config.GetArchivedNumber = func() uint64 { return archivedNumber } })
	machine := n.replicas[0]
	n.runFor(2 * recovery.StalledNetworkTimeout)
	require.Contains(t, machine.recovery.DescribeWait(), "the archive is opening")

	archivedNumber = machine.header.Number + 1
	n.runFor(2 * recovery.StalledNetworkTimeout)
	require.Contains(t, machine.recovery.DescribeWait(), "the vouch is refused")

	archivedNumber = recovery.ArchiveFailed
	n.waitForCheckpoint(0, machine.header.Number+recovery.BindingEpochCount)
}

func TestHungArchiveDelaysAnOrdinaryStartOnlyUntilATimeout(t *testing.T) {
	n := startSettledNetwork(t, 5)
	n.startValidator(0, func(config *Config) { config.GetArchivedNumber = func() uint64 { return recovery.ArchiveOpening } })
	n.runFor(recovery.StalledNetworkTimeout - time.Second)
	require.Contains(t, n.replicas[0].recovery.DescribeWait(), "the archive is opening")
	n.runFor(recovery.StalledNetworkTimeout)
	require.True(t, n.replicas[0].isVoting(), n.replicas[0].recovery.DescribeWait())
}
