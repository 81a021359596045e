package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/wire"
)

func TestRecoveredValidatorNeverUnderstatesALostReservation(t *testing.T) {
	runWithBothReservations(t, []int{7, 10}, func(t *testing.T, n *testNetwork) {
		n.runFor(time.Second)
		lost := queryProgress(n.replicas[1], 0).Bound
		n.stopValidator(0)
		n.isLost = func(next delivery) bool { return wire.Kind(next.payload[0]) == wire.KindReservationTable }
		n.eraseAndRecover(1)
		machine := n.replicas[1]
		require.Greater(t, queryProgress(machine, 0).Bound.LastEpoch, n.getFenceEpoch(n.disks[1].recoveredNumber))
		n.isLost = nil
		n.runFor(2 * time.Second)
		require.Equal(t, lost, queryProgress(machine, 0).Bound)
		require.Equal(t, lost, queryProgress(n.startValidator(1), 0).Bound, "the bound is durable")
		n.restartAsVouched(1)
		require.Equal(t, lost, queryProgress(n.replicas[1], 0).Bound, "a vouch keeps the bound")
		require.Greater(t, queryProgress(n.replicas[1], 0).UncertainEpoch, n.getFenceEpoch(n.disks[1].recoveredNumber))

		n.disks[1].isStale = true
		n.isLost = func(next delivery) bool { return wire.Kind(next.payload[0]) == wire.KindReservationTable }
		n.waitUntil("validator 1 to vote", n.startValidator(1).isReady)
		require.Greater(t, queryProgress(n.startValidator(1), 0).Bound.LastEpoch, lost.LastEpoch, "the bound does not outlast another recovery")
	})
}

// requestTable returns the entries of validator 0's answer, or nil without one.
func (n *testNetwork) requestTable(recoveredNumber uint64) (entries []recovery.ReservationRank) {
	n.replicas[0].HandleMessage(n.now, 1, wire.NewMessage(wire.KindReservationTableRequest, 0, recoveredNumber, 0))
	for _, message := range n.replicas[0].TakeOutput().Messages {
		for reader := wire.NewReader(message.Payload[4:]); reader.CountRemaining() > 0; {
			entries = append(entries, recovery.ReservationRank{LastEpoch: reader.ReadUvarint(), StartMillis: reader.ReadUvarint()})
		}
	}
	return entries
}

func TestTableFencesTheReservationsThatItsRequesterCanHaveLost(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		runWithBothReservations(t, []int{7}, func(t *testing.T, n *testNetwork) {
			n.stopValidator(6)
			n.runCheckpointCount(0, 4)
			number := n.replicas[0].header.Number
			require.Empty(t, n.requestTable(number+1))
			require.Len(t, n.requestTable(number), len(n.replicas))
			if isRestarted {
				n.startValidator(0)
				n.runFor(200 * time.Millisecond)
			}
			machine, reservedCount := n.replicas[0], uint64(reservedEpochCount)
			if n.hasLongReservations {
				reservedCount = longEpochCount
			}
			for _, highestNumber := range []uint64{number - 2, number - 1} {
				late := recovery.EpochReservation{LastEpoch: highestNumber + reservedCount}
				machine.HandleMessage(n.now, 6, late.EncodeRequest())
				require.Equal(t, highestNumber == number-1, queryProgress(machine, 6).Logged == late)
			}
		})
	}
}

func TestTableStatesOnlyWhatItsSenderKnows(t *testing.T) {
	n := startTestNetwork(t, 7, 3)
	n.replicas[6] = nil
	n.runCheckpointCount(0, 6)
	number := n.startValidator(0).header.Number
	require.Empty(t, n.requestTable(number), "the sender's own stale test is open")
	n.runFor(200 * time.Millisecond)
	entries := n.requestTable(number)
	require.Equal(t, number-1, entries[6].LastEpoch, "the log drops older reservations")
	answerCount := 1
	for len(n.requestTable(number)) > 0 && answerCount <= maxTablePagesPerPeer {
		answerCount++
	}
	require.Equal(t, maxTablePagesPerPeer, answerCount)

	n.disks[0].isStale = true
	machine := n.startValidator(0)
	require.Empty(t, n.requestTable(number))
	n.isLost = func(next delivery) bool {
		require.False(t, next.from == 0 && wire.Kind(next.payload[0]) == wire.KindReservationAck && machine.recovery.GetPhase().IsStale())
		return false
	}
	n.waitUntil("validator 0 to vote", machine.isReady)
}

func TestAcksOfDifferentReservationsFormNoQuorum(t *testing.T) {
	s := newLaggingScript(t, 0)
	s.ackCount = 3
	s.sendReplies(1, 6, scriptStartNumber, false, recovery.DiskNotStale)
	s.ackCount = 0
	s.deliverCheckpoints(scriptStartNumber + 1)
	s.machine.HandleMessage(s.now, 4, wire.NewMessage(wire.KindReservationAck, scriptReservedEpoch+1, 0))
	require.False(t, s.machine.recovery.IsReserved(0))
}

func TestFencedLongReservationIsReplaced(t *testing.T) {
	n := startLongTestNetwork(t, 3)
	n.isLost = func(next delivery) bool { return next.from == 0 && wire.Kind(next.payload[0]) == wire.KindReservation }
	n.startValidator(0)
	n.runCheckpointCount(1, 3)
	clear(n.replicas[1:])
	n.isLost = nil
	n.startRange(1, n.genesis.Parameters.Quorum)
	n.requireResumption(len(n.disks))
}

func TestOnlyADiskThatHasPassedAcksALongReservation(t *testing.T) {
	for _, isStale := range []bool{false, true} {
		n := startLongTestNetwork(t, 3)
		n.replicas[0], n.disks[0].isStale = nil, isStale
		n.runCheckpointCount(1, 4)
		machine := n.startValidator(0)
		n.isLost = func(next delivery) bool {
			require.False(t, next.from == 0 && wire.Kind(next.payload[0]) == wire.KindReservationAck)
			return false
		}
		sent := recovery.EpochReservation{LastEpoch: machine.header.Number + longEpochCount}
		for range 2 { // before and after the open test is saved
			machine.HandleMessage(n.now, 6, sent.EncodeRequest())
			n.runFor(time.Second)
		}
		require.Equal(t, !isStale, queryProgress(machine, 6).Logged == sent, "a stale disk has no fence, so it logs nothing")
	}
}

func TestNormalPathEndsAnOpenTestAsARecovery(t *testing.T) {
	n := startLongTestNetwork(t, 3)
	n.replicas[0], n.replicas[6] = nil, nil // A renewal of validator 6 would hide the bound of the recovery.
	n.runCheckpointCount(1, 4)
	n.isLost = func(next delivery) bool { return wire.Kind(next.payload[0]) == wire.KindReservationTable }
	machine := n.startValidator(0)
	n.waitUntil("validator 0 to pass", func() bool { return machine.recovery.GetPhase().HasPassed() })
	expected := recovery.ReservationRank{LastEpoch: machine.header.Number + longEpochCount}
	n.waitUntil("validator 0 to vote", machine.isReady)
	require.Equal(t, expected, queryProgress(machine, 6).Bound)
	require.Equal(t, expected, queryProgress(n.startValidator(0), 6).Bound)
}

// KB144: validator 0 sends a table, and returns to an image from before it. A reservation that the table has fenced then arrives.
func TestImageAcksNoReservationThatItHadFenced(t *testing.T) {
	for _, validatorCount := range []int{7, 10} {
		n := newTestNetwork(t, validatorCount)
		n.hasLongReservations = true
		n.startRange(0, validatorCount)
		n.waitForCheckpoint(0, 3)
		n.stopValidator(6)
		n.runCheckpointCount(0, 4)
		image := n.disks[0].copyAfterPowerLoss()
		n.runCheckpointCount(0, 1)
		number := n.replicas[0].header.Number
		require.NotEmpty(t, n.requestTable(number))
		fenced := recovery.EpochReservation{LastEpoch: n.getFenceEpoch(number)}
		n.disks[0], n.isLost = image, func(next delivery) bool {
			require.False(t, next.from == 0 && bytes.Equal(next.payload, fenced.EncodeAck()), "validator 0 acks the fenced reservation")
			return false
		}
		for range 2 {
			machine := n.startValidator(0)
			n.waitUntil("validator 0 to vote", func() bool {
				machine.HandleMessage(n.now, 6, fenced.EncodeRequest())
				return machine.isReady()
			})
			n.runFor(time.Second)
			n.stopValidator(0)
		}
	}
}

// The others pass their stale tests one certificate after validator 0 has made its reservation.
func TestReservationBehindLostFencesIsReplaced(t *testing.T) {
	n := startLongTestNetwork(t, 3)
	n.isLost = func(next delivery) bool { return next.from == 0 && wire.Kind(next.payload[0]) == wire.KindReservation }
	machine := n.startValidator(0)
	n.runCheckpointCount(1, 1)
	clear(n.replicas[n.genesis.Parameters.Quorum:])
	// Validator 1 acks nothing that a fence of a recovery three checkpoints later can have covered.
	lastUnackedEpoch := n.getFenceEpoch(n.replicas[1].header.Number+3) - 2
	require.LessOrEqual(t, queryProgress(machine, 0).Logged.LastEpoch, lastUnackedEpoch)
	n.isLost = func(next delivery) bool {
		return next.from == 1 && wire.Kind(next.payload[0]) == wire.KindReservationAck && new(wire.NewReader(next.payload[1:])).ReadUvarint() <= lastUnackedEpoch
	}
	n.requireResumption(len(n.disks))
}
