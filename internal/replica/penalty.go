package replica

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
)

// A lane that mostly carries useless entries costs every validator its bytes. So a *penalty* cuts its budget, and
// gateways avoid it. That is local pacing, which affects neither validity nor the snapshot. Payers can get useless
// entries into an honest lane too, so a penalty never replaces a batcher; see journal/traffic.md.
const (
	// A penalized lane has 1/penaltyDivisor of the budget.
	penaltyDivisor = 16
	// A penalty needs useless bytes above the useful ones, above 1/minWasteDivisor of the
	// lane's capacity, and above medianWasteFactor times those of the median lane.
	minWasteDivisor   = 8
	medianWasteFactor = 2
	// At most 1/maxPenalizedDivisor of the lanes have a penalty, and none once a useful lane has used fullLanePercent of its capacity.
	maxPenalizedDivisor = 4
	fullLanePercent     = 90
)

// lanePenalty applies to the epochs below endEpoch in which the lane has that batcher.
type lanePenalty struct {
	batcher  protocol.ValidatorIndex
	endEpoch uint64
}

// lanePenalties is indexed by lane.
type lanePenalties []lanePenalty

func (p lanePenalties) isPenalized(epoch uint64, laneIndex int, batcher protocol.ValidatorIndex) bool {
	return epoch < p[laneIndex].endEpoch && batcher == p[laneIndex].batcher
}

// laneRecord is the usage of a lane under batcher, and the batcher of the epoch that opens.
type laneRecord struct {
	snow.LaneUsage
	batcher, nextBatcher protocol.ValidatorIndex
}

func (l *laneRecord) getWastedBytes() int { return l.Bytes - l.UsefulBytes }

// updatePenalties takes the records of an applied epoch in which each lane could carry capacityBytes.
// A new penalty lasts from openEpoch for epochCount epochs.
func (p lanePenalties) updatePenalties(records []laneRecord, capacityBytes int, openEpoch uint64, epochCount int) {
	freeCount, order := len(p)/maxPenalizedDivisor, make([]int, len(p))
	for index, record := range records {
		if record.UsefulBytes > record.getWastedBytes() && 100*record.Bytes >= fullLanePercent*capacityBytes {
			clear(p)
			return
		}
		if order[index] = index; p.isPenalized(openEpoch, index, record.nextBatcher) {
			freeCount--
		}
	}
	slices.SortStableFunc(order, func(a, b int) int { return records[b].getWastedBytes() - records[a].getWastedBytes() })
	limitBytes := max(capacityBytes/minWasteDivisor, medianWasteFactor*records[order[(len(order)-1)/2]].getWastedBytes())
	for _, index := range order {
		record := &records[index]
		if freeCount > 0 && record.getWastedBytes() > max(record.UsefulBytes, limitBytes) &&
			record.batcher == record.nextBatcher && !p.isPenalized(openEpoch, index, record.batcher) {
			p[index] = lanePenalty{batcher: record.batcher, endEpoch: openEpoch + uint64(epochCount)}
			freeCount--
		}
	}
}

// judgeLanes updates the penalties when the closing epoch's checkpoint is committed, before the next epoch opens.
func (r *Replica) judgeLanes() {
	closing, records := r.epochs[0], make([]laneRecord, len(r.penalties))
	for index := range records {
		records[index] = laneRecord{LaneUsage: r.voter.MeasureUsage(index), batcher: closing.batchers[index], nextBatcher: r.header.Schedule.Batchers[1][index]}
	}
	// A restart opens both epochs at once.
	budget, duration := closing.rules.NewBudget(closing.openedAt), max(r.epochs[1].openedAt.Sub(closing.openedAt), minGracePeriod)
	r.penalties.updatePenalties(records, budget.CountBytes(closing.openedAt.Add(duration)), r.header.Number+2, r.config.Genesis.TermEpochs)
}

// newLaneBudget returns a budget for a lane of epoch that starts to accrue at startedAt.
func (r *Replica) newLaneBudget(epoch *liveEpoch, laneIndex int, startedAt time.Time) lane.Budget {
	rules := epoch.rules
	if r.penalties.isPenalized(epoch.number, laneIndex, epoch.batchers[laneIndex]) {
		rules.MaxBatchPayments = max(1, rules.MaxBatchPayments/penaltyDivisor)
	}
	return rules.NewBudget(startedAt)
}

// announceBatchers tells the gateway the batchers of the open epoch, and their penalties.
func (r *Replica) announceBatchers() {
	open := r.epochs[1]
	r.gateway.SetBatchers(open.batchers)
	for index, batcher := range open.batchers {
		r.gateway.SetPenalized(index, r.penalties.isPenalized(open.number, index, batcher))
	}
}
