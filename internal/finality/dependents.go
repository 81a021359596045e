package finality

import "voltra.dev/voltra/payment"

// AddBlockedAccounts adds to accounts those of each blocked entry that can be final at another validator. Such an entry
// depends on one of accounts, transitively, or it is payable and blocked only by the order or the epochs of the decisions here.
func (t *Tracker) AddBlockedAccounts(accounts map[payment.Address]struct{}) {
	if len(t.blocked) == 0 {
		return
	}
	// An entry waits for its payer, or for the creation of its payee.
	dependents := make(map[payment.Address][]*payment.Address, len(t.blocked))
	for _, entries := range t.blocked {
		for _, entry := range entries {
			spend := entry.Payment
			if spend.Sequence == t.GetPayer(spend).NextSequence && !t.IsUnpayable(spend) {
				accounts[spend.Payer], accounts[spend.Payee] = struct{}{}, struct{}{}
			}
			dependents[spend.Payer] = append(dependents[spend.Payer], &spend.Payee)
			if !t.IsDepositAllowed(spend) {
				dependents[spend.Payee] = append(dependents[spend.Payee], &spend.Payer)
			}
		}
	}
	pending := make([]payment.Address, 0, len(accounts))
	for address := range accounts {
		pending = append(pending, address)
	}
	for ; len(pending) > 0; pending = pending[1:] {
		for _, dependent := range dependents[pending[0]] {
			if _, isKnown := accounts[*dependent]; !isKnown {
				accounts[*dependent] = struct{}{}
				pending = append(pending, *dependent)
			}
		}
	}
}
