package walletstate

// An exact payment at the lower bound passes no coin of another file: such a coin refuses it. One behind an unresolved
// payment applies whoever spends the coins between, so it could pay a request that another file has paid there.
// Send therefore signs it only while the pipeline is open: a fence of this process has verifiably spent a coin, and its
// exact payments have been in flight ever since.
//
// A fence is a filler with a random reference. Two files can sign identical payments of one request, and each one then counts
// that spend as its own. No other file signs a fence, so every other one finds its coin as skipped.

import (
	"slices"

	"voltra.dev/voltra/payment"
)

// minFenceCallCount is the number of waiting calls from which a fence takes fewer round trips than one payment at a time.
const minFenceCallCount = 3

// pipelineState passes the states in order. A doubt about an outcome returns it to pipelineClosed.
type pipelineState uint8

const (
	pipelineClosed pipelineState = iota
	// pipelineReady means that a new exact payment has spent its coin, so a fence does not disturb a file that has won that coin.
	pipelineReady
	pipelineFencing // The fence, or an earlier payment, has no outcome yet.
	pipelineOpen
)

// pipeline is volatile.
type pipeline struct {
	state pipelineState
	fence *entry // the latest one
	// inFlight holds the unresolved exact payments that Send has signed, until one of their tasks ends without an outcome.
	inFlight     map[*entry]struct{}
	waitingCalls map[CallID]struct{}
	// fenceCount counts the signed fences.
	fenceCount int
	// unfundedFenceNumber is the fenceCount of the latest fence that was refused for insufficient funds.
	// Its void opens nothing, because two files can sign the same one.
	unfundedFenceNumber int
}

func (p *pipeline) closeIfIdle() {
	if len(p.inFlight)+len(p.waitingCalls) == 0 {
		p.state = pipelineClosed
	}
}

// recordPipelineSpend follows the evidence that a payment or its void has spent a coin. A running task can still show an earlier coin as skipped.
func (m *Machine) recordPipelineSpend(spender *entry) {
	p := &m.pipeline
	_, isInFlight := p.inFlight[spender]
	delete(p.inFlight, spender)
	switch {
	case p.state == pipelineClosed && isInFlight && !m.hasTaskUpTo(spender.getMinSequence()):
		p.state = pipelineReady
	case p.state == pipelineFencing && p.fence.State == StateFinal && !m.hasTaskUpTo(p.fence.getMinSequence()):
		p.state = pipelineOpen
	}
}

// needsFence reports whether the purchase would wait for a closed pipeline, or is one of many that do.
func (p *purchase) needsFence(m *Machine, reservedCount uint64) bool {
	return m.pipeline.state == pipelineReady && p.reliesOnFile() && !p.IsHandOver && (reservedCount > 0 || len(m.pipeline.waitingCalls)+1 >= minFenceCallCount)
}

func (p *purchase) sendFence(m *Machine, sequence uint64) Reply {
	fields := payment.Payment{
		Sequence: sequence, Payee: m.config.Key.GetAddress(), Amount: 1, Reference: p.FenceReference,
		ExpiresAt: max(p.Request.ExpiresAt, uint64(m.now.Add(DefaultLifetime).Unix())), // The device's clock can be slow.
	}
	fence, err := m.signPayment(fields, Record{IsFiller: true})
	if err != nil {
		return Reply{IsDone: true, Failure: FailureSigner, SignerError: err}
	}
	m.pipeline.state, m.pipeline.fence, m.pipeline.inFlight[fence] = pipelineFencing, fence, struct{}{}
	m.pipeline.fenceCount++
	m.startBackgroundTask(fence, TaskSubmit)
	return p.awaitPipeline(m)
}

// addToPipeline follows the submission of a new exact payment. After one that has not waited for a fence, the next fence needs another spend.
func (p *purchase) addToPipeline(m *Machine) {
	if m.pipeline.inFlight[p.submitted] = struct{}{}; m.pipeline.state != pipelineOpen && p.reliesOnFile() {
		m.pipeline.state = pipelineClosed
	}
}

// closePipeline follows the refusal of a payment and its void. The account proof keeps the waiting calls from signing the same spent coin.
func (m *Machine) closePipeline(displaced *entry) {
	m.pipeline.state = pipelineClosed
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
