package recovery

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// R13. A validator that has cleared a stale mark can have lost reservations that it had acked. At first it must assume
// that everybody has made the latest possible one, so its replies let no lagging disk pass. It therefore asks the
// others for their *tables*. Any Parameters.CountCoveringReplies of them include an honest holder of each reservation that was used.
//
// A reservation that still lacks its quorum could get it later, with the lost ack. So a validator that sends
// a table *fences* all reservations that the requester can have lost: it no longer logs them.
//
//	table request: nonce, recovered checkpoint, first validator
//	table:         the same three fields; for up to tablePageSize validators: last epoch, start time
const (
	// tablePageSize entries fit one datagram.
	tablePageSize           = 100
	maxTableRequestsPerTick = 64
	maxTableRetryInterval   = 10 * time.Second
	// tableTimeout is the longest time for which the first vote after a recovery waits for the tables.
	tableTimeout = time.Second
)

// tableLimits are in pages.
var tableLimits = peerbudget.Limits{Reserved: 1, Shared: 500, PerPeer: 100, Period: time.Second}

type tableCollection struct {
	startedAt time.Time
	sources   []tableSource
	// nextSource is the validator that is considered next, and completeCount counts those that have sent all pages.
	nextSource, completeCount int
	// tallies holds, by validator, the received entries below its bound in ascending order.
	tallies [][]rankCount
}

type tableSource struct {
	nextValidator int
	requestedAt   time.Time
	retryInterval time.Duration
}

type rankCount struct {
	rank  ReservationRank
	count int
}

// countLostEpochs returns the number of epochs above a recovery's checkpoint at which all lost reservations have ended.
func (m *Machine) countLostEpochs() uint64 {
	if m.reservations.long.isEnabled {
		return m.countLongEpochs()
	}
	return lostEpochCount
}

// getFenceEpoch returns the last epoch of the latest reservation that a validator can have lost which recovers at recoveredNumber.
// No certificate above recoveredNumber-2 existed at its start.
func (m *Machine) getFenceEpoch(recoveredNumber uint64) uint64 {
	if m.reservations.long.isEnabled {
		return recoveredNumber + m.countLongEpochs() - 2
	}
	return recoveredNumber + reservedEpochCount - 2
}

func (m *Machine) isFenced(received *EpochReservation) bool {
	return received.LastEpoch <= m.getFenceEpoch(m.reservations.fenceNumber)
}

// isBehindLostFence reports whether this validator can have fenced a long reservation before a rollback. It had then applied
// at most the second checkpoint before that of its claim or recovery. It logs such a reservation, which only raises its replies, but sends no ack.
func (m *Machine) isBehindLostFence(logged *EpochReservation) bool {
	state := &m.reservations
	number := max(state.recoveredNumber, state.saved.lostEpoch-min(state.saved.lostEpoch, m.countLongEpochs()))
	return logged.LastEpoch+2 <= m.getFenceEpoch(number)
}

// getLostBound returns a rank that no used reservation of validator exceeds which this one has lost before its recovery.
func (m *Machine) getLostBound(validator protocol.ValidatorIndex) ReservationRank {
	state := &m.reservations
	switch {
	case state.recoveredNumber == 0:
		return ReservationRank{}
	case state.saved.bounds != nil:
		return state.saved.bounds[validator]
	default:
		return ReservationRank{LastEpoch: state.recoveredNumber + m.countLostEpochs()}
	}
}

// getReservationBound returns the latest reservation of validator that this one can have acked, unless that is below the applied checkpoint.
func (m *Machine) getReservationBound(validator protocol.ValidatorIndex) ReservationRank {
	return m.computeBound(validator, m.reservations.saved.lostEpoch)
}

func (m *Machine) computeBound(validator protocol.ValidatorIndex, lostEpoch uint64) ReservationRank {
	return slices.MaxFunc([]ReservationRank{m.reservations.logged[validator].getRank(), m.getLostBound(validator), {LastEpoch: lostEpoch}}, compareRanks)
}

// selectReplyBound omits this start's claim for a nonce that was answered before the claim, as a delayed copy of that answer would.
// So validators that wait for each other all pass, whichever is first.
func (m *Machine) selectReplyBound(requester protocol.ValidatorIndex, nonce uint64) ReservationRank {
	state := &m.reservations
	if m.isTestOpen() {
		state.earlyNonces[requester] = nonce
	}
	if earlyNonce, isFound := state.earlyNonces[requester]; isFound && earlyNonce == nonce {
		return m.computeBound(requester, state.startLostEpoch)
	}
	return m.getReservationBound(requester)
}

// recordRecovery runs when the stale mark has been cleared, or the normal path has ended an open test.
func (m *Machine) recordRecovery(now time.Time) {
	state := &m.reservations
	state.recoveredNumber, state.fenceNumber, state.tables = m.getAppliedNumber(), m.getAppliedNumber(), nil
	if m.config.HandoverNumber != 0 { // R20: without the file, the next start would count as the first one of this key.
		state.saved.requestUrgentWrite()
	}
	m.collectTables(now)
}

// isAwaitingTables delays the first vote, so that an outage right after it finds the bounds on disk.
func (m *Machine) isAwaitingTables(now time.Time) bool {
	state := &m.reservations
	return state.tables != nil && now.Sub(state.tables.startedAt) < tableTimeout && state.recoveredNumber > m.startNumber &&
		(state.tables.completeCount < m.parameters.Quorum || state.saved.isWritePending())
}

// collectTables requests the missing pages until all lost reservations have ended.
func (m *Machine) collectTables(now time.Time) {
	state := &m.reservations
	if m.isStale() || state.recoveredNumber == 0 || m.getAppliedNumber() > state.recoveredNumber+m.countLostEpochs() {
		state.tables = nil
		return
	}
	if state.tables == nil {
		state.tables = &tableCollection{
			startedAt: now, sources: make([]tableSource, m.validatorCount), nextSource: int(m.config.Self), tallies: make([][]rankCount, m.validatorCount),
		}
	}
	tables, requestCount := state.tables, 0
	for visitCount := 0; visitCount < m.validatorCount && requestCount < maxTableRequestsPerTick; visitCount++ {
		peer, source := protocol.ValidatorIndex(tables.nextSource), &tables.sources[tables.nextSource]
		tables.nextSource = (tables.nextSource + 1) % m.validatorCount
		if peer == m.config.Self || source.nextValidator == m.validatorCount || now.Sub(source.requestedAt) < source.retryInterval {
			continue
		}
		source.requestedAt, source.retryInterval = now, min(max(2*source.retryInterval, reservationRetryInterval), maxTableRetryInterval)
		m.config.Actions.Send(wire.NewMessage(wire.KindReservationTableRequest, m.nonce, state.recoveredNumber, uint64(source.nextValidator)), peer)
		requestCount++
	}
}

// handleTableRequest answers only after it has applied the requester's checkpoint, so the fence of its next start is at least as high.
func (m *Machine) handleTableRequest(now time.Time, from protocol.ValidatorIndex, message []byte) {
	state, reader := &m.reservations, wire.NewReader(message[1:])
	nonce, recoveredNumber, first := reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadInt(m.validatorCount-1)
	state.tableBudget.Renew(now)
	if reader.Finish() != nil || !m.canAck() || recoveredNumber > m.getAppliedNumber() || !state.tableBudget.Acquire(from, 1) {
		return
	}
	state.fenceNumber = max(state.fenceNumber, recoveredNumber)
	table := wire.NewMessage(wire.KindReservationTable, nonce, recoveredNumber, uint64(first))
	for index := first; index < min(first+tablePageSize, m.validatorCount); index++ {
		table = m.getTableEntry(protocol.ValidatorIndex(index)).appendTo(table)
	}
	m.config.Actions.Send(table, from)
}

func (m *Machine) getTableEntry(validator protocol.ValidatorIndex) ReservationRank {
	entry := m.getReservationBound(validator)
	if !m.reservations.long.isEnabled && m.startNumber > 0 { // The log had dropped the reservations below its checkpoint.
		entry.LastEpoch = max(entry.LastEpoch, m.startNumber-1)
	}
	return entry
}

func (m *Machine) handleTable(from protocol.ValidatorIndex, message []byte) {
	state, reader := &m.reservations, wire.NewReader(message[1:])
	nonce, recoveredNumber, first := reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadInt(m.validatorCount-1)
	isRequested := state.tables != nil && nonce == m.nonce && recoveredNumber == state.recoveredNumber && from != m.config.Self
	if !isRequested || m.isStale() || first != state.tables.sources[from].nextValidator {
		return
	}
	entries := make([]ReservationRank, min(tablePageSize, m.validatorCount-first))
	for offset := range entries {
		entries[offset] = readRank(&reader)
	}
	if reader.Finish() != nil {
		return
	}
	if state.tables.sources[from] = (tableSource{nextValidator: first + len(entries)}); first+len(entries) == m.validatorCount {
		state.tables.completeCount++
	}
	for offset, entry := range entries {
		m.recordTableEntry(protocol.ValidatorIndex(first+offset), entry)
	}
}

// recordTableEntry lowers the bound of validator to the lowest rank that Parameters.CountCoveringReplies entries do not exceed.
func (m *Machine) recordTableEntry(validator protocol.ValidatorIndex, entry ReservationRank) {
	state := &m.reservations
	if compareRanks(entry, m.getLostBound(validator)) >= 0 {
		return
	}
	tally := state.tables.tallies[validator]
	index, isFound := slices.BinarySearchFunc(tally, entry, func(counted rankCount, rank ReservationRank) int { return compareRanks(counted.rank, rank) })
	if !isFound {
		tally = slices.Insert(tally, index, rankCount{rank: entry})
	}
	tally[index].count++
	totalCount := 0
	for _, counted := range tally {
		totalCount += counted.count
	}
	if last := len(tally) - 1; totalCount == m.parameters.CountCoveringReplies() {
		if state.saved.bounds == nil {
			state.saved.bounds = slices.Repeat([]ReservationRank{m.getLostBound(validator)}, m.validatorCount)
		}
		state.saved.bounds[validator], tally = tally[last].rank, tally[:last]
		state.saved.requestUrgentWrite()
	}
	state.tables.tallies[validator] = tally
}
