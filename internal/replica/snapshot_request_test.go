package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/wire"
)

// cutOffBeyondAnImage returns a network whose validator 0 has just been reconnected, far behind.
func cutOffBeyondAnImage(t *testing.T, validatorCount int, edits ...func(*Config)) *testNetwork {
	n := startTestNetwork(t, validatorCount, 3, edits...)
	n.genesis.ImageInterval = 4
	n.isLost = func(next delivery) bool { return (next.from == 0) != (next.to == 0) }
	n.runFor(150 * time.Second)
	n.isLost = nil
	return n
}

// limitBundleRate lets validator 0 receive at most one further checkpoint in each interval.
func (n *testNetwork) limitBundleRate(interval time.Duration) {
	startTime, startNumber := n.now, n.replicas[0].header.Number
	n.isLost = func(next delivery) bool {
		reader := wire.NewReader(next.payload[1:])
		return next.to == 0 && wire.Kind(next.payload[0]) == wire.KindBundle &&
			reader.ReadUvarint() > startNumber+1+uint64(n.now.Sub(startTime)/interval)
	}
}

// KB118
func TestValidatorThatWasCutOffAsksForAnImageIfThatIsShorter(t *testing.T) {
	for name, test := range map[string]struct {
		editNetwork  func(*testNetwork)
		expectsImage bool
	}{
		"slow replay":             {func(*testNetwork) {}, true},
		"fast replay":             {func(n *testNetwork) { n.limitBundleRate(300 * time.Millisecond) }, false},
		"live epochs not applied": {func(n *testNetwork) { n.limitBundleRate(time.Minute) }, false},
		"archive":                 {func(*testNetwork) {}, false},
		"quorum needs it":         {func(n *testNetwork) { n.replicas[4] = nil }, true},
	} {
		t.Run(name, func(t *testing.T) {
			n := cutOffBeyondAnImage(t, 5, func(config *Config) { config.IsArchive = name == "archive" })
			n.limitBundleRate(time.Second)
			test.editNetwork(n)
			n.runFor(25 * time.Second)
			require.Equal(t, test.expectsImage, n.replicas[0].downloader.IsAwaitingImage())
		})
	}
}

// A bare quorum of six cannot answer a stale test (KB16), so the Replica after the state sync needs Config.IsKnownCurrent.
// Two validators crash before the request for the image, or during its download.
func TestBareQuorumOfSixResumesAfterAVotersStateSync(t *testing.T) {
	for _, isCrashEarly := range []bool{true, false} {
		n := cutOffBeyondAnImage(t, 6)
		n.limitBundleRate(time.Second)
		spares := n.replicas[n.genesis.Parameters.Quorum:]
		if isCrashEarly {
			clear(spares)
		}
		n.waitUntil("a request for an image", func() bool { return n.replicas[0].downloader.IsAwaitingImage() })
		clear(spares)
		isKnownCurrent, disk, source := n.replicas[0].GetStatus().IsKnownCurrent, n.disks[0], n.disks[1]
		disk.bundles, disk.transitions, disk.certificate, n.isLost = source.bundles, source.transitions, source.certificate, nil
		n.stopValidator(0)
		n.startValidator(0, func(config *Config) { config.FollowsStateSync, config.IsKnownCurrent = true, isKnownCurrent })
		n.requireResumption(len(n.disks))
	}
}

func TestValidatorThatTheQuorumNeedsCatchesUpWithinAMinute(t *testing.T) {
	n := cutOffBeyondAnImage(t, 5)
	n.limitBundleRate(2 * time.Second)
	n.replicas[4] = nil
	n.runFor(time.Minute)
	require.True(t, n.replicas[0].isReady() || n.replicas[0].downloader.IsAwaitingImage(), "the validator is not ready, and asks for no image")
}

// KB176: a long download ends more than an image interval behind.
func TestStateSyncIsFollowedByTheLog(t *testing.T) {
	for _, followsStateSync := range []bool{false, true} {
		n := cutOffBeyondAnImage(t, 5)
		r := n.startValidator(0, func(config *Config) { config.FollowsStateSync = followsStateSync })
		n.waitUntil("the end of the catch-up", func() bool { return r.downloader.IsAwaitingImage() || r.isReady() })
		require.Equal(t, followsStateSync, r.isReady())
	}
}

func TestValidatorThatWasCutOffForLongCompletesABareQuorum(t *testing.T) {
	for _, validatorCount := range []int{6, 8} {
		n := cutOffBeyondAnImage(t, validatorCount)
		clear(n.replicas[n.genesis.Parameters.Quorum:])
		n.requireResumption(validatorCount)
	}
}

type prunedStore struct{ Store }

func (prunedStore) ReadCheckpoint(uint64) ([]byte, bool) { return nil, false }

// KB131: validator 2 starts on an old backup in a network without a quorum. Validator 0 has pruned its log, or says so.
func TestOnePrunedAnswerSufficesOnlyWithoutAHolder(t *testing.T) {
	for name, hasHolder := range map[string]bool{"one survivor": false, "second survivor with the log": true} {
		runWithSizes(t, name, []int{5, 10}, func(t *testing.T, n *testNetwork) {
			n.genesis.ImageInterval = 4
			backup := n.disks[2].copyAfterPowerLoss()
			n.waitForCheckpoint(0, 10)
			clear(n.replicas[1:])
			if hasHolder {
				n.startValidator(1)
			}
			n.replicas[0].config.Store, n.disks[2], backup.isStale = prunedStore{n.disks[0]}, backup, true
			machine := n.startValidator(2)
			n.runFor(30 * time.Second)
			require.Equal(t, !hasHolder, machine.downloader.IsAwaitingImage(), "request for an image")
		})
	}
}

// KB232: too few of the providers of validator 0 run to show that the log is pruned, and most other validators are down too.
func TestPrunedLogIsDetectedSoonInAStalledNetwork(t *testing.T) {
	t.Parallel()
	const runningCount = 24
	n := startTestNetwork(t, 60, 1)
	n.genesis.ImageInterval = 2
	n.replicas[0] = nil
	n.waitForCheckpoint(1, 4)
	clear(n.replicas[runningCount:])
	for index := 1; index < runningCount; index++ {
		n.replicas[index].config.Store = prunedStore{n.disks[index]}
	}
	machine, startTime, prunedBy := n.startValidator(0), n.now, map[protocol.ValidatorIndex]bool{}
	n.isLost = func(next delivery) bool {
		if bytes.HasPrefix(next.payload, wire.NewMessage(wire.KindBundle, machine.header.Number+1)) {
			prunedBy[next.from] = true
		}
		return false
	}
	n.waitUntil("a request for an image", func() bool { return machine.downloader.IsAwaitingImage() })
	require.Len(t, prunedBy, prunedAnswerCount)
	require.Less(t, n.now.Sub(startTime), recovery.StalledNetworkTimeout+3*time.Second)
}
