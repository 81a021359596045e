package broadcast

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// maxInlineDecodeBytes is the largest payload that is decoded on the event loop.
const maxInlineDecodeBytes = 64 << 10

// signedRoot is the state of one payload whose signature is verified.
type signedRoot struct {
	// prefix includes the signature, so a relay never forwards one that it has not verified.
	prefix  []byte
	root    treeNode
	layout  layout
	relayed bitSet
	// collector is nil once enough shards have arrived.
	collector *collector
	// second is the other root of an origin that equivocates. Two prove that, so no third is accepted.
	second *signedRoot
}

// collector holds the shards of a payload until every stripe has dataCount of them.
type collector struct {
	shards       []indexedShard
	received     bitSet
	stripeSizes  []uint8
	chargedBytes int
}

// HandleShard processes a message of kind wire.KindShard, which it can retain and forward.
func (b *Broadcaster) HandleShard(now time.Time, from protocol.ValidatorIndex, message []byte) {
	b.processShard(now, now, from, message)
}

func (b *Broadcaster) processShard(now, arrivalTime time.Time, from protocol.ValidatorIndex, message []byte) {
	s, isValid := decodeShard(message)
	origin := s.channel.origin
	if !isValid || int(origin) >= b.config.ValidatorCount || origin == b.config.Self || s.channel.epoch < b.minEpoch {
		return
	}
	routes := b.getRoutes(s.shardHeader)
	if !routes.isAllowedSender(s.index, from, b.config.Self) {
		return
	}
	var shareMask uint64
	if from == origin {
		shareMask = routes.getRelayedShares(s.index, b.config.Self)
	}

	if until, isIgnored := b.ignoredUntil[from]; isIgnored && now.Before(until) {
		return
	}
	first := b.roots[s.channel]
	root := first.findRoot(s.prefix)
	if root == nil {
		if first.hasSecondRoot() || !b.authorizeShard(arrivalTime, from, &s) {
			return
		}
		if root = b.addRoot(now, from, &s); root == nil {
			return
		}
	} else if isNeeded := root.needsShard(s.index) || (shareMask != 0 && !root.relayed.hasIndex(s.index)); !isNeeded || s.computeRoot() != root.root {
		return
	}

	// Only the second root of a batch is of use to others: it proves a fork.
	if shareMask != 0 && !root.relayed.hasIndex(s.index) && (s.channel.kind == TopicBatch || root == b.roots[s.channel]) {
		root.relayed.addIndex(s.index)
		receivers := routes.listSecondHop(s.index, shareMask, b.config.Self)
		b.relayedBytes.Renew(now)
		if len(receivers) > 0 && b.relayedBytes.Acquire(origin, len(receivers)*countChargedBytes(message)) {
			b.config.Actions.Send(message, receivers...)
		}
	}
	if root.needsShard(s.index) {
		b.collectShard(now, root, &s)
	}
}

// findRoot returns the root of a channel that has prefix, or nil. The receiver is its first root, or nil.
func (r *signedRoot) findRoot(prefix []byte) *signedRoot {
	for r != nil && !bytes.Equal(r.prefix, prefix) {
		r = r.second
	}
	return r
}

func (r *signedRoot) computeID() protocol.Hash {
	return sha256.Sum256(slices.Concat(r.prefix, r.root[:]))
}

func (r *signedRoot) hasSecondRoot() bool { return r != nil && r.second != nil }

func (r *signedRoot) needsShard(index int) bool {
	c := r.collector
	return c != nil && !c.received.hasIndex(index) && c.stripeSizes[r.layout.getStripe(index)] < r.layout.dataCount
}

// authorizeShard reports whether Config.Authorize accepts s, and holds s if the verdict is Defer.
func (b *Broadcaster) authorizeShard(arrivalTime time.Time, from protocol.ValidatorIndex, s *shard) bool {
	verdict := b.config.Authorize(s.channel.origin, s.channel.getTopic(), int(s.layout.payloadSize))
	if verdict == Defer {
		b.deferShard(deferredShard{arrivalTime: arrivalTime, epoch: s.channel.epoch, sender: from, message: s.message})
	}
	return verdict == Accept
}

// addRoot verifies the signature of a new root and stores it. It returns nil if it does not store it.
func (b *Broadcaster) addRoot(now time.Time, from protocol.ValidatorIndex, s *shard) *signedRoot {
	first := b.roots[s.channel]
	if b.rootCounts.GetAvailable(s.channel.origin) == 0 {
		return nil
	}
	root := &signedRoot{prefix: bytes.Clone(s.prefix), root: s.computeRoot(), layout: s.layout}
	if !protocol.Memoize(b.config.Cache, "broadcast.signature", root.computeID, func() bool {
		digest := computeDigest(b.config.NetworkID, s.prefix[headerOffset:], root.root)
		return b.config.Keyring.Verify(protocol.SignedDigest{Signer: s.channel.origin, Digest: digest, Signature: payment.Signature(s.prefix[1:])})
	}) {
		b.ignoredUntil[from] = now.Add(invalidSenderTimeout)
		return nil
	}

	root.collector = &collector{shards: make([]indexedShard, 0, min(s.layout.dataCount, 32)), stripeSizes: make([]uint8, s.layout.stripeCount)}
	if first == nil {
		b.roots[s.channel] = root
	} else {
		first.second = root
	}
	b.rootCounts.Charge(s.channel.origin, 1)
	return root
}

// collectShard stores a verified shard that root needs, and delivers the payload if it was the last.
func (b *Broadcaster) collectShard(now time.Time, root *signedRoot, s *shard) {
	c := root.collector
	if len(c.shards)+1 == s.layout.countDataShards() {
		b.releaseCollector(s.channel.origin, root)
		b.deliverPayload(now, s.shardHeader, root, append(c.shards, indexedShard{s.index, s.data}))
		return
	}
	if size := countChargedBytes(s.message); b.collectedBytes.Acquire(s.channel.origin, size) {
		c.chargedBytes += size
		c.shards = append(c.shards, indexedShard{s.index, s.data})
		c.received.addIndex(s.index)
		c.stripeSizes[s.layout.getStripe(s.index)]++
	}
}

func (b *Broadcaster) releaseCollector(origin protocol.ValidatorIndex, root *signedRoot) {
	if root.collector != nil {
		b.collectedBytes.Release(origin, root.collector.chargedBytes)
		root.collector = nil
	}
}

// deliverPayload decodes shards and calls Config.Deliver.
func (b *Broadcaster) deliverPayload(now time.Time, header shardHeader, root *signedRoot, shards []indexedShard) {
	decode := func() protocol.Completion {
		// The root determines the payload if the shards are a codeword, as those of every simulated origin are.
		payload := protocol.Memoize(b.config.Cache, "broadcast.payload", root.computeID, func() []byte { return decodePayload(header.layout, shards) })
		return func(now time.Time) {
			if payload != nil && header.channel.epoch >= b.minEpoch {
				b.config.Deliver(now, header.channel.origin, header.channel.getTopic(), payload)
			}
		}
	}
	switch {
	case header.layout.payloadSize <= maxInlineDecodeBytes:
		decode()(now)
	case header.channel.getTopic().Kind == TopicBatch:
		b.config.Actions.StartJob(protocol.JobVoting, decode)
	default:
		b.config.Actions.StartJob(protocol.JobAgreement, decode)
	}
}

// RetryDeferred processes the deferred shards again, in arrival order, and drops those that are too
// old. Call it when Config.Authorize can give a new verdict.
func (b *Broadcaster) RetryDeferred(now time.Time) {
	b.retryShards(now, b.processShard)
}

// DropThrough releases all state of the epochs up to epoch, and ignores their shards from then on.
func (b *Broadcaster) DropThrough(epoch uint64) {
	if epoch < b.minEpoch {
		return
	}
	b.minEpoch = max(epoch, epoch+1) // saturates
	for key, first := range b.roots {
		if key.epoch > epoch {
			continue
		}
		delete(b.roots, key)
		for root := first; root != nil; root = root.second {
			b.releaseCollector(key.origin, root)
			b.rootCounts.Release(key.origin, 1)
		}
	}
	b.dropDeferredThrough(epoch)
}
