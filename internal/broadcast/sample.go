package broadcast

import (
	"encoding/binary"
	"slices"
	"time"

	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// SampleConfig configures a SampleRoute.
type SampleConfig struct {
	NetworkID                             payment.NetworkID
	Self                                  protocol.ValidatorIndex
	ValidatorCount, SampleSize, LaneCount int
	// RelayLimits paces the payload bytes of each batcher. A relay cannot tell whether a shard belongs to any batch.
	RelayLimits peerbudget.Limits
	GetTime     func() time.Time
	Cache       protocol.Cache
	Actions     *protocol.Actions
	// ListSubscribers returns the validators that have this one in their sample of a live epoch.
	ListSubscribers func(epoch uint64) []protocol.ValidatorIndex
	// GetMembers returns that sample, of a subscriber or of Self. It returns the same slice for the same sample.
	GetMembers func(validator protocol.ValidatorIndex, epoch uint64) []protocol.ValidatorIndex
	// Authorize returns the batcher of topic, and whether a batch of that size can follow. It must not change any state.
	Authorize func(topic Topic, payloadSize int) (origin protocol.ValidatorIndex, verdict Verdict)
	// IsPaused reports whether the shards of a lane's batcher stay queued for now.
	IsPaused func(laneIndex int, batcher protocol.ValidatorIndex) bool
	// Deliver reports whether payload is the batch of topic with its batcher's signature. It may retain payload.
	Deliver func(now time.Time, origin protocol.ValidatorIndex, topic Topic, payload []byte) (isGenuine bool)
}

// SampleRoute carries batches in the datagrams of statuses:
//
//  1. The batcher sends each relay of its lane one shard (wire.KindLaneShard).
//  2. With its next status, the relay sends that shard to the subscribers that it serves with this lane (wire.KindSampleShard).
//  3. A subscriber decodes the batch once enough members have sent shards of one root.
//
// The root has no signature. The transport authenticates both hops, and the batch has a signature of its own.
type SampleRoute struct {
	config     SampleConfig
	shardCount int
	// These are results of chooseDataCount: for the most failed relays, for the usual share, and for the share of SetSilentShare.
	minDataCount, maxDataCount, ownDataCount int
	silentShare                              float64
	tables                                   [2]*relayTable // by parity of the rotation

	// assignments holds the roles in the samples of Self and of the subscribers, by parity of the epoch.
	assignments  map[protocol.ValidatorIndex]*[2]assignment
	lanes        map[laneKey]*sampleLane
	queue        []sampleShard      // the shards to relay
	relayedBytes *peerbudget.Budget // by batcher
	deferredShards
}

type assignment struct {
	firstMember *protocol.ValidatorIndex // identifies the sample
	rotation    uint64
	roles       []relayRole // by position
	// selfLane is the lane of Self, if that is a member.
	selfLane int
}

type laneKey struct {
	epoch uint64
	lane  int
}

// sampleShard is a message: its kind, the header (epoch, topic index, payload size, data count), the shard index, the data and the path.
type sampleShard struct {
	topic  Topic
	layout layout
	index  int
	origin protocol.ValidatorIndex // set in the queue
	// The slices alias message.
	message, header, data, path []byte
}

// NewSampleRoute returns a SampleRoute for sizes that UsesSamples accepts.
func NewSampleRoute(config SampleConfig) *SampleRoute {
	memberCount := config.SampleSize / config.LaneCount
	maxDataCount := chooseDataCount(memberCount, 0)
	return &SampleRoute{
		config: config, minDataCount: chooseDataCount(memberCount, 1), maxDataCount: maxDataCount, ownDataCount: maxDataCount,
		shardCount:  min(maxSampleShardCount, min(2, config.LaneCount)*config.ValidatorCount/config.LaneCount),
		assignments: map[protocol.ValidatorIndex]*[2]assignment{}, lanes: map[laneKey]*sampleLane{}, deferredShards: newDeferredShards(),
		relayedBytes: peerbudget.New(config.RelayLimits),
	}
}

// SetSilentShare sizes the code of the next batches of this validator for a share of absent relays. Without that, the same
// subscribers would fail to decode every batch of a lane, and a quorum would wait for their pulls.
func (r *SampleRoute) SetSilentShare(silentShare float64) {
	if silentShare != r.silentShare {
		r.silentShare, r.ownDataCount = silentShare, chooseDataCount(r.config.SampleSize/r.config.LaneCount, silentShare)
	}
}

// limitDataCount returns the data count of a payload whose code has at most maxDataCount data shards.
func limitDataCount(payloadSize, maxDataCount int) int {
	return max(1, min(divideUp(payloadSize, minSampleShardBytes), maxDataCount))
}

func (r *SampleRoute) getLayout(payloadSize, maxDataCount int) layout {
	dataCount := limitDataCount(payloadSize, maxDataCount)
	return layout{payloadSize: uint32(payloadSize), stripeCount: 1, dataCount: uint8(dataCount), parityCount: uint8(r.shardCount - dataCount), isCauchy: true}
}

// CountPayloadBytes returns the size of the largest batch whose shard messages have at most messageBytes.
func (r *SampleRoute) CountPayloadBytes(messageBytes int) int {
	const prefixBytes = 1 + 3 + 3 + 3 + 1 + 1 // kind, epoch, topic index, payload size, data count and shard index
	return max(0, messageBytes-prefixBytes-getTreeDepth(r.shardCount)*nodeBytes) * r.ownDataCount
}

func (r *SampleRoute) getTable(epoch uint64) *relayTable {
	rotation, config := epoch/rotationEpochs, &r.config
	table := &r.tables[rotation%2]
	if *table == nil || (*table).rotation != rotation {
		getKey := func() (key protocol.Hash) { binary.BigEndian.PutUint64(key[:], rotation); return key }
		*table = protocol.Memoize(config.Cache, "broadcast.relays", getKey, func() *relayTable {
			return newRelayTable(config.NetworkID, rotation, config.ValidatorCount, config.LaneCount, r.shardCount)
		})
	}
	return *table
}

// getAssignment returns the roles in the sample of Self or of a subscriber.
func (r *SampleRoute) getAssignment(validator protocol.ValidatorIndex, epoch uint64) *assignment {
	cached, members := r.assignments[validator], r.config.GetMembers(validator, epoch)
	if cached == nil {
		cached = &[2]assignment{}
		r.assignments[validator] = cached
	}
	for index := range cached {
		if known := &cached[index]; known.firstMember == &members[0] && known.rotation == epoch/rotationEpochs {
			return known
		}
	}
	created := assignment{firstMember: &members[0], rotation: epoch / rotationEpochs, roles: r.getTable(epoch).assignRoles(members), selfLane: -1}
	if position := slices.Index(members, r.config.Self); position >= 0 {
		created.selfLane = int(created.roles[position].lane)
	}
	cached[epoch%2] = created
	return &cached[epoch%2]
}

// Encode returns the messages that give the relays their shards of a batch. The caller queues them.
func (r *SampleRoute) Encode(topic Topic, payload []byte) []protocol.Message {
	code := r.getLayout(len(payload), r.ownDataCount)
	data := make([]byte, code.countDataBytes())
	copy(data, payload)
	prefix := wire.NewMessage(wire.KindLaneShard, topic.Epoch, uint64(topic.Index), uint64(len(payload)), uint64(code.dataCount))
	size := len(prefix) + 1 + code.getShardSize() + getTreeDepth(r.shardCount)*nodeBytes
	messages, leaves := make([]protocol.Message, r.shardCount), make([]treeNode, r.shardCount)
	for index, shardData := range encodeShards(code, data) {
		message := append(append(append(make([]byte, 0, size), prefix...), byte(index)), shardData...)
		messages[index], leaves[index] = protocol.Message{To: r.getTable(topic.Epoch).relays[topic.GetLane()][index], Payload: message}, hashLeaf(message[1:])
	}
	nodes := buildTree(prefix[1:], leaves)
	for index := range messages {
		messages[index].Payload = appendPath(messages[index].Payload, nodes, index)
	}
	return messages
}

func (r *SampleRoute) decodeShard(message []byte) (s sampleShard, isValid bool) {
	reader := wire.NewReader(message[1:])
	s.topic = Topic{Kind: TopicBatch, Epoch: reader.ReadUvarint(), Index: uint32(reader.ReadInt(r.config.LaneCount<<16 - 1))}
	payloadSize, dataCount := reader.ReadInt(MaxPayloadBytes), reader.ReadInt(r.maxDataCount)
	// Only one value of the field is valid for each layout.
	if s.layout = r.getLayout(payloadSize, max(dataCount, r.minDataCount)); int(s.layout.dataCount) != dataCount {
		return s, false
	}
	s.message, s.header = message, message[1:len(message)-reader.CountRemaining()]
	s.index, s.data = int(reader.ReadUint8()), reader.ReadFixed(s.layout.getShardSize())
	s.path = reader.ReadFixed(getTreeDepth(r.shardCount) * nodeBytes)
	return s, reader.Finish() == nil
}

// HandleShard processes a message of either hop, which it can retain.
func (r *SampleRoute) HandleShard(now time.Time, from protocol.ValidatorIndex, message []byte) {
	r.processShard(now, now, from, message)
}

func (r *SampleRoute) processShard(now, arrivalTime time.Time, from protocol.ValidatorIndex, message []byte) {
	s, isValid := r.decodeShard(message)
	if !isValid {
		return
	}
	origin, verdict := r.config.Authorize(s.topic, int(s.layout.payloadSize))
	if verdict == Defer {
		r.deferShard(deferredShard{arrivalTime: arrivalTime, epoch: s.topic.Epoch, sender: from, message: message})
	}
	if verdict != Accept {
		return
	}
	key, role := laneKey{s.topic.Epoch, s.topic.GetLane()}, relayRole{uint8(s.topic.GetLane()), uint8(s.index)}
	state := r.lanes[key]
	if state == nil {
		state = &sampleLane{collectors: map[int]*sampleCollector{}}
		r.lanes[key] = state
	}
	switch height := s.topic.getHeight(); {
	case wire.Kind(message[0]) == wire.KindSampleShard:
		if origin != r.config.Self && !state.delivered.hasIndex(height) {
			r.collectShard(now, origin, from, state, &s)
		}
	case from == origin && slices.Contains(r.getTable(key.epoch).roles[r.config.Self][:], role) && !state.relayed.hasIndex(height):
		state.relayed.addIndex(height)
		s.origin = origin
		r.queue = append(r.queue, s)
	}
}

// HoldsShards reports whether SendShards has work.
func (r *SampleRoute) HoldsShards() bool { return len(r.queue) > 0 }

// GetLargestShardSize returns the size of the largest queued message of at most limit bytes, or 0.
func (r *SampleRoute) GetLargestShardSize(limit int) (size int) {
	for _, queued := range r.queue {
		if len(queued.message) <= limit {
			size = max(size, len(queued.message))
		}
	}
	return size
}

// SendShards relays the queued shards. The caller invokes it right after it has queued a status, so that they share its datagrams.
func (r *SampleRoute) SendShards() {
	r.relayedBytes.Renew(r.config.GetTime())
	r.queue = slices.DeleteFunc(r.queue, func(s sampleShard) bool {
		if r.relayedBytes.GetAvailable(s.origin) == 0 || r.config.IsPaused(s.topic.GetLane(), s.origin) {
			return false
		}
		// More parity makes each shard larger.
		payloadSize := int(s.layout.payloadSize)
		r.relayedBytes.Charge(s.origin, payloadSize*limitDataCount(payloadSize, r.maxDataCount)/int(s.layout.dataCount))
		laneIndex, subscribers := s.topic.GetLane(), r.config.ListSubscribers(s.topic.Epoch)
		receivers := make([]protocol.ValidatorIndex, 0, len(subscribers)*5/8)
		for _, subscriber := range subscribers {
			if r.getAssignment(subscriber, s.topic.Epoch).selfLane == laneIndex {
				receivers = append(receivers, subscriber)
			}
		}
		r.config.Actions.SendAfterSync(append([]byte{byte(wire.KindSampleShard)}, s.message[1:]...), receivers...)
		return true
	})
}

// Advance follows the checkpoint of epoch. It drops the state up to that epoch, and processes the deferred shards again.
func (r *SampleRoute) Advance(now time.Time, epoch uint64) {
	for key := range r.lanes {
		if key.epoch <= epoch {
			delete(r.lanes, key)
		}
	}
	subscribers := slices.Concat(r.config.ListSubscribers(epoch+1), r.config.ListSubscribers(epoch+2), []protocol.ValidatorIndex{r.config.Self})
	slices.Sort(subscribers)
	for validator := range r.assignments {
		if _, isSubscriber := slices.BinarySearch(subscribers, validator); !isSubscriber {
			delete(r.assignments, validator)
		}
	}
	r.queue = slices.DeleteFunc(r.queue, func(s sampleShard) bool { return s.topic.Epoch <= epoch })
	r.retryShards(now, r.processShard)
}
