package replica

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// R13. A long downtime and a rollback leave the same disk. So a validator votes only in epochs that it has
// *reserved* in the logs of quorum-1 others, and after a start their replies show up to which epoch it can have voted.
//
//	reservation:     last epoch
//	reservation ack: the last epoch that the sender has logged for the receiver
//	record:          validator index; the record's epoch is one above the last epoch
//
// That is two messages per peer and checkpoint, so only a network whose sample is all validators has reservations.
const (
	// reservedEpochCount epochs above the highest certificate are reserved: one more than are live, so that no checkpoint waits for acks.
	reservedEpochCount = liveEpochCount + 1
	liveEpochCount     = 2
	// lostEpochCount epochs above Config.RecoveredNumber can have reservations that the log lacks.
	lostEpochCount           = 2
	reservationRetryInterval = 200 * time.Millisecond
)

type reservationState struct {
	// loggedEpochs holds the last epoch that each validator, including this one, has reserved in this log.
	loggedEpochs []uint64
	// startEpoch is this validator's entry at the start.
	startEpoch uint64
	// ackedEpochs holds each validator's ack, and confirmedEpoch is the highest epoch that a quorum has acked.
	ackedEpochs    []uint64
	confirmedEpoch uint64
	requestedAt    time.Time
}

func (r *Replica) hasReservations() bool {
	parameters := &r.config.Genesis.Parameters
	return parameters.SampleSize == parameters.ValidatorCount
}

// isReserved reports whether this validator may vote with checkpoint number applied.
func (r *Replica) isReserved(number uint64) bool {
	return !r.hasReservations() || r.restart.reservations.confirmedEpoch >= number+liveEpochCount
}

// getReservedEpoch returns the last epoch that validator can have reserved here, unless that is below the applied checkpoint.
func (r *Replica) getReservedEpoch(validator protocol.ValidatorIndex) uint64 {
	return max(r.restart.reservations.loggedEpochs[validator], r.config.RecoveredNumber+lostEpochCount)
}

func (r *Replica) logReservation(validator protocol.ValidatorIndex, lastEpoch uint64) (isNew bool) {
	logged := &r.restart.reservations.loggedEpochs[validator]
	if isNew = lastEpoch > *logged; isNew {
		*logged = lastEpoch
		r.output.AppendRecord(lastEpoch+1, wire.RecordReservation, wire.AppendUvarint(nil, validator))
	}
	return isNew
}

func (r *Replica) restoreReservation(record protocol.Record) error {
	state, reader := &r.restart.reservations, wire.NewReader(record.Payload)
	validator := reader.ReadInt(len(r.peers) - 1)
	if err := reader.Finish(); err != nil {
		return err
	}
	state.loggedEpochs[validator] = max(state.loggedEpochs[validator], record.Epoch-1)
	state.startEpoch = state.loggedEpochs[r.config.Self]
	return nil
}

// tickReservation logs each reservation before it sends it, so no peer has a later one than an intact disk.
// A follower reserves too, because its acks bind it as votes do.
func (r *Replica) tickReservation(now time.Time) {
	if !r.hasReservations() || !r.restart.canStore {
		return
	}
	state, self := &r.restart.reservations, r.config.Self
	isNew := r.logReservation(self, r.catchUp.highestNumber+reservedEpochCount)
	lastEpoch := state.loggedEpochs[self]
	r.recordReservationAck(self, lastEpoch)
	if !isNew && (state.confirmedEpoch >= lastEpoch || now.Sub(state.requestedAt) < reservationRetryInterval) {
		return
	}
	var targets []protocol.ValidatorIndex
	for index, ackedEpoch := range state.ackedEpochs {
		if ackedEpoch < lastEpoch {
			targets = append(targets, protocol.ValidatorIndex(index))
		}
	}
	state.requestedAt = now
	r.output.SendAfterSync(wire.NewMessage(wire.KindReservation, lastEpoch), targets...)
}

// handleReservation logs at most one epoch beyond this validator's own, so a peer can add one record per checkpoint.
func (r *Replica) handleReservation(from protocol.ValidatorIndex, message []byte) {
	state, reader := &r.restart.reservations, wire.NewReader(message[1:])
	lastEpoch := reader.ReadUvarint()
	if reader.Finish() != nil || !r.hasReservations() || !r.restart.canStore || from == r.config.Self {
		return
	}
	r.logReservation(from, min(lastEpoch, state.loggedEpochs[r.config.Self]+1))
	r.output.SendAfterSync(wire.NewMessage(wire.KindReservationAck, state.loggedEpochs[from]), from)
}

func (r *Replica) handleReservationAck(from protocol.ValidatorIndex, message []byte) {
	reader := wire.NewReader(message[1:])
	if lastEpoch := reader.ReadUvarint(); reader.Finish() == nil && r.hasReservations() {
		r.recordReservationAck(from, lastEpoch)
	}
}

func (r *Replica) recordReservationAck(from protocol.ValidatorIndex, lastEpoch uint64) {
	state := &r.restart.reservations
	if lastEpoch = min(lastEpoch, state.loggedEpochs[r.config.Self]); lastEpoch <= state.ackedEpochs[from] {
		return
	}
	if state.ackedEpochs[from] = lastEpoch; lastEpoch > state.confirmedEpoch {
		sorted := slices.Sorted(slices.Values(state.ackedEpochs))
		state.confirmedEpoch = sorted[len(sorted)-r.config.Genesis.Parameters.Quorum]
		r.applyNextBundle()
	}
}
