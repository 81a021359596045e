package certifier

import (
	"slices"

	"voltra.dev/voltra/internal/protocol"
)

// A gateway asks provenFanout aggregators, so that one can fail or lose a datagram. It asks one more unless they have
// answered before, because both of two are faulty for 4% of the gateways.
const provenFanout = 2

// ranking is a gateway's order of the slots of one lane. Slots with a proven aggregator precede the others.
type ranking []rankedSlot

type rankedSlot struct {
	slot int
	// provenAggregator has answered the latest request to this slot, if isProven is set.
	provenAggregator protocol.ValidatorIndex
	isProven         bool
}

// newRanking returns an order that spreads the gateways over the slots and over their pairs.
func newRanking(slotCount int, self protocol.ValidatorIndex) ranking {
	ranked := make(ranking, slotCount)
	for rank := range ranked {
		ranked[rank].slot = (int(self) + rank) % slotCount
	}
	others := ranked[1:]
	shift := int(self) / slotCount % len(others)
	copy(others, slices.Concat(others[shift:], others[:shift]))
	return ranked
}

// chooseAggregators returns the best aggregators for which isExcluded is false.
func (r ranking) chooseAggregators(aggregators []protocol.ValidatorIndex, isExcluded func(protocol.ValidatorIndex) bool) (chosen []protocol.ValidatorIndex) {
	provenCount := 0
	for _, ranked := range r {
		if aggregator := aggregators[ranked.slot]; !isExcluded(aggregator) && provenCount < provenFanout && len(chosen) <= provenFanout {
			if chosen = append(chosen, aggregator); ranked.isProven && ranked.provenAggregator == aggregator {
				provenCount++
			}
		}
	}
	return chosen
}

// recordResult moves the slot of an aggregator behind the proven ones if it has answered, and otherwise to the last rank.
func (r ranking) recordResult(slot int, aggregator protocol.ValidatorIndex, hasAnswered bool) {
	rank := slices.IndexFunc(r, func(ranked rankedSlot) bool { return ranked.slot == slot })
	updated := rankedSlot{slot: slot, provenAggregator: aggregator, isProven: hasAnswered}
	if hasAnswered && r[rank].isProven {
		r[rank] = updated
		return
	}
	others, newRank := slices.Delete(r, rank, rank+1), len(r)-1
	if firstUnproven := slices.IndexFunc(others, func(ranked rankedSlot) bool { return !ranked.isProven }); hasAnswered && firstUnproven >= 0 {
		newRank = firstUnproven
	}
	copy(r, slices.Insert(others, newRank, updated))
}
