package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

const handoverTestNumber = 100

// newLongFixture returns one of 7 validators with long reservations, which starts at handoverTestNumber.
func newLongFixture(t *testing.T, config Config) *fixture {
	f := newFixture(t, 7, Config{})
	f.members.UsesLongReservations = true
	f.applyCheckpoint(handoverTestNumber)
	f.startMachine(config)
	return f
}

func buildVotingReply(lag uint64) Progress {
	return Progress{HighestNumber: handoverTestNumber, AppliedNumber: handoverTestNumber - lag, IsVoting: true}
}

func TestReplyOfALaggingValidatorDoesNotCount(t *testing.T) {
	for lag, isCounted := range map[uint64]bool{membership.MaxReplierLag: true, membership.MaxReplierLag + 1: false} {
		f := newLongFixture(t, Config{})
		f.sendReplies(1, 4, buildVotingReply(0))
		f.sendReplies(5, 5, buildVotingReply(lag))
		f.runFor(100 * time.Millisecond)
		require.Equal(t, isCounted, f.hasPassed())
		require.Equal(t, isCounted, f.resumeNumber != 0)
	}
}

func TestLaggingValidatorsCatchUpWithoutWaitingForEachOther(t *testing.T) {
	f := newLongFixture(t, Config{})
	f.highest.Number += 20
	f.sendReplies(1, 6, buildVotingReply(0))
	f.runFor(time.Second)
	require.Equal(t, PhaseDeferred, f.GetPhase())
}

func TestReplyOfAnOldKeyEndsWithItsHandover(t *testing.T) {
	f := newLongFixture(t, Config{})
	f.sendReplies(1, 5, buildVotingReply(0))
	f.HandleHandover(f.now, handoverTestNumber, []protocol.ValidatorIndex{5})
	f.runFor(100 * time.Millisecond)
	require.False(t, f.hasPassed())
}

func TestLaggingValidatorNeitherLogsNorAcksAReservation(t *testing.T) {
	for lag, isAcked := range map[uint64]bool{membership.MaxReplierLag: true, membership.MaxReplierLag + 1: false} {
		f := newLongFixture(t, Config{IsVouched: true})
		f.runFor(time.Second)
		requestAck := func(from protocol.ValidatorIndex) {
			f.HandleMessage(f.now, from, (&EpochReservation{LastEpoch: f.highest.Number + f.countLongEpochs(), StartMillis: 1}).EncodeRequest())
		}
		requestAck(1)
		f.highest.Number += lag
		requestAck(2)
		f.runFor(time.Second)
		ackCount := 0
		for _, message := range f.actions.SyncedMessages {
			if wire.Kind(message.Payload[0]) == wire.KindReservationAck {
				ackCount++
			}
		}
		require.Equal(t, isAcked, ackCount > 0)
		require.Equal(t, isAcked, f.reservations.logged[2].LastEpoch > 0)
	}
}

func TestReservationFromBeyondAnUnknownHandoverNeedsNewAcks(t *testing.T) {
	for boundary, isKept := range map[uint64]bool{handoverTestNumber: true, handoverTestNumber - 1: false} {
		f := newLongFixture(t, Config{IsVouched: true})
		f.runFor(time.Second)
		f.ackReservation()
		f.HandleHandover(f.now, boundary, []protocol.ValidatorIndex{5})
		require.Equal(t, isKept, f.IsReserved(handoverTestNumber))
		f.ackReservation()
		require.True(t, f.IsReserved(handoverTestNumber))
	}
}

func TestTableOfAnOldKeyEndsWithItsHandover(t *testing.T) {
	f := newLongFixture(t, Config{IsVouched: true, RecoveredNumber: handoverTestNumber})
	sendTable := func(from protocol.ValidatorIndex) {
		f.runFor(100 * time.Millisecond)
		f.HandleMessage(f.now, from, append(wire.NewMessage(wire.KindReservationTable, f.GetNonce(), handoverTestNumber, 0), make([]byte, 2*f.validatorCount)...))
	}
	lastSender := protocol.ValidatorIndex(f.parameters.CountCoveringReplies())
	for from := protocol.ValidatorIndex(1); from < lastSender; from++ {
		sendTable(from)
	}
	f.HandleHandover(f.now, handoverTestNumber, []protocol.ValidatorIndex{1})
	for from := protocol.ValidatorIndex(2); from <= lastSender; from++ {
		sendTable(from)
	}
	require.Nil(t, f.reservations.saved.bounds)
	sendTable(1)
	require.NotNil(t, f.reservations.saved.bounds)
}

func TestNewKeyIsStaleUntilItHasSavedAReservation(t *testing.T) {
	f := newLongFixture(t, Config{HandoverNumber: handoverTestNumber})
	f.runFor(100 * time.Millisecond)
	require.True(t, f.store.isStale)
	f.sendReplies(1, 5, buildVotingReply(0))
	f.runFor(100 * time.Millisecond)
	f.applyCheckpoint(handoverTestNumber + BindingEpochCount)
	f.runFor(time.Second)

	f.startMachine(Config{HandoverNumber: handoverTestNumber, RecoveredNumber: f.header.Number})
	reply := buildVotingReply(0)
	reply.Logged = EpochReservation{LastEpoch: 2 * handoverTestNumber} // The old key has signed it.
	f.sendReplies(1, 5, reply)
	f.runFor(100 * time.Millisecond)
	require.True(t, f.hasPassed())
	require.Empty(t, f.isFaulty)
}

// newSampledFixture returns one of 130 validators with a reservation for each checkpoint, which starts at handoverTestNumber.
func newSampledFixture(t *testing.T, config Config) *fixture {
	f := newFixture(t, 130, Config{})
	f.applyCheckpoint(handoverTestNumber)
	f.startMachine(config)
	return f
}

func TestLaggingValidatorAcksNoShortReservation(t *testing.T) {
	for lag, isAcked := range map[uint64]bool{membership.MaxReplierLag: true, membership.MaxReplierLag + 1: false} {
		f := newSampledFixture(t, Config{IsVouched: true})
		f.highest.Number += lag
		f.runFor(100 * time.Millisecond)
		f.actions.SyncedMessages = nil
		f.HandleMessage(f.now, 1, (&EpochReservation{LastEpoch: f.highest.Number + reservedEpochCount}).EncodeRequest())
		require.Equal(t, isAcked, len(f.actions.SyncedMessages) > 0)
	}
}

func TestShortReservationFromBeyondAnUnknownHandoverNeedsNewAcks(t *testing.T) {
	for boundary, isKept := range map[uint64]bool{handoverTestNumber: true, handoverTestNumber - 1: false} {
		f := newSampledFixture(t, Config{IsVouched: true})
		f.runFor(100 * time.Millisecond)
		f.ackReservation()
		f.HandleHandover(f.now, boundary, []protocol.ValidatorIndex{5})
		f.runFor(100 * time.Millisecond)
		require.Equal(t, isKept, f.IsReserved(handoverTestNumber))
		f.ackReservation()
		require.True(t, f.IsReserved(handoverTestNumber))
	}
}

func TestNewKeyWithoutTablesIsStaleOnlyAtItsFirstStart(t *testing.T) {
	f := newSampledFixture(t, Config{HandoverNumber: handoverTestNumber})
	f.runFor(100 * time.Millisecond)
	require.True(t, f.store.isStale)
	f.sendReplies(1, f.parameters.Quorum, buildVotingReply(0))
	f.runFor(100 * time.Millisecond)
	f.applyCheckpoint(handoverTestNumber + BindingEpochCount)
	f.runFor(time.Second)

	f.startMachine(Config{HandoverNumber: handoverTestNumber, RecoveredNumber: f.header.Number})
	f.runFor(100 * time.Millisecond)
	require.False(t, f.store.isStale)
}

// KB1920: the key has had a seat earlier in the series, and returns with that data directory.
func TestNewKeyWithTheFileOfAnEarlierAdmissionIsStale(t *testing.T) {
	f := newLongFixture(t, Config{})
	f.sendReplies(1, 5, buildVotingReply(0))
	f.runFor(time.Second)
	require.NotEmpty(t, f.store.reservations)
	f.applyCheckpoint(handoverTestNumber + 30)
	f.startMachine(Config{HandoverNumber: f.header.Number})
	f.runFor(100 * time.Millisecond)
	require.True(t, f.store.isStale)
}

// KB1060
func TestConfirmedCandidateClaimsTheAcksOfItsOldKey(t *testing.T) {
	for _, newTestFixture := range []func(*testing.T, Config) *fixture{newLongFixture, newSampledFixture} {
		f := newTestFixture(t, Config{})
		f.members.ProtocolVersion = wire.Version10
		expectedEpoch := f.getFenceEpoch(handoverTestNumber + 2)
		for _, isConfirmedCandidate := range []bool{true, false} {
			f.startMachine(Config{HandoverNumber: handoverTestNumber, IsConfirmedCandidate: isConfirmedCandidate})
			require.GreaterOrEqual(t, f.BuildProgress(1, 0).Bound.LastEpoch, expectedEpoch)
			f.sendReplies(1, f.parameters.Quorum, buildVotingReply(0))
			f.runFor(time.Second)
			require.True(t, f.hasPassed())
		}
	}
}

func TestConfirmedCandidateIsStaleBeforeVersion10(t *testing.T) {
	f := newLongFixture(t, Config{HandoverNumber: handoverTestNumber, IsConfirmedCandidate: true})
	f.runFor(100 * time.Millisecond)
	require.True(t, f.store.isStale)
}

func TestOldKeyAcksOnlyWhatItsSuccessorClaims(t *testing.T) {
	for _, newTestFixture := range []func(*testing.T, Config) *fixture{newLongFixture, newSampledFixture} {
		for boundary, isAcked := range map[uint64]bool{handoverTestNumber + 1: true, handoverTestNumber: false} {
			f := newTestFixture(t, Config{IsVouched: true})
			f.retirementNumber, f.highest.Number = boundary, handoverTestNumber+1
			for range 2 { // With long reservations, the first ack follows a write, and the second does not.
				f.runFor(time.Second)
				f.actions.SyncedMessages = nil
				f.HandleMessage(f.now, 1, f.reservations.logged[0].EncodeRequest())
				f.runFor(time.Second)
				require.Equal(t, isAcked, slices.ContainsFunc(f.actions.SyncedMessages, func(message protocol.Message) bool {
					return wire.Kind(message.Payload[0]) == wire.KindReservationAck
				}))
			}
		}
	}
}
