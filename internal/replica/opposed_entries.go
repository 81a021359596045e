package replica

import (
	"maps"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// The others can decide an entry that this validator opposes, such as one that arrives just after its expiry. Only a checkpoint then makes
// it final here, and the payments that need its coin or its credit. To date those, the host gets them when the others can decide them.

// opposedAccounts holds the accounts that such an entry changes, directly or through decided payments, with the epoch of that entry.
type opposedAccounts map[payment.Address]uint64

func (r *Replica) recordOpposed(batch *lane.Batch, indexes []int) {
	for _, index := range indexes {
		r.recordDelayed(&batch.Payments[index], batch.Epoch)
	}
}

// recordExcluded treats the entries of a batch that an early freeze keeps out of the rounds as opposed.
func (r *Replica) recordExcluded(batch *lane.Batch) {
	for index := range batch.Payments {
		r.recordDelayed(&batch.Payments[index], batch.Epoch)
	}
}

func (r *Replica) handleDecided(epoch uint64, decided *lane.Payment) {
	if len(r.opposedAccounts) > 0 {
		if opposedEpoch, isDelayed := r.opposedAccounts[decided.Payer]; isDelayed {
			r.recordDelayed(decided, opposedEpoch)
		}
	}
	r.tracker.AddDecided(epoch, decided)
}

func (r *Replica) recordDelayed(entry *lane.Payment, opposedEpoch uint64) {
	r.opposedAccounts[entry.Payer] = max(r.opposedAccounts[entry.Payer], opposedEpoch)
	if !entry.IsVoid() {
		r.opposedAccounts[entry.Payee] = max(r.opposedAccounts[entry.Payee], opposedEpoch)
		r.output.Delayed = append(r.output.Delayed, entry.ID)
	}
}

func (a opposedAccounts) dropThrough(appliedNumber uint64) {
	maps.DeleteFunc(a, func(_ payment.Address, epoch uint64) bool { return epoch <= appliedNumber })
}
