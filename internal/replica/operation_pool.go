package replica

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// A validator sends the governance operations of its API to the next leader after each checkpoint, until a proposal has held them.
const (
	// pooledEpochCount is the number of checkpoints for which an operation stays in the pool.
	pooledEpochCount = 64
	// networkOperationBytes is what all validators together send to the leaders for each checkpoint, on average.
	networkOperationBytes = 1 << 20
	// minOperationCostBytes is the least charge for the verification of one operation.
	minOperationCostBytes = 256
	// proposalSlotBytes is the least share of a proposal that one operation takes.
	proposalSlotBytes = governance.MaxProposalOperationBytes / governance.MaxProposalOperations
	// usageHalfLifeEpochs is so long that 400 seats which fill the proposals each keep a use of over governance.MaxOperationBytes.
	usageHalfLifeEpochs = 512
)

var receivedOperationLimits = peerbudget.Limits{Reserved: minOperationCostBytes, Shared: 256 << 10, PerPeer: 2 * governance.MaxProposalOperationBytes, Period: 2 * time.Second}

// operationPool holds operations that were valid on arrival, oldest first. It has at most one of each kind and seat.
//
// Proposals and relays are fair queues. They take only operations that are valid for the next checkpoint, in the order of their
// authors' recent use of the proposals. So faulty seats pay for each slot that they take from others.
type operationPool struct {
	entries []*pooledOperation
	// usedBytes holds the cost of each author's valid operations in the recent proposals.
	usedBytes map[membership.SeatID]int
	// next is the checkpoint after the applied one, and proposed has the operations of the checkpoints since the last refreshPool.
	next     nextCheckpoint
	proposed []proposedOperations
	// isRefreshing tells that a job of refreshPool is running.
	isRefreshing bool
	// received is nil before the first message.
	received *peerbudget.Budget
	// sentBytes counts the relayed bytes that this validator's share has not covered yet.
	sentBytes int
}

// nextCheckpoint has what decides the validity of an operation. It is immutable.
type nextCheckpoint struct {
	state              *governance.State
	number, timeMillis uint64
}

func (c nextCheckpoint) isValid(encoded []byte) bool {
	_, err := c.state.ApplyOperation(c.number, c.timeMillis, encoded)
	return err == nil
}

type proposedOperations struct {
	checkpoint nextCheckpoint
	operations [][]byte
}

// pooledOperation is immutable except for validFor, which no job reads.
type pooledOperation struct {
	*governance.Operation
	encoded   []byte
	addedAt   uint64
	isRelayed bool
	// validFor is the latest checkpoint for which the operation was verified.
	validFor uint64
}

func computeProposalCost(encoded []byte) int { return max(len(encoded), proposalSlotBytes) }

// AddOperation queues an operation that governance.State.ApplyOperation has accepted.
func (s *Supervisor) AddOperation(encoded []byte) { s.poolOperation(encoded, true) }

func (s *Supervisor) poolOperation(encoded []byte, isOwn bool) {
	operation, err := governance.DecodeOperation(encoded)
	if err != nil {
		return
	}
	pool, number := &s.operations, s.config.Ledger.GetHeader().Number
	// An observer learns of a leader late, so its KindReady is passed on.
	added := &pooledOperation{Operation: operation, encoded: encoded, addedAt: number, isRelayed: isOwn || operation.Kind == governance.KindReady, validFor: number + 1}
	index := slices.IndexFunc(pool.entries, func(entry *pooledOperation) bool { return entry.Kind == added.Kind && entry.SeatID == added.SeatID })
	if index >= 0 {
		added.isRelayed = added.isRelayed || pool.entries[index].isRelayed
		pool.entries[index] = added
	} else {
		pool.entries = append(pool.entries, added)
	}
}

// rankOperations returns the entries in the order of selection.
func rankOperations(entries []*pooledOperation, usedBytes map[membership.SeatID]int) []*pooledOperation {
	return slices.SortedStableFunc(slices.Values(entries), func(first, second *pooledOperation) int {
		return cmp.Compare(usedBytes[first.SeatID]+computeProposalCost(first.encoded), usedBytes[second.SeatID]+computeProposalCost(second.encoded))
	})
}

// selectOperations returns the leading eligible ones of ranked that fit maxBytes, at most one for each counter. It skips no
// large operation, which small ones could otherwise hold back for ever.
func selectOperations(ranked []*pooledOperation, maxBytes int, isEligible func(*pooledOperation) bool) (selected [][]byte) {
	isSelected := map[governance.CounterID]bool{}
	for _, entry := range ranked {
		if isSelected[entry.GetCounterID()] || !isEligible(entry) {
			continue
		}
		if maxBytes -= len(entry.encoded); maxBytes < 0 {
			break
		}
		if selected, isSelected[entry.GetCounterID()] = append(selected, entry.encoded), true; len(selected) == governance.MaxProposalOperations {
			break
		}
	}
	return selected
}

func (p *operationPool) selectForProposal() [][]byte {
	return selectOperations(rankOperations(p.entries, p.usedBytes), governance.MaxProposalOperationBytes, func(entry *pooledOperation) bool {
		return entry.validFor >= p.next.number
	})
}

// removeOperations takes the operations of the checkpoint that was just applied.
func (p *operationPool) removeOperations(applied [][]byte) {
	for _, encoded := range applied {
		p.entries = slices.DeleteFunc(p.entries, func(entry *pooledOperation) bool { return bytes.Equal(entry.encoded, encoded) })
	}
	if len(applied) > 0 && p.next.state != nil && len(p.proposed) < pooledEpochCount {
		p.proposed = append(p.proposed, proposedOperations{p.next, applied})
	}
}

func (s *Supervisor) getNextCheckpoint() nextCheckpoint {
	header := s.config.Ledger.GetHeader()
	return nextCheckpoint{s.config.Ledger.GetGovernance(), header.Number + 1, header.TimeMillis}
}

// relayOperations follows each checkpoint.
func (s *Supervisor) relayOperations() {
	pool, next := &s.operations, s.getNextCheckpoint()
	if next.number/usageHalfLifeEpochs != pool.next.number/usageHalfLifeEpochs {
		for author, usedBytes := range pool.usedBytes {
			pool.usedBytes[author] = usedBytes / 2
		}
		maps.DeleteFunc(pool.usedBytes, func(_ membership.SeatID, usedBytes int) bool { return usedBytes < proposalSlotBytes/2 })
	}
	pool.next = next
	pool.entries = slices.DeleteFunc(pool.entries, func(entry *pooledOperation) bool { return entry.addedAt+pooledEpochCount+1 < next.number })
	pool.sentBytes = max(0, pool.sentBytes-networkOperationBytes/len(next.state.Current.Validators))
	s.refreshPool()
}

// refreshPool charges the authors of the proposed operations, verifies the entries that the next proposal or relay can take, and relays.
// An invalid operation of a proposal costs its author nothing, because a faulty leader can name any author.
func (s *Supervisor) refreshPool() {
	pool := &s.operations
	if pool.isRefreshing || len(pool.entries)+len(pool.proposed) == 0 {
		return
	}
	next, proposed, entries, relayBytes := pool.next, pool.proposed, slices.Clone(pool.entries), governance.MaxProposalOperationBytes-pool.sentBytes
	usedBytes := map[membership.SeatID]int{}
	maps.Copy(usedBytes, pool.usedBytes)
	pool.isRefreshing, pool.proposed = true, nil
	s.output.StartJob(protocol.JobService, func() protocol.Completion {
		for _, proposal := range proposed {
			proposal.chargeAuthors(usedBytes)
		}
		ranked, isValid := rankOperations(entries, usedBytes), map[*pooledOperation]bool{}
		verifyEntry := func(entry *pooledOperation) bool {
			if _, isKnown := isValid[entry]; !isKnown {
				isValid[entry] = next.isValid(entry.encoded)
			}
			return isValid[entry]
		}
		selectOperations(ranked, governance.MaxProposalOperationBytes, verifyEntry)
		relayed := selectOperations(ranked, relayBytes, func(entry *pooledOperation) bool { return entry.isRelayed && verifyEntry(entry) })
		return func(time.Time) {
			pool.isRefreshing, pool.usedBytes = false, usedBytes
			pool.entries = slices.DeleteFunc(pool.entries, func(entry *pooledOperation) bool {
				isEntryValid, isKnown := isValid[entry]
				if isEntryValid {
					entry.validFor = max(entry.validFor, next.number)
				}
				return isKnown && !isEntryValid
			})
			if s.sendOperations(relayed); pool.next.number != next.number {
				s.refreshPool()
			}
		}
	})
}

// chargeAuthors runs in a job. It counts one operation for each counter, so that a faulty leader gains nothing by copies.
func (p proposedOperations) chargeAuthors(usedBytes map[membership.SeatID]int) {
	isCharged := map[governance.CounterID]bool{}
	for _, encoded := range p.operations {
		if operation, err := governance.DecodeOperation(encoded); err == nil && !isCharged[operation.GetCounterID()] && p.checkpoint.isValid(encoded) {
			isCharged[operation.GetCounterID()] = true
			usedBytes[operation.SeatID] += computeProposalCost(encoded)
		}
	}
}

func (s *Supervisor) sendOperations(operations [][]byte) {
	if len(operations) == 0 {
		return
	}
	message, members := checkpoint.AppendOperations(wire.NewMessage(wire.KindOperations), operations), s.config.Ledger.GetGovernance().Current
	s.operations.sentBytes += len(message)
	s.output.Send(message, members.Validators[checkpoint.NewLeaderOrder(members, s.config.Ledger.GetHeader()).GetLeader(0)].PeerID)
}

func (s *Supervisor) handleOperations(from membership.PeerID, message []byte) {
	pool, reader := &s.operations, wire.NewReader(message[1:])
	if pool.received == nil {
		pool.received = peerbudget.New(receivedOperationLimits)
	}
	if pool.received.Renew(s.now); pool.received.GetAvailable(from) <= 0 {
		return
	}
	operations := checkpoint.ReadOperations(&reader)
	if pool.received.Charge(from, max(len(message), minOperationCostBytes*len(operations))); reader.HasFailed() {
		return
	}
	s.verifyOperations(operations)
}

// verifyOperations pools the valid ones of received operations.
func (s *Supervisor) verifyOperations(operations [][]byte) {
	next := s.getNextCheckpoint()
	s.output.StartJob(protocol.JobService, func() protocol.Completion {
		valid := slices.DeleteFunc(operations, func(encoded []byte) bool { return !next.isValid(encoded) })
		return func(time.Time) {
			if len(valid) > 0 && s.getNextCheckpoint().number != next.number {
				s.verifyOperations(valid)
				return
			}
			for _, encoded := range valid {
				s.poolOperation(encoded, false)
			}
		}
	})
}
