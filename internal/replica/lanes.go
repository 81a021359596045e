package replica

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/broadcast"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

const (
	// maxHeightLead is how far beyond its chain a validator accepts batches.
	maxHeightLead = 24
	// deferredEpochs is how many epochs beyond the live ones have their shards held.
	deferredEpochs = 2
)

type laneState struct {
	queue      checkQueue
	unlogged   []*lane.Batch
	packedTick int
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

func (r *Replica) authorizeBroadcast(origin protocol.ValidatorIndex, topic broadcast.Topic, payloadSize int) broadcast.Verdict {
	lastEpoch := r.epochs[0].number
	if topic.Kind == broadcast.TopicBatch {
		lastEpoch++
	}
	switch {
	case topic.Epoch < r.epochs[0].number || topic.Epoch > lastEpoch+deferredEpochs:
		return broadcast.Reject
	case topic.Epoch > lastEpoch:
		return broadcast.Defer
	case topic.Kind != broadcast.TopicBatch:
		return r.coordinator.Authorize(origin, topic, payloadSize)
	}
	epoch, laneIndex, height := r.findEpoch(topic.Epoch), topic.GetLane(), int(topic.Index&0xffff)
	if laneIndex >= len(epoch.lanes) || epoch.batchers[laneIndex] != origin || payloadSize > epoch.rules.GetMaxBatchSize() {
		return broadcast.Reject
	}
	if live := &epoch.lanes[laneIndex]; !live.acceptsHeight(height) || live.budget.IsOverdrawn(r.now) {
		return broadcast.Reject
	}
	return broadcast.Accept
}

func (l *liveLane) acceptsHeight(height int) bool {
	return !l.isEnded && height < len(l.chain.GetBatches())+maxHeightLead
}

func (r *Replica) deliverBroadcast(now time.Time, origin protocol.ValidatorIndex, topic broadcast.Topic, payload []byte) {
	if topic.Kind != broadcast.TopicBatch {
		if topic.Epoch == r.epochs[0].number {
			r.idle.formingEpoch = topic.Epoch
			r.coordinator.HandleBroadcast(now, origin, topic, payload)
		}
		return
	}
	if sealed := r.parseBatch(topic, payload); sealed != nil {
		r.admitBatch(now, origin, sealed)
	}
}

// parseBatch returns nil unless payload is a batch of topic in a live epoch. It verifies no signature.
func (r *Replica) parseBatch(topic broadcast.Topic, payload []byte) *lane.Sealed {
	sealed, err := lane.ParseSealed(r.members.NetworkID, payload)
	if err != nil || GetBatchTopic(&sealed.Header) != topic || r.findEpoch(topic.Epoch) == nil {
		return nil
	}
	return sealed
}

// admitBatch verifies a broadcast batch if the budget of its lane allows it.
func (r *Replica) admitBatch(now time.Time, origin protocol.ValidatorIndex, sealed *lane.Sealed) {
	if budget := &r.findEpoch(sealed.Epoch).lanes[sealed.Lane].budget; !budget.IsOverdrawn(now) {
		budget.Charge(sealed)
		r.verifyBatch(origin, sealed)
	}
}

// computeCheckKey covers the signature, so that a copy with a bad one cannot displace the genuine batch.
func (r *Replica) computeCheckKey(sealed *lane.Sealed) protocol.Hash {
	return protocol.ComputeDigest("voltra/verification/1", r.members.NetworkID, sealed.Hash[:], sealed.Signature[:])
}

// verifyBatch checks a batch from source in a job, and then adds it to its chain.
func (r *Replica) verifyBatch(source protocol.ValidatorIndex, sealed *lane.Sealed) {
	epoch := r.findEpoch(sealed.Epoch)
	if epoch == nil || sealed.Lane >= len(epoch.lanes) || r.voter.IsFrozen(epoch.number) {
		return
	}
	live := &epoch.lanes[sealed.Lane]
	key := r.computeCheckKey(sealed)
	held := live.chain.Find(sealed.Height)
	if !live.acceptsHeight(sealed.Height) || slices.Contains(live.verifying, key) ||
		(held != nil && (held.Hash == sealed.Hash || live.chain.GetForkProof() != nil)) {
		return
	}
	live.verifying = append(live.verifying, key)
	queue, config := &r.lanes.queue, &r.config
	queue.addCheck(batchCheck{
		key: key, rules: epoch.rules, sealed: sealed, isSuspect: r.peers[source].isFaulty,
		signed: protocol.SignedDigest{Signer: epoch.batchers[sealed.Lane], Digest: sealed.Hash, Signature: sealed.Signature},
		handleVerdict: func(verdict batchVerdict) {
			live.verifying = slices.DeleteFunc(live.verifying, func(other protocol.Hash) bool { return other == key })
			if verdict.batch != nil {
				r.addBatch(verdict.batch)
				return
			}
			// An honest validator neither signs nor serves an invalid batch.
			r.peers[source].isFaulty = true
			// The lane goes on, because a batcher that could end it would end it at a minority only.
			if verdict.isSigned {
				live.invalidBatch = sealed
			}
		},
	})
	r.output.StartJob(protocol.JobVoting, func() protocol.Completion { return queue.verifyNextGroup(config) })
}

// addBatch adds a verified batch to its chain, and starts the rounds on every batch that this links.
func (r *Replica) addBatch(batch *lane.Batch) {
	epoch := r.findEpoch(batch.Epoch)
	if epoch == nil || r.voter.IsFrozen(epoch.number) {
		return
	}
	live := &epoch.lanes[batch.Lane]
	if r.voter.HoldsRivals(epoch.number, batch.Lane) {
		live.isEnded = true
		return
	}
	for _, linked := range live.chain.Add(batch) {
		r.lanes.unlogged = append(r.lanes.unlogged, linked)
		r.voter.AddBatch(linked)
		r.output.Batches = append(r.output.Batches, linked)
		r.rounds.silence.batchTime = r.now
		r.gateway.RecordBatch(linked.Lane)
		r.gateway.RecordEntries(r.now, linked.Payments)
		// Every holder of this chain ends it at the same batch, whatever the order of arrival.
		if r.voter.HoldsRivals(epoch.number, batch.Lane) {
			live.isEnded = true
			live.chain.Truncate(linked.Height + 1)
			return
		}
	}
}

// logBatches appends the batches that the write-ahead log lacks. It precedes every claim about them (R4).
func (r *Replica) logBatches() {
	for _, batch := range r.lanes.unlogged {
		if r.findEpoch(batch.Epoch) != nil {
			r.output.AppendRecord(batch.Epoch, wire.RecordBatch, batch.Encoded)
		}
	}
	r.lanes.unlogged = resetSlice(r.lanes.unlogged)
}

// closingLanes implements checkpoint.Lanes.
type closingLanes struct {
	replica *Replica
	epoch   *liveEpoch
}

func (c closingLanes) GetChain(laneIndex int) []*lane.Batch {
	c.replica.logBatches()
	return c.epoch.lanes[laneIndex].chain.GetBatches()
}

func (c closingLanes) GetInvalidBatches() (batches []*lane.Sealed) {
	for _, epoch := range c.replica.epochs {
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
	for _, epoch := range c.replica.epochs {
		for index := range epoch.lanes {
			if proof := epoch.lanes[index].chain.GetForkProof(); proof != nil {
				proofs = append(proofs, *proof)
			}
		}
	}
	return proofs
}
