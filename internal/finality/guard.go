package finality

import (
	"maps"
	"slices"

	"voltra.dev/voltra/internal/accounting"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// targetLifetime is for how many checkpoints the target of a void is remembered. Forgetting one only delays its void.
const targetLifetime = 8

// VoidGuard enforces R14: it selects the voids with payment.AuthorityUnpayable that get no vote of this validator.
// It also opposes the new entries of an unpayable target, with which a faulty batcher could keep its void from ever getting a vote.
type VoidGuard struct {
	tracker    *Tracker
	canWitness func(account payment.Address) bool
	// marginWeight is 0 before EnableMargin.
	marginWeight uint64
	applied      appliedCredits
	credits      [2]creditSet // by the parity of the epoch
	// horizons holds, by target, the last epoch with a live credit when this validator first saw a void of the target.
	horizons map[payment.ID]uint64
	// targets holds the targets that were unpayable when a void arrived. targetPayers covers their payers.
	targets      map[payment.ID]voidTarget
	targetPayers addressFilter
}

type voidTarget struct {
	payer payment.Address
	epoch uint64 // of its latest void
}

// creditSet holds the payees of one epoch's entries, decided or not. It reads a batch only once a void needs it.
type creditSet struct {
	epoch   uint64
	batches []*lane.Batch
	// indexes and keys cover the first readCount batches, and byPayee and sumsByPayee the first listedCount.
	readCount, listedCount int
	indexes                []uint64 // bit set of account indexes
	keys                   map[payment.Address]bool
	byPayee                map[payment.Address][]*lane.Payment
	sumsByPayee            map[payment.Address]uint64
}

// NewVoidGuard returns a VoidGuard that must see every batch of the voter, in the same order. canWitness reports
// whether the samples are complete, and those batches hold every credit to account of a checkpoint that this validator can have signed.
func NewVoidGuard(tracker *Tracker, canWitness func(account payment.Address) bool) *VoidGuard {
	return &VoidGuard{tracker: tracker, canWitness: canWitness, horizons: map[payment.ID]uint64{}, targets: map[payment.ID]voidTarget{}}
}

// AddBatch records the credits of a batch of a live epoch, and returns the ascending indexes of the entries
// that must get no vote. A validator that is not voting can have lost credits that it voted for, so it opposes all.
func (g *VoidGuard) AddBatch(batch *lane.Batch, isVoting bool) (opposed []int) {
	applied := g.tracker.state.GetHeader().Number
	credits := &g.credits[batch.Epoch%2]
	if credits.epoch != batch.Epoch {
		*credits = creditSet{epoch: batch.Epoch}
		g.forgetTargets(applied)
	}
	credits.batches = append(credits.batches, batch)
	for index := 0; len(g.targets) > 0 && index < len(batch.Payments); index++ {
		if entry := &batch.Payments[index]; g.targetPayers.mayHaveAddress(&entry.Payer) && g.targets[entry.ID].epoch > 0 && g.tracker.IsUnpayable(entry) {
			opposed = append(opposed, index)
		}
	}
	for index := range batch.Voids {
		void := &batch.Voids[index]
		target := lane.NewVoidTarget(&void.Void)
		isUnpayable := g.tracker.IsUnpayable(target)
		if isUnpayable {
			g.targets[void.TargetID] = voidTarget{payer: target.Payer, epoch: batch.Epoch}
			g.targetPayers.addAddress(&target.Payer)
		}
		if void.Authority == payment.AuthorityUnpayable && (!isVoting || !isUnpayable || g.canMissCredit(void, target, batch.Epoch, applied)) {
			opposed = append(opposed, void.Index)
		}
	}
	slices.Sort(opposed)
	return opposed
}

// canMissCredit reports whether the voters of a void in epoch could each overlook another final credit.
func (g *VoidGuard) canMissCredit(void *lane.Void, target *lane.Payment, epoch, applied uint64) bool {
	if witness, isWitnessed := lane.GetWitness(&void.Void); witness == marginWitness {
		return !g.hasMargin(target, epoch)
	} else if isWitnessed {
		return epoch != applied+2 || !g.matchesWitness(witness, target) // All voters must start from one snapshot.
	}
	// In the open epoch, a checkpoint that this validator has not applied can hold a credit that it never saw.
	return g.getHorizon(void.TargetID, target, applied) > applied || epoch != applied+1
}

// listCreditedAccounts returns the accounts whose credits can make target payable.
func (g *VoidGuard) listCreditedAccounts(target *lane.Payment) []accountRef {
	accounts := []accountRef{g.tracker.resolvePayer(target)}
	if payee := g.tracker.resolvePayee(target); payee.index == lane.NoIndex && !g.tracker.rules.CanCreateAccount(target.Amount) {
		accounts = append(accounts, payee)
	}
	return accounts
}

func (g *VoidGuard) forgetTargets(applied uint64) {
	maps.DeleteFunc(g.horizons, func(_ payment.ID, horizon uint64) bool { return horizon+targetLifetime < applied })
	maps.DeleteFunc(g.targets, func(_ payment.ID, target voidTarget) bool { return target.epoch+targetLifetime < applied })
	g.targetPayers = addressFilter{}
	for _, target := range g.targets {
		g.targetPayers.addAddress(&target.payer)
	}
}

// getHorizon returns the last epoch with a credit that was live at the first sight of a void of the target, or 0.
func (g *VoidGuard) getHorizon(id payment.ID, target *lane.Payment, applied uint64) uint64 {
	horizon, isKnown := g.horizons[id]
	if !isKnown {
		for _, account := range g.listCreditedAccounts(target) {
			horizon = max(horizon, g.findLastCredit(account, applied))
		}
		if horizon > applied {
			g.horizons[id] = horizon
		}
	}
	return horizon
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

// isCredit is false for a void and for any other payment to the payer itself, which raises no balance and creates no account.
func isCredit(entry *lane.Payment) bool { return entry.Payee != entry.Payer }

func (c *creditSet) hasPayee(account accountRef) bool {
	for _, batch := range c.batches[c.readCount:] {
		for index := range batch.Payments {
			if entry := &batch.Payments[index]; isCredit(entry) {
				c.addPayee(entry)
			}
		}
	}
	c.readCount = len(c.batches)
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

// IsUnpayable reports whether the payment's coin is unspent, or for a ranged one that its request is unsettled,
// and the final payments do not fund it or do not allow its deposit.
func (t *Tracker) IsUnpayable(spend *lane.Payment) bool {
	violations := t.CheckPayment(spend)
	if spend.IsRanged() {
		violations &^= accounting.CoinSpent
	}
	return !violations.HasAny(accounting.CoinSpent|accounting.RequestSettled) && violations.HasAny(accounting.InsufficientFunds|accounting.DepositTooSmall)
}
