package simulator

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/protocol"
)

// A read asks readFanout gateways at once, and another after each failure and each readHedgeDelay. maxQueryWait is that of a node.
const (
	readFanout     = 3
	readHedgeDelay = 300 * time.Millisecond
	readTimeout    = 2 * time.Second
	maxQueryWait   = 600 * time.Millisecond
)

// accountRead models an unproven read of the sequence number at several gateways. It runs on the shard of its sale.
type accountRead struct {
	sale *sale
	// unusedGateways holds indexes into the gateways of the terminal, the best first.
	unusedGateways []int
	sequences      []uint64
	openCount      int
	isEnded        bool
}

// accountQuery is one request of an accountRead.
type accountQuery struct {
	read        *accountRead
	requestedAt time.Time
	sequence    uint64
}

// startAccountRead submits the payment once two answers agree, three have arrived, or the read has failed.
func (s *sale) startAccountRead() {
	read := &accountRead{sale: s, unusedGateways: s.terminal.policy.GetBestGateways(len(s.terminal.gateways))}
	for range readFanout - 1 {
		read.sendQuery()
	}
	read.sendHedges()
	s.terminal.shard.scheduleCall(roundToSteps(readTimeout), read.endRead)
}

func (r *accountRead) sendHedges() {
	if !r.isEnded {
		r.sendQuery()
		r.sale.terminal.shard.scheduleCall(roundToSteps(readHedgeDelay), r.sendHedges)
	}
}

func (r *accountRead) sendQuery() {
	if r.isEnded || len(r.unusedGateways) == 0 {
		return
	}
	var index protocol.ValidatorIndex
	index, r.unusedGateways = r.sale.terminal.gateways[r.unusedGateways[0]], r.unusedGateways[1:]
	r.openCount++
	r.sale.sendToGateway(index, func(target *validator) { target.receiveQuery(&accountQuery{read: r}) })
}

func (r *accountRead) handleSequence(sequence uint64) {
	isConfirmed := slices.Contains(r.sequences, sequence)
	r.sequences = append(r.sequences, sequence)
	if r.openCount--; isConfirmed || len(r.sequences) == readFanout || r.openCount == 0 {
		r.endRead()
	}
}

func (r *accountRead) handleFailure() {
	r.sendQuery()
	if r.openCount--; r.openCount == 0 {
		r.endRead()
	}
}

func (r *accountRead) endRead() {
	if !r.isEnded {
		r.isEnded = true
		r.sale.startSubmission()
	}
}

func (v *validator) receiveQuery(query *accountQuery) {
	switch running := v.process; {
	case running == nil:
		if v.refusesConnections {
			v.sendToTerminal(query.read.sale, 0, query.read.handleFailure)
		}
	case running.isBlocked():
		running.deferCall(func() { v.receiveQuery(query) })
	default:
		v.markTouched()
		if query.requestedAt = v.getClock(); !v.answerQuery(query) {
			running.waitingQueries = append(running.waitingQueries, query)
		}
	}
}

// answerWaitingQueries runs after each tick.
func (v *validator) answerWaitingQueries() {
	v.process.waitingQueries = slices.DeleteFunc(v.process.waitingQueries, v.answerQuery)
}

// answerQuery returns false if the account is not current yet and the query can wait.
func (v *validator) answerQuery(query *accountQuery) (isAnswered bool) {
	running, payer := v.process, query.read.sale.payment.Payer
	switch isReady := running.machine.GetStatus().IsReady; {
	case isReady && running.machine.IsAccountCurrent(query.requestedAt, payer):
		account, _ := running.machine.GetAccount(payer)
		query.sequence, running.answeredQueries = account.NextSequence, append(running.answeredQueries, query)
	case isReady && v.getClock().Sub(query.requestedAt) < maxQueryWait:
		return false
	default:
		v.sendToTerminal(query.read.sale, 0, query.read.handleFailure)
	}
	return true
}

func (v *validator) sendAccount(query *accountQuery) {
	v.sendToTerminal(query.read.sale, 0, func() { query.read.handleSequence(query.sequence) })
}
