package certifier

import (
	"slices"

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
	isListed      bool // in Certifier.fetches
}

type askedAggregator struct {
	validator protocol.ValidatorIndex
	// missingCount is the number of members that a full answer needs beyond those in received.
	missingCount int
	received     positionSet
	unverified   tally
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

// isUseful reports whether a statement is a member's first, or covers an awaited entry that its present one excludes.
// The number of exclusions cannot decide, because a faulty member can give each aggregator another statement.
func (f *fetch) isUseful(position uint8, excluded []uint16) bool {
	offset := f.findStatement(position)
	return offset < 0 || slices.ContainsFunc(f.awaited, func(index uint16) bool {
		return batchcert.IsExcluded(f.statements[offset].excluded, index) && !batchcert.IsExcluded(excluded, index)
	})
}

func (c *Certifier) listFetch(listed *fetch) {
	if !listed.isListed {
		listed.isListed, c.fetches = true, append(c.fetches, listed)
	}
}

// SendRequests sends the requests that Ticket.Await has queued.
func (c *Certifier) SendRequests() {
	for _, current := range c.fetches {
		switch isCovered := func(index uint16) bool { return current.countSigners(index) >= c.rule.Threshold }; {
		case current.isRetryDue:
			current.isRetryDue, current.unsent = false, nil
			// The aggregators that were asked repair a loss, and others replace faulty ones.
			c.verifyAllAnswers(current, 0)
			c.addAggregators(current)
			c.sendRequest(current, current.awaited)
		case len(current.unsent) > 0:
			if current.unsent = slices.DeleteFunc(current.unsent, isCovered); len(current.asked) == 0 && len(current.unsent) > 0 {
				c.addAggregators(current)
			}
			c.sendRequest(current, current.unsent)
			current.unsent = nil
		}
	}
}

// Tick ends each round of a gateway. It sends the queued requests, and ranks the aggregators of completed ones.
func (c *Certifier) Tick() {
	c.SendRequests()
	c.tickCount++
	c.fetches = slices.DeleteFunc(c.fetches, func(current *fetch) bool {
		state := current.batch.lane
		if current.completedTick > 0 && c.tickCount-current.completedTick >= retryRounds {
			answered := slices.DeleteFunc(current.answered, func(aggregator protocol.ValidatorIndex) bool { return c.hasForged[aggregator] })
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
		return c.hasForged[aggregator] || current.findAsked(aggregator) >= 0
	}
	for _, aggregator := range c.rankings[state.lane].chooseAggregators(state.aggregators, isExcluded) {
		current.asked = append(current.asked, askedAggregator{validator: aggregator, missingCount: c.rule.Threshold - len(current.statements)})
	}
}

func (c *Certifier) sendRequest(current *fetch, indexes []uint16) {
	recipients := current.listAsked()
	for chunk := range slices.Chunk(indexes, maxRequestIndexes) {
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

// handleAnswer stores the signatures of an aggregator that was asked, while an entry needs more.
func (c *Certifier) handleAnswer(from protocol.ValidatorIndex, state *laneState, subject batchcert.Subject, groups []batchcert.Group) (hasCompleted bool) {
	offset := slices.IndexFunc(c.fetches, func(current *fetch) bool {
		return current.batch.lane == state && current.batch.subject == subject && current.findAsked(from) >= 0
	})
	if offset < 0 {
		return false
	}
	current := c.fetches[offset]
	source := &current.asked[current.findAsked(from)]
	for _, group := range groups {
		digest := subject.ComputeDigest(c.config.Members.NetworkID, group.Excluded)
		for _, signature := range group.Signatures {
			if current.countSigner(source, signature.Position); len(current.awaited) > 0 {
				source.unverified.addStatement(signedStatement{Signature: signature, excluded: group.Excluded, digest: digest})
			}
		}
	}
	awaitedCount := len(current.awaited)
	c.verifyAllAnswers(current, c.rule.Threshold)
	if hasCompleted = len(current.awaited) < awaitedCount; hasCompleted && current.completedTick == 0 {
		current.completedTick = c.tickCount
	}
	return hasCompleted
}

// verifyAllAnswers does nothing until it can give minCount statements, because a group of signatures has a high fixed cost.
func (c *Certifier) verifyAllAnswers(current *fetch, minCount int) {
	for c.verifyAnswers(current, minCount) {
		current.awaited = slices.DeleteFunc(current.awaited, func(index uint16) bool { return current.countSigners(index) >= c.rule.Threshold })
	}
}

// verifyAnswers verifies one useful statement of each member. It reports whether it has stored statements or found a forger.
func (c *Certifier) verifyAnswers(current *fetch, minCount int) (hasChanged bool) {
	var isChosen positionSet
	chosen, signatures := make([][]signedStatement, len(current.asked)), make([]protocol.SignedDigest, 0, c.rule.Size)
	ends := make([]int, len(current.asked))
	for offset := range current.asked {
		source := &current.asked[offset]
		source.unverified.removeStatements(func(statement *signedStatement) bool {
			return len(current.awaited) == 0 || c.hasForged[source.validator] || !current.isUseful(statement.Position, statement.excluded)
		})
		for _, statement := range source.unverified.statements {
			if !isChosen.hasPosition(statement.Position) {
				isChosen.addPosition(statement.Position)
				chosen[offset], signatures = append(chosen[offset], statement), append(signatures, statement.getSignedDigest(current.batch.lane.committee))
			}
		}
		ends[offset] = len(signatures)
	}
	if len(signatures) == 0 || len(current.statements)+len(signatures) < minCount {
		return false
	}
	areAllValid := protocol.VerifyStrictly(c.config.Keyring, signatures...)
	for offset, statements := range chosen {
		if len(statements) > 0 && !areAllValid && !protocol.VerifyStrictly(c.config.Keyring, signatures[ends[offset]-len(statements):ends[offset]]...) {
			c.hasForged[current.asked[offset].validator] = true
			continue
		}
		var isStored positionSet
		for _, statement := range statements {
			current.addStatement(statement)
			isStored.addPosition(statement.Position)
		}
		current.asked[offset].unverified.removeStatements(func(statement *signedStatement) bool { return isStored.hasPosition(statement.Position) })
	}
	return true
}
