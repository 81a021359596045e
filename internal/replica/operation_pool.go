package replica

import (
	"bytes"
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
)

var receivedOperationLimits = peerbudget.Limits{Reserved: minOperationCostBytes, Shared: 256 << 10, PerPeer: 2 * governance.MaxProposalOperationBytes, Period: 2 * time.Second}

// operationPool holds operations that were valid on arrival, oldest first. It has at most one of each kind and seat.
type operationPool struct {
	entries []pooledOperation
	// received is nil before the first message.
	received *peerbudget.Budget
	// sentBytes counts the relayed bytes that this validator's share has not covered yet.
	sentBytes int
}

type pooledOperation struct {
	*governance.Operation
	encoded   []byte
	addedAt   uint64
	isRelayed bool
}

// AddOperation queues an operation that governance.State.ApplyOperation has accepted.
func (s *Supervisor) AddOperation(encoded []byte) { s.poolOperation(encoded, true) }

func (s *Supervisor) poolOperation(encoded []byte, isOwn bool) {
	operation, err := governance.DecodeOperation(encoded)
	if err != nil {
		return
	}
	// An observer learns of a leader late, so its KindReady is passed on.
	added := pooledOperation{operation, encoded, s.config.Ledger.GetHeader().Number, isOwn || operation.Kind == governance.KindReady}
	pool := &s.operations
	if index := slices.IndexFunc(pool.entries, func(entry pooledOperation) bool { return entry.Kind == added.Kind && entry.SeatID == added.SeatID }); index >= 0 {
		added.isRelayed = added.isRelayed || pool.entries[index].isRelayed
		pool.entries[index] = added
	} else {
		pool.entries = append(pool.entries, added)
	}
}

func (p *operationPool) selectOperations(maxBytes int, isOnlyRelayed bool) (selected [][]byte) {
	for _, entry := range p.entries {
		if (entry.isRelayed || !isOnlyRelayed) && len(entry.encoded) <= maxBytes && len(selected) < governance.MaxProposalOperations {
			selected, maxBytes = append(selected, entry.encoded), maxBytes-len(entry.encoded)
		}
	}
	return selected
}

func (p *operationPool) selectForProposal() [][]byte {
	return p.selectOperations(governance.MaxProposalOperationBytes, false)
}

func (p *operationPool) removeOperations(applied [][]byte) {
	for _, encoded := range applied {
		p.entries = slices.DeleteFunc(p.entries, func(entry pooledOperation) bool { return bytes.Equal(entry.encoded, encoded) })
	}
}

func (s *Supervisor) relayOperations() {
	pool, header, members := &s.operations, s.config.Ledger.GetHeader(), s.config.Ledger.GetGovernance().Current
	pool.entries = slices.DeleteFunc(pool.entries, func(entry pooledOperation) bool { return entry.addedAt+pooledEpochCount < header.Number })
	pool.sentBytes = max(0, pool.sentBytes-networkOperationBytes/len(members.Validators))
	if selected := pool.selectOperations(governance.MaxProposalOperationBytes-pool.sentBytes, true); len(selected) > 0 {
		message := checkpoint.AppendOperations(wire.NewMessage(wire.KindOperations), selected)
		pool.sentBytes += len(message)
		s.output.Send(message, members.Validators[checkpoint.NewLeaderOrder(members, header).GetLeader(0)].PeerID)
	}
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
	state, number := s.config.Ledger.GetGovernance(), s.config.Ledger.GetHeader().Number+1
	s.output.StartJob(protocol.JobService, func() protocol.Completion {
		valid := slices.DeleteFunc(operations, func(encoded []byte) bool {
			_, err := state.ApplyOperation(number, encoded)
			return err != nil
		})
		return func(time.Time) {
			for _, encoded := range valid {
				s.poolOperation(encoded, false)
			}
		}
	})
}
