package finality

import (
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/params"
)

// The validators never hold the same credits of a busy account, so they share no witness. A void with marginWitness needs none:
// its target must lack so much more than the live credits that the voters cannot have overlooked the difference (R14).

var marginWitness = lane.Witness{1}

// EnableMargin lets the guard use marginWitness, which wire version 10 adds.
func (g *VoidGuard) EnableMargin(p *params.Parameters) {
	g.marginWeight = uint64(p.ValidatorCount - p.Alpha + 1)
}

// hasMargin reports whether the payer of target lacks over marginWeight times creditSum, which is the result of sumLiveCredits.
func (g *VoidGuard) hasMargin(target *lane.Payment, creditSum uint64) bool {
	balance := g.tracker.GetPayer(target).Balance
	return g.marginWeight > 0 && target.Amount > balance && creditSum <= (target.Amount-balance-1)/g.marginWeight && g.canWitness(target.Payer)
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
