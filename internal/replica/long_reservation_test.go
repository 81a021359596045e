package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/wire"
)

// startLongTestNetwork returns 7 validators with the long reservations of a sampled network, and a quorum of 5.
func startLongTestNetwork(t *testing.T, checkpointNumber uint64) *testNetwork {
	n := newTestNetwork(t, 7)
	n.hasLongReservations = true
	for index := range n.replicas {
		n.startValidator(index)
	}
	n.waitForCheckpoint(0, checkpointNumber)
	return n
}

// stopValidator is a clean stop, which syncs no record either.
func (n *testNetwork) stopValidator(index int) {
	disk := n.disks[index]
	n.replicas[index], disk.hasStoppedCleanly = nil, disk.hasStoppedCleanly || disk.hasSaved
}

type handoverResult int

const (
	handoverResumes handoverResult = iota
	handoverWaits                  // without a stale mark
	handoverStale
)

// requireHandover starts validator 0, stops the validators from quorum on 2 s later, and checks whether the rest resume.
func (n *testNetwork) requireHandover(expected handoverResult) {
	n.t.Helper()
	machine := n.startValidator(0)
	n.runFor(2 * time.Second)
	clear(n.replicas[n.genesis.Parameters.Quorum:])
	stalledNumber := n.replicas[1].header.Number
	for end := n.now.Add(28 * time.Second); n.now.Before(end) && n.replicas[1].header.Number <= stalledNumber+1; {
		n.runTick()
	}
	require.Equal(n.t, expected == handoverStale, machine.recovery.GetPhase().IsStale(), "%+v", machine.GetStatus())
	require.Equal(n.t, expected == handoverResumes, n.replicas[1].header.Number > stalledNumber+1, "checkpoints resume: %+v", machine.GetStatus())
}

func TestCleanlyStoppedDiskCompletesAQuorumInSampledNetwork(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, sampledValidatorCount)
	n.hasLongReservations = true
	n.startRange(0, sampledValidatorCount)
	n.waitForCheckpoint(0, 2)
	n.stopValidator(0)
	n.waitForCheckpoint(1, 5)
	n.requireHandover(handoverResumes)
}

func TestOldDiskWithALongReservation(t *testing.T) {
	const shortCount, longCount = 4, 2 * renewalMarginCount
	runCheckpoints := func(n *testNetwork, count int) {
		for range count {
			n.waitForCheckpoint(1, n.replicas[1].header.Number+1)
		}
	}
	restartAndRestore := func(n *testNetwork) {
		n.stopValidator(0)
		image := n.disks[0].copyAfterPowerLoss()
		machine := n.startValidator(0)
		n.waitUntil("validator 0 to vote", machine.isReady)
		n.replicas[0], n.disks[0] = nil, image
	}
	for _, testCase := range []struct {
		name      string
		expected  handoverResult
		runScript func(n *testNetwork)
	}{
		{"clean stop", handoverResumes, func(n *testNetwork) { n.stopValidator(0); runCheckpoints(n, shortCount) }},
		{"clean stop, then a start without peers and a crash", handoverResumes, func(n *testNetwork) {
			n.stopValidator(0)
			runCheckpoints(n, shortCount)
			n.startValidator(0).Tick(n.now)
			n.drainOutput(0)
		}},
		{"crash before the reservation ends", handoverWaits, func(n *testNetwork) { n.replicas[0] = nil; runCheckpoints(n, shortCount) }},
		{"crash, and the reservation has ended", handoverResumes, func(n *testNetwork) { n.replicas[0] = nil; runCheckpoints(n, longCount) }},
		{"recent image of a running validator", handoverStale, func(n *testNetwork) {
			image := n.disks[0].copyAfterPowerLoss()
			runCheckpoints(n, shortCount)
			n.disks[0] = image
		}},
		{"old image of a running validator", handoverStale, func(n *testNetwork) {
			image := n.disks[0].copyAfterPowerLoss()
			runCheckpoints(n, longCount)
			n.disks[0] = image
		}},
		{"image of a stopped validator", handoverStale, restartAndRestore},
		{"image of a stopped validator whose peers have all lost their reservations since", handoverWaits, func(n *testNetwork) {
			restartAndRestore(n)
			for index := 1; index < len(n.replicas); index++ {
				n.disks[index].reservations, n.disks[index].recoveredNumber = nil, n.replicas[index].header.Number
				n.startValidator(index)
			}
			runCheckpoints(n, 1)
		}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			n := startLongTestNetwork(t, 3)
			testCase.runScript(n)
			n.requireHandover(testCase.expected)
		})
	}
}

// The two starts reserve the same epochs, because no checkpoint forms between them.
func TestImageFromBeforeAStartInAStalledNetworkIsStale(t *testing.T) {
	n := startLongTestNetwork(t, 3)
	n.isLost = func(next delivery) bool { return wire.Kind(next.payload[0]).IsCheckpoint() }
	restartValidator := func() {
		n.waitUntil("validator 0 to vote", n.startValidator(0).isReady)
		n.stopValidator(0)
	}
	n.stopValidator(0)
	restartValidator()
	image := n.disks[0].copyAfterPowerLoss()
	restartValidator()
	n.disks[0] = image
	machine := n.startValidator(0)
	n.runFor(time.Second)
	require.True(t, machine.recovery.GetPhase().IsStale())
}

func TestEachStartNeedsAQuorumOfDurableLongReservations(t *testing.T) {
	for ackCount := 3; ackCount <= 4; ackCount++ {
		n := startLongTestNetwork(t, 3)
		previousAck := new(queryProgress(n.replicas[0], 0).Logged).EncodeAck()
		n.isLost = func(next delivery) bool {
			switch wire.Kind(next.payload[0]) {
			case wire.KindReservation:
				require.Equal(t, queryProgress(n.replicas[next.from], next.from).Logged, n.readStoredReservation(next.from, next.from))
			case wire.KindReservationAck:
				require.Equal(t, next.payload, new(n.readStoredReservation(next.from, next.to)).EncodeAck())
			}
			return wire.Kind(next.payload[0]) == wire.KindReservation && next.from == 0 && int(next.to) > ackCount
		}
		machine := n.startValidator(0)
		n.runFor(time.Second)
		machine.HandleMessage(n.now, 6, previousAck)
		n.runFor(15 * time.Second)
		require.Equal(t, ackCount == 4, machine.isVoting(), "%d acks", ackCount)
	}
}

// readStoredReservation returns the reservation of validator that holder would have after a power loss.
func (n *testNetwork) readStoredReservation(holder, validator protocol.ValidatorIndex) recovery.EpochReservation {
	disconnected := *n
	return queryProgress(disconnected.restoreReplica(int(holder), &testDisk{reservations: n.disks[holder].reservations}), validator).Logged
}

func TestLongReservationOfAPeerIsBounded(t *testing.T) {
	n := startLongTestNetwork(t, 3)
	machine := n.replicas[0]
	limit := machine.downloader.GetHighestNumber() + longEpochCount + 1
	for _, lastEpoch := range []uint64{limit, limit + 1, limit - 1} {
		machine.HandleMessage(n.now, 6, (&recovery.EpochReservation{LastEpoch: lastEpoch}).EncodeRequest())
		require.Equal(t, limit, queryProgress(machine, 6).Logged.LastEpoch)
	}
}

func TestErasedValidatorReservesBeyondItsLostReservation(t *testing.T) {
	n := startLongTestNetwork(t, 3)
	n.disks[0] = &testDisk{isStale: true}
	machine := n.startValidator(0)
	n.isLost = func(next delivery) bool {
		require.False(t, wire.Kind(next.payload[0]) == wire.KindReservation && next.from == 0 && machine.recovery.GetPhase().IsStale())
		return false
	}
	n.waitUntil("validator 0 to vote", machine.isReady)
}

func TestEachPeriodHasOneRenewal(t *testing.T) {
	n := startLongTestNetwork(t, 3)
	messageCount, period := 0, uint64(renewalPeriod)
	n.isLost = func(next delivery) bool {
		if kind := wire.Kind(next.payload[0]); next.from == 0 && (kind == wire.KindReservation || kind == wire.KindReservationAck) {
			messageCount++
		}
		return false
	}
	for number := range 4 * period {
		startTime := n.now
		n.waitForCheckpoint(0, number+4)
		require.LessOrEqual(t, n.now.Sub(startTime), testTiming.EpochInterval, "no checkpoint waits for a renewal")
	}
	require.InDelta(t, 4*2*6, messageCount, 2*6)
}

// Validator 1 acks a reservation of validator 0 and is rolled back. If it then passes the stale test, its replies must not
// let a rolled-back validator 0 pass as well.
func TestImageThatPassesClaimsTheReservationsThatItHasAcked(t *testing.T) {
	for name, testCase := range map[string]struct {
		isStopped          bool
		lagCheckpointCount uint64
	}{
		"image of a running validator, at once":                        {},
		"image of a running validator, after its reservation ends":     {lagCheckpointCount: renewalMarginCount + 6},
		"image of a stopped validator, after a start on an empty disk": {isStopped: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startLongTestNetwork(t, 3)
			for n.replicas[1].header.Number < 27 {
				n.waitForCheckpoint(1, n.replicas[1].header.Number+1)
			}
			if testCase.isStopped {
				n.stopValidator(1)
			}
			image := n.disks[1].copyAfterPowerLoss()
			if testCase.isStopped {
				n.disks[1] = &testDisk{isStale: true}
				n.startValidator(1)
				n.runFor(time.Second)
			}
			var ackedEpoch uint64
			n.isLost = func(next delivery) bool {
				if wire.Kind(next.payload[0]) == wire.KindReservationAck && next.from == 1 && next.to == 0 {
					ackedEpoch = new(wire.NewReader(next.payload[1:])).ReadUvarint()
				}
				return false
			}
			n.stopValidator(0)
			n.startValidator(0)
			n.runFor(time.Second)
			require.True(t, ackedEpoch > 0 || testCase.isStopped)
			n.replicas[1], n.disks[1] = nil, image
			n.isLost = func(next delivery) bool {
				kind := wire.Kind(next.payload[0])
				return kind == wire.KindReservation && next.from == 0 && next.to == 1 || kind == wire.KindReservationTable
			}
			for range testCase.lagCheckpointCount {
				n.waitForCheckpoint(2, n.replicas[2].header.Number+1)
			}
			for range 2 { // The claim outlasts a clean stop.
				machine := n.startValidator(1)
				n.runFor(time.Second)
				require.True(t, machine.recovery.GetPermissions().CanStore && !machine.recovery.GetPhase().IsStale(), "%+v", machine.GetStatus())
				require.True(t, ackedEpoch == 0 || ackedEpoch >= machine.downloader.GetHighestNumber(), "the reservation is live")
				require.Greater(t, queryProgress(machine, 0).Bound.LastEpoch, ackedEpoch)
				n.waitUntil("validator 1 to vote", machine.isReady)
				n.stopValidator(1)
			}
		})
	}
}

func TestCrashClaimIsDurableAndOmittedOnlyForAnEarlierNonce(t *testing.T) {
	n := startLongTestNetwork(t, 3)
	machine := n.startValidator(1)
	n.stopValidator(0)
	earlyBound := machine.recovery.BuildProgress(0, 7).Bound
	n.runFor(time.Second)
	claim := queryProgress(machine, 0).Bound
	require.Greater(t, claim.LastEpoch, machine.header.Number+longEpochCount)
	require.Equal(t, earlyBound, machine.recovery.BuildProgress(0, 7).Bound)
	require.Equal(t, claim, machine.recovery.BuildProgress(0, 8).Bound)
	n.stopValidator(1)
	require.Equal(t, claim, n.startValidator(1).recovery.BuildProgress(0, 7).Bound)
}

func TestCrashClaimDiscardsTheTablesOfAnEarlierRecovery(t *testing.T) {
	n := startLongTestNetwork(t, 3)
	n.stopValidator(0)
	n.eraseAndRecover(1)
	earlierBound := queryProgress(n.replicas[1], 0).Bound
	machine := n.startValidator(1)
	n.runFor(time.Second)
	claim := queryProgress(machine, 0).Bound
	require.Greater(t, claim.LastEpoch, earlierBound.LastEpoch)
	n.isLost = func(next delivery) bool { return wire.Kind(next.payload[0]) == wire.KindReservationTable }
	n.waitUntil("validator 1 to vote", machine.isReady)
	require.Equal(t, claim, queryProgress(machine, 0).Bound)
	n.isLost = nil
	n.runFor(5 * time.Second)
	require.Equal(t, earlierBound, queryProgress(machine, 0).Bound, "new tables lower the claim")
}

func TestStalledPathKeepsTheCrashClaimOfAnEarlierStart(t *testing.T) {
	n := startLongTestNetwork(t, 3)
	machine := n.startValidator(1)
	n.runCheckpointCount(1, 1)
	claim := queryProgress(machine, 0).Bound
	clear(n.replicas[n.genesis.Parameters.Quorum:])
	n.isLost = func(next delivery) bool { return wire.Kind(next.payload[0]) == wire.KindReservationTable }
	machine = n.startValidator(1)
	n.waitUntil("validator 1 to vote", machine.isReady)
	require.Greater(t, queryProgress(machine, 0).UncertainEpoch, claim.LastEpoch)
	require.Equal(t, claim, queryProgress(machine, 0).Bound)
}

// Validators 0 and 1 are cut off until their reservations have ended. The quorum then needs both, so each needs the ack of the other.
func TestLaggingVotersWithEndedReservationsCompleteAQuorum(t *testing.T) {
	const laggingCount, missedCheckpointCount = 2, 50
	n := startLongTestNetwork(t, 3)
	n.isLost = func(next delivery) bool { return (next.from < laggingCount) != (next.to < laggingCount) }
	for range missedCheckpointCount {
		n.runCheckpointCount(laggingCount, 1)
	}
	clear(n.replicas[n.genesis.Parameters.Quorum:])

	// Without acks, a voter opens only epochs that have a certificate.
	n.isLost = func(next delivery) bool { return wire.Kind(next.payload[0]) == wire.KindReservationAck }
	n.runFor(20 * time.Second)
	machine := n.replicas[0]
	require.False(t, machine.recovery.IsReserved(machine.header.Number))
	require.Equal(t, machine.downloader.GetHighestNumber()-membership.MaxReplierLag+1, machine.header.Number)
	require.Less(t, machine.getOpenEpoch().GetNumber(), machine.downloader.GetHighestNumber())

	n.isLost = nil
	n.requireResumption(len(n.disks))
}

// KB2360: validator 0 restarts. Its stale test needs an informed reply, and that of validator 1, a voter whose reservation has ended.
func TestLaggingVoterCountsBesideAnInformedReply(t *testing.T) {
	const laggingIndex, missedCheckpointCount = 1, 50
	n := newTestNetwork(t, 8)
	n.hasLongReservations = true
	for index := range n.replicas {
		n.startValidator(index)
	}
	n.waitForCheckpoint(0, 3)
	n.isLost = func(next delivery) bool { return (next.from == laggingIndex) != (next.to == laggingIndex) }
	for range missedCheckpointCount {
		n.runCheckpointCount(0, 1)
	}
	quorum := n.genesis.Parameters.Quorum
	clear(n.replicas[quorum:])
	n.stopValidator(0)
	n.disks[quorum], n.isLost = &testDisk{isStale: true}, nil
	n.startValidator(0)
	n.startValidator(quorum)
	n.requireResumption(quorum)
}
