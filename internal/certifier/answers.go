package certifier

import (
	"cmp"
	"slices"
	"time"

	"voltra.dev/voltra/internal/batchcert"
	"voltra.dev/voltra/internal/protocol"
)

// answerPart holds the statements of one aggregator in a verification job.
type answerPart struct {
	aggregator protocol.ValidatorIndex
	statements []signedStatement
	isForged   bool
}

// handleAnswer stores the signatures of an aggregator that was asked, while an entry needs more.
func (c *Certifier) handleAnswer(from protocol.ValidatorIndex, state *laneState, subject batchcert.Subject, groups []batchcert.Group) {
	offset := slices.IndexFunc(c.fetches, func(current *fetch) bool {
		return current.batch.lane == state && current.batch.subject == subject && current.findAsked(from) >= 0
	})
	if offset < 0 {
		return
	}
	current := c.fetches[offset]
	source := &current.asked[current.findAsked(from)]
	current.answerTick = cmp.Or(current.answerTick, c.tickCount)
	for _, group := range groups {
		for _, signature := range group.Signatures {
			current.countSigner(source, signature.Position)
		}
		if len(current.awaited) > 0 {
			shared := c.newClaim(&subject, group.Excluded)
			source.unverified.reserveStatements(len(source.unverified.statements) + max(source.missingCount, 0) + len(group.Signatures))
			for _, signature := range group.Signatures {
				source.unverified.addStatement(signedStatement{claim: shared, Signature: signature})
			}
		}
	}
	c.startVerification(current, c.rule.Threshold)
}

// isUseful reports whether a statement is a member's first, or covers an awaited entry that its present one excludes.
// The number of exclusions cannot decide, because a faulty member can give each aggregator another statement.
func (f *fetch) isUseful(position uint8, excluded []uint16) bool {
	offset := f.findStatement(position)
	return offset < 0 || slices.ContainsFunc(f.awaited, func(index uint16) bool {
		return batchcert.IsExcluded(f.statements[offset].excluded, index) && !batchcert.IsExcluded(excluded, index)
	})
}

// countOffered returns the number of members of which a verified or an unverified statement is here.
func (f *fetch) countOffered() (count int) {
	ends := f.ends
	for offset := range f.asked {
		for position, end := range &f.asked[offset].unverified.ends {
			ends[position] |= end
		}
	}
	for _, end := range &ends {
		count += min(int(end), 1)
	}
	return count
}

// takeParts removes one useful statement of each member from the unverified ones, and drops those that are not useful.
func (c *Certifier) takeParts(current *fetch) (parts []answerPart) {
	var isTaken positionSet
	taken := make([]signedStatement, 0, current.countOffered())
	for offset := range current.asked {
		source, start := &current.asked[offset], len(taken)
		source.unverified.removeStatements(func(statement *signedStatement) bool {
			if !current.isUseful(statement.Position, statement.excluded) {
				return true
			}
			if isTaken.hasPosition(statement.Position) {
				return false
			}
			isTaken.addPosition(statement.Position)
			taken = append(taken, *statement)
			return true
		})
		if len(taken) > start {
			parts = append(parts, answerPart{aggregator: source.validator, statements: taken[start:]})
		}
	}
	return parts
}

// startVerification reports whether it has started a job. It waits for the statements of minCount members, because a group
// of signatures has a high fixed cost. A minCount of 0 is for a retry, which follows the job and then asks for less.
func (c *Certifier) startVerification(current *fetch, minCount int) bool {
	for offset := range current.asked {
		if source := &current.asked[offset]; len(current.awaited) == 0 || c.forgers.HasPeer(source.validator) {
			source.unverified = statementSet{}
		}
	}
	if current.isVerifying || len(current.awaited) == 0 || current.countOffered() < minCount {
		return false
	}
	parts, keyring, committee := c.takeParts(current), c.config.Keyring, current.batch.lane.committee
	if current.isVerifying = len(parts) > 0; current.isVerifying {
		c.config.Actions.StartJob(protocol.JobProof, func() protocol.Completion {
			markForgedParts(keyring, committee, parts)
			return func(now time.Time) { c.finishVerification(now, current, parts, minCount == 0) }
		})
	}
	return current.isVerifying
}

// markForgedParts runs in a job.
func markForgedParts(keyring protocol.Keyring, committee []protocol.ValidatorIndex, parts []answerPart) {
	count := 0
	for _, part := range parts {
		count += len(part.statements)
	}
	signatures := make([]protocol.SignedDigest, 0, count)
	for _, part := range parts {
		for offset := range part.statements {
			signatures = append(signatures, part.statements[offset].getSignedDigest(committee))
		}
	}
	if protocol.VerifyStrictly(keyring, signatures...) {
		return
	}
	for offset := range parts {
		part := &parts[offset]
		part.isForged, signatures = !protocol.VerifyStrictly(keyring, signatures[:len(part.statements)]...), signatures[len(part.statements):]
	}
}

func (c *Certifier) finishVerification(now time.Time, current *fetch, parts []answerPart, isRetry bool) {
	current.isVerifying = false
	current.reserveStatements(c.rule.Threshold)
	for _, part := range parts {
		if part.isForged {
			c.forgers.AddPeer(part.aggregator)
		} else {
			current.addStatements(part.statements...)
		}
	}
	awaitedCount := len(current.awaited)
	if current.awaited = c.removeCovered(current, current.awaited); isRetry {
		c.retryRequest(current)
	}
	c.sendDueRequest(current)
	c.startVerification(current, c.rule.Threshold)
	if len(current.awaited) < awaitedCount {
		if current.completedTick == 0 {
			current.completedTick = c.tickCount
		}
		c.config.OnCompleted(now)
	}
}
