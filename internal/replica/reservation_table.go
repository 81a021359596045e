package replica

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// R13. A validator that has cleared a stale mark can have lost reservations that it had acked. At first it must assume
// that everybody has made the latest possible one, so its replies let no lagging disk pass. It therefore asks the
// others for their *tables*. Any countCoveringReplies of them include an honest holder of each reservation that was used.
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
	rank  reservationRank
	count int
}

// countLostEpochs returns the number of epochs above a recovery's checkpoint at which all lost reservations have ended.
func (r *Replica) countLostEpochs() uint64 {
	if r.restart.reservations.long.isEnabled {
		return r.countLongEpochs()
	}
	return lostEpochCount
}

// getFenceEpoch returns the last epoch of the latest reservation that a validator can have lost which recovers at recoveredNumber.
// No certificate above recoveredNumber-2 existed at its start.
func (r *Replica) getFenceEpoch(recoveredNumber uint64) uint64 {
	if r.restart.reservations.long.isEnabled {
		return recoveredNumber + r.countLongEpochs() - 2
	}
	return recoveredNumber + reservedEpochCount - 2
}

func (r *Replica) isFenced(received *reservation) bool {
	return received.lastEpoch <= r.getFenceEpoch(r.restart.reservations.fenceNumber)
}

// isBehindLostFence reports whether this validator can have fenced a long reservation before a rollback. It had then applied
// at most the second checkpoint before that of its claim or recovery. It logs such a reservation, which only raises its replies, but sends no ack.
func (r *Replica) isBehindLostFence(logged *reservation) bool {
	state := &r.restart.reservations
	number := max(state.recoveredNumber, state.saved.lostEpoch-min(state.saved.lostEpoch, r.countLongEpochs()))
	return logged.lastEpoch+2 <= r.getFenceEpoch(number)
}

// getLostBound returns a rank that no used reservation of validator exceeds which this one has lost before its recovery.
func (r *Replica) getLostBound(validator protocol.ValidatorIndex) reservationRank {
	state := &r.restart.reservations
	switch {
	case state.recoveredNumber == 0:
		return reservationRank{}
	case state.saved.bounds != nil:
		return state.saved.bounds[validator]
	default:
		return reservationRank{lastEpoch: state.recoveredNumber + r.countLostEpochs()}
	}
}

// getReservationBound returns the latest reservation of validator that this one can have acked, unless that is below the applied checkpoint.
func (r *Replica) getReservationBound(validator protocol.ValidatorIndex) reservationRank {
	return r.computeBound(validator, r.restart.reservations.saved.lostEpoch)
}

func (r *Replica) computeBound(validator protocol.ValidatorIndex, lostEpoch uint64) reservationRank {
	return slices.MaxFunc([]reservationRank{r.restart.reservations.logged[validator].getRank(), r.getLostBound(validator), {lastEpoch: lostEpoch}}, compareRanks)
}

// selectReplyBound omits this start's claim for a nonce that was answered before the claim, as a delayed copy of that answer would.
// So validators that wait for each other all pass, whichever is first.
func (r *Replica) selectReplyBound(requester protocol.ValidatorIndex, nonce uint64) reservationRank {
	state := &r.restart.reservations
	if r.restart.isTestOpen() {
		state.earlyNonces[requester] = nonce
	}
	if earlyNonce, isFound := state.earlyNonces[requester]; isFound && earlyNonce == nonce {
		return r.computeBound(requester, state.startLostEpoch)
	}
	return r.getReservationBound(requester)
}

// recordRecovery runs when the stale mark has been cleared, or the normal path has ended an open test.
func (r *Replica) recordRecovery(now time.Time) {
	state := &r.restart.reservations
	state.recoveredNumber, state.fenceNumber, state.tables = r.header.Number, r.header.Number, nil
	r.collectTables(now)
}

// isAwaitingTables delays the first vote, so that an outage right after it finds the bounds on disk.
func (r *Replica) isAwaitingTables(now time.Time) bool {
	state := &r.restart.reservations
	return state.tables != nil && now.Sub(state.tables.startedAt) < tableTimeout && state.recoveredNumber > r.restart.startNumber &&
		(state.tables.completeCount < r.members.Parameters.Quorum || state.saved.isWritePending())
}

// collectTables requests the missing pages until all lost reservations have ended.
func (r *Replica) collectTables(now time.Time) {
	state := &r.restart.reservations
	if r.restart.isStale || state.recoveredNumber == 0 || r.header.Number > state.recoveredNumber+r.countLostEpochs() {
		state.tables = nil
		return
	}
	if state.tables == nil {
		state.tables = &tableCollection{
			startedAt: now, sources: make([]tableSource, len(r.peers)), nextSource: int(r.config.Self), tallies: make([][]rankCount, len(r.peers)),
		}
	}
	tables, requestCount := state.tables, 0
	for visitCount := 0; visitCount < len(r.peers) && requestCount < maxTableRequestsPerTick; visitCount++ {
		peer, source := protocol.ValidatorIndex(tables.nextSource), &tables.sources[tables.nextSource]
		tables.nextSource = (tables.nextSource + 1) % len(r.peers)
		if peer == r.config.Self || source.nextValidator == len(r.peers) || now.Sub(source.requestedAt) < source.retryInterval {
			continue
		}
		source.requestedAt, source.retryInterval = now, min(max(2*source.retryInterval, reservationRetryInterval), maxTableRetryInterval)
		r.output.Send(wire.NewMessage(wire.KindReservationTableRequest, r.restart.nonce, state.recoveredNumber, uint64(source.nextValidator)), peer)
		requestCount++
	}
}

// handleTableRequest answers only after it has applied the requester's checkpoint, so the fence of its next start is at least as high.
func (r *Replica) handleTableRequest(now time.Time, from protocol.ValidatorIndex, message []byte) {
	state, reader := &r.restart.reservations, wire.NewReader(message[1:])
	nonce, recoveredNumber, first := reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadInt(len(r.peers)-1)
	state.tableBudget.Renew(now)
	if reader.Finish() != nil || !r.canAck() || recoveredNumber > r.header.Number || !state.tableBudget.Acquire(from, 1) {
		return
	}
	state.fenceNumber = max(state.fenceNumber, recoveredNumber)
	table := wire.NewMessage(wire.KindReservationTable, nonce, recoveredNumber, uint64(first))
	for index := first; index < min(first+tablePageSize, len(r.peers)); index++ {
		table = r.getTableEntry(protocol.ValidatorIndex(index)).appendTo(table)
	}
	r.output.Send(table, from)
}

func (r *Replica) getTableEntry(validator protocol.ValidatorIndex) reservationRank {
	entry := r.getReservationBound(validator)
	if !r.restart.reservations.long.isEnabled && r.restart.startNumber > 0 { // The log had dropped the reservations below its checkpoint.
		entry.lastEpoch = max(entry.lastEpoch, r.restart.startNumber-1)
	}
	return entry
}

func (r *Replica) handleTable(from protocol.ValidatorIndex, message []byte) {
	state, reader := &r.restart.reservations, wire.NewReader(message[1:])
	nonce, recoveredNumber, first := reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadInt(len(r.peers)-1)
	isRequested := state.tables != nil && nonce == r.restart.nonce && recoveredNumber == state.recoveredNumber && from != r.config.Self
	if !isRequested || r.restart.isStale || first != state.tables.sources[from].nextValidator {
		return
	}
	entries := make([]reservationRank, min(tablePageSize, len(r.peers)-first))
	for offset := range entries {
		entries[offset] = readRank(&reader)
	}
	if reader.Finish() != nil {
		return
	}
	if state.tables.sources[from] = (tableSource{nextValidator: first + len(entries)}); first+len(entries) == len(r.peers) {
		state.tables.completeCount++
	}
	for offset, entry := range entries {
		r.recordTableEntry(protocol.ValidatorIndex(first+offset), entry)
	}
}

// recordTableEntry lowers the bound of validator to the lowest rank that countCoveringReplies entries do not exceed.
func (r *Replica) recordTableEntry(validator protocol.ValidatorIndex, entry reservationRank) {
	state := &r.restart.reservations
	if compareRanks(entry, r.getLostBound(validator)) >= 0 {
		return
	}
	tally := state.tables.tallies[validator]
	index, isFound := slices.BinarySearchFunc(tally, entry, func(counted rankCount, rank reservationRank) int { return compareRanks(counted.rank, rank) })
	if !isFound {
		tally = slices.Insert(tally, index, rankCount{rank: entry})
	}
	tally[index].count++
	totalCount := 0
	for _, counted := range tally {
		totalCount += counted.count
	}
	if last := len(tally) - 1; totalCount == countCoveringReplies(&r.members.Parameters) {
		if state.saved.bounds == nil {
			state.saved.bounds = slices.Repeat([]reservationRank{r.getLostBound(validator)}, len(r.peers))
		}
		state.saved.bounds[validator], tally = tally[last].rank, tally[:last]
		state.saved.requestUrgentWrite()
	}
	state.tables.tallies[validator] = tally
}
