package replica

import (
	"slices"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// A batch request is an epoch, a lane, a height and a count. Each answer is one encoded batch.
const (
	// Each gap is pulled from two holders, because one can be lying.
	pullSourceCount  = 2
	maxPulledBatches = 8
	// servingWindowTicks is the period in which one peer gets servedFullBatches batches of the largest size.
	servingWindowTicks = 10
	servedFullBatches  = 4
)

// pullMissingBatches asks sample members for the batches that the broadcast has not delivered.
func (r *Replica) pullMissingBatches() {
	if r.tickCount%servingWindowTicks == 0 {
		clear(r.lanes.servedBytes)
		r.lanes.totalServedBytes = 0
	}
	for _, gap := range r.voter.ListGaps() {
		live := &r.findEpoch(gap.Epoch).lanes[gap.Lane]
		holders := slices.DeleteFunc(gap.Holders, func(holder protocol.ValidatorIndex) bool { return r.peers[holder].isFaulty })
		held := live.chain.Find(gap.Height)
		if live.isEnded || len(live.verifying) > 0 || (held != nil && live.chain.GetForkProof() != nil) {
			continue
		}
		count := 1
		for held == nil && count < maxPulledBatches && live.chain.Find(gap.Height+count) == nil {
			count++
		}
		r.random.Shuffle(len(holders), func(first, second int) { holders[first], holders[second] = holders[second], holders[first] })
		holders = holders[:min(len(holders), pullSourceCount)]
		for _, holder := range holders {
			r.lanes.expectedBatches[holder] = min(r.lanes.expectedBatches[holder]+count, maxPulledBatches*2*r.config.Genesis.LaneCount)
		}
		r.output.Send(wire.NewMessage(wire.KindBatchRequest, gap.Epoch, uint64(gap.Lane), uint64(gap.Height), uint64(count)), holders...)
	}
}

func (r *Replica) handleBatchRequest(from protocol.ValidatorIndex, message []byte) {
	reader := wire.NewReader(message[1:])
	epoch := r.findEpoch(reader.ReadUvarint())
	laneIndex, height, count := reader.ReadInt(r.config.Genesis.LaneCount-1), reader.ReadInt(lane.MaxHeight), reader.ReadInt(maxPulledBatches)
	if reader.Finish() != nil || epoch == nil {
		return
	}
	// Only a lessee has a reason to pull, which bounds the upload that liars can cause.
	if _, isLessee := slices.BinarySearch(r.leases.GetLessees(epoch.number, epoch.number), from); !isLessee {
		return
	}
	batches := epoch.lanes[laneIndex].chain.GetBatches()
	for _, batch := range batches[min(height, len(batches)):min(height+count, len(batches))] {
		// Once the window's total is spent, a peer gets one batch.
		isTotalSpent := r.lanes.totalServedBytes > r.getUploadShare(networkServedBytesPerSecond)
		if served := r.lanes.servedBytes[from]; served >= servedFullBatches*epoch.rules.GetMaxBatchSize()/2 || (served > 0 && isTotalSpent) {
			return
		}
		r.lanes.servedBytes[from] += len(batch.Encoded)
		r.lanes.totalServedBytes += len(batch.Encoded)
		r.output.Send(append([]byte{byte(wire.KindBatch)}, batch.Encoded...), from)
	}
}

func (r *Replica) handlePulledBatch(from protocol.ValidatorIndex, message []byte) {
	if r.lanes.expectedBatches[from] == 0 || r.peers[from].isFaulty {
		return
	}
	r.lanes.expectedBatches[from]--
	if sealed, err := lane.ParseSealed(r.config.Genesis.NetworkID, message[1:]); err == nil {
		r.verifyBatch(from, sealed)
	}
}
