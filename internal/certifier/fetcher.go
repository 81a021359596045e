package certifier

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/batchcert"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// The timeouts of a gateway are in rounds. A certificate follows the gateway's own outcome by two hops, each shorter than a round.
const (
	retryRounds   = 3
	timeoutRounds = 2 * retryRounds
)

// fetch is a gateway's state for the certificates of one batch.
type fetch struct {
	tally
	batch *batchState
	// awaited holds the requested entries that are not covered. The next tick asks for unsent, and if isRetryDue for all.
	awaited, unsent []uint16
	isRetryDue      bool
	// asked is empty between the ranking of the aggregators and the next request.
	asked []askedAggregator
	// answered lists those of asked that have sent a full answer, in that order.
	answered []protocol.ValidatorIndex
	// completedTick is that of the first completion since asked was empty, or 0.
	completedTick int
	// answerTick is that of the first datagram of an answer since the latest request, or 0.
	answerTick  int
	isVerifying bool // in a job
	isListed    bool // in Certifier.fetches
}

type askedAggregator struct {
	validator protocol.ValidatorIndex
	// missingCount is the number of members that a full answer needs beyond those in received.
	missingCount int
	received     positionSet
	unverified   statementSet
}

func (f *fetch) findAsked(validator protocol.ValidatorIndex) int {
	return slices.IndexFunc(f.asked, func(asked askedAggregator) bool { return asked.validator == validator })
}

func (f *fetch) listAsked() []protocol.ValidatorIndex {
	validators := make([]protocol.ValidatorIndex, len(f.asked))
	for offset := range f.asked {
		validators[offset] = f.asked[offset].validator
	}
	return validators
}

// countSigner records that source has sent the signature of the member at position.
func (f *fetch) countSigner(source *askedAggregator, position uint8) {
	if !source.received.hasPosition(position) {
		source.received.addPosition(position)
		if source.missingCount--; source.missingCount == 0 {
			f.answered = append(f.answered, source.validator)
		}
	}
}

// hasLostAnswer reports whether answers have begun, and lack a threshold of members a whole round later.
// An answer leaves in one burst, so the rest is lost or withheld.
func (c *Certifier) hasLostAnswer(current *fetch) bool {
	return current.answerTick > 0 && c.tickCount > current.answerTick && current.countOffered() < c.rule.Threshold
}

func (c *Certifier) listFetch(listed *fetch) {
	if !listed.isListed {
		listed.isListed, c.fetches = true, append(c.fetches, listed)
	}
}

// SendRequests sends the requests that Ticket.Await has queued.
func (c *Certifier) SendRequests() {
	for _, current := range c.fetches {
		c.sendDueRequest(current)
	}
}

// sendDueRequest waits for any verification, which can make a request unnecessary.
func (c *Certifier) sendDueRequest(current *fetch) {
	switch {
	case current.isVerifying:
	case current.isRetryDue:
		if !c.startVerification(current, 0) {
			c.retryRequest(current)
		}
	case len(current.unsent) > 0:
		if current.unsent = c.removeCovered(current, current.unsent); len(current.asked) == 0 && len(current.unsent) > 0 {
			c.addAggregators(current)
		}
		c.sendRequest(current, current.unsent)
		current.unsent = nil
	}
}

// retryRequest asks the same aggregators again, which repairs a loss, and others that replace faulty ones.
func (c *Certifier) retryRequest(current *fetch) {
	if current.isRetryDue, current.unsent = false, nil; len(current.awaited) > 0 {
		c.addAggregators(current)
		c.sendRequest(current, current.awaited)
	}
}

func (c *Certifier) removeCovered(current *fetch, indexes []uint16) []uint16 {
	return slices.DeleteFunc(indexes, func(index uint16) bool { return current.countSigners(index) >= c.rule.Threshold })
}

// Tick ends each round of a gateway. It sends the queued requests, and ranks the aggregators of completed ones.
func (c *Certifier) Tick(now time.Time) {
	c.forgers.AdvanceTime(now)
	c.SendRequests()
	c.tickCount++
	c.fetches = slices.DeleteFunc(c.fetches, func(current *fetch) bool {
		state := current.batch.lane
		if current.completedTick > 0 && c.tickCount-current.completedTick >= retryRounds {
			answered := slices.DeleteFunc(current.answered, c.forgers.HasPeer)
			if len(answered) > 0 {
				c.rankings[state.lane].recordAnswers(state.aggregators, current.listAsked(), answered)
			}
			if current.answered, current.completedTick = nil, 0; len(current.awaited) == 0 {
				current.asked = nil
			}
		}
		current.isListed = len(current.asked) > 0 && c.isServed(state.epoch)
		return !current.isListed
	})
}

func (c *Certifier) addAggregators(current *fetch) {
	state := current.batch.lane
	isExcluded := func(aggregator protocol.ValidatorIndex) bool {
		return c.forgers.HasPeer(aggregator) || current.findAsked(aggregator) >= 0
	}
	for _, aggregator := range c.rankings[state.lane].chooseAggregators(state.aggregators, isExcluded) {
		current.asked = append(current.asked, askedAggregator{validator: aggregator, missingCount: c.rule.Threshold - len(current.statements)})
	}
}

func (c *Certifier) sendRequest(current *fetch, indexes []uint16) {
	recipients := current.listAsked()
	for chunk := range slices.Chunk(indexes, maxRequestIndexes) {
		current.answerTick = 0
		sent := request{indexes: chunk}
		for offset := range current.statements {
			statement := &current.statements[offset]
			if !slices.ContainsFunc(chunk, func(index uint16) bool { return batchcert.IsExcluded(statement.excluded, index) }) {
				sent.held.addPosition(statement.Position)
			}
		}
		c.config.Actions.Send(sent.appendEncoding(encodePrefix(wire.KindBatchCertificateRequest, current.batch.lane.lane, &current.batch.subject)), recipients...)
	}
}
