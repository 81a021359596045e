package simulator

import (
	"encoding/binary"

	"voltra.dev/voltra/internal/lab/processor"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// maxComparedInputValidators is the validator count up to which Prepare reads every eligible payment ID,
// so that validators that derive different payments from one proposal get different roots.
const maxComparedInputValidators = 256

// ledgerVersion is an immutable snapshot that all validators at its root share.
type ledgerVersion struct {
	state      *ledger.State
	root       protocol.Hash
	transition *ledger.Transition // nil at the genesis
}

// sharedLedger implements ledger.Ledger for one validator by moving between shared versions.
type sharedLedger struct {
	*ledger.State       // that of committed
	committed, prepared *ledgerVersion
	cache               protocol.Cache
	comparesInputs      bool
	meter               *processor.Meter // nil without processor costs
}

func (l *sharedLedger) GetAccount(index uint32) ledger.Account {
	l.meter.CountWork(processor.UnitAccountRead, 1)
	return l.State.GetAccount(index)
}

func (l *sharedLedger) ListApplicable(eligible []*lane.Payment) []*lane.Payment {
	l.meter.CountWork(processor.UnitAccountRead, len(eligible))
	return l.State.ListApplicable(eligible)
}

func (l *sharedLedger) FindIndex(key *payment.Address) (uint32, bool) {
	l.meter.CountWork(processor.UnitPackedKey, 1)
	return l.State.FindIndex(key)
}

func (l *sharedLedger) Prepare(input ledger.Input) *ledger.Transition {
	if l.prepared != nil {
		panic("simulator: Prepare called before the Commit of the previous transition")
	}
	var idSum uint64
	if l.comparesInputs {
		for _, eligible := range input.Eligible {
			idSum += binary.LittleEndian.Uint64(eligible.ID[:])
		}
	}
	summary := binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(nil, input.TimeMillis), uint64(len(input.Eligible))), idSum)
	for _, list := range [][]protocol.ValidatorIndex{input.Schedule.Batchers[0], input.Schedule.Batchers[1], input.Schedule.Leaders, input.Schedule.Banned} {
		summary = binary.AppendUvarint(summary, uint64(len(list)))
		for _, index := range list {
			summary = binary.BigEndian.AppendUint16(summary, index)
		}
	}
	getKey := func() protocol.Hash {
		return protocol.ComputeDigest("", payment.NetworkID{}, l.committed.root[:], input.Key[:], summary)
	}
	l.prepared = protocol.Memoize(l.cache, "simulator.ledger", getKey, func() *ledgerVersion {
		l.meter.CountWork(processor.UnitExecutedPayment, len(input.Eligible))
		state := l.Clone()
		transition := state.Prepare(input)
		state.Commit(transition)
		return &ledgerVersion{state: state, root: transition.Header.ComputeRoot(), transition: transition}
	})
	return l.prepared.transition
}

func (l *sharedLedger) Commit(transition *ledger.Transition) {
	if l.prepared == nil || l.prepared.transition != transition {
		panic("simulator: Commit called with a transition that is not the result of the last Prepare")
	}
	l.State, l.committed, l.prepared = l.prepared.state, l.prepared, nil
}
