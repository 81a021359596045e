package api

import (
	"slices"
	"sync"
	"sync/atomic"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// batchTable finds payments in the batches of the live epochs, which the genesis caps bound. Lookups
// build the index, so a validator that gets none for an unknown payment spends nothing per payment.
// The zero value is ready.
type batchTable struct {
	// epochs is replaced on each change, so that a lookup never delays a writer.
	epochs atomic.Pointer[[]epochBatches]

	writeMutex   sync.Mutex
	appliedEpoch uint64
}

type epochBatches struct {
	number  uint64
	batches []*lane.Batch // only appended to
	index   *epochIndex
}

// epochIndex covers the first batchCount batches of an epoch.
type epochIndex struct {
	mutex      sync.Mutex
	batchCount int
	payments   map[payment.ID]*lane.Payment
	spenders   map[payment.Coin]spender
}

// spender is the first payment of a coin in an epoch.
type spender struct {
	payment  *lane.Payment
	hasRival bool
}

func (t *batchTable) getEpochs() []epochBatches {
	if epochs := t.epochs.Load(); epochs != nil {
		return *epochs
	}
	return nil
}

func (t *batchTable) addBatch(batch *lane.Batch) {
	t.writeMutex.Lock()
	defer t.writeMutex.Unlock()
	if batch.Epoch <= t.appliedEpoch {
		return
	}
	epochs := slices.Clone(t.getEpochs())
	position := slices.IndexFunc(epochs, func(epoch epochBatches) bool { return epoch.number == batch.Epoch })
	if position < 0 {
		index := &epochIndex{payments: map[payment.ID]*lane.Payment{}, spenders: map[payment.Coin]spender{}}
		position, epochs = len(epochs), append(epochs, epochBatches{number: batch.Epoch, index: index})
	}
	epochs[position].batches = append(epochs[position].batches, batch)
	t.epochs.Store(&epochs)
}

// dropThrough drops the epochs up to and including appliedEpoch.
func (t *batchTable) dropThrough(appliedEpoch uint64) {
	t.writeMutex.Lock()
	defer t.writeMutex.Unlock()
	t.appliedEpoch = appliedEpoch
	epochs := slices.DeleteFunc(slices.Clone(t.getEpochs()), func(epoch epochBatches) bool { return epoch.number <= appliedEpoch })
	t.epochs.Store(&epochs)
}

// findLivePayment reports whether a batch of epochs holds the payment, and whether one holds a rival of it.
func findLivePayment(epochs []epochBatches, id payment.ID) (isLive, isContested bool) {
	var found *lane.Payment
	for _, epoch := range epochs {
		epoch.readIndex(func(index *epochIndex) {
			if spend := index.payments[id]; spend != nil {
				found = spend
			}
		})
	}
	if found == nil {
		return false, false
	}
	for _, epoch := range epochs {
		epoch.readIndex(func(index *epochIndex) {
			first, isSpent := index.spenders[found.GetCoin()]
			isContested = isContested || isSpent && (first.hasRival || first.payment.ID != id)
		})
	}
	return true, isContested
}

// readIndex calls read once the index covers e.batches.
func (e epochBatches) readIndex(read func(*epochIndex)) {
	index := e.index
	index.mutex.Lock()
	defer index.mutex.Unlock()
	for ; index.batchCount < len(e.batches); index.batchCount++ {
		payments := e.batches[index.batchCount].Payments
		for position := range payments {
			spend := &payments[position]
			index.payments[spend.ID] = spend
			if first, isSpent := index.spenders[spend.GetCoin()]; !isSpent {
				index.spenders[spend.GetCoin()] = spender{payment: spend}
			} else if first.payment.ID != spend.ID {
				index.spenders[spend.GetCoin()] = spender{payment: first.payment, hasRival: true}
			}
		}
	}
	read(index)
}
