package replica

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
	// Up to 1/deferredDivisor of the payments that fit one datagram can wait for the next batch, which delays them by as much of a round.
	deferredDivisor = 4
	// Beyond maxFittedDatagrams, one more adds little.
	maxFittedDatagrams = 3
)

func (r *Replica) buildSampleRoute() *broadcast.SampleRoute {
	members := r.members
	return broadcast.NewSampleRoute(broadcast.SampleConfig{
		NetworkID: members.NetworkID, Self: r.config.Self, Cache: r.config.Cache, Actions: &r.output.Actions,
		ValidatorCount: len(members.Validators), SampleSize: members.Parameters.SampleSize, LaneCount: members.LaneCount,
		RelayLimits:     peerbudget.Limits{Reserved: relayedBatchCount * lane.Rules{MaxBatchPayments: members.MaxBatchPayments}.GetBudgetBytes(), Period: relayPeriod},
		GetTime:         func() time.Time { return r.now },
		ListSubscribers: func(epoch uint64) []protocol.ValidatorIndex { return r.leases.GetLessees(epoch, epoch) },
		GetMembers:      r.leases.GetMembers, Authorize: r.authorizeRelayed, Deliver: r.deliverRelayed,
	})
}

func (r *Replica) authorizeRelayed(topic broadcast.Topic, payloadSize int) (origin protocol.ValidatorIndex, verdict broadcast.Verdict) {
	if epoch := r.findEpoch(topic.Epoch); epoch != nil {
		origin = epoch.batchers[topic.GetLane()]
	}
	return origin, r.authorizeBroadcast(origin, topic, payloadSize)
}

// deliverRelayed checks the batcher's signature first, because faulty relays can forge a small payload.
func (r *Replica) deliverRelayed(now time.Time, origin protocol.ValidatorIndex, topic broadcast.Topic, payload []byte) (isGenuine bool) {
	sealed := r.parseBatch(topic, payload)
	if sealed == nil {
		return false
	}
	isSigned := protocol.Memoize(r.config.Cache, "batch signature", func() protocol.Hash { return r.computeCheckKey(sealed) }, func() bool {
		return r.config.Keyring.Verify(protocol.SignedDigest{Signer: origin, Digest: sealed.Hash, Signature: sealed.Signature})
	})
	if isSigned {
		r.admitBatch(now, origin, sealed)
	}
	return isSigned
}

// relayBatches follows a status. The relays' next one carries the batch that it seals.
func (r *Replica) relayBatches(now time.Time) {
	if r.sampleRoute == nil {
		return
	}
	r.sampleRoute.SendShards()
	if r.isVoting() {
		r.sealBatch(now)
	}
}

// countBytesBesideShard returns the size of a status that still shares a datagram with any one queued shard.
func (r *Replica) countBytesBesideShard() int {
	if r.sampleRoute == nil {
		return r.config.MaxMessageBytes
	}
	return r.config.MaxMessageBytes - frameBytes - r.sampleRoute.GetLargestShardSize(r.config.MaxMessageBytes-statusTargetBytes/3)
}

// fitBatch returns how many of availableCount payments the next batch takes. A shard that is slightly too large costs each of its
// receivers a second datagram. So a small excess waits, and the excess of several rounds shares one such datagram.
func (r *Replica) fitBatch(availableCount int) int {
	paymentBytes := cmp.Or(r.lanes.paymentBytes, float64(lane.MaxPaymentSize))
	besideStatus := r.config.MaxMessageBytes - frameBytes - r.voter.GetRequiredStatusBytes() - statusMarginBytes
	countFitting := func(datagramCount int) int {
		messageBytes := besideStatus + (datagramCount-1)*(r.config.MaxMessageBytes-2*fragmentBytes)
		return int(float64(r.sampleRoute.CountPayloadBytes(messageBytes)) / paymentBytes)
	}
	for datagramCount := maxFittedDatagrams; datagramCount > 0; datagramCount-- {
		if fittingCount := countFitting(datagramCount); fittingCount < availableCount && availableCount-fittingCount <= countFitting(1)/deferredDivisor {
			return fittingCount
		}
	}
	return availableCount
}

func (r *Replica) holdsShards() bool { return r.sampleRoute != nil && r.sampleRoute.HoldsShards() }
