package adversary

import (
	"bytes"
	"slices"
	"time"

	"voltra.dev/voltra/internal/batcher"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// ShopDelay is how long a dishonest payer waits between handing its rivals to the liars and presenting
// them at the shops, so that no honest batcher filters one. It counts toward the measured latency.
const ShopDelay = 150 * time.Millisecond

const (
	// kindRival is a message between liars: a release time in Unix milliseconds, whether the payment
	// has the higher ID, and a forward message.
	kindRival = wire.KindLab
	// maxQueuedRivals bounds the rivals that wait for a faulty batcher.
	maxQueuedRivals = 1 << 12
	// shardOverheadBytes covers the headers of a shard and of a batch.
	shardOverheadBytes = 300
	rivalBytes         = 100
)

// Split is how faulty batchers divide a pair of rivals between the honest validators.
type Split struct {
	// HighPercent of the validators get the rival with the higher ID first, and the rest get the other one.
	HighPercent int
	// Lag is the time until everyone is sent both.
	Lag time.Duration
}

// GetSplit returns the division of a --split value. journal/preference-rule.md has the search for the worst one.
func GetSplit(split scenario.Split) Split {
	if split == scenario.SplitWorst {
		return Split{HighPercent: 62, Lag: 200 * time.Millisecond}
	}
	return Split{HighPercent: 50, Lag: 50 * time.Millisecond}
}

func (s Split) receivesHighFirst(validator protocol.ValidatorIndex) bool {
	return isInShare(validator, s.HighPercent)
}

type scheduledRival struct {
	payment   lane.Payment
	releaseAt time.Time
	isHigh    bool
}

// AddRivals hands a double spend to the liars. It is safe for concurrent use.
func (l *Liar) AddRivals(rivals [2]payment.Signed) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.rivals) < maxQueuedRivals {
		l.rivals = append(l.rivals, rivals)
	}
}

// distributeRivals gives the two sides of each double spend to two batchers, for release in one tick.
// Where there are not two faulty batchers, honest ones carry a side, and broadcast it to everyone.
func (l *Liar) distributeRivals(releaseAt time.Time) {
	l.mutex.Lock()
	pairs := l.rivals
	l.rivals = nil
	l.mutex.Unlock()
	if len(pairs) == 0 {
		return
	}
	faulty, honest := partitionValidators(l.config.Ledger.GetHeader().Schedule.Batchers[1], l.plot.isFaulty)
	faulty = slices.DeleteFunc(faulty, func(recipient protocol.ValidatorIndex) bool {
		mode, _ := l.plot.getRole(recipient)
		return mode == scenario.FaultyEquivocate
	})
	for _, pair := range pairs {
		l.random.Shuffle(len(honest), func(a, b int) { honest[a], honest[b] = honest[b], honest[a] })
		batchers := slices.Concat(faulty, honest)
		ids := [2]payment.ID{pair[0].ComputeID(l.members.NetworkID), pair[1].ComputeID(l.members.NetworkID)}
		if bytes.Compare(ids[0][:], ids[1][:]) < 0 {
			pair[0], pair[1] = pair[1], pair[0]
		}
		for side, recipient := range batchers[:min(len(batchers), len(pair))] {
			message := batcher.EncodeForward(&pair[side])
			if side < len(faulty) {
				message = append(wire.AppendBool(wire.NewMessage(kindRival, uint64(releaseAt.UnixMilli())), side == 0), message...)
			}
			l.pending.Send(message, recipient)
		}
	}
}

func (l *Liar) queueRival(from protocol.ValidatorIndex, message []byte) {
	reader := wire.NewReader(message[1:])
	releaseAt, isHigh := time.UnixMilli(int64(reader.ReadUvarint())), reader.ReadBool()
	signed, isValid := batcher.DecodeForward(reader.ReadRemaining())
	if isValid && l.plot.isFaulty(from) && len(l.lane.rivals) < maxQueuedRivals {
		rival := scheduledRival{payment: lane.NewPayment(l.members.NetworkID, &signed), releaseAt: releaseAt, isHigh: isHigh}
		l.lane.rivals = append(l.lane.rivals, rival)
	}
}

// sealRivals seals the due rivals in a batch of one shard. Their share of the validators, and the
// liars, get it directly. The others get it from the broadcast, after the lag. Rivals beyond one
// shard go into the next ordinary batch.
func (l *Liar) sealRivals(now time.Time) {
	var payments []lane.Payment
	var isHigh bool
	limit := (min(l.config.MaxMessageBytes, replica.MaxShardBytes) - shardOverheadBytes) / rivalBytes
	l.lane.rivals = slices.DeleteFunc(l.lane.rivals, func(rival scheduledRival) bool {
		switch {
		case now.Before(rival.releaseAt.Add(-l.config.Timing.Tick / 2)):
			return false
		case len(payments) == limit:
			l.lane.queue = append(l.lane.queue, rival.payment)
		case l.lane.reserveCoin(&rival.payment):
			payments, isHigh = append(payments, rival.payment), rival.isHigh
		}
		return true
	})
	if len(payments) == 0 {
		return
	}
	batch := l.sealBatch(&l.lane.tip, payments)
	l.lane.delayed = append(l.lane.delayed, delayedBroadcast{dueAt: now.Add(l.plot.Split.Lag - l.config.Timing.Tick/2), messages: l.EncodeBatch(batch)})
	receivers, _ := partitionValidators(l.listOthers(), func(validator protocol.ValidatorIndex) bool {
		return l.plot.isFaulty(validator) || l.plot.Split.receivesHighFirst(validator) == isHigh
	})
	l.sendWithoutRelays(l.encodeSeparately(batch), receivers)
}

// sendWithoutRelays takes the messages of a payload that fits one shard. A relay would pass its shard on,
// so each of remaining gets a shard of which it is not a relay, if there is one.
func (l *Liar) sendWithoutRelays(messages []protocol.Message, remaining []protocol.ValidatorIndex) {
	for position, message := range messages {
		var receivers []protocol.ValidatorIndex
		receivers, remaining = partitionValidators(remaining, func(validator protocol.ValidatorIndex) bool {
			return position == len(messages)-1 || !slices.Contains(message.To, validator)
		})
		l.pending.Send(message.Payload, receivers...)
	}
}
