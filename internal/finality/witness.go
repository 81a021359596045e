package finality

import (
	"crypto/sha256"
	"slices"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// A *witness* is the hash of the live credits that could make the target of a void payable. All voters of a witnessed
// void have the same credits, so a final credit that one of them lacks is missing at all, and its holders oppose the void.
// That needs no wait for a checkpoint (R14).

// maxWitnessCredits bounds the work for one void. A payer with more credits waits for their checkpoints.
const maxWitnessCredits = 64

// AddWitness sets the witness of a void with payment.AuthorityUnpayable, if this validator would then vote for it in the open epoch.
func (g *VoidGuard) AddWitness(void *payment.Void) (isAdded bool) {
	target := lane.NewVoidTarget(void)
	witness, isKnown := g.computeWitness(target)
	if g.hasMargin(target, g.tracker.epochs[1].number) {
		witness, isKnown = marginWitness, true
	}
	if isKnown {
		lane.SetWitness(void, witness)
	}
	return isKnown
}

func (g *VoidGuard) matchesWitness(witness lane.Witness, target *lane.Payment) bool {
	expected, isKnown := g.computeWitness(target)
	return isKnown && witness == expected
}

// computeWitness fails unless the target is unpayable and the coin of each live credit is final.
func (g *VoidGuard) computeWitness(target *lane.Payment) (witness lane.Witness, isKnown bool) {
	if !g.tracker.IsUnpayable(target) {
		return witness, false
	}
	var ids []payment.ID
	applied := g.tracker.state.GetHeader().Number
	for _, account := range g.listCreditedAccounts(target) {
		if !g.canWitness(*account.key) {
			return witness, false
		}
		for index := range g.credits {
			if credits := &g.credits[index]; credits.epoch > applied {
				for _, credit := range credits.listCredits(account) {
					if len(ids) == maxWitnessCredits || credit.Sequence >= g.tracker.GetPayer(credit).NextSequence {
						return witness, false
					}
					ids = append(ids, identifyCredit(credit))
				}
			}
		}
	}
	slices.SortFunc(ids, func(first, second payment.ID) int { return slices.Compare(first[:], second[:]) })
	hash := sha256.New()
	for _, id := range slices.Compact(ids) {
		hash.Write(id[:])
	}
	return lane.Witness(hash.Sum(nil)), true
}

// identifyCredit returns a hash that covers the coin of credit. The ID of a ranged payment does not.
func identifyCredit(credit *lane.Payment) payment.ID {
	if credit.IsRanged() {
		return credit.HashLeaf(credit.ID)
	}
	return credit.ID
}

// listCredits returns the entries that pay account. It indexes the epoch by payee only once an account has any.
func (c *creditSet) listCredits(account accountRef) []*lane.Payment {
	if !c.hasPayee(account) {
		return nil
	}
	if c.byPayee == nil {
		c.byPayee, c.sumsByPayee = map[payment.Address][]*lane.Payment{}, map[payment.Address]uint64{}
	}
	for _, batch := range c.batches[c.listedCount:] {
		for index := range batch.Payments {
			if entry := &batch.Payments[index]; isCredit(entry) {
				c.byPayee[entry.Payee] = append(c.byPayee[entry.Payee], entry)
				c.sumsByPayee[entry.Payee] = addSaturated(c.sumsByPayee[entry.Payee], entry.Amount)
			}
		}
	}
	c.listedCount = len(c.batches)
	return c.byPayee[*account.key]
}
