package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"voltra.dev/voltra/internal/accounting"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// R10: keep the lowest payment ID of each coin, then apply, until none is left, any kept payment
// whose sequence number is next, which is funded, whose payee exists or gets at least MinFirstDeposit,
// whose request is unsettled (R17), and which its register allows (R25). Applying a payment never disables another payer's, because only
// the payer's own next payment lowers its balance, settles its requests or changes its registers. So every order reaches the same result.
//
// No sum overflows: a balance is at most the total supply, which is below 2^63.

// maxAccountCount keeps every index below lane.NoIndex and the created-key table within 2^32 slots.
const maxAccountCount = 3 << 30

const noParticipant = -1

// participant is an account, existing or not, that an eligible payment names.
type participant struct {
	nextSpend, endSpend int32 // its kept payments that are not applied, as a range of execution.spends
	// firstWaiter starts the list, linked by nextWaiter, of the payers that wait for this account to exist.
	firstWaiter, nextWaiter int32
	exists, isChanged       bool
	isQueued, isWaiting     bool
}

// spend is an eligible payment.
type spend struct {
	sequence, amount    uint64
	position            int32 // in execution.eligible
	isRanged, isApplied bool
	isOfReserve         bool
}

// executionMemory holds the arrays that no result refers to. Each execution reuses those of the previous one.
type executionMemory struct {
	references, sortBuffer []uint64
	unsortedSpends         []spend // by position in execution.eligible
	spends                 []spend // by payer, then sequence
	participants           []participant
	payees                 []int32 // the participant that each eligible payment credits
	treeNodes              []protocol.Hash
}

// reuseArray returns length zeroed elements, in the memory of array unless that is too small or far too large.
func reuseArray[T any](array []T, length int) []T {
	if cap(array) < length || cap(array) > 4*length {
		return make([]T, length, length+length/4)
	}
	clear(array[:length])
	return array[:length]
}

type execution struct {
	*executionMemory
	state    *State
	eligible []*lane.Payment
	// missingKeys holds the named keys without an account, ascending. Key i has the provisional index AccountCount+i.
	missingKeys   []payment.Address
	indexes       []uint32  // by participant, ascending
	before, after []Account // by participant
	queue         []int32
}

type executionResult struct {
	applied       []*lane.Payment
	createdKeys   []payment.Address // in the order of their indexes (R12)
	before, after accountList
}

// ListApplicable implements Ledger.
func (s *State) ListApplicable(eligible []*lane.Payment) []*lane.Payment {
	return executePayments(s, &executionMemory{}, eligible, registerValues{}).applied
}

// executePayments computes the effect of eligible on the committed state in O(p log p) time. It modifies no account.
// The result also sets registers, which no payment reads.
func executePayments(state *State, memory *executionMemory, eligible []*lane.Payment, registers registerValues) executionResult {
	e := &execution{executionMemory: memory, state: state, eligible: eligible}
	e.resolveAccounts()
	e.sortBuffer = reuseArray(e.sortBuffer, len(e.references))
	e.groupByAccount(sortByHighHalf(e.references, e.sortBuffer))
	e.loadAccounts()
	e.excludeSettledRequests()
	e.excludeForbiddenSpends()
	for payer := range e.participants {
		for e.enqueuePayer(int32(payer)); len(e.queue) > 0; {
			last := e.queue[len(e.queue)-1]
			e.queue = e.queue[:len(e.queue)-1]
			e.applySpends(last)
		}
	}
	result := e.collectResult()
	e.writeRegisters(&result, registers)
	state.orderKeyRecords(&result)
	return result
}

// resolveAccounts stores two references for each eligible payment, and its spend. A reference is the
// account index in the high half, and in the low half twice the position of the payment, plus 1 for the payee.
func (e *execution) resolveAccounts() {
	e.references, e.unsortedSpends = reuseArray(e.references, 2*len(e.eligible)), reuseArray(e.unsortedSpends, len(e.eligible))
	references, spends := e.references, e.unsortedSpends
	for position, eligible := range e.eligible {
		references[2*position] = uint64(eligible.PayerIndex)<<32 | uint64(2*position)
		references[2*position+1] = uint64(eligible.PayeeIndex)<<32 | uint64(2*position+1)
		spends[position] = spend{sequence: eligible.Sequence, amount: eligible.Amount, position: int32(position), isRanged: eligible.IsRanged(), isOfReserve: eligible.IsOfReserve()}
	}
	// A prefix of the key is stored inline, so that most comparisons of the sort follow no pointer.
	type missingReference struct {
		keyPrefix uint64
		position  int
	}
	var missing []missingReference
	for position, reference := range references {
		if reference>>32 != lane.NoIndex {
			continue
		}
		key := e.getReferencedKey(position)
		if index, isFound := e.state.FindIndex(key); isFound {
			references[position] = uint64(index)<<32 | uint64(position)
		} else {
			missing = append(missing, missingReference{binary.BigEndian.Uint64(key[:]), position})
		}
	}
	slices.SortFunc(missing, func(a, b missingReference) int {
		if a.keyPrefix != b.keyPrefix {
			return cmp.Compare(a.keyPrefix, b.keyPrefix)
		}
		return bytes.Compare(e.getReferencedKey(a.position)[:], e.getReferencedKey(b.position)[:])
	})
	accountCount := uint64(e.state.GetHeader().AccountCount)
	for _, reference := range missing {
		position := reference.position
		if key := e.getReferencedKey(position); len(e.missingKeys) == 0 || e.missingKeys[len(e.missingKeys)-1] != *key {
			e.missingKeys = append(e.missingKeys, *key)
		}
		references[position] = (accountCount+uint64(len(e.missingKeys))-1)<<32 | uint64(position)
	}
	if accountCount+uint64(len(e.missingKeys)) > maxAccountCount {
		// Stopping is safe; leaving out a final payment is not. So many accounts take over 170 GB of memory.
		panic(fmt.Sprintf("ledger: the account count would exceed %d", uint64(maxAccountCount)))
	}
}

func (e *execution) getReferencedKey(position int) *payment.Address {
	if position%2 == 0 {
		return &e.eligible[position/2].Payer
	}
	return &e.eligible[position/2].Payee
}

// sortByHighHalf sorts values by their high 32 bits, with a radix sort unless there are few. It overwrites
// values and sorted, which have the same length, and returns one of them.
func sortByHighHalf(values, sorted []uint64) []uint64 {
	const digitBits, digitCount = 11, 1 << 11
	if len(values) < digitCount/4 {
		slices.Sort(values)
		return values
	}
	for shift := 32; shift < 64; shift += digitBits {
		var offsets [digitCount]int32
		for _, value := range values {
			offsets[value>>shift%digitCount]++
		}
		var total int32
		for digit, count := range &offsets {
			offsets[digit], total = total, total+count
		}
		for _, value := range values {
			offset := &offsets[value>>shift%digitCount]
			sorted[*offset] = value
			*offset++
		}
		values, sorted = sorted, values
	}
	return values
}

// groupByAccount creates one participant for each run of references, with its kept payments.
func (e *execution) groupByAccount(references []uint64) {
	spends := e.unsortedSpends
	e.indexes, e.participants = make([]uint32, 0, len(references)), reuseArray(e.participants, len(references))[:0]
	e.payees, e.spends = reuseArray(e.payees, len(spends)), reuseArray(e.spends, len(spends))[:0]
	for len(references) > 0 {
		index, firstSpend := references[0]>>32, len(e.spends)
		for ; len(references) > 0 && references[0]>>32 == index; references = references[1:] {
			if position := uint32(references[0]); position%2 == 0 {
				e.spends = append(e.spends, spends[position/2])
			} else {
				e.payees[position/2] = int32(len(e.participants))
			}
		}
		if own := e.spends[firstSpend:]; len(own) > 1 {
			slices.SortFunc(own, e.compareSpends)
			kept := slices.CompactFunc(own, func(a, b spend) bool { return a.sequence == b.sequence })
			e.spends = e.spends[:firstSpend+len(kept)]
		}
		e.indexes = append(e.indexes, uint32(index))
		e.participants = append(e.participants,
			participant{nextSpend: int32(firstSpend), endSpend: int32(len(e.spends)), firstWaiter: noParticipant})
	}
}

// compareSpends orders by sequence, then payment ID. One ID can have several valid signatures, which break the tie.
func (e *execution) compareSpends(a, b spend) int {
	if a.sequence != b.sequence {
		return cmp.Compare(a.sequence, b.sequence)
	}
	first, second := e.eligible[a.position], e.eligible[b.position]
	return cmp.Or(bytes.Compare(first.ID[:], second.ID[:]), bytes.Compare(first.Signature[:], second.Signature[:]))
}

// loadAccounts reads the accounts in a loop of independent loads, so that their cache misses overlap.
func (e *execution) loadAccounts() {
	e.before = make([]Account, len(e.indexes))
	existing := e.indexes[:len(e.indexes)-len(e.missingKeys)]
	for position, index := range existing {
		e.before[position] = e.state.GetAccount(index)
	}
	for position := range existing {
		e.participants[position].exists = true
	}
	e.after = slices.Clone(e.before)
}

func (e *execution) enqueuePayer(index int32) {
	if payer := &e.participants[index]; payer.nextSpend < payer.endSpend && payer.exists && !payer.isQueued && !payer.isWaiting {
		payer.isQueued = true
		e.queue = append(e.queue, index)
	}
}

// applySpends applies the payments of one payer until one is not applicable. A payer is queued
// again only by a credit or by the creation of the payee that it waits for, so the total work is linear.
func (e *execution) applySpends(index int32) {
	payer, account := &e.participants[index], &e.after[index]
	for ; payer.nextSpend < payer.endSpend; payer.nextSpend++ {
		next := &e.spends[payer.nextSpend]
		violations := account.CheckDebit(next.sequence, next.amount)
		if violations.HasAny(accounting.CoinSpent) {
			continue // An earlier checkpoint spent the coin.
		}
		if violations != 0 {
			break
		}
		payeeIndex := e.payees[next.position]
		payee := &e.participants[payeeIndex]
		if e.state.rules.CheckCredit(next.amount, func() bool { return payee.exists }) != 0 {
			payer.isWaiting, payer.nextWaiter, payee.firstWaiter = true, payee.firstWaiter, index
			break
		}
		account.ApplyDebit(next.amount)
		e.after[payeeIndex].Balance += next.amount
		next.isApplied, payer.isChanged, payee.isChanged, payee.exists = true, true, true, true
		for ; payee.firstWaiter != noParticipant; payee.firstWaiter = e.participants[payee.firstWaiter].nextWaiter {
			e.participants[payee.firstWaiter].isWaiting = false
			e.enqueuePayer(payee.firstWaiter)
		}
		e.enqueuePayer(payeeIndex)
	}
	payer.isQueued = false
}

func (e *execution) collectResult() executionResult {
	result := executionResult{applied: make([]*lane.Payment, 0, len(e.spends))}
	for _, kept := range e.spends {
		if kept.isApplied {
			result.applied = append(result.applied, e.eligible[kept.position])
		}
	}
	accountCount := e.state.GetHeader().AccountCount
	indexes, before, after := e.indexes[:0], e.before[:0], e.after[:0]
	for position, index := range e.indexes {
		if !e.participants[position].isChanged {
			continue
		}
		if index >= accountCount {
			result.createdKeys = append(result.createdKeys, e.missingKeys[index-accountCount])
			index = accountCount + uint32(len(result.createdKeys)) - 1
		}
		indexes, before = append(indexes, index), append(before, e.before[position])
		after = append(after, e.after[position])
	}
	result.before, result.after = accountList{indexes, before}, accountList{indexes, after}
	return result
}
