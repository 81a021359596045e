package recovery

import (
	"time"

	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
)

// R13. With Configuration.UsesLongReservations a reservation for each checkpoint would cost too much, so one lasts for n/8 checkpoints,
// and each start makes a new one. An old disk then passes the stale test in two cases:
//
//   - It was stopped cleanly, and no peer has a later reservation. So no later start has voted.
//   - All reservations of its validator have ended.
//
// These reservations outlive the records of the write-ahead log, so the Store holds all of them in one file; see reservation_file.go.
const (
	// validatorsPerRenewalEpoch gives 8 datagrams a second at any size: n requests and n acks in n/8 checkpoints of 2 s.
	validatorsPerRenewalEpoch, minRenewalPeriod = 8, 16
	// renewalMarginCount epochs remain at a renewal. They outlast renewalSaveInterval even with back-to-back checkpoints.
	renewalMarginCount = 24
	// requestPassDuration spreads the requests to all validators, and requestPassPause adds to the save interval between two passes.
	requestPassDuration, requestPassPause = 500 * time.Millisecond, time.Second
	// After maxFailedPassCount passes without a quorum, a reservation that peers can have fenced is replaced.
	maxFailedPassCount = 4
)

type longReservationState struct {
	isEnabled bool
	// startMillis is that of this start's reservations, or 0 before the first.
	startMillis uint64
	// saved is this validator's newest durable reservation of this start, and ackCount counts the true elements of hasAcked.
	saved    EpochReservation
	hasAcked []bool
	ackCount int
	// passPosition counts the validators asked since passStart, from this one on.
	passStart                     time.Time
	passPosition, failedPassCount int

	// unacked validators, which isUnacked marks, get an ack after the next save.
	unacked   []protocol.ValidatorIndex
	isUnacked []bool
}

func getRenewalPeriod(parameters *params.Parameters) uint64 {
	return uint64(max(minRenewalPeriod, (parameters.ValidatorCount+validatorsPerRenewalEpoch-1)/validatorsPerRenewalEpoch))
}

// countLongEpochs returns the number of epochs above the highest certificate that a new reservation covers.
func (m *Machine) countLongEpochs() uint64 {
	return getRenewalPeriod(m.parameters) + renewalMarginCount
}

// initializeLongReservations sets startEpoch to the lowest last epoch of any later reservation if the disk has all its votes,
// and otherwise leaves it 0, so that only the end of all reservations lets the disk pass.
func (m *Machine) initializeLongReservations() error {
	state := &m.reservations
	state.long = longReservationState{isEnabled: true, hasAcked: make([]bool, m.validatorCount), isUnacked: make([]bool, m.validatorCount)}
	if err := m.restoreSavedState(); err != nil {
		return err
	}
	if m.config.Reservations = nil; m.config.HasStoppedCleanly {
		state.startEpoch = max(m.getOwnReservedEpoch(), m.getAppliedNumber()+m.countLongEpochs())
	}
	if test := state.saved.openTest; test != nil {
		state.startEpoch = test.startEpoch
	}
	return nil
}

// claimLostAcks runs when a disk passes the stale test. After a crash it can be an image that lacks the last acks of that start.
// Their highest certificate was within that start's reservation, and at most one above the present one.
func (m *Machine) claimLostAcks() {
	if state, ownEpoch := &m.reservations, m.getOwnReservedEpoch(); state.long.isEnabled && state.startEpoch == 0 && ownEpoch > 0 {
		state.saved.lostEpoch = max(state.saved.lostEpoch, min(ownEpoch, m.getHighestNumber()+1)+m.countLongEpochs()+2)
	}
}

// resolveLostAcks runs before the first vote. An image that passes by lag and takes the stalled path counts toward f,
// so the claim of such a start becomes uncertain. Any other claim becomes that of a recovery, which only tables can lower.
func (m *Machine) resolveLostAcks(isImageFaulty bool) {
	state, saved := &m.reservations, &m.reservations.saved
	if isImageFaulty && saved.lostEpoch > state.startLostEpoch {
		saved.raiseUncertainEpoch(saved.lostEpoch)
		saved.lostEpoch = state.startLostEpoch
	}
	if saved.lostEpoch > max(m.getAppliedNumber(), m.countLongEpochs()) {
		state.recoveredNumber, state.tables = max(state.recoveredNumber, saved.lostEpoch-m.countLongEpochs()), nil
		saved.recoveredNumber, saved.bounds, saved.lostEpoch = state.recoveredNumber, nil, 0
		saved.requestUrgentWrite()
	}
}

// tickLongReservation makes no reservation for a stale disk: only after the normal path is a new one later than all that it has lost.
func (m *Machine) tickLongReservation(now time.Time) {
	state := &m.reservations.long
	canBeFenced := state.failedPassCount >= maxFailedPassCount && m.getOwnReservedEpoch() <= m.getFenceEpoch(m.getHighestNumber()+1)
	if !m.isStale() && (state.startMillis == 0 || m.isRenewalDue() || canBeFenced) {
		own := &m.reservations.logged[m.config.Self]
		if state.startMillis == 0 { // The clock only helps a disk that was vouched for although it lacks a reservation.
			state.startMillis = max(own.StartMillis+1, uint64(max(now.UnixMilli(), 0)))
		}
		*own = m.signReservation(EpochReservation{LastEpoch: max(own.LastEpoch, m.getHighestNumber()+m.countLongEpochs()), StartMillis: state.startMillis})
		m.reservations.saved.requestUrgentWrite()
	}
	m.requestAcks(now)
}

// isRenewalDue holds once in each period, at a checkpoint that depends on the index, so that few validators renew at once.
func (m *Machine) isRenewalDue() bool {
	period, self := getRenewalPeriod(m.parameters), uint64(m.config.Self)
	return (m.getHighestNumber()+self)/period > (m.getOwnReservedEpoch()-m.countLongEpochs()+self)/period
}

// takeLongAcks returns the acks that wait for the next save.
func (m *Machine) takeLongAcks() []protocol.Message {
	if !m.canAck() {
		return nil
	}
	state := &m.reservations.long
	acks := make([]protocol.Message, 0, len(state.unacked))
	for index, peer := range state.unacked {
		if acked := &m.reservations.logged[peer]; !m.isBehindLostFence(acked) && !m.isBeyondRetirement(acked) {
			acks = append(acks, protocol.Message{To: state.unacked[index : index+1], Payload: acked.EncodeAck()})
		}
		state.isUnacked[peer] = false
	}
	state.unacked = nil
	return acks
}

// recordSavedReservation starts the requests for own if it is a new reservation of this start.
func (m *Machine) recordSavedReservation(now time.Time, own EpochReservation) {
	if state := &m.reservations.long; own != state.saved && state.startMillis != 0 && own.StartMillis == state.startMillis {
		clear(state.hasAcked)
		state.saved, state.ackCount, state.passStart, state.passPosition, state.failedPassCount = own, 0, now, 0, 0
		m.recordLongAck(m.config.Self, own)
	}
}

// requestAcks sends the saved reservation to the validators that are due in this pass, until a quorum has acked it.
func (m *Machine) requestAcks(now time.Time) {
	reservations, state := &m.reservations, &m.reservations.long
	if reservations.confirmedEpoch >= state.saved.LastEpoch {
		return
	}
	saveInterval := renewalSaveInterval
	if reservations.confirmedEpoch == 0 {
		saveInterval = startSaveInterval
	}
	if now.Sub(state.passStart) >= requestPassDuration+saveInterval+requestPassPause && state.passPosition == m.validatorCount {
		state.passStart, state.passPosition = now, 0
		state.failedPassCount++
	}
	var targets []protocol.ValidatorIndex
	passDuration := m.shortenAtBoundary(requestPassDuration)
	dueCount := int(time.Duration(m.validatorCount) * min(now.Sub(state.passStart), passDuration) / passDuration)
	for ; state.passPosition < dueCount; state.passPosition++ {
		if peer := (int(m.config.Self) + state.passPosition) % m.validatorCount; !state.hasAcked[peer] {
			targets = append(targets, protocol.ValidatorIndex(peer))
		}
	}
	if len(targets) > 0 {
		m.config.Actions.SendAfterSync(state.saved.EncodeRequest(), targets...)
	}
}

// handleLongReservation accepts at most one epoch beyond a new one of its own. That bounds what a lost disk can have acked.
// A stale disk acks nothing: it makes no reservation, so no peer could show this start to an image that replaces the disk.
func (m *Machine) handleLongReservation(from protocol.ValidatorIndex, received EpochReservation) {
	state, logged := &m.reservations.long, &m.reservations.logged[from]
	if m.isStale() || m.isLagging(m.getAppliedNumber()) || received.LastEpoch > m.getHighestNumber()+m.countLongEpochs()+1 {
		return
	}
	file := &m.reservations.saved
	if received.isLaterThan(logged) && !m.isFenced(&received) {
		file.isUrgent = file.isUrgent || received.StartMillis != logged.StartMillis
		*logged, file.isDirty = received, true
	}
	switch {
	case m.isBehindLostFence(logged) || m.isBeyondRetirement(logged):
	case !file.isWritePending() && m.canAck():
		m.config.Actions.SendAfterSync(logged.EncodeAck(), from)
	case !state.isUnacked[from]:
		state.unacked, state.isUnacked[from], file.isDirty = append(state.unacked, from), true, true
	}
}

func (m *Machine) recordLongAck(from protocol.ValidatorIndex, acked EpochReservation) {
	state := &m.reservations.long
	if state.saved.LastEpoch == 0 || state.saved.isLaterThan(&acked) || state.hasAcked[from] {
		return
	}
	state.hasAcked[from] = true
	if state.ackCount++; state.ackCount == m.parameters.Quorum {
		m.reservations.confirmedEpoch = state.saved.LastEpoch
		m.env.ApplyNextBundle()
	}
}
