package recovery

import (
	"errors"
	"fmt"
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// The Store holds the state of R13 that outlives the records of the write-ahead log in one file:
//
//	as bytes, which are empty after a migration: recoveredNumber; uncertainEpoch; has an open test; if so, its two fields; the bounds, if any
//	lostEpoch
//	for each validator with a long reservation: index, last epoch, start time, signature

// The file is written at most once per interval. Only the renewals of other validators are not urgent.
const startSaveInterval, renewalSaveInterval = 250 * time.Millisecond, 5 * time.Second

type savedState struct {
	openTest *openTest
	// recoveredNumber is that of the last recovery without a stale mark: after an open test or a crash.
	recoveredNumber uint64
	// bounds holds, by validator, a rank that no used reservation exceeds which this validator has lost before its recovery. It can be nil.
	bounds []ReservationRank
	// lostEpoch is above every reservation that this validator can have acked before a rollback that the stale test missed.
	lostEpoch uint64
	// uncertainEpoch is the same for a loss with which this validator counts toward f.
	uncertainEpoch uint64

	// hasOpenTestOnDisk is true from the end of a write with an openTest until the end of one without.
	hasOpenTestOnDisk           bool
	isDirty, isUrgent, isSaving bool
	// isSavingOpenTest means that the write in progress has an openTest.
	isSavingOpenTest bool
	savedAt          time.Time
}

func (s *savedState) requestUrgentWrite() { s.isDirty, s.isUrgent = true, true }

func (s *savedState) isWritePending() bool { return s.isDirty || s.isSaving }

// canRestoreOpenTest reports whether the next start can find an openTest. It would take any later signature for a rollback.
func (s *savedState) canRestoreOpenTest() bool { return s.hasOpenTestOnDisk || s.isSavingOpenTest }

func (s *savedState) closeTest() {
	if s.openTest != nil {
		s.openTest = nil
		s.requestUrgentWrite()
	}
}

// resetSavedState precedes the end of a stale mark, for which the bounds of an earlier recovery do not hold.
func (m *Machine) resetSavedState() {
	state := &m.reservations.saved
	if state.closeTest(); state.bounds != nil {
		state.bounds = nil
		state.requestUrgentWrite()
	}
}

func (s *savedState) raiseUncertainEpoch(epoch uint64) {
	s.uncertainEpoch = max(s.uncertainEpoch, epoch)
	s.requestUrgentWrite()
}

func (m *Machine) restoreSavedState() error {
	state := &m.reservations
	var err error
	if state.saved, err = decodeReservations(m.config.Reservations, state.logged); err != nil {
		return fmt.Errorf("restore the reservations: %w", err)
	}
	m.openBoundaryTest()
	state.fenceNumber = m.getAppliedNumber()
	state.startLostEpoch = state.saved.lostEpoch
	state.recoveredNumber = max(state.recoveredNumber, state.saved.recoveredNumber)
	if m.config.IsVouched { // If it has lost reservations, it counts toward f.
		state.saved.closeTest()
		state.saved.raiseUncertainEpoch(m.getAppliedNumber() + m.countLostEpochs())
	}
	return nil
}

func encodeReservations(state *savedState, reservations []EpochReservation) []byte {
	testAndBounds := wire.AppendBool(wire.AppendUvarint(wire.AppendUvarint(nil, state.recoveredNumber), state.uncertainEpoch), state.openTest != nil)
	if test := state.openTest; test != nil {
		testAndBounds = wire.AppendUvarint(wire.AppendUvarint(testAndBounds, test.number), test.startEpoch)
	}
	for _, bound := range state.bounds {
		testAndBounds = bound.appendTo(testAndBounds)
	}
	encoded := wire.AppendUvarint(wire.AppendBytes(nil, testAndBounds), state.lostEpoch)
	for index := range reservations {
		if reservations[index].LastEpoch > 0 {
			encoded = reservations[index].appendTo(wire.AppendUvarint(encoded, index))
		}
	}
	return encoded
}

func decodeReservations(encoded []byte, reservations []EpochReservation) (state savedState, _ error) {
	if len(encoded) == 0 {
		return state, nil
	}
	reader := wire.NewReader(encoded)
	testAndBounds := wire.NewReader(reader.ReadBytes())
	if testAndBounds.CountRemaining() > 0 {
		state.recoveredNumber, state.uncertainEpoch, state.hasOpenTestOnDisk = testAndBounds.ReadUvarint(), testAndBounds.ReadUvarint(), testAndBounds.ReadBool()
	}
	if state.hasOpenTestOnDisk {
		state.openTest = &openTest{number: testAndBounds.ReadUvarint(), startEpoch: testAndBounds.ReadUvarint()}
	}
	if testAndBounds.CountRemaining() > 0 {
		for range reservations {
			state.bounds = append(state.bounds, readRank(&testAndBounds))
		}
	}
	state.lostEpoch = reader.ReadUvarint()
	for range reservations {
		if reader.CountRemaining() > 0 {
			index := reader.ReadInt(len(reservations) - 1)
			reservations[index] = readReservation(&reader)
		}
	}
	return state, errors.Join(testAndBounds.Finish(), reader.Finish())
}

// saveReservations precedes the request for each own long reservation, and each ack of one.
func (m *Machine) saveReservations(now time.Time) {
	reservations, state, interval := &m.reservations, &m.reservations.saved, renewalSaveInterval
	if state.isUrgent {
		interval = m.shortenAtBoundary(startSaveInterval)
	}
	// A save lets the stop count as clean. That would hide a crash from the next stale test, unless the file holds the openTest.
	isUntested := !m.canStore() && state.openTest == nil
	if state.isSaving || !state.isDirty || now.Sub(state.savedAt) < interval || isUntested {
		return
	}
	var longReservations []EpochReservation
	if reservations.long.isEnabled {
		longReservations = reservations.logged
	}
	own, acks := reservations.logged[m.config.Self], m.takeLongAcks()
	state.isDirty, state.isUrgent, state.isSaving, state.isSavingOpenTest = false, false, true, state.openTest != nil
	store, encoded := m.config.Store, encodeReservations(state, longReservations)
	m.config.Actions.StartJob(protocol.JobCheckpoint, func() protocol.Completion {
		err := store.SaveReservations(encoded)
		return func(now time.Time) {
			if err != nil {
				m.env.ReportFatalError(fmt.Errorf("save the reservations: %w", err))
				return
			}
			state.isSaving, state.savedAt = false, now
			state.hasOpenTestOnDisk, state.isSavingOpenTest = state.isSavingOpenTest, false
			for _, ack := range acks {
				m.config.Actions.SendAfterSync(ack.Payload, ack.To...)
			}
			m.recordSavedReservation(now, own)
		}
	})
}
