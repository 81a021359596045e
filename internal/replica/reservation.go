package replica

import (
	"cmp"
	"encoding/binary"
	"maps"
	"time"

	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// R13. A long downtime and a rollback leave the same disk. So a validator votes only in epochs that it has
// *reserved* in the logs of quorum-1 others, and after a start their replies show up to which epoch it can have voted.
//
//	reservation:     last epoch, start time, signature
//	reservation ack: the last epoch and the start time that the sender has logged for the receiver
//	record:          validator index, signature; the record's epoch is one above the last epoch
//
// That is two messages per peer and checkpoint, so it serves a network whose sample is all validators.
// long_reservation.go has the rules of the others.
const (
	reservationDomain = "voltra/reservation/1"
	// reservedEpochCount epochs above the highest certificate are reserved: one more than are live, so that no checkpoint waits for acks.
	reservedEpochCount = liveEpochCount + 1
	liveEpochCount     = 2
	// lostEpochCount epochs above Config.RecoveredNumber can have reservations that the log lacks.
	lostEpochCount           = 2
	reservationRetryInterval = 200 * time.Millisecond
)

// reservation has a signature that only its own validator verifies, when a peer shows it after a start.
type reservation struct {
	lastEpoch uint64
	// startMillis orders the starts of a validator with long reservations, and is 0 otherwise.
	startMillis uint64
	signature   payment.Signature
}

// reservationRank is a reservation without its signature.
type reservationRank struct{ lastEpoch, startMillis uint64 }

func compareRanks(first, second reservationRank) int {
	return cmp.Or(cmp.Compare(first.lastEpoch, second.lastEpoch), cmp.Compare(first.startMillis, second.startMillis))
}

func (k reservationRank) appendTo(message []byte) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(message, k.lastEpoch), k.startMillis)
}

func readRank(reader *wire.Reader) reservationRank {
	return reservationRank{lastEpoch: reader.ReadUvarint(), startMillis: reader.ReadUvarint()}
}

func (v *reservation) getRank() reservationRank {
	return reservationRank{lastEpoch: v.lastEpoch, startMillis: v.startMillis}
}

func (v *reservation) isLaterThan(other *reservation) bool {
	return compareRanks(v.getRank(), other.getRank()) > 0
}

func (v *reservation) appendTo(message []byte) []byte {
	return append(v.getRank().appendTo(message), v.signature[:]...)
}

func (v *reservation) encodeAck() []byte {
	return wire.NewMessage(wire.KindReservationAck, v.lastEpoch, v.startMillis)
}

func readReservation(reader *wire.Reader) (read reservation) {
	read.lastEpoch, read.startMillis = reader.ReadUvarint(), reader.ReadUvarint()
	reader.ReadInto(read.signature[:])
	return read
}

type reservationState struct {
	// logged holds the latest reservation of each validator, including this one, in this log.
	logged []reservation
	// startEpoch is this validator's last epoch at the start.
	startEpoch uint64
	// ackedEpochs holds each validator's ack, and confirmedEpoch is the highest epoch that a quorum has acked.
	ackedEpochs    []uint64
	confirmedEpoch uint64
	requestedAt    time.Time
	// ackCounts counts the acks of each reservation of this start above confirmedEpoch, by its last epoch.
	ackCounts map[uint64]int

	// recoveredNumber is Config.RecoveredNumber, or the checkpoint at which this start has cleared the stale mark.
	recoveredNumber uint64
	// startLostEpoch is savedState.lostEpoch at the start. earlyNonces holds each peer's last nonce that was answered during the stale test.
	startLostEpoch uint64
	earlyNonces    map[protocol.ValidatorIndex]uint64
	// fenceNumber is at least the recoveredNumber of every validator that has received a table from this one.
	fenceNumber uint64
	tableBudget *peerbudget.Budget
	tables      *tableCollection // nil unless tables are being collected

	saved savedState
	long  longReservationState
}

// isReserved reports whether this validator may vote with checkpoint number applied.
func (r *Replica) isReserved(number uint64) bool {
	return r.restart.reservations.confirmedEpoch >= number+liveEpochCount
}

func (r *Replica) getOwnReservedEpoch() uint64 {
	return r.restart.reservations.logged[r.config.Self].lastEpoch
}

func (r *Replica) computeReservationDigest(signed *reservation) protocol.Hash {
	content := binary.BigEndian.AppendUint64(nil, signed.lastEpoch)
	if signed.startMillis != 0 {
		content = binary.BigEndian.AppendUint64(content, signed.startMillis)
	}
	return protocol.ComputeDigest(reservationDomain, r.members.NetworkID, content)
}

func (r *Replica) signReservation(signed reservation) reservation {
	signed.signature = r.config.Keyring.Sign(r.computeReservationDigest(&signed))
	return signed
}

// provesRollback reports whether a peer holds a reservation of this validator that the disk lacks.
func (r *Replica) provesRollback(from protocol.ValidatorIndex, shown reservation) bool {
	if !shown.isLaterThan(&r.restart.reservations.logged[r.config.Self]) || shown.lastEpoch <= r.restart.startNumber || r.peers[from].isFaulty {
		return false
	}
	signed := protocol.SignedDigest{Signer: r.config.Self, Digest: r.computeReservationDigest(&shown), Signature: shown.signature}
	r.peers[from].isFaulty = !r.config.Keyring.Verify(signed)
	return !r.peers[from].isFaulty
}

func (r *Replica) logReservation(validator protocol.ValidatorIndex, logged reservation) {
	r.restart.reservations.logged[validator] = logged
	r.output.AppendRecord(logged.lastEpoch+1, wire.RecordReservation, append(wire.AppendUvarint(nil, validator), logged.signature[:]...))
}

func (r *Replica) restoreReservation(record protocol.Record) error {
	state, reader := &r.restart.reservations, wire.NewReader(record.Payload)
	validator, restored := reader.ReadInt(len(r.peers)-1), reservation{lastEpoch: record.Epoch - 1}
	reader.ReadInto(restored.signature[:])
	if err := reader.Finish(); err != nil {
		return err
	}
	state.logged[validator] = restored // The epochs of one validator rise along the log.
	state.startEpoch = r.getOwnReservedEpoch()
	if test := state.saved.openTest; test != nil && state.startEpoch > test.startEpoch { // A cosigner's reservation does not confirm its disk.
		state.startEpoch, r.restart.cosigning.lastEpoch = test.startEpoch, state.startEpoch
	}
	return nil
}

// tickReservation logs each reservation before it sends it, so no peer has a later one than an intact disk.
// A follower reserves too, because its acks bind it as votes do.
func (r *Replica) tickReservation(now time.Time) {
	defer r.saveReservations(now)
	if r.collectTables(now); (r.restart.isTestOpen() && !r.restart.isCosigning()) || r.restart.isWritingMark {
		return
	}
	state, self := &r.restart.reservations, r.config.Self
	if state.long.isEnabled {
		r.tickLongReservation(now)
		return
	}
	lastEpoch := max(r.catchUp.highestNumber+reservedEpochCount, r.getOwnReservedEpoch())
	isNew := lastEpoch > r.getOwnReservedEpoch()
	if isNew {
		r.logReservation(self, r.signReservation(reservation{lastEpoch: lastEpoch}))
	}
	if r.restart.isCosigning() && r.restart.isTestOpen() {
		r.restart.cosigning.lastEpoch = lastEpoch
	}
	r.recordReservationAck(self, lastEpoch)
	if !isNew && (state.confirmedEpoch >= lastEpoch || now.Sub(state.requestedAt) < reservationRetryInterval) {
		return
	}
	var targets []protocol.ValidatorIndex
	for index, ackedEpoch := range state.ackedEpochs {
		if ackedEpoch < lastEpoch && r.prepareReservationFor(protocol.ValidatorIndex(index)) {
			targets = append(targets, protocol.ValidatorIndex(index))
		}
	}
	state.requestedAt = now
	r.output.SendAfterSync(state.logged[self].appendTo(wire.NewMessage(wire.KindReservation)), targets...)
}

// handleReservation logs at most one epoch beyond this validator's own, so a peer cannot keep the log from being reused.
func (r *Replica) handleReservation(from protocol.ValidatorIndex, message []byte) {
	state, reader := &r.restart.reservations, wire.NewReader(message[1:])
	received := readReservation(&reader)
	if reader.Finish() != nil || from == r.config.Self {
		return
	}
	if state.long.isEnabled {
		r.handleLongReservation(from, received)
		return
	}
	if (r.restart.isTestOpen() && !r.restart.isCosigning()) || received.startMillis != 0 {
		return
	}
	if received.lastEpoch > state.logged[from].lastEpoch && received.lastEpoch <= r.getOwnReservedEpoch()+1 && !r.isFenced(&received) {
		r.logReservation(from, received)
	}
	if r.canAck() || r.restart.isCosigning() {
		r.output.SendAfterSync(state.logged[from].encodeAck(), from)
	}
}

// canAck is false for a stale disk, which can have lost its fence.
func (r *Replica) canAck() bool { return r.restart.hasPassed && !r.restart.isStale }

func (r *Replica) handleReservationAck(from protocol.ValidatorIndex, message []byte) {
	reader := wire.NewReader(message[1:])
	switch acked := (reservation{lastEpoch: reader.ReadUvarint(), startMillis: reader.ReadUvarint()}); {
	case reader.Finish() != nil:
	case r.restart.reservations.long.isEnabled:
		r.recordLongAck(from, acked)
	default:
		r.recordReservationAck(from, acked.lastEpoch)
	}
}

// recordReservationAck counts an ack for one reservation only. Otherwise the ack of a later one, which no fence
// prevents, could complete a quorum with an ack that its sender has lost.
func (r *Replica) recordReservationAck(from protocol.ValidatorIndex, lastEpoch uint64) {
	state := &r.restart.reservations
	if lastEpoch = min(lastEpoch, r.getOwnReservedEpoch()); lastEpoch <= state.ackedEpochs[from] {
		return
	}
	if from != r.config.Self && state.ackCounts[lastEpoch] == 0 { // This start has not sent it, or a quorum has acked it.
		return
	}
	state.ackedEpochs[from] = lastEpoch
	if state.ackCounts[lastEpoch]++; state.ackCounts[lastEpoch] == r.members.Parameters.Quorum {
		state.confirmedEpoch = lastEpoch
		maps.DeleteFunc(state.ackCounts, func(epoch uint64, _ int) bool { return epoch <= lastEpoch })
		r.applyNextBundle()
	}
}
