package finality

import "voltra.dev/voltra/internal/lane"

// CountRecentSpends returns the number of final payments of the payer that no applied checkpoint holds yet.
func (t *Tracker) CountRecentSpends(spend *lane.Payment) uint64 {
	_, _, spendCount := t.getAccount(t.resolvePayer(spend), t.epochs[0].number-1)
	return spendCount
}

// IsDepositAllowedIn is IsDepositAllowed for an entry in a live epoch. It ignores the accounts that a later epoch creates.
func (t *Tracker) IsDepositAllowedIn(spend *lane.Payment, epoch uint64) bool {
	return t.isDepositAllowed(spend, epoch)
}
