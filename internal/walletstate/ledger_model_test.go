package walletstate

import (
	"time"

	"voltra.dev/voltra/payment"
)

const (
	epochDuration = 2 * time.Second
	// unfundedAmount is the only amount that the account cannot pay.
	unfundedAmount = 1000
)

var (
	network   = payment.NetworkID{1}
	payerKey  = payment.NewKey([32]byte{2})
	startTime = time.Unix(1_800_000_000, 0)
)

type modelSpend struct {
	payment.Payment // as signed
	epoch           uint64
}

// ledgerModel applies the payments and voids of one payer by the rules of the ledger, without consensus.
type ledgerModel struct {
	now    time.Time
	spends []modelSpend // by sequence number
	// settlements holds the payment or void that has settled each request. It is zero for a replaced one.
	settlements map[payment.RequestID]payment.Payment
	// lostDuration is the time by which a restore has set the epochs back. The times of checkpoints continue.
	lostDuration time.Duration
}

func (l *ledgerModel) getEpoch() uint64 { return 10 + uint64(l.now.Sub(startTime)/epochDuration) }

func (l *ledgerModel) getStatus(fields payment.Payment) (payment.Status, payment.Reason) {
	settlement, isSettled := l.settlements[fields.ComputeRequestID()]
	if !fields.IsRanged() && fields.Sequence < uint64(len(l.spends)) {
		settlement, isSettled = l.spends[fields.Sequence].Payment, true
	}
	switch {
	case isSettled && settlement == fields:
		return payment.StatusFinal, payment.ReasonNone
	case isSettled && fields.IsRanged() && !fields.IsVoid() && !settlement.IsVoid():
		return payment.StatusDuplicate, payment.ReasonNone
	case isSettled:
		return payment.StatusRefused, payment.ReasonConflict
	case fields.IsRanged() && l.getEpoch() > fields.LastEpoch, !fields.IsRanged() && isExpired(l.now, fields.ExpiresAt):
		return payment.StatusRefused, payment.ReasonExpired
	}
	return payment.StatusPending, payment.ReasonNone
}

func (l *ledgerModel) applyEntry(fields payment.Payment) {
	status, _ := l.getStatus(fields)
	isEarly := fields.Sequence > uint64(len(l.spends)) || fields.LastEpoch > l.getEpoch()+payment.MaxLifetimeEpochs
	if status != payment.StatusPending || isEarly || fields.Amount == unfundedAmount || !fields.IsVoid() && isExpired(l.now, fields.ExpiresAt) {
		return
	}
	if l.spends = append(l.spends, modelSpend{fields, l.getEpoch()}); fields.IsRanged() {
		l.settlements[fields.ComputeRequestID()] = fields
	}
	for key := range fields.Replaced.IterateKeys() {
		if _, isSettled := l.settlements[key.ID]; !isSettled {
			l.settlements[key.ID] = payment.Payment{}
		}
	}
}

func (l *ledgerModel) proveAccount(checkpoint uint64) AccountProofEnded {
	proof := AccountProofEnded{Checkpoint: checkpoint, IsCurrent: checkpoint+6 >= l.getEpoch(), TimeMillis: startTime.Add(l.lostDuration + time.Duration(int64(checkpoint)-10)*epochDuration).UnixMilli()}
	for _, spend := range l.spends {
		if spend.epoch <= checkpoint {
			proof.NextSequence++
		}
	}
	return proof
}

// isForgotten is true for an outcome that is older than a validator's history of retainedEpochs.
func (l *ledgerModel) isForgotten(fields payment.Payment) bool {
	const retainedEpochs = 300
	if fields.IsRanged() {
		return fields.LastEpoch+retainedEpochs < l.getEpoch()
	}
	return fields.Sequence < uint64(len(l.spends)) && l.spends[fields.Sequence].epoch+retainedEpochs < l.getEpoch()
}
