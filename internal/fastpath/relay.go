package fastpath

import (
	"cmp"
	"time"

	"voltra.dev/voltra/internal/broadcast"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
)

// A relay passes on relayedBatchCount full batches of a batcher in relayPeriod, which covers a round of two ticks.
// That is half more than a lane earns, because an honest batcher also spends what its epoch earned before its first batch.
const relayedBatchCount, relayPeriod = 3, 2 * lane.BudgetInterval

const (
	// frameBytes and fragmentBytes are the transport's framing of a message and of each fragment of one.
	frameBytes, fragmentBytes = 3, 13
	// statusMarginBytes covers the relays whose statuses are larger than the batcher's.
	statusMarginBytes = 40
	// A batch is sealed 1/sealLeadDivisor of a tick before its round is expected.
	sealLeadDivisor = 3
	// Beyond maxFittedDatagrams, one more adds little.
	maxFittedDatagrams = 3
)

func (e *Engine) buildSampleRoute() *broadcast.SampleRoute {
	members := e.config.Members
	return broadcast.NewSampleRoute(broadcast.SampleConfig{
		NetworkID: members.NetworkID, Self: e.config.Self, Cache: e.config.Cache, Actions: e.config.Actions,
		ValidatorCount: len(members.Validators), SampleSize: members.Parameters.SampleSize, LaneCount: members.LaneCount,
		RelayLimits:     peerbudget.Limits{Reserved: relayedBatchCount * lane.Rules{MaxBatchPayments: members.MaxBatchPayments}.GetBudgetBytes(), Period: relayPeriod},
		GetTime:         e.env.GetTime,
		ListSubscribers: func(epoch uint64) []protocol.ValidatorIndex { return e.leases.GetLessees(epoch, epoch) },
		GetMembers:      e.leases.GetMembers, Authorize: e.authorizeRelayed, Deliver: e.deliverRelayed, IsPaused: e.isLanePaused,
	})
}

func (e *Engine) authorizeRelayed(topic broadcast.Topic, payloadSize int) (origin protocol.ValidatorIndex, verdict broadcast.Verdict) {
	if epoch := e.FindEpoch(topic.Epoch); epoch != nil {
		origin = epoch.batchers[topic.GetLane()]
	}
	return origin, e.AuthorizeBatch(origin, topic, payloadSize)
}

// isLanePaused reports whether the batcher's earlier batches flood the statuses. Further ones would get no votes, and
// cost every validator their shards and their verification. So the batcher seals none, and its relays hold its shards.
func (e *Engine) isLanePaused(laneIndex int, batcher protocol.ValidatorIndex) bool {
	epoch := e.FindEpoch(e.voter.GetFloodedEpoch(laneIndex))
	return epoch != nil && epoch.batchers[laneIndex] == batcher
}

// deliverRelayed checks the batcher's signature first, because faulty relays can forge a small payload.
func (e *Engine) deliverRelayed(now time.Time, origin protocol.ValidatorIndex, topic broadcast.Topic, payload []byte) (isGenuine bool) {
	sealed := e.parseBatch(topic, payload)
	if sealed == nil {
		return false
	}
	isSigned := protocol.Memoize(e.config.Cache, "batch signature", func() protocol.Hash { return e.computeCheckKey(sealed) }, func() bool {
		return e.config.Keyring.Verify(protocol.SignedDigest{Signer: origin, Digest: sealed.Hash, Signature: sealed.Signature})
	})
	if isSigned {
		e.admitBatch(now, origin, sealed)
	}
	return isSigned
}

// sealAheadOfRound seals the batch of the next round a little earlier. Its shards would otherwise leave behind
// the statuses, and many relays would get them just after their own round.
func (e *Engine) sealAheadOfRound(now time.Time) {
	rounds := &e.rounds
	if e.sampleRoute == nil || rounds.hasSealedAhead || rounds.isStalled ||
		now.Sub(rounds.ranAt) < rounds.meanInterval-e.env.GetTiming().Tick/sealLeadDivisor || !e.env.GetPermissions().CanVote {
		return
	}
	rounds.hasSealedAhead = true
	e.sealBatch(now)
}

// relayBatches follows a status. The relays' next one carries the batch of this round.
func (e *Engine) relayBatches(now time.Time) {
	if e.sampleRoute == nil {
		return
	}
	e.sampleRoute.SendShards()
	if e.env.GetPermissions().CanVote && !e.rounds.hasSealedAhead {
		e.sealBatch(now)
	}
	e.rounds.hasSealedAhead = false
}

// countBytesBesideShard returns the size of a status that still shares a datagram with any one queued shard.
func (e *Engine) countBytesBesideShard() int {
	if e.sampleRoute == nil {
		return e.config.MaxMessageBytes
	}
	return e.config.MaxMessageBytes - frameBytes - e.sampleRoute.GetLargestShardSize(e.config.MaxMessageBytes-statusTargetBytes/3)
}

// fitBatch returns how many of availableCount payments the next batch takes. A shard that is too large costs each of its
// receivers a second datagram. So an excess waits if it fits beside the next status, and the excess of several rounds shares one such datagram.
func (e *Engine) fitBatch(availableCount int) int {
	if availableCount >= e.config.Members.MaxBatchPayments { // The lane has a backlog, and only a full batch permits another in this round.
		return availableCount
	}
	paymentBytes := cmp.Or(e.lanes.paymentBytes, float64(lane.MaxPaymentSize))
	besideStatus := e.config.MaxMessageBytes - frameBytes - e.voter.GetRequiredStatusBytes() - statusMarginBytes
	countFitting := func(datagramCount int) int {
		messageBytes := besideStatus + (datagramCount-1)*(e.config.MaxMessageBytes-2*fragmentBytes)
		return int(float64(e.sampleRoute.CountPayloadBytes(messageBytes)) / paymentBytes)
	}
	for datagramCount := maxFittedDatagrams; datagramCount > 0; datagramCount-- {
		if fittingCount := countFitting(datagramCount); fittingCount < availableCount && availableCount-fittingCount <= countFitting(1) {
			return fittingCount
		}
	}
	return availableCount
}

func (e *Engine) holdsShards() bool { return e.sampleRoute != nil && e.sampleRoute.HoldsShards() }
