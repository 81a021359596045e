package finality

import (
	"slices"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/payment"
)

// saturatedSum exceeds every balance.
const saturatedSum = 1 << 63

// addSaturated requires sum <= saturatedSum.
func addSaturated(sum, amount uint64) uint64 { return sum + min(amount, saturatedSum-sum) }

// VoidCheck is the condition of R15 for the provisional voids without a proof of one proposal. It is valid until a lock changes.
type VoidCheck struct {
	guard    *VoidGuard
	audit    *Audit
	isLocked func(*lane.Payment) bool
	// Every quorum has an honest member whose locked credits, times creditWeight, are at least the sum of all decided ones.
	creditWeight  uint64
	lockedCredits map[payment.Address]uint64
	// firstSequences holds, by payer and payee, the sequence number of the first applied payment. It is nil until it is needed.
	firstSequences map[[2]payment.Address]uint64
}

// NewVoidCheck returns the VoidCheck for the proposal of audit. isLocked reports whether this validator has locked an entry of a payment.
func (g *VoidGuard) NewVoidCheck(p *params.Parameters, audit *Audit, isLocked func(*lane.Payment) bool) *VoidCheck {
	minLockCount := p.Quorum - p.ExcludeReports + 1 // of a decided entry, among the honest members of a quorum
	return &VoidCheck{
		guard: g, audit: audit, isLocked: isLocked,
		creditWeight: uint64((p.Quorum + minLockCount - 1) / minLockCount), lockedCredits: map[payment.Address]uint64{},
	}
}

// PermitsVoid reports whether the target of a void lacks more than the locked credits can stand for. The snapshot must apply the void's entry.
func (c *VoidCheck) PermitsVoid(void *lane.Void, entry *lane.Payment) bool {
	t, target := c.guard.tracker, lane.NewVoidTarget(&void.Void)
	payer, payee := t.resolvePayer(target), t.resolvePayee(target)
	if payee.index == lane.NoIndex && !t.rules.CanCreateAccount(target.Amount) && !c.hasEarlierDeposit(target) && !c.canCreditsReach(payee, t.rules.MinFirstDeposit) {
		return true
	}
	position, _ := c.audit.getApplied().findPosition(entry)
	applied, _ := t.getApplied(payer)
	requiredBalance := addSaturated(c.audit.earlierDebits[position], target.Amount)
	return requiredBalance > applied.Balance && !c.canCreditsReach(payer, requiredBalance-applied.Balance)
}

// CanCreditsOppose reports whether the locked credits can make PermitsVoid false for some proposal. It needs no audit.
func (c *VoidCheck) CanCreditsOppose(void *lane.Void) bool {
	t, target := c.guard.tracker, lane.NewVoidTarget(&void.Void)
	payer, payee := t.resolvePayer(target), t.resolvePayee(target)
	if payee.index == lane.NoIndex && !t.rules.CanCreateAccount(target.Amount) {
		return c.canCreditsReach(payee, t.rules.MinFirstDeposit)
	}
	applied, _ := t.getApplied(payer)
	return c.canCreditsReach(payer, max(target.Amount, applied.Balance+1)-applied.Balance)
}

// hasEarlierDeposit reports whether the snapshot applies an earlier payment of the target's payer to its payee.
func (c *VoidCheck) hasEarlierDeposit(target *lane.Payment) bool {
	if c.firstSequences == nil {
		c.firstSequences = map[[2]payment.Address]uint64{}
		for _, applied := range slices.Backward(c.audit.getApplied().payments) {
			c.firstSequences[[2]payment.Address{applied.Payer, applied.Payee}] = applied.Sequence
		}
	}
	sequence, isFound := c.firstSequences[[2]payment.Address{target.Payer, target.Payee}]
	return isFound && sequence < target.Sequence
}

// canCreditsReach reports whether the locked live credits of account, times creditWeight, are at least shortfall, which is positive.
func (c *VoidCheck) canCreditsReach(account accountRef, shortfall uint64) bool {
	sum, isKnown := c.lockedCredits[*account.key]
	if !isKnown {
		sum = c.sumLockedCredits(account)
		c.lockedCredits[*account.key] = sum
	}
	return sum > (shortfall-1)/c.creditWeight
}

func (c *VoidCheck) sumLockedCredits(account accountRef) (sum uint64) {
	t, isCounted := c.guard.tracker, map[payment.ID]bool{}
	for index := range c.guard.credits {
		if credits := &c.guard.credits[index]; credits.epoch > t.state.GetHeader().Number {
			for _, credit := range credits.listCredits(account) {
				if !isCounted[credit.ID] && !t.IsSpent(credit) && c.isLocked(credit) {
					sum, isCounted[credit.ID] = addSaturated(sum, credit.Amount), true
				}
			}
		}
	}
	return sum
}
