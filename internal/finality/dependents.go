package finality

import "voltra.dev/voltra/payment"

// AddDependents adds to accounts the payees of the decided entries that a change of one of them can make final, transitively.
func (t *Tracker) AddDependents(accounts map[payment.Address]struct{}) {
	if len(accounts) == 0 || len(t.blocked) == 0 {
		return
	}
	// An entry waits for its payer, or for the creation of its payee.
	dependents := make(map[payment.Address][]*payment.Address, len(t.blocked))
	for _, entries := range t.blocked {
		for _, entry := range entries {
			spend := entry.Payment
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
