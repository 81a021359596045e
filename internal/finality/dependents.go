package finality

import (
	"iter"
	"slices"

	"voltra.dev/voltra/internal/accounting"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// accountChange is a debit of an account, which spends a coin, or a credit to it.
type accountChange struct {
	address  payment.Address
	isCredit bool
}

// FindUncertainAccounts returns the accounts of each open or blocked entry that can be final at another validator.
// By R5 and R10, each condition of such an entry holds here, or another such entry changes the account that it depends on.
func (t *Tracker) FindUncertainAccounts(open iter.Seq[*lane.Payment]) map[payment.Address]struct{} {
	pending := slices.Collect(open)
	for _, entries := range t.blocked {
		for _, entry := range entries {
			pending = append(pending, entry.Payment)
		}
	}
	accounts, isPossible, dependents := map[payment.Address]struct{}{}, map[accountChange]bool{}, map[accountChange][]*lane.Payment{}
	for ; len(pending) > 0; pending = pending[1:] {
		spend := pending[0]
		debit, funding, deposit := accountChange{spend.Payer, false}, accountChange{spend.Payer, true}, accountChange{spend.Payee, true}
		switch violations := t.CheckPayment(spend); {
		case violations.HasAny(accounting.CoinSpent | accounting.RequestSettled): // No entry of a final coin or a settled request changes an account.
		case violations.HasAny(accounting.RegisterForbids):
		case violations.HasAny(accounting.SequenceGap) && !isPossible[debit]:
			dependents[debit] = append(dependents[debit], spend)
		case violations.HasAny(accounting.InsufficientFunds) && !isPossible[funding]:
			dependents[funding] = append(dependents[funding], spend)
		case violations.HasAny(accounting.DepositTooSmall) && !isPossible[deposit]:
			dependents[deposit] = append(dependents[deposit], spend)
		default:
			if spend.IsOfReserve() {
				accounts[spend.GetRegister()] = struct{}{}
			}
			for _, change := range [2]accountChange{debit, {spend.Payee, isCredit(spend)}} {
				accounts[change.address], isPossible[change] = struct{}{}, true
				pending = append(pending, dependents[change]...)
				delete(dependents, change)
			}
		}
	}
	return accounts
}
