package ledger

import (
	"bytes"
	"maps"
	"slices"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// GetRegister implements Ledger.
func (s *State) GetRegister(address *payment.Address) uint64 {
	if index, exists := s.FindIndex(address); exists {
		return s.GetAccount(index).NextSequence
	}
	return 0
}

// registerValues holds the registers that a run of payments has raised above those of the committed snapshot.
type registerValues map[payment.Address]uint64

// applyPayment reports whether the registers allow a payment of a reserve (R25), and if so applies it to them.
func (r registerValues) applyPayment(state *State, spend *lane.Payment) (isAllowed bool) {
	address := spend.GetRegister()
	value := max(r[address], state.GetRegister(&address))
	updated, isAllowed := spend.UpdateRegister(value)
	if isAllowed && updated != value {
		r[address] = updated
	}
	return isAllowed
}

// excludeForbiddenSpends ends each reserve's kept payments before the first one that a register forbids.
// As for R17, the result does not depend on which of them are funded.
func (e *execution) excludeForbiddenSpends() {
	registers := registerValues{}
	for index := range e.participants {
		payer := &e.participants[index]
		for position := payer.nextSpend; position < payer.endSpend; position++ {
			kept := &e.spends[position]
			if kept.isOfReserve && kept.sequence >= e.before[index].NextSequence && !registers.applyPayment(e.state, e.eligible[kept.position]) {
				payer.endSpend = position
			}
		}
	}
}

// writeRegisters adds to result registers, and those that its applied payments raise. New ones follow the accounts that payments create.
func (e *execution) writeRegisters(result *executionResult, registers registerValues) {
	for _, kept := range e.spends {
		if kept.isApplied && kept.isOfReserve {
			registers.applyPayment(e.state, e.eligible[kept.position])
		}
	}
	e.state.createGraceRegister(registers)
	compareKeys := func(a, b payment.Address) int { return bytes.Compare(a[:], b[:]) }
	accountCount, paidKeys, values := e.state.GetHeader().AccountCount, result.createdKeys, map[uint32]uint64{}
	for _, address := range slices.SortedFunc(maps.Keys(registers), compareKeys) {
		index, exists := e.state.FindIndex(&address)
		if !exists {
			offset, isPaid := slices.BinarySearchFunc(paidKeys, address, compareKeys)
			if !isPaid {
				offset, result.createdKeys = len(result.createdKeys), append(result.createdKeys, address)
			}
			index = accountCount + uint32(offset)
		}
		values[index] = registers[address]
	}
	if len(values) > 0 {
		result.setSequences(e.state, values)
	}
}

// setSequences sets the NextSequence of the accounts with the indexes in values, and adds them to the changed ones.
func (r *executionResult) setSequences(state *State, values map[uint32]uint64) {
	indexes := slices.AppendSeq(slices.Clone(r.after.indexes), maps.Keys(values))
	slices.Sort(indexes)
	indexes = slices.Compact(indexes)
	before, after, oldPosition := make([]Account, len(indexes)), make([]Account, len(indexes)), 0
	for position, index := range indexes {
		if oldPosition < len(r.after.indexes) && r.after.indexes[oldPosition] == index {
			before[position], after[position] = r.before.accounts[oldPosition], r.after.accounts[oldPosition]
			oldPosition++
		} else if index < state.GetHeader().AccountCount {
			before[position] = state.GetAccount(index)
			after[position] = before[position]
		}
		if value, isRegister := values[index]; isRegister {
			after[position].NextSequence = value
		}
	}
	r.before, r.after = accountList{indexes, before}, accountList{indexes, after}
}
