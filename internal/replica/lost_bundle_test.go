package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/wire"
)

// loseAllBundleHolders leaves validator 0 with certificate 7 and checkpoint 3, and vouches for three validators on empty directories.
// It also returns the former disk of validator 4.
func loseAllBundleHolders(t *testing.T) (n *testNetwork, formerDisk *testDisk) {
	n = startSettledNetwork(t, 5)
	n.isLost = func(message delivery) bool {
		kind := wire.Kind(message.payload[0])
		return message.to == 0 && (kind == wire.KindBundle || kind == wire.KindShard || kind.IsCheckpoint())
	}
	n.waitUntil("certificate 7", func() bool { return n.replicas[0].downloader.GetHighestNumber() >= 7 })
	n.isLost, formerDisk = nil, n.disks[4]
	for index := 1; index < len(n.disks); index++ {
		n.disks[index] = &testDisk{isStale: true}
		n.startValidator(index)
	}
	n.waitForCheckpoint(1, 3)
	n.runFor(5 * time.Second)
	n.vouchWithLostVotes(listRange(1, 4))
	return n, formerDisk
}

// journal/bugs/kb211-certificate-without-bundle.md shows that these validators have the inputs of a run that must wait.
func TestRecoveryResumesAfterLossOfAllBundleHolders(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB211", "no checkpoint within 30 s.*catching up from checkpoint 3") {
		return
	}
	n, _ := loseAllBundleHolders(t)
	n.requireResumption(1)
}

func TestVouchDuringStopOfAllDiscardsCertificateWithoutBundle(t *testing.T) {
	n, _ := loseAllBundleHolders(t)
	n.runFor(30 * time.Second)
	require.EqualValues(t, 3, n.replicas[0].header.Number)
	n.restartValidators([]int{0})
	n.vouchWithLostVotes(listRange(1, 5))
	n.requireResumption(1)
	n.waitUntil("validator 0 to vote", n.replicas[0].isReady)
}

// Validator 4 has answered from an empty directory, although its disk survives.
func TestRecoveryKeepsTheCertifiedCheckpointsOfADiskThatReturnsLate(t *testing.T) {
	n, formerDisk := loseAllBundleHolders(t)
	n.runFor(time.Minute)
	require.EqualValues(t, 3, n.replicas[1].header.Number, "the vouched validators have replaced a certified checkpoint")
	n.disks[4] = formerDisk
	n.startValidator(4)
	n.waitForCheckpoint(1, 8)
	require.Equal(t, formerDisk.transitions[5].Header.ComputeRoot(), n.disks[0].transitions[5].Header.ComputeRoot())
}
