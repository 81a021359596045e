package workload

import (
	"cmp"
	"slices"
	"time"
)

const (
	maxRepeatCount = 3
	// One in shortRequestDivisor of the repeated requests ends within maxShortEpochCount epochs, so that repeats race with its deadline.
	shortRequestDivisor, maxShortEpochCount = 5, 4
)

// repeatDelays bound the delays of repeats that are simultaneous, overlap the vote, and follow the next checkpoints.
var repeatDelays = [...]time.Duration{1, 600 * time.Millisecond, 8 * time.Second}

// Request is what all signatures for one ranged sale share. It is immutable.
type Request struct {
	// Index and Offset are those of its first item.
	Index  uint32
	Offset time.Duration
	// EpochCount is the distance of its last epoch from the checkpoint at Offset. 0 selects that of Lifetime.
	EpochCount uint64
}

// isRangedPayer selects RangedPercent of the payers, evenly spaced. A payer keeps to one version, because
// it could not know an exact sequence number while ranged payments are in flight.
func (r *Retail) isRangedPayer(position int) bool {
	return position <= r.ordinaryCount && isInShare(uint32(position), r.config.RangedPercent)
}

// scheduleRepeats makes RepeatPercent of the ranged payments ClassRepeated, and queues what else their payers send.
func (r *Retail) scheduleRepeats(first *Item, position int) {
	if r.config.RepeatPercent == 0 || position == 0 || r.random.Float64()*100 >= r.config.RepeatPercent {
		return
	}
	if first.Class = ClassRepeated; r.random.IntN(shortRequestDivisor) == 0 {
		first.Request.EpochCount = 1 + r.random.Uint64N(maxShortEpochCount)
	}
	for number := range uint16(1 + r.random.IntN(maxRepeatCount)) {
		repeat, payer := *first, r.payers[uint32(position)]
		repeat.Offset += time.Duration(r.random.Int64N(int64(repeatDelays[r.random.IntN(len(repeatDelays))])))
		repeat.Terminal = uint32(r.random.IntN(r.config.TerminalCount))
		switch choice := r.random.IntN(6); {
		case choice == 0: // Another terminal submits the same bytes.
		case choice == 1:
			repeat.IsCancellation = true
		case choice <= 3 || r.getBalance(position) <= int64(first.Amount): // A second device signs the request.
			repeat.Nonce = 1 + number
		case choice == 4: // The payer's next purchase replaces the request.
			repeat.Replaced = new(*first)
			payer.spent += int32(first.Amount)
		default: // A device signs the exact sequence number that first probably takes.
			repeat.IsRanged, repeat.Request, repeat.Sequence = false, Request{}, uint64(payer.nextSequence-1)
			payer.spent += int32(first.Amount)
		}
		if repeat.Offset < r.config.Duration {
			r.payers[uint32(position)] = payer
			index, _ := slices.BinarySearchFunc(r.repeats, repeat.Offset, func(queued Item, offset time.Duration) int { return cmp.Compare(queued.Offset, offset) })
			r.repeats = slices.Insert(r.repeats, index, repeat)
		}
	}
}

func (r *Retail) isRepeatNext() bool {
	return len(r.repeats) > 0 && r.repeats[0].Offset <= r.nextOffset
}

func (r *Retail) takeRepeat() (repeat Item) {
	repeat, r.repeats = r.repeats[0], r.repeats[1:]
	if repeat.Index = r.itemCount; repeat.Replaced != nil {
		repeat.Request = Request{Index: repeat.Index, Offset: repeat.Offset}
	}
	r.itemCount++
	return repeat
}
