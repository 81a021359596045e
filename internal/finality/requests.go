package finality

import (
	"runtime"

	"voltra.dev/voltra/internal/hashindex"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

// requestRecord assigns a request to the entry that pays or cancels it.
type requestRecord struct {
	key   payment.RequestKey
	entry *lane.Payment
}

// requestIndex holds the records of one epoch. The zero value is empty.
type requestIndex struct {
	index   hashindex.Index
	records []requestRecord
}

func (x *requestIndex) addRecord(key payment.RequestKey, entry *lane.Payment) {
	x.index.Insert(lane.HashRequest(&key.ID), len(x.records))
	x.records = hashindex.AppendValue(x.records, requestRecord{key, entry})
}

// findRecord returns the record of a payer's request, or nil.
func (x *requestIndex) findRecord(payer *payment.Address, key payment.RequestKey) *requestRecord {
	position, isFound := x.index.Find(lane.HashRequest(&key.ID), func(position int) bool {
		return x.records[position].key == key && x.records[position].entry.Payer == *payer
	})
	if !isFound {
		return nil
	}
	return &x.records[position]
}

// reuseIndex returns an empty index, with the memory of x unless most of that was unused.
func (x *requestIndex) reuseIndex() requestIndex {
	x.index.Reset()
	return requestIndex{index: x.index, records: hashindex.ResetValues(x.records)}
}

// IsSettled reports whether the final payments have paid or cancelled the request of a ranged payment or its void (R17).
func (t *Tracker) IsSettled(spend *lane.Payment) bool {
	return spend.IsRanged() && t.isRequestSettled(t.resolvePayer(spend), spend.GetRequestKey())
}

func (t *Tracker) isRequestSettled(payer accountRef, key payment.RequestKey) bool {
	_, isFinal := t.findLiveSettler(payer.key, key)
	return isFinal || t.state.GetRequestState(payer.index, key) != ledger.RequestUnsettled
}

// findLiveSettler returns the payment that is final in a live epoch and has paid or cancelled a request.
func (t *Tracker) findLiveSettler(payer *payment.Address, key payment.RequestKey) (Finalized, bool) {
	for _, live := range t.epochs {
		if record := live.requests.findRecord(payer, key); record != nil {
			return Finalized{Payment: record.entry, Epoch: live.number}, true
		}
	}
	return Finalized{}, false
}

// settleRequests adds the records of a ranged payment that has become final in live.
func (t *Tracker) settleRequests(live *epochState, payer accountRef, spend *lane.Payment) {
	live.requests.addRecord(spend.GetRequestKey(), spend)
	for replaced := range spend.Replaced.IterateKeys() {
		// The snapshot can have dropped the record of an expired request that is paid.
		if replaced.LastEpoch >= live.number && !t.isRequestSettled(payer, replaced) {
			live.requests.addRecord(replaced, spend)
		}
	}
}

// prefetchRequests loads into the cache what IsSettled reads first for the payments, so that the misses overlap.
func (t *Tracker) prefetchRequests(payments []lane.Payment) {
	var loaded uint32
	for index := range payments {
		if spend := &payments[index]; spend.IsRanged() {
			requestHash := lane.HashRequest(&spend.RequestID)
			t.epochs[0].requests.index.Prefetch(requestHash)
			t.epochs[1].requests.index.Prefetch(requestHash)
			loaded |= t.state.PrefetchRequest(spend.GetRequestKey())
		}
	}
	runtime.KeepAlive(loaded)
}
