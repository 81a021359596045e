package certifier

import (
	"slices"

	"voltra.dev/voltra/internal/protocol"
)

const (
	// A gateway asks provenFanout aggregators, so that one can fail or lose a datagram. It asks one more unless they are
	// proven, because both of two are faulty for 4% of the gateways.
	provenFanout = 2
	// It also asks one more for one batch in probeInterval, which replaces an aggregator that is far away or slow.
	probeInterval = 16
)

// ranking is a gateway's order of the slots of one lane, best first.
type ranking struct {
	slots       []rankedSlot
	choiceCount int
}

type rankedSlot struct {
	slot int
	// provenAggregator was among the first to answer the latest request to this slot in full, if isProven is set.
	provenAggregator protocol.ValidatorIndex
	isProven         bool
}

// newRanking returns an order that spreads the gateways over the slots and over their pairs.
func newRanking(slotCount int, self protocol.ValidatorIndex) ranking {
	slots := make([]rankedSlot, slotCount)
	for rank := range slots {
		slots[rank].slot = (int(self) + rank) % slotCount
	}
	others := slots[1:]
	shift := int(self) / slotCount % len(others)
	copy(others, slices.Concat(others[shift:], others[:shift]))
	return ranking{slots: slots}
}

// chooseAggregators returns the best aggregators for which isExcluded is false.
func (r *ranking) chooseAggregators(aggregators []protocol.ValidatorIndex, isExcluded func(protocol.ValidatorIndex) bool) (chosen []protocol.ValidatorIndex) {
	r.choiceCount++
	isConfident := r.choiceCount%probeInterval > 0
	for _, ranked := range r.slots {
		if len(chosen) > provenFanout || len(chosen) == provenFanout && isConfident {
			break
		}
		if aggregator := aggregators[ranked.slot]; !isExcluded(aggregator) {
			chosen, isConfident = append(chosen, aggregator), isConfident && ranked.isProven && ranked.provenAggregator == aggregator
		}
	}
	return chosen
}

// recordAnswers gives the first ranks to the aggregators that were the first to answer in full, and the last ones to the
// others of asked. A proven one that nobody replaces only loses its proof, because it can have lost a datagram.
func (r *ranking) recordAnswers(aggregators, asked, answered []protocol.ValidatorIndex) {
	winners := answered[:min(len(answered), provenFanout)]
	var first, others, last []rankedSlot
	for _, ranked := range r.slots {
		switch aggregator := aggregators[ranked.slot]; {
		case slices.Contains(winners, aggregator):
			first = append(first, rankedSlot{slot: ranked.slot, provenAggregator: aggregator, isProven: true})
		case !slices.Contains(asked, aggregator):
			others = append(others, ranked)
		case ranked.isProven && len(winners) < provenFanout:
			others = append(others, rankedSlot{slot: ranked.slot})
		default:
			last = append(last, rankedSlot{slot: ranked.slot})
		}
	}
	r.slots = slices.Concat(first, others, last)
}
