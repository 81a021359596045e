package finality

import (
	"maps"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// horizonLifetime is how many checkpoints after its horizon a target is remembered. Forgetting one only delays its void.
const horizonLifetime = 8

// VoidGuard enforces R14: it selects the voids with payment.AuthorityUnpayable that get no vote of this validator.
type VoidGuard struct {
	tracker *Tracker
	credits [2]creditSet // by the parity of the epoch
	// horizons holds, by target, the last epoch with a live credit when this validator first saw a void of the target.
	horizons map[payment.ID]uint64
}

// creditSet holds the payees of one epoch's entries, decided or not. It reads a batch only once a void needs it.
type creditSet struct {
	epoch   uint64
	unread  []*lane.Batch
	indexes []uint64 // bit set of account indexes
	keys    map[payment.Address]bool
}

// NewVoidGuard returns a VoidGuard that must see every batch of the voter, in the same order.
func NewVoidGuard(tracker *Tracker) *VoidGuard {
	return &VoidGuard{tracker: tracker, horizons: map[payment.ID]uint64{}}
}

// AddBatch records the credits of a batch of a live epoch, and returns the ascending indexes of the entries
// that must get no vote. A validator that is not voting can have lost credits that it voted for, so it opposes all.
func (g *VoidGuard) AddBatch(batch *lane.Batch, isVoting bool) (opposed []int) {
	applied := g.tracker.state.GetHeader().Number
	credits := &g.credits[batch.Epoch%2]
	if credits.epoch != batch.Epoch {
		*credits = creditSet{epoch: batch.Epoch}
		maps.DeleteFunc(g.horizons, func(_ payment.ID, horizon uint64) bool { return horizon+horizonLifetime < applied })
	}
	credits.unread = append(credits.unread, batch)
	for index := range batch.Voids {
		void := &batch.Voids[index]
		if void.Authority != payment.AuthorityUnpayable {
			continue
		}
		// In the open epoch, a checkpoint that this validator has not applied can hold a credit that it never saw.
		if !isVoting || !g.isUnpayable(void, applied) || batch.Epoch != applied+1 {
			opposed = append(opposed, void.Index)
		}
	}
	return opposed
}

// isUnpayable reports whether the final payments leave the target unpayable, and include every credit
// that was live at the first sight of the target.
func (g *VoidGuard) isUnpayable(void *lane.Void, applied uint64) bool {
	target := &lane.Payment{Signed: void.Target, PayerIndex: lane.NoIndex, PayeeIndex: lane.NoIndex}
	if !g.tracker.IsUnpayable(target) {
		return false
	}
	horizon, isKnown := g.horizons[void.TargetID]
	if !isKnown {
		horizon = g.findLastCredit(g.tracker.resolvePayer(target), applied)
		if payee := g.tracker.resolvePayee(target); payee.index == lane.NoIndex && target.Amount < g.tracker.minFirstDeposit {
			horizon = max(horizon, g.findLastCredit(payee, applied))
		}
		if horizon > applied {
			g.horizons[void.TargetID] = horizon
		}
	}
	return horizon <= applied
}

// findLastCredit returns the last live epoch with an entry that pays account, or 0.
func (g *VoidGuard) findLastCredit(account accountRef, applied uint64) uint64 {
	for epoch := applied + 2; epoch > applied; epoch-- {
		if credits := &g.credits[epoch%2]; credits.epoch == epoch && credits.hasPayee(account) {
			return epoch
		}
	}
	return 0
}

func (c *creditSet) hasPayee(account accountRef) bool {
	for _, batch := range c.unread {
		for index := range batch.Payments {
			if entry := &batch.Payments[index]; !entry.IsVoid() {
				c.addPayee(entry)
			}
		}
	}
	c.unread = nil
	word := int(account.index / 64)
	return c.keys[*account.key] || (word < len(c.indexes) && c.indexes[word]&(1<<(account.index%64)) != 0)
}

func (c *creditSet) addPayee(entry *lane.Payment) {
	if entry.PayeeIndex == lane.NoIndex {
		if c.keys == nil {
			c.keys = map[payment.Address]bool{}
		}
		c.keys[entry.Payee] = true
		return
	}
	word := int(entry.PayeeIndex / 64)
	if word >= len(c.indexes) {
		c.indexes = append(c.indexes, make([]uint64, word+1-len(c.indexes))...)
	}
	c.indexes[word] |= 1 << (entry.PayeeIndex % 64)
}

// IsUnpayable reports whether the payment's coin is unspent, and the final payments do not fund it or do not allow its deposit.
func (t *Tracker) IsUnpayable(spend *lane.Payment) bool {
	payer := t.GetPayer(spend)
	return spend.Sequence >= payer.NextSequence && (spend.Amount > payer.Balance || !t.IsDepositAllowed(spend))
}
