package replica

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// A batch request is an epoch, a lane, a height and a count. Each answer is one encoded batch.
const (
	// Each gap is pulled from two holders, because one can be lying.
	pullSourceCount  = 2
	maxPulledBatches = 8
	// In each pullPeriod a lessee gets one batch, and up to twice the largest batch size while others leave room.
	pullPeriod = 500 * time.Millisecond
)

func (r *Replica) getPullLimits() peerbudget.Limits {
	return peerbudget.Limits{
		Reserved: 1, Shared: r.getUploadShare(networkServedBytesPerSecond), PerPeer: 2 * r.epochs[0].rules.GetMaxBatchSize(), Period: pullPeriod,
	}
}

// pullMissingBatches asks sample members for the batches that the broadcast has not delivered.
func (r *Replica) pullMissingBatches() {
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
	batches, budget := epoch.lanes[laneIndex].chain.GetBatches(), r.serving.pulledBytes
	budget.Renew(r.now)
	for _, batch := range batches[min(height, len(batches)):min(height+count, len(batches))] {
		if budget.GetAvailable(from) == 0 {
			return
		}
		budget.Charge(from, len(batch.Encoded))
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
