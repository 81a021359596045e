package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

func TestOneSignedLaterReservationMakesADiskStale(t *testing.T) {
	const reservedEpoch = testStartNumber + reservedEpochCount
	for _, testCase := range []struct {
		lastEpoch         uint64
		isForged, isStale bool
	}{{reservedEpoch, false, false}, {reservedEpoch + 1, true, false}, {reservedEpoch + 1, false, true}} {
		f := newFixture(t, 7, Config{})
		f.logReservation(0, f.signReservation(EpochReservation{LastEpoch: reservedEpoch}))
		f.startMachine(Config{})
		shown := f.signReservation(EpochReservation{LastEpoch: testCase.lastEpoch})
		if testCase.isForged {
			shown.signature[0] ^= 1
		}
		f.sendReplies(6, 6, Progress{Logged: shown})
		f.sendReplies(1, 5, Progress{HighestNumber: testStartNumber, IsVoting: true})
		f.runFor(100 * time.Millisecond)
		f.requirePhase(map[bool]Phase{false: PhasePassed, true: PhaseStale}[testCase.isStale], true)
		require.Equal(t, testCase.isStale, f.store.isStale)
		require.Equal(t, testCase.isForged, f.isFaulty[6])
	}
}

// Of 7 validators, 4 tables include an honest holder of every reservation.
func TestBoundNeedsCoveringTablesAndOutvotesALiar(t *testing.T) {
	f := newFixture(t, 7, Config{RecoveredNumber: 50})
	f.TickRestart(f.now)
	sendTable := func(from protocol.ValidatorIndex, nonce, lastEpoch uint64) uint64 {
		table := wire.NewMessage(wire.KindReservationTable, nonce, 50, 0)
		for range f.validatorCount {
			table = ReservationRank{LastEpoch: lastEpoch}.appendTo(table)
		}
		f.HandleMessage(f.now, from, table)
		return f.getLostBound(6).LastEpoch
	}
	nonce := f.GetNonce()
	for _, step := range []struct {
		from                       protocol.ValidatorIndex
		nonce, lastEpoch, expected uint64
	}{{1, nonce, 51, 52}, {2, nonce, 0, 52}, {3, nonce, 20, 52}, {3, nonce, 20, 52}, {0, nonce, 0, 52}, {4, nonce + 1, 0, 52}, {4, nonce, 0, 51}, {5, nonce, 10, 20}} {
		require.Equal(t, step.expected, sendTable(step.from, step.nonce, step.lastEpoch), "%+v", step)
	}
}

func TestRenewalsCostAtMostEightDatagramsASecond(t *testing.T) {
	for _, validatorCount := range []int{129, 500, 2000} {
		period := time.Duration(getRenewalPeriod(&params.Parameters{ValidatorCount: validatorCount})) * testEpochInterval
		require.LessOrEqual(t, float64(2*(validatorCount-1))/period.Seconds(), 8.0, "%d validators", validatorCount)
	}
}
