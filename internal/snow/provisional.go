package snow

import (
	"iter"
	"slices"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// R15. A prepare vote for a provisional entry states that this validator never locks a rival of it in a live epoch.
// The closing epoch is frozen by then, so only the rivals in the open epoch must stop rising.

// maxRecordPayments limits one wire.RecordProvisional, which has the payer, the sequence number and the ID of each payment.
const maxRecordPayments = 1024

// listCoinEntries returns all live entries of the coin that spend spends, apart from opposed ones.
func (v *Voter) listCoinEntries(spend *lane.Payment) []coinEntry {
	if coin := v.coins[spend.GetCoin()]; coin != nil {
		return coin.entries
	}
	for _, epoch := range v.epochs {
		if first, isFound := epoch.findFirstEntry(spend, spend.HashCoin()); isFound {
			return []coinEntry{first}
		}
	}
	return nil
}

// LockIndex finds the locks of a coin. It reads the entries of each coin once, because a faulty batcher
// can pack any number of them. It is valid until the Voter changes.
type LockIndex struct {
	voter *Voter
	locks map[payment.Coin][]lockedPayment
}

type lockedPayment struct {
	id        payment.ID
	isClosing bool
}

// NewLockIndex returns an index of the locks in both live epochs.
func (v *Voter) NewLockIndex() LockIndex { return LockIndex{v, map[payment.Coin][]lockedPayment{}} }

func (x LockIndex) listLocks(spend *lane.Payment) []lockedPayment {
	locks, isKnown := x.locks[spend.GetCoin()]
	if isKnown {
		return locks
	}
	for _, entry := range x.voter.listCoinEntries(spend) {
		lock := lockedPayment{id: entry.getPayment().ID, isClosing: entry.batch.epoch == x.voter.epochs[0]}
		if x.voter.isLock(entry.batch.getConfidence(entry.index)) && !slices.Contains(locks, lock) {
			locks = append(locks, lock)
		}
	}
	x.locks[spend.GetCoin()] = locks
	return locks
}

// IsLocked reports whether an entry of spend has a lock.
func (x LockIndex) IsLocked(spend *lane.Payment) bool {
	return slices.ContainsFunc(x.listLocks(spend), func(lock lockedPayment) bool { return lock.id == spend.ID })
}

// IsRivalLocked reports whether a rival of spend has a lock in the open epoch, or in the closing epoch if isEligible holds for it.
func (x LockIndex) IsRivalLocked(spend *lane.Payment, isEligible func(id payment.ID, sequence uint64) bool) bool {
	return slices.ContainsFunc(x.listLocks(spend), func(lock lockedPayment) bool {
		return lock.id != spend.ID && (!lock.isClosing || isEligible(lock.id, spend.Sequence))
	})
}

// IterateDecided yields the batch and the index of each decided entry of the closing epoch.
func (v *Voter) IterateDecided() iter.Seq2[*lane.Batch, int] {
	return func(yield func(*lane.Batch, int) bool) {
		for _, batch := range v.epochs[0].batches {
			for index := range batch.Payments {
				if batch.getConfidence(index) == v.beta && !yield(batch.Batch, index) {
					return
				}
			}
		}
	}
}

// IterateLocked yields the batch and the index of each locked entry of both live epochs.
func (v *Voter) IterateLocked() iter.Seq2[*lane.Batch, int] {
	return func(yield func(*lane.Batch, int) bool) {
		for _, epoch := range v.epochs {
			for _, batch := range epoch.batches {
				for index := range batch.Payments {
					if v.isLock(batch.getConfidence(index)) && !yield(batch.Batch, index) {
						return
					}
				}
			}
		}
	}
}

// HasLocks reports whether IterateLocked yields an entry.
func (v *Voter) HasLocks() bool {
	for range v.IterateLocked() {
		return true
	}
	return false
}

// CloseRivals stops every rise of the present and future entries of the open epoch that are rivals of payments, and logs that (R4).
// It releases no vote (R2).
func (v *Voter) CloseRivals(actions *protocol.Actions, payments []*lane.Payment) {
	epoch := v.epochs[1]
	for chunk := range slices.Chunk(payments, maxRecordPayments) {
		var payload []byte
		for _, spend := range chunk {
			if epoch.addProvisional(spend.GetCoin(), spend.ID) {
				payload = append(wire.AppendUvarint(append(payload, spend.Payer[:]...), spend.Sequence), spend.ID[:]...)
			}
		}
		if len(payload) > 0 {
			actions.AppendRecord(epoch.number, wire.RecordProvisional, payload)
		}
	}
	for _, batch := range epoch.batches {
		for index := range batch.Payments {
			v.closeIfRival(batch, index)
		}
	}
}

// RestoreProvisional replays a record of CloseRivals for a live epoch. It precedes RestoreBatch.
func (v *Voter) RestoreProvisional(record protocol.Record) error {
	reader := wire.NewReader(record.Payload)
	for reader.CountRemaining() > 0 && !reader.HasFailed() {
		var coin payment.Coin
		var id payment.ID
		reader.ReadInto(coin.Payer[:])
		coin.Sequence = reader.ReadUvarint()
		reader.ReadInto(id[:])
		v.findEpoch(record.Epoch).addProvisional(coin, id)
	}
	return reader.Finish()
}

// addProvisional reports whether it has changed the epoch. The proposals of two views can hold rivals, and then neither can rise.
func (e *epochState) addProvisional(coin payment.Coin, id payment.ID) bool {
	if e.provisional == nil {
		e.provisional = map[payment.Coin]payment.ID{}
	}
	earlier, isKnown := e.provisional[coin]
	if isKnown && earlier != id {
		id = payment.ID{}
	}
	e.provisional[coin] = id
	return !isKnown || earlier != id
}

func (v *Voter) closeIfRival(batch *batchState, index int) {
	if len(batch.epoch.provisional) == 0 {
		return
	}
	spend := &batch.Payments[index]
	if id, isFound := batch.epoch.provisional[spend.GetCoin()]; !isFound || id == spend.ID {
		return
	}
	entry := v.separateEntry(batch, index)
	if entry.confidence < Voted {
		v.setConfidence(batch, entry, None)
	}
	batch.closeEntry(entry)
	entry.isOpposed, batch.hasOpposed = true, true
}
