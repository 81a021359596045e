package finality

import (
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/payment"
)

// The validators never hold the same credits of a busy account, so they share no witness. A void with marginWitness needs none:
// its target must lack so much more than the live credits that the voters cannot have overlooked the difference (R14).

var marginWitness = lane.Witness{1}

// EnableMargin lets the guard use marginWitness, which wire version 10 adds.
func (g *VoidGuard) EnableMargin(p *params.Parameters) {
	g.marginWeight = uint64(p.ValidatorCount - p.Alpha + 1)
}

// appliedCredits holds the payments of the latest checkpoint that the guard has seen. sumsByPayee is nil until a void needs it.
type appliedCredits struct {
	number      uint64
	payments    []*lane.Payment
	sumsByPayee map[payment.Address]uint64
}

// HandleCheckpoint takes each committed checkpoint.
func (g *VoidGuard) HandleCheckpoint(transition *ledger.Transition) {
	g.applied = appliedCredits{number: transition.Header.Number, payments: transition.Applied}
}

func (c *appliedCredits) sumCredits(payee payment.Address) uint64 {
	if c.sumsByPayee == nil {
		c.sumsByPayee = map[payment.Address]uint64{}
		for _, applied := range c.payments {
			if isCredit(applied) {
				c.sumsByPayee[applied.Payee] = addSaturated(c.sumsByPayee[applied.Payee], applied.Amount)
			}
		}
	}
	return c.sumsByPayee[payee]
}

// hasMargin reports whether the payer of target lacks over marginWeight times its credits after snapshot epoch-2.
// All voters thus start from one snapshot, also those that have applied the next one while the void was on its way.
func (g *VoidGuard) hasMargin(target *lane.Payment, epoch uint64) bool {
	isClosing := epoch == g.tracker.epochs[0].number
	if g.marginWeight == 0 || isClosing && g.applied.number != epoch-1 {
		return false
	}
	balance, creditSum := g.tracker.GetPayer(target).Balance, g.sumLiveCredits(target)
	if isClosing {
		creditSum = addSaturated(creditSum, g.applied.sumCredits(target.Payer))
	}
	return target.Amount > balance && creditSum <= (target.Amount-balance-1)/g.marginWeight && g.canWitness(target.Payer)
}

// sumLiveCredits returns the sum of all entries of the live epochs that pay the payer of target, whether or not they are final.
func (g *VoidGuard) sumLiveCredits(target *lane.Payment) (sum uint64) {
	payer := g.tracker.resolvePayer(target)
	for index := range g.credits {
		if credits := &g.credits[index]; credits.epoch > g.tracker.state.GetHeader().Number && len(credits.listCredits(payer)) > 0 {
			sum = addSaturated(sum, credits.sumsByPayee[target.Payer])
		}
	}
	return sum
}
