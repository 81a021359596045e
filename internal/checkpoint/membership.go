package checkpoint

import (
	"bytes"
	"cmp"
	"slices"

	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// maxOperationsSize is the most bytes that AppendOperations adds to a valid proposal.
const maxOperationsSize = governance.MaxProposalOperationBytes + 3*governance.MaxProposalOperations

// AppendOperations appends each operation with a length prefix.
func AppendOperations(encoded []byte, operations [][]byte) []byte {
	for _, operation := range operations {
		encoded = wire.AppendBytes(encoded, operation)
	}
	return encoded
}

// ReadOperations reads operations up to the end of the input. It fails the reader beyond the limits of one proposal.
func ReadOperations(reader *wire.Reader) (operations [][]byte) {
	for totalBytes := 0; reader.CountRemaining() > 0; {
		operation := bytes.Clone(reader.ReadBytes())
		operations, totalBytes = append(operations, operation), totalBytes+len(operation)
		if len(operations) > governance.MaxProposalOperations || totalBytes > governance.MaxProposalOperationBytes {
			reader.Fail()
		}
	}
	return operations
}

// ApplyOperations returns the governance state of the snapshot after state, whose proposal has operations.
func ApplyOperations(state ledger.Ledger, operations [][]byte) *governance.State {
	previous := state.GetHeader()
	return state.GetGovernance().ApplyCheckpoint(governance.Checkpoint{
		Number: previous.Number + 1, PreviousTimeMillis: previous.TimeMillis, PreviousPaymentCount: int(previous.PaymentCount), Operations: operations,
	})
}

// DisableVoting ends the reports, votes and proposals, because a later checkpoint is known to be certified (R20).
func (c *Coordinator) DisableVoting() { c.isVoting, c.leaderships = false, nil }

func (c *Coordinator) selectOperations() [][]byte {
	if c.config.SelectOperations == nil {
		return nil
	}
	return c.config.SelectOperations()
}

// translateSeats returns the indexes in next of the seats at indexes of previous, in ascending order. So new keys lift no ban, as in a handover.
func translateSeats(indexes []protocol.ValidatorIndex, previous, next *membership.Configuration) (translated []protocol.ValidatorIndex) {
	isListed := make(map[membership.SeatID]bool, len(indexes))
	for _, index := range indexes {
		isListed[previous.Validators[index].SeatID] = true
	}
	for index := range next.Validators {
		if isListed[next.Validators[index].SeatID] {
			translated = append(translated, protocol.ValidatorIndex(index))
		}
	}
	return translated
}

// translateSchedule converts the schedule of a boundary from the validator indexes of previous to those of next (R12).
// A role without a holder goes to a reporter of the boundary if possible, because a newcomer seals no batch at first.
func translateSchedule(schedule ledger.Schedule, previous, next *membership.Configuration, reporters []protocol.ValidatorIndex) ledger.Schedule {
	nextIndexes := make(map[membership.PeerID]protocol.ValidatorIndex, len(next.Validators))
	for index := range next.Validators {
		nextIndexes[next.Validators[index].PeerID] = protocol.ValidatorIndex(index)
	}
	translateIndexes := func(indexes []protocol.ValidatorIndex) (translated []protocol.ValidatorIndex) {
		for _, index := range indexes {
			if nextIndex, isMember := nextIndexes[previous.Validators[index].PeerID]; isMember {
				translated = append(translated, nextIndex)
			}
		}
		return translated
	}
	banned, reporters := slices.Sorted(slices.Values(translateIndexes(schedule.Banned))), translateIndexes(reporters)
	if previous.ProtocolVersion >= wire.Version10 {
		banned = translateSeats(schedule.Banned, previous, next)
	}
	// A lower rank is preferred: the present batchers, the reporters, all others, and last the banned validators.
	ranks := make([]int, len(next.Validators))
	for _, group := range []struct {
		indexes []protocol.ValidatorIndex
		rank    int
	}{{reporters, -1}, {translateIndexes(schedule.Batchers[1]), -2}, {banned, 1}} {
		for _, index := range group.indexes {
			ranks[index] = group.rank
		}
	}
	order := shuffleValidators(next, batcherOrderDomain, next.FirstEpoch)
	slices.SortStableFunc(order, func(first, second protocol.ValidatorIndex) int { return cmp.Compare(ranks[first], ranks[second]) })
	batchers := order[:next.LaneCount]
	return ledger.Schedule{Batchers: [2][]protocol.ValidatorIndex{batchers, batchers}, Leaders: translateIndexes(schedule.Leaders), Banned: banned}
}
