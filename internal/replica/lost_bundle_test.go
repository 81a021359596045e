package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/wire"
)

// loseAllBundleHolders leaves validator 0 with certificate 7 and checkpoint 3, and vouches for three validators on empty directories.
func loseAllBundleHolders(t *testing.T) *testNetwork {
	n := startSettledNetwork(t, 5)
	n.isLost = func(message delivery) bool {
		kind := wire.Kind(message.payload[0])
		return message.to == 0 && (kind == wire.KindBundle || kind == wire.KindShard || kind.IsCheckpoint())
	}
	n.waitUntil("certificate 7", func() bool { return n.replicas[0].downloader.GetHighestNumber() >= 7 })
	n.isLost = nil
	for index := 1; index < len(n.disks); index++ {
		n.disks[index] = &testDisk{isStale: true}
		n.startValidator(index)
	}
	n.waitForCheckpoint(1, 3)
	n.runFor(5 * time.Second)
	n.vouchWithLostVotes(listRange(1, 4))
	return n
}

// journal/bugs/kb211-certificate-without-bundle.md shows that these validators have the inputs of a run that must wait.
func TestRecoveryResumesAfterLossOfAllBundleHolders(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB211", "no checkpoint within 30 s.*catching up from checkpoint 3") {
		return
	}
	loseAllBundleHolders(t).requireResumption(1)
}

func TestVouchDuringStopOfAllDiscardsCertificateWithoutBundle(t *testing.T) {
	n := loseAllBundleHolders(t)
	n.runFor(30 * time.Second)
	require.EqualValues(t, 3, n.replicas[0].header.Number)
	n.restartValidators([]int{0})
	n.vouchWithLostVotes(listRange(1, 5))
	n.requireResumption(1)
	n.waitUntil("validator 0 to vote", n.replicas[0].isReady)
}
