package api

import "voltra.dev/voltra/payment"

// ReadSpend implements a checkpoint log without bundles.
func (*fixture) ReadSpend(payment.Coin) (spend payment.Payment, epoch uint64, isKnown bool) {
	return spend, 0, false
}
