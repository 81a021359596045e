package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/fastpath"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// scriptReservedEpoch is the last epoch that the disk of a restartScript has reserved.
const scriptReservedEpoch = scriptStartNumber + reservedEpochCount

// newLaggingScript returns a script of 7 validators whose network has stalled lag checkpoints after the start.
func newLaggingScript(t *testing.T, lag uint64) *restartScript {
	s := newRestartScript(t, 7)
	// The record names validator 0. No peer of the script shows its signature, which is zero.
	record := protocol.Record{Epoch: scriptReservedEpoch + 1, Kind: wire.RecordReservation, Payload: make([]byte, 1+len(payment.Signature{}))}
	s.disks[0].records = append(s.disks[0].records, record)
	s.disks[0].syncedCount = len(s.disks[0].records)
	s.machine = s.startValidator(0)
	s.deliverCheckpoints(scriptStartNumber + lag)
	return s
}

func TestLaggingDiskWaitsOnlyWithALaterLiveReservation(t *testing.T) {
	for _, testCase := range []struct {
		lag, reservedEpoch uint64
		isWaiting          bool
	}{
		{2, scriptReservedEpoch, false}, {2, scriptReservedEpoch + 1, true},
		{5, scriptStartNumber + 4, false}, {5, scriptStartNumber + 5, true},
	} {
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			s := newLaggingScript(t, testCase.lag)
			s.reservedEpoch = testCase.reservedEpoch
			s.sendReplies(1, 4, scriptStartNumber+testCase.lag, true, recovery.DiskNotStale)
			s.expectOpenStaleTest(true)
			s.sendReplies(5, 5, scriptStartNumber+testCase.lag, true, recovery.DiskNotStale)
			s.runFor(recovery.StalledNetworkTimeout)
			s.expectState(map[bool]State{false: StateVoting, true: StateFollowing}[testCase.isWaiting], false)
		})
	}
}

func TestUnsignedClaimsKeepTheTestOpenWithoutAMark(t *testing.T) {
	for claimCount := 1; claimCount <= 5; claimCount++ {
		s := newLaggingScript(t, 2)
		s.sendReplies(1, claimCount, scriptStartNumber+2, true, recovery.DiskNotStale)
		s.reservedEpoch = scriptReservedEpoch
		s.sendReplies(claimCount+1, 4, scriptStartNumber+2, true, recovery.DiskNotStale)
		s.sendReplies(6, 6, scriptStartNumber+2, false, recovery.DiskStale)
		s.runFor(recovery.StalledNetworkTimeout - time.Second)
		require.EqualValues(t, scriptReservedEpoch, queryProgress(s.machine, 0).Logged.LastEpoch, "an open test makes no reservation before it cosigns")
		s.runFor(recovery.StalledNetworkTimeout + time.Second)
		s.expectState(StateFollowing, false)

		s.sendReplies(1, 4, scriptStartNumber+2, true, recovery.DiskNotStale)
		s.runFor(2 * startSaveInterval)
		s.expectState(StateVoting, false)
	}
}

// The lag alone does not show these rollbacks, because all validators stop at once.
func TestRollbackByOneCheckpointIsDetected(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	n.runFor(fastpath.RefreshInterval)
	images := []*testDisk{n.disks[0].copyAfterPowerLoss(), n.disks[1].copyAfterPowerLoss()}
	n.waitForCheckpoint(0, 4)
	n.runFor(fastpath.RefreshInterval)
	copy(n.disks, images)
	for index := range n.replicas {
		n.startValidator(index)
	}
	n.runFor(2 * recovery.StalledNetworkTimeout)
	for index, disk := range n.disks {
		require.Equal(t, index < len(images), disk.isStale, "validator %d", index)
	}
}

func TestStalledPathFirstAppliesTheHighestCertificate(t *testing.T) {
	s := newLaggingScript(t, 0)
	s.sendReplies(1, 6, scriptStartNumber, true, recovery.DiskNotStale)
	s.deliverCertificate(scriptStartNumber + 1)
	s.runFor(recovery.StalledNetworkTimeout)
	s.expectState(StateFollowing, false)
}

func TestVotingNeedsTheAcksOfAQuorum(t *testing.T) {
	s := newLaggingScript(t, 0)
	s.ackCount = 3
	s.sendReplies(1, 6, scriptStartNumber, false, recovery.DiskNotStale)
	s.expectState(StateFollowing, false)
	s.ackCount = 4
	s.runFor(2 * reservationRetryInterval)
	s.expectState(StateVoting, false)
}

func TestReservationOfAPeerIsBoundedAndSurvivesAPowerLoss(t *testing.T) {
	s := newLaggingScript(t, 0)
	sendReservation := func(lastEpoch uint64) uint64 {
		s.machine.HandleMessage(s.now, 6, (&recovery.EpochReservation{LastEpoch: lastEpoch}).EncodeRequest())
		s.drainOutput(0)
		return queryProgress(s.machine, 6).Bound.LastEpoch
	}
	require.LessOrEqual(t, sendReservation(scriptReservedEpoch+1), uint64(scriptReservedEpoch), "the stale test is open")
	s.sendReplies(1, 5, scriptStartNumber, true, recovery.DiskNotStale)
	for _, lastEpoch := range []uint64{scriptReservedEpoch + 1, scriptReservedEpoch + 2, scriptReservedEpoch} {
		require.EqualValues(t, scriptReservedEpoch+1, sendReservation(lastEpoch))
	}
	require.EqualValues(t, scriptReservedEpoch+1, queryProgress(s.startValidator(0), 6).Bound.LastEpoch)

	s.disks[0].recoveredNumber = 50
	require.EqualValues(t, 52, queryProgress(s.startValidator(0), 6).Bound.LastEpoch)
}

// Validator 0 returns with a disk that is downtime old, and the validators from quorum on stop 2 s later.
func TestOldDiskCompletesAQuorumOnlyIfItIsIntact(t *testing.T) {
	for _, validatorCount := range []int{5, 6, 10} {
		for _, downtime := range []time.Duration{5 * time.Second, 10 * time.Second} {
			for _, isRolledBack := range []bool{false, true} {
				n := startTestNetwork(t, validatorCount, 3)
				image := n.disks[0].copyAfterPowerLoss()
				if !isRolledBack {
					n.replicas[0] = nil
				}
				n.runFor(downtime)
				n.disks[0] = image
				machine := n.startValidator(0)
				n.runFor(2 * time.Second)
				clear(n.replicas[n.genesis.Parameters.Quorum:])
				stalledNumber := n.replicas[1].header.Number
				n.runFor(20 * time.Second)
				description := fmt.Sprintf("%d validators, downtime %s, rolled back %t: %+v", validatorCount, downtime, isRolledBack, machine.GetStatus())
				require.Equal(t, isRolledBack, machine.recovery.GetPhase().IsStale(), description)
				require.Equal(t, !isRolledBack, n.replicas[1].header.Number > stalledNumber+1, description)
			}
		}
	}
}
