package fastpath

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/egress"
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
	// minPulledBytes is the charge for a pull, and the least charge for its answer.
	minPulledBytes = 512
	// networkPulledBytesPerSecond is the quota of all validators together beyond the shares, with a complete sample.
	networkPulledBytesPerSecond = 32 << 20
	// pullPeriod is the period of a subscriber's share, and the time for which a pull stays queued.
	pullPeriod = 500 * time.Millisecond
	// With a partial sample the answers compete with the statuses. Their quotas are then these parts of one lane's byte rate.
	withinSharePercent, beyondSharePercent = 200, 40
)

// pullQueues serves the batches that subscribers pull. Each subscriber has an equal share, so
// the liars have a fifth of withinShare. beyondShare lets a subscriber close a longer gap at once, unless liars use it up.
type pullQueues struct {
	shares                   *peerbudget.Budget
	withinShare, beyondShare *egress.Queue[*lane.Batch]
}

func (e *Engine) newPullQueues() pullQueues {
	rules, sampleSize := e.epochs[0].rules, e.config.Members.Parameters.SampleSize
	withinRate, beyondRate := egress.MaxBytesPerSecond, egress.DivideNetworkQuota(networkPulledBytesPerSecond, e.config.Members.CountBudgetedValidators())
	if laneRate := rules.GetBudgetBytes() * int(time.Second/lane.BudgetInterval); sampleSize < len(e.config.Members.Validators) {
		withinRate, beyondRate = laneRate*withinSharePercent/100, laneRate*beyondSharePercent/100
	}
	getPeriodBytes := func(bytesPerSecond int) int { return bytesPerSecond / int(time.Second/pullPeriod) }
	newQueue := func(class egress.Class, quota egress.SharedQuota) *egress.Queue[*lane.Batch] {
		return egress.NewQueue[*lane.Batch](e.config.Egress, egress.QueueLimits{
			Class: class, SharedQuota: quota, RequestBytes: minPulledBytes, MaxPeerRequests: maxPulledBatches * e.config.Members.LaneCount, Lifetime: pullPeriod,
		})
	}
	return pullQueues{
		shares:      peerbudget.New(peerbudget.Limits{Reserved: min(getPeriodBytes(withinRate)/sampleSize, 2*rules.GetMaxBatchSize()), Period: pullPeriod}),
		withinShare: newQueue(egress.ClassRepair, egress.SharedQuota{}),
		beyondShare: newQueue(egress.ClassCatchUp, egress.SharedQuota{BytesPerSecond: beyondRate, BurstBytes: min(getPeriodBytes(beyondRate), egress.MaxBurstBytes)}),
	}
}

// pullMissingBatches asks sample members for the batches that the broadcast has not delivered.
func (e *Engine) pullMissingBatches() {
	for _, gap := range e.voter.ListGaps() {
		live := &e.FindEpoch(gap.Epoch).lanes[gap.Lane]
		holders := slices.DeleteFunc(gap.Holders, func(holder protocol.ValidatorIndex) bool { return e.env.IsFaulty(holder) })
		held := live.chain.Find(gap.Height)
		isVerifying := slices.ContainsFunc(live.verifying, func(check *batchCheck) bool { return check.sealed.Height <= gap.Height })
		if live.isEnded || isVerifying || (held != nil && live.chain.GetForkProof() != nil) {
			continue
		}
		live.pulledLength = max(live.pulledLength, gap.Length)
		count := 1
		for held == nil && count < min(maxPulledBatches, gap.Length-gap.Height) && live.chain.Find(gap.Height+count) == nil {
			count++
		}
		e.config.Random.Shuffle(len(holders), func(first, second int) { holders[first], holders[second] = holders[second], holders[first] })
		holders = holders[:min(len(holders), pullSourceCount)]
		for _, holder := range holders {
			e.lanes.expectedBatches[holder] = min(e.lanes.expectedBatches[holder]+count, maxPulledBatches*2*e.config.Members.LaneCount)
		}
		e.config.Actions.Send(wire.NewMessage(wire.KindBatchRequest, gap.Epoch, uint64(gap.Lane), uint64(gap.Height), uint64(count)), holders...)
	}
}

func (e *Engine) handleBatchRequest(from protocol.ValidatorIndex, message []byte) {
	reader := wire.NewReader(message[1:])
	epoch := e.FindEpoch(reader.ReadUvarint())
	laneIndex, height, count := reader.ReadInt(e.config.Members.LaneCount-1), reader.ReadInt(lane.MaxHeight), reader.ReadInt(maxPulledBatches)
	if reader.Finish() != nil || epoch == nil {
		return
	}
	// Only a subscriber has a reason to pull, which bounds the upload that liars can cause.
	if _, isSubscriber := slices.BinarySearch(e.leases.GetLessees(epoch.number, epoch.number), from); !isSubscriber {
		return
	}
	batches, pulls := epoch.lanes[laneIndex].chain.GetBatches(), &e.pulls
	pulls.shares.Renew(e.env.GetTime())
	for _, batch := range batches[min(height, len(batches)):min(height+count, len(batches))] {
		queue := pulls.beyondShare
		if pulls.shares.GetAvailable(from) > 0 {
			pulls.shares.Charge(from, max(len(batch.Encoded), minPulledBytes))
			queue = pulls.withinShare
		}
		// Only a request that competes with others waits for the next tick.
		if queue.AddRequest(e.env.GetTime(), from, batch, len(batch.Encoded)); queue.CountWaiting() == 1 {
			e.serveQueue(e.env.GetTime(), queue)
		}
	}
}

func (e *Engine) serveQueue(now time.Time, queue *egress.Queue[*lane.Batch]) {
	for peer, batch, isFound := queue.TakeRequest(now); isFound; peer, batch, isFound = queue.TakeRequest(now) {
		queue.ChargeAnswer(now, len(batch.Encoded))
		e.config.Actions.Send(append([]byte{byte(wire.KindBatch)}, batch.Encoded...), peer)
	}
}

func (e *Engine) handlePulledBatch(from protocol.ValidatorIndex, message []byte) {
	if e.lanes.expectedBatches[from] == 0 || e.env.IsFaulty(from) {
		return
	}
	e.lanes.expectedBatches[from]--
	sealed, err := lane.ParseSealed(e.config.Members.NetworkID, message[1:])
	if err != nil {
		return
	}
	// A pulled batch is exempt from the lane's budget, so an honest validator must have accepted a chain of its height.
	if epoch := e.FindEpoch(sealed.Epoch); epoch != nil && sealed.Lane < len(epoch.lanes) && sealed.Height < epoch.lanes[sealed.Lane].pulledLength {
		e.verifyBatch(from, sealed)
	}
}

// ServePulls answers the queued requests for batches that the rates permit. It runs once in each tick.
func (e *Engine) ServePulls(now time.Time) {
	e.serveQueue(now, e.pulls.withinShare)
	e.serveQueue(now, e.pulls.beyondShare)
}
