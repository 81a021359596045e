package walletstate

// An exact payment at the lower bound passes no coin of another file: such a coin refuses it. One behind an unresolved
// payment applies whoever spends the coins between, so it could pay a request that another file has paid there.
// Send therefore signs it only while the pipeline is open: a new exact payment of this process has verifiably spent
// the account's next coin, and such payments have been in flight ever since.

import (
	"slices"

	"voltra.dev/voltra/payment"
)

// pipeline is volatile.
type pipeline struct {
	isOpen bool
	// inFlight holds the unresolved exact payments that Send has signed, until one of their tasks ends without an outcome.
	inFlight     map[*entry]struct{}
	waitingCalls map[CallID]struct{}
}

func (p *pipeline) closeIfIdle() { p.isOpen = p.isOpen && len(p.inFlight)+len(p.waitingCalls) > 0 }

// recordPipelineSpend follows the evidence that a payment or its void has spent a coin.
func (m *Machine) recordPipelineSpend(spender *entry) {
	if _, isInFlight := m.pipeline.inFlight[spender]; isInFlight && !m.pipeline.isOpen { // A running task can still show an earlier coin as skipped.
		m.pipeline.isOpen = !m.hasTaskUpTo(spender.getMinSequence())
	}
	delete(m.pipeline.inFlight, spender)
}

// closePipeline follows the refusal of a payment and its void. The account proof keeps the waiting calls from signing the same spent coin.
func (m *Machine) closePipeline(displaced *entry) {
	m.pipeline.isOpen = false
	if clear(m.pipeline.inFlight); len(m.pipeline.waitingCalls) > 0 && displaced.Reason == payment.ReasonConflict {
		m.proveClosed(displaced, certificationTimeout)
	}
}

func (m *Machine) hasTaskUpTo(sequence uint64) bool {
	return slices.ContainsFunc(m.unresolved[:m.countUnresolvedUpTo(sequence)], (*entry).hasTask)
}

// awaitPipeline waits for the outcomes of the earlier payments, or fails if no task asks for one.
func (p *purchase) awaitPipeline(m *Machine) Reply {
	if len(m.tasks) == 0 {
		return Reply{IsDone: true, Failure: FailureEarlierUnknown}
	}
	m.pipeline.waitingCalls[p.Call] = struct{}{}
	return m.awaitTask()
}

// yieldsToPipeline reports whether a ranged payment waits for an exact one, which a stream of ranged ones would starve.
func (p *purchase) yieldsToPipeline(m *Machine) bool {
	return p.isRanged() && !p.IsHandOver && len(m.pipeline.waitingCalls) > 0 && len(m.pipeline.inFlight) == 0 && p.earlierDeadline.After(m.now)
}
