package broadcast

import (
	"math"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// A shard message is its kind, the signature, the header, the shard index, the data and the path.
const (
	signatureDomain = "voltra/shard/2"
	headerOffset    = 1 + len(payment.Signature{})
)

// channel is an origin and a topic, without padding so that it is a fast map key.
type channel struct {
	epoch  uint64
	index  uint32
	origin protocol.ValidatorIndex
	kind   uint16
}

func newChannel(origin protocol.ValidatorIndex, topic Topic) channel {
	return channel{epoch: topic.Epoch, index: topic.Index, origin: origin, kind: uint16(topic.Kind)}
}

func (c channel) getTopic() Topic { return Topic{Kind: uint8(c.kind), Epoch: c.epoch, Index: c.index} }

// shardHeader is what the origin signs together with the root of the shards.
type shardHeader struct {
	channel channel
	layout  layout
}

// encode returns the fields without the kind, which precedes the signature.
func (h shardHeader) encode() []byte {
	return wire.NewMessage(wire.KindShard,
		uint64(h.channel.origin), uint64(h.channel.kind), h.channel.epoch, uint64(h.channel.index), uint64(h.layout.payloadSize),
		uint64(h.layout.stripeCount), uint64(h.layout.dataCount), uint64(h.layout.parityCount),
	)[1:]
}

// getMessageSize returns the size in bytes of the largest message with this header.
func (h shardHeader) getMessageSize() int {
	count := h.layout.countShards()
	return headerOffset + len(wire.AppendUvarint(h.encode(), count-1)) + h.layout.getShardSize() + getTreeDepth(count)*nodeBytes
}

func computeDigest(network payment.NetworkID, header []byte, root treeNode) protocol.Hash {
	return protocol.ComputeDigest(signatureDomain, network, root[:], header)
}

// shard is a decoded message. Its slices alias message.
type shard struct {
	shardHeader
	message []byte
	// prefix is the message up to the end of the header. All shards of a payload have the same.
	prefix     []byte
	index      int
	data, path []byte
}

// decodeShard checks the syntax and the ranges of a message, but no hash or signature.
func decodeShard(message []byte) (s shard, isValid bool) {
	if len(message) < headerOffset || wire.Kind(message[0]) != wire.KindShard {
		return shard{}, false
	}
	reader := wire.NewReader(message[headerOffset:])
	s.channel.origin = protocol.ValidatorIndex(reader.ReadInt(math.MaxUint16))
	s.channel.kind = uint16(reader.ReadInt(math.MaxUint8))
	s.channel.epoch = reader.ReadUvarint()
	topicIndex := reader.ReadUvarint()
	s.channel.index = uint32(topicIndex)
	s.layout.payloadSize = uint32(reader.ReadInt(MaxPayloadBytes))
	s.layout.stripeCount = uint16(reader.ReadInt(math.MaxUint16))
	s.layout.dataCount = uint8(reader.ReadInt(math.MaxUint8))
	s.layout.parityCount = uint8(reader.ReadInt(math.MaxUint8))
	if topicIndex > math.MaxUint32 || !s.layout.isValid() {
		return shard{}, false
	}
	s.message, s.prefix = message, message[:len(message)-reader.CountRemaining()]
	s.index = reader.ReadInt(s.layout.countShards() - 1)
	s.data = reader.ReadFixed(s.layout.getShardSize())
	s.path = reader.ReadFixed(getTreeDepth(s.layout.countShards()) * nodeBytes)
	return s, reader.Finish() == nil
}

// PeekShard returns the origin and the topic that a message of kind wire.KindShard names, unverified.
func PeekShard(message []byte) (origin protocol.ValidatorIndex, topic Topic, isValid bool) {
	s, isValid := decodeShard(message)
	return s.channel.origin, s.channel.getTopic(), isValid
}

// computeRoot returns the root that the data and the path imply.
func (s *shard) computeRoot() treeNode {
	return computeRoot(s.prefix[headerOffset:], hashLeaf(s.message[headerOffset:len(s.message)-len(s.path)]), s.index, s.path)
}
