package recovery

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
// That is two messages per peer and checkpoint, which the largest networks cannot afford.
// long_reservation.go has their rules.
const (
	reservationDomain = "voltra/reservation/1"
	// reservedEpochCount epochs above the highest certificate are reserved: one more than are live, so that no checkpoint waits for acks.
	reservedEpochCount = protocol.LiveEpochCount + 1
	// lostEpochCount epochs above Config.RecoveredNumber can have reservations that the log lacks.
	lostEpochCount           = 2
	reservationRetryInterval = 200 * time.Millisecond
	sampledRetryInterval     = 2 * time.Second
	// requestSpacing spreads the requests of a validator with a partial sample, which would otherwise delay the rounds after each checkpoint.
	requestSpacing = 2 * time.Millisecond
)

// EpochReservation permits its validator to vote up to LastEpoch. Only that validator verifies the signature, when a peer shows it after a start.
type EpochReservation struct {
	LastEpoch uint64
	// StartMillis orders the starts of a validator with long reservations, and is 0 otherwise.
	StartMillis uint64
	signature   payment.Signature
}

// ReservationRank is a reservation without its signature.
type ReservationRank struct{ LastEpoch, StartMillis uint64 }

func compareRanks(first, second ReservationRank) int {
	return cmp.Or(cmp.Compare(first.LastEpoch, second.LastEpoch), cmp.Compare(first.StartMillis, second.StartMillis))
}

func (k ReservationRank) appendTo(message []byte) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(message, k.LastEpoch), k.StartMillis)
}

func readRank(reader *wire.Reader) ReservationRank {
	return ReservationRank{LastEpoch: reader.ReadUvarint(), StartMillis: reader.ReadUvarint()}
}

func (v *EpochReservation) getRank() ReservationRank {
	return ReservationRank{LastEpoch: v.LastEpoch, StartMillis: v.StartMillis}
}

func (v *EpochReservation) isLaterThan(other *EpochReservation) bool {
	return compareRanks(v.getRank(), other.getRank()) > 0
}

func (v *EpochReservation) appendTo(message []byte) []byte {
	return append(v.getRank().appendTo(message), v.signature[:]...)
}

// EncodeRequest returns the message that asks a peer to log v.
func (v *EpochReservation) EncodeRequest() []byte {
	return v.appendTo(wire.NewMessage(wire.KindReservation))
}

// EncodeAck returns the message that confirms v to its validator.
func (v *EpochReservation) EncodeAck() []byte {
	return wire.NewMessage(wire.KindReservationAck, v.LastEpoch, v.StartMillis)
}

func readReservation(reader *wire.Reader) (read EpochReservation) {
	read.LastEpoch, read.StartMillis = reader.ReadUvarint(), reader.ReadUvarint()
	reader.ReadInto(read.signature[:])
	return read
}

type reservationState struct {
	// logged holds the latest reservation of each validator, including this one, in this log.
	logged []EpochReservation
	// startEpoch is this validator's last epoch at the start.
	startEpoch uint64
	// ackedEpochs holds each validator's ack, and confirmedEpoch is the highest epoch that a quorum has acked.
	ackedEpochs    []uint64
	confirmedEpoch uint64
	// passPosition counts the validators that the pass of requests since requestedAt has covered.
	requestedAt  time.Time
	passPosition int
	// ackCounts counts the acks of each reservation of this start above confirmedEpoch, by its last epoch.
	ackCounts map[uint64]int

	// recoveredNumber is Config.RecoveredNumber, or the checkpoint at which this start has cleared the stale mark.
	recoveredNumber uint64
	// startLostEpoch is savedState.lostEpoch at the start. earlyNonces holds each peer's last nonce that was answered during the stale test.
	startLostEpoch uint64
	earlyNonces    map[protocol.ValidatorIndex]uint64
	// hasShownUnsigned marks the peers whose reservation of this seat has no valid signature of this key.
	hasShownUnsigned map[protocol.ValidatorIndex]bool
	// fenceNumber is at least the recoveredNumber of every validator that has received a table from this one.
	fenceNumber uint64
	tableBudget *peerbudget.Budget
	// tables is nil unless tables are being collected.
	tables *tableCollection

	saved savedState
	long  longReservationState
}

// IsReserved reports whether this validator may vote with checkpoint number applied.
func (m *Machine) IsReserved(number uint64) bool {
	return m.reservations.confirmedEpoch >= number+protocol.LiveEpochCount
}

func (m *Machine) getOwnReservedEpoch() uint64 {
	return m.reservations.logged[m.config.Self].LastEpoch
}

func (m *Machine) computeReservationDigest(signed *EpochReservation) protocol.Hash {
	content := binary.BigEndian.AppendUint64(nil, signed.LastEpoch)
	if signed.StartMillis != 0 {
		content = binary.BigEndian.AppendUint64(content, signed.StartMillis)
	}
	if members := m.config.Members; members.Number > 0 { // R20: a reservation of another configuration proves no rollback.
		content = append(content, members.Hash[:]...)
	}
	return protocol.ComputeDigest(reservationDomain, m.config.Members.NetworkID, content)
}

func (m *Machine) signReservation(signed EpochReservation) EpochReservation {
	signed.signature = m.config.Keyring.Sign(m.computeReservationDigest(&signed))
	return signed
}

// provesRollback reports whether a peer holds a reservation of this validator that the disk lacks.
func (m *Machine) provesRollback(from protocol.ValidatorIndex, shown EpochReservation) bool {
	if !shown.isLaterThan(&m.reservations.logged[m.config.Self]) || shown.LastEpoch <= m.startNumber || m.env.IsFaulty(from) || m.reservations.hasShownUnsigned[from] {
		return false
	}
	signed := protocol.SignedDigest{Signer: m.config.Self, Digest: m.computeReservationDigest(&shown), Signature: shown.signature}
	isSigned := m.config.Keyring.Verify(signed)
	switch {
	case isSigned:
	case m.config.HandoverNumber != 0: // R20: the seat's old key can have signed it.
		m.reservations.hasShownUnsigned[from] = true
	default:
		m.env.MarkFaulty(from)
	}
	return isSigned
}

func (m *Machine) logReservation(validator protocol.ValidatorIndex, logged EpochReservation) {
	m.reservations.logged[validator] = logged
	m.config.Actions.AppendRecord(logged.LastEpoch+1, wire.RecordReservation, append(wire.AppendUvarint(nil, validator), logged.signature[:]...))
}

func (m *Machine) restoreReservation(record protocol.Record) error {
	state, reader := &m.reservations, wire.NewReader(record.Payload)
	validator, restored := reader.ReadInt(m.validatorCount-1), EpochReservation{LastEpoch: record.Epoch - 1}
	reader.ReadInto(restored.signature[:])
	if err := reader.Finish(); err != nil {
		return err
	}
	state.logged[validator] = restored // The epochs of one validator rise along the log.
	state.startEpoch = m.getOwnReservedEpoch()
	if test := state.saved.openTest; test != nil && state.startEpoch > test.startEpoch { // A cosigner's reservation does not confirm its disk.
		state.startEpoch, m.cosigning.lastEpoch = test.startEpoch, state.startEpoch
	}
	return nil
}

// tickReservation logs each reservation before it sends it, so no peer has a later one than an intact disk.
// A follower reserves too, because its acks bind it as votes do.
func (m *Machine) tickReservation(now time.Time) {
	defer m.saveReservations(now)
	if m.collectTables(now); (m.isTestOpen() && !m.isCosigning()) || m.isWritingMark() {
		return
	}
	// R19: the register still names another disk, whose stale test would take this reservation for a proof of its rollback.
	if m.getAppliedNumber() < m.config.FirstStampNumber {
		return
	}
	state, self := &m.reservations, m.config.Self
	if state.long.isEnabled {
		m.tickLongReservation(now)
		return
	}
	lastEpoch := max(m.getHighestNumber()+reservedEpochCount, m.getOwnReservedEpoch())
	isNew := lastEpoch > m.getOwnReservedEpoch()
	if isNew {
		m.logReservation(self, m.signReservation(EpochReservation{LastEpoch: lastEpoch}))
	}
	if m.isCosigning() && m.isTestOpen() {
		m.cosigning.lastEpoch = lastEpoch
	}
	m.recordReservationAck(self, lastEpoch)
	if !isNew && state.confirmedEpoch >= lastEpoch {
		return
	}
	if isNew || now.Sub(state.requestedAt) >= m.getRetryInterval() && state.passPosition == m.validatorCount {
		state.requestedAt, state.passPosition = now, 0
	}
	m.requestShortAcks(now)
}

// getRetryInterval returns the time between two passes for one reservation. Many missing acks indicate a congestion,
// which repeated requests would sustain. So a voter with a partial sample waits in proportion to them.
func (m *Machine) getRetryInterval() time.Duration {
	interval, quorum := max(reservationRetryInterval, m.getPassDuration()), m.parameters.Quorum
	if !m.isVoting() || m.parameters.IsSampleComplete() {
		return interval
	}
	missingCount := quorum - m.reservations.ackCounts[m.getOwnReservedEpoch()]
	return max(interval, sampledRetryInterval*time.Duration(missingCount)/time.Duration(quorum))
}

// getPassDuration returns the time over which one request to each validator is spread.
func (m *Machine) getPassDuration() time.Duration {
	if m.parameters.IsSampleComplete() {
		return 0
	}
	return m.shortenAtBoundary(time.Duration(m.validatorCount) * requestSpacing)
}

// requestShortAcks sends the reservation to the validators that are due in this pass. All are due if a checkpoint or the first vote waits for it.
func (m *Machine) requestShortAcks(now time.Time) {
	state, self := &m.reservations, m.config.Self
	first, dueCount := 0, m.validatorCount
	if passDuration := m.getPassDuration(); passDuration > 0 {
		if first = int(self); m.IsReserved(m.getHighestNumber()) {
			dueCount = int(time.Duration(m.validatorCount) * min(now.Sub(state.requestedAt), passDuration) / passDuration)
		}
	}
	var targets []protocol.ValidatorIndex
	for ; state.passPosition < dueCount; state.passPosition++ {
		peer := protocol.ValidatorIndex((first + state.passPosition) % m.validatorCount)
		if state.ackedEpochs[peer] < m.getOwnReservedEpoch() && m.prepareReservationFor(peer) {
			targets = append(targets, peer)
		}
	}
	if len(targets) > 0 {
		m.config.Actions.SendAfterSync(state.logged[self].EncodeRequest(), targets...)
	}
}

// handleReservation logs at most one epoch beyond this validator's own, so a peer cannot keep the log from being reused.
func (m *Machine) handleReservation(from protocol.ValidatorIndex, message []byte) {
	state, reader := &m.reservations, wire.NewReader(message[1:])
	received := readReservation(&reader)
	if reader.Finish() != nil || from == m.config.Self {
		return
	}
	if state.long.isEnabled {
		m.handleLongReservation(from, received)
		return
	}
	if (m.isTestOpen() && !m.isCosigning()) || received.StartMillis != 0 {
		return
	}
	if received.LastEpoch > state.logged[from].LastEpoch && received.LastEpoch <= m.getOwnReservedEpoch()+1 && !m.isFenced(&received) {
		m.logReservation(from, received)
	}
	if (m.canAck() || m.isCosigning()) && !m.isBeyondRetirement(&state.logged[from]) {
		m.config.Actions.SendAfterSync(state.logged[from].EncodeAck(), from)
	}
}

// canAck is false for a stale disk, which can have lost its fence, and for a key that can have a successor (R20).
func (m *Machine) canAck() bool {
	return m.hasPassed() && !m.isStale() && !m.isLagging(m.getAppliedNumber())
}

func (m *Machine) handleReservationAck(from protocol.ValidatorIndex, message []byte) {
	reader := wire.NewReader(message[1:])
	switch acked := (EpochReservation{LastEpoch: reader.ReadUvarint(), StartMillis: reader.ReadUvarint()}); {
	case reader.Finish() != nil:
	case m.reservations.long.isEnabled:
		m.recordLongAck(from, acked)
	default:
		m.recordReservationAck(from, acked.LastEpoch)
	}
}

// recordReservationAck counts an ack for one reservation only. Otherwise the ack of a later one, which no fence
// prevents, could complete a quorum with an ack that its sender has lost.
func (m *Machine) recordReservationAck(from protocol.ValidatorIndex, lastEpoch uint64) {
	state := &m.reservations
	if lastEpoch = min(lastEpoch, m.getOwnReservedEpoch()); lastEpoch <= state.ackedEpochs[from] {
		return
	}
	if from != m.config.Self && state.ackCounts[lastEpoch] == 0 { // This start has not sent it, or a quorum has acked it.
		return
	}
	state.ackedEpochs[from] = lastEpoch
	if state.ackCounts[lastEpoch]++; state.ackCounts[lastEpoch] == m.parameters.Quorum {
		state.confirmedEpoch = lastEpoch
		maps.DeleteFunc(state.ackCounts, func(epoch uint64, _ int) bool { return epoch <= lastEpoch })
		m.env.ApplyNextBundle()
	}
}
