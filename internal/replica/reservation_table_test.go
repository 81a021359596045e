package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

func TestRecoveredValidatorNeverUnderstatesALostReservation(t *testing.T) {
	runWithBothReservations(t, []int{7, 10}, func(t *testing.T, n *testNetwork) {
		n.runFor(time.Second)
		lost := n.replicas[1].getReservationBound(0)
		n.stopValidator(0)
		n.isLost = func(next delivery) bool { return wire.Kind(next.payload[0]) == wire.KindReservationTable }
		n.eraseAndRecover(1)
		machine := n.replicas[1]
		require.Greater(t, machine.getReservationBound(0).lastEpoch, machine.getFenceEpoch(n.disks[1].recoveredNumber))
		n.isLost = nil
		n.runFor(2 * time.Second)
		require.Equal(t, lost, machine.getReservationBound(0))
		require.Equal(t, lost, n.startValidator(1).getReservationBound(0), "the bound is durable")
		n.restartAsVouched(1)
		require.Equal(t, lost, n.replicas[1].getReservationBound(0), "a vouch keeps the bound")
		require.Greater(t, n.replicas[1].restart.reservations.saved.uncertainEpoch, machine.getFenceEpoch(n.disks[1].recoveredNumber))

		n.disks[1].isStale = true
		n.isLost = func(next delivery) bool { return wire.Kind(next.payload[0]) == wire.KindReservationTable }
		n.waitUntil("validator 1 to vote", n.startValidator(1).isReady)
		require.Positive(t, compareRanks(n.startValidator(1).getReservationBound(0), lost), "the bound does not outlast another recovery")
	})
}

// Of 7 validators, 4 tables include an honest holder of every reservation.
func TestBoundNeedsCoveringTablesAndOutvotesALiar(t *testing.T) {
	s := newRestartScript(t, 7)
	s.isLost, s.disks[0].recoveredNumber = nil, 50
	s.machine = s.startValidator(0)
	s.runTick()
	sendTable := func(from protocol.ValidatorIndex, nonce, lastEpoch uint64) uint64 {
		table := wire.NewMessage(wire.KindReservationTable, nonce, 50, 0)
		for range s.replicas {
			table = reservationRank{lastEpoch: lastEpoch}.appendTo(table)
		}
		s.machine.HandleMessage(s.now, from, table)
		return s.machine.getLostBound(6).lastEpoch
	}
	nonce := s.machine.restart.nonce
	for _, step := range []struct {
		from                       protocol.ValidatorIndex
		nonce, lastEpoch, expected uint64
	}{{1, nonce, 51, 52}, {2, nonce, 0, 52}, {3, nonce, 20, 52}, {3, nonce, 20, 52}, {0, nonce, 0, 52}, {4, nonce + 1, 0, 52}, {4, nonce, 0, 51}, {5, nonce, 10, 20}} {
		require.Equal(t, step.expected, sendTable(step.from, step.nonce, step.lastEpoch), "%+v", step)
	}
}

// requestTable returns the entries of validator 0's answer, or nil without one.
func (n *testNetwork) requestTable(recoveredNumber uint64) (entries []reservationRank) {
	n.replicas[0].HandleMessage(n.now, 1, wire.NewMessage(wire.KindReservationTableRequest, 0, recoveredNumber, 0))
	for _, message := range n.replicas[0].TakeOutput().Messages {
		for reader := wire.NewReader(message.Payload[4:]); reader.CountRemaining() > 0; {
			entries = append(entries, readRank(&reader))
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
				reservedCount = machine.countLongEpochs()
			}
			for _, highestNumber := range []uint64{number - 2, number - 1} {
				late := reservation{lastEpoch: highestNumber + reservedCount}
				machine.HandleMessage(n.now, 6, late.appendTo(wire.NewMessage(wire.KindReservation)))
				require.Equal(t, highestNumber == number-1, machine.restart.reservations.logged[6] == late)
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
	require.Equal(t, number-1, entries[6].lastEpoch, "the log drops older reservations")
	answerCount := 1
	for len(n.requestTable(number)) > 0 && answerCount <= tableLimits.PerPeer {
		answerCount++
	}
	require.Equal(t, tableLimits.PerPeer, answerCount)

	n.disks[0].isStale = true
	machine := n.startValidator(0)
	require.Empty(t, n.requestTable(number))
	n.isLost = func(next delivery) bool {
		require.False(t, next.from == 0 && wire.Kind(next.payload[0]) == wire.KindReservationAck && machine.restart.isStale)
		return false
	}
	n.waitUntil("validator 0 to vote", machine.isReady)
}

func TestAcksOfDifferentReservationsFormNoQuorum(t *testing.T) {
	s := newLaggingScript(t, 0)
	s.ackCount = 3
	s.sendReplies(1, 6, scriptStartNumber, false, diskNotStale)
	s.ackCount = 0
	s.deliverCheckpoints(scriptStartNumber + 1)
	s.machine.HandleMessage(s.now, 4, wire.NewMessage(wire.KindReservationAck, scriptReservedEpoch+1, 0))
	require.Zero(t, s.machine.restart.reservations.confirmedEpoch)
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
		sent := reservation{lastEpoch: machine.header.Number + machine.countLongEpochs()}
		for range 2 { // before and after the open test is saved
			machine.HandleMessage(n.now, 6, sent.appendTo(wire.NewMessage(wire.KindReservation)))
			n.runFor(time.Second)
		}
		require.Equal(t, !isStale, machine.restart.reservations.logged[6] == sent, "a stale disk has no fence, so it logs nothing")
	}
}

func TestNormalPathEndsAnOpenTestAsARecovery(t *testing.T) {
	n := startLongTestNetwork(t, 3)
	n.replicas[0] = nil
	n.runCheckpointCount(1, 4)
	n.isLost = func(next delivery) bool { return wire.Kind(next.payload[0]) == wire.KindReservationTable }
	machine := n.startValidator(0)
	n.waitUntil("validator 0 to pass", func() bool { return machine.restart.hasPassed })
	expected := reservationRank{lastEpoch: machine.header.Number + machine.countLongEpochs()}
	n.waitUntil("validator 0 to vote", machine.isReady)
	require.Equal(t, expected, machine.getLostBound(6))
	require.Equal(t, expected, n.startValidator(0).getLostBound(6))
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
		fenced := reservation{lastEpoch: n.replicas[0].getFenceEpoch(number)}
		n.disks[0], n.isLost = image, func(next delivery) bool {
			require.False(t, next.from == 0 && bytes.Equal(next.payload, fenced.encodeAck()), "validator 0 acks the fenced reservation")
			return false
		}
		for range 2 {
			machine := n.startValidator(0)
			n.waitUntil("validator 0 to vote", func() bool {
				machine.HandleMessage(n.now, 6, fenced.appendTo(wire.NewMessage(wire.KindReservation)))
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
	n.replicas[1].restart.reservations.recoveredNumber = n.replicas[1].header.Number + 3
	require.True(t, n.replicas[1].isBehindLostFence(&machine.restart.reservations.logged[0]))
	n.isLost = nil
	n.requireResumption(len(n.disks))
}
