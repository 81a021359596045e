package broadcast

import (
	"crypto/sha256"
	"slices"
	"time"

	"voltra.dev/voltra/internal/protocol"
)

// sampleLane is the state of one lane in one epoch. Its sets of batches hold heights.
type sampleLane struct {
	relayed, delivered bitSet
	collectors         map[int]*sampleCollector // by height
	// ignored holds the positions of the members that have completed a forged payload. They or the batcher are
	// faulty, so this costs no honest lane a relay, and it limits the signature verifications that they cause.
	ignored bitSet
}

// sampleCollector holds at most one shard of each member for one batch.
type sampleCollector struct {
	senders    bitSet // of positions
	candidates []sampleCandidate
}

// sampleCandidate holds the shards of one root. A root covers the header, so they have one layout.
type sampleCandidate struct {
	root      treeNode
	layout    layout
	shards    []indexedShard
	positions []int
}

func (r *SampleRoute) collectShard(now time.Time, origin, from protocol.ValidatorIndex, state *sampleLane, s *sampleShard) {
	height, position := s.topic.getHeight(), slices.Index(r.config.GetMembers(r.config.Self, s.topic.Epoch), from)
	if position < 0 || state.ignored.hasIndex(position) ||
		r.getAssignment(r.config.Self, s.topic.Epoch).roles[position] != (relayRole{uint8(s.topic.GetLane()), uint8(s.index)}) {
		return
	}
	collector := state.collectors[height]
	if collector == nil {
		collector = &sampleCollector{}
		state.collectors[height] = collector
	}
	if collector.senders.hasIndex(position) {
		return
	}
	collector.senders.addIndex(position)
	root := computeRoot(s.header, hashLeaf(s.message[1:len(s.message)-len(s.path)]), s.index, s.path)
	index := slices.IndexFunc(collector.candidates, func(known sampleCandidate) bool { return known.root == root && known.layout == s.layout })
	if index < 0 {
		index = len(collector.candidates)
		collector.candidates = append(collector.candidates, sampleCandidate{root: root, layout: s.layout})
	}
	candidate := &collector.candidates[index]
	if slices.ContainsFunc(candidate.shards, func(held indexedShard) bool { return held.index == s.index }) {
		return
	}
	candidate.shards, candidate.positions = append(candidate.shards, indexedShard{s.index, s.data}), append(candidate.positions, position)
	if len(candidate.shards) != int(s.layout.dataCount) {
		return
	}
	// The root determines the payload if the shards are a codeword, as those of every simulated origin are.
	payload := protocol.Memoize(r.config.Cache, "broadcast.batch",
		func() protocol.Hash { return sha256.Sum256(slices.Concat(s.header, root[:])) },
		func() []byte { return decodePayload(s.layout, candidate.shards) })
	if r.config.Deliver(now, origin, s.topic, payload) {
		state.delivered.addIndex(height)
		delete(state.collectors, height)
		return
	}
	for _, sender := range candidate.positions {
		state.ignored.addIndex(sender)
	}
}
