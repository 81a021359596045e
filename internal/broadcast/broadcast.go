// Package broadcast sends a payload from one validator, its origin, to all others in two hops.
//
// The origin encodes the payload into Reed-Solomon shards, signs their Merkle root, and sends each
// shard to a few relays. Each relay forwards it to its share of the validators. An honest origin's payload
// arrives unchanged or not at all, and the caller repairs by pull. A faulty one can give each validator other bytes.
// A Broadcaster has relays of its own for each payload. In a large network a SampleRoute carries the batches instead.
// docs/formats/shard.md has the message format.
package broadcast

import (
	"time"

	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// MaxPayloadBytes is the size of the largest payload.
const MaxPayloadBytes = 16 << 20

// TopicBatch is the Topic.Kind of a batch, whose Index is lane<<16 | height.
// Package checkpoint assigns the kinds from 2 up.
const TopicBatch = 1

// Topic names one payload of an origin. An honest origin sends one payload per topic.
type Topic struct {
	Kind  uint8
	Epoch uint64
	Index uint32
}

// GetLane returns the lane of a batch's topic.
func (t Topic) GetLane() int { return int(t.Index >> 16) }

func (t Topic) getHeight() int { return int(t.Index & 0xffff) }

// Verdict is the result of Config.Authorize.
type Verdict uint8

// Verdicts.
const (
	Reject Verdict = iota // drop the shard
	Accept                // verify, relay and collect the shard
	Defer                 // hold the shard for RetryDeferred
)

// Config configures a Broadcaster.
type Config struct {
	NetworkID      payment.NetworkID
	Self           protocol.ValidatorIndex
	ValidatorCount int
	// HasSampleRoute means that a SampleRoute carries the batches, so that nobody relays them here.
	HasSampleRoute bool
	// MaxMessageBytes is the size of the largest message that fits one datagram. It affects only
	// Encode, so validators can have different values.
	MaxMessageBytes int
	Keyring         protocol.Keyring
	Cache           protocol.Cache
	Actions         *protocol.Actions
	// Authorize reports whether origin may send a payload of that size on topic. It runs before the
	// signature is verified, so it must be cheap and must not change any state.
	Authorize func(origin protocol.ValidatorIndex, topic Topic, payloadSize int) Verdict
	// Deliver receives at most two payloads per (origin, topic). It may retain payload, must not
	// modify it, and may call any method of the Broadcaster.
	Deliver func(now time.Time, origin protocol.ValidatorIndex, topic Topic, payload []byte)
}

// Broadcaster is one validator's origin, relay and receiver. Only encoding is safe for concurrent use.
type Broadcaster struct {
	config Config

	// minEpoch is the lowest epoch that DropThrough has not dropped.
	minEpoch uint64
	// roots holds the first signed root of each channel, which links to the second.
	roots map[channel]*signedRoot
	// rootCounts and relayedBytes count the roots and the forwarded bytes, by origin.
	rootCounts, relayedBytes *peerbudget.Budget
	// ignoredUntil holds the senders of shards with an invalid signature.
	ignoredUntil map[protocol.ValidatorIndex]time.Time
	// collectedBytes counts the shards of incomplete payloads, by origin.
	collectedBytes *peerbudget.Budget

	deferredShards
}

// New returns a Broadcaster.
func New(config Config) *Broadcaster {
	return &Broadcaster{
		config:         config,
		roots:          make(map[channel]*signedRoot),
		rootCounts:     peerbudget.New(rootLimits),
		relayedBytes:   peerbudget.New(relayedLimits),
		ignoredUntil:   make(map[protocol.ValidatorIndex]time.Time),
		collectedBytes: peerbudget.New(collectedLimits),
		deferredShards: newDeferredShards(),
	}
}

// Encode returns the messages that broadcast payload. The caller queues them. Nothing is delivered
// to Self. There are no messages if Self is the only validator or payload exceeds MaxPayloadBytes.
func (b *Broadcaster) Encode(topic Topic, payload []byte) []protocol.Message {
	return b.EncodeForSilentShare(topic, payload, 0)
}

// EncodeForSilentShare is Encode with more parity, for a network in which silentShare of the validators send nothing.
func (b *Broadcaster) EncodeForSilentShare(topic Topic, payload []byte, silentShare float64) []protocol.Message {
	if b.config.ValidatorCount < 2 || len(payload) > MaxPayloadBytes {
		return nil
	}
	header := shardHeader{channel: newChannel(b.config.Self, topic)}
	header.chooseLayout(len(payload), b.config.MaxMessageBytes, getShardLossRate(b.usesRelays(topic.Kind), silentShare))
	data := make([]byte, header.layout.countDataBytes())
	copy(data, payload)
	return b.buildMessages(header, encodeShards(header.layout, data))
}

// buildMessages signs the root of shards and addresses each shard to its first hop.
func (b *Broadcaster) buildMessages(header shardHeader, shards [][]byte) []protocol.Message {
	encoded, size, routes := header.encode(), header.getMessageSize(), b.getRoutes(header)
	messages, leaves := make([]protocol.Message, len(shards)), make([]treeNode, len(shards))
	for index, data := range shards {
		message := append(wire.AppendUvarint(append(make([]byte, headerOffset, size), encoded...), index), data...)
		messages[index], leaves[index] = protocol.Message{To: routes.listFirstHop(index), Payload: message}, hashLeaf(message[headerOffset:])
	}
	nodes := buildTree(encoded, leaves)
	signature := b.config.Keyring.Sign(computeDigest(b.config.NetworkID, encoded, nodes[1]))
	for index := range messages {
		message := appendPath(messages[index].Payload, nodes, index)
		message[0] = byte(wire.KindShard)
		copy(message[1:], signature[:])
		messages[index].Payload = message
	}
	return messages
}
