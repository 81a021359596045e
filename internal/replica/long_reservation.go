package replica

import (
	"time"

	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// R13. In a sampled network a reservation for each checkpoint would cost too much, so one lasts for n/8 checkpoints,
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
	saved    reservation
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
func (r *Replica) countLongEpochs() uint64 {
	return getRenewalPeriod(&r.members.Parameters) + renewalMarginCount
}

// initializeLongReservations sets startEpoch to the lowest last epoch of any later reservation if the disk has all its votes,
// and otherwise leaves it 0, so that only the end of all reservations lets the disk pass.
func (r *Replica) initializeLongReservations() error {
	state := &r.restart.reservations
	state.long = longReservationState{isEnabled: true, hasAcked: make([]bool, len(r.peers)), isUnacked: make([]bool, len(r.peers))}
	if err := r.restoreSavedState(); err != nil {
		return err
	}
	if r.config.Reservations = nil; r.config.HasStoppedCleanly {
		state.startEpoch = max(r.getOwnReservedEpoch(), r.header.Number+r.countLongEpochs())
	}
	if test := state.saved.openTest; test != nil {
		state.startEpoch = test.startEpoch
	}
	return nil
}

// claimLostAcks runs when a disk passes the stale test. After a crash it can be an image that lacks the last acks of that start.
// Their highest certificate was within that start's reservation, and at most one above the present one.
func (r *Replica) claimLostAcks() {
	if state, ownEpoch := &r.restart.reservations, r.getOwnReservedEpoch(); state.long.isEnabled && state.startEpoch == 0 && ownEpoch > 0 {
		state.saved.lostEpoch = max(state.saved.lostEpoch, min(ownEpoch, r.catchUp.highestNumber+1)+r.countLongEpochs()+2)
	}
}

// resolveLostAcks runs before the first vote. An image that passes by lag and takes the stalled path counts toward f,
// so the claim of such a start becomes uncertain. Any other claim becomes that of a recovery, which only tables can lower.
func (r *Replica) resolveLostAcks(isImageFaulty bool) {
	state, saved := &r.restart.reservations, &r.restart.reservations.saved
	if isImageFaulty && saved.lostEpoch > state.startLostEpoch {
		saved.raiseUncertainEpoch(saved.lostEpoch)
		saved.lostEpoch = state.startLostEpoch
	}
	if saved.lostEpoch > max(r.header.Number, r.countLongEpochs()) {
		state.recoveredNumber, state.tables = max(state.recoveredNumber, saved.lostEpoch-r.countLongEpochs()), nil
		saved.recoveredNumber, saved.bounds, saved.lostEpoch = state.recoveredNumber, nil, 0
		saved.requestUrgentWrite()
	}
}

// tickLongReservation makes no reservation for a stale disk: only after the normal path is a new one later than all that it has lost.
func (r *Replica) tickLongReservation(now time.Time) {
	state := &r.restart.reservations.long
	canBeFenced := state.failedPassCount >= maxFailedPassCount && r.getOwnReservedEpoch() <= r.getFenceEpoch(r.catchUp.highestNumber+1)
	if !r.restart.isStale && (state.startMillis == 0 || r.isRenewalDue() || canBeFenced) {
		own := &r.restart.reservations.logged[r.config.Self]
		if state.startMillis == 0 { // The clock only helps a disk that was vouched for although it lacks a reservation.
			state.startMillis = max(own.startMillis+1, uint64(max(now.UnixMilli(), 0)))
		}
		*own = r.signReservation(reservation{lastEpoch: max(own.lastEpoch, r.catchUp.highestNumber+r.countLongEpochs()), startMillis: state.startMillis})
		r.restart.reservations.saved.requestUrgentWrite()
	}
	r.requestAcks(now)
}

// isRenewalDue holds once in each period, at a checkpoint that depends on the index, so that few validators renew at once.
func (r *Replica) isRenewalDue() bool {
	period, self := getRenewalPeriod(&r.members.Parameters), uint64(r.config.Self)
	return (r.catchUp.highestNumber+self)/period > (r.getOwnReservedEpoch()-r.countLongEpochs()+self)/period
}

// takeLongAcks returns the acks that wait for the next save.
func (r *Replica) takeLongAcks() []protocol.Message {
	if !r.canAck() {
		return nil
	}
	state := &r.restart.reservations.long
	acks := make([]protocol.Message, 0, len(state.unacked))
	for index, peer := range state.unacked {
		if acked := &r.restart.reservations.logged[peer]; !r.isBehindLostFence(acked) {
			acks = append(acks, protocol.Message{To: state.unacked[index : index+1], Payload: acked.encodeAck()})
		}
		state.isUnacked[peer] = false
	}
	state.unacked = nil
	return acks
}

// recordSavedReservation starts the requests for own if it is a new reservation of this start.
func (r *Replica) recordSavedReservation(now time.Time, own reservation) {
	if state := &r.restart.reservations.long; own != state.saved && state.startMillis != 0 && own.startMillis == state.startMillis {
		clear(state.hasAcked)
		state.saved, state.ackCount, state.passStart, state.passPosition, state.failedPassCount = own, 0, now, 0, 0
		r.recordLongAck(r.config.Self, own)
	}
}

// requestAcks sends the saved reservation to the validators that are due in this pass, until a quorum has acked it.
func (r *Replica) requestAcks(now time.Time) {
	reservations, state := &r.restart.reservations, &r.restart.reservations.long
	if reservations.confirmedEpoch >= state.saved.lastEpoch {
		return
	}
	saveInterval := renewalSaveInterval
	if reservations.confirmedEpoch == 0 {
		saveInterval = startSaveInterval
	}
	if now.Sub(state.passStart) >= requestPassDuration+saveInterval+requestPassPause && state.passPosition == len(r.peers) {
		state.passStart, state.passPosition = now, 0
		state.failedPassCount++
	}
	var targets []protocol.ValidatorIndex
	dueCount := int(time.Duration(len(r.peers)) * min(now.Sub(state.passStart), requestPassDuration) / requestPassDuration)
	for ; state.passPosition < dueCount; state.passPosition++ {
		if peer := (int(r.config.Self) + state.passPosition) % len(r.peers); !state.hasAcked[peer] {
			targets = append(targets, protocol.ValidatorIndex(peer))
		}
	}
	if len(targets) > 0 {
		r.output.SendAfterSync(state.saved.appendTo(wire.NewMessage(wire.KindReservation)), targets...)
	}
}

// handleLongReservation accepts at most one epoch beyond a new one of its own. That bounds what a lost disk can have acked.
// A stale disk acks nothing: it makes no reservation, so no peer could show this start to an image that replaces the disk.
func (r *Replica) handleLongReservation(from protocol.ValidatorIndex, received reservation) {
	state, logged := &r.restart.reservations.long, &r.restart.reservations.logged[from]
	if r.restart.isStale || received.lastEpoch > r.catchUp.highestNumber+r.countLongEpochs()+1 {
		return
	}
	file := &r.restart.reservations.saved
	if received.isLaterThan(logged) && !r.isFenced(&received) {
		file.isUrgent = file.isUrgent || received.startMillis != logged.startMillis
		*logged, file.isDirty = received, true
	}
	switch {
	case r.isBehindLostFence(logged):
	case !file.isWritePending() && r.canAck():
		r.output.SendAfterSync(logged.encodeAck(), from)
	case !state.isUnacked[from]:
		state.unacked, state.isUnacked[from], file.isDirty = append(state.unacked, from), true, true
	}
}

func (r *Replica) recordLongAck(from protocol.ValidatorIndex, acked reservation) {
	state := &r.restart.reservations.long
	if state.saved.lastEpoch == 0 || state.saved.isLaterThan(&acked) || state.hasAcked[from] {
		return
	}
	state.hasAcked[from] = true
	if state.ackCount++; state.ackCount == r.members.Parameters.Quorum {
		r.restart.reservations.confirmedEpoch = state.saved.lastEpoch
		r.applyNextBundle()
	}
}
