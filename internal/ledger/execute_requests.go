package ledger

import (
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// excludeSettledRequests ends each payer's kept payments before the first one that R17 forbids. A kept payment of an
// unspent coin applies only after all earlier ones, so the result does not depend on which of them are funded.
func (e *execution) excludeSettledRequests() {
	for index := range e.participants {
		if payer := &e.participants[index]; payer.nextSpend < payer.endSpend {
			payer.endSpend = payer.nextSpend + int32(e.countUnsettled(index, e.spends[payer.nextSpend:payer.endSpend]))
		}
	}
}

// countUnsettled returns the length of the longest prefix of a participant's kept payments that settles no request twice.
func (e *execution) countUnsettled(payer int, spends []spend) int {
	settled := e.state.settled
	var isSettled map[payment.RequestKey]bool // by the earlier payments of spends
	for count, kept := range spends {
		if !kept.isRanged || kept.sequence < e.before[payer].NextSequence {
			continue
		}
		ranged := e.eligible[kept.position]
		key := ranged.GetRequestKey()
		if !isPayableIn(settled.number+1, key.LastEpoch) || isSettled[key] || settled.findState(e.indexes[payer], key) != RequestUnsettled {
			return count
		}
		if count == len(spends)-1 {
			break
		}
		if isSettled == nil {
			isSettled = map[payment.RequestKey]bool{}
		}
		isSettled[key] = true
		for replaced := range ranged.Replaced.IterateKeys() {
			isSettled[replaced] = true
		}
	}
	return len(spends)
}

// settleRequests returns the settled set after the applied payments. The keys that they create must be appended.
func (s *State) settleRequests(applied []*lane.Payment) *settledSet {
	next := s.settled.beginSuccessor()
	for block := range lane.PrefetchBlocks(applied) {
		for _, ranged := range block {
			if !ranged.IsRanged() {
				continue
			}
			payerIndex := ranged.PayerIndex
			if payerIndex == lane.NoIndex {
				payerIndex, _ = s.findPreparedIndex(&ranged.Payer)
			}
			next.settleRequest(payerIndex, ranged.GetRequestKey(), getStateAfter(ranged))
			for replaced := range ranged.Replaced.IterateKeys() {
				next.settleRequest(payerIndex, replaced, RequestCancelled)
			}
		}
	}
	return next
}

// GetRequestState implements Ledger.
func (s *State) GetRequestState(payerIndex uint32, key payment.RequestKey) RequestState {
	return s.settled.findState(payerIndex, key)
}

// PrefetchRequest implements Ledger.
func (s *State) PrefetchRequest(key payment.RequestKey) uint32 {
	if bucket := s.settled.buckets[key.LastEpoch%settledWindowEpochs]; bucket != nil {
		return bucket.loadFirstSlot(&key.ID)
	}
	return 0
}
