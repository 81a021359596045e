package batcher

import "voltra.dev/voltra/internal/protocol"

// guaranteedQueueLength is the capacity of any gateway in a full queue of a batcher.
const guaranteedQueueLength = 8

// queueShares divides a batcher's queue between the gateways.
type queueShares struct {
	counts []int // by gateway
	// gateways lists the indexes of the positive counts, and totalCount is their sum.
	gateways   []protocol.ValidatorIndex
	totalCount int
}

func newQueueShares(validatorCount int) queueShares {
	return queueShares{counts: make([]int, validatorCount)}
}

// hasCapacity reports whether the queue holds fewer than limit elements, or gateway has less than an equal share of those.
func (s *queueShares) hasCapacity(gateway protocol.ValidatorIndex, limit int) bool {
	return s.totalCount < limit || s.counts[gateway] < max(guaranteedQueueLength, limit/(len(s.gateways)+1))
}

func (s *queueShares) countElement(gateway protocol.ValidatorIndex) {
	if s.counts[gateway]++; s.counts[gateway] == 1 {
		s.gateways = append(s.gateways, gateway)
	}
	s.totalCount++
}

func (s *queueShares) resetCounts() {
	for _, gateway := range s.gateways {
		s.counts[gateway] = 0
	}
	s.gateways, s.totalCount = s.gateways[:0], 0
}
