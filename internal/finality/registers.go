package finality

import (
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// IsForbidden reports whether the final payments of its reserve keep the payment from ever applying (R25).
func (t *Tracker) IsForbidden(spend *lane.Payment) bool {
	if !spend.IsOfReserve() {
		return false
	}
	_, isAllowed := spend.UpdateRegister(t.getRegister(new(spend.GetRegister())))
	return !isAllowed
}

// getRegister returns a register after all final payments. Its value only rises.
func (t *Tracker) getRegister(address *payment.Address) uint64 {
	return max(t.state.GetRegister(address), t.getLiveRegister(address))
}

// getLiveRegister returns 0 unless a payment that is final in a live epoch has the register.
func (t *Tracker) getLiveRegister(address *payment.Address) uint64 {
	return max(t.epochs[0].registers[*address], t.epochs[1].registers[*address])
}

// CountRecentLocks returns the number of locks that are final in a live epoch and have the payer of spend.
func (t *Tracker) CountRecentLocks(spend *lane.Payment) uint64 {
	if !spend.IsOfReserve() {
		return 0
	}
	return t.epochs[0].lockCounts[spend.Payer] + t.epochs[1].lockCounts[spend.Payer]
}

// updateRegister applies a payment of a reserve that has become final in live.
func (t *Tracker) updateRegister(live *epochState, spend *lane.Payment) {
	if live.registers == nil {
		live.registers, live.lockCounts = map[payment.Address]uint64{}, map[payment.Address]uint64{}
	}
	if spend.Kind == payment.KindLock {
		live.lockCounts[spend.Payer]++
	}
	address := spend.GetRegister()
	live.registers[address], _ = spend.UpdateRegister(t.getRegister(&address))
}
