package fastpath

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/broadcast"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

const (
	// maxHeightLead is how far beyond its chain a validator accepts batches.
	maxHeightLead = 24
	// DeferredEpochCount is how many epochs beyond the live ones have their shards held.
	DeferredEpochCount = 2
)

type laneState struct {
	queue         checkQueue
	forgeries     forgeryState
	unlogged      []*lane.Batch
	packedAt      time.Time
	voidsPackedAt time.Time
	// shardCopies wait for the next status.
	shardCopies []protocol.Message
	// ownBudget paces this validator's own batches.
	ownBudget *lane.Budget
	// wasBatchFull and paymentBytes, the encoded size per payment, describe the last own batch.
	wasBatchFull bool
	paymentBytes float64
	// expectedBatches counts, by peer, the batches that it may still send in answer to requests.
	expectedBatches map[protocol.ValidatorIndex]int
}

// GetBatchTopic returns the broadcast topic of a batch.
func GetBatchTopic(header *lane.Header) broadcast.Topic {
	return broadcast.Topic{Kind: broadcast.TopicBatch, Epoch: header.Epoch, Index: uint32(header.Lane<<16 | header.Height)}
}

// AuthorizeBatch tells a broadcast whether origin may send payloadSize bytes on the topic of a batch.
func (e *Engine) AuthorizeBatch(origin protocol.ValidatorIndex, topic broadcast.Topic, payloadSize int) broadcast.Verdict {
	switch lastEpoch := e.epochs[1].number; {
	case topic.Epoch < e.epochs[0].number || topic.Epoch > lastEpoch+DeferredEpochCount:
		return broadcast.Reject
	case topic.Epoch > lastEpoch:
		return broadcast.Defer
	}
	epoch, laneIndex, height := e.FindEpoch(topic.Epoch), topic.GetLane(), int(topic.Index&0xffff)
	if laneIndex >= len(epoch.lanes) || epoch.batchers[laneIndex] != origin || payloadSize > epoch.rules.GetMaxBatchSize() {
		return broadcast.Reject
	}
	if live := &epoch.lanes[laneIndex]; !live.acceptsHeight(height) || live.budget.IsOverdrawn(e.env.GetTime()) || e.isLaneFlooded(laneIndex) {
		return broadcast.Reject
	}
	return broadcast.Accept
}

func (l *liveLane) acceptsHeight(height int) bool {
	return !l.isEnded && height < len(l.chain.GetBatches())+maxHeightLead
}

// retainBatch keeps a batch for the checkpoint, in case the freeze precedes its verification.
func (l *liveLane) retainBatch(sealed *lane.Sealed) (isNew bool) {
	if isNew = sealed.Height >= len(l.chain.GetBatches()) && l.acceptsHeight(sealed.Height) && l.received[sealed.Height] == nil; isNew {
		l.received[sealed.Height] = sealed
	}
	return isNew
}

// DeliverBatch verifies a batch that AuthorizeBatch has accepted, and then adds it to its chain.
func (e *Engine) DeliverBatch(now time.Time, origin protocol.ValidatorIndex, topic broadcast.Topic, payload []byte) {
	if sealed := e.parseBatch(topic, payload); sealed != nil {
		e.admitBatch(now, origin, sealed)
	}
}

// parseBatch returns nil unless payload is a batch of topic in a live epoch. It verifies no signature.
func (e *Engine) parseBatch(topic broadcast.Topic, payload []byte) *lane.Sealed {
	sealed, err := lane.ParseSealed(e.config.Members.NetworkID, payload)
	if err != nil || GetBatchTopic(&sealed.Header) != topic || e.FindEpoch(topic.Epoch) == nil {
		return nil
	}
	return sealed
}

// admitBatch verifies a broadcast batch if the budget of its lane allows it.
func (e *Engine) admitBatch(now time.Time, origin protocol.ValidatorIndex, sealed *lane.Sealed) {
	if budget := e.FindEpoch(sealed.Epoch).lanes[sealed.Lane].budget; !budget.IsOverdrawn(now) {
		budget.Charge(now, sealed)
		e.gateway.RecordArrival(now, sealed.Lane, origin, sealed.PaymentCount)
		e.verifyBatch(origin, sealed)
	}
}

// computeCheckKey covers the signature, so that a copy with a bad one cannot displace the genuine batch.
func (e *Engine) computeCheckKey(sealed *lane.Sealed) protocol.Hash {
	return protocol.ComputeDigest("voltra/verification/1", e.config.Members.NetworkID, sealed.Hash[:], sealed.Signature[:])
}

// MeasureVerificationDelay returns the age of the oldest batchCheck without a verdict, or 0.
func (e *Engine) MeasureVerificationDelay(now time.Time) (delay time.Duration) {
	for _, epoch := range e.epochs {
		for index := range epoch.lanes {
			if checks := epoch.lanes[index].verifying; len(checks) > 0 {
				delay = max(delay, now.Sub(checks[0].queuedAt))
			}
		}
	}
	return delay
}

// verifyBatch checks a batch from source in a job, and then adds it to its chain.
func (e *Engine) verifyBatch(source protocol.ValidatorIndex, sealed *lane.Sealed) {
	epoch := e.FindEpoch(sealed.Epoch)
	if epoch == nil || sealed.Lane >= len(epoch.lanes) {
		return
	}
	live := &epoch.lanes[sealed.Lane]
	if isNew := live.retainBatch(sealed); e.voter.IsFrozen(epoch.number) {
		if isNew && epoch.isFrozenEarly {
			e.verifyExcludedBatch(epoch, sealed)
		}
		return
	}
	key := e.computeCheckKey(sealed)
	held, hasKey := live.chain.Find(sealed.Height), func(check *batchCheck) bool { return check.key == key }
	if !live.acceptsHeight(sealed.Height) || slices.ContainsFunc(live.verifying, hasKey) ||
		(held != nil && (held.Hash == sealed.Hash || live.chain.GetForkProof() != nil)) {
		return
	}
	check := &batchCheck{
		key: key, rules: epoch.rules, sealed: sealed, signed: epoch.getSignedDigest(sealed), isSuspect: e.env.IsFaulty(source), queuedAt: e.env.GetTime(),
		handleVerdict: func(verdict batchVerdict) {
			live.verifying = slices.DeleteFunc(live.verifying, hasKey)
			if verdict.batch != nil {
				e.AddVerifiedBatch(verdict.batch)
				return
			}
			// An honest validator neither signs nor serves an invalid batch.
			e.env.MarkFaulty(source)
			// The lane goes on, because a batcher that could end it would end it at a minority only.
			if verdict.isSigned {
				live.invalidBatch = sealed
			}
			if verdict.isForged {
				e.recordForgery(live, sealed)
			}
		},
	}
	live.verifying = append(live.verifying, check)
	e.lanes.queue.addCheck(check)
	e.lanes.queue.startJob(&e.config)
}

// verifyExcludedBatch passes a valid batch of a frozen epoch to OnExcludedBatch. Without the verification, a faulty batcher could
// date payments that nobody has signed yet. An invalid batch marks no source, so each is verified singly.
func (e *Engine) verifyExcludedBatch(epoch *Epoch, sealed *lane.Sealed) {
	e.lanes.queue.addCheck(&batchCheck{
		key: e.computeCheckKey(sealed), rules: epoch.rules, sealed: sealed, signed: epoch.getSignedDigest(sealed), isSuspect: true,
		handleVerdict: func(verdict batchVerdict) {
			if verdict.batch != nil {
				e.AddVerifiedBatch(verdict.batch)
			}
		},
	})
	e.lanes.queue.startJob(&e.config)
}

func (e *Epoch) getSignedDigest(sealed *lane.Sealed) protocol.SignedDigest {
	return protocol.SignedDigest{Signer: e.batchers[sealed.Lane], Digest: sealed.Hash, Signature: sealed.Signature}
}

// AddVerifiedBatch adds a verified batch to its chain, and starts the rounds on every batch that this links.
func (e *Engine) AddVerifiedBatch(batch *lane.Batch) {
	epoch := e.FindEpoch(batch.Epoch)
	if epoch == nil || e.voter.IsFrozen(epoch.number) {
		if epoch != nil && epoch.isFrozenEarly {
			e.env.OnExcludedBatch(batch)
		}
		return
	}
	live := &epoch.lanes[batch.Lane]
	if e.voter.HoldsRivals(epoch.number, batch.Lane) {
		live.isEnded = true
		return
	}
	for _, linked := range live.chain.Add(batch) {
		e.lanes.unlogged = append(e.lanes.unlogged, linked)
		delete(live.received, linked.Height)
		if e.voter.AddBatch(linked); epoch.batchers[linked.Lane] == e.config.Self {
			e.voter.RecordOwnBatch(linked)
		}
		e.windows.addBatch(e.env.GetTime(), linked)
		e.env.OnBatch(linked)
		e.rounds.stall.batchTime, e.interim.isDue = e.env.GetTime(), true
		e.gateway.RecordBatch(linked.Lane)
		e.gateway.RecordEntries(e.env.GetTime(), linked.Payments)
		// Every holder of this chain ends it at the same batch, whatever the order of arrival.
		if e.voter.HoldsRivals(epoch.number, batch.Lane) {
			live.isEnded = true
			live.chain.Truncate(linked.Height + 1)
			return
		}
	}
}

// logBatches appends the batches that the write-ahead log lacks. It precedes every claim about them (R4).
func (e *Engine) logBatches() {
	for _, batch := range e.lanes.unlogged {
		if e.FindEpoch(batch.Epoch) != nil {
			e.config.Actions.AppendRecord(batch.Epoch, wire.RecordBatch, batch.Encoded)
		}
	}
	clear(e.lanes.unlogged)
	e.lanes.unlogged = e.lanes.unlogged[:0]
}

// GetClosingLanes returns the chains of the closing epoch for its checkpoint.
func (e *Engine) GetClosingLanes() checkpoint.Lanes {
	return closingLanes{engine: e, epoch: e.epochs[0]}
}

// closingLanes implements checkpoint.Lanes.
type closingLanes struct {
	engine *Engine
	epoch  *Epoch
}

func (c closingLanes) GetChain(laneIndex int) []*lane.Batch {
	c.engine.logBatches()
	return c.epoch.lanes[laneIndex].chain.GetBatches()
}

func (c closingLanes) FindReceivedBatch(laneIndex, height int) *lane.Sealed {
	return c.epoch.lanes[laneIndex].received[height]
}

func (c closingLanes) GetInvalidBatches() (batches []*lane.Sealed) {
	for _, epoch := range c.engine.epochs {
		for index := range epoch.lanes {
			if sealed := epoch.lanes[index].invalidBatch; sealed != nil {
				batches = append(batches, sealed)
			}
		}
	}
	return batches
}

func (c closingLanes) GetForkProofs() [][2]lane.SignedHeader {
	var proofs [][2]lane.SignedHeader
	for _, epoch := range c.engine.epochs {
		for index := range epoch.lanes {
			if proof := epoch.lanes[index].chain.GetForkProof(); proof != nil {
				proofs = append(proofs, *proof)
			}
		}
	}
	return proofs
}
