package adversary

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/batcher"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/fastpath"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

const (
	// budgetLead is the part of the validators' budget slack that a flooder spends. The rest covers those that open an epoch after it.
	budgetLead = 700 * time.Millisecond
	// forkHeight is the height at which an equivocating batcher forks, once gateways have seen its lane work.
	forkHeight = 5
	// maxQueueLength bounds the forwarded payments that wait for a batch.
	maxQueueLength = 1 << 14
)

// laneDriver is the batcher of a liar.
type laneDriver struct {
	firstEpoch uint64 // earlier epochs can hold batches of the replica, or private forks
	openEpoch  uint64
	openedAt   time.Time
	sealedAt   time.Time
	budget     *lane.Budget // as the validators see it

	tip, forkTip lane.Header // of the next batch
	isForked     bool
	isAttacked   bool // attackLane has run in this epoch
	rules        lane.Rules
	known        []lane.Payment // for appendReplays
	queue        []lane.Payment
	isPacked     map[payment.Coin]bool // in this epoch
	rivals       []scheduledRival
	delayed      []delayedBroadcast
}

type delayedBroadcast struct {
	dueAt    time.Time
	messages []protocol.Message
}

func (d *laneDriver) start(applied *ledger.Header) {
	d.firstEpoch, d.isPacked = applied.Number+3, map[payment.Coin]bool{}
	if applied.Number == 0 {
		d.firstEpoch = 2
	}
}

// reserveCoin reports whether the chain has no entry of the coin yet. A rival in the same chain would end the lane.
func (d *laneDriver) reserveCoin(spend *lane.Payment) bool {
	isPacked := d.isPacked[spend.GetCoin()]
	d.isPacked[spend.GetCoin()] = true
	return !isPacked
}

// queueForward takes a payment from an honest gateway. A censor ignores half of the gateways.
func (l *Liar) queueForward(from protocol.ValidatorIndex, message []byte) {
	signed, isValid := batcher.DecodeForward(message)
	if !isValid || len(l.lane.queue) >= maxQueueLength || (l.mode == scenario.FaultyCensor && isInHalf(from)) {
		return
	}
	l.lane.queue = append(l.lane.queue, lane.NewPayment(l.members.NetworkID, &signed))
}

// driveLane seals this tick's batches.
func (l *Liar) driveLane(now time.Time) {
	driver, applied := &l.lane, l.config.Ledger.GetHeader()
	driver.delayed = slices.DeleteFunc(driver.delayed, func(delayed delayedBroadcast) bool {
		isDue := !now.Before(delayed.dueAt)
		if isDue {
			l.pending.Messages = append(l.pending.Messages, delayed.messages...)
		}
		return isDue
	})
	if driver.openEpoch != applied.Number+2 {
		driver.openEpoch, driver.openedAt = applied.Number+2, now
	}
	if l.IsBatchingOpenEpoch() && driver.tip.Epoch != driver.openEpoch {
		driver.tip = lane.Header{Epoch: driver.openEpoch, Lane: slices.Index(applied.Schedule.Batchers[1], l.config.Self)}
		driver.isForked, driver.isAttacked, driver.rules = false, false, checkpoint.GetLaneRules(l.members, applied, l.config.Ledger.GetCaptureGrace(), 1)
		if driver.budget == nil || !slices.Contains(applied.Schedule.Batchers[0], l.config.Self) {
			driver.budget = driver.rules.NewBudget(driver.openedAt.Add(-budgetLead), time.Second+budgetLead)
		}
		clear(driver.isPacked)
	}
	if driver.tip.Lane < 0 || driver.tip.Epoch < driver.firstEpoch || driver.tip.Height+2 >= l.members.MaxEpochBatches {
		driver.queue, driver.rivals = nil, nil
		return
	}
	l.sealRivals(now)
	if timing := l.config.Timing; now.Sub(driver.sealedAt) < timing.BatchInterval-timing.Tick/2 {
		return
	}
	driver.sealedAt = now
	if !driver.isAttacked && driver.tip.Height >= forkHeight {
		if driver.isAttacked = true; l.attackLane() {
			driver.firstEpoch = driver.tip.Epoch + 1
			return
		}
	}
	var payments []lane.Payment
	for ; len(driver.queue) > 0 && len(payments) < l.members.MaxBatchPayments; driver.queue = driver.queue[1:] {
		payments = l.appendEntry(payments, driver.queue[0])
		l.rememberPayment(&driver.queue[0])
	}
	if l.mode == scenario.FaultyFlood {
		payments = l.appendUnfundedPayments(l.appendReplays(payments))
	}
	if l.mode == scenario.FaultyFalseVoids && len(payments) > 0 {
		l.sealFalseVoids(payments)
		return
	}
	if l.mode == scenario.FaultyEquivocate && driver.tip.Height >= forkHeight && len(payments) > 0 {
		l.sealFork(payments)
		return
	}
	l.pending.Messages = append(l.pending.Messages, l.EncodeBatch(l.sealBatch(&driver.tip, payments))...)
}

// sealFork extends two chains. With relays, each validator takes whichever arrives first.
func (l *Liar) sealFork(payments []lane.Payment) {
	driver := &l.lane
	if !driver.isForked {
		driver.isForked, driver.forkTip = true, driver.tip
	}
	chains := [2][]protocol.Message{l.EncodeBatch(l.sealBatch(&driver.tip, payments)), l.EncodeBatch(l.sealBatch(&driver.forkTip, payments[1:]))}
	for side, messages := range chains {
		for _, message := range messages {
			first, second := partitionValidators(message.To, isInHalf)
			l.pending.Send(message.Payload, [2][]protocol.ValidatorIndex{first, second}[side]...)
		}
	}
}

// sealBatch seals the batch at tip, and advances tip.
func (l *Liar) sealBatch(tip *lane.Header, payments []lane.Payment) *lane.Batch {
	for index := range payments {
		payments[index].ResolveIndexes(l.config.Ledger, l.lane.rules.AccountCount)
	}
	return l.advanceTip(tip, lane.Seal(l.members.NetworkID, l.config.Keyring, *tip, payments))
}

// sealFalseVoids broadcasts a batch that calls each of payments unpayable.
func (l *Liar) sealFalseVoids(payments []lane.Payment) {
	voids := make([]payment.Void, len(payments))
	for index := range payments {
		voids[index] = payment.NewUnpayableVoid(&payments[index].Signed)
	}
	batch := lane.SealVoids(l.members.NetworkID, l.config.Keyring, l.lane.tip, voids)
	l.pending.Messages = append(l.pending.Messages, l.EncodeBatch(l.advanceTip(&l.lane.tip, batch))...)
}

// advanceTip charges the lane's budget for batch, moves tip past it, and returns it.
func (l *Liar) advanceTip(tip *lane.Header, batch *lane.Batch) *lane.Batch {
	l.lane.budget.Charge(l.now, batch.Sealed)
	tip.Height, tip.PreviousHash = tip.Height+1, batch.Hash
	return batch
}

// encodeSeparately returns a broadcast whose shards any validator accepts from the batcher itself.
func (l *Liar) encodeSeparately(batch *lane.Batch) []protocol.Message {
	return l.encoder.Encode(fastpath.GetBatchTopic(&batch.Header), batch.Encoded)
}
