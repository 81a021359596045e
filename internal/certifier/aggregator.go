package certifier

import (
	"encoding/binary"
	"slices"
	"time"

	"voltra.dev/voltra/internal/batchcert"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

const (
	aggregatorDomain = "voltra/aggregator/1"
	// Each aggregator of a lane costs a datagram from each signer, and serves about validatorsPerAggregator gateways.
	// A gateway needs two honest ones, which 0.16% of the lanes with minAggregatorCount lack.
	validatorsPerAggregator                = 125
	minAggregatorCount, maxAggregatorCount = 6, 16
	// rotationEpochs is the time between two changes of an aggregator. Gateways need much less to learn which ones answer.
	rotationEpochs = 64
	// answersPerSecond is about what an aggregator sends at 15,000 payments/s with a till for each.
	answersPerSecond = 1200
	// requestsPerSecond is the most that all gateways together send for one lane at that load.
	requestsPerSecond = 2 * 15_000 / 8
	// answerPeriodSeconds covers enough requests of one gateway that chance rarely doubles their number.
	answerPeriodSeconds = 2
	// maxWaitingIndexes bounds the entries of one batch for which one gateway waits. Its other entries are covered
	// unless a statement excludes them.
	maxWaitingIndexes = 4 * maxRequestIndexes
)

func countAggregators(validatorCount int) int {
	return min(max(validatorCount/validatorsPerAggregator, minAggregatorCount), maxAggregatorCount)
}

// ListAggregators returns the aggregators of a lane, by slot. They are distinct, because each slot has its own residue class.
func ListAggregators(members *membership.Configuration, epoch uint64, laneIndex uint8) []protocol.ValidatorIndex {
	validatorCount := uint64(len(members.Validators))
	aggregators := make([]protocol.ValidatorIndex, countAggregators(len(members.Validators)))
	slotCount := uint64(len(aggregators))
	for slot := range slotCount {
		term := (epoch/rotationEpochs + slot) / slotCount
		draw := protocol.ComputeDigest(aggregatorDomain, members.NetworkID, binary.BigEndian.AppendUint64([]byte{laneIndex, byte(slot)}, term))
		aggregators[slot] = protocol.ValidatorIndex(binary.BigEndian.Uint64(draw[:])%(validatorCount/slotCount)*slotCount + slot)
	}
	return aggregators
}

// getAnswerLimits reserves twice the mean need of a gateway, so that the faulty ones, with all of the shared part, exclude no ordinary gateway.
func getAnswerLimits(validatorCount int) peerbudget.Limits {
	const minReservedCount = 10
	return peerbudget.Limits{
		Reserved: max(minReservedCount, 2*requestsPerSecond*answerPeriodSeconds/validatorCount), Shared: answersPerSecond * answerPeriodSeconds, Period: answerPeriodSeconds * time.Second,
	}
}

// aggregation holds the statements and the open requests of one batch.
type aggregation struct {
	tally
	waiting []waitingRequest
}

// waitingRequestLimits counts the waitingRequests of one lane in one epoch. Only a checkpoint frees those of a batch that
// nobody signs. An aggregation without a statement has one, so this also bounds those.
var waitingRequestLimits = peerbudget.Limits{Reserved: 32, Shared: 1 << 14}

type waitingRequest struct {
	request
	gateway protocol.ValidatorIndex
}

func (l *laneState) getAggregation(subject batchcert.Subject) *aggregation {
	if l.aggregations[subject] == nil {
		l.aggregations[subject] = &aggregation{}
	}
	return l.aggregations[subject]
}

func (c *Certifier) handleStatement(now time.Time, from protocol.ValidatorIndex, state *laneState, subject batchcert.Subject, group batchcert.Group) {
	signature := group.Signatures[0]
	if state.committee[signature.Position] != from || !slices.Contains(state.aggregators, c.config.Self) {
		return
	}
	if state.aggregations[subject] == nil {
		if int(state.createdCounts[signature.Position]) >= c.config.Members.MaxEpochBatches {
			return
		}
		state.createdCounts[signature.Position]++
	}
	if batch := state.getAggregation(subject); batch.isNewer(signature.Position, group.Excluded) {
		batch.addStatements(signedStatement{claim: c.newClaim(&subject, group.Excluded), Signature: signature})
		c.answerRequests(now, state, &subject, batch, 0)
	}
}

func (c *Certifier) handleRequest(now time.Time, from protocol.ValidatorIndex, state *laneState, subject batchcert.Subject, reader *wire.Reader) {
	received := readRequest(reader)
	c.answers.Renew(now)
	if reader.Finish() != nil || len(received.indexes) == 0 || !slices.Contains(state.aggregators, c.config.Self) || !c.answers.Acquire(from, 1) {
		return
	}
	offset := -1
	if batch := state.aggregations[subject]; batch != nil {
		offset = slices.IndexFunc(batch.waiting, func(waiting waitingRequest) bool { return waiting.gateway == from })
	}
	if offset < 0 && !state.waitingRequests.Acquire(from, 1) {
		return
	}
	batch := state.getAggregation(subject)
	if offset >= 0 {
		earlier := batch.waiting[offset]
		batch.waiting = slices.Delete(batch.waiting, offset, offset+1)
		for index := range received.held {
			received.held[index] &= earlier.held[index]
		}
		received.indexes = append(received.indexes, earlier.indexes[:min(len(earlier.indexes), maxWaitingIndexes-len(received.indexes))]...)
	}
	batch.waiting = append(batch.waiting, waitingRequest{request: received, gateway: from})
	c.answerRequests(now, state, &subject, batch, len(batch.waiting)-1)
}

// answerRequests sends the signatures for the covered entries of the requests from firstOffset on.
// Requests for the same signatures, as nearly all are, share their messages.
func (c *Certifier) answerRequests(now time.Time, state *laneState, subject *batchcert.Subject, batch *aggregation, firstOffset int) {
	isCovered := func(index uint16) bool { return batch.countSigners(index) >= c.rule.Threshold }
	hasCovered := func(waiting waitingRequest) bool { return slices.ContainsFunc(waiting.indexes, isCovered) }
	if len(batch.statements) < c.rule.Threshold || !slices.ContainsFunc(batch.waiting[firstOffset:], hasCovered) {
		return
	}
	open := batch.waiting[firstOffset:]
	answers := batch.selectAnswers(open, c.rule.Threshold)
	for !c.verifyStatements(state, batch, answers) {
		answers = batch.selectAnswers(open, c.rule.Threshold)
	}
	c.answers.Renew(now)
	var selections []positionSet
	var recipients [][]protocol.ValidatorIndex
	for offset, selected := range answers {
		waiting := &open[offset]
		waiting.indexes = slices.DeleteFunc(waiting.indexes, isCovered)
		if selected == (positionSet{}) {
			continue
		}
		if len(waiting.indexes) > 0 && !c.answers.Acquire(waiting.gateway, 1) { // The remaining entries need another answer.
			waiting.indexes = nil
		}
		if !slices.Contains(selections, selected) {
			selections, recipients = append(selections, selected), append(recipients, nil)
		}
		index := slices.Index(selections, selected)
		recipients[index] = append(recipients[index], waiting.gateway)
	}
	batch.waiting = slices.DeleteFunc(batch.waiting, func(waiting waitingRequest) bool {
		if len(waiting.indexes) == 0 {
			state.waitingRequests.Release(waiting.gateway, 1)
		}
		return len(waiting.indexes) == 0
	})
	for index := range selections {
		for _, message := range encodeAnswers(state.lane, subject, batch.listGroups(&selections[index]), c.config.MaxMessageBytes) {
			c.config.Actions.Send(message, recipients[index]...)
		}
	}
}

// selectAnswers returns, for each of requests, the signers of its covered entries that the gateway lacks.
func (a *aggregation) selectAnswers(requests []waitingRequest, threshold int) []positionSet {
	var ordinary positionSet // the signers of each entry that no statement excludes
	for offset := range min(threshold, len(a.statements)) {
		ordinary.addPosition(a.statements[offset].Position)
	}
	answers := make([]positionSet, len(requests))
	for offset := range requests {
		selected := &answers[offset]
		for _, index := range requests[offset].indexes {
			switch signerCount := a.countSigners(index); {
			case signerCount < threshold:
			case signerCount == len(a.statements):
				selected.addPositions(&ordinary)
			default:
				a.selectSigners(selected, index, threshold)
			}
		}
		for index := range selected {
			selected[index] &^= requests[offset].held[index]
		}
	}
	return answers
}

// verifyStatements reports whether the statements of answers are valid, and otherwise removes those of the forgers.
// So a gateway can blame the aggregator for an invalid one. A statement that no answer needs is never verified.
func (c *Certifier) verifyStatements(state *laneState, batch *aggregation, answers []positionSet) (areValid bool) {
	var needed positionSet
	for offset := range answers {
		needed.addPositions(&answers[offset])
	}
	var unverified []protocol.SignedDigest
	for offset := range batch.statements {
		if statement := &batch.statements[offset]; !statement.isVerified && needed.hasPosition(statement.Position) {
			unverified, statement.isVerified = append(unverified, statement.getSignedDigest(state.committee)), true
		}
	}
	if len(unverified) == 0 || protocol.VerifyStrictly(c.config.Keyring, unverified...) {
		return true
	}
	for _, signed := range unverified {
		if !c.forgers.HasPeer(signed.Signer) && !protocol.VerifyStrictly(c.config.Keyring, signed) {
			c.forgers.AddPeer(signed.Signer)
		}
	}
	batch.removeStatements(func(statement *signedStatement) bool { return c.forgers.HasPeer(state.committee[statement.Position]) })
	return false
}
