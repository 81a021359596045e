package archive

import (
	"maps"
	"slices"
	"sync"
)

// confirmations records how much of each span is known to belong to the validator's history. Lookups ignore
// the rest. Each span is confirmed by itself, because no root links it to the next one. Both maps are keyed by span.first.
type confirmations struct {
	mutex            sync.RWMutex
	confirmedNumbers map[uint64]uint64
	// uncomparedEnds holds the last snapshots whose roots the validator no longer has.
	uncomparedEnds map[uint64]uint64
}

func newConfirmations() *confirmations {
	return &confirmations{confirmedNumbers: map[uint64]uint64{0: 0}, uncomparedEnds: map[uint64]uint64{}}
}

func (c *confirmations) isConfirmed(number uint64) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for first, last := range c.confirmedNumbers {
		if first <= number && number <= last {
			return true
		}
	}
	return false
}

// confirmSpan keeps the end of confirmed among the uncompared ones unless isCompared.
func (c *confirmations) confirmSpan(confirmed span, isCompared bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.confirmedNumbers[confirmed.first] = max(c.confirmedNumbers[confirmed.first], confirmed.last)
	if isCompared && c.uncomparedEnds[confirmed.first] <= confirmed.last {
		delete(c.uncomparedEnds, confirmed.first)
	}
}

func (c *confirmations) addUncomparedSpan(uncompared span) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.uncomparedEnds[uncompared.first] = uncompared.last
}

func (c *confirmations) listUncomparedSpans() (spans []span) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, first := range slices.Sorted(maps.Keys(c.uncomparedEnds)) {
		spans = append(spans, span{first: first, last: c.uncomparedEnds[first]})
	}
	return spans
}
